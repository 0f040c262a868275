#pragma once

#include <filesystem>
#include <optional>

#include "admin/provision/apply.h"
#include "admin/provision/provision.h"

namespace grove::admin {

// `grove init`. Makes a deployment without starting it, and adds every node's settings if the campus has
// "addresses". Run again, it writes only what is missing. Returns whether there are settings.
bool init_deployment(const std::filesystem::path& campus_file, const std::filesystem::path& dir,
                     std::optional<unsigned> replicas);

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

// Takes an edit by writing settings, which the operator copies to the machines.
class RealSite final : public Site {
 public:
  void check(const Deployment& deployment, const Topology& next) const override;
  std::set<Peer> adopt(const Deployment& deployment, const Topology& next, NodeState state) const override;
};

}  // namespace grove::admin
