#include "study/feed.h"

#include <cmath>

namespace grove::study {
namespace {

constexpr std::size_t distinct_rows = 7;
constexpr std::uint64_t dead_one_in = 100;
constexpr double skipped_share = 0.001;

}  // namespace

Feed::Feed(Stage& stage, const std::vector<SensorId>& sensors, Micros lateness)
    : host(stage.network.add_host(
          {Peer::Role::source, stage.campus->segments[stage.campus->sensors[sensors.front()].segment].name})),
      stage_(stage),
      config_(source_config(*stage.campus, sensors, stage.random.bits() | 1)),
      source_(config_, host, [this](const VerdictRun& run) { on_verdicts(run); }),
      lateness_(lateness),
      phase_(stage.random.between(0, std::llround(stage.options.spread_ms * millisecond))),
      rows_(distinct_rows),
      next_skip_(stage.options.untidy ? cells_to_next_skip() : no_round) {
  for (std::size_t position = 0; position < sensors.size(); ++position) {
    const bool dead = stage.options.untidy && lateness == 0 && stage.random.one_in(dead_one_in);
    for (Row& row : rows_) {
      row.values.push_back(dead ? no_reading : stage.random.below(config_.sensors[position].steps + 1));
      row.checksum += checksum_of(position, row.values.back());
    }
  }
  host.start(*this);
}

std::uint64_t Feed::checksum_of(std::size_t position, std::uint64_t value) const {
  return value == no_reading ? 0
                             : checksum(config_.sensors[position].series, 1, value, Uint128{value} * value);
}

std::uint64_t Feed::cells_to_next_skip() {
  const double uniform = static_cast<double>((stage_.random.bits() >> 11) + 1) * 0x1p-53;
  return static_cast<std::uint64_t>(std::log(uniform) / std::log(1 - skipped_share));
}

Micros Feed::poll(Micros now) {
  const Micros next_offer = stalled_ || now < stage_.load_start ? never
                            : stage_.options.rounds_per_s > 0   ? offer_on_schedule(now)
                            : lateness_ == 0                    ? offer_on_credit(now)
                                                                : offer_behind_leader(now);
  return std::min(next_offer, source_.poll(now));
}

Micros Feed::offer_on_schedule(Micros now) {
  constexpr Micros least_offer_gap = 2 * millisecond;
  for (const Round first = next_round_;;) {
    const Micros due = stage_.load_start +
                       std::llround(static_cast<double>(next_round_) * second / stage_.options.rounds_per_s);
    const Micros offer_at = due + phase_ + lateness_;
    if (offer_at > now) return std::max(offer_at, next_round_ > first ? now + least_offer_gap : 0);
    offer_next(due);
  }
}

Micros Feed::offer_on_credit(Micros now) {
  if (!source_.has_credit(next_round_)) return never;
  while (source_.has_credit(next_round_)) offer_next(now);
  for (Feed* trailer : trailers_) {
    trailer->admitted_.push_back({next_round_, now});
    trailer->host.wake(now + trailer->lateness_);
  }
  return never;
}

Micros Feed::offer_behind_leader(Micros now) {
  for (; !admitted_.empty(); admitted_.pop_front()) {
    const auto [end, due] = admitted_.front();
    if (due + lateness_ > now) return due + lateness_;
    while (next_round_ < end) offer_next(due);
  }
  return never;
}

void Feed::offer_next(Micros due) {
  const Round round = next_round_++;
  const Row* row = &rows_[round % distinct_rows];
  if (next_skip_ < row->values.size()) {
    row_ = *row;
    row = &row_;
  }
  for (; next_skip_ < row->values.size(); next_skip_ += 1 + cells_to_next_skip())
    row_.checksum -= checksum_of(next_skip_, std::exchange(row_.values[next_skip_], no_reading));
  next_skip_ -= row->values.size();

  if (source_.submit(round, row->values)) throw sim::Violation("a source refuses a round");
  stage_.tally.on_offered(round, row->checksum, due);
  if (unanswered_.empty() || unanswered_.back().due != due) unanswered_.push_back({0, due});
  unanswered_.back().end = next_round_;
}

void Feed::on_verdicts(const VerdictRun& run) {
  if (run.verdict != Verdict::saved) throw sim::Violation("a reading is refused");
  while (saved_below_ < run.rounds.end) {
    const Batch batch = unanswered_.front();
    const Round end = std::min(batch.end, run.rounds.end);
    if (lateness_ == 0)
      stage_.tally.saved_waits.add(stage_.network.now() - batch.due,
                                   (end - saved_below_) * config_.sensors.size());
    saved_below_ = end;
    if (end == batch.end) unanswered_.pop_front();
  }
}

}  // namespace grove::study
