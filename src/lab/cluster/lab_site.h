#pragma once

#include "admin/provision/apply.h"

namespace grove::lab {

// Takes an edit by changing the lab's links, settings and processes. It leaves nothing to copy.
class LabSite final : public admin::Site {
 public:
  void check(const Deployment& deployment, const admin::Topology& next) const override;
  bool starts_all_nodes(const Deployment& deployment) const override;
  std::vector<admin::ChangedBundle> adopt(const Deployment& deployment, const admin::Topology& next,
                                          admin::NodeState state) const override;
};

}  // namespace grove::lab
