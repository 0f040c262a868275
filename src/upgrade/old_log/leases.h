#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "upgrade/old_log/format_3_claim.h"
#include "upgrade/old_log/former_ids.h"
#include "upgrade/old_log/frontiers.h"
#include "upgrade/old_log/log_entry.h"
#include "upgrade/old_log/roll_call.h"
#include "upgrade/old_log/stints.h"
#include "upgrade/old_log/strays.h"
#include "upgrade/old_log/succession.h"

namespace grove::old {

struct Lease {
  std::uint64_t token = 0;
  std::uint64_t incarnation = 0;
  SegmentId segment = 0;
  SensorSet sensors;
  std::vector<LeaseRun> runs;
  // The lease's sensors move together once they have started, so the first to start shows where it stands.
  SensorId first_starter = 0;
  std::vector<RoundRange> late;  // Rounds that became final without it, or that it lacked when it ended.
  LeaseState state = LeaseState::active;
  Round end_frontier = 0;   // Once it is not active.
  Micros changed_unix = 0;  // When it ended. While it is active, when its Format3Claim was granted, or 0.

  RoundSet reported;          // As in a Grant.
  bool is_end_known = false;  // Its source has asked since it ended for good.
  Stints stints;

  // Its holder acknowledges readings to others, so only a goodbye or the operator ends it.
  bool binding = false;
  Seal seal;
  std::uint64_t supplements = 0;
  Succession succession;
  // The last holder's note, until this one has moved its seal. Once it has ended, its own if nobody took
  // that.
  Bytes inheritance;
  std::vector<Legacy> legacies;  // Likewise until it has moved its seal.
  Legacy left;  // Once it has ended: its note, and those of its ids whose next lease has yet to get that.
  HistoryId history = 0;     // The last in which it was granted, taken up again, or shown to be over.
  bool is_outlived = false;  // The last of those. Its holder knows nothing of the bequest.
  std::uint64_t untouched_since = 0;  // As in a ClaimAnswer.
  bool is_gateways = false;           // Its holder has asked with a Claim, in an entry of format 5 or later.

  bool binds() const { return binding && state == LeaseState::active; }
  // All that it has reported or skipped.
  RoundSet passed(const Frontiers& frontiers) const {
    return state == LeaseState::active ? frontiers.rounds_of(first_starter) : RoundSet({0, end_frontier});
  }
  // A restore has brought it back, and no gateway has said yet whether it still stands.
  bool awaits_holder(const RollCall& roll_call) const { return binds() && history != roll_call.history(); }
  // Those of checkpoint format 1.
  GROVE_FIELDS(token, incarnation, segment, sensors, runs, first_starter, late, state, end_frontier,
               changed_unix)
};

// Who may speak for each sensor, and what became of those who once did.
class Leases {
 public:
  using ByToken = std::map<std::uint64_t, Lease>;

  // What a change of leases reads and moves.
  struct Context {
    const Campus& campus;
    Frontiers& frontiers;
    Strays& strays;
    const RollCall& roll_call;
    Micros unix_time = 0;
    Round present_round = 0;
    std::uint64_t format_version = entry_format_version;
    // A sensor that stands past `credible_until` begins its next lease at `open_from`.
    Round credible_until = no_round;
    Round open_from = 0;
    // For the sensors of a new binding lease: how far their rows may have been published as complete.
    std::map<SensorId, Round> complete_below;
  };

  // Returns the request's lease, unless it was refused.
  const Lease* attach(const AttachSource& request, const Context& context);
  using MayFill = std::function<bool(const Lease&, SensorId, RoundRange)>;
  // False if the supplement is not the lease's next, or reaches outside what the lease may still fill.
  bool take(const Supplement& supplement, Frontiers& frontiers, const MayFill& may_fill);
  // Ends the lease that holds this sensor, if any does.
  void end_holder_of(SensorId sensor, LeaseState reason, const Context& context);
  // Ends the bequeathed leases that nobody will take over.
  void release_unwanted(const Context& context);
  // Ends those that are left to any standby. One that is left to an heir stays, and the heir's token gets a
  // record.
  void end_successions(const Context& context);
  void end_roll_call(const Context& context);
  // Drops the records that no source can need any more.
  void forget_old(const Context& context);

