#include "lab/bench/usage_meter.h"

#include <fmt/core.h>

#include <ctime>
#include <fstream>
#include <thread>

#include "io/net/event_loop.h"
#include "lab/check/figures.h"
#include "lab/cluster/kernel_links.h"

namespace grove::bench {
namespace {

constexpr double level_relay_slack_mb = 0.5;
constexpr double level_replica_slack_mb = 32;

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

}  // namespace

void UsageMeter::poll(bool measuring) {
  const bool was_measuring = std::exchange(measuring_, measuring);
  if (measuring == was_measuring && EventLoop::now() < sampled_at_ + second) return;
  if (measuring && !was_measuring) {
    // Reading the counters takes a while. The time spans both readings, so no link is overstated.
    first_traffic_at_ = EventLoop::now();
    first_traffic_ = lab_.traffic();
  }
  if (was_measuring && !measuring) find_busiest_links(lab_.traffic());
  sample_processes(was_measuring);
}

void UsageMeter::sample_processes(bool was_measuring) {
  const Micros previous = std::exchange(sampled_at_, EventLoop::now());
  double relays_mb = 0;
  double relay_count = 0;
  double replica_mb = 0;
  for (const lab::NodeProcess& node : lab_.nodes()) {
    const Memory memory = memory_of(node.pid);
    if (memory.resident_mb == 0) continue;
    const bool is_relay = node.peer.role == Peer::Role::relay;
    add_cpu_time(is_relay ? "relays" : "replicas", node.pid, was_measuring);
    double& peak_mb = is_relay ? usage_.relay_peak_rss_mb : usage_.replica_peak_rss_mb;
    peak_mb = std::max(peak_mb, memory.peak_mb);
    if (is_relay) {
      relays_mb += memory.resident_mb;
      ++relay_count;
    } else {
      replica_mb = std::max(replica_mb, memory.resident_mb);
    }
  }
  for (const pid_t pid : load_pids_) add_cpu_time("load", pid, was_measuring);
  add_cpu_time("checker", getpid(), was_measuring);

  if (!was_measuring || measured_ >= check::max_charted) return;
  mean_relay_mb_.push_back(check::rounded(relays_mb / std::max(relay_count, 1.0)));
  largest_replica_mb_.push_back(check::rounded(replica_mb));
  measured_ += sampled_at_ - previous;
}

void UsageMeter::add_cpu_time(const std::string& kind, pid_t pid, bool counts) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return;
  const double total_s = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  const double before_s = std::exchange(last_cpu_s_[pid], total_s);
  if (counts && measured_ < check::max_charted) cpu_s_[kind] += std::max(total_s - before_s, 0.0);
}

void UsageMeter::find_busiest_links(const std::vector<lab::Traffic>& traffic) {
  const double seconds = static_cast<double>(EventLoop::now() - first_traffic_at_) / second;
  std::map<std::pair<std::string, std::string>, std::uint64_t> bytes_before;
  for (const lab::Traffic& link : first_traffic_) bytes_before[{link.from, link.to}] = link.bytes;
  check::Usage links;
  for (const lab::Traffic& link : traffic) {
    const std::uint64_t bytes = link.bytes - std::min(link.bytes, bytes_before[{link.from, link.to}]);
    const double allowed_bytes = link.mbps * 1e6 / 8 * seconds + lab::burst_bytes(link.mbps);
    links.busiest_links.push_back({link.from, link.to, link.mbps, bytes, bytes / allowed_bytes});
  }
  usage_ += links;
}

check::Usage UsageMeter::usage() const {
  check::Usage usage = usage_;
  usage.memory_level = check::is_level(mean_relay_mb_, level_relay_slack_mb) &&
                       check::is_level(largest_replica_mb_, level_replica_slack_mb);
  for (const auto& [kind, cpu_s] : cpu_s_) {
    usage.cores[kind] = cpu_s * second / measured_;
    usage.busiest_host_cpu_share += usage.cores[kind] / std::thread::hardware_concurrency();
  }
  return usage;
}

}  // namespace grove::bench
