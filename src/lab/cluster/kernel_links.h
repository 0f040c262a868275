#pragma once

#include <array>
#include <map>
#include <set>
#include <tuple>

#include "lab/cluster/layout.h"

// Each wire is a veth pair between two network namespaces, one for the sockets that dial and one for those
// that listen, with a token bucket at both ends. An address thus picks the wire and a port picks the node.
namespace grove::lab {

// What a link of this rate may send at once after a pause.
std::uint32_t burst_bytes(double mbps);

// What the kernel should hold.
struct KernelState {
  struct Device {
    std::array<std::string, 2> addresses;  // By Side.
    double mbps = 0;

    bool operator==(const Device&) const = default;
  };
  // Packets that arrive at this side of a device, to or from the listener at this port, vanish.
  using Drop = std::tuple<Side, std::string, std::uint16_t>;

  std::map<std::string, Device> devices;
  std::set<Drop> drops;
};

// `faults` are the cuts and rates in force, oldest first.
KernelState wanted_kernel_state(const Layout& layout, std::span<const Fault> faults);

// Moves the kernel from one list of faults to another, looking only at the wires that they touch.
void change_link_faults(const Layout& layout, std::span<const Fault> from, std::span<const Fault> to);

// Throws UserError unless a cut or a rate names something that this lab has.
void check_link_fault(const Layout& layout, const Fault& fault);

bool namespaces_exist(const LabNames& names);
void create_namespaces(const LabNames& names);
void remove_kernel_links(const LabNames& names);  // Namespaces, wires and uplink. They need not exist.

// Changes only what differs.
void change_kernel_state(const LabNames& names, const KernelState& from, const KernelState& to);
// Likewise, after a change from `from` that may have stopped at any point.
void repair_kernel_state(const LabNames& names, const KernelState& from, const KernelState& to);

std::vector<Traffic> kernel_traffic(const Layout& layout);

}  // namespace grove::lab
