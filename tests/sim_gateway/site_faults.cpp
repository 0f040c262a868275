#include "sim_gateway/site_faults.h"

#include <fmt/core.h>

#include "sim_gateway/site_plan.h"
#include "sim_gateway/tally.h"

namespace grove::sim {

Micros SiteFaults::outage() {
  return random_.between(1, random_.pick({20, 500, 500, 3000, 6000, 15'000})) * millisecond;
}

void SiteFaults::later(Micros delay, std::function<void()> action) {
  ++unfinished_;
  world_.network.after(delay, [this, action = std::move(action)] {
    --unfinished_;
    action();
  });
}

void SiteFaults::once(const std::function<bool()>& has_come, const std::function<void()>& action) {
  if (has_come()) return action();
  later(23 * millisecond, [=, this] { once(has_come, action); });
}

void SiteFaults::occupy(GatewayNode& gateway, const std::function<bool()>& has_come, Micros delay,
                        const std::function<void()>& action) {
  occupied_.insert(&gateway);
  once(has_come, [=, this, &gateway] {
    later(delay, [=, this, &gateway] {
      occupied_.erase(&gateway);
      action();
    });
  });
}

void SiteFaults::strike() {
  const auto serving = std::ranges::find_if(gateways_, &GatewayNode::serves);
  GatewayNode& gateway =
      serving != gateways_.end() && random_.one_in(2) ? *serving : random_.among(gateways_);
  const Micros duration = outage();
  const auto at_once = [] { return true; };
  const auto tell = [&](std::string_view what) {
    world_.log(gateway.name(), fmt::format("{} for {} ms", what, duration / millisecond));
  };
  const std::uint64_t kind = random_.below(20);
  if (kind < 4) return faults_.edit();
  if (kind < 6) {
    const std::vector<SensorId> sensors =
        gateway::SensorChoice{{fmt::format("{}*", gateway_prefix)}}.in(*world_.campus);
    const Segment& segment = world_.campus->segments[world_.campus->sensors[random_.among(sensors)].segment];
    return faults_.cut_off({Peer::Role::source, segment.name}, true, true, duration);
  }
  if (kind < 9 && broker_ != nullptr) {
    later(duration, [] {});
    return kind == 6 ? broker_->go_out_of_reach(duration) : broker_->lose_pubacks(duration);
  }
  if (!gateway.runs() || occupied_.contains(&gateway)) return;
  if (kind < 14) {
    tell(kind == 13 ? "freezes" : "crashes");
    kind == 13 ? gateway.set_frozen(true) : gateway.crash();
    return occupy(gateway, at_once, duration,
                  [&gateway] { gateway.up() ? gateway.set_frozen(false) : gateway.start(); });
  }
  if (kind < 18) return send_away(gateway, kind > 14);
  if (kind == 18) return retire(gateway);
  if (!random_.one_in(2)) return;
  gateway.clock_error = random_.pick({-3600 * second, -slow_clock_error, slow_clock_error, 3600 * second});
  tell(fmt::format("has a clock that is off by {} s", gateway.clock_error / second));
  watch_.upset_all(true_clock_offset + world_.network.now() + duration);
  later(duration, [&gateway] { gateway.clock_error = 0; });
}

// Other faults may strike it on its way out.
void SiteFaults::send_away(GatewayNode& gateway, bool hands_over) {
  world_.log(gateway.name(), hands_over ? "is told to hand over" : "is told to stop");
  if (hands_over && broker_ != nullptr && random_.one_in(3)) broker_->lose_pubacks(second);
  later(random_.between(0, 500) * millisecond, [this, &gateway, hands_over] {
    if (!gateway.runs()) return;
    if (hands_over && gateway.serves() && gateways_.size() > 1) tally(Sight::takeover);
    hands_over ? gateway.hand_over() : gateway.stop();
    once([&gateway] { return !gateway.is_ordered_away(); },
         [this, &gateway] {
           if (!gateway.up() && !occupied_.contains(&gateway))
             occupy(gateway, [] { return true; }, outage(), [&gateway] { gateway.start(); });
         });
  });
}

void SiteFaults::retire(GatewayNode& gateway) {
  world_.log(gateway.name(), "seems lost");
  retired_.insert(&gateway);
  random_.one_in(2) ? gateway.set_frozen(true) : gateway.crash();
  const auto is_retired = [this, &gateway] {
    return try_to_retire([&](const Lease& lease) { return gateway.has_made(lease.token); });
  };
  occupy(gateway, is_retired, outage(), [this, &gateway] {
    world_.log(gateway.name(), "comes back");
    gateway.come_back();
  });
}

bool SiteFaults::try_to_retire(const std::function<bool(const Lease&)>& is_meant) {
  ReplicaNode* leader = world_.leader();
  if (leader == nullptr || !leader->is_up_to_date()) return false;
  bool one_stands = false;
  for (const auto& [token, lease] : leader->collector().ledger().leases().active()) {
    if (!is_meant(lease)) continue;
    one_stands = true;
    if (!retirements_.emplace(leader->disk.term(), token).second) continue;
    world_.log("the operator", "retires " + world_.campus->segments[lease.segment].name);
    tally(Sight::retirement);
    // The gateway may have had the only notes, and parked readings of segments that it did not hold.
    watch_.upset_all(true_clock_offset + world_.network.now());
    try {
      leader->propose_expiry(lease.sensors);
    } catch (const UserError&) {
      retirements_.erase({leader->disk.term(), token});  // An heir with more sensors is on its way.
    }
  }
  return !one_stands;
}

bool SiteFaults::try_to_retire_plain_sensors() {
  const Campus& campus = *world_.campus;
  if (world_.leader() == nullptr || !world_.leader()->is_up_to_date()) return false;
  SensorSet plain;
  for (SensorId id = 0; id < world_.leader()->collector().ledger().campus()->sensors.size(); ++id) {
    if (!is_for_gateways(campus.metric_of(id).name) && world_.leader()->collector().ledger().expected(id))
      plain.append(id);
  }
  if (!plain.empty()) world_.leader()->propose_expiry(plain);
  return plain.empty();
}

void SiteFaults::back_up_and_restore(Micros deadline) {
  const auto is_too_late = [this, deadline] { return world_.network.now() >= deadline; };
  const auto can_back_up = [=, this] {
    const ReplicaNode* leader = world_.leader();
    return is_too_late() || (leader != nullptr && leader->has_applied_its_log() && leader->is_up_to_date());
  };
  once(can_back_up, [=, this] {
    if (is_too_late()) return;
    world_.log("the operator", "takes a backup");
    diary_.backup_end = world_.auditor.results_end();
    later(random_.between(0, deadline - world_.network.now() - 1),
          [this, backup = world_.leader()->disk, auditor = world_.auditor] { restore(backup, auditor); });
  });
}

void SiteFaults::restore(const testing::MemoryStorage& backup, const Auditor& auditor) {
  world_.log("the operator", "restores the backup");
  tally(Sight::restore);
  note_last_retirement();
  faults_.restore(backup);
  world_.auditor = auditor;
  diary_.last_restore = true_clock_offset + world_.network.now();
  watch_.upset_all(never, true);
  later(outage(), [this] { once([this] { return try_to_apply_again(); }, [] {}); });
}

void SiteFaults::note_last_retirement() {
  if (const Micros time = world_.auditor.last_retirement(); time >= 0)
    diary_.last_retirement = std::max(diary_.last_retirement, true_clock_offset + time);
}

// True once the collector has every edit again.
bool SiteFaults::try_to_apply_again() try {
  ReplicaNode* leader = world_.leader();
  if (leader == nullptr || !leader->is_up_to_date()) return false;
  const std::uint32_t version = leader->collector().ledger().campus()->version;
  if (version == world_.campus->version) return true;
  leader->propose_campus(*world_.editions.at(version));
  return false;
} catch (const UserError&) {
  return false;  // It is on its way.
}

}  // namespace grove::sim
