#pragma once

#include <map>
#include <vector>

#include "lab/check/record.h"
#include "lab/cluster/lab.h"

namespace grove::bench {

// Watches the processes and links of this host.
class UsageMeter {
 public:
  // Keeps the reference.
  UsageMeter(const lab::Lab& lab, std::vector<pid_t> load_pids)
      : lab_(lab), load_pids_(std::move(load_pids)) {}

  // Call it often. It samples once a second, and as the measured time begins and ends.
  void poll(bool measuring);
  check::Usage usage() const;
  // Resident memory in each second of the measured time.
  const std::vector<double>& mean_relay_mb() const { return mean_relay_mb_; }
  const std::vector<double>& largest_replica_mb() const { return largest_replica_mb_; }

 private:
  void sample_processes(bool was_measuring);
  void add_cpu_time(const std::string& kind, pid_t pid, bool counts);
  void find_busiest_links(const std::vector<lab::Traffic>& traffic);

  const lab::Lab& lab_;
  const std::vector<pid_t> load_pids_;
  bool measuring_ = false;
  Micros sampled_at_ = 0;
  Micros measured_ = 0;
  std::map<pid_t, double> last_cpu_s_;
  std::map<std::string, double> cpu_s_;
  std::vector<double> mean_relay_mb_;
  std::vector<double> largest_replica_mb_;
  std::vector<lab::Traffic> first_traffic_;
  Micros first_traffic_at_ = 0;
  check::Usage usage_{.hosts = 1};
};

}  // namespace grove::bench
