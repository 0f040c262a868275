#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>
#include <set>

#include "base/round_clock.h"
#include "gateway/spool/held_sensor.h"
#include "gateway/spool/spooled_lease.h"
#include "gateway/spool/undelivered.h"

namespace grove::gateway {

// What an input needs to remember along with a batch. The spool does not look into it.
struct InputNote {
  std::string input;
  bool replaces = false;  // The input's earlier notes are dropped.
  Bytes bytes;
};

// Which of a lease's cargo has gone to `undelivered.csv`.
struct GivenUp {
  std::uint64_t token = 0;
  CargoMark from;
  Round rows_end = 0;

  GROVE_FIELDS(token, from, rows_end)
};

// The first id that a sensor had. It stays through all edits.
using SensorNumber = SensorId;

// A gateway's whole state, as a fold of its journal. Each call that changes it also logs the change, for the
// owner to commit. It writes nothing itself, and is not thread-safe.
class Spool {
 public:
  // The log that its leases are of.
  struct Collector {
    Micros founded_unix = 0;
    RoundClock clock;

    GROVE_FIELDS(founded_unix, clock)
  };
  // Its part in one segment.
  struct Account {
    std::uint64_t serial = 0;  // As in a SeatReport.
    std::uint64_t durable_serial = 0;
    SensorSet wanted;
    std::list<SpooledLease> leases;  // In order.
  };
  struct SeatRef {
    SpooledLease* lease = nullptr;
    std::uint32_t position = 0;

    const Seat& seat() const { return lease->seats()[position]; }
    SensorId id() const { return lease->sensors()[position]; }
  };

  // Null until it is set.
  const std::shared_ptr<const Campus>& campus() const { return campus_; }
  const std::optional<Collector>& collector() const { return collector_; }
  const std::map<SegmentId, Account>& accounts() const { return accounts_; }
  // Those that are valid until forget(). Null if there is none.
  std::list<SpooledLease>& leases_in(SegmentId segment) { return accounts_.at(segment).leases; }
  SpooledLease* find(std::uint64_t token) const;
  // Calls visit(const SpooledLease&).
  template <class Visit>
  void for_each_lease(Visit visit) const {
    for (const auto& [segment, account] : accounts_) std::ranges::for_each(account.leases, std::ref(visit));
  }
  SensorNumber number_of(SensorId sensor) const { return numbers_[sensor]; }
  // Those of leases that are not closed, oldest first. Only the last can be open.
  std::span<const SeatRef> seats_of(SensorNumber sensor) const { return seats_[sensor]; }
  // The one that a reading of this round goes to. Null if there is none.
  const SeatRef* seat_for(SensorNumber sensor, Round round) const;
  const std::map<SensorNumber, HeldSensor>& holds() const { return holds_; }
  std::vector<Bytes> notes(const std::string& input) const;
  const std::map<std::string, std::vector<Bytes>>& all_notes() const { return notes_; }
  // Those that await their verdicts, and roughly what all that is undelivered takes in memory.
  std::size_t reading_count() const { return reading_count_ + waiting_reports_; }
  std::size_t size_bytes() const { return size_bytes_ + waiting_reports_ * report_bytes; }

  // It must have the ids of all leases.
  void set_campus(std::shared_ptr<const Campus> campus);
  void set_collector(const Collector& collector);
  void set_wanted(SegmentId segment, const SensorSet& sensors);
  // Opens the lease with this token, or changes it. Readings in rows past its last become additions.
  SpooledLease& set_terms(const LeaseTerms& terms);
  void forget(SpooledLease& lease);
  // False if the cell is filled. It must be among the sensor's open rounds.
  bool add(SeatRef seat, Round round, std::uint64_t steps);
  // The same for the rounds from `first` on, which may have no_reading. If it is false, nothing has changed.
  bool add_run(SeatRef seat, Round first, std::span<const std::uint64_t> steps);
  // Takes a reading of each of these sensors in each of these rounds, one sensor after another. The rounds
  // must be open to all of the lease's sensors, and the cells must be empty.
  void add_sheet(SpooledLease& lease, RoundRange rounds, std::span<const std::uint32_t> positions,
                 std::span<const std::uint64_t> steps);
  // For a repeat or a receipt.
  void add(SpooledLease& lease, const Addition& addition);
  // The cell has a reading that travels as a repeat.
  void fill(SeatRef seat, Round round);
  // The repeats before this round can change no more, so they count as filled cells.
  void settle_early(SeatRef seat, Round below);
  // Chooses the rows of what was added. Any other change of the lease, or a write, does so too. Only with
  // `ended`, the first round that has not ended, do the readings count toward the senders' habits.
  void place(SpooledLease& lease, std::optional<Round> ended = std::nullopt);
  void place_all(std::optional<Round> ended = std::nullopt);
  void advance(SpooledLease& lease, const LeaseProgress& progress);
  // Its cargo goes to the next write's `undelivered`. A note has a GivenUp.
  void give_up_cargo(SpooledLease& lease);
  static constexpr const char* given_up_key = "given up";
  bool has_undelivered() const { return undelivered_.size() > 0; }
  // The collector has refused it. It goes to the next write's `undelivered`, and to its changes.
  void add_refused(const Undelivered& reading);
  bool has_refusals() const { return has_refusals_; }
  void add_undelivered(const SpooledLease& lease, RowStore rows, std::span<const Addition> additions);
  HoldTimeline::Outcome hold(SensorNumber sensor, const HeldSensor::Event& event);
  void add_note(const InputNote& note);
  // For the converter. These two log nothing, so the journal must begin with a snapshot.
  static void begin_with(SpooledLease& lease, FilledCells cells, std::uint64_t first_addition) {
    std::tie(lease.filled_, lease.additions_end_) = std::pair(std::move(cells), first_addition);
  }
  void begin_with(SensorNumber sensor, HeldSensor held) { holds_[sensor] = std::move(held); }
  // The end of the rounds that a converted lease had reached, or 0. These are in old_rounds.cpp.
  Round old_rounds_end(const SpooledLease& lease) const;
  void set_old_rounds_end(const SpooledLease& lease, Round end);

