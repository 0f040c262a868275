#pragma once

#include <gtest/gtest.h>

#include "protocol/collector/repeat_book.h"
#include "protocol/seats/sensors_digest.h"

namespace grove {

// A ledger in which a gateway has the sensors of the first segment, and the book of its repeats.
class RepeatRig {
 public:
  RepeatRig(const std::shared_ptr<const Campus>& campus, std::uint64_t cells_per_entry)
      : book(cells_per_entry) {
    apply(SetCampus{campus});
    apply(GatewayReport{0, HostReport{.proposal = report_.journal}});
    for (const SensorId id : campus->segments[0].sensors) report_.wanted.append(id);
    report_.wanted_digest = sensors_digest(*campus, report_.wanted);
    report_.origin_unix = ledger.clock().origin_unix;
    const SeatOffer offer = send_report().offer.value();
    report_.leases = {{token, offer.order, report_.wanted_digest, offer.seats}};
    send_report();
  }

  // Each of these is one entry.
  Ledger::Outcome apply(const Command& command) {
    Ledger::Outcome outcome = ledger.apply(command, unix_time);
    book.apply(command, outcome, ledger);
    news = book.finish_entry(ledger);
    ledger.finish_entry(false, unix_time);
    return outcome;
  }
  void idle() { apply(DoubtClock{}); }
  void supplement(const std::vector<Repeat>& repeats, Round seal, Round repeated_below,
                  bool has_gap = false) {
    last = {0,       token,          last.end, last.end + repeats.size() + 1, {seal, true}, {},
            repeats, repeated_below, has_gap};
    EXPECT_TRUE(std::get<bool>(apply(last)));
  }
  void end_seat(SensorId sensor, Round end) {
    Seats& seats = report_.leases[0].seats;
    std::exchange(seats, {}).for_each([&](SensorId id, Seat seat) {
      if (id == sensor) seat.rounds.end = end;
      seats.append(id, seat);
    });
    send_report();
  }
  void release() {
    report_.leases.clear();
    send_report();
  }
  void retire() { apply(ledger.retirement_of(report_.wanted)); }
  // As if this were a backup, and the log that it replaces had retired the gateway.
  void restore_after_retirement() {
    Ledger lost = ledger;
    lost.apply(lost.retirement_of(report_.wanted), unix_time);
    report_.pass.history = unix_time / second;
    ledger.enter_term(first_term_of(report_.pass.history), unix_time);
    apply(lost.as_lost());
  }
  void return_as_remnant(Round end) {
    report_.pass.roster = former_copys_roster;
    report_.wanted = {};
    SeatedLease& lease = report_.leases[0];
    report_.newest_lease = lease.order;
    lease.rows_end = end;
    std::exchange(lease.seats, {}).for_each([&](SensorId id, Seat seat) {
      seat.rounds.end = std::min(seat.rounds.end, end);
      lease.seats.append(id, seat);
    });
    EXPECT_EQ(send_report().leases.at(0).state, LeaseStanding::State::open);
  }

  Bytes checkpoint() const {
    Bytes bytes;
    ByteWriter out(bytes);
    book.save(out);
    return bytes;
  }
  void restart() {
    const Bytes bytes = checkpoint();
    ByteReader in(bytes);
    book.load(in, ledger);
    EXPECT_TRUE(in.done());
  }

  Micros unix_time = 1'800'000'000 * second;
  Ledger ledger;
  RepeatBook book;
  RepeatBook::News news;
  Supplement last;

 private:
  static constexpr std::uint64_t token = 7;

  SeatAnswer send_report() {
    ++report_.serial;
    return std::get<SeatAnswer>(std::get<GatewayAnswer>(apply(GatewayReport{0, report_})).content);
  }

  SeatReport report_{.journal = 5};
};

}  // namespace grove
