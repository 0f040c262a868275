#include "lab/load/logged_segment.h"

#include <fmt/core.h>

#include <cmath>

namespace grove::load {
namespace {

using gateway::SpooledLease;

// Lets the other sources of the loop have their turn.
constexpr Round max_rounds_per_delivery = 1024;
// Faster rounds are passed a few at a time.
constexpr Micros least_poll_gap = 2 * millisecond;
// The gateway's lateness is the longest flush and this.
constexpr Micros spare_lateness = 5 * second;
// At full speed the sensors stay this much more than the longest flush ahead of the rows that are answered.
constexpr Micros spare_lead = 3 * second;
constexpr Micros draining_poll_gap = 50 * millisecond;
constexpr Micros pace_time = 5 * second;
// A lead that followed a dip would make the slow loggers late, and so the dip deeper.
constexpr double pace_memory = 0.95;

double in_seconds(Micros time) { return static_cast<double>(time) / second; }

}  // namespace

LoggedSegment::LoggedSegment(Workbench& bench, const Lane& lane, NetworkSettings network, LoadSpool& spool)
    : LoggedSegment(bench, lane, std::move(network), spool, nullptr) {
  senders_ = std::make_unique<Senders>(Senders{{spool.spool(), lane}});
  for (std::size_t index = 0; index < std::min(lane.loggers.size(), lane.sensors.size()); ++index)
    senders_->loggers.emplace_back(lane, bench.options, index);
}

LoggedSegment::LoggedSegment(Workbench& bench, const Lane& lane, NetworkSettings network, LoadSpool& spool,
                             std::unique_ptr<Senders> senders)
    : bench_(bench),
      lane_(lane),
      network_(std::move(network)),
      spool_(spool),
      is_first_life_(senders == nullptr),
      senders_(std::move(senders)),
      transport_(bench.loop, network_),
      line_(
          {.relays = relays_of(bench.campus, lane.segment), .mbps = bench.campus.segments[lane.segment].mbps},
          cable_),
      scorer_(lane, bench.board, bench.record, bench.tallies[lane.segment]) {
  spool.set_offerer(lane.segment, *this);
  transport_.drive(*this);
}

std::unique_ptr<Offerer> LoggedSegment::make_successor(FaultNotice::SourceFault /*fault*/) {
  if (!source().attached() || !senders_->has_started || senders_->has_stopped) return nullptr;
  report();
  return std::unique_ptr<Offerer>(new LoggedSegment(bench_, lane_, network_, spool_, std::move(senders_)));
}

void LoggedSegment::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (cable_.is_unplugged()) return;
  line_.on_connected(connection, peer, now);
  if (feed_) source().on_connected(connection, peer, now);
}

void LoggedSegment::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (cable_.is_unplugged()) return;
  line_.on_bytes(connection, bytes, now);
  if (feed_) source().on_bytes(connection, bytes, now);
}

void LoggedSegment::on_closed(ConnectionId connection, Micros now) {
  if (cable_.is_unplugged()) return;
  cable_.forget(connection);
  line_.on_closed(connection, now);
  if (feed_) source().on_closed(connection, now);
}

void LoggedSegment::follow_absence() {
  const bool is_unplugged = bench_.board.absences[lane_.segment].is_unplugged;
  if (is_unplugged == cable_.is_unplugged()) return;
  if (is_unplugged) return cable_.unplug();
  cable_.plug_in(*this, EventLoop::now());
  wake();
}

void LoggedSegment::report() {
  follow_absence();
  if (feed_) scorer_.note_resent(source().resent_rounds(), bench_.run_time());
  scorer_.report(bench_.board);
}

void LoggedSegment::close() {
  report();
  check_end(bench_, lane_);
  if (!feed_) return;
  if (lease_->reading_count() == 0) return;
  scorer_.count_wait(bench_.record.terms.warm_up, lease_->reading_count(), never);
  bench_.record.problems.add(fmt::format("{} readings of the gateway of {} had no verdict",
                                         lease_->reading_count(),
                                         bench_.campus.segments[lane_.segment].name));
}

