#pragma once

#include <map>

#include "admin/provision/provision.h"
#include "io/net/descriptor.h"
#include "lab/cluster/lab.h"
#include "lab/cluster/placement.h"

namespace grove::lab {

using admin::Member;
using admin::Topology;
using admin::Wire;

// What this host chose at `up`. It is kept in DIR/lab.json.
struct LabChoices {
  Links links = Links::paced;
  std::vector<std::string> hosts;
  unsigned host_index = 0;
  std::uint16_t first_port = 0;
  std::string data_root;
  Placement placement;
  std::map<std::string, unsigned> wire_numbers;  // By key. A number is never given to another wire.
  // Ports and addresses are set aside for so many replicas. Releases up to 0.9.0 did not record it.
  unsigned replica_slots = 0;

  bool operator==(const LabChoices&) const = default;
};

std::optional<LabChoices> read_choices(const Deployment& deployment);
void write_choices(const Deployment& deployment, const LabChoices& choices);

// The two ends of every kernel wire.
enum class Side : std::uint8_t { dial, listen };

inline constexpr std::string_view wire_device_prefix = "wire";

// The names that kernel objects and loopback addresses take from the directory's path, so that labs can run
// side by side, copies of one directory too.
struct LabNames {
  explicit LabNames(const Deployment& deployment);

  std::string network_namespace(Side side) const;
  std::filesystem::path namespace_file(Side side) const;
  std::string uplink() const;  // A device and an nftables table of the host.
  std::string uplink_address(Side side) const;

  std::uint32_t id;
};

struct PortBlock {
  std::uint16_t first = 0;
  std::vector<Descriptor> reservations;  // No other lab chooses these ports while they are open.
};

unsigned replica_slots(const LabChoices& choices, unsigned replica_count);

// A block of free ports below the ephemeral range, the same each time unless they are taken.
PortBlock find_free_ports(const LabNames& names, unsigned replica_slots);

// Where everything of a lab is.
class Layout final : public admin::Addressing {
 public:
  // Places the relays and numbers the wires that `choices` does not know yet.
  Layout(Deployment deployment, Topology topology, LabChoices choices);

  bool has(const Member& member) const override { return host_of(member) == choices_.host_index; }
  std::vector<Endpoint> listen(const Member& member) const override;
  Endpoint route(const Wire& wire, const Member& listener) const override;
  std::filesystem::path data_dir(const Member& member) const override;
  ApiAddress api(const Member& replica) const override;

  const Deployment& deployment() const { return deployment_; }
  const Topology& topology() const { return topology_; }
  const LabChoices& choices() const { return choices_; }
  const LabNames& names() const { return names_; }
  bool many_hosts() const { return !choices_.hosts.empty(); }

  unsigned host_of(const Member& member) const;
  std::uint16_t port(const Member& member) const;
  // A wire is on the host that dials, which limits both of its directions.
  bool dials_here(const Wire& wire) const;
  bool in_kernel(const Wire& wire) const;
  std::string device(const Wire& wire) const;
  std::string address(const Wire& wire, Side side) const;

 private:
  unsigned slot_of(const Member& member) const;
  std::string plain_host(const Member& member) const;

  Deployment deployment_;
  Topology topology_;
  LabChoices choices_;
  LabNames names_;
};

}  // namespace grove::lab
