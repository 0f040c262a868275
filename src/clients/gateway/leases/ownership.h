#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "clients/gateway/leases/sealer.h"

namespace grove::gateway {

// Whether a gateway is in charge. There is one answer for all its segments, its brokers' sessions and all
// that it remembers of them, because a broker has one queue for all those segments.
enum class Phase : std::uint8_t {
  standby,       // It holds no lease.
  taking_over,   // It holds some leases, and waits for the rest.
  confirming,    // It has been away, and may have been retired meanwhile.
  serving,       // Only now may it join a broker, take a reading or answer success.
  yielding,      // A rival has its first segment, and gets the others too.
  handing_over,  // It delivers its spool and gives up its leases, for good.
  retired,
};

// What the gateway's segments say, taken together, or what its operator does.
enum class Finding : std::uint8_t {
  holds_nothing,
  unconfirmed,  // The collector has answered none of its leases since it was away.
  incomplete,   // An answer or a lease is on its way.
  contested,    // A rival has a segment, and may yet give it up.
  outranked,    // A rival keeps a segment before all of this gateway's.
  complete,     // It has every segment that is worth waiting for.
  told_to_leave,
};

Phase next_phase(Phase phase, Finding finding);
std::string_view to_string(Phase phase);
// For the log.
std::string_view describe(Phase phase);

// Follows the collector's answers, and says which phase the gateway is in and which leases it may ask for.
// It does no I/O.
//
// The collector grants each segment by itself, so gateways must not race for them. One that holds nothing
// only asks who has them. Once no rival has any, it claims the first, and whoever gets that claims the rest.
// They can still be split if two gateways reach different relays. The one with the first segment then wins.
class Ownership {
 public:
  // A segment that the collector has not answered for this long no longer holds up the others.
  static constexpr Micros stall_time = 10 * second;
  // How long a successor waits for the segments that are still being handed over.
  static constexpr Micros handover_patience = 600 * second;
  // A gateway that has not run for this long may have been given up on.
  static constexpr Micros freeze_time = 2 * second;

  // After an absence shorter than this, such as a restart in an outage, it serves on if nobody can be asked.
  static constexpr Micros brief_absence = 120 * second;
  // How long it then tries to ask.
  static constexpr Micros asking_time = 2 * second;

  enum class Answer : std::uint8_t {
    none,
    free,
    rival,
    granted,
    presumed,  // The segment's relays do not answer, and there is no sign that the lease has ended.
  };

  struct Title {
    bool is_wanted = false;
    bool is_held = false;  // The spool has a lease that binds, or the heir of one.
    bool is_connected = false;
    bool was_open = false;  // The last answer was that it is free, or this gateway's.
    Answer answer = Answer::none;
    Micros heard_at = 0;                   // When the collector last answered, or the gateway began to ask.
    std::optional<Micros> outdated_since;  // Its grant names a newer campus than the gateway has.

    bool is_silent(Micros now) const { return now - heard_at >= stall_time; }
  };

  // Adds the segment if it is new. These take effect at the next review().
  Title& title(SegmentId segment, Micros now);
  void hear(SegmentId segment, Answer answer, Micros now);
  // A gateway that began to serve with an old campus would refuse the newest sensors' readings.
  void note_campus(SegmentId segment, bool is_outdated, Micros now);
  // A lease came with its last holder's bequest, so the others are on their way.
  void note_bequest(Micros now);
  // Another gateway may have taken over. Only answers to later questions count.
  // `absence` is how long it has not served, if that is the only reason.
  void doubt(Micros now, Micros absence = never);
  // The collector has said by another way whether all the leases still stand.
  void hear_witness(bool leases_stand, Micros now);
  // Call it several times a second, and before anything is acknowledged.
  void note_running(Instant now);
  void leave() { move(Finding::told_to_leave); }
  // A restart has cut short a handover. To take back some segments would split them with the successor.
  void finish_leaving() { phase_ = std::max(phase_, Phase::yielding); }
  void review(Micros now);

  Phase phase() const { return phase_; }
  const std::map<SegmentId, Title>& titles() const { return titles_; }
  bool may_claim(SegmentId segment) const { return claims_all_ || first_claim_ == segment; }
  bool gives_up_leases() const { return phase_ >= Phase::yielding; }
  bool holds_any() const;
  // It holds leases, and since its last doubt the collector has answered none of them.
  bool needs_witness() const;
  // A successor could take only some of the segments now.
  bool is_partly_cut_off(Micros now) const;
  // Inputs are made when the gateway begins to serve, and must go when this number changes. They outlast a
  // doubt, in which they take nothing and make no new connection.
  std::uint64_t term() const { return term_; }
  // What the inputs remember is no longer true.
  void end_term() { ++term_; }
  bool keeps_inputs() const { return phase_ == Phase::serving || phase_ == Phase::confirming; }
  // The uplinks ask anew when this changes.
  std::uint64_t doubts() const { return doubts_; }

 private:
  Finding survey(Micros now);
  std::optional<SegmentId> first_free(Micros now) const;
  void move(Finding finding);

  Phase phase_ = Phase::standby;
  std::map<SegmentId, Title> titles_;
  bool claims_all_ = false;
  std::optional<SegmentId> first_claim_;
  Micros first_claim_since_ = 0;
  bool rival_has_left_ = false;  // Of some segment, so it is not waited for where it is out of reach.
  bool awaits_handover_ = false;
  std::optional<Micros> lost_race_at_;
  std::optional<Micros> contested_since_;
  std::optional<Instant> ran_at_;
  Micros presume_at_ = never;
  std::uint64_t term_ = 0;
  std::uint64_t doubts_ = 0;
};

}  // namespace grove::gateway
