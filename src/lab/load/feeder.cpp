#include "lab/load/feeder.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <random>

namespace grove::load {
namespace {

// Faster rounds are offered a few at a time. The delay counts in their waits.
constexpr Micros least_offer_gap = 2 * millisecond;
// Lets the other sources of the loop have their turn.
constexpr unsigned max_rounds_per_poll = 1024;
constexpr std::size_t least_buffer_bytes = 4096;

std::uint64_t fresh_token() {
  static std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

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
  transport_.drive(*this);
}

std::unique_ptr<Feeder> Feeder::make_successor(FaultNotice::SourceFault fault) {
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
  book_->note_resent(source_.resent_rounds(), bench_.run_time());
  if (const std::uint64_t saved = book_->take_saved()) bench_.board.saved += saved;
  if (const std::uint64_t refused = book_->take_refused()) bench_.board.refused += refused;
}

void Feeder::close() {
  report();
  book_->close();
  const std::string& segment = bench_.campus.segments[lane_.segment].name;
  if (const auto reason = source_.stop_reason(); reason && !(has_twin_ && reason == Verdict::fenced)) {
    bench_.record.problems.add(fmt::format("a source of {} stopped: {}", segment, to_string(*reason)));
  } else if (!was_attached_) {
    bench_.record.problems.add(fmt::format("a source of {} never attached", segment));
  }
}

void Feeder::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  source_.on_connected(connection, peer, now);
}

void Feeder::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  source_.on_bytes(connection, bytes, now);
}

void Feeder::on_closed(ConnectionId connection, Micros now) { source_.on_closed(connection, now); }

Micros Feeder::poll(Micros now) {
  if (!was_attached_) note_attachment();
  if (!was_attached_ || !bench_.started || said_goodbye_ || finished()) {
    const Micros next = source_.poll(now);
    return !was_attached_ && source_.attached() ? now : next;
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

void Feeder::note_attachment() {
  if (const auto reason = source_.stop_reason(); reason && life_ == 0) {
    throw UserError(fmt::format("the cluster turned away a source of {}: {}",
                                bench_.campus.segments[lane_.segment].name, to_string(*reason)));
  }
  if (!source_.attached()) return;
  was_attached_ = true;
  if (life_ > 0) return;
  bench_.board.clock_origin_unix = source_.clock()->origin_unix;
  bench_.board.clock_period = source_.clock()->period;
  ++bench_.board.attached;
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
