#include "admin/provision/bundles.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <ranges>

#include "admin/bundle/bundle.h"
#include "admin/bundle/rollout.h"
#include "admin/provision/gateway_plan.h"
#include "admin/provision/site_files.h"
#include "base/parallel.h"
#include "gateway/host/sensor_choice.h"
#include "io/deploy/files.h"
#include "model/campus/packed_slice.h"
#include "model/campus/restored_ids.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

constexpr const char* highest_version_name = "bundles.version";

void add_node(Bundle& bundle, const Deployment& deployment, const Member& member,
              const StatedAddresses& addresses) {
  const fs::path folder = deployment.folder(member.peer);
  const std::string instance = instance_for(member.peer.name);
  add_folder(bundle, folder, folder.parent_path().filename() / instance);
  if (member.replica == 0)
    return bundle.units.push_back({"relay", instance, std::to_string(addresses.listen(member).front().port)});
  bundle.units.push_back({"collector", instance, addresses.api(member).url()});
}

enum class Change : std::uint8_t { none, only_campus, needs_install };

// Replicas and gateways get each edit from the collector, so their copies of the campus are no reason to
// install. But after a restore, only its copy tells a replica of relays and links that the backup lacks.
Change change_of_file(const fs::path& file, const std::string& before, const std::string& after,
                      const Campus& campus) {
  if (before == after) return Change::none;
  if (file.filename() != numbered_campus_name) return Change::needs_install;
  if (!file.has_parent_path())
    return differ_for_their_site(before, after) ? Change::only_campus : Change::none;
  return has_new_ways(decode_numbered(before), campus) ? Change::needs_install : Change::only_campus;
}

Change change_of_bundle(const Bundle& before, const Bundle& after, const Campus& campus) {
  if (before.units != after.units ||
      !std::ranges::equal(std::views::keys(before.files), std::views::keys(after.files)))
    return Change::needs_install;
  Change change = Change::none;
  for (const auto& [path, content] : after.files)
    change = std::max(change, change_of_file(path, before.files.at(path), content, campus));
  return change;
}

// One machine's bundle: what goes into it, and then what has become of it.
struct Job {
  fs::path file;
  std::string host;  // Empty if it has only an earlier bundle.
  std::vector<const Member*> members;
  std::uint32_t version = 0;
  std::optional<ChangedBundle> changed;
};

std::vector<Job> jobs_for(const Deployment& deployment, const Topology& topology,
                          const StatedAddresses& addresses, const GatewayPlan& gateways) {
  std::map<std::string, Job> by_name;
  for (const fs::path& file : fs::directory_iterator(deployment.bundles_folder())) {
    if (file.extension() == bundle_extension) by_name.try_emplace(file.stem());
  }
  const auto job_of = [&](const std::string& host) -> Job& {
    Job& job = by_name[file_name_for(host)];
    job.host = host;
    return job;
  };
  for (const Member& member : topology.members())
    job_of(addresses.listen(member).front().host).members.push_back(&member);
  for (const std::string& host : gateways.hosts()) job_of(host);
  std::vector<Job> jobs;
  jobs.reserve(by_name.size());
  for (auto& [name, job] : by_name)
    jobs.emplace_back(std::move(job)).file = deployment.bundles_folder() / (name + bundle_extension);
  return jobs;
}

struct BundleWriter {
  const Deployment& deployment;
  const Campus& campus;
  const StatedAddresses& addresses;
  const GatewayPlan& gateways;
  NodeState state;
  std::uint32_t highest_version;  // That any bundle has had.
  SiteFiles site_files{deployment, campus};

