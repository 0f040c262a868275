#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "admin/provision/topology.h"
#include "io/deploy/deployment.h"

namespace grove::admin {

// What a deployment's nodes are known to run with, when an edit reaches them.
enum class NodeState : std::uint8_t {
  as_in_directory,
  // The collector has an edit that the directory lacks, so an interrupted `apply` may have taken them any
  // part of the way.
  unknown,
};

// One that the operator must install.
struct ChangedBundle {
  std::filesystem::path file;
  std::vector<std::string> units;
};

// Where a deployment's nodes run: on real machines, or in a lab.
class Site {
 public:
  virtual ~Site() = default;

  // Throws UserError if they cannot run there. Changes nothing.
  virtual void check(const Deployment& deployment, const Topology& next) const = 0;
  // Whether every new node runs once `adopt` has returned.
  virtual bool starts_all_nodes(const Deployment& /*deployment*/) const { return false; }
  virtual std::vector<ChangedBundle> adopt(const Deployment& deployment, const Topology& next,
                                           NodeState state) const = 0;
};

struct ApplyOptions {
  std::filesystem::path campus_file;
  std::optional<unsigned> replicas;
  bool dry_run = false;
  bool may_delete_results = false;
  bool force = false;  // It may give up readings that a gateway has yet to take, or a sender to send.
};

struct Applied {
  std::uint32_t version = 0;
  bool changed = false;
  bool replicas_will_join = false;
  std::vector<std::string> changes;  // Only in a dry run.
  std::vector<ChangedBundle> to_install;
  std::vector<std::string> gateway_notes;
  std::vector<std::string> gateways_behind;  // Sentences that name those that do not use the edit yet.
};

// `grove apply`. Commits an edited campus file to the running collector, then brings the directory and the
// site into line, and waits for the gateways that it affects. It is safe to repeat after a failure, and on
// each of many hosts.
Applied apply_campus(const Deployment& deployment, const Site& site, const ApplyOptions& options);

}  // namespace grove::admin
