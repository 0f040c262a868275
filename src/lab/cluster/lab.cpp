#include "lab/cluster/lab.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "lab/cluster/kernel_links.h"
#include "lab/cluster/lab_state.h"
#include "lab/cluster/socket_traffic.h"
#include "nodes/api/api_client.h"

namespace grove::lab {
namespace {

// A node that was killed a moment ago may still hold its port and its data.
constexpr Micros dying_patience = 500 * millisecond;
constexpr Micros start_check = 100 * millisecond;
constexpr std::chrono::seconds listen_patience{3};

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

std::future<std::vector<Traffic>> Lab::traffic() const {
  return std::async(std::launch::async,
                    [&layout = state_->layout, kernel = state_->kernel(), nodes = state_->nodes] {
                      return kernel ? kernel_traffic(layout) : socket_traffic(layout, nodes);
                    });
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
  if (node.peer.role != Peer::Role::replica) return;
  ApiAddresses addresses = api_addresses(deployment());
  addresses.urls = {addresses.urls.at(std::stoul(node.peer.name) - 1)};
  try {
    ApiClient(std::move(addresses), listen_patience).status();
  } catch (const ApiUnavailable& error) {
    state_->require_running(node);
    fmt::print(stderr, "grove: \"{}\" runs, but does not answer yet: {}\n", name, error.what());
  }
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

}  // namespace grove::lab
