#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/provision/campus_input.h"
#include "io/deploy/wide_paths_file.h"
#include "io/storage/disk_log.h"
#include "io/storage/one_history.h"
#include "lab/cluster/kernel_links.h"
#include "lab/cluster/lab_state.h"
#include "lab/cluster/uplink.h"
#include "nodes/api/api_client.h"
#include "protocol/consensus/quorum.h"

namespace grove::lab {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uint16_t default_first_port = 10000;
constexpr std::size_t max_relays_per_command = 1024;  // A command line holds 2 MB.
// The first plan that reaches every relay is a quick one. The best one is worth a short wait.
constexpr Micros planning_patience = 3 * second;
constexpr Micros follower_patience = 3 * second;
constexpr auto status_patience = 200ms;
constexpr auto poll_interval = 20ms;
constexpr auto shared_poll_interval = 1s;  // Up to 1,000 hosts ask the same replicas.

void check_interrupt(const UpOptions& options) {
  if (options.interrupted && options.interrupted()) throw UserError("interrupted");
}

LabChoices choose(const UpOptions& options, LabChoices choices) {
  choices.links = options.links.value_or(choices.links);
  if (options.data_root) choices.data_root = fs::weakly_canonical(fs::absolute(*options.data_root));
  if (!options.hosts.empty()) {
    if (!options.host_index)
      throw UserError("--hosts needs --host-index, this host's place in the list, from 0");
    if (options.hosts.size() != choices.hosts.size()) choices.placement.clear();
    if (choices.hosts.empty()) choices.first_port = default_first_port;
    choices.hosts = options.hosts;
  }
  choices.first_port = options.first_port.value_or(choices.first_port);
  if (choices.hosts.empty()) {
    if (options.host_index) throw UserError("--host-index needs --hosts");
    return choices;
  }
  choices.host_index = options.host_index.value_or(choices.host_index);
  if (choices.host_index >= choices.hosts.size()) {
    throw UserError(fmt::format("--host-index must be from 0 to {}", choices.hosts.size() - 1));
  }
  return choices;
}

void make_links(const Layout& layout) {
  create_namespaces(layout.names());
  if (layout.many_hosts()) {
    create_uplink(layout.names());
    route_uplink(layout);
  }
  change_kernel_state(layout.names(), {}, wanted_kernel_state(layout, {}));
}

// The status may come from a replica that is still replaying its log, so it is only a hint.
bool runs_another_version(ApiClient& api, const nlohmann::json& status, std::uint32_t version) {
  return status.value("/campus/version"_json_pointer, version) != version && api.campus().version != version;
}

// A follower learns the campus a moment after the leader. One that is away or recovering may take any time.
void await_followers(const ApiAddresses& all) {
  const Micros deadline = monotonic_now() + follower_patience;
  for (const std::string& url : all.urls) {
    ApiClient replica({{url}, all.token, all.authority}, status_patience);
    try {
      while (!replica.status().contains("campus") && monotonic_now() < deadline)
        std::this_thread::sleep_for(poll_interval);
    } catch (const ApiUnavailable&) {
      continue;
    }
  }
}

// Why the lab is not ready, or nothing. One host of many does not wait for the relays of the others.
std::optional<std::string> why_not_ready(ApiClient& api, const Layout& layout,
                                         const std::vector<NodeProcess>& nodes, Micros& first_ready) {
  nlohmann::json status;
  try {
    status = api.status();
    // The nodes that the collector waits for may then not be here, and only a running lab can take an edit.
    if (runs_another_version(api, status, layout.topology().campus().version)) {
      fmt::print(stderr,
                 "grove: warning: the collector has another version of the campus. Run `grove apply`\n");
      return std::nullopt;
    }
  } catch (const ApiUnavailable& error) {
    return error.what();
  }
  if (status.at("ready")) {
    first_ready = std::min(first_ready, monotonic_now());
    if (!status.at("plan").at("planning") || monotonic_now() > first_ready + planning_patience)
      return std::nullopt;
    return "the leader is still planning";
  }
  if (layout.many_hosts() && status.at("replica").at("role") == "leader" && status.contains("relays")) {
    const auto& failed = status.at("relays").at("failed");
    const std::set<std::string> names = failed.at("names");
    const auto has_failed = [&](const NodeProcess& node) { return names.contains(node.name); };
    if (!names.empty() && failed.at("count") == names.size() && std::ranges::none_of(nodes, has_failed)) {
      return std::nullopt;
    }
  }
  return fmt::format("{}", fmt::join(status.at("problems").get<std::vector<std::string>>(), " "));
}

}  // namespace

