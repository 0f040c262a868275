#include "admin/provision/real_deployment.h"

#include <fmt/format.h>

#include "admin/provision/bundles.h"
#include "admin/provision/campus_input.h"
#include "admin/provision/past_edits.h"
#include "admin/provision/rotation.h"
#include "io/http/server_certificate.h"
#include "io/keys/authority.h"
#include "io/storage/disk_log.h"
#include "io/storage/founder_mark.h"
#include "model/campus/numbering.h"

namespace grove::admin {
namespace {

void name_hosts_in_certificates(const Deployment& deployment, const Topology& topology,
                                const StatedAddresses& addresses) {
  // It may be kept elsewhere, and then the name waits for its return.
  if (!exists(deployment.authority_key())) return;
  for (const Member& replica : std::span(topology.members()).first(topology.replica_count())) {
    const std::filesystem::path certificate = deployment.credentials(replica.peer).certificate;
    const std::string host = addresses.api(replica).host;
    if (!Authority::names_host(certificate, host))
      Authority(deployment.authority_certificate(), deployment.authority_key()).add_host(certificate, host);
  }
}

// `grove apply` needs the collector, so it cannot replace one that is lost together with its addresses. False
// unless the file changes replicas' addresses and nothing else.
bool move_replicas(const Deployment& deployment, const std::filesystem::path& campus_file) {
  const Topology current(deployment.campus(), deployment.replica_count());
  CampusInput input;
  Campus next;
  try {
    input = read_campus_input(campus_file);
    next = apply_edit(current.campus(), input.campus);
  } catch (const UserError&) {
    return false;  // It may still be the file that the deployment runs.
  }
  Campus unmoved = next;
  std::vector<Member> moved;
  for (const Member& replica : std::span(current.members()).first(current.replica_count())) {
    for (const std::string& name : {replica.name, next.nodes[collector_node].name}) {
      const auto before = current.campus().addresses.find(name);
      const auto after = unmoved.addresses.find(name);
      if (before == current.campus().addresses.end() || after == unmoved.addresses.end()) continue;
      if (std::exchange(after->second, before->second) != before->second) moved.push_back(replica);
    }
  }
  if (moved.empty() || differs_but_for_version(current.campus(), unmoved)) return false;

  const Descriptor lock = lock_directory(deployment);
  for (const Member& replica : moved) supersede_key(deployment, next, replica.peer);
  const Topology topology(std::move(next), current.replica_count());
  const RealSite site;
  site.check(deployment, topology);
  issue_keys(deployment, topology);
  site.adopt(deployment, topology, NodeState::as_in_directory);
  // It changes no round. But an edit before it that has no record would come back with this date.
  if (const std::uint32_t before = current.campus().version;
      before == 1 || has_noted_edit(deployment, before))
    note_edit(deployment, topology.campus(), 0);
  deployment.write_campus(topology.campus(), input.text);
  return true;
}

}  // namespace

void RealSite::check(const Deployment& deployment, const Topology& next) const {
  const StatedAddresses trial(deployment, next);
  check_units(next);
  for (unsigned number = 1; number <= next.replica_count(); ++number) {
    const std::filesystem::path folder = deployment.folder(replica_peer(number));
    if (exists(folder / site_certificate_name))
      load_server_certificate(folder / site_certificate_name, folder / site_key_name);
  }
}

std::vector<ChangedBundle> RealSite::adopt(const Deployment& deployment, const Topology& next,
                                           NodeState state) const {
  const StatedAddresses addresses(deployment, next);
  name_hosts_in_certificates(deployment, next, addresses);
  write_all_settings(deployment, next, addresses);
  for (const Member& replica : std::span(next.members()).first(next.replica_count()))
    remove_first_log(addresses.data_dir(replica));
  return write_bundles(deployment, next, addresses, state);
}

InitOutcome init_deployment(const std::filesystem::path& campus_file, const std::filesystem::path& dir,
                            std::optional<unsigned> replicas) {
  const Deployment deployment(dir);
  if (deployment.is_lab()) throw UserError(fmt::format("{} is a lab that `grove up` made", dir.string()));
  const unsigned replica_count = settle_replica_count(deployment, replicas);
  if (deployment.exists() && move_replicas(deployment, campus_file))
    return storage::has_founder_mark(deployment.founder_folder()) ? InitOutcome::bundles
                                                                  : InitOutcome::moved_replicas;
  const CampusInput input = campus_to_run(deployment, campus_file);
  const Topology topology(input.campus, replica_count);
  const bool has_addresses = !topology.campus().addresses.empty();
  const RealSite site;
  if (has_addresses) site.check(deployment, topology);
  if (!deployment.exists()) {
    create_deployment(deployment, topology, input.text);
    if (has_addresses) {
      storage::make_founder_mark(deployment.founder_folder());
      storage::make_copy_witness(dir);
    }
  }
  issue_keys(deployment, topology);
  if (has_addresses) site.adopt(deployment, topology, NodeState::as_in_directory);
  return has_addresses ? InitOutcome::bundles : InitOutcome::keys_only;
}

}  // namespace grove::admin
