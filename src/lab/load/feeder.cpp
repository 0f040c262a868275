#include "lab/load/feeder.h"

#include <algorithm>
#include <bit>

namespace grove::load {
namespace {

// Faster rounds are offered a few at a time. The delay counts in their waits.
constexpr Micros least_offer_gap = 2 * millisecond;
// Lets the other sources of the loop have their turn.
constexpr unsigned max_rounds_per_poll = 1024;
constexpr std::size_t least_buffer_bytes = 4096;

SourceConfig config_of(const Workbench& bench, const Lane& lane, Round first_round) {
  std::vector<SensorId> ids;
  double row_bytes = 0;
  for (const LoadSensor& sensor : lane.sensors) {
    ids.push_back(sensor.id);
    row_bytes += static_cast<double>(std::bit_width(sensor.steps)) / 8;
  }
  SourceConfig config = source_config(bench.campus, ids, fresh_token());
  const Segment& segment = bench.campus.segments[lane.segment];
  config.mbps =
      bench.options.kernel_links ? segment.mbps : segment.mbps * ids.size() / segment.sensors.size();
  config.first_round = first_round;
  row_bytes = std::max(row_bytes, static_cast<double>(config.bytes_per_round));
  if (const double bytes = row_bytes * bench.options.rounds_per_s * bench.options.buffer_s; bytes > 0) {
    config.max_buffer_bytes =
        static_cast<std::size_t>(std::clamp<double>(bytes, least_buffer_bytes, config.max_buffer_bytes));
  }
  return config;
}

}  // namespace

Feeder::Feeder(Workbench& bench, const Lane& lane, NetworkSettings network)
    : Feeder(bench, lane, std::move(network), 0, bench.options.first_round) {}

Feeder::Feeder(Workbench& bench, const Lane& lane, NetworkSettings network, unsigned life, Round first_round)
    : bench_(bench),
      lane_(lane),
      network_(std::move(network)),
      life_(life),
      next_round_(first_round),
      transport_(bench.loop, network_),
      source_(config_of(bench, lane, first_round), transport_,
              [this](const VerdictRun& run) { on_verdicts(run); }),
      book_(std::make_unique<VerdictBook>(lane, bench.options, life, bench.board, bench.record,
                                          bench.tallies[lane.segment])) {
  source_.state_replay();
  transport_.drive(*this);
}

std::unique_ptr<Offerer> Feeder::make_successor(FaultNotice::SourceFault fault) {
  const Round oldest = book_->oldest_unanswered().value_or(next_round_);
  if (!source_.attached() || said_goodbye_ || finished() || oldest < predecessor_end_) return nullptr;
  std::unique_ptr<Feeder> successor(new Feeder(bench_, lane_, network_, life_ + 1, oldest));
  successor->trailers_ = std::exchange(trailers_, {});
  successor->predecessor_end_ = next_round_;
  successor->book_->take_over_from(*book_);
  if (fault == FaultNotice::SourceFault::crash) {
    report();
    successor->crashed_book_ = std::move(book_);
  } else {
    has_twin_ = true;
    book_->expect_fence();
  }
  return successor;
}

void Feeder::run_ahead() {
  lead_ = clock_lead;
  leads_since_ = bench_.run_time();
  wake();
}

void Feeder::report() {
  book_->scorer().note_resent(source_.resent_rounds(), bench_.run_time());
  book_->scorer().report(bench_.board);
}

void Feeder::close() {
  report();
  book_->close();
  check_end(bench_, lane_, has_twin_ ? std::optional(Verdict::fenced) : std::nullopt);
}

Micros Feeder::poll(Micros now) {
  if (!was_attached()) note_attachment(bench_, lane_, life_ == 0);
  if (!was_attached() || !bench_.started || said_goodbye_ || finished()) {
    const Micros next = source_.poll(now);
    return !was_attached() && source_.attached() ? now : next;
  }

  const check::RunTerms& terms = bench_.record.terms;
  if (next_round_ < terms.first_round) source_.skip_to(next_round_ = terms.first_round);
  const Micros run_time = bench_.run_time();
  const bool on_credit = terms.rounds_per_s == 0 && lane_.lateness == 0;
  const std::optional<Micros> again = run_time < 0             ? 0
                                      : terms.rounds_per_s > 0 ? offer_on_schedule(run_time)
                                      : on_credit              ? offer_on_credit(run_time)
                                                               : offer_behind_leader(run_time);
  if (!again) {
    said_goodbye_ = true;
    source_.say_goodbye();
    return source_.poll(now);
  }
  const Micros next = source_.poll(now);
  if (on_credit && run_time >= 0 && source_.has_credit(next_round_)) return now;
  return std::min(next, bench_.board.start + *again);
}

// The clock is read here, since the loop's `now` is as old as its turn, which would shorten waits.
void Feeder::on_verdicts(const VerdictRun& run) {
  const Rectangle readings{run.rounds, run.first_sensor, run.end_sensor};
  book_->on_verdicts(readings, run.verdict, bench_.run_time());
  if (crashed_book_ && run.verdict == Verdict::saved) crashed_book_->on_successor_saved(readings);
}

std::optional<Micros> Feeder::offer_on_schedule(Micros now) {
  const check::RunTerms& terms = bench_.record.terms;
  for (unsigned offered = 0; offered < max_rounds_per_poll; ++offered) {
    const auto scheduled = static_cast<Micros>((next_round_ - terms.first_round) * 1e6 / terms.rounds_per_s);
    const Micros due = std::max(scheduled - lead_, leads_since_);
    const Micros stop_at = bench_.board.stop_offering_at;
    if (due >= stop_at && next_round_ >= predecessor_end_) return std::nullopt;
    if (due + lane_.lateness > now) {
      return std::max(due + lane_.lateness, offered > 0 ? now + least_offer_gap : 0);
    }
    if (terms.measures(due) && next_round_ >= predecessor_end_)
      bench_.record.offer_delays.add(now - due - lane_.lateness, lane_.sensors.size());
    offer_next(due, scheduled - due);
  }
  return now;
}

std::optional<Micros> Feeder::offer_on_credit(Micros now) {
  const Micros stop_at = bench_.board.stop_offering_at;
  const Round first = next_round_;
  const Round end = now < stop_at ? first + max_rounds_per_poll : predecessor_end_;
  while (next_round_ < end && source_.has_credit(next_round_)) offer_next(now);
  if (next_round_ > first) {
    for (Feeder* trailer : trailers_) {
      trailer->admissions_.push_back({now, next_round_});
      if (trailer->admissions_.size() == 1) trailer->wake();
    }
  }
  if (now < stop_at) return stop_at;
  return next_round_ < predecessor_end_ ? std::optional(now + second) : std::nullopt;
}

std::optional<Micros> Feeder::offer_behind_leader(Micros now) {
  for (; !admissions_.empty(); admissions_.pop_front()) {
    const auto [at, end] = admissions_.front();
    if (at + lane_.lateness > now) return at + lane_.lateness;
    while (next_round_ < end) offer_next(at);
  }
  const Micros stop_at = bench_.board.stop_offering_at;
  return now < stop_at ? std::optional(stop_at) : std::nullopt;
}

void Feeder::offer_next(Micros due, Micros lead) {
  const Round round = next_round_++;
  book_->on_submitted(round, due, source_.submit(round, book_->prepare(round)), lead);
}

}  // namespace grove::load
