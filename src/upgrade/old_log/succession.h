#pragma once

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "upgrade/old_log/lease.h"

namespace grove::old {

// What a new lease inherits in the place of a bequest. A gateway can tell from it who served last.
struct LastWord {
  std::uint64_t incarnation = 0;  // Of the last lease of its sensors, which has ended.
  Bytes note;                     // Its bequest, which nobody was waiting for.

  GROVE_FIELDS(incarnation, note)

  // It begins like a blank note.
  Bytes as_note() const {
    Bytes bytes{0};
    ByteWriter out(bytes);
    encode(out, *this);
    return bytes;
  }
};

// Who waits for a binding lease, and what its holder has left them. A lease that is bequeathed stays in
// force, and so keeps its unsealed rounds open, until one of them takes it over or the last one withdraws.
class Succession {
 public:
  // Long enough for an outage that keeps a standby from asking just before a handover.
  static constexpr Micros standby_memory = 600 * second;
  // For this long, a holder that only changes its sensors need not race a standby.
  static constexpr Micros heir_priority = 10 * second;

  // For a holder that could leave none. No gateway reads anything from it.
  static Bytes blank_note() { return {0}; }

  void note_standby(std::uint64_t token, Micros unix_time) {
    forget(token, unix_time);
    standbys_.push_back({token, unix_time});
  }
  // A standby goes away, or comes back under the token `heir`.
  void withdraw(std::uint64_t token, std::uint64_t heir, Micros unix_time) {
    if (recalled_for_ == token) recalled_for_ = 0;
    if (std::ranges::count(standbys_, token, &Standby::token) == 0) return;
    forget(token, unix_time);
    if (heir != 0) note_standby(heir, unix_time);
    if (bequest_.heir != token) return;
    bequest_.heir = heir;
    heirs_sensors_ = {};
  }
  void bequeath(const Bequest& bequest, Micros unix_time) {
    bequest_ = bequest;
    if (bequest_.heir == 0) bequest_.heir = recalled_for_;
    bequeathed_unix_ = unix_time;
    heirs_sensors_ = {};
    bequest_.heir != 0 ? note_standby(bequest_.heir, unix_time) : forget(0, unix_time);
  }
  void note_heirs_request(const SensorSet& sensors) { heirs_sensors_ = sensors; }
  void note_contest(Micros unix_time) { contested_unix_ = unix_time; }
  // The holder is to hand over to this one.
  void recall_for(std::uint64_t token) { recalled_for_ = token; }
  // Silence drops an heir from the line, where it must be to withdraw.
  void put_heir_back_in_line(Micros unix_time) {
    if (bequest_.heir != 0 && std::ranges::count(standbys_, bequest_.heir, &Standby::token) == 0)
      standbys_.push_back({bequest_.heir, unix_time});
  }
  // All but the heir.
  void forget_standbys_before(Micros unix_time) {
    std::erase_if(standbys_, [&](const Standby& standby) {
      return standby.token != bequest_.heir && standby.asked_unix < unix_time;
    });
  }

  // Those who waited for the lease that `token` has taken over go on waiting for the new one.
  void adopt_standbys(const Succession& former, std::uint64_t token) {
    for (const Standby& standby : former.standbys_) {
      if (standby.token != token) note_standby(standby.token, standby.asked_unix);
    }
  }

  bool is_bequeathed() const { return !bequest_.note.empty(); }
  bool is_awaited() const { return !standbys_.empty(); }
  // Whether a gateway may still acknowledge readings of this id. One goes on between its goodbye and its
  // heir's grant, but only for the sensors that the heir asks for.
  bool may_take(SensorId sensor) const {
    return !is_bequeathed() ||
           (bequest_.heir != 0 && (heirs_sensors_.empty() || heirs_sensors_.contains(sensor)));
  }
  // An heir's gateway goes on acknowledging readings, so no time ends its right.
  bool is_left_to(std::uint64_t token) const {
    return is_bequeathed() && (bequest_.heir == 0 || bequest_.heir == token);
  }
  // Where neither the holder nor the one that asks is a gateway.
  bool may_pass_to(std::uint64_t token, Micros unix_time) const {
    return is_left_to(token) || (is_bequeathed() && std::abs(unix_time - bequeathed_unix_) > heir_priority);
  }
  const Bequest& bequest() const { return bequest_; }

 private:
  struct Standby {
    std::uint64_t token = 0;
    Micros asked_unix = 0;

    GROVE_FIELDS(token, asked_unix)
  };

  // That one, and those that have long been silent.
  void forget(std::uint64_t token, Micros unix_time) {
    std::erase_if(standbys_, [&](const Standby& standby) {
      return standby.token == token || unix_time - standby.asked_unix > standby_memory;
    });
  }

  std::vector<Standby> standbys_;
  Bequest bequest_;
  Micros bequeathed_unix_ = 0;
  SensorSet heirs_sensors_;  // Empty until it has asked.
  std::uint64_t recalled_for_ = 0;
  Micros contested_unix_ = 0;

 public:
  void load_since_format_4(ByteReader& in) {
    decode(in, heirs_sensors_);
    decode(in, recalled_for_);
  }
  void load_since_format_5(ByteReader& in) { decode(in, contested_unix_); }
  // Those of checkpoint format 2.
  GROVE_FIELDS(standbys_, bequest_, bequeathed_unix_)
};

}  // namespace grove::old
