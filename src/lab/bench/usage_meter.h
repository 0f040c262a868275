#pragma once

#include <map>
#include <vector>

#include "lab/check/figures.h"
#include "lab/cluster/lab.h"

namespace grove::bench {

// Watches the processes and links of this host.
class UsageMeter {
 public:
  // Keeps the reference.
  UsageMeter(const lab::Lab& lab, std::vector<pid_t> load_pids);

  // Call it often. It samples once a second, and as the measured time begins and ends.
  void poll(bool measuring);
  check::Usage usage() const;
  // Adds the resident memory of each role in the measured time.
  void add_memory(check::Figures& figures) const;

 private:
  void sample_processes(bool was_measuring);
  void sample_node(std::size_t index, bool was_measuring);
  void chart_memory();
  bool is_level(const std::string& role) const;
  void add_cpu_time(const std::string& kind, pid_t pid, bool counts);

  const lab::Lab& lab_;
  const std::vector<pid_t> load_pids_;
  bool measuring_ = false;
  Micros sampled_at_ = 0;
  Micros measured_ = 0;
  std::map<pid_t, double> last_cpu_s_;
  std::map<std::string, double> cpu_s_;
  std::vector<double> node_mb_;  // As last sampled.
  std::size_t samples_ = 0;
  std::map<std::string, std::vector<double>> mb_by_second_;  // By role.
  std::future<std::vector<lab::Traffic>> first_traffic_;
  Micros first_traffic_at_ = 0;
  std::shared_future<check::Usage> links_;
  check::Usage usage_{.hosts = 1};
};

}  // namespace grove::bench
