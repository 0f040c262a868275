#include "clients/gateway/leases/round_feed.h"

#include <utility>

#include "base/assert.h"

namespace grove::gateway {
namespace {

// Credit reaches a round after a gap only once the Source holds it, so this many rows may wait there.
constexpr std::size_t rows_beyond_credit = 64;

std::span<const HeldReading> before(Round end, std::span<const HeldReading> rows) {
  return {rows.begin(), std::ranges::lower_bound(rows, end, {}, &HeldReading::round)};
}

SourceConfig config_for(const SpooledLease& lease, const Admission& admission) {
  const LeaseProgress& progress = lease.progress();
  SourceConfig config = source_config(admission.campus(), lease.terms().sensors, lease.terms().token);
  config.token_was_granted = lease.terms().token_was_granted;
  config.binding = {progress.answered_supplements, progress.sealed_below, admission.settings.lateness};
  config.first_round = progress.answered_below;
  config.max_buffer_bytes = std::numeric_limits<std::size_t>::max() / 2;  // The spool is the limit.
  return config;
}

LateReading::Kind kind_of(Amendment amendment) {
  if (amendment == Amendment::withdrawal) return LateReading::Kind::withdrawal;
  return amendment == Amendment::provisional ? LateReading::Kind::provisional : LateReading::Kind::plain;
}

}  // namespace

RoundFeed::RoundFeed(const SpooledLease& lease, Admission& admission, Transport& transport)
    : admission_(admission),
      source_(
          config_for(lease, admission), transport,
          [this](const VerdictRun& run) { row_verdicts_.push_back(run); },
          [this](std::uint64_t, std::uint64_t end, Verdict verdict) {
            supplement_verdicts_.push_back({end, verdict});
          }),
      fed_below_(lease.progress().answered_below),
      fed_supplements_(lease.progress().answered_supplements) {}

void RoundFeed::take_verdicts(SpooledLease& lease) {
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

Micros RoundFeed::pass_and_seal(SpooledLease& lease, Instant now) {
  Sealer& sealer = admission_.sealer;
  const RoundClock& clock = lease.terms().clock;
  LeaseProgress progress = lease.progress();
  // The present round cannot grow any more under a lease that is leaving.
  const Round ended = clock.round_at(sealer.ended_before(now)) + (lease.terms().leaving ? 1 : 0);
  const HoldKeeper::Limits held = admission_.holds.fill(lease, ended, admission_.is_full(lease), now);
  const std::span<const HeldReading> due = before(ended, lease.rows_from(progress.passed_below));
  // While the disk is behind, and while the lease leaves, readings wait at their senders and need their
  // rounds.
  const bool has_kept_up = lease.durable().progress.sealed_below == progress.sealed_below;
  if (has_kept_up) sealer.note_running(now);
  const auto by_clock = [&](Micros time, Round limit) {
    return has_kept_up && !lease.terms().leaving ? std::min(clock.round_at(time), limit) : 0;
  };
  const Round sealable = std::max(std::min(first_unfilled_round(lease), held.amendable_from),
                                  by_clock(sealer.sealable_before(now), held.unfilled_from));
  const Round passable =
      std::max({sealable, held.pass_below, by_clock(sealer.empty_before(now), held.awaited_from),
                due.empty() ? 0 : due.back().round + 1});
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
  if (held.unfilled_from != no_round) {
    const Micros end =
        clock.origin_unix + static_cast<Micros>(std::max(held.unfilled_from, ended) + 1) * clock.period;
    wait = std::min(wait, end - (lease.terms().leaving ? clock.period : 0) - sealer.ended_before(now));
  }
  return now.steady + wait;
}

// Full rounds could take only duplicates, so they need not wait for the lateness.
Round RoundFeed::first_unfilled_round(SpooledLease& lease) {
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
Round RoundFeed::limit_by_credit(SpooledLease& lease, Round end) const {
  const Round credit_end = source_.credit_end();
  std::span<const HeldReading> rest = before(end, lease.rows_from(credit_end));
  for (std::size_t rows = 0; rows < rows_beyond_credit && !rest.empty(); ++rows)
    rest = rest.subspan(before(rest.front().round + 1, rest).size());
  return rest.empty() ? end : rest.front().round;
}

void RoundFeed::feed_source(SpooledLease& lease) {
  const SpooledLease::Durable& durable = lease.durable();
  const Round passed_below = durable.progress.passed_below;
  std::span<const HeldReading> rows = before(passed_below, lease.rows_from(fed_below_));
  while (!rows.empty()) {
    const Round round = rows.front().round;
    row_.assign(lease.terms().sensors.size(), no_reading);
    for (; !rows.empty() && rows.front().round == round; rows = rows.subspan(1))
      row_[rows.front().position] = rows.front().steps;
    const std::optional<Verdict> refusal = source_.submit(round, row_);
    GROVE_ASSERT(!refusal);
  }
  source_.skip_to(passed_below);
  fed_below_ = std::max(fed_below_, passed_below);

  for (; fed_supplements_ < durable.supplement_end; ++fed_supplements_) {
    const HeldReading& late = lease.supplements()[fed_supplements_ - lease.progress().answered_supplements];
    source_.supplement(late.round, late.position, late.steps, kind_of(late.amendment));
  }
  source_.seal(durable.progress.sealed_below);
}

}  // namespace grove::gateway