  Bundle pack(const Job& job, const Bundle& before) const {
    Bundle bundle{job.host.empty() ? before.host : job.host};
    for (const Member* member : job.members) add_node(bundle, deployment, *member, addresses);
    for (const Unit& unit : bundle.units) {
      if (unit.program == "collector" && !campus.backup_folder.empty())
        bundle.files[backup_folder_file(unit.instance)] = campus.backup_folder;
    }
    const std::vector<Unit> units = gateways.units_at(job.host, before.units);
    bundle.units.insert(bundle.units.end(), units.begin(), units.end());
    if (!units.empty()) site_files.add_to(bundle, before);
    if (is_due(job.file)) site_files.keep_rotated_keys(bundle, before);
    return bundle;
  }

  void operator()(Job& job) const {
    // An empty one was not synced before the power failed.
    const Bundle before = fs::exists(job.file) && !fs::is_empty(job.file) ? read_bundle(job.file) : Bundle();
    Bundle bundle = pack(job, before);
    const Change change = change_of_bundle(before, bundle, campus);
    job.version = before.campus_version;
    if (bundle.host.empty() || (state != NodeState::unknown && change == Change::none)) return;
    // A restore takes the campus back, but the machines must not take the bundle for an old one.
    // Tokens and keys, a neighbour's too, change with no edit, and must not come back either.
    const std::uint32_t last = before.host.empty() ? highest_version : before.campus_version;
    job.version = bundle.campus_version =
        std::max(last + (change == Change::needs_install ? 1 : 0), campus.version);
    if (state == NodeState::unknown || change == Change::needs_install) {
      mark_as_due(job.file);
      job.changed = {job.file};
      for (const Unit& unit : bundle.units) job.changed->units.push_back(unit.name());
    }
    write_bundle(job.file, bundle);
  }
};

void check_gateway(const GatewayEntry& gateway, const Campus& campus, const SegmentIndex& index) try {
  for (const std::string& host : gateway.named_hosts()) {
    if (host.empty() || host.find_first_of(" /,;") != std::string::npos ||
        std::ranges::count(host, ':') == 1) {
      throw UserError(gateway.hosts.empty()
                          ? R"("host" must be its machine's name or address. Several go in "hosts")"
                          : R"("hosts" must be its machines' names or addresses, without ports)");
    }
  }
  const GatewayOptions options(gateway.options);
  for (const char* name : {"--dir", "--spool", "--name", "--reserve", "--lacks-inputs"}) {
    if (options.has(name)) throw UserError(fmt::format("leave out {}, which is set for it", name));
  }
  for (const std::string& address : options.values("--copy-address")) {
    if (address.find(':') != std::string::npos && gateway.hosts.size() != 1)
      throw UserError("all its hosts get its options, so give --copy-address only a port");
  }
  gateway::SensorChoice{gateway.segments}.check_in_service(campus, index);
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
  const SegmentIndex index(topology.campus());
  for (const GatewayEntry& gateway : topology.campus().gateways) {
    add("gateway", gateway.name);
    check_gateway(gateway, topology.campus(), index);
  }
}

std::vector<ChangedBundle> write_bundles(const Deployment& deployment, const Topology& topology,
                                         const StatedAddresses& addresses, NodeState state) {
  // A machine remembers its version after its empty bundle has been deleted.
  const fs::path counter = deployment.dir() / highest_version_name;
  std::uint32_t highest = 0;
  if (fs::exists(counter) && !absl::SimpleAtoi(read_text_file(counter), &highest))
    throw UserError(fmt::format("{} is damaged: delete it", counter.string()));
  fs::create_directories(deployment.bundles_folder());
  const GatewayPlan gateways(topology.campus());
  std::vector<Job> jobs = jobs_for(deployment, topology, addresses, gateways);
  for_each_in_parallel(jobs, BundleWriter{deployment, topology.campus(), addresses, gateways, state, highest},
                       2 * file_threads());

  std::vector<ChangedBundle> changed;
  for (Job& job : jobs) {
    highest = std::max({highest, job.version, topology.campus().version});
    if (job.changed) changed.push_back(std::move(*job.changed));
  }
  replace_file(counter, fmt::format("{}\n", highest), Sync::yes);
  return changed;
}

}  // namespace grove::admin
