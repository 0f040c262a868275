#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "admin/provision/apply.h"

namespace grove::admin {

enum class InitOutcome : std::uint8_t { keys_only, bundles, moved_replicas };

// `grove init`. Makes a deployment without starting it, and adds settings and bundles if the campus has
// "addresses". Run again, it writes only what is missing, or moves replicas.
InitOutcome init_deployment(const std::filesystem::path& campus_file, const std::filesystem::path& dir,
                            std::optional<unsigned> replicas);

// Takes an edit by writing settings and bundles, which the operator installs on the machines.
class RealSite final : public Site {
 public:
  void check(const Deployment& deployment, const Topology& next) const override;
  std::vector<ChangedBundle> adopt(const Deployment& deployment, const Topology& next,
                                   NodeState state) const override;
};

}  // namespace grove::admin
