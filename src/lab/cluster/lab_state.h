#pragma once

#include "lab/cluster/layout.h"
#include "lab/cluster/process.h"

namespace grove::lab {

using admin::lock_directory;

// As the directory has it. Throws UserError unless `grove up` has started it.
Layout stored_layout(const Deployment& deployment);

struct Lab::State {
  explicit State(Layout new_layout);

  const Deployment& deployment() const { return layout.deployment(); }
  bool kernel() const { return layout.choices().links == Links::kernel; }
  NodeHandle handle(const NodeProcess& node) const {
    return {node.pid, deployment().settings_file(node.peer)};
  }
  std::filesystem::path log_file(const NodeProcess& node) const;

  // The node with its current pid, which another command may have changed. Throws if it is not on this host.
  NodeProcess& find(const std::string& name);
  void read_pids();
  void write_roster() const;
  NodeFiles prepare_files(const NodeProcess& node) const;
  void launch(NodeProcess& node) const;
  void launch_relays(std::span<NodeProcess* const> relays) const;
  // Throws UserError, with the end of its log, if the node is not running.
  void require_running(const NodeProcess& node) const;

  // The cuts and rates in force, which DIR/faults.json keeps.
  std::vector<Fault> link_faults() const;
  void write_link_faults(const std::vector<Fault>& faults) const;
  void inject_on_links(const std::vector<Fault>& faults) const;

  Layout layout;
  std::vector<NodeProcess> nodes;
  std::vector<unsigned> replica_cores;  // As in UpOptions.
};

}  // namespace grove::lab
