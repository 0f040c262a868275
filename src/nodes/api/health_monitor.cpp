#include "nodes/api/health_monitor.h"

#include <spdlog/spdlog.h>

#include "io/net/event_loop.h"
#include "nodes/api/bulletin.h"
#include "nodes/api/restore_health.h"
#include "protocol/collector/collector.h"

namespace grove {
namespace {

LoopState copy_state(Collector& collector, const ReplicaStatus& replica, const ResultStore& store,
                     ApiHost& host) {
  LoopState state{.replica = replica,
                  .leader = collector.leader_status(),
                  .now = EventLoop::unix_time(),
                  .clock_doubt = host.clock_doubt(),
                  .longest_turns = host.longest_turns(),
                  .link_use = collector.link_use(),
                  .view = store.view()};
  state.view.snapshot.reset();  // It would keep freed blocks for as long as nobody asks again.
  if (std::string trouble = host.backup_trouble(); !trouble.empty())
    state.backup_troubles[replica.id] = std::move(trouble);
  state.replica_times[replica.id] = host.times();
  const Ledger& ledger = collector.ledger();
  // While it copies blocks, the view is from before the leader's checkpoint, whose ids do not fit it.
  if (state.view.timeline && state.view.timeline->campus != ledger.campus()) state.view.timeline.reset();
  if (!state.view.timeline) return state;
  state.plan = ledger.plan();
  state.link_rates = ledger.link_rates();
  state.detours = collector.detours().by_relay();
  state.states = sensor_states(ledger);
  state.copies = CopyHealth(ledger, state.view.campus().segments.size());
  state.roll_call = ledger.roll_call();
  state.restore_waits = restore_waits(ledger);
  state.activity = collector.activity();
  state.outliers = collector.outlier_watch().outliers();
  // The watch may be behind an edit or a restore.
  std::erase_if(state.outliers, [&](const Outlier& outlier) {
    return outlier.latest.sensor >= state.view.campus().sensors.size();
  });
  return state;
}

void read_bulletins(LoopState& state) {
  for (const ReplicaStatus::PeerStatus& peer : state.replica.peers) {
    if (peer.bulletin.empty()) continue;
    try {
      ByteReader in(peer.bulletin);
      auto bulletin = decoded<Bulletin>(in);
      state.peer_urls[peer.id] = bulletin.api_url;
      state.peer_releases[peer.id] = bulletin.release;
      if (!bulletin.backup_trouble.empty()) state.backup_troubles[peer.id] = bulletin.backup_trouble;
      if (peer.connected && !bulletin.results_trouble.empty())
        state.peer_troubles[peer.id] = bulletin.results_trouble;
      if (peer.connected) state.replica_times[peer.id] = std::move(bulletin.times);
      if (peer.id != state.replica.leader || !peer.connected) continue;
      state.now = bulletin.unix_time;
      state.link_use = std::move(bulletin.link_use);
      state.leader.findings = std::move(bulletin.findings);
    } catch (const MalformedInput& error) {
      spdlog::warn("the bulletin of replica {} cannot be read: {}", peer.id, error.what());
    }
  }
}

}  // namespace

std::shared_ptr<const Health> HealthMonitor::current(const Backend& backend, LogIndex applied) {
  const std::lock_guard lock(mutex_);
  if (health_ && health_->view.applied >= applied && std::chrono::steady_clock::now() - gathered_ < max_age)
    return health_;
  LoopState state = backend.on_loop(
      [&store = backend.store, &host = backend.host](Collector& collector, const ReplicaStatus& replica) {
        return copy_state(collector, replica, store, host);
      });
  read_bulletins(state);
  const std::optional<Bound> bound = bound_of(state);
  Pace pace(backend.store.turns(), {});  // No reader that has a turn waits for this mutex.
  pace.step();
  outline_campus(state);
  health_ = std::make_shared<Health>(std::move(state), backend.store, bound);
  gathered_ = std::chrono::steady_clock::now();
  return health_;
}

void HealthMonitor::outline_campus(LoopState& state) const {
  if (!state.view.timeline) return;
  const bool is_same = health_ && health_->view.timeline && &health_->view.campus() == &state.view.campus();
  state.outline = is_same ? health_->outline : std::make_shared<const CampusOutline>(state.view.campus());
}

std::optional<Bound> HealthMonitor::bound_of(const LoopState& state) {
  if (!state.view.timeline) return std::nullopt;
  const std::shared_ptr<const Campus>& campus = state.view.timeline->campus;
  // A small campus is done within this, so its first status already has the bound.
  constexpr std::chrono::milliseconds first_wait{50};
  const auto is_done = [&](auto wait) { return bound_.wait_for(wait) == std::future_status::ready; };
  if (bound_campus_ != campus && (!bound_.valid() || is_done(std::chrono::seconds(0)))) {
    bound_campus_ = campus;
    bound_ = std::async(std::launch::async, [campus] { return flow_bound(*campus, stated_rates(*campus)); });
    is_done(first_wait);
  }
  if (bound_campus_ != campus || !is_done(std::chrono::seconds(0))) return std::nullopt;
  return bound_.get();
}

}  // namespace grove