Micros LoggedSegment::poll(Micros now) {
  LoadSeats& seats = senders_->seats;
  seats.tend(line_);
  lease_ = seats.lease();
  if (lease_ != nullptr && !feed_) {
    FeedListener& listener = *this;
    feed_.emplace(*lease_, spool_.spool(), seats.pass(), longest_flush() + spare_lateness, listener, cable_);
  }
  const Micros wake = feed_ && !lease_->terms().delivered_in ? feed(now) : never;
  spool_.write_soon();
  return std::min(wake, line_.poll(now));
}

Micros LoggedSegment::feed(Micros now) {
  if (!was_attached()) note_attachment(bench_, lane_, is_first_life_);
  if (source().attached()) feed_->take_verdicts(*lease_);
  score_saved();
  Micros again = never;
  if (was_attached() && bench_.started && !finished()) {
    const Micros run_time = bench_.run_time();
    again = bench_.board.start + (run_time < 0 ? 0 : run(run_time));
  }
  const Micros next = source().poll(now);
  return feed_->has_verdicts() || (!was_attached() && source().attached()) ? now : std::min(next, again);
}

double LoggedSegment::rounds_per_s() const {
  return bench_.record.terms.rounds_per_s > 0 ? bench_.record.terms.rounds_per_s
                                              : bench_.options.highest_rate;
}

void LoggedSegment::start() {
  const Round first = bench_.record.terms.first_round;
  lease_->set_ladder(gateway::WaveLadder(std::max<Micros>(std::llround(second / rounds_per_s()), 1)));
  for (const Seat& seat : lease_->seats()) {
    if (seat.rounds.first > first) throw UserError("the load's first rounds are already taken");
  }
  gateway::LeaseProgress progress = lease_->progress();
  progress.passed_below = progress.sealed_below = progress.promised_below = first;
  spool_.spool().advance(*lease_, progress);
  for (Logger& logger : senders_->loggers) logger.start_at(first);
  senders_->ended = senders_->measured_row = first;
  senders_->rows_per_s = rounds_per_s();
  senders_->has_started = true;
}

void LoggedSegment::advance_clock(Micros now) {
  Senders& senders = *senders_;
  const check::RunTerms& terms = bench_.record.terms;
  if (senders.has_stopped) return;
  const Micros stop_at = bench_.board.stop_offering_at;
  senders.has_stopped = now >= stop_at;
  if (terms.rounds_per_s > 0) {
    senders.ended =
        terms.first_round + static_cast<Round>(in_seconds(std::min(now, stop_at)) * terms.rounds_per_s);
    return;
  }
  const Round answered = std::max(lease_->progress().answered.row, terms.first_round);
  if (now >= senders.measured_at + pace_time) {
    const double rate = static_cast<double>(answered - std::exchange(senders.measured_row, answered)) /
                        in_seconds(now - std::exchange(senders.measured_at, now));
    senders.rows_per_s = std::max(rate, pace_memory * senders.rows_per_s);
  }
  const double lead = senders.rows_per_s * in_seconds(longest_flush() + spare_lead);
  senders.ended = std::max(senders.ended, answered + static_cast<Round>(lead) + 1);
}

Round LoggedSegment::sealable_below(Micros now) const {
  const Micros overdue = now / second * second - longest_flush() - spare_lateness;
  Round sealable = bench_.record.terms.first_round +
                   static_cast<Round>(in_seconds(std::max<Micros>(overdue, 0)) * rounds_per_s());
  // A load that is short of processors must not be late for its own seal.
  for (const Logger& logger : senders_->loggers) sealable = std::min(sealable, logger.undelivered().first);
  return sealable;
}

