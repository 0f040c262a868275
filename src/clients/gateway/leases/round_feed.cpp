#include "clients/gateway/leases/round_feed.h"

#include <utility>

#include "base/assert.h"

namespace grove::gateway {
namespace {

// A row is written to the spool before it is sent, and credit reaches a round after a gap only once the
// Source holds it. So at least this many rows are passed beyond the credit.
constexpr Round least_rows_beyond_credit = 64;
// A passed row is in memory in full, however few readings it has, and the spool's limit does not see that.
constexpr Round most_cells_beyond_gap = 32'768;
// Each seal is a message to the leader and a command in the log. One that trails far moves in longer steps.
constexpr Micros longest_promise_gap = 8 * second;
constexpr Round trail_per_promise_gap = 2;

SourceConfig config_for(const SpooledLease& lease, const Campus& campus, Micros lateness) {
  const LeaseProgress& progress = lease.progress();
  SourceConfig config = source_config(campus, lease.terms().sensors, lease.terms().token);
  config.token_was_granted = lease.terms().token_was_granted;
  config.binding = {progress.answered_supplements, progress.promised_below, lateness};
  config.first_round = progress.answered_below;
  config.max_buffer_bytes = std::numeric_limits<std::size_t>::max() / 2;  // The spool is the limit.
  return config;
}

LateReading::Kind kind_of(Amendment amendment) {
  if (amendment == Amendment::withdrawal) return LateReading::Kind::withdrawal;
  return amendment == Amendment::provisional ? LateReading::Kind::provisional : LateReading::Kind::plain;
}

// No row passes a promise that is not committed, so the supplements that it follows cannot wait for theirs.
// They would only after a restore, or in a spool of an earlier release.
std::uint64_t supplements_before_promise(const SpooledLease& lease) {
  std::span<const HeldReading> first = lease.supplements();
  while (!first.empty() && first.back().round >= lease.progress().promised_below)
    first = first.first(first.size() - 1);
  return lease.progress().answered_supplements + first.size();
}

// Some rows of one block, for one shift.
struct Grid {
  Round shift = 0;
  RowMask rows = 0;
  std::vector<std::uint64_t> steps;
};

}  // namespace

RoundFeed::RoundFeed(const SpooledLease& lease, Spool& spool, const Campus& campus, Micros lateness,
                     FeedListener& listener, Transport& transport)
    : spool_(spool),
      listener_(listener),
      source_(
          config_for(lease, campus, lateness), transport,
          [this](const VerdictRun& run) { row_verdicts_.push_back(run); },
          [this](std::uint64_t, std::uint64_t end, Verdict verdict) {
            supplement_verdicts_.push_back({end, verdict});
          }),
      fed_below_(lease.progress().answered_below),
      fed_supplements_(lease.progress().answered_supplements),
      promised_supplements_(supplements_before_promise(lease)) {}

void RoundFeed::take_verdicts(SpooledLease& lease) {
  LeaseProgress progress = lease.progress();
  for (const VerdictRun& run : row_verdicts_) {
    lease.rows().for_each(run.rounds, [&](const RowStore::Slice& readings) {
      if (readings.strip.position >= run.first_sensor && readings.strip.position < run.end_sensor)
        listener_.on_answered(lease, readings, run.verdict);
    });
    progress.answered_below = std::max(progress.answered_below, run.rounds.end);
  }
  // Empty rows get no verdict.
  if (source_.attached())
    progress.answered_below = std::max(
        progress.answered_below,
        std::min({source_.settled_below(), fed_below_, lease.rows().next_row(progress.answered_below)}));
  std::span<const HeldReading> supplements = lease.supplements();
  for (const auto& [end, verdict] : supplement_verdicts_) {
    const std::size_t count = end - std::exchange(progress.answered_supplements, end);
    GROVE_ASSERT(count <= supplements.size());
    listener_.on_answered(lease, supplements.first(count), verdict);
    supplements = supplements.subspan(count);
  }
  row_verdicts_.clear();
  supplement_verdicts_.clear();
  spool_.advance(lease, progress);
}

Round RoundFeed::pass_and_seal(SpooledLease& lease, const RoundLimits& limits, Micros now) {
  spool_.place(lease);
  // The clock has come back from a leap, and would not reach the rows that waves wait in.
  if (!std::exchange(was_ahead_, lease.is_ahead()) && was_ahead_) spool_.place_late_anew(lease);
  const RowStore& rows = lease.rows();
  const bool is_leaving = lease.terms().leaving;
  const Round patience = is_leaving ? 0 : lease.habits().patience(limits.ended);
  const bool keeps_step = !is_leaving && lease.habits().has_tardy_sender(limits.ended);
  LeaseProgress progress = lease.progress();
  const Round ripe = limits.ended - std::min(limits.ended, patience);
  const Round due = keeps_step ? ripe : rows.end_before(ripe);
  const Round sealable = std::max(std::min(first_unfilled_round(lease), limits.complete), limits.sealable);

  progress.passed_below =
      std::max(progress.passed_below, limit_by_credit(lease, std::max(sealable, limits.quiet), due));
  progress.sealed_below = std::max(progress.sealed_below, std::min(sealable, progress.passed_below));
  progress.promised_below = promise(lease, progress, limits.ended, now);
  spool_.advance(lease, progress);

  thrift_.note(due, progress.answered_below, now);
  lease.set_thrifty(thrift_.is_on(now));
  supplement_times_.on_ready(progress.answered_supplements + lease.supplements().size(), now);
  lease.set_supplement_wait(supplement_times_.wait_of(progress.answered_supplements, now));
  const Round next = std::max(ripe, progress.passed_below);
  const Round next_due = keeps_step ? next : rows.next_row(next);
  return next_due == no_round ? no_round : next_due + 1 + patience;
}

// Rows that could not be sent yet stay open, so that readings fall back into their own rows when links fill.
// Nothing is expected for the empty rows before `settled`, whereas a tardy sender may yet fill those before
// `due`.
Round RoundFeed::limit_by_credit(const SpooledLease& lease, Round settled, Round due) const {
  const Round credit_end = source_.credit_end();
  const Round wanted = std::max(settled, due);
  if (wanted <= credit_end + least_rows_beyond_credit) return wanted;
  const Round per_second = lease.ladder().rounds_per_second();
  // The further behind it is, the larger the spool, and the longer a checkpoint holds up the next write.
  const Round beyond = std::max(
      {least_rows_beyond_credit, per_second / 8, std::min((wanted - credit_end) / 8, 2 * per_second)});
  const RowStore& rows = lease.rows();
  const Round within_reach = std::min(wanted, credit_end + beyond);
  if (rows.next_row(credit_end) == credit_end) return within_reach;
  // A long gap goes at once, or it would take a trip for each window.
  const Round filled_rows = std::clamp<Round>(most_cells_beyond_gap / lease.terms().sensors.size(),
                                              least_rows_beyond_credit, beyond);
  return std::max(within_reach,
                  std::min(std::max(settled, rows.end_before(due)), rows.next_row(credit_end, filled_rows)));
}

// Full rounds could take only duplicates, so they need not wait for the lateness.
Round RoundFeed::first_unfilled_round(SpooledLease& lease) {
  const std::vector<Round>& starts = lease.terms().starts;
  filled_below_.resize(starts.size());
  const auto moves = [&](std::uint32_t position) {
    const Round from = std::max({filled_below_[position], starts[position], lease.progress().sealed_below});
    const Round empty = lease.first_empty_round(from, position);
    return std::exchange(filled_below_[position], empty) != empty;
  };
  while (moves(least_filled_)) {
    for (std::uint32_t position = 0; position < starts.size(); ++position) moves(position);
    least_filled_ =
        static_cast<std::uint32_t>(std::ranges::min_element(filled_below_) - filled_below_.begin());
  }
  return filled_below_[least_filled_];
}

Round RoundFeed::promise(const SpooledLease& lease, const LeaseProgress& progress, Round ended, Micros now) {
  Round safe = std::min(progress.sealed_below, lease.rows().oldest_late_round());
  if (safe <= progress.promised_below) return progress.promised_below;
  // Rows that a leap of the clock has passed do not make it trail.
  const Round front = std::clamp(ended, safe, std::max(safe, progress.passed_below));
  const Round trail_seconds = (front - safe) / std::max<Round>(lease.ladder().rounds_per_second(), 1);
  const Micros gap =
      std::min<Round>(trail_seconds / trail_per_promise_gap, longest_promise_gap / second) * second;
  if (promised_at_ && now < *promised_at_ + gap && !lease.terms().leaving) return progress.promised_below;
  promised_at_ = now;
  for (const HeldReading& waiting :
       lease.supplements().subspan(fed_supplements_ - progress.answered_supplements))
    safe = std::min(safe, waiting.round);
  return std::max(safe, progress.promised_below);
}

void RoundFeed::feed_source(SpooledLease& lease) {
  const SpooledLease::Durable& durable = lease.durable();
  const Round passed_below = durable.progress.passed_below;
  for (Round row = 0; (row = lease.rows().next_row(fed_below_)) < passed_below;) {
    fed_below_ = std::min(passed_below, RowStore::start_of(row) + block_rows);
    submit_rows(lease, {row, fed_below_});
  }
  source_.skip_to(passed_below);
  fed_below_ = std::max(fed_below_, passed_below);

  for (; fed_supplements_ < durable.supplement_end; ++fed_supplements_) {
    const HeldReading& late = lease.supplements()[fed_supplements_ - lease.progress().answered_supplements];
    // If the lease ended with this in the log and its row not, the next would start early enough to refill
    // it.
    if (late.round >= lease.progress().answered_below && fed_supplements_ >= promised_supplements_) break;
    source_.supplement(late.round, late.position, late.steps, kind_of(late.amendment));
  }
  source_.seal(durable.progress.promised_below);
}

// The rows are within one block.
void RoundFeed::submit_rows(const SpooledLease& lease, RoundRange rows) {
  const std::size_t width = lease.terms().sensors.size();
  thread_local std::vector<Grid> grids;
  std::size_t grid_count = 0;
  const auto grid_for = [&](Round shift) -> Grid& {
    const auto used = std::span(grids).first(grid_count);
    if (const auto known = std::ranges::find(used, shift, &Grid::shift); known != used.end()) return *known;
    Grid& grid = grid_count++ < grids.size() ? grids[grid_count - 1] : grids.emplace_back();
    grid.shift = shift;
    grid.rows = 0;
    grid.steps.assign(rows.size() * width, no_reading);
    return grid;
  };
  grid_for(0);
  RowMask filled = 0;
  lease.rows().for_each(rows, [&](const RowStore::Slice& readings) {
    Grid& grid = grid_for(readings.strip.shift);
    grid.rows |= readings.rows;
    filled |= readings.rows;
    std::uint64_t* const column = grid.steps.data() + readings.strip.position;
    readings.for_each([&](Round row, std::uint64_t steps) { column[(row - rows.first) * width] = steps; });
  });
  for (; filled != 0; filled &= filled - 1) {
    const int bit = std::countr_zero(filled);
    const Round row = RowStore::start_of(rows.first) + bit;
    const auto steps_of = [&](const Grid& grid) {
      return std::span(grid.steps).subspan((row - rows.first) * width, width);
    };
    const std::optional<Verdict> refusal = source_.submit(row, steps_of(grids.front()));
    GROVE_ASSERT(!refusal);
    for (const Grid& wave : std::span(grids).subspan(1, grid_count - 1)) {
      if ((wave.rows >> bit) % 2 == 1) source_.add_wave(wave.shift, steps_of(wave));
    }
  }
}

}  // namespace grove::gateway
