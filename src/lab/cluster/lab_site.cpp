#include "lab/cluster/lab_site.h"

#include <csignal>

#include "lab/cluster/kernel_links.h"
#include "lab/cluster/lab_state.h"
#include "lab/cluster/uplink.h"

namespace grove::lab {
namespace {

using admin::NodeState;

void change_links(const Layout& old, const Layout& next, std::span<const Fault> faults, NodeState state) {
  const KernelState from = wanted_kernel_state(old, faults);
  const KernelState to = wanted_kernel_state(next, faults);
  (state == NodeState::unknown ? repair_kernel_state : change_kernel_state)(next.names(), from, to);
  if (next.many_hosts()) route_uplink(next);
}

}  // namespace

void LabSite::check(const Deployment& deployment, const Topology& next) const {
  const Layout trial(deployment, next, stored_layout(deployment).choices());
}

bool LabSite::starts_all_nodes(const Deployment& deployment) const {
  return read_choices(deployment).value_or(LabChoices()).hosts.size() <= 1;
}

std::vector<admin::ChangedBundle> LabSite::adopt(const Deployment& deployment, const Topology& topology,
                                                 NodeState state) const {
  const Layout old = stored_layout(deployment);
  Lab::State next(Layout(deployment, topology, old.choices()));
  const Layout& layout = next.layout;
  // First, so that a wire keeps its number whatever becomes of this run.
  write_choices(deployment, layout.choices());
  if (next.kernel()) change_links(old, layout, next.link_faults(), state);
  const std::set<Peer> changed = admin::write_all_settings(deployment, topology, layout);

  // Not from nodes.json, which an interrupted run leaves behind the facts.
  std::map<std::filesystem::path, NodeHandle> to_stop;
  for (const NodeHandle& node : find_nodes(deployment)) to_stop[node.settings] = node;
  next.read_pids();
  std::vector<NodeProcess*> to_start;
  for (NodeProcess& node : next.nodes) {
    const std::filesystem::path settings = deployment.settings_file(node.peer);
    // The run that added a replica may have been interrupted after it had written the new count.
    const bool was_never_started =
        node.peer.role == Peer::Role::replica && node.pid == 0 && !to_stop.contains(settings);
    if (was_never_started || topology.is_new_since(old.topology(), node.peer)) {
      to_start.push_back(&node);
    } else if (const auto kept = to_stop.extract(settings)) {
      node.pid = kept.mapped().pid;
      const bool may_be_stale = changed.contains(node.peer) || state == NodeState::unknown;
      if (may_be_stale) kept.mapped().signal(SIGHUP);
    }
  }
  for (const auto& [settings, node] : to_stop) stop_nodes({&node, 1});
  for (NodeProcess* node : to_start) next.launch(*node);
  next.write_roster();
  return {};
}

}  // namespace grove::lab
