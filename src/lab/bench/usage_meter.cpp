#include "lab/bench/usage_meter.h"

#include <fmt/core.h>

#include <ctime>
#include <fstream>
#include <thread>

#include "io/net/event_loop.h"
#include "lab/cluster/kernel_links.h"

namespace grove::bench {
namespace {

// The roles whose memory is followed, and the MB by which each may grow and still be level.
const std::map<std::string, double> level_slack_mb = {{"mean_relay", 0.5},
                                                      {"largest_relay", 8},
                                                      {"largest_replica", 32},
                                                      {"largest_worker", 8},
                                                      {"checker", 32}};
// Reading /proc for more would hold up the faults, so the relays of a large lab take turns.
constexpr std::size_t most_relays_per_sample = 2000;

bool is_relay(const lab::NodeProcess& node) { return node.peer.role == Peer::Role::relay; }

struct Memory {
  double resident_mb = 0;
  double peak_mb = 0;
};

// Zeros for a process that is gone.
Memory memory_of(pid_t pid) {
  Memory memory;
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  const auto megabytes = [](const std::string& line) { return std::stod(line.substr(6)) * 1024 / 1e6; };
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) memory.peak_mb = megabytes(line);
    if (line.starts_with("VmRSS:")) memory.resident_mb = megabytes(line);
  }
  return memory;
}

check::Usage use_of_links(Micros since, std::future<std::vector<lab::Traffic>> first,
                          std::future<std::vector<lab::Traffic>> last) {
  const std::vector<lab::Traffic> traffic = last.get();
  const double seconds = static_cast<double>(EventLoop::now() - since) / second;
  std::map<std::pair<std::string, std::string>, std::uint64_t> bytes_before;
  for (const lab::Traffic& link : first.get()) bytes_before[{link.from, link.to}] = link.bytes;
  check::Usage links;
  for (const lab::Traffic& link : traffic) {
    const std::uint64_t bytes = link.bytes - std::min(link.bytes, bytes_before[{link.from, link.to}]);
    const double allowed_bytes = link.mbps * 1e6 / 8 * seconds + lab::burst_bytes(link.mbps);
    links.busiest_links.push_back({link.from, link.to, link.mbps, bytes, bytes / allowed_bytes});
  }
  return links;
}

}  // namespace

UsageMeter::UsageMeter(const lab::Lab& lab, std::vector<pid_t> load_pids)
    : lab_(lab), load_pids_(std::move(load_pids)), node_mb_(lab.nodes().size()) {
  for (const auto& [role, slack] : level_slack_mb) mb_by_second_[role] = {};
}

void UsageMeter::poll(bool measuring) {
  const bool was_measuring = std::exchange(measuring_, measuring);
  if (measuring == was_measuring && EventLoop::now() < sampled_at_ + second) return;
  if (measuring && !was_measuring) {
    // Reading the counters takes a while. The time spans both readings, so no link is overstated.
    first_traffic_at_ = EventLoop::now();
    first_traffic_ = lab_.traffic();
  }
  if (was_measuring && !measuring)
    links_ = std::async(std::launch::async, use_of_links, first_traffic_at_, std::move(first_traffic_),
                        lab_.traffic());
  sample_processes(was_measuring);
}

void UsageMeter::sample_processes(bool was_measuring) {
  const Micros previous = std::exchange(sampled_at_, EventLoop::now());
  const std::vector<lab::NodeProcess>& nodes = lab_.nodes();
  const std::size_t turns = was_measuring == measuring_ ? 1 + nodes.size() / most_relays_per_sample : 1;
  ++samples_;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!is_relay(nodes[index]) || (index + samples_) % turns == 0) sample_node(index, was_measuring);
  }
  for (const pid_t pid : load_pids_) add_cpu_time("load", pid, was_measuring);
  add_cpu_time("checker", getpid(), was_measuring);

  if (!was_measuring || measured_ >= check::max_charted) return;
  chart_memory();
  measured_ += sampled_at_ - previous;
}

void UsageMeter::sample_node(std::size_t index, bool was_measuring) {
  const lab::NodeProcess& node = lab_.nodes()[index];
  const Memory memory = memory_of(node.pid);
  node_mb_[index] = memory.resident_mb;
  if (memory.resident_mb == 0) return;
  add_cpu_time(is_relay(node) ? "relays" : "replicas", node.pid, was_measuring);
  double& peak_mb = is_relay(node) ? usage_.relay_peak_rss_mb : usage_.replica_peak_rss_mb;
  peak_mb = std::max(peak_mb, memory.peak_mb);
}

void UsageMeter::chart_memory() {
  std::map<std::string, double> mb = {{"checker", memory_of(getpid()).resident_mb}};
  const auto raise = [&](const char* role, double to) { mb[role] = std::max(mb[role], to); };
  double relays_mb = 0;
  double relay_count = 0;
  for (std::size_t index = 0; index < node_mb_.size(); ++index) {
    const bool relay = is_relay(lab_.nodes()[index]);
    raise(relay ? "largest_relay" : "largest_replica", node_mb_[index]);
    if (!relay || node_mb_[index] == 0) continue;
    relays_mb += node_mb_[index];
    ++relay_count;
  }
  mb["mean_relay"] = relays_mb / std::max(relay_count, 1.0);
  for (const pid_t pid : load_pids_) raise("largest_worker", memory_of(pid).resident_mb);
  // A role whose processes have all ended has not shrunk.
  for (auto& [role, series] : mb_by_second_)
    series.push_back(mb[role] > 0 || series.empty() ? check::rounded(mb[role]) : series.back());
}

bool UsageMeter::is_level(const std::string& role) const {
  return check::is_level(mb_by_second_.at(role), level_slack_mb.at(role));
}

void UsageMeter::add_memory(check::Figures& figures) const {
  for (const auto& [role, series] : mb_by_second_) {
    figures[role + "_mb_by_second"] = series;
    if (series.empty()) continue;
    figures["memory"][role] = {{"first_mb", series.front()},
                               {"most_mb", std::ranges::max(series)},
                               {"last_mb", series.back()},
                               {"level", is_level(role)}};
  }
}

void UsageMeter::add_cpu_time(const std::string& kind, pid_t pid, bool counts) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return;
  const double total_s = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  const double before_s = std::exchange(last_cpu_s_[pid], total_s);
  if (counts && measured_ < check::max_charted) cpu_s_[kind] += std::max(total_s - before_s, 0.0);
}

check::Usage UsageMeter::usage() const {
  check::Usage usage = usage_;
  if (links_.valid()) usage += links_.get();
  usage.memory_level = is_level("mean_relay") && is_level("largest_replica");
  for (const auto& [kind, cpu_s] : cpu_s_) {
    usage.cores[kind] = cpu_s * second / measured_;
    usage.busiest_host_cpu_share += usage.cores[kind] / std::thread::hardware_concurrency();
  }
  return usage;
}

}  // namespace grove::bench