  // The rest is in spool_log.cpp. One write at a time is under way.
  struct Write {
    UndeliveredReadings undelivered;  // Keep them first.
    Bytes changes;
  };
  Write begin_write();
  // It is committed. Returns the segments that it changed, in order.
  std::vector<SegmentId> end_write();
  // All changes so far are committed once this many writes have ended.
  std::uint64_t writes_needed() const { return writes_begun_ + (needs_write_ ? 1 : 0); }
  std::uint64_t writes_begun() const { return writes_begun_; }
  std::uint64_t writes_ended() const { return writes_ended_; }
  // Some changes are not worth a write of their own, unless this is called.
  void flush() { needs_write_ |= !changes_.empty() || !changed_.empty(); }

  // Frees what it can of the cells' memory.
  void tidy();
  // All but the cargo. Call it just after begin_write().
  void save(ByteWriter& out) const;
  // These two are for a new spool, and throw MalformedInput. Its leases then lack their cargo.
  void load(ByteReader& in);
  void replay(ByteView changes);
  bool lacks_cargo() const { return !lacking_.empty(); }
  // They have had none since then, and so lack even the rows that they have yet to pass. They can take
  // readings, but their terms must not change.
  bool has_unread_backlog() const { return has_unread_backlog_; }
  CargoReader cargo_reader() const;
  // The reader must have had every change so far, so call it just after begin_write().
  void take_cargo(CargoReader reader);

 private:
  static constexpr std::size_t report_bytes = 160;

  template <class... Fields>
  void log(Change kind, const Fields&... fields) {
    if (is_replaying_) return;
    write_change(changes_, kind, fields...);
    needs_write_ = true;
  }
  void list_seats(SpooledLease& lease);
  void unlist_seats(SpooledLease& lease);
  void note_changed(SpooledLease& lease);
  void expect_arrivals(SpooledLease& lease);
  void recount(SpooledLease& lease);
  static void amend(SeatRef seat, RoundRange rounds, std::uint64_t steps);
  static void reopen(SeatRef seat, const RoundSet& rounds, RepeatRuns repeats);
  void log_cargo(SpooledLease& lease);
  void replay(Change kind, ByteReader& in);
  void replay(Change kind, SpooledLease& lease, ByteReader& in);
  SpooledLease& replay_terms(ByteReader& in);
  void end_replay();

  std::shared_ptr<const Campus> campus_;
  std::optional<Collector> collector_;
  std::map<SegmentId, Account> accounts_;
  std::map<SensorNumber, HeldSensor> holds_;
  std::map<std::string, std::vector<Bytes>> notes_;

  absl::flat_hash_map<std::uint64_t, SpooledLease*> by_token_;
  IdTable<SensorNumber> numbers_;
  IdTable<std::vector<SeatRef>> seats_;  // By number.
  std::set<std::uint64_t> lacking_;      // The tokens of the leases that lack cargo.
  std::size_t reading_count_ = 0;
  std::size_t size_bytes_ = 0;
  std::size_t waiting_reports_ = 0;

  Arrivals::Spares spares_;
  Bytes changes_;
  UndeliveredReadings undelivered_;
  std::vector<std::uint64_t> unplaced_;  // Tokens, like the next.
  std::vector<std::uint64_t> changed_;
  std::set<SegmentId> changed_accounts_;
  std::vector<std::pair<std::uint64_t, SpooledLease::Durable>> leases_being_written_;
  std::vector<std::pair<SegmentId, std::uint64_t>> serials_being_written_;
  bool has_unread_backlog_ = false;
  bool has_refusals_ = false;
  bool is_replaying_ = false;
  bool needs_write_ = false;
  std::uint64_t writes_begun_ = 0;
  std::uint64_t writes_ended_ = 0;
};

}  // namespace grove::gateway
