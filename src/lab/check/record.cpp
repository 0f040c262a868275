#include "lab/check/record.h"

#include <algorithm>

namespace grove::check {

void Problems::add(std::string description) {
  ++count;
  if (described.size() < max_described) described.push_back(std::move(description));
}

Problems& Problems::operator+=(const Problems& other) {
  for (const std::string& description : other.described) add(description);
  count += other.count - other.described.size();
  return *this;
}

Usage& Usage::operator+=(const Usage& other) {
  hosts += other.hosts;
  relay_peak_rss_mb = std::max(relay_peak_rss_mb, other.relay_peak_rss_mb);
  replica_peak_rss_mb = std::max(replica_peak_rss_mb, other.replica_peak_rss_mb);
  memory_level = memory_level && other.memory_level;
  for (const auto& [kind, used] : other.cores) cores[kind] += used;
  busiest_host_cpu_share = std::max(busiest_host_cpu_share, other.busiest_host_cpu_share);
  busiest_links.insert(busiest_links.end(), other.busiest_links.begin(), other.busiest_links.end());
  std::ranges::sort(busiest_links, std::greater(), &LinkUse::utilisation);
  busiest_links.resize(std::min(busiest_links.size(), max_links));
  return *this;
}

Exposure& Exposure::operator+=(const Exposure& other) {
  waits += other.waits;
  resent += other.resent;
  return *this;
}

CatchUp& CatchUp::operator+=(const CatchUp& other) {
  return *this = {std::min(first, other.first), std::max(last, other.last)};
}

LoadRecord& LoadRecord::operator+=(LoadRecord other) {
  if (other.terms != terms) {
    throw UserError("the records are of different runs: give every host the same options and campus");
  }
  sensors += other.sensors;
  readings_per_round += other.readings_per_round;
  connections += other.connections;
  end_round = std::max(end_round, other.end_round);
  saved += std::move(other.saved);
  for (const auto& [reason, readings] : other.refused) refused[reason] += readings;
  contested += other.contested;
  on_time_waits += other.on_time_waits;
  late_waits += other.late_waits;
  offer_delays += other.offer_delays;
  for (const auto& [round_trip, waits] : other.waits_by_round_trip_ms)
    waits_by_round_trip_ms[round_trip] += waits;
  for (const auto& [fault, waits] : other.fault_waits) fault_waits[fault] += waits;
  for (const auto& [fault, catch_up] : other.catch_ups) catch_ups[fault] += catch_up;
  calm_waits += other.calm_waits;
  victims_resent += other.victims_resent;
  bystanders += other.bystanders;
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (std::size_t index = 0; index < other.seconds.size(); ++index) {
    seconds[index].saved += other.seconds[index].saved;
    seconds[index].total_wait_s += other.seconds[index].total_wait_s;
  }
  for (const auto& [name, share] : other.buildings) {
    buildings[name].offered += share.offered;
    buildings[name].saved += share.saved;
  }
  usage += other.usage;
  problems += other.problems;
  return *this;
}

}  // namespace grove::check
