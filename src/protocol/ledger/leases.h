#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "protocol/ledger/lease_table.h"
#include "protocol/ledger/log_entry.h"
#include "protocol/ledger/namesakes.h"
#include "protocol/ledger/strays.h"
#include "protocol/seats/reports.h"

namespace grove {

// Who may speak for each sensor, and what became of those who once did. The SeatBook decides which leases
// gateways get.
class Leases {
 public:
  using ByToken = LeaseTable::ByToken;

  // What a change of leases reads and moves.
  struct Context {
    const Campus& campus;
    const Namesakes& namesakes;
    Frontiers& frontiers;
    Strays& strays;
    Micros unix_time = 0;
    Round present_round = 0;
    // A sensor that stands past `credible_until` begins its next lease at `open_from`.
    Round credible_until = no_round;
    Round open_from = 0;
    std::span<const Round> version_starts;
    bool goes_by_clock = false;
  };

  // For a source that is no gateway. `is_seated` says that a gateway has one of its sensors.
  Grant attach(const AttachSource& request, bool is_seated, const Context& context);
  // False if the supplement is not the lease's next, or reaches outside what the lease may still fill.
  bool take(const Supplement& supplement, Frontiers& frontiers);
  // Ends the lease that holds this sensor, unless that is a gateway's.
  void end_holder_of(SensorId sensor, LeaseState reason, const Context& context);
  // Drops the records that no source can need any more.
  void forget_old(const Context& context);

  // These are in former_ids.cpp. The id that this one has replaced, if it may take that one's open rounds:
  // they have one metric, and no binding lease has gone on under it.
  std::optional<SensorId> predecessor_of(SensorId sensor, const Campus& campus,
                                         const Namesakes& namesakes) const;
  // Those of its predecessors, for the rounds from `first` on.
  std::vector<FormerSeries> former_series_of(SensorId sensor, Round first, const Campus& campus,
                                             const Namesakes& namesakes,
                                             std::span<const Round> version_starts) const;

  // These are for the SeatBook, and are in seated_leases.cpp.
  // Takes this id from any ordinary source. Returns the first round that it has left free.
  Round take_from_sender(SensorId sensor, const Context& context);
  // The same. Returns the seat that a gateway could have, after all of the sensor's ids.
  Seat make_way(SensorId sensor, const Context& context);
  const Lease& seat(const SeatedLease& terms, JournalId journal, SegmentId segment, const Context& context);
  void set_ends(const SeatedLease& terms);
  void set_seats(std::uint64_t token, Seats seats) { table_.edit(token)->seating->seats = std::move(seats); }
  // A retired one goes on from where it stood.
  const Lease& reopen(const SeatedLease& terms);
  // It gets the track of its sensors if it has rows left, so no earlier lease of theirs may have any.
  Grant attach_seated(const Attach& attach, const Context& context);
  void unseat(std::uint64_t token, LeaseState reason, const Context& context);

  // These are for the leases of an earlier release's gateways, and are in converted_leases.cpp.
  bool awaits_seats(const SeatedLease& terms, SegmentId segment) const;
  // It goes on from the rows and supplements that the log has.
  const Lease& seat_converted(SeatedLease terms, JournalId journal, const Context& context);
  // The same two for one that has been ended while its journal was retired.
  bool has_ended_unseated(const SeatedLease& terms, SegmentId segment, const Frontiers& frontiers) const;
  const Lease& seat_ended(const SeatedLease& terms, JournalId journal, const Context& context);
  // A journal has these sensors under another lease, so no journal will show those leases' tokens.
  void end_converted_predecessors(const SeatedLease& terms, SegmentId segment, const Context& context);
  // Whether the gateway of such a lease has not been heard since a restore. It may have had any sensor since.
  bool awaits_converted_gateway(HistoryId history) const;
  // The first round that an old lease has left open, unless another source has had the sensor since.
  std::optional<Round> reopen_old_rounds(SensorId sensor, const Context& context) const;
  // The converter adds a record of each old lease to the ended ones, and it is never forgotten.
  static bool is_record(const Lease& lease);
  // Those that had any of these sensors, each with the sensors that it had under whichever id.
  std::vector<OldLease> old_leases_of(const SensorSet& sensors, const Campus& campus,
                                      const Namesakes& namesakes) const;

