#include "clients/gateway/leases/uplink.h"

#include <fmt/format.h>

#include <utility>

#include "base/assert.h"

namespace grove::gateway {
namespace {

// Credit reaches a round after a gap only once the Source holds it, so this many rows may wait there.
constexpr std::size_t rows_beyond_credit = 64;
// After a refusal that a newer campus may cure.
constexpr Micros lease_retry_pause = 2 * second;
// A goodbye goes ahead of other data on each link, so its filled cells may take only this long to send.
constexpr Micros bequest_time = 200 * millisecond;
constexpr double min_bequest_bytes = 2 << 10;
constexpr double max_bequest_bytes = 256 << 10;

std::span<const HeldReading> before(Round end, std::span<const HeldReading> rows) {
  return {rows.begin(), std::ranges::lower_bound(rows, end, {}, &HeldReading::round)};
}

}  // namespace

void Uplink::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (source_) source_->on_connected(connection, peer, now);
}

void Uplink::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (source_) source_->on_bytes(connection, bytes, now);
}

void Uplink::on_closed(ConnectionId connection, Micros now) {
  if (source_) source_->on_closed(connection, now);
}

Micros Uplink::poll(Micros now) {
  Micros wake = never;
  {
    const std::scoped_lock lock(guard_);
    wake = exchange({now, host_.unix_time()});
    admission_.report.flush();
    if (admission_.spool.writes_needed() > admission_.spool.writes_ended()) host_.request_write();
  }
  if (source_) wake = std::min(wake, source_->poll(now));
  return row_verdicts_.empty() && supplement_verdicts_.empty() ? wake : now;
}

Micros Uplink::exchange(Instant now) {
  SpooledLease* lease = admission_.spool.find(segment_);
  if (lease == nullptr) {
    if (admission_.duty(segment_).sensors.empty()) return never;
    lease = open_lease(now);
  }
  // A token that a crash could take back might leave a lease that nobody can end.
  if (!lease->durable().exists) return never;
  if (!source_) {
    if (now.steady < next_request_at_ && !admission_.should_leave(*lease, now)) return next_request_at_;
    leave_if_due(*lease, now);
    if (lease->terms().leaving && !lease->durable().leaving) return never;
    start_source(*lease);
  }
  if (source_->attached()) follow_collector(*lease, now);
  take_verdicts(*lease);
  if (source_->stopped()) {
    end_lease(*lease, now);
    return now.steady;
  }

  Duty& duty = admission_.duty(segment_);
  if (source_->held() && !std::exchange(duty.is_standby, true)) {
    host_.note(segment_,
               "standing by: another gateway holds these sensors until it hands over or is retired");
  }
  leave_if_due(*lease, now);
  const Micros wake = source_->attached() ? pass_and_seal(*lease, now) : never;
  feed_source(*lease);
  return wake;
}

void Uplink::leave_if_due(SpooledLease& lease, Instant now) {
  if (lease.terms().leaving || !admission_.should_leave(lease, now)) return;
  LeaseTerms terms = lease.terms();
  terms.leaving = true;
  if (terms.binds()) terms.leaves_at = terms.clock.round_at(admission_.sealer.ended_before(now)) + 1;
  if (!admission_.duty(segment_).sensors.empty()) terms.heir = host_.new_token();
  admission_.spool.set_terms(terms);
}

LeaseTerms Uplink::terms_for(std::uint64_t token, std::vector<SensorId> sensors) const {
  const std::uint64_t digest = source_config(admission_.campus(), sensors, token).sensors_digest;
  return {segment_, token, std::move(sensors), digest};
}

SpooledLease* Uplink::open_lease(Instant now) {
  Duty& duty = admission_.duty(segment_);
  duty.heard_at = now.steady;
  return &admission_.spool.set_terms(terms_for(host_.new_token(), duty.sensors));
}

void Uplink::start_source(SpooledLease& lease) {
  const LeaseProgress& progress = lease.progress();
  SourceConfig config = source_config(admission_.campus(), lease.terms().sensors, lease.terms().token);
  config.token_was_granted = lease.terms().token_was_granted;
  config.binding = {progress.answered_supplements, progress.sealed_below, admission_.settings.lateness};
  config.first_round = fed_below_ = progress.answered_below;
  config.max_buffer_bytes = std::numeric_limits<std::size_t>::max() / 2;  // The spool is the limit.
  fed_supplements_ = progress.answered_supplements;
  was_attached_ = has_bequeathed_ = false;
  first_unfilled_ = {};
  source_.emplace(
      std::move(config), transport_, [this](const VerdictRun& run) { row_verdicts_.push_back(run); },
      [this](std::uint64_t, std::uint64_t end, Verdict verdict) {
        supplement_verdicts_.push_back({end, verdict});
      });
}

