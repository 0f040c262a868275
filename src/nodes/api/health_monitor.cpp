#include "nodes/api/health_monitor.h"

#include "protocol/collector/collector.h"

namespace grove {
namespace {

LoopState copy_state(const Collector& collector, const ReplicaStatus& replica, const Catalog& catalog) {
  LoopState state{replica, collector.leader_status(), catalog.view()};
  if (!state.view.timeline) return state;
  const Ledger& ledger = collector.ledger();
  state.plan = ledger.plan();
  state.link_rates = ledger.link_rates();
  state.sensors.resize(state.view.campus().sensors.size());
  for (SensorId id = 0; id < state.sensors.size(); ++id) {
    state.sensors[id] = {ledger.frontier(id), ledger.expected(id), ledger.leased(id)};
  }
  return state;
}

}  // namespace

std::shared_ptr<const Health> HealthMonitor::current(const Backend& backend) {
  const std::lock_guard lock(mutex_);
  if (health_ && std::chrono::steady_clock::now() - gathered_ < max_age) return health_;
  LoopState state =
      backend.on_loop([&catalog = backend.catalog()](Collector& collector, const ReplicaStatus& replica) {
        return copy_state(collector, replica, catalog);
      });
  const std::optional<Bound> bound = bound_of(state);
  health_ = std::make_shared<Health>(std::move(state), backend.store.reader(), backend.store.rounds_per_s(),
                                     bound, backend.store.trouble());
  gathered_ = std::chrono::steady_clock::now();
  return health_;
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