// Brings a lab up, and takes back what it did unless it is told to keep it.
class Lab::Starter {
 public:
  Starter(State& state, const UpOptions& options, const std::vector<NodeHandle>& running)
      : state_(state), options_(options), from_rest_(running.empty()) {
    std::map<fs::path, pid_t> pids;
    for (const NodeHandle& node : running) pids[node.settings] = node.pid;
    for (NodeProcess& node : state_.nodes) node.pid = pids[state_.handle(node).settings];
  }

  void start() {
    const Layout& layout = state_.layout;
    if (from_rest_) {
      remove_kernel_links(layout.names());
      state_.write_link_faults({});
      if (state_.kernel()) make_links(layout);
      if (!state_.deployment().is_lab()) found_log();
    }
    admin::issue_keys(state_.deployment(), layout.topology());
    admin::write_all_settings(state_.deployment(), layout.topology(), layout);
    widen_links();
    state_.write_roster();
    write_choices(state_.deployment(), layout.choices());
    // Replicas come last, so that the leader's first survey finds the relays there.
    if (options_.starts_relays_singly || !can_start_relays_together()) {
      start_singly(Peer::Role::relay);
    } else {
      start_relays();
    }
    start_singly(Peer::Role::replica);
    state_.write_roster();
  }

  // Returns what was still wrong when the time ran out.
  std::optional<std::string> wait() const {
    if (options_.ready_timeout == 0) return std::nullopt;
    ApiClient api(api_addresses(state_.deployment()), status_patience);
    const Micros deadline = monotonic_now() + options_.ready_timeout;
    Micros first_ready = deadline;
    while (true) {
      std::optional<std::string> reason = why_not_ready(api, state_.layout, state_.nodes, first_ready);
      for (const NodeProcess& node : state_.nodes) state_.require_running(node);
      check_interrupt(options_);
      if (!reason) await_followers(api_addresses(state_.deployment()));
      if (!reason || monotonic_now() > deadline) return reason;
      std::this_thread::sleep_for(state_.layout.many_hosts() ? shared_poll_interval : poll_interval);
    }
  }

  void take_back() const {
    stop_nodes(started_);
    const Descriptor lock = lock_directory(state_.deployment());
    if (find_nodes(state_.deployment()).empty()) remove_kernel_links(state_.layout.names());
  }

 private:
  void widen_links() const {
    const Topology& topology = state_.layout.topology();
    std::multimap<NodeId, Peer> peers;  // The collector is several.
    for (const Member& member : topology.members()) peers.emplace(member.node, member.peer);
    std::map<NodeId, WidePaths> paths;
    for (const LongLink& link : options_.wide_links) {
      for (const auto& [near, far] : {std::pair(link.a, link.b), std::pair(link.b, link.a)}) {
        for (auto [peer, end] = peers.equal_range(far); peer != end; ++peer)
          paths[near][peer->second] = {link.round_trip, link.loss};
      }
    }
    paths.erase(collector_node);
    for (const auto& [relay, own] : paths)
      write_wide_paths(state_.deployment().settings_file(peers.find(relay)->second), own);
  }