void Uplink::follow_collector(SpooledLease& lease, Instant now) {
  Duty& duty = admission_.duty(segment_);
  duty.heard_at = source_->heard_at();
  admission_.sealer.note_collector_time(source_->collector_time(now.steady), now);
  if (source_->campus_version() > admission_.campus().version) host_.request_campus();
  if (!lease.terms().binds()) {
    std::vector<Round> starts(lease.terms().sensors.size());
    for (std::uint32_t position = 0; position < starts.size(); ++position)
      starts[position] = source_->start_of(position);
    admission_.bind(lease,
                    {*source_->clock(), std::move(starts), source_->committed_seal(),
                     OpenRounds::from_note(source_->inheritance())},
                    now);
  }
  refuse_stale_spool(lease);
  if (!std::exchange(was_attached_, true))
    host_.note(segment_, fmt::format("the collector granted {} sensors", lease.terms().sensors.size()));
}

// The collector's word that a round is saved would then be about somebody else's readings.
void Uplink::refuse_stale_spool(const SpooledLease& lease) const {
  const LeaseProgress& progress = lease.progress();
  if (source_->settled_below() <= progress.passed_below &&
      source_->committed_supplements() <= progress.answered_supplements + lease.supplements().size()) {
    return;
  }
  throw UserError(fmt::format(
      "the collector has had more from this spool than it holds, so it is an old copy, or a copy of it is in "
      "use. Go on with the newer one, or start with an empty spool after `grove retire` of the segment '{}'",
      admission_.campus().segments[segment_].name));
}

void Uplink::take_verdicts(SpooledLease& lease) {
  LeaseProgress progress = lease.progress();
  for (const VerdictRun& run : row_verdicts_) {
    const std::span<const HeldReading> rows = before(run.rounds.end, lease.rows_from(run.rounds.first));
    if (run.end_sensor - run.first_sensor == lease.terms().sensors.size()) {
      admission_.answer(lease, rows, run.verdict);
    } else {
      for (const HeldReading& reading : rows) {
        if (reading.position >= run.first_sensor && reading.position < run.end_sensor)
          admission_.answer(lease, {&reading, 1}, run.verdict);
      }
    }
    progress.answered_below = std::max(progress.answered_below, run.rounds.end);
  }
  std::span<const HeldReading> supplements = lease.supplements();
  for (const auto& [end, verdict] : supplement_verdicts_) {
    const std::size_t count = end - std::exchange(progress.answered_supplements, end);
    GROVE_ASSERT(count <= supplements.size());
    admission_.answer(lease, supplements.first(count), verdict);
    supplements = supplements.subspan(count);
  }
  row_verdicts_.clear();
  supplement_verdicts_.clear();
  admission_.spool.advance(lease, progress);
}

void Uplink::end_lease(SpooledLease& lease, Instant now) {
  const std::optional<Verdict> reason = source_->stop_reason();
  source_->poll(now.steady);  // Closes its connections.
  source_.reset();
  admission_.report.flush();
  // A goodbye whose answer a crash lost is reported as any other end.
  const bool said_goodbye =
      !reason || (lease.terms().leaving && lease.reading_count() + lease.waiting_reports() == 0);
  GROVE_ASSERT(reason || lease.reading_count() == 0);
  const LeaseTerms& terms = lease.terms();
  if (reason == Verdict::not_allowed && !terms.token_was_granted) {
    host_.note(segment_, "no lease (refused:not_allowed); asking again with the newest campus");
    host_.request_campus();
    next_request_at_ = now.steady + lease_retry_pause;
    // The collector may know the token as a standby's, and must then hear it withdraw.
    if (lease.reading_count() == 0) return;
  } else if (said_goodbye) {
    host_.note(segment_, "every reading is delivered, and the lease is given up");
    // The collector waits for the heir, which must therefore ask even if it is only to withdraw.
    if (terms.heir != 0) {
      const std::vector<SensorId>& sensors = admission_.duty(segment_).sensors;
      return admission_.succeed(lease, terms_for(terms.heir, sensors.empty() ? terms.sensors : sensors));
    }
  } else {
    host_.note(segment_, fmt::format("the lease was ended ({}); asking for a new one", to_string(*reason)));
  }
  admission_.close(lease, reason.value_or(Verdict::retired));
}

