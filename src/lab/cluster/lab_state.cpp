#include "lab/cluster/lab_state.h"

#include <fstream>

#include "io/deploy/json_file.h"
#include "lab/cluster/cores.h"

namespace grove::lab {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

std::string last_line(const fs::path& file) {
  std::ifstream in(file);
  std::string last = "it wrote nothing";
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

}  // namespace

Layout stored_layout(const Deployment& deployment) {
  Topology topology(deployment.campus(), deployment.replica_count());
  std::optional<LabChoices> choices = read_choices(deployment);
  if (!choices) throw UserError(fmt::format("`grove up` has not started {}", deployment.dir().string()));
  return {deployment, std::move(topology), std::move(*choices)};
}

Lab::State::State(Layout new_layout) : layout(std::move(new_layout)) {
  for (const Member& member : layout.topology().members()) {
    if (layout.has(member)) nodes.push_back({member.name, member.peer, 0, layout.data_dir(member)});
  }
}

fs::path Lab::State::log_file(const NodeProcess& node) const {
  return deployment().dir() / "logs" / (file_name_for(node.name) + ".log");
}

NodeProcess& Lab::State::find(const std::string& name) {
  if (const auto node = std::ranges::find(nodes, name, &NodeProcess::name); node != nodes.end()) {
    if (!handle(*node).running()) read_pids();
    return *node;
  }
  const std::vector<Member>& members = layout.topology().members();
  if (const auto member = std::ranges::find(members, name, &Member::name); member != members.end()) {
    throw UserError(fmt::format("\"{}\" runs on the host {}: give the command there", name,
                                layout.choices().hosts[layout.host_of(*member)]));
  }
  throw UserError(fmt::format("no node is named \"{}\": the names, such as \"{}\", are in {}", name,
                              members.front().name, (deployment().dir() / "nodes.json").string()));
}

void Lab::State::read_pids() {
  std::map<std::string, pid_t> pids;
  read_json_file(deployment().dir() / "nodes.json", [&](const json& roster) {
    for (const json& node : roster) pids[node.at("name")] = node.at("pid");
  });
  for (NodeProcess& node : nodes) node.pid = pids[node.name];
}

void Lab::State::write_roster() const {
  json roster = json::array();
  for (const NodeProcess& node : nodes) {
    roster.push_back({{"name", node.name},
                      {"role", node.peer.role == Peer::Role::relay ? "relay" : "collector"},
                      {"pid", node.pid},
                      {"data_dir", node.data_dir.string()}});
  }
  write_json_file(deployment().dir() / "nodes.json", std::move(roster));
}

NodeFiles Lab::State::prepare_files(const NodeProcess& node) const {
  fs::create_directories(log_file(node).parent_path());
  if (fs::create_directories(node.data_dir)) fs::permissions(node.data_dir, fs::perms::owner_all);
  return {deployment().settings_file(node.peer), log_file(node)};
}

void Lab::State::launch(NodeProcess& node) const {
  const OnCores placed(node.peer.role == Peer::Role::replica ? replica_cores : std::vector<unsigned>());
  node.pid = start_node(node.peer.role, prepare_files(node)).pid;
}

void Lab::State::launch_relays(std::span<NodeProcess* const> relays) const {
  std::vector<NodeFiles> files;
  for (const NodeProcess* relay : relays) files.push_back(prepare_files(*relay));
  const std::vector<NodeHandle> started = start_relays(files);
  for (std::size_t index = 0; index < relays.size(); ++index) relays[index]->pid = started[index].pid;
}

void Lab::State::require_running(const NodeProcess& node) const {
  if (handle(node).running()) return;
  throw UserError(fmt::format("\"{}\" stopped as it started: {} (from {})", node.name,
                              last_line(log_file(node)), log_file(node).string()));
}

std::vector<Fault> Lab::State::link_faults() const {
  return read_json_file(deployment().dir() / "faults.json", [](const json& stored) {
    std::vector<Fault> faults;
    for (const json& words : stored.at("faults"))
      faults.push_back(parse_fault(words.get<std::vector<std::string>>()));
    return faults;
  });
}

void Lab::State::write_link_faults(const std::vector<Fault>& faults) const {
  json stored = json::array();
  for (const Fault& fault : faults) stored.emplace_back(to_words(fault));
  write_json_file(deployment().dir() / "faults.json", {{"faults", stored}});
}

}  // namespace grove::lab