  const LeaseTable& table() const { return table_; }
  // As in the LeaseTable.
  const ByToken& active() const { return table_.active(); }
  const ByToken& off_track() const { return table_.off_track(); }
  const ByToken& ended() const { return table_.ended(); }
  const Lease* find(std::uint64_t token) const { return table_.find(token); }
  // The lease that has this sensor's track, or null. The second gives it only if it is binding.
  const Lease* active_holder_of(SensorId sensor) const;
  const Lease* binder_of(SensorId sensor) const;
  // The same, or the one that had it last, unless it is forgotten.
  const Lease* last_holder_of(SensorId sensor) const { return table_.at(table_.holder_of(sensor)); }
  // Calls visit(SensorRange, const Lease*) for runs of these sensors that have the same last holder.
  template <class Visit>
  void for_each_holding(const SensorSet& sensors, Visit visit) const {
    for (auto [first, end] : sensors.ranges()) {
      while (first < end) {
        const SensorRange run{first, table_.end_of_holding(first, end)};
        visit(run, last_holder_of(first));
        first = run.end;
      }
    }
  }
  // Whether a binding source that is no gateway has the sensor, under any of its ids.
  bool is_bound_by_sender(SensorId sensor, const Namesakes& namesakes) const;
  bool knows_binding_lease() const;
  // The tokens of the leases that have any of these sensors' tracks.
  std::set<std::uint64_t> holders_of(const SensorSet& sensors) const;
  // Those that the request of a source that is no gateway would end, or take up from where the log stands.
  std::set<std::uint64_t> disturbed_by(const AttachSource& request, const Campus& campus,
                                       const Namesakes& namesakes) const;
  // The first round that a supplement of a lease with a track may still reach, or no_round.
  Round lowest_trailing_seal() const {
    return trailing_seals_.empty() ? no_round : trailing_seals_.begin()->first;
  }
  bool was_ever_leased(SensorId sensor) const { return table_.holder_of(sensor) != LeaseTable::nobody; }
  // The end of the last round that its leases have reported or skipped.
  Round spoken_end(SensorId sensor, const Frontiers& frontiers) const;

  void save(ByteWriter& out) const;
  void load(ByteReader& in, const Frontiers& frontiers);

 private:
  void set_seal(Lease& lease, Seal seal);
  // Call these for a lease that has a track: after its seal is set, and before it changes.
  void count_seal(Seal seal);
  void uncount_seal(Seal seal);
  bool any_bound(const SensorSet& sensors, const Namesakes& namesakes) const;
  void start_after_namesakes(SensorId sensor, const Context& context);
  void bar(const AttachSource& request, LeaseState reason, const Context& context);
  Lease& claim(const AttachSource& request, const Context& context);
  void go_on(Lease& lease, const AttachSource& request, const Context& context);
  void begin_stint(Lease& lease, RunId run, Frontiers& frontiers);
  void resume(Lease& lease, const Context& context);
  // With `may_return`, its sensors stay expected after a goodbye.
  void end(Lease& lease, LeaseState reason, const Context& context, bool may_return = false);
  void take_track(Lease& lease, const Context& context);
  void leave_track(Lease& lease, Frontiers& frontiers);

  LeaseTable table_;
  std::map<Round, std::size_t> trailing_seals_;  // How many active leases have each.
  std::uint64_t last_incarnation_ = 0;
};

// Whether these are sensors of the segment, and mean what their source takes them for.
bool are_of_segment(const SensorSet& sensors, std::uint64_t digest, SegmentId segment, const Campus& campus);
LeaseRun run_of(SensorId sensor, const Seat& seat, const Campus& campus);
// If the sensor has no lease and has leapt too far ahead, it will speak from the present again.
void bring_back_if_astray(SensorId sensor, const Leases::Context& context);

}  // namespace grove