  void found_log() const {
    for (const NodeProcess& node : state_.nodes) {
      if (node.peer.role != Peer::Role::replica) continue;
      if (!fs::exists(node.data_dir) || !storage::was_used(node.data_dir)) bootstrap_replica(node.data_dir);
    }
  }

  void start_singly(Peer::Role role) {
    for (NodeProcess& node : state_.nodes) {
      if (node.pid != 0 || node.peer.role != role) continue;
      check_interrupt(options_);
      state_.launch(node);
      started_.push_back(state_.handle(node));
    }
  }

  void start_relays() {
    std::vector<NodeProcess*> relays;
    for (NodeProcess& node : state_.nodes) {
      if (node.pid == 0 && node.peer.role == Peer::Role::relay) relays.push_back(&node);
    }
    for (std::span rest(relays); !rest.empty();) {
      check_interrupt(options_);
      const std::span batch = rest.first(std::min(rest.size(), max_relays_per_command));
      state_.launch_relays(batch);
      for (const NodeProcess* node : batch) started_.push_back(state_.handle(*node));
      rest = rest.subspan(batch.size());
    }
  }

  State& state_;
  const UpOptions& options_;
  bool from_rest_;
  std::vector<NodeHandle> started_;
};

Lab Lab::up(const UpOptions& options) {
  const Deployment deployment(options.dir);
  admin::CampusInput input = admin::campus_to_run(deployment, options.campus_file);
  const std::optional<LabChoices> earlier = read_choices(deployment);
  LabChoices choices = choose(options, earlier.value_or(LabChoices{.replica_slots = replica_counts.back()}));
  if (choices.hosts.size() > 1 && !deployment.exists()) {
    throw UserError(
        fmt::format("all hosts need the same keys: run `grove init` once, and copy its directory to {} "
                    "on every host",
                    deployment.dir().string()));
  }
  if (earlier && earlier->data_root != choices.data_root) {
    throw UserError(
        fmt::format("the data is in {}, and --data-root cannot change",
                    earlier->data_root.empty() ? (deployment.dir() / "data").string() : earlier->data_root));
  }
  if (fs::exists(deployment.folder(admin::replica_peer(1)) / "data")) {
    throw UserError(
        fmt::format("{} is for the machines at the campus's \"addresses\": give the lab a new directory",
                    deployment.dir().string()));
  }
  admin::make_private_directory(deployment);
  Descriptor lock = lock_directory(deployment);
  const std::vector<NodeHandle> running = find_nodes(deployment);
  if (!running.empty() && (earlier != choices || !deployment.exists())) {
    throw UserError(
        fmt::format("nodes of {} are running with other settings: stop them with `grove down` first",
                    deployment.dir().string()));
  }
  // Another command may have made or edited the deployment before this one had the lock.
  if (deployment.exists()) input.campus = deployment.campus();
  Topology topology(std::move(input.campus), admin::settle_replica_count(deployment, options.replicas));
  if (!deployment.exists()) admin::create_deployment(deployment, topology, input.text);
  PortBlock ports;
  if (running.empty() && choices.hosts.empty() && !options.first_port) {
    ports = find_free_ports(LabNames(deployment), replica_slots(choices, topology.replica_count()));
    choices.first_port = ports.first;
  }
  auto state = std::make_unique<State>(Layout(deployment, std::move(topology), std::move(choices)));
  state->replica_cores = options.replica_cores;

  Starter starter(*state, options, running);
  std::optional<std::string> reason;
  try {
    starter.start();
    lock = Descriptor();  // `grove down` should not have to wait for us.
    reason = starter.wait();
  } catch (...) {
    lock = Descriptor();
    starter.take_back();
    throw;
  }
  if (!reason) return Lab(std::move(state));
  if (!state->layout.many_hosts()) starter.take_back();
  throw UserError(fmt::format("not ready after {} s{}: {}", options.ready_timeout / second,
                              state->layout.many_hosts() ? ", though this host's nodes keep running" : "",
                              *reason));
}

}  // namespace grove::lab
