#include "sim/faults.h"

#include <fmt/core.h>

namespace grove::sim {

void Faults::later(Micros delay, std::function<void()> action) {
  world_.network.after(delay, [this, action = std::move(action)] {
    if (!stopped_) action();
  });
}

Micros Faults::outage() { return random_.between(1, random_.pick({20, 400, 1500, 6000})) * millisecond; }

ReplicaNode& Faults::any_replica() {
  return world_.leader() != nullptr && random_.one_in(2) ? *world_.leader() : any(world_.replicas);
}

Host& Faults::any_host() {
  const std::uint64_t kind = random_.below(4);
  if (kind == 0) return any_replica().host;
  return kind == 1 && !world_.clients.empty() ? any(world_.clients).host : any(world_.relays).host;
}

template <class Node, class... Cause>
void Faults::crash(Node& node, Micros down_time, Cause... cause) {
  if (!node.host.up()) return;
  world_.log(node.host.identity().name, fmt::format("crashes for {} ms", down_time / millisecond));
  node.crash(cause...);
  later(down_time, [&node] {
    if (!node.host.up()) node.start();
  });
}

void Faults::pause(Host& host) {
  const Micros time = outage();
  world_.log(host.identity().name, fmt::format("pauses for {} ms", time / millisecond));
  host.set_paused(true);
  later(time, [&host] { host.set_paused(false); });
}

void Faults::cut_from_replicas(ReplicaNode& replica) {
  const Micros time = outage();
  world_.log(replica.host.identity().name,
             fmt::format("is cut off from the other replicas for {} ms", time / millisecond));
  world_.cut_from_replicas(replica, true);
  later(time, [this, &replica] { world_.cut_from_replicas(replica, false); });
}

void Faults::cut(const std::vector<Network::Path*>& paths, Micros time) {
  for (Network::Path* path : paths) path->cut = true;
  later(time, [this, paths] {
    for (Network::Path* path : paths) path->cut = false;
    world_.network.release_held();
  });
}

void Faults::cut_off(const Peer& peer, bool inbound, bool outbound, Micros time) {
  world_.log(peer.name,
             fmt::format("is cut off for {} ms, in {}, out {}", time / millisecond, inbound, outbound));
  std::vector<Network::Path*> paths;
  for (auto& [ends, path] : world_.network.paths()) {
    if ((outbound && ends.first == peer) || (inbound && ends.second == peer)) paths.push_back(&path);
  }
  cut(paths, time);
}

void Faults::slow_down() {
  const Micros time = random_.between(8 * second, 30 * second);
  if (random_.one_in(4)) {
    ReplicaNode& replica = any_replica();
    world_.log(replica.host.identity().name, "has a slow disk");
    replica.set_disk_delay(random_.between(100, 3000) * millisecond);
    return later(time, [&replica] { replica.set_disk_delay(0); });
  }
  Host& host = random_.one_in(3) ? any_replica().host : any(world_.relays).host;
  const bool is_starved = random_.one_in(2);
  world_.log(host.identity().name, is_starved ? "is starved" : "loses packets");
  is_starved ? host.set_stall(random_.between(200, 900) * millisecond) : world_.set_loss(host, 3);
  later(time, [this, &host] {
    host.set_stall(0);
    world_.set_loss(host, 0);
  });
}

void Faults::spoil_path() {
  auto& [ends, path] =
      *std::next(world_.network.paths().begin(), random_.below(world_.network.paths().size()));
  const std::uint64_t kind = random_.below(4);
  world_.log(ends.first.name + " to " + ends.second.name, kind < 2 ? "is cut" : kind == 2 ? "slows" : "lags");
  if (kind == 0) cut({&path}, outage());
  if (kind == 1) cut({&path, &world_.network.path(ends.second, ends.first)}, outage());
  if (kind == 2) path.mbps = std::max(path.mbps / static_cast<double>(random_.between(2, 50)), 0.01);
  if (kind == 3) path.delay = random_.between(5, 300) * millisecond;
}

void Faults::lose_disk(ReplicaNode& replica) {
  if (world_.replicas.size() == 1 || !all_caught_up()) return;
  crash(replica, outage(), true);
  ++disks_lost_;
  const bool is_old = old_disks_.contains(&replica) && !random_.one_in(3);
  world_.log(replica.host.identity().name, is_old ? "gets an old disk" : "gets an empty disk");
  replica.disk = is_old ? old_disks_.at(&replica) : testing::MemoryStorage{};
  replica.disk.lose_unsynced();
}

void Faults::restore(const testing::MemoryStorage& backup) {
  Term term = 0;
  for (ReplicaNode& replica : world_.replicas) {
    term = std::max(term, replica.disk.term());
    crash(replica, outage(), false);
  }
  for (ReplicaNode& replica : world_.replicas) {
    replica.disk = backup;
    replica.disk.set_full(false);
    replica.disk.sync();
    replica.disk.save_term(first_term_of(std::max(history_of(term) + 1, HistoryId{1'800'000'000})));
  }
  old_disks_.clear();
  ++disks_lost_;
}

void Faults::destroy_replica() {
  if (world_.leader() == nullptr || !all_caught_up()) return later([this] { destroy_replica(); });
  ReplicaNode& replica = any_replica();
  world_.log(replica.host.identity().name, "is gone for good");
  replica.destroy();
}

// The case that plain Raft loses: two replicas commit, one of them forgets, and the other drops out. All
// three restart together, so that the leader can answer the others' probes but send them no entry.
void Faults::ambush_with_old_disk() {
  ReplicaNode* leader = world_.leader();
  if (leader == nullptr || world_.replicas.size() == 1 || !all_caught_up()) return;
  std::vector<ReplicaNode*> followers;
  for (ReplicaNode& replica : world_.replicas) {
    if (&replica != leader) followers.push_back(&replica);
  }
  if (random_.one_in(2)) std::swap(followers[0], followers[1]);
  ReplicaNode* forgetful = followers[0];
  constexpr Micros time_to_commit = 400 * millisecond;
  later(time_to_commit, [this, leader, forgetful, old_disk = forgetful->disk, disks_lost = disks_lost_] {
    if (disks_lost != disks_lost_ || !leader->caught_up() || !forgetful->caught_up()) return;
    crash(*leader, 0, false);
    crash(*forgetful, 0, false);
    world_.log(forgetful->host.identity().name, "gets an old disk");
    ++disks_lost_;
    forgetful->disk = old_disk;
    forgetful->disk.lose_unsynced();
    drop_out_once_recovered(*leader, 500);
  });
  crash(*followers[1], time_to_commit, false);
}

void Faults::drop_out_once_recovered(ReplicaNode& witness, unsigned looks_left) {
  later(2 * millisecond, [this, &witness, looks_left] {
    if (std::ranges::all_of(world_.replicas, &ReplicaNode::has_heard_peers))
      return crash(witness, 2 * second, false);
    if (looks_left > 0) drop_out_once_recovered(witness, looks_left - 1);
  });
}

void Faults::edit() {
  ReplicaNode* leader = world_.leader();
  if (leader == nullptr) return;
  CampusFile file = files_.at(world_.campus->name);
  file.name = fmt::format("edit {}", files_.size());
  const std::string_view change = editor(file, random_);
  try {
    leader->propose_campus(apply_edit(*world_.campus, build_campus(file)));
  } catch (const UserError&) {
    return;  // The operator would be told why, and nothing would change.
  }
  world_.log("the operator", change);
  files_[file.name] = file;
  later([this, version = world_.campus->version + 1] { serve_new_sensors(version); });
}

void Faults::serve_new_sensors(std::uint32_t version) {
  const std::uint64_t tick = world_.workload.tick_at(world_.network.now());
  for (const Segment& segment : world_.campus->segments) {
    std::vector<SensorId> sensors = segment.sensors;
    const auto is_old = [&](SensorId id) { return world_.campus->sensors[id].added_in != version; };
    if (std::ranges::all_of(sensors, is_old) || !has_plain_sources(segment)) continue;
    if (random_.one_in(2)) std::erase_if(sensors, is_old);
    world_.clients.emplace_back(world_, world_.workload, sensors, tick, end_tick_, 0);
  }
}

// A replica that is behind, or loses its disk, can then catch up only from a checkpoint.
void Faults::cut_logs() {
  world_.log("retention", "cuts the logs");
  for (ReplicaNode& replica : world_.replicas) {
    replica.request_checkpoint();
    later(random_.between(1, 400) * millisecond, [&replica] { replica.cut_log(); });
  }
}

std::vector<SensorId> Faults::sensors_for_twin_of(const Client& original) {
  const Campus& campus = *world_.campus;
  std::vector<SensorId> sensors = original.sensors();
  if (random_.one_in(4)) sensors = campus.segments[campus.sensors[sensors.front()].segment].sensors;
  if (random_.one_in(4)) sensors.resize(random_.between(1, static_cast<std::int64_t>(sensors.size())));
  return sensors;
}

void Faults::leap_ahead(std::uint64_t end) {
  const Client& original = any(world_.clients);
  const std::uint64_t tick = world_.workload.tick_at(world_.network.now());
  const std::uint64_t far = end - 1 - random_.below((end - tick + 1) / 2);
  world_.log(original.host.identity().name, fmt::format("gets a twin at tick {}", far));
  const Micros lead = static_cast<Micros>(far - tick) * world_.workload.period;
  world_.clients.emplace_back(world_, world_.workload, sensors_for_twin_of(original), far,
                              std::min(far + 1 + random_.below(20), end), -lead);
  later(random_.between(20, 500) * millisecond, [this, sensors = sensors_for_twin_of(original)] {
    // A second binding source would stand by for ever.
    const auto name_of = [&](SensorId id) { return world_.campus->sensors[id].name; };
    const bool is_bound = std::ranges::any_of(world_.clients, [&](const Client& client) {
      return client.binds() &&
             std::ranges::find_first_of(sensors, client.sensors(), {}, name_of, name_of) != sensors.end();
    });
    world_.clients.emplace_back(world_, world_.workload, sensors,
                                world_.workload.tick_at(world_.network.now()), end_tick_, 0,
                                !is_bound && random_.one_in(2));
  });
}

// A source that lost its memory, or a second one: the same sensors or some of them, with other values.
void Faults::start_twin() {
  Client& original = any(world_.clients);
  const std::vector<SensorId> sensors = sensors_for_twin_of(original);
  if (random_.one_in(2)) crash(original, outage());
  const std::uint64_t tick = world_.workload.tick_at(world_.network.now());
  world_.log(original.host.identity().name, "gets a twin");
  world_.clients.emplace_back(world_, world_.workload, sensors,
                              tick - random_.below(std::min<std::uint64_t>(tick, 30) + 1), end_tick_, 0);
}

void Faults::strike() {
  for (ReplicaNode& replica : world_.replicas) {
    replica.read();
    if (random_.one_in(4)) old_disks_[&replica] = replica.disk;
  }
  const std::uint64_t kind = random_.below(22);
  const bool is_for_a_source = kind == 13 || kind == 14 || kind >= 20;
  if (is_for_a_source && world_.clients.empty()) return;
  switch (kind) {
    case 0:
    case 1:
      return crash(any(world_.relays), outage(), !random_.one_in(4));
    case 2:
      for (int loop = 0; loop < 5; ++loop) {
        later(loop * 150 * millisecond,
              [this, &relay = any(world_.relays)] { crash(relay, 80 * millisecond, true); });
      }
      return;
    case 3:
    case 4:
      return pause(any_host());
    case 5: {
      const std::uint64_t ways = random_.between(1, 3);
      return cut_off(any_host().identity(), (ways & 1) != 0, (ways & 2) != 0, outage());
    }
    case 6:
    case 7:
      return spoil_path();
    case 8:
      if (random_.one_in(4)) return any_replica().hand_over();
      if (random_.one_in(3)) return cut_from_replicas(any_replica());
      return crash(any_replica(), outage(), random_.one_in(2));
    case 9:
      for (ReplicaNode& replica : world_.replicas) crash(replica, outage(), true);
      return;
    case 10:
      return lose_disk(any_replica());
    case 11:
      return ambush_with_old_disk();
    case 12: {
      ReplicaNode& replica = any_replica();
      world_.log(replica.host.identity().name, "has a full disk");
      replica.set_disk_full(true);
      return later([&replica] { replica.set_disk_full(false); });
    }
    case 13:
      return crash(any(world_.clients), outage());
    case 14:
      return any(world_.clients).say_goodbye();
    case 15:
    case 16:
    case 17:
      return edit();
    case 18:
    case 19:
      return cut_logs();
    default:
      return start_twin();
  }
}

}  // namespace grove::sim
