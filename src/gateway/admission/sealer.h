#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/clock_doubt.h"

namespace grove::gateway {

// One instant on the gateway's two clocks.
struct Instant {
  Micros steady = 0;
  Micros unix_time = 0;
  bool is_synchronized = false;  // A time server keeps the second.
};

// Turns the clocks into limits in Unix time: how far ahead readings are taken, and how far rounds are sent
// and sealed. Nothing is sent or sealed by the gateway's clock alone, since neither can be taken back.
// Both wall clocks may be wrong together, so sealing also keeps to the settled clock: the steady clock with
// an offset, which follows a leap of the present only after that has lasted.
class Sealer {
 public:
  // How long sealing waits for the next part of a backlog.
  static constexpr Micros backlog_pause = 2 * second;
  // Telegraf flushes every 10 s, and allows a write 5 s.
  static constexpr Micros flush_patience = 15 * second;

  explicit Sealer(Micros lateness) : lateness_(lateness) {}

  // `leap` is how far the collector knows it to have leapt lately.
  void note_collector_time(Micros unix_time, Instant now, Micros leap = 0);
  bool has_heard_collector() const { return collector_offset_.has_value(); }
  // For the first lease after a start: it or its predecessor was last served at about this time, if at all.
  // Without a steady clock since then, a long absence looks just like clocks that are ahead. So sealing goes
  // on from that time, until a sender confirms the present, or none has kept an older time for the lateness.
  void resume(std::optional<Micros> served_at, Instant now);
  // A clock that was ahead or behind before a restart probably still is. Takes its lead as stored, and
  // returns the one to store.
  Micros follow_clock_lead(Micros stored, Instant now);
  // By the collector's clock, or by the gateway's less its lead until the collector has been heard. A new
  // leader whose clock is behind both the gateway's and the settled one is outvoted.
  Micros present(Instant now) const;
  // Later, if the clock was behind and the collector has not been heard since. The clock may have been put
  // right, so this serves only to take readings. Likewise while both clocks have just leapt back.
  Micros latest_present(Instant now) const;
  // How far the gateway's clock is behind the present, if it is plainly wrong, and otherwise 0.
  Micros clock_lag(Instant now) const;
  // Its clock is behind the journal's last service, and nothing has said by how much.
  bool lacks_time(Instant now) const { return !collector_offset_ && clock_lag(now) > 0; }
  // Its own wait may outlast that of the replicas.
  ClockDoubt doubt(Instant now) const;

  // Senders were turned away until now, and will try again.
  void await_senders(Instant now);
  // Senders that are awaited cannot go on just now.
  void prolong_wait(Instant now);
  // Call it at each step at which the spool has kept up. After a longer gap the gateway or its disk was
  // frozen, and senders are awaited.
  void note_running(Instant now);
  // Whether the next such call will find a gap.
  bool was_frozen(Instant now) const { return ran_at_ && now.unix_time - *ran_at_ > 3 * step(); }
  // It rises with each restart, takeover and freeze, and while senders are turned away.
  std::uint64_t interruptions() const { return interruptions_; }
  // Whether a broker, which keeps a backlog for the gateway, is out of reach. It is awaited for `patience`.
  void note_broker(bool is_away, Micros patience, Instant now);
  // A standby stays off the brokers, so that time does not count.
  void await_brokers_anew() { broker_away_since_.reset(); }
  // This input is finding out whether held values still stood at that time. It must say so again within
  // `backlog_pause`.
  void await_outcome(const void* input, Micros unix_time, Instant now);
  // Writers that were refused have readings from this time on, or `never`. No such round is sealed by the
  // clock.
  void keep_open_from(Micros unix_time) { kept_open_from_ = unix_time; }
  Micros kept_open_from() const { return kept_open_from_; }
  // A reading of this time was taken.
  void note_taken(Micros unix_time, Instant now);
  // An overdue reading of this sensor was taken. Its backlog is awaited however far the others have come.
  void note_overdue(SensorId sensor, Micros unix_time, Instant now);
  // The oldest of some readings that were taken. A leap cannot settle while senders keep the old time.
  void note_oldest_taken(Micros unix_time, Instant now);

  // The newest of some readings that had times of their own.
  void note_newest_stamp(Micros unix_time, Instant now);

  // Whether senders may have a backlog. Nothing is then sealed by the clock, and no held value is repeated.
  bool awaits_backlog(Instant now) const {
    return now.steady < std::max(backlog_until_, broker_awaited_until_);
  }
  // Rounds that ended before this may be sent.
  Micros ended_before(Instant now) const;
  // What arrives now does so no later than this. It is later than the last while the collector's answers are
  // slow, since their times are old.
  Micros latest_arrival(Instant now) const;
  // As ended_before(), for held values, which fill rounds and so can seal them.
  Micros repeatable_before(Instant now) const { return std::min(ended_before(now), settled(now) + second); }
  // Likewise if rounds are empty. These wait, so that a sender's next flush can still travel in rows.
  Micros empty_before(Instant now) const;
  // Readings before this are too late, unless they are part of a backlog.
  Micros overdue_before(Instant now) const { return stepped(now) - lateness_; }
  Micros sealable_before(Instant now) const;
  // Each move of these limits costs a sync and an entry of the log, so they move in steps.
  Micros time_to_next_step(Instant now) const { return step() - earliest_clock(now) % step(); }

 private:
  // One sensor's overdue readings since the last outage.
  struct Backlog {
    Micros least_lag = never;  // Behind the steady clock.
    Micros oldest = never;
  };

  struct Inquiry {
    Micros unix_time = never;
    Micros lasts_until = 0;
  };

  void settle(Instant now);
  void end_resumption();
  Micros settled(Instant now) const {
    return collector_offset_ ? now.steady + settled_offset_ : now.unix_time;
  }
  Micros earliest_clock(Instant now) const { return std::min({now.unix_time, present(now), settled(now)}); }
  Micros step() const;
  Micros stepped(Instant now) const { return earliest_clock(now) / step() * step(); }

  Micros lateness_;
  std::optional<Micros> collector_offset_;  // From the steady clock, like the next.
  Micros settled_offset_ = 0;
  // The highest of the collector's offsets in each of the last two periods, and when the later one began.
  std::array<Micros, 2> highest_offsets_{};
  Micros offsets_since_ = 0;
  Micros former_lead_ = 0;
  Micros former_lag_ = 0;
  Micros leap_ = 0;        // The least that the present has been from the settled clock since `leap_since_`.
  Micros leap_since_ = 0;  // A steady time, like the next three.
  Micros backlog_until_ = 0;
  Micros broker_awaited_until_ = 0;
  std::optional<Micros> broker_away_since_;
  Micros backlog_reached_ = 0;
  Micros kept_open_from_ = never;
  std::uint64_t interruptions_ = 0;
  std::unordered_map<SensorId, Backlog> backlogs_;
  std::unordered_map<const void*, Inquiry> inquiries_;
  bool has_resumed_ = false;  // Or the collector has told it of a leap, which is better to go by.
  bool is_resuming_ = false;
  std::optional<Micros> ran_at_;  // In Unix time, which also goes on while a machine sleeps.
};

}  // namespace grove::gateway
