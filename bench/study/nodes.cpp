#include "study/nodes.h"

#include <fmt/core.h>

#include <ctime>

#include "study/design.h"

namespace grove::study {
namespace {

constexpr Micros planning_time = second;
constexpr Micros shortest_sync = millisecond;
constexpr Micros longest_sync = 3 * millisecond;
constexpr LogIndex kept_entries = 2000;

Micros thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * second + time.tv_nsec / 1000;
}

}  // namespace

RelayNode::RelayNode(Stage& stage, const RelayConfig& config, const std::string& name)
    : host(stage.network.add_host({Peer::Role::relay, name})) {
  host.start(*this);
  const ChargeTo charge(&heap);
  relay_.emplace(config, tap);
}

void RelayNode::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  const ChargeTo charge(&heap);
  relay_->on_connected(connection, peer, now);
}

void RelayNode::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  const ChargeTo charge(&heap);
  relay_->on_bytes(connection, bytes, now);
}

void RelayNode::on_closed(ConnectionId connection, Micros now) {
  const ChargeTo charge(&heap);
  relay_->on_closed(connection, now);
}

Micros RelayNode::poll(Micros now) {
  const ChargeTo charge(&heap);
  return relay_->poll(now);
}

class ReplicaNode::Stopwatch {
 public:
  explicit Stopwatch(ReplicaNode& node) : node_(node) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() {
    const Micros spent = thread_cpu_time() - start_;
    node_.cpu_time += spent;
    node_.longest_call = std::max(node_.longest_call, spent);
  }

 private:
  ReplicaNode& node_;
  Micros start_ = thread_cpu_time();
};

ReplicaNode::ReplicaNode(Stage& stage, ReplicaId id)
    : host(stage.network.add_host({Peer::Role::replica, std::to_string(id)})),
      stage_(stage),
      consensus_({.id = id, .replica_count = count, .seed = stage.random.bits()}, host, disk_),
      collector_(stage.campus, tap, consensus_, *this) {
  consensus_.start(collector_);
  host.start(*this);
}

void ReplicaNode::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  const Stopwatch stopwatch(*this);
  ReplicaMachine::on_bytes(connection, bytes, now);
}

Micros ReplicaNode::poll(Micros now) {
  const Stopwatch stopwatch(*this);
  const Micros wake = ReplicaMachine::poll(now);
  if (disk_.has_unsynced() && !std::exchange(syncing_, true)) {
    stage_.network.after(stage_.random.between(shortest_sync, longest_sync), [this] {
      syncing_ = false;
      disk_.sync();
      if (disk_.last().index > kept_entries) consensus_.drop_before(disk_.last().index - kept_entries);
      host.wake();
    });
  }
  return wake;
}

void ReplicaNode::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  const Micros start = thread_cpu_time();
  stage_.tally.on_applied(applied, entry, ledger.final_below(), stage_.network.now());
  cpu_time -= thread_cpu_time() - start;
}

void ReplicaNode::start_planning(std::shared_ptr<const Campus> campus, LinkRates rates) {
  stage_.network.after(planning_time, [this, campus = std::move(campus), rates = std::move(rates)] {
    const Micros start = thread_cpu_time();
    collector_.on_planned(design.plan_for(*campus, rates));
    longest_planning = std::max(longest_planning, thread_cpu_time() - start);
    host.wake();
  });
}

void ReplicaNode::note(std::string_view text) {
  if (stage_.options.verbose)
    fmt::print(stderr, "{:8.3f} {}\n", static_cast<double>(stage_.network.now()) / second, text);
}

}  // namespace grove::study
