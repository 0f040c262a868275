#include "lab/bench/fault_schedule.h"

#include <fmt/core.h>

#include <array>
#include <charconv>
#include <iomanip>
#include <map>
#include <sstream>

#include "lab/load/load_options.h"

namespace grove::bench {
namespace {

using Kind = lab::Fault::Kind;

// By SourceFault.
constexpr std::array<std::string_view, 6> source_fault_words{
    "", "crash-source", "twin-source", "ahead-source", "watch", "edit"};
constexpr Micros shortest_drawn = 200 * millisecond;
constexpr Micros longest_drawn = 4 * second;
// Grove survives the loss of one replica's disk at a time, so a replica gets time to catch up.
constexpr Micros replica_rest = 5 * second;

Micros parse_seconds(const std::string& word) {
  double seconds = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), seconds);
  if (error != std::errc() || end != word.data() + word.size() ||
      !(seconds >= 0 && seconds * second < load::for_ever)) {
    throw UserError(fmt::format("'{}' is not a number of seconds", word));
  }
  return static_cast<Micros>(seconds * second);
}

ScheduledFault parse_line(std::span<const std::string> words) {
  ScheduledFault scheduled{.at = parse_seconds(words.front())};
  words = words.subspan(1);
  if (words.size() > 3 && words[words.size() - 2] == "for") {
    scheduled.lasts = parse_seconds(words.back());
    words = words.first(words.size() - 2);
  }
  const auto* word = words.size() == 2
                         ? std::find(source_fault_words.begin() + 1, source_fault_words.end(), words[0])
                         : source_fault_words.end();
  if (word != source_fault_words.end()) {
    scheduled.source_fault = static_cast<SourceFault>(word - source_fault_words.begin());
    scheduled.fault.a = words[1];
  } else {
    scheduled.fault = lab::parse_fault(words);
  }
  return scheduled;
}

bool strikes_replica(const ScheduledFault& choice) {
  const std::string& name = choice.fault.a;
  return name == target::leader || name == target::follower || name == target::all_replicas;
}

FaultSchedule choices_for(const RandomFaults& wanted) {
  FaultSchedule choices;
  const auto add = [&](Kind kind, std::initializer_list<std::string_view> targets) {
    for (const std::string_view target : targets) choices.push_back({.fault = {kind, std::string(target)}});
  };
  using namespace target;
  add(Kind::kill, {relay, relay, busiest_relay, tenth_of_relays, building, leader, all_replicas});
  add(Kind::pause, {relay, busiest_relay, leader});
  if (wanted.replicas > 1) {
    add(Kind::kill, {follower});
    add(Kind::wipe, {leader, follower});
  }
  if (wanted.kernel_links) {
    add(Kind::cut, {relay, busiest_relay, building, link, segment, leader});
    add(Kind::cut_from, {relay, link});
    add(Kind::cut_to, {busiest_relay});
  }
  for (const SourceFault fault : {SourceFault::crash, SourceFault::crash, SourceFault::twin}) {
    choices.push_back({.fault = {.a = std::string(segment)}, .source_fault = fault});
  }
  return choices;
}

}  // namespace

std::string to_string(const lab::Fault& fault, SourceFault source_fault) {
  if (source_fault == SourceFault::none) return lab::to_string(fault);
  return fmt::format("{} {}", source_fault_words.at(static_cast<std::size_t>(source_fault)), fault.a);
}

FaultSchedule parse_schedule(std::string_view text) {
  if (constexpr std::string_view mark = "\xEF\xBB\xBF"; text.starts_with(mark))
    text.remove_prefix(mark.size());
  FaultSchedule schedule;
  std::multimap<Micros, ScheduledFault> by_time;
  std::istringstream lines{std::string(text)};
  std::string line;
  for (unsigned number = 1; std::getline(lines, line); ++number) {
    std::istringstream in(line);
    std::vector<std::string> words;
    for (std::string word; (in >> std::ws).peek() != '#' && in >> std::quoted(word);) words.push_back(word);
    if (words.empty()) continue;
    try {
      const ScheduledFault scheduled = parse_line(words);
      by_time.emplace(scheduled.at, scheduled);
    } catch (const UserError& error) {
      throw UserError(fmt::format("line {} of the fault schedule: {}", number, error.what()));
    }
  }
  for (const auto& [at, scheduled] : by_time) schedule.push_back(scheduled);
  return schedule;
}

FaultSchedule draw_schedule(const RandomFaults& wanted) {
  const FaultSchedule choices = choices_for(wanted);
  std::uint64_t draws = 0;
  const auto draw_below = [&](std::uint64_t end) { return check::random_at(wanted.seed, draws++) % end; };
  const auto gap = [&] { return wanted.mean_gap / 2 + static_cast<Micros>(draw_below(wanted.mean_gap)); };

  FaultSchedule schedule;
  Micros replicas_rested_at = 0;
  for (Micros at = gap() / 2; at < wanted.length; at += gap()) {
    ScheduledFault fault;
    do {
      fault = choices[draw_below(choices.size())];
    } while (strikes_replica(fault) && at < replicas_rested_at);
    fault.at = at;
    fault.lasts = shortest_drawn + draw_below(longest_drawn - shortest_drawn);
    if (strikes_replica(fault)) replicas_rested_at = at + *fault.lasts + replica_rest;
    schedule.push_back(fault);
  }
  return schedule;
}

}  // namespace grove::bench
