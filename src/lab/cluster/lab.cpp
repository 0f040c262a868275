#include "lab/cluster/lab.h"

#include <fmt/format.h>

#include <csignal>

#include "lab/cluster/kernel_links.h"
#include "lab/cluster/lab_state.h"
#include "lab/cluster/socket_traffic.h"
#include "lab/cluster/uplink.h"

namespace grove::lab {
namespace {

// A node that was killed a moment ago may still hold its port and its data.
constexpr Micros dying_patience = 500 * millisecond;
constexpr Micros start_check = 100 * millisecond;

Layout stored_layout(const Deployment& deployment) {
  Topology topology(deployment.campus(), deployment.replica_count());
  std::optional<LabChoices> choices = read_choices(deployment);
  if (!choices) throw UserError(fmt::format("`grove up` has not started {}", deployment.dir().string()));
  return {deployment, std::move(topology), std::move(*choices)};
}

}  // namespace

Lab::Lab(const std::filesystem::path& dir) : state_(std::make_unique<State>(stored_layout(Deployment(dir)))) {
  state_->read_pids();
}

Lab::Lab(std::unique_ptr<State> state) : state_(std::move(state)) {}
Lab::Lab(Lab&&) noexcept = default;
Lab::~Lab() = default;

const Deployment& Lab::deployment() const { return state_->deployment(); }
const Campus& Lab::campus() const { return state_->layout.topology().campus(); }
Links Lab::links() const { return state_->layout.choices().links; }
const std::vector<NodeProcess>& Lab::nodes() const { return state_->nodes; }
bool Lab::running(const NodeProcess& node) const { return state_->handle(node).running(); }

std::vector<SegmentId> Lab::local_segments() const {
  const Layout& layout = state_->layout;
  std::vector<SegmentId> local;
  for (SegmentId id = 0; id < campus().segments.size(); ++id) {
    const std::vector<NodeId>& relays = campus().segments[id].relays;
    if (!relays.empty() && layout.has({.node = relays[0]})) local.push_back(id);
  }
  return local;
}

std::vector<Traffic> Lab::traffic() const {
  return state_->kernel() ? kernel_traffic(state_->layout) : socket_traffic(state_->layout, state_->nodes);
}

void Lab::start(const std::string& name) {
  const Descriptor lock = lock_directory(deployment());
  state_->read_pids();
  NodeProcess& node = state_->find(name);
  const NodeHandle old = state_->handle(node);
  if (!old.wait_for_exit(dying_patience) && old.running()) {
    throw UserError(fmt::format("\"{}\" is already running, as process {}", name, node.pid));
  }
  if (state_->kernel() && !namespaces_exist(state_->layout.names())) {
    throw UserError("the kernel links are down: `grove up` makes them again and starts every node");
  }
  state_->launch(node);
  state_->write_roster();
}

void Lab::confirm_start(const std::string& name) const {
  const NodeProcess& node = state_->find(name);
  state_->handle(node).wait_for_exit(start_check);
  state_->require_running(node);
}

void Lab::down(const std::filesystem::path& dir) {
  const Deployment deployment(dir);
  const Descriptor lock = std::filesystem::exists(dir) ? lock_directory(deployment) : Descriptor();
  const std::vector<NodeHandle> nodes = find_nodes(deployment);
  const LabNames names(deployment);
  // A directory that was deleted while it ran can still be stopped.
  if (nodes.empty() && !namespaces_exist(names) && !deployment.exists()) {
    throw UserError(fmt::format("{} holds no deployment", deployment.dir().string()));
  }
  stop_nodes(nodes);
  remove_kernel_links(names);
}

void Lab::adopt(Campus next_version) {
  state_->read_pids();
  const Layout& old = state_->layout;
  auto next = std::make_unique<State>(
      Layout(deployment(), Topology(std::move(next_version), old.topology().replica_count()), old.choices()));
  const Layout& layout = next->layout;
  if (state_->kernel()) {
    const std::vector<Fault> faults = state_->link_faults();
    change_kernel_state(layout.names(), wanted_kernel_state(old, faults),
                        wanted_kernel_state(layout, faults));
    if (layout.many_hosts()) route_uplink(layout);
  }
  write_choices(deployment(), layout.choices());
  const std::set<Peer> changed = write_all_settings(deployment(), layout.topology(), layout);

  std::map<Peer, NodeHandle> retired;
  for (const NodeProcess& node : nodes()) retired[node.peer] = state_->handle(node);
  for (NodeProcess& node : next->nodes) {
    const auto kept = retired.extract(node.peer);
    if (!kept) {
      next->launch(node);
      continue;
    }
    node.pid = kept.mapped().pid;
    if (node.peer.role == Peer::Role::relay && changed.contains(node.peer)) kept.mapped().signal(SIGHUP);
  }
  next->write_roster();
  for (const auto& [peer, node] : retired) stop_nodes({&node, 1});
  state_ = std::move(next);
}

}  // namespace grove::lab
