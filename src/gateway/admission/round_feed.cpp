#include "gateway/admission/round_feed.h"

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

SourceConfig config_for(const SpooledLease& lease, const Campus& campus, const Pass& pass, Micros lateness,
                        SegmentId way) {
  const LeaseProgress& progress = lease.progress();
  SourceConfig config = source_config(campus, lease.sensors(), lease.token());
  config.relays = relays_of(campus, way);
  config.mbps = campus.segments[way].mbps;
  config.token_was_granted = true;
  config.binding = {progress.answered.addition, progress.promised_below, lateness, pass};
  config.first_round = progress.answered.row;
  config.max_buffer_bytes = std::numeric_limits<std::size_t>::max() / 2;  // The spool is the limit.
  return config;
}

// Some rows of one block, for one shift.
struct Grid {
  Round shift = 0;
  RowMask rows = 0;
  std::vector<std::uint64_t> steps;
};

}  // namespace

RoundFeed::RoundFeed(const SpooledLease& lease, Spool& spool, const Pass& pass, Micros lateness,
                     FeedListener& listener, Transport& transport, std::vector<OldLease> old_leases,
                     std::optional<SegmentId> way)
    : spool_(spool),
      listener_(listener),
      source_(
          config_for(lease, *spool.campus(), pass, lateness, way.value_or(lease.terms().segment)), transport,
          [this](const VerdictRun& run) { row_verdicts_.push_back(run); },
          [this](std::uint64_t, std::uint64_t end, Verdict verdict) {
            supplement_verdicts_.push_back({end, verdict});
          }),
      fed_below_(lease.progress().answered.row),
      fed_supplements_(lease.progress().answered.addition),
      converted_(lease, spool, pass.history, std::move(old_leases)) {}

void RoundFeed::confine_to(const Seats& seats, const SpooledLease& lease) {
  if (seats.sensors() != lease.terms().lease.seats.sensors()) return;
  seats.for_each([&](SensorId, const Seat& seat) { seats_.push_back(seat); });
}

void RoundFeed::note_starts(const SpooledLease& lease) {
  if (barred_below_) return;
  barred_below_ = 0;
  for (const LeaseRun& run : source_.runs()) starts_.insert(starts_.end(), run.count, run.start);
  for (std::uint32_t position = 0; position < starts_.size(); ++position) {
    starts_[position] = std::max(starts_[position], converted_.first_round(lease.sensors()[position]));
    if (starts_[position] > lease.seats()[position].rounds.first)
      barred_below_ = std::max(*barred_below_, starts_[position]);
  }
  if (*barred_below_ == 0) starts_ = std::vector<Round>();
}

bool RoundFeed::is_behind_log(const SpooledLease& lease) const {
  if (source_.committed_supplements() > lease.additions_end()) return true;
  return source_.settled_below() > lease.progress().passed_below &&
         source_.settled_below() > std::ranges::min(source_.runs(), {}, &LeaseRun::start).start;
}

bool RoundFeed::has_delivered_all(const SpooledLease& lease) const {
  return lease.durable().is_closed && source_.attached() && source_.settled() && !lease.has_cargo() &&
         lease.progress().answered.row >= lease.rows_end();
}

// What is saved for the second time, after a restore, is no news.
void RoundFeed::report(const SpooledLease& lease, const Addition& addition, Verdict verdict, bool is_news) {
  if (is_barred(addition.position, addition.rounds.first)) verdict = Verdict::late;
  if (is_news || verdict != Verdict::saved) listener_.on_answered(lease, {&addition, 1}, verdict);
}

void RoundFeed::report(const SpooledLease& lease, std::uint64_t first_number,
                       std::span<const Addition> additions, Verdict verdict, bool is_news) {
  if (starts_.empty() && seats_.empty() && !lease.terms().lease.is_converted()) {
    if (is_news || verdict != Verdict::saved) listener_.on_answered(lease, additions, verdict);
    return;
  }
  for (std::uint64_t number = first_number; const Addition& each : additions) {
    const bool counts = converted_.lacking(number++, each, lease.sensors()[each.position]).has_value();
    report(lease, each, counts ? verdict : Verdict::late, is_news);
  }
}

