#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace grove::gateway {

// One instant on the gateway's two clocks.
struct Instant {
  Micros steady = 0;
  Micros unix_time = 0;
};

// Turns the clocks into limits in Unix time: how far ahead readings are taken, and how far rounds are sent
// and sealed. Nothing is sent or sealed by the gateway's clock alone, since neither can be taken back.
class Sealer {
 public:
  // How long sealing waits for the next part of a backlog.
  static constexpr Micros backlog_pause = 2 * second;
  // Telegraf flushes every 10 s, and allows a write 5 s.
  static constexpr Micros flush_patience = 15 * second;

  explicit Sealer(Micros lateness) : lateness_(lateness) {}

  void note_collector_time(Micros unix_time, Instant now);
  // By the collector's clock, or by the gateway's until the collector has been heard. A new leader whose
  // clock is behind both the gateway's and an earlier leader's is outvoted.
  Micros present(Instant now) const;

  // Senders were turned away until now, and will try again.
  void await_senders(Instant now);
  // Call it at each step at which the spool has kept up. After a longer gap the gateway or its disk was
  // frozen, and senders are awaited.
  void note_running(Instant now);
  // Whether a broker, which keeps a backlog for the gateway, is out of reach. It is awaited for `patience`.
  void note_broker(bool is_away, Micros patience, Instant now);
  // A standby stays off the brokers, so that time does not count.
  void await_brokers_anew() { broker_away_since_.reset(); }
  // A reading of this time was taken.
  void note_taken(Micros unix_time, Instant now);

  // Whether senders may have a backlog. Nothing is then sealed by the clock, and no held value is repeated.
  bool awaits_backlog(Instant now) const {
    return now.steady < std::max(backlog_until_, broker_awaited_until_);
  }
  // Rounds that ended before this may be sent.
  Micros ended_before(Instant now) const;
  // Likewise if they are empty. These wait, so that a sender's next flush can still travel in rows.
  Micros empty_before(Instant now) const;
  // Readings before this are too late, unless they are part of a backlog.
  Micros overdue_before(Instant now) const { return stepped(now) - lateness_; }
  Micros sealable_before(Instant now) const;
  // Each move of these limits costs a sync and an entry of the log, so they move in steps.
  Micros time_to_next_step(Instant now) const { return step() - earlier_clock(now) % step(); }

 private:
  Micros earlier_clock(Instant now) const { return std::min(now.unix_time, present(now)); }
  Micros step() const;
  Micros stepped(Instant now) const { return earlier_clock(now) / step() * step(); }

  Micros lateness_;
  std::optional<Micros> collector_offset_;  // From the steady clock.
  Micros highest_offset_ = 0;
  Micros backlog_until_ = 0;  // Steady times, like the next two.
  Micros broker_awaited_until_ = 0;
  std::optional<Micros> broker_away_since_;
  Micros backlog_reached_ = 0;
  std::optional<Micros> ran_at_;  // In Unix time, which also goes on while a machine sleeps.
};

}  // namespace grove::gateway
