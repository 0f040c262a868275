#include "gateway/spool/spooled_lease.h"

#include "base/assert.h"
#include "model/moments/supplement.h"

namespace grove::gateway {

SpooledLease::SpooledLease(const LeaseTerms& terms, Micros round_period)
    : filled_(terms.is_closed ? 0 : terms.lease.seats.sensors().size()), ladder_(round_period) {
  set_terms(terms);
  progress_ = {span_.first, span_.first, span_.first, 0, {span_.first}};
}

void SpooledLease::set_terms(const LeaseTerms& terms) {
  terms_ = terms;
  sensors_.clear();
  seats_.clear();
  span_ = {no_round, 0};
  all_seated_from_ = 0;
  terms.lease.seats.for_each([&](SensorId sensor, const Seat& seat) {
    sensors_.push_back(sensor);
    seats_.push_back(seat);
    span_ = {std::min(span_.first, seat.rounds.first), std::max(span_.end, seat.rounds.end)};
    all_seated_from_ =
        seat.is_open() ? std::max({all_seated_from_, seat.rounds.first, seat.taken.end()}) : no_round;
  });
  if (!terms.is_closed) return;
  filled_ = FilledCells();
  repeats_.clear();
}

const RepeatRuns& SpooledLease::repeats_of(std::uint32_t position) const {
  static const RepeatRuns none;
  const auto found = repeats_.find(position);
  return found == repeats_.end() ? none : found->second;
}

Round SpooledLease::repeats_end(Round enough) {
  if (repeats_end_ <= progress_.repeated_below) return repeats_end_;
  Round end = 0;
  for (const auto& [position, runs] : repeats_) {
    end = std::max(end, runs.end());
    if (end >= enough) return end;
  }
  return repeats_end_ = end;
}

void SpooledLease::gather(std::uint32_t position, Round first, std::span<const std::uint64_t> steps) {
  arrivals_.add(position, first, steps);
  arrived_count_ += steps.size();
}

std::vector<Addition> SpooledLease::place(std::optional<Round> ended, Round old_rounds_end) {
  if (ended)
    arrivals_.for_each_start(
        [&](Round first) { habits_.note_run(first, *ended, ladder_.rounds_per_second()); });
  arrived_count_ = 0;
  // A wave cannot count under a former id, as a reading of an old round may have to.
  const bool has_waves = !is_ahead() && rows_end() == no_round && progress_.sealed_below >= old_rounds_end;
  return arrivals_.place({progress_.passed_below, has_waves ? ladder_ : WaveLadder(never), is_thrifty_,
                          additions().size(), rows_end()},
                         cargo_.rows);
}

void SpooledLease::apply(const Addition& addition) {
  ++additions_end_;
  if (addition.is_reading()) filled_.fill(addition.rounds.first, addition.position);
  if (addition.kind == Addition::Kind::receipt) receipts_end_ = std::max(receipts_end_, addition.rounds.end);
  if (addition.kind != Addition::Kind::repeat) return;
  const Repeat repeat{.steps = addition.steps};
  repeats_[addition.position].set(addition.rounds, repeat.is_withdrawal() ? no_reading : repeat.value());
  repeats_end_ = no_round;
}

void SpooledLease::push(const Addition& addition) {
  apply(addition);
  cargo_.additions.push(addition);
  added_count_ += addition.has_verdict() ? 1 : 0;
  ++unlogged_additions_;
}

bool SpooledLease::may_advance(const LeaseProgress& progress) const {
  return progress.passed_below >= progress_.passed_below && progress.sealed_below >= progress_.sealed_below &&
         progress.passed_below <= rows_end() && progress.promised_below <= progress.sealed_below &&
         progress.answered.row <= progress.passed_below && progress.answered.addition <= additions_end_;
}

void SpooledLease::advance(const LeaseProgress& progress) {
  GROVE_ASSERT(may_advance(progress));
  lacks_cargo_ |= !progress.answered.has_reached(progress_.answered);
  if (progress.answered.row > progress_.answered.row) cargo_.rows.drop_before(progress.answered.row);
  const std::size_t answered =
      additions().size() - std::min(additions().size(), additions_end_ - progress.answered.addition);
  added_count_ -= std::ranges::count_if(additions().first(answered), &Addition::has_verdict);
  cargo_.additions.pop(answered);
  progress_ = progress;
}

void SpooledLease::take_cargo(Cargo cargo) {
  GROVE_ASSERT(!changed_);
  require_format(may_advance(progress_) && cargo.additions.size() <= additions_end_,
                 "a lease has made impossible progress");
  cargo_ = std::move(cargo);
  cargo_.rows.take_from(rows_end(), [](const RowStore::Slice&) {});
  cargo_.rows.drop_before(progress_.answered.row);
  added_count_ = std::ranges::count_if(additions(), &Addition::has_verdict);
  // The journal may have forgotten some that an old backup lacks.
  progress_.answered.addition = std::max(progress_.answered.addition, additions_end_ - additions().size());
  advance(progress_);
  lacks_cargo_ = false;
}

void SpooledLease::tidy() {
  filled_.pack_unused();
  for (auto& [position, runs] : repeats_) runs.forget_below(progress_.sealed_below);
  std::erase_if(repeats_, [](const auto& each) { return each.second.empty(); });
}

void SpooledLease::save(ByteWriter& out) const {
  encode_all(out, progress_, repeats_, additions_end_, receipts_end_);
  filled_.save(out);
}

void SpooledLease::load(ByteReader& in) {
  decode_all(in, progress_, repeats_, additions_end_, receipts_end_);
  filled_.load(in);
}

}  // namespace grove::gateway
