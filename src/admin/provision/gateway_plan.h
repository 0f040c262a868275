#pragma once

#include <unordered_map>

#include "admin/bundle/bundle.h"
#include "admin/provision/gateway_options.h"
#include "model/campus/gateway_hosts.h"

namespace grove::admin {

// How each of a campus's gateways runs on each of its hosts. The campus must outlive it.
class GatewayPlan {
 public:
  // A gateway that misses readings while one machine is away.
  struct WeakPoint {
    std::string gateway;
    std::string host;
    bool has_one_copy = false;
    std::string reason;
    bool keeps_some_inputs = false;
  };

  explicit GatewayPlan(const Campus& campus);

  std::vector<std::string> hosts() const;
  // The ports among hosts stay as they are in the machine's earlier bundle.
  std::vector<Unit> units_at(const std::string& host, const std::vector<Unit>& earlier) const;
  // Those with one copy first.
  const std::vector<WeakPoint>& weak_points() const { return weak_points_; }
  // A line for each kind of weak point.
  std::vector<std::string> notes() const;
  // Empty if there is none of this kind.
  std::string note(bool has_one_copy) const;

 private:
  struct Process {
    const GatewayEntry* gateway;
    GatewayOptions options;
    bool is_reserve = false;
    bool misses_senders = false;
  };
  struct Inputs {
    GatewayOptions options;
    std::optional<std::string> tie;  // Why they fall short of the first host's.
    bool has_some = false;           // That work without it.
    bool misses_senders = false;     // Beside those, and who keep their readings for the first host.
  };
  struct MachineUse {
    bool has_node = false;
    std::set<std::uint16_t> ports;
    std::vector<Process> processes;
  };

  void add_nodes(const Campus& campus);
  void add(std::string_view host, Process process);
  void add_other_hosts(const GatewayEntry& gateway, const std::vector<std::string_view>& hosts,
                       const std::optional<std::string>& local_device);
  Inputs inputs_at(const GatewayEntry& gateway, const std::vector<std::string_view>& hosts,
                   std::string_view host, const std::optional<std::string>& local_device);
  std::optional<std::string> bar_to_listening(const GatewayOptions& options,
                                              const std::vector<std::string_view>& hosts,
                                              std::string_view host);

  std::unordered_map<std::string, MachineUse> machines_;
  std::vector<WeakPoint> weak_points_;
};

std::string describe(const GatewayPlan::WeakPoint& point);

}  // namespace grove::admin