void RoundFeed::take_verdicts(SpooledLease& lease) {
  note_starts(lease);
  LeaseProgress progress = lease.progress();
  CargoMark& answered = progress.answered;
  for (const VerdictRun& run : std::exchange(row_verdicts_, {})) {
    const bool is_plain = starts_.empty() && seats_.empty() && run.verdict == Verdict::saved;
    const Round first = is_plain ? std::max(run.rounds.first, progress.reported.row) : run.rounds.first;
    lease.rows().for_each({first, run.rounds.end}, [&](const RowStore::Slice& readings) {
      const Strip& strip = readings.strip;
      if (strip.positions_end() <= run.first_sensor || strip.position >= run.end_sensor) return;
      if (is_plain && strip.position >= run.first_sensor && strip.positions_end() <= run.end_sensor)
        return listener_.on_answered(lease, readings, run.verdict);
      readings.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
        if (position < run.first_sensor || position >= run.end_sensor) return;
        report(lease, Addition::reading(row - strip.shift, position, steps), run.verdict,
               row >= progress.reported.row);
      });
    });
    answered.row = std::max(answered.row, run.rounds.end);
  }
  // Empty rows get no verdict.
  answered.row = std::max(
      answered.row, std::min({source_.settled_below(), fed_below_, lease.rows().next_row(answered.row)}));

  std::span<const Addition> additions = lease.additions();
  for (const auto& [end, verdict] : std::exchange(supplement_verdicts_, {})) {
    for (const bool is_news : {false, true}) {
      const std::uint64_t until =
          is_news ? end : std::clamp(progress.reported.addition, answered.addition, end);
      const std::size_t count = until - std::exchange(answered.addition, until);
      GROVE_ASSERT(count <= additions.size());
      report(lease, until - count, additions.first(count), verdict, is_news);
      additions = additions.subspan(count);
    }
  }
  progress.reported = {std::max(progress.reported.row, answered.row),
                       std::max(progress.reported.addition, answered.addition)};
  spool_.advance(lease, progress);
}

Round RoundFeed::pass_and_seal(SpooledLease& lease, const RoundLimits& limits, Micros now) {
  spool_.place(lease);
  note_starts(lease);
  const RowStore& rows = lease.rows();
  const bool is_ending = lease.rows_end() != no_round;
  const Round patience = is_ending ? 0 : lease.habits().patience(limits.ended);
  const bool keeps_step = !is_ending && lease.habits().has_tardy_sender(limits.ended);

  LeaseProgress progress = lease.progress();
  const Round ripe = limits.ended - std::min(limits.ended, patience);
  // A clock that has come back from a leap would not reach the rows that waves wait in.
  const bool strands_waves = lease.is_ahead() && rows.oldest_late_round() != no_round;
  const Round due = is_ending       ? lease.rows_end()
                    : strands_waves ? rows.end_before(no_round)
                    : keeps_step    ? ripe
                                    : rows.end_before(ripe);
  full_below_ = lease.terms().is_closed ? 0 : std::min(first_unfilled_round(lease), limits.complete);
  const Round filled = std::min(full_below_, limits.ceded);
  const Round sealable = std::min(std::max({filled, limits.sealable, *barred_below_}), lease.span().end);
  const Round settled = std::min(is_ending ? no_round : std::max(sealable, limits.quiet), lease.rows_end());
  progress.passed_below = std::max(progress.passed_below, limit_by_credit(lease, settled, due));
  const Round rows_allow = progress.passed_below < lease.rows_end() ? progress.passed_below : no_round;
  progress.sealed_below = std::max(progress.sealed_below, std::min(sealable, rows_allow));
  progress.repeated_below =
      std::max({progress.repeated_below, limits.repeated,
                std::min(progress.sealed_below, lease.repeats_end(progress.sealed_below))});
  const Round passed_before = lease.progress().passed_below;
  const bool rides = !is_ending && progress.answered.row >= passed_before &&
                     progress.passed_below > passed_before && progress.passed_below >= due;
  step_seal(lease, progress, limits.ended, rides, now);
  progress.promised_below = promise(lease, progress);
  spool_.advance(lease, progress);

  thrift_.set_allowance(source_.window(), lease.ladder().rounds_per_second());
  thrift_.set_linger(source_.linger());
  thrift_.note(due, progress.answered.row, now);
  lease.set_thrifty(thrift_.is_on(now));
  supplement_times_.on_ready(progress.answered.addition + lease.additions().size(), now);
  lease.set_supplement_wait(supplement_times_.wait_of(progress.answered.addition, now));
  const Round next = std::max(ripe, progress.passed_below);
  const Round next_due = keeps_step ? next : rows.next_row(next);
  return next_due == no_round || is_ending ? no_round : next_due + 1 + patience;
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
  const Round filled_rows =
      std::clamp<Round>(most_cells_beyond_gap / lease.sensors().size(), least_rows_beyond_credit, beyond);
  return std::max(within_reach,
                  std::min(std::max(settled, rows.end_before(due)), rows.next_row(credit_end, filled_rows)));
}

// Full rounds could take only duplicates, so they need not wait for the lateness.
Round RoundFeed::first_unfilled_round(SpooledLease& lease) {
  filled_below_.resize(lease.seats().size());
  const auto moves = [&](std::uint32_t position) {
    const RoundRange open = lease.open_rounds(position);
    Round empty = std::max(filled_below_[position], open.first);
    if (empty < open.end) empty = lease.first_empty_round(empty, position);
    if (empty >= open.end) empty = no_round;
    return std::exchange(filled_below_[position], empty) != empty;
  };
  while (moves(least_filled_)) {
    for (std::uint32_t position = 0; position < filled_below_.size(); ++position) moves(position);
    least_filled_ =
        static_cast<std::uint32_t>(std::ranges::min_element(filled_below_) - filled_below_.begin());
  }
  return filled_below_[least_filled_];
}

