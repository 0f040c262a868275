#pragma once

#include <filesystem>
#include <set>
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

// Where a deployment's nodes run: on real machines, or in a lab.
class Site {
 public:
  virtual ~Site() = default;

  // Throws UserError if they cannot run there. Changes nothing.
  virtual void check(const Deployment& deployment, const Topology& next) const = 0;
  // Returns the nodes whose files the operator must copy out.
  virtual std::set<Peer> adopt(const Deployment& deployment, const Topology& next, NodeState state) const = 0;
};

struct ApplyOptions {
  std::filesystem::path campus_file;
  bool dry_run = false;
  bool may_delete_results = false;
};

struct Applied {
  std::uint32_t version = 0;
  bool changed = false;
  std::vector<std::string> changes;  // Only in a dry run.
  std::set<Peer> to_copy;
};

// `grove apply`. Commits an edited campus file to the running collector, then brings the directory and the
// site into line. It is safe to repeat after a failure, and on each of many hosts.
Applied apply_campus(const Deployment& deployment, const Site& site, const ApplyOptions& options);

}  // namespace grove::admin
