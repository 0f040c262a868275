// Readings of sensors that have no lease yet: their segment is out of reach, or they are moving.
#include "clients/gateway/leases/admission.h"
#include "model/readings/measurement_parser.h"

namespace grove::gateway {
namespace {

// A retry is found after a resolution has become up to 1,000 times coarser.
constexpr std::uint64_t max_steps_of_rounding = 500;

bool is_untimed(const Deferred& item) { return !item.ends_hold && item.unix_time == item.arrival; }

}  // namespace

// The new id will start after all that the old one's lease sends, so until that leaves only it can count a
// reading. One from before an absence would take readings of the absence too.
std::optional<SensorId> Admission::stand_in_for(SensorId sensor) const {
  if (spool.parked().by_sensor().contains(sensor)) return std::nullopt;
  for (const auto& [own, former] : former_ids_) {
    const SpooledLease* const lease = own == sensor ? routes_[former].lease : nullptr;
    if (lease != nullptr && lease->terms().binds() && !lease->terms().leaving &&
        counts_alike(former, sensor) && !was_absent_between(former, sensor))
      return former;
  }
  return std::nullopt;
}

std::optional<SensorId> Admission::successor_of(SensorId sensor) const {
  if (!campus_->sensors[sensor].retired()) [[likely]]
    return std::nullopt;
  if (has_lease(sensor) && !routes_[sensor].lease->terms().defers()) return std::nullopt;
  const auto next = std::ranges::find(former_ids_, sensor, &FormerId::former);
  return next == former_ids_.end() ? std::nullopt : std::optional(next->sensor);
}

ParsedValue Admission::converted(std::uint64_t steps, SensorId former, SensorId sensor) const {
  if (counts_alike(former, sensor)) return {steps};
  const Metric& metric = campus_->metric_of(former);
  if (metric.name != campus_->metric_of(sensor).name) return {.refusal = Verdict::wrong_unit};
  return MeasurementParser(campus_->metric_of(sensor))
      .parse({to_string(value_of(metric, steps)), metric.unit});
}

// Whether steps mean the same under both ids.
bool Admission::counts_alike(SensorId one, SensorId other) const {
  const auto scale_of = [&](SensorId sensor) {
    const Metric& metric = campus_->metric_of(sensor);
    return std::tie(metric.name, metric.unit, metric.min, metric.resolution, metric.steps);
  };
  return scale_of(one) == scale_of(other);
}

std::uint64_t Admission::digest_as_retry(SensorId sensor, Micros unix_time, std::uint64_t steps) {
  const std::uint64_t own = RecentReadings::digest_of(proof_ids_[sensor], unix_time, steps);
  const auto formers = former_scales_.find(sensor);
  if (formers == former_scales_.end() || recent_.has_reading(own)) return own;
  for (const SensorId former : formers->second) {
    const auto digest = [&](std::uint64_t value) {
      return RecentReadings::digest_of(former, unix_time, value);
    };
    const ParsedValue nearest = converted(steps, sensor, former);
    if (nearest.refusal) continue;
    if (recent_.has_reading(digest(nearest.steps))) return digest(nearest.steps);
    // Many steps of a finer scale are this one value now.
    const ParsedValue next = converted(steps > 0 ? steps - 1 : 1, sensor, former);
    const ParsedValue other = next.refusal ? converted(steps + 1, sensor, former) : next;
    if (other.refusal) continue;
    const std::uint64_t gap = std::max(other.steps, nearest.steps) - std::min(other.steps, nearest.steps);
    const std::uint64_t reach = std::min((gap + 1) / 2, max_steps_of_rounding);
    for (std::uint64_t value = nearest.steps - std::min(nearest.steps, reach); value <= nearest.steps + reach;
         ++value) {
      if (!recent_.has_reading(digest(value))) continue;
      const ParsedValue now = converted(value, former, sensor);
      if (!now.refusal && now.steps == steps) return digest(value);
    }
  }
  return own;
}

bool Admission::will_be_leased(SensorId sensor) const {
  return std::ranges::binary_search(wanted_, sensor) && !left_to_senders_.contains(sensor) &&
         !ownership.is_lost(campus_->sensors[sensor].segment);
}

bool Admission::leaves_with_sender(const Batch& batch) {
  const auto would_be_parked = [&](const Batch::Offer& offer) {
    const SensorId sensor = present_id(batch.table().id_of(offer.sensor));
    return !has_lease(sensor) && will_be_leased(sensor);
  };
  const auto is_outdated = [&](const Batch::Offer& offer) {
    return successor_of(batch.table().id_of(offer.sensor)).has_value();
  };
  if (!batch.can_be_resent || batch.offers.empty()) return false;
  if (!std::ranges::all_of(batch.offers, would_be_parked) &&
      (former_ids_.empty() || std::ranges::none_of(batch.offers, is_outdated)))
    return false;
  const Micros oldest = std::ranges::min(batch.offers, {}, &Batch::Offer::unix_time).unix_time;
  oldest_left_with_sender_ = std::min(oldest_left_with_sender_, clock_->round_at(oldest));
  return true;
}

RoundLimits Admission::with_room_for_parked(RoundLimits limits, const RoundClock& clock, Instant now) const {
  // New ids are the highest.
  const auto lacks_new_id = [&](const auto& each) {
    const LeaseTerms& terms = each.second.terms();
    const std::vector<SensorId>& sensors = duty(terms.segment);
    return !sensors.empty() && (terms.is_heir() || sensors.back() > terms.sensors.back());
  };
  if (lacks_leases_ || (!former_ids_.empty() && std::ranges::any_of(spool.leases(), lacks_new_id)))
    limits.complete = 0;
  // Another gateway may be parking readings for this one.
  if (ownership.phase() == Phase::taking_over) limits.sealable = 0;
  if (const Round oldest = std::min(spool.parked().oldest_round(), oldest_left_with_sender_);
      oldest != no_round) {
    const Round awaited = clock.round_at(sealer.overdue_before(now) - campus_->outage);
    limits.sealable = std::min(limits.sealable, std::max(oldest, awaited));
  }
  return limits;
}

void Admission::review_parked(Instant now) {
  std::vector<SensorId> sensors;
  for (const auto& [sensor, items] : spool.parked().by_sensor()) {
    // A predecessor's campus may be newer.
    if (sensor < campus_->sensors.size()) sensors.push_back(sensor);
  }
  std::map<SegmentId, SensorTable> tables;
  for (const SensorId sensor : sensors) {
    SpooledLease* const lease = routes_[sensor].lease;
    if (has_lease(sensor) && lease->terms().binds() && !lease->terms().leaving) {
      const SensorTable& table =
          tables.try_emplace(lease->terms().segment, *campus_, lease->terms().sensors).first->second;
      replay_parked(*lease, table, sensor, now);
    } else if (lease == nullptr && !wanted_.empty() && !will_be_leased(sensor)) {
      pass_on_parked(sensor);
    }
  }
}

void Admission::replay_parked(SpooledLease& lease, const SensorTable& table, SensorId sensor, Instant now) {
  for (const Deferred& item : spool.take_parked(sensor)) {
    if (const std::optional<Verdict> refusal = replay(lease, table, item, now))
      report.add(item.round, sensor, *refusal);
  }
}

// A held sensor's state follows the order of arrival, so what was parked before an heir deferred anything
// goes first. Other sensors' deferred readings were acknowledged, and have the first right to their cells.
void Admission::replay_parked_states(SpooledLease& lease, Instant now) {
  if (spool.parked().empty() || lease.deferred().empty() || lease.terms().leaving) return;
  const SensorTable table(*campus_, lease.terms().sensors);
  for (const SensorId sensor : lease.terms().sensors) {
    if (campus_->sensors[sensor].hold > 0 && has_lease(sensor) && spool.parked().by_sensor().contains(sensor))
      replay_parked(lease, table, sensor, now);
  }
}

// To the sensor's next id, if another edit has given it one.
void Admission::pass_on_parked(SensorId sensor) {
  const auto next = std::ranges::find(former_ids_, sensor, &FormerId::former);
  for (Deferred item : spool.take_parked(sensor)) {
    if (next != former_ids_.end()) {
      const ParsedValue value =
          item.ends_hold ? ParsedValue{item.steps} : converted(item.steps, sensor, next->sensor);
      item.sensor = next->sensor;
      item.steps = value.steps;
      value.refusal ? report.add(item.round, item.sensor, *value.refusal) : spool.park(item);
    } else if (!item.ends_hold) {
      report.add(item.round, sensor,
                 std::ranges::binary_search(wanted_, sensor) ? Verdict::held : Verdict::unknown_sensor);
    }
  }
}

void Admission::merge_parked(std::vector<Deferred> items, bool has_overlapped) {
  if (items.empty() && !has_overlapped) return;
  std::ranges::copy(take_all_parked(), std::back_inserter(items));
  sort_by_arrival(items);
  for (const Deferred& item : items) {
    if (!has_overlapped || !is_untimed(item)) {
      spool.park(item);
    } else if (campus_->sensors.stores(item.sensor)) {
      report.add(item.round, item.sensor, Verdict::duplicate, "another gateway may have had it too");
    }
  }
}

std::vector<Deferred> Admission::take_all_parked() {
  std::vector<Deferred> items;
  while (!spool.parked().empty())
    std::ranges::copy(spool.take_parked(spool.parked().by_sensor().begin()->first),
                      std::back_inserter(items));
  return items;
}

// They have gone with the goodbyes too, but those do not tell whether a successor took them.
void Admission::give_up_parked() {
  for (const Deferred& item : take_all_parked()) {
    if (item.ends_hold || !campus_->sensors.stores(item.sensor)) continue;
    report.add(item.round, item.sensor, Verdict::expired);
    spool.add_undelivered({item.round, item.sensor, item.steps, item.unix_time});
  }
}

}  // namespace grove::gateway
