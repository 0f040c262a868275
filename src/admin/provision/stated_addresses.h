#pragma once

#include "admin/provision/provision.h"

namespace grove::admin {

// Nodes at the campus file's "addresses". The constructor throws UserError for a missing or bad one.
class StatedAddresses final : public Addressing {
 public:
  StatedAddresses(Deployment deployment, const Topology& topology);

  bool has(const Member&) const override { return true; }
  std::vector<Endpoint> listen(const Member& member) const override { return {endpoints_.at(member.name)}; }
  Endpoint route(const Wire&, const Member& listener) const override { return endpoints_.at(listener.name); }
  std::filesystem::path data_dir(const Member& member) const override;
  ApiAddress api(const Member& replica) const override;

 private:
  Deployment deployment_;
  std::map<std::string, Endpoint> endpoints_;
};

}  // namespace grove::admin