// A seal that rides with the rows just passed may pass their waves, and so need not wait for their verdict.
void RoundFeed::step_seal(const SpooledLease& lease, const LeaseProgress& progress, Round ended, bool rides,
                          Micros now) {
  const RowStore& rows = lease.rows();
  const Round reach =
      std::min(progress.sealed_below,
               rides ? rows.oldest_late_round_from(progress.passed_below) : rows.oldest_late_round());
  if (reach <= std::max(step_.sealed_below, progress.promised_below)) return;
  // Rows that a leap of the clock has passed do not make it trail.
  const Round front = std::clamp(ended, reach, std::max(reach, progress.passed_below));
  const Round trail_seconds = (front - reach) / std::max<Round>(lease.ladder().rounds_per_second(), 1);
  const Micros gap =
      std::min<Round>(trail_seconds / trail_per_promise_gap, longest_promise_gap / second) * second;
  if (stepped_at_ && now + (rides ? ride_leeway : 0) < *stepped_at_ + gap && lease.rows_end() == no_round)
    return;
  stepped_at_ = now;
  step_ = {progress.passed_below, reach};
}

// As much of the step as is safe whatever becomes of the rows on their way.
Round RoundFeed::promise(const SpooledLease& lease, const LeaseProgress& progress) const {
  Round safe = std::min(step_.sealed_below, lease.rows().oldest_late_round());
  if (safe <= progress.promised_below) return progress.promised_below;
  for (const Addition& waiting : lease.additions().subspan(fed_supplements_ - progress.answered.addition))
    safe = std::min(safe, waiting.rounds.first);
  return std::max(safe, progress.promised_below);
}

void RoundFeed::feed_source(SpooledLease& lease) {
  const SpooledLease::Durable& durable = lease.durable();
  if (durable.rows_end != no_round) source_.end_rows(durable.rows_end);
  // Only its grant tells which cells the log can take.
  if (!barred_below_) return;
  const Round passed_below = durable.progress.passed_below;
  for (Round row = 0; (row = lease.rows().next_row(fed_below_)) < passed_below;) {
    fed_below_ = std::min(passed_below, RowStore::start_of(row) + block_rows);
    submit_rows(lease, {row, fed_below_});
  }
  source_.skip_to(passed_below);
  fed_below_ = std::max(fed_below_, passed_below);

  for (; fed_supplements_ < durable.additions_end; ++fed_supplements_) {
    const Addition& addition = lease.additions()[fed_supplements_ - lease.progress().answered.addition];
    if (amends(addition) && lease.progress().answered.row < converted_.rows_end() &&
        fed_supplements_ >= source_.committed_supplements())
      break;
    source_.supplement(to_send(lease, fed_supplements_, addition));
  }
  source_.seal(durable.progress.promised_below, durable.progress.repeated_below);
  if (fed_supplements_ >= lease.additions_end() && fed_below_ >= step_.rows_end &&
      step_.sealed_below <= std::min(durable.progress.sealed_below, fed_below_))
    source_.seal_with_rows(step_.sealed_below);
}

// One that adds nothing still uses up its number.
Addition RoundFeed::to_send(const SpooledLease& lease, std::uint64_t number, const Addition& stored) const {
  const std::optional<Addition> lacking =
      converted_.lacking(number, stored, lease.sensors()[stored.position]);
  Addition addition = lacking.value_or(stored);
  RoundRange& rounds = addition.rounds;
  if (!lacking) rounds.first = rounds.end;
  if (!starts_.empty()) rounds.first = std::max(rounds.first, starts_[addition.position]);
  if (is_past_seat(addition.position, rounds.first)) rounds.first = rounds.end;
  if (rounds.empty()) addition.kind = Addition::Kind::receipt;
  // Only the collector knows which of a sensor's ids an earlier release has let count in the round.
  const SensorId id = lease.sensors()[stored.position];
  const bool may_be_of_former_id =
      addition.is_reading() && rounds.first < spool_.old_rounds_end(lease) && spool_.number_of(id) != id;
  if (addition.kind != Addition::Kind::replacement && !may_be_of_former_id) return addition;
  return {rounds, addition.steps + Repeat::revocable, addition.position, Addition::Kind::repeat};
}

// The rows are within one block.
void RoundFeed::submit_rows(const SpooledLease& lease, RoundRange rows) {
  const std::size_t width = lease.sensors().size();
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
    const auto put = [cells = grid.steps.data(), first = rows.first, width](Round row, std::uint32_t position,
                                                                            std::uint64_t steps) {
      cells[(row - first) * width + position] = steps;
    };
    if (starts_.empty() && seats_.empty()) return readings.for_each(put);
    readings.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
      if (!is_barred(position, row - grid.shift)) put(row, position, steps);
    });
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
