#include "lab/cluster/apply.h"

#include "lab/cluster/lab_state.h"
#include "lab/cluster/real_deployment.h"
#include "nodes/api/api_client.h"

namespace grove::lab {

Applied apply_campus(const std::filesystem::path& campus_file, const std::filesystem::path& dir) {
  const Deployment deployment(dir);
  const CampusInput input(campus_file);
  ApiClient api(api_addresses(deployment));
  const Descriptor lock = lock_directory(deployment);

  // The collector's version is the true one: this directory may have missed an edit.
  const Campus current = api.campus();
  const bool edited = differs(current, input.campus);
  const Topology next(edited ? apply_edit(current, input.campus) : current, deployment.replica_count());
  Applied applied{next.campus().version, next.campus().version != deployment.campus().version};

  // All that can be refused is tried before the edit is committed.
  std::optional<Lab> lab;
  std::optional<StatedAddresses> addresses;
  if (const std::optional<LabChoices> choices = read_choices(deployment)) {
    const Layout trial(deployment, next, *choices);
    lab.emplace(dir);
  } else {
    addresses.emplace(deployment, next);
  }
  issue_keys(deployment, next);

  if (edited) api.apply(next.campus());
  if (lab) {
    lab->adopt(next.campus());
  } else {
    applied.to_copy = write_all_settings(deployment, next, *addresses);
  }
  deployment.write_campus(next.campus(), input.text);
  return applied;
}

}  // namespace grove::lab
