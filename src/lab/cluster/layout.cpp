#include "lab/cluster/layout.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "io/deploy/json_file.h"
#include "io/net/descriptor.h"

namespace grove::lab {

NLOHMANN_JSON_SERIALIZE_ENUM(Links, {{Links::paced, "paced"}, {Links::kernel, "kernel"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LabChoices, links, hosts, host_index, first_port, data_root, placement,
                                   wire_numbers, replica_slots)

namespace {

constexpr const char* any_address = "0.0.0.0";
constexpr std::uint32_t loopback_network = 127U << 24;
// 198.18.0.0/15 is set aside for benchmarks. Each wire takes two addresses, and uplinks take the last ones.
constexpr std::uint32_t wire_network = 198U << 24 | 18U << 16;
constexpr unsigned uplink_count = 1024;
constexpr unsigned max_wires = 65536 - uplink_count;

constexpr unsigned lowest_port = 10000;
constexpr unsigned first_ephemeral_port = 32768;

std::string dotted(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255);
}

std::string pair_address(unsigned number, Side side) {
  return dotted(wire_network + 2 * number + (side == Side::listen ? 1 : 0));
}

bool port_is_free(unsigned port) {
  const Descriptor probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int yes = 1;
  ::setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  return ::bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// A port looks free until its node listens, so labs that start together take turns by an abstract socket.
Descriptor reserve_port(unsigned port) {
  Descriptor reservation(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "grove-lab-port-{}", port);
  if (::bind(reservation.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return reservation;
}

}  // namespace

std::optional<LabChoices> read_choices(const Deployment& deployment) {
  if (!deployment.is_lab()) return std::nullopt;
  return read_json_file(deployment.lab_file(), [](nlohmann::json stored) {
    stored.emplace("replica_slots", 0);
    return stored.get<LabChoices>();
  });
}

void write_choices(const Deployment& deployment, const LabChoices& choices) {
  write_json_file(deployment.lab_file(), choices, Sync::yes);
}

LabNames::LabNames(const Deployment& deployment) : id(std::hash<std::string>()(deployment.dir().string())) {}

std::string LabNames::network_namespace(Side side) const {
  return fmt::format("grove-{:08x}-{}", id, side == Side::dial ? "dial" : "listen");
}

std::filesystem::path LabNames::namespace_file(Side side) const {
  return "/run/netns/" + network_namespace(side);
}

std::string LabNames::uplink() const { return fmt::format("grove{:08x}", id); }

std::string LabNames::uplink_address(Side side) const {
  return pair_address(max_wires + id % uplink_count, side);
}

unsigned replica_slots(const LabChoices& choices, unsigned replica_count) {
  return choices.replica_slots != 0 ? choices.replica_slots : std::max(replica_count, 3U);
}

PortBlock find_free_ports(const LabNames& names, unsigned replica_slots) {
  const unsigned ports_per_block = 1 + replica_slots;  // The nodes' port, then the APIs'.
  const unsigned block_count = (first_ephemeral_port - lowest_port) / ports_per_block;
  for (unsigned tried = 0; tried < block_count; ++tried) {
    const unsigned first = lowest_port + (names.id % block_count + tried) % block_count * ports_per_block;
    PortBlock block{static_cast<std::uint16_t>(first)};
    for (unsigned port = first; port < first + ports_per_block; ++port) {
      Descriptor reservation = reserve_port(port);
      if (!reservation || !port_is_free(port)) break;
      block.reservations.push_back(std::move(reservation));
    }
    if (block.reservations.size() == ports_per_block) return block;
  }
  throw UserError(fmt::format("no ports are free from {} to {}", lowest_port, first_ephemeral_port - 1));
}

Layout::Layout(Deployment deployment, Topology topology, LabChoices choices)
    : deployment_(std::move(deployment)),
      topology_(std::move(topology)),
      choices_(std::move(choices)),
      names_(deployment_) {
  choices_.replica_slots = replica_slots(choices_, topology_.replica_count());
  if (topology_.replica_count() > choices_.replica_slots) {
    throw UserError(fmt::format("an earlier release made this lab, with ports for only {} replicas",
                                choices_.replica_slots));
  }
  if (many_hosts() && choices_.placement.empty()) {
    choices_.placement = place_relays(topology_.campus(), topology_.replica_count(), choices_.hosts.size());
  }
  if (many_hosts()) {
    place_new_relays(topology_.campus(), choices_.placement);
    if (const unsigned last = choices_.first_port + slot_of(topology_.members().back()); last > UINT16_MAX) {
      throw UserError(fmt::format("the nodes would need ports up to {}: lower --first-port", last));
    }
  }
  for (const Wire& wire : topology_.wires()) {
    if (in_kernel(wire)) choices_.wire_numbers.try_emplace(wire.key, choices_.wire_numbers.size());
  }
  if (choices_.wire_numbers.size() > max_wires) {
    throw UserError(fmt::format("a host can have at most {} kernel links and segments", max_wires));
  }
}

unsigned Layout::host_of(const Member& member) const {
  if (!many_hosts()) return 0;
  return member.replica != 0 ? (member.replica - 1) % choices_.hosts.size() : choices_.placement[member.node];
}

// Unique in the campus, and clear of the ports of the APIs.
unsigned Layout::slot_of(const Member& member) const {
  const unsigned slots = choices_.replica_slots;
  return member.replica != 0 ? slots + member.replica : 2 * slots + member.node;
}

// On loopback the nodes share a port and differ in address. Elsewhere they share addresses.
std::uint16_t Layout::port(const Member& member) const {
  if (many_hosts()) return choices_.first_port + slot_of(member);
  return choices_.links == Links::kernel ? lowest_port + slot_of(member) : choices_.first_port;
}

std::string Layout::plain_host(const Member& member) const {
  if (many_hosts()) return choices_.hosts[host_of(member)];
  return dotted(loopback_network + ((1 + (names_.id >> 16) % 254) << 16) + slot_of(member));
}

bool Layout::dials_here(const Wire& wire) const {
  return has(topology_.member(wire.dialler.role == Peer::Role::source ? wire.listeners[0] : wire.dialler));
}

bool Layout::in_kernel(const Wire& wire) const {
  if (choices_.links != Links::kernel || !dials_here(wire)) return false;
  return wire.mbps > 0 || has(topology_.member(wire.listeners[0]));
}

std::string Layout::device(const Wire& wire) const {
  return fmt::format("{}{}", wire_device_prefix, choices_.wire_numbers.at(wire.key));
}

std::string Layout::address(const Wire& wire, Side side) const {
  return pair_address(choices_.wire_numbers.at(wire.key), side);
}

std::vector<Endpoint> Layout::listen(const Member& member) const {
  std::vector<Endpoint> endpoints;
  if (many_hosts()) endpoints.push_back({any_address, port(member)});
  if (choices_.links == Links::kernel) {
    endpoints.push_back({any_address, port(member), names_.namespace_file(Side::listen)});
  }
  if (endpoints.empty()) endpoints.push_back({plain_host(member), port(member)});
  return endpoints;
}

Endpoint Layout::route(const Wire& wire, const Member& listener) const {
  if (!in_kernel(wire)) return {plain_host(listener), port(listener)};
  return {address(wire, Side::listen), port(listener), names_.namespace_file(Side::dial)};
}

std::filesystem::path Layout::data_dir(const Member& member) const {
  if (choices_.data_root.empty()) return deployment_.data_dir(member.name);
  return std::filesystem::path(choices_.data_root) / file_name_for(member.name);
}

ApiAddress Layout::api(const Member& replica) const {
  return {.host = many_hosts() ? plain_host(replica) : "127.0.0.1",
          .port = static_cast<std::uint16_t>(choices_.first_port + replica.replica),
          .tls = many_hosts()};
}

}  // namespace grove::lab