  const ByToken& active() const { return active_; }
  const ByToken& ended() const { return ended_; }
  const Lease* find(std::uint64_t token) const;
  // The active lease that has this sensor, or null. The second gives it only if it is binding.
  const Lease* active_holder_of(SensorId sensor) const;
  const Lease* binder_of(SensorId sensor) const;
  // The same, or the one that has ended, unless it is forgotten.
  const Lease* last_holder_of(SensorId sensor) const {
    return was_ever_leased(sensor) ? find(holder_[sensor]) : nullptr;
  }
  // The tokens of the active leases that have any of these sensors.
  std::set<std::uint64_t> holders_of(const SensorSet& sensors) const;
  bool knows_a_gateway() const;
  // Those that have left a note for some sensors, and ended less than `span` before or after that time.
  std::vector<const Lease*> with_legacies_around(Micros unix_time, Micros span) const;
  // The first round that a supplement may still reach, or no_round.
  Round lowest_trailing_seal() const { return trailing_seals_.empty() ? no_round : *trailing_seals_.begin(); }
  bool was_ever_leased(SensorId sensor) const { return sensor < holder_.size() && holder_[sensor] != 0; }
  // The end of the last round that its leases have reported or skipped.
  Round spoken_end(SensorId sensor, const Frontiers& frontiers) const;

  const std::vector<std::uint64_t>& last_holders() const { return holder_; }
  std::uint64_t last_incarnation() const { return last_incarnation_; }

  void load(ByteReader& in, const Frontiers& frontiers, std::uint64_t format_version);

 private:
  Lease* find(std::uint64_t token) { return const_cast<Lease*>(std::as_const(*this).find(token)); }
  void set_seal(Lease& lease, Seal seal);
  void release(Lease& lease, const Context& context);
  Bytes take_last_word(const AttachSource& request);
  // Call it before the lease ends.
  void keep_legacy(Lease& lease, bool has_successor, const Context& context);
  // Call these two once the predecessors have ended, and before the sensors are claimed.
  Round first_round_left_to(const SensorSet& sensors, const Campus& campus) const;
  std::vector<Legacy> take_legacies(const AttachSource& request, ByteView inheritance,
                                    const Context& context);
  std::uint64_t rival_of(const AttachSource& request) const;
  const Lease* answer(const AttachSource& request, const Context& context);
  bool awaits_roll_call(const AttachSource& request, const Context& context) const;

  // These are in leases_claims.cpp.
  void end_outlived(const AttachSource& request, const Claim& claim, const Context& context);
  std::set<std::uint64_t> predecessors_of(const AttachSource& request) const;
  std::optional<LeaseState> line_up(const AttachSource& request, const Context& context);
  bool must_wait(const AttachSource& request, const Campus& campus, const RollCall& roll_call) const;
  bool is_bound_under_former_id(const AttachSource& request, const Campus& campus) const;
  std::uint64_t untouched_since(const AttachSource& request, const Context& context) const;
  std::set<SensorId> superseded_among(const SensorSet& sensors, const Campus& campus) const;

  // These are in leases_format_3.cpp.
  bool is_outlived(const Lease& lease, const Format3Claim& claim) const;
  bool has_former_lease(const AttachSource& request, const Format3Claim& claim) const;
  std::set<std::uint64_t> predecessors_of(const AttachSource& request, const Format3Claim& claim,
                                          const Campus& campus) const;
  std::optional<LeaseState> line_up(const AttachSource& request, const Format3Claim& claim,
                                    const Context& context);
  bool must_wait(const AttachSource& request, const Format3Claim& claim, const Campus& campus) const;
  bool may_wait_for(SegmentId waiter, SegmentId awaited, const Campus& campus) const;

  void start_after_former_ids(const AttachSource& request, const std::set<SensorId>& continued,
                              const Context& context);
  bool has_gone_on_since(SensorId former, SensorId sensor) const;
  void take_from_later_ids(const AttachSource& request, const Context& context);
  void bar(const AttachSource& request, LeaseState reason, const Context& context);
  void withdraw(const AttachSource& request, const Context& context);
  void leave_line(const AttachSource& request, std::uint64_t heir, const Context& context);
  void say_goodbye(Lease& lease, const Bequest& bequest, const Context& context);
  Lease& take_over(const AttachSource& request, const Context& context);
  // A gateway may have acknowledged readings for the `continued` sensors already, so those are not brought
  // back.
  Lease& claim(const AttachSource& request, const Context& context, const std::set<SensorId>& continued = {});
  void begin_stint(Lease& lease, RunId run, Frontiers& frontiers);
  void resume(Lease& lease, const Context& context);
  void end(Lease& lease, LeaseState reason, const Context& context);

  // Leases move between these by node, so references to them stay valid.
  ByToken active_;
  ByToken ended_;
  std::vector<std::uint64_t> holder_;    // By sensor: the token that last claimed it.
  std::multiset<Round> trailing_seals_;  // Of the active leases.
  // The end and the token of each lease whose `left` has sensors, and of some others. Not stored.
  std::set<std::pair<Micros, std::uint64_t>> with_legacies_;
  std::uint64_t last_incarnation_ = 0;
};

}  // namespace grove::old
