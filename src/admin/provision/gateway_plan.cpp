#include "admin/provision/gateway_plan.h"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <charconv>

#include "io/deploy/node_address.h"
#include "model/campus/modbus_point.h"

namespace grove::admin {
namespace {

constexpr std::uint16_t first_copy_port = 7420;
constexpr std::uint16_t first_spare_port = 7470;  // For writes, where their own is taken.
constexpr unsigned copy_ports = 50;

std::uint16_t port_in(std::string_view address) {
  std::uint16_t port = 0;
  std::from_chars(address.data() + (address.rfind(':') + 1), address.data() + address.size(), port);
  return port;
}

// It starts by the name, since a gateway that some edit has removed may still be handing over on its port.
std::uint16_t take_port(std::uint16_t first, const std::string& name, std::set<std::uint16_t>& taken) {
  boost::crc_32_type hash;
  hash.process_bytes(name.data(), name.size());
  for (unsigned step = 0;; ++step) {
    const auto port = static_cast<std::uint16_t>(
        first + (step < copy_ports ? (hash() % copy_ports + step) % copy_ports : step));
    if (taken.insert(port).second) return port;
  }
}

bool is_numeric(std::string_view host) {
  return host.find(':') != std::string_view::npos ||
         host.find_first_not_of("0123456789.") == std::string_view::npos;
}

std::optional<std::string> local_device_of(const GatewayEntry& gateway, const Campus& campus,
                                           const SegmentIndex& index) {
  const GatewayOptions options(gateway.options);
  if (options.has("--modbus")) {
    for (const SegmentId id : index.matching(gateway.segments)) {
      const Segment& segment = campus.segments[id];
      for (const SensorId sensor : segment.sensors) {
        const auto point = modbus_point_of(campus.tag_sets[campus.sensors[sensor].own_tags], segment.tags);
        if (point &&
            (names_loopback(point->host) || name_one_machine(point->host, gateway.named_hosts().front())))
          return "the Modbus device at " + point->host;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

GatewayPlan::GatewayPlan(const Campus& campus) {
  if (campus.gateways.empty()) return;
  const SegmentIndex index(campus);
  const ReserveChoice choice(campus, index);
  add_nodes(campus);
  // Each gateway's first host has the first right to its ports.
  for (const GatewayEntry& gateway : campus.gateways) {
    const std::vector<std::string_view> named(gateway.named_hosts().begin(), gateway.named_hosts().end());
    add(named.front(), {&gateway, GatewayOptions(gateway.options).moved_to(named.front(), named)});
  }
  for (const GatewayEntry& gateway : campus.gateways) {
    if (const std::vector<std::string_view> hosts = choice.hosts_of(gateway); hosts.size() > 1) {
      add_other_hosts(gateway, hosts, local_device_of(gateway, campus, index));
    } else {
      weak_points_.push_back({gateway.name, std::string(hosts.front()), true,
                              gateway.hosts.empty()
                                  ? R"(no other machine is sure to be at its site, so name two in "hosts")"
                                  : R"("hosts" names no other machine)"});
    }
  }
  std::ranges::sort(weak_points_, {}, [](const WeakPoint& point) {
    return std::pair(!point.has_one_copy, std::string_view(point.gateway));
  });
}

void GatewayPlan::add_nodes(const Campus& campus) {
  for (const auto& [node, address] : campus.addresses) {
    const Endpoint endpoint = parse_address(node, address);
    MachineUse& machine = machines_[endpoint.host];
    machine.has_node = true;
    // A replica's API takes the next.
    machine.ports.insert({endpoint.port, static_cast<std::uint16_t>(endpoint.port + 1)});
  }
}

void GatewayPlan::add(std::string_view host, Process process) {
  MachineUse& machine = machines_[std::string(host)];
  for (const std::uint16_t port : process.options.ports()) machine.ports.insert(port);
  for (const std::string& address : process.options.values("--copy-address"))
    machine.ports.insert(port_in(address));
  machine.processes.push_back(std::move(process));
}

// Why it could not listen there as these options say.
std::optional<std::string> GatewayPlan::bar_to_listening(const GatewayOptions& options,
                                                         const std::vector<std::string_view>& hosts,
                                                         std::string_view host) {
  if (const auto address = options.address_beyond(hosts)) return *address + " is an address of that machine";
  for (const std::uint16_t port : options.ports()) {
    if (machines_[std::string(host)].ports.contains(port))
      return fmt::format("its port {} is taken on {}", port, host);
  }
  return std::nullopt;
}

// An input whose senders keep a backlog is never just left out, since only a host with no inputs, or with a
// broker that is away, keeps their rounds open.
GatewayPlan::Inputs GatewayPlan::inputs_at(const GatewayEntry& gateway,
                                           const std::vector<std::string_view>& hosts, std::string_view host,
                                           const std::optional<std::string>& local_device) {
  const GatewayOptions given(gateway.options);
  // Whoever names a host puts the files there, and perhaps a broker in one cluster with the first's.
  const bool is_picked = gateway.hosts.empty();
  if (const auto file = given.file(); file && is_picked)
    return {given.without_inputs(), *file + " names a file of that machine"};
  if (given.only("--influx").address_beyond(hosts))
    return {given.without_inputs(), bar_to_listening(given.only("--influx"), hosts, host)};
  if (const auto bar = bar_to_listening(given.only("--bacnet"), hosts, host))
    return {given.without_inputs(), bar};

  const std::optional<std::string> broker =
      given.local_broker() ? given.local_broker() : given.broker_at(hosts.front());
  const std::optional<std::string> writes =
      is_picked && !names_loopback(hosts.front()) ? given.local_writes() : std::nullopt;
  Inputs inputs{given.moved_to(host, hosts), local_device ? local_device : broker};
  if (inputs.tie) *inputs.tie += " is on that machine";
  if (writes && !inputs.tie) inputs.tie = *writes + " takes writes only from that machine";
  GatewayOptions& options = inputs.options;
  if (local_device && is_picked) options = options.without("--modbus");
  const GatewayOptions polled = local_device ? options.without("--modbus") : options;
  inputs.has_some = (writes ? polled.without("--influx") : polled).has_input_beyond(hosts.front());
  inputs.misses_senders = writes || given.broker_at(hosts.front()) || (broker && is_picked);
  if (inputs.tie && is_picked && !inputs.has_some) return {given.without_inputs(), inputs.tie};
  if (is_picked) options = options.with_local_brokers_at(hosts.front());
  if (bar_to_listening(given.only("--metrics"), hosts, host)) options = options.without("--metrics");
  if (const auto bar = bar_to_listening(given.only("--influx"), hosts, host)) {
    const std::uint16_t port = take_port(first_spare_port, gateway.name, machines_[std::string(host)].ports);
    options = options.with_port("--influx", port);
    inputs.tie = fmt::format("{}{}, so its writers must also try port {} there",
                             inputs.tie ? *inputs.tie + ", and " : "", *bar, port);
  }
  return inputs;
}

void GatewayPlan::add_other_hosts(const GatewayEntry& gateway, const std::vector<std::string_view>& hosts,
                                  const std::optional<std::string>& local_device) {
  std::optional<WeakPoint> weak_point;
  bool has_stand_in = false;
  for (const std::string_view host : std::span(hosts).subspan(1)) {
    auto [options, tie, has_some, misses_senders] = inputs_at(gateway, hosts, host, local_device);
    if (tie) weak_point = WeakPoint{gateway.name, std::string(hosts.front()), false, *tie, has_some};
    has_stand_in |= !tie;
    add(host, {&gateway, std::move(options), gateway.hosts.empty() || tie, misses_senders});
  }
  if (weak_point && !has_stand_in) weak_points_.push_back(*weak_point);
}

std::vector<std::string> GatewayPlan::hosts() const {
  std::vector<std::string> hosts;
  for (const auto& [host, machine] : machines_) {
    if (!machine.processes.empty()) hosts.push_back(host);
  }
  return hosts;
}

std::vector<Unit> GatewayPlan::units_at(const std::string& host, const std::vector<Unit>& earlier) const {
  const auto machine = machines_.find(host);
  if (machine == machines_.end()) return {};
  std::set<std::uint16_t> taken = machine->second.ports;
  std::map<std::string, std::uint16_t> kept;
  for (const Unit& unit : earlier) {
    if (unit.program == "gateway" && !unit.address.empty() && taken.insert(port_in(unit.address)).second)
      kept[unit.instance] = port_in(unit.address);
  }
  std::vector<Unit> units;
  for (const auto& [gateway, options, is_reserve, misses_senders] : machine->second.processes) {
    Unit& unit = units.emplace_back(
        Unit{.program = "gateway", .instance = instance_for(gateway->name), .arguments = gateway->segments});
    std::ranges::copy(options.words(), std::back_inserter(unit.arguments));
    unit.arguments.insert(unit.arguments.end(), {"--name", gateway->name});
    if (is_reserve) unit.arguments.emplace_back("--reserve");
    if (misses_senders) unit.arguments.emplace_back("--lacks-inputs");
    if (options.has("--copy-address")) continue;
    const std::uint16_t port = kept.contains(unit.instance)
                                   ? kept[unit.instance]
                                   : take_port(first_copy_port, gateway->name + host, taken);
    // Otherwise the host may be a name that only ssh knows, or an address that a router translates.
    const bool is_own_address =
        machine->second.has_node || names_loopback(host) || (!gateway->hosts.empty() && is_numeric(host));
    unit.address = is_own_address ? address_text({host, port}) : std::to_string(port);
    unit.arguments.insert(unit.arguments.end(), {"--copy-address", unit.address});
  }
  return units;
}

std::string GatewayPlan::note(bool has_one_copy) const {
  const auto count = std::ranges::count(weak_points_, has_one_copy, &WeakPoint::has_one_copy);
  if (count == 0) return "";
  return describe(*std::ranges::find(weak_points_, has_one_copy, &WeakPoint::has_one_copy)) +
         (count > 1 ? fmt::format(". `grove plan --what-if` has {} more like it", count - 1) : "");
}

std::vector<std::string> GatewayPlan::notes() const {
  std::vector notes{note(true), note(false)};
  std::erase(notes, "");
  return notes;
}

std::string describe(const GatewayPlan::WeakPoint& point) {
  if (point.has_one_copy)
    return fmt::format("gateway {} has one copy of its readings, on {}: {}", point.gateway, point.host,
                       point.reason);
  return fmt::format("gateway {} has two hosts, but {} without {}: {}", point.gateway,
                     point.keeps_some_inputs ? "misses some readings" : "takes no readings", point.host,
                     point.reason);
}

}  // namespace grove::admin
