#include "admin/provision/bundles.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "admin/bundle/bundle.h"
#include "admin/bundle/rollout.h"
#include "clients/gateway/sensor_choice.h"
#include "io/deploy/files.h"
#include "model/campus/restored_ids.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

constexpr const char* highest_version_name = "bundles.version";

void add_file(Bundle& bundle, const Deployment& deployment, const fs::path& file) {
  bundle.files[file.lexically_relative(deployment.dir())] = read_text_file(file);
}

void add_folder(Bundle& bundle, const fs::path& folder, const fs::path& place) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.is_regular_file()) bundle.files[place / entry.path().filename()] = read_text_file(entry);
  }
}

void add_node(Bundle& bundle, const Deployment& deployment, const Member& member,
              const StatedAddresses& addresses) {
  const fs::path folder = deployment.folder(member.peer);
  const std::string instance = instance_for(member.peer.name);
  add_folder(bundle, folder, folder.parent_path().filename() / instance);
  if (member.replica == 0)
    return bundle.units.push_back({"relay", instance, std::to_string(addresses.listen(member).front().port)});
  bundle.units.push_back({"collector", instance, addresses.api(member).url()});
}

void add_gateway(Bundle& bundle, const Bundle& earlier, const Deployment& deployment, const Campus& campus,
                 const GatewayEntry& gateway) {
  Unit unit{.program = "gateway", .instance = instance_for(gateway.name), .arguments = gateway.segments};
  unit.arguments.insert(unit.arguments.end(), gateway.options.begin(), gateway.options.end());
  bundle.units.push_back(std::move(unit));
  for (const fs::path& file :
       {deployment.summary_file(), deployment.authority_certificate(), deployment.read_token_file()})
    add_file(bundle, deployment, file);
  bundle.files[deployment.numbered_campus_file().filename()] = encode_numbered(campus);
  std::set<SegmentId> segments;
  for (const SensorId sensor : gateway::SensorChoice{gateway.segments}.in(campus))
    segments.insert(campus.sensors[sensor].segment);
  // Its spool may still hold readings of a segment that an edit has emptied.
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    const Segment& segment = campus.segments[id];
    if (segment.relays.empty() || !segment.sensors.empty()) continue;
    if (earlier.files.contains(
            deployment.settings_file(source_peer(segment)).lexically_relative(deployment.dir())))
      segments.insert(id);
  }
  for (const SegmentId segment : segments) {
    const fs::path folder = deployment.folder(source_peer(campus.segments[segment]));
    add_folder(bundle, folder, folder.lexically_relative(deployment.dir()));
  }
}

// Replicas and gateways get each edit from the collector, so their copies of the campus are no reason to
// install. But after a restore, only its copy tells a replica of relays and links that the backup lacks.
bool needs_install(const Deployment& deployment, Bundle before, Bundle after) {
  for (const auto& [name, text] : after.files) {
    const fs::path file(name);
    const bool is_replicas_campus =
        file.has_parent_path() && file.filename() == deployment.numbered_campus_file().filename();
    const auto earlier = before.files.find(name);
    if (is_replicas_campus && earlier != before.files.end() && earlier->second != text &&
        has_new_ways(decode_numbered(earlier->second), decode_numbered(text)))
      return true;
  }
  for (Bundle* bundle : {&before, &after}) {
    std::erase_if(bundle->files, [&](const auto& file) {
      return fs::path(file.first).filename() == deployment.numbered_campus_file().filename();
    });
  }
  return before.units != after.units || before.files != after.files;
}

void check_gateway(const GatewayEntry& gateway, const Campus& campus) try {
  if (gateway.host.empty() || gateway.host.find_first_of(" /") != std::string::npos)
    throw UserError(R"("host" must be its machine's name or address)");
  gateway::SensorChoice{gateway.segments}.check_in_service(campus);
} catch (const UserError& error) {
  throw UserError(fmt::format(R"(gateway "{}": {})", gateway.name, error.what()));
}

}  // namespace

void check_units(const Topology& topology) {
  std::map<std::pair<std::string, std::string>, std::string> names;
  const auto add = [&](const std::string& program, const std::string& name) {
    const auto [first, is_new] = names.try_emplace({program, instance_for(name)}, name);
    if (!is_new)
      throw UserError(
          fmt::format(R"("{}" and "{}" would have one unit: rename either)", first->second, name));
  };
  for (const Member& member : topology.members()) add("relay", member.name);
  for (const GatewayEntry& gateway : topology.campus().gateways) {
    add("gateway", gateway.name);
    check_gateway(gateway, topology.campus());
  }
}

std::vector<ChangedBundle> write_bundles(const Deployment& deployment, const Topology& topology,
                                         const StatedAddresses& addresses, NodeState state) {
  std::map<std::string, Bundle> earlier;
  std::map<std::string, Bundle> bundles;
  fs::create_directories(deployment.bundles_folder());
  for (const fs::path& file : fs::directory_iterator(deployment.bundles_folder())) {
    // An empty one was not synced before the power failed.
    if (file.extension() != bundle_extension || fs::is_empty(file)) continue;
    Bundle bundle = read_bundle(file);
    bundles.try_emplace(bundle.host);
    earlier[bundle.host] = std::move(bundle);
  }
  for (const Member& member : topology.members())
    add_node(bundles[addresses.listen(member).front().host], deployment, member, addresses);
  for (const GatewayEntry& gateway : topology.campus().gateways)
    add_gateway(bundles[gateway.host], earlier[gateway.host], deployment, topology.campus(), gateway);

  // A machine remembers its version after its empty bundle has been deleted.
  const fs::path counter = deployment.dir() / highest_version_name;
  std::uint32_t highest = 0;
  if (fs::exists(counter) && !absl::SimpleAtoi(read_text_file(counter), &highest))
    throw UserError(fmt::format("{} is damaged: delete it", counter.string()));
  std::uint32_t next_highest = std::max(highest, topology.campus().version);

  std::vector<ChangedBundle> changed;
  for (auto& [host, bundle] : bundles) {
    const Bundle& before = earlier[host];
    if (state != NodeState::unknown && bundle.units == before.units && bundle.files == before.files) continue;
    bundle.host = host;
    const fs::path file = deployment.bundles_folder() / (file_name_for(host) + bundle_extension);
    // A restore takes the campus back, but the machines must not take the bundle for an old one.
    // Tokens and keys, a neighbour's too, change with no edit, and must not come back either.
    const bool has_changed = needs_install(deployment, before, bundle);
    const std::uint32_t last = before.host.empty() ? highest : before.campus_version;
    bundle.campus_version = std::max(last + (has_changed ? 1 : 0), topology.campus().version);
    next_highest = std::max(next_highest, bundle.campus_version);
    if (state == NodeState::unknown || has_changed) {
      mark_as_due(file);
      ChangedBundle& one = changed.emplace_back(file);
      for (const Unit& unit : bundle.units) one.units.push_back(unit.name());
    }
    write_bundle(file, bundle);
  }
  for (const auto& [host, before] : earlier) next_highest = std::max(next_highest, before.campus_version);
  replace_file(counter, fmt::format("{}\n", next_highest), Sync::yes);
  return changed;
}

}  // namespace grove::admin