Micros LoggedSegment::run(Micros now) {
  if (!senders_->has_started) start();
  advance_clock(now);
  Micros again = senders_->has_stopped ? now + draining_poll_gap : bench_.board.stop_offering_at.load();
  for (Logger& logger : senders_->loggers) again = std::min(again, deliver(logger, now));
  if (senders_->has_stopped && again > now && !lease_->terms().is_closed && !lease_->has_cargo())
    senders_->seats.close(senders_->ended);
  if (!source().attached()) return again;
  if (bench_.record.terms.rounds_per_s == 0 && !senders_->has_stopped &&
      lease_->progress().passed_below == bench_.record.terms.first_round && again <= now)
    return again;  // It is still taking that lead.
  // The last waves need the rows after the last round.
  const Micros overtime = std::max<Micros>(now - bench_.board.stop_offering_at, 0);
  const Round due = feed_->pass_and_seal(
      *lease_,
      {.ended = senders_->ended + static_cast<Round>(in_seconds(overtime) * rounds_per_s()),
       .sealable = sealable_below(now)},
      now);
  feed_->feed_source(*lease_);
  if (feed_->has_delivered_all(*lease_)) {
    senders_->seats.mark_delivered();
    source().abandon(EventLoop::now());
  }
  const check::RunTerms& terms = bench_.record.terms;
  if (due == no_round || terms.rounds_per_s == 0 || senders_->has_stopped) return again;
  const auto due_at =
      static_cast<Micros>(static_cast<double>(due - terms.first_round) * second / terms.rounds_per_s);
  return std::min(again, std::max(due_at + 1, now + least_poll_gap));
}

Micros LoggedSegment::deliver(Logger& logger, Micros now) {
  // At full speed the run begins with its lead, as it goes on.
  const bool takes_lead =
      bench_.record.terms.rounds_per_s == 0 && logger.undelivered().end == bench_.record.terms.first_round;
  if (logger.undelivered().empty() && (now >= logger.next_flush() || senders_->has_stopped || takes_lead))
    logger.flush(senders_->ended, now);
  const Round first = logger.undelivered().first;
  const Round count = std::min(logger.undelivered().size(), max_rounds_per_delivery);
  if (count == 0) return logger.next_flush();
  const Micros arrival = logger.arrival_of(first);
  std::uint64_t readings = 0;
  std::span<const std::uint64_t> values =
      logger.deliver(count, [&](Round round, const check::Fingerprint& sums) {
        scorer_.add_to_fingerprints(round, sums, arrival);
        readings += sums.readings;
      });
  scorer_.count_offered(arrival, readings);
  if (bench_.record.terms.measures(arrival)) bench_.record.offer_delays.add(now - arrival, readings);
  bench_.record.end_round = std::max(bench_.record.end_round, first + count);
  for (const std::uint32_t position : logger.positions()) {
    if (!spool_.spool().add_run({lease_, position}, first, values.first(count)))
      throw UserError("the gateway's spool turned a logger's readings away");
    values = values.subspan(count);
  }
  spool_.spool().place(*lease_, senders_->ended);
  if (lease_->additions().empty()) logger.forget_before(std::min(lease_->oldest_unanswered_round(), first));
  return logger.undelivered().empty() && !senders_->has_stopped ? logger.next_flush() : now;
}

void LoggedSegment::on_answered(const SpooledLease& /*lease*/, const gateway::RowStore::Slice& readings,
                                Verdict verdict) {
  if (!readings.strip.runs_across())
    return score(readings.strip.position, readings.first_round(), readings.size(), verdict);
  readings.for_each_reading(
      [&](const Addition& each) { score(each.position, each.rounds.first, 1, verdict); });
}

void LoggedSegment::on_answered(const SpooledLease& /*lease*/, std::span<const Addition> readings,
                                Verdict verdict) {
  for (const Addition& reading : readings) score(reading.position, reading.rounds.first, 1, verdict);
}

// A refused reading stays in the fingerprints: it was acknowledged, so the check must miss it.
void LoggedSegment::score(std::uint32_t position, Round round, std::uint64_t readings, Verdict verdict) {
  const Micros arrival = senders_->loggers[position % lane_.loggers.size()].arrival_of(round);
  if (verdict != Verdict::saved) return scorer_.count_refused(arrival, readings, verdict);
  if (arrival != saved_arrival_) score_saved();
  saved_arrival_ = arrival;
  saved_readings_ += readings;
}

void LoggedSegment::score_saved() {
  if (saved_readings_ > 0)
    scorer_.count_saved(saved_arrival_, std::exchange(saved_readings_, 0), bench_.run_time());
}

}  // namespace grove::load
