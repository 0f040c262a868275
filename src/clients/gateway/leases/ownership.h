#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "clients/gateway/leases/sealer.h"
#include "protocol/brief_absence.h"
#include "protocol/tuning.h"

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
  outranked,    // A rival keeps a segment before all of this gateway's, and claims one of those.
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
// A rival that claims none of this gateway's segments wins nothing, since nobody would serve them. A rival
// that has taken a segment from this gateway is its successor, and wins whatever a restore has brought back.
class Ownership {
 public:
  // A segment that the collector has not answered for this long no longer holds up the others.
  static constexpr Micros stall_time = 10 * second;
  // How long a successor waits for the segments that are still being handed over.
  static constexpr Micros handover_patience = 600 * second;
  // A gateway that has not run for this long may have been given up on.
  static constexpr Micros freeze_time = 2 * second;

  // How long it tries to ask after a brief absence, before it serves on.
  static constexpr Micros asking_time = 2 * second;

  // A lease that is in reach hears from the collector more often than this.
  static constexpr Micros answer_gap = enquiry_gap + second;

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
    bool has_route = false;     // Its relay has a way to the collector.
    bool is_contested = false;  // A rival claims it.
    bool was_taken = false;     // Its lease was ended against the gateway's will, a short while ago.
    // By the last answer to its request. A predecessor has left it open rounds and held values, which end
    // if it withdraws.
    bool has_bequest = false;
    Answer answer = Answer::none;
    std::uint64_t rival = 0;               // With that answer, the incarnation of its lease.
    Micros heard_at = 0;                   // When the collector last answered, or the gateway began to ask.
    std::optional<Micros> outdated_since;  // Its grant names a newer campus than the gateway has.

    bool is_silent(Micros now) const { return now - heard_at >= stall_time; }
    bool is_in_reach(Micros now) const {
      return has_route && answer == Answer::granted && now - heard_at < answer_gap;
    }
  };

  // Adds the segment if it is new. These take effect at the next review().
  Title& title(SegmentId segment, Micros now);
  void hear(SegmentId segment, Answer answer, Micros now);
  // A gateway that began to serve with an old campus would refuse the newest sensors' readings.
  void note_campus(SegmentId segment, bool is_outdated, Micros now);
  // The incarnations, in order, of the leases that a predecessor is giving up. It has left the brokers.
  void set_leaving(std::vector<std::uint64_t> leases) { leaving_ = std::move(leases); }
  // Another gateway may have taken over. Only answers to later questions count.
  // `absence` is how long it has not served, if that is the only reason.
  void doubt(Micros now, Micros absence = never);
  // The collector has said by another way that it has all the leases but those of these segments.
  // That ends no doubt unless it `confirms_clock`.
  void hear_witness(const std::set<SegmentId>& ended, Micros now, bool confirms_clock = true);
  // The collector has answered in this segment, but cannot say yet whether the leases stand.
  void stop_presuming(SegmentId segment, Micros now);
  // Call it several times a second, and before anything is acknowledged.
  void note_running(Instant now);
  void leave() { enter(next_phase(phase_, Finding::told_to_leave)); }
  // The collector has recalled a lease, or a restart has cut short a handover. To keep some segments would
  // split them with the successor.
  void finish_leaving() { enter(std::max(phase_, Phase::yielding)); }
  void review(Micros now);

  Phase phase() const { return phase_; }
  const std::map<SegmentId, Title>& titles() const { return titles_; }
  bool may_claim(SegmentId segment) const;
  bool gives_up_leases() const { return phase_ >= Phase::yielding; }
  // It is in charge, or has been without an absence since.
  bool is_sure() const { return phase_ == Phase::taking_over || (phase_ != Phase::standby && !was_away_); }
  bool holds_any() const;
  // It holds some segments, and a rival has another. Only fresh grants tell whether it must yield.
  bool is_split() const { return contested_since_.has_value(); }
  // A rival has kept the segment for longer than any handover takes.
  bool is_lost(SegmentId segment) const;
  // Some segment has yet to be granted, or is disowned.
  bool lacks_segments() const;
  // It holds a lease whose end it would not hear of through the relays.
  bool needs_witness(Micros now) const;
  // Nobody is in reach to say that it has not been retired.
  bool may_be_retired(Micros now) const;
  // By the witness, the segment's lease has ended. What is taken for it would count nowhere.
  bool is_disowned(SegmentId segment) const { return !disowned_.empty() && disowned_.contains(segment); }
  // Each segment has answered since then, and no handover to this gateway has begun in any.
  bool may_withdraw(Micros asked_at) const;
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
  bool is_leaving(const Title& title) const { return std::ranges::binary_search(leaving_, title.rival); }
  Finding survey(Micros now);
  std::optional<SegmentId> first_free(Micros now) const;
  void enter(Phase phase);

  Phase phase_ = Phase::standby;
  std::map<SegmentId, Title> titles_;
  bool claims_all_ = false;
  bool was_away_ = true;  // Since it last served.
  std::optional<SegmentId> first_claim_;
  Micros first_claim_since_ = 0;
  bool rival_has_left_ = false;  // Of some segment, so it is not waited for where it is out of reach.
  bool rival_stays_ = false;
  std::vector<std::uint64_t> leaving_;
  std::optional<Micros> handover_since_;
  std::optional<Micros> contested_since_;
  std::optional<Instant> ran_at_;
  Micros presume_at_ = never;
  std::set<SegmentId> disowned_;
  std::optional<Micros> witnessed_at_;
  std::uint64_t term_ = 0;
  std::uint64_t doubts_ = 0;
};

}  // namespace grove::gateway