Micros Uplink::pass_and_seal(SpooledLease& lease, Instant now) {
  Sealer& sealer = admission_.sealer;
  const RoundClock& clock = lease.terms().clock;
  LeaseProgress progress = lease.progress();
  // The present round cannot grow any more under a lease that is leaving.
  const Round ended = clock.round_at(sealer.ended_before(now)) + (lease.terms().leaving ? 1 : 0);
  const Round next_held = admission_.holds.fill(lease, ended, admission_.is_full(lease), now);
  const std::span<const HeldReading> due = before(ended, lease.rows_from(progress.passed_below));
  // While the disk is behind, and while the lease leaves, readings wait at their senders and need their
  // rounds.
  const bool has_kept_up = lease.durable().progress.sealed_below == progress.sealed_below;
  if (has_kept_up) sealer.note_running(now);
  const auto by_clock = [&](Micros time) {
    return has_kept_up && !lease.terms().leaving ? std::min(clock.round_at(time), next_held) : 0;
  };
  const Round sealable = std::max(first_unfilled_round(lease), by_clock(sealer.sealable_before(now)));
  const Round passable =
      std::max({sealable, by_clock(sealer.empty_before(now)), due.empty() ? 0 : due.back().round + 1});
  progress.passed_below = std::max(progress.passed_below, limit_by_credit(lease, passable));
  progress.sealed_below = std::max(progress.sealed_below, std::min(sealable, progress.passed_below));
  admission_.spool.advance(lease, progress);
  lease.forget_cells_below(clock.round_at(sealer.overdue_before(now)));

  Micros wait = sealer.time_to_next_step(now);
  if (const std::span<const HeldReading> open = lease.rows_from(std::max(ended, progress.passed_below));
      !open.empty()) {
    const Micros start = clock.origin_unix + static_cast<Micros>(open.front().round) * clock.period;
    wait = std::min(wait, start + (lease.terms().leaving ? 0 : clock.period) - sealer.ended_before(now));
  }
  if (next_held != no_round) {
    const Micros end = clock.origin_unix + static_cast<Micros>(std::max(next_held, ended) + 1) * clock.period;
    wait = std::min(wait, end - (lease.terms().leaving ? clock.period : 0) - sealer.ended_before(now));
  }
  return now.steady + wait;
}

// Full rounds could take only duplicates, so they need not wait for the lateness.
Round Uplink::first_unfilled_round(SpooledLease& lease) {
  const std::vector<Round>& starts = lease.terms().starts;
  if (first_unfilled_.round < lease.progress().sealed_below)
    first_unfilled_ = {lease.progress().sealed_below};
  Round& round = first_unfilled_.round;
  std::uint32_t& position = first_unfilled_.position;
  while (round < starts[position] || lease.is_filled(round, position)) {
    if (++position == starts.size()) first_unfilled_ = {round + 1};
  }
  return round;
}

// Rows that could not be sent yet stay open, so that an outage turns no reading into a supplement.
Round Uplink::limit_by_credit(SpooledLease& lease, Round end) const {
  const Round credit_end = source_->credit_end();
  std::span<const HeldReading> rest = before(end, lease.rows_from(credit_end));
  for (std::size_t rows = 0; rows < rows_beyond_credit && !rest.empty(); ++rows)
    rest = rest.subspan(before(rest.front().round + 1, rest).size());
  return rest.empty() ? end : rest.front().round;
}

void Uplink::feed_source(SpooledLease& lease) {
  const SpooledLease::Durable& durable = lease.durable();
  const Round passed_below = durable.progress.passed_below;
  std::span<const HeldReading> rows = before(passed_below, lease.rows_from(fed_below_));
  while (!rows.empty()) {
    const Round round = rows.front().round;
    row_.assign(lease.terms().sensors.size(), no_reading);
    for (; !rows.empty() && rows.front().round == round; rows = rows.subspan(1))
      row_[rows.front().position] = rows.front().steps;
    const std::optional<Verdict> refusal = source_->submit(round, row_);
    GROVE_ASSERT(!refusal);
  }
  source_->skip_to(passed_below);
  fed_below_ = std::max(fed_below_, passed_below);

  for (; fed_supplements_ < durable.supplement_end; ++fed_supplements_) {
    const HeldReading& late = lease.supplements()[fed_supplements_ - lease.progress().answered_supplements];
    source_->supplement(late.round, late.position, late.steps);
  }
  source_->seal(durable.progress.sealed_below);
  if (durable.leaving && !has_bequeathed_ && lease.reading_count() == 0 && HoldKeeper::lets_go(lease))
    say_goodbye(lease);
}

void Uplink::say_goodbye(SpooledLease& lease) {
  Bequest bequest{lease.terms().heir};
  has_bequeathed_ = lease.terms().binds();
  if (has_bequeathed_) {
    const double bytes = admission_.campus().segments[segment_].mbps * bequest_time / 8;
    bequest.note =
        OpenRounds::of(lease,
                       static_cast<std::size_t>(std::clamp(bytes, min_bequest_bytes, max_bequest_bytes)))
            .note();
  }
  source_->say_goodbye(std::move(bequest));
}

}  // namespace grove::gateway
