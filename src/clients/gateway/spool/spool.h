#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "clients/gateway/spool/parked_readings.h"
#include "clients/gateway/spool/service_record.h"
#include "clients/gateway/spool/spooled_lease.h"

namespace grove {
struct Campus;
}

namespace grove::gateway {

// What an input needs to remember along with a batch. The spool does not look into it.
struct InputNote {
  std::string input;
  bool replaces = false;  // The input's earlier notes are dropped.
  Bytes bytes;
};

// All that a gateway remembers across a restart: a lease for each segment, and its inputs' notes. Each change
// goes into a log, which the owner takes to the disk. It writes nothing itself, and is not thread-safe.
class Spool {
 public:
  static constexpr std::size_t usual_slack_bytes = std::size_t{8} << 20;
  // The changes that no sender waits for wait this long, to share a write.
  static constexpr Micros write_delay = 2 * millisecond;

  // Resumes what the disk holds, and keeps the reference. Throws UserError if that does not suit the campus.
  // A checkpoint comes once the log has outgrown a few times the last snapshot by `slack_bytes`, or once the
  // filled cells read into memory have outgrown that snapshot by as much.
  Spool(SpoolDisk& disk, const Campus& campus, std::size_t slack_bytes);

  const std::map<SegmentId, SpooledLease>& leases() const { return leases_; }
  // Of the segments that have had a lease, and have none now.
  const std::map<SegmentId, Pedigree>& pedigrees() const { return pedigrees_; }
  // Rises whenever a lease is opened or closed, or gets other terms.
  std::uint64_t terms_version() const { return terms_version_; }
  struct TermsSummary {
    SensorId ids_end = 0;  // Past the highest sensor that it may have readings of.
    bool one_was_sure = false;
  };
  const TermsSummary& terms_summary() const;
  // Null if there is none. Valid until close().
  SpooledLease* find(SegmentId segment);
  // With the reports of held values that have yet to count, and the parked readings.
  std::size_t reading_count() const { return reading_count_; }
  // Roughly, what those take in memory.
  std::size_t size_bytes() const {
    return row_bytes_ + (reading_count_ - row_count_) * SpooledLease::unpacked_bytes;
  }
  std::size_t parked_bytes() const { return parked_.size() * SpooledLease::unpacked_bytes; }
  std::uint64_t undelivered_count() const { return undelivered_count_; }  // Since the start.
  std::vector<Bytes> notes(const std::string& input) const;
  const std::map<std::string, std::vector<Bytes>>& all_notes() const { return notes_; }
  const ServiceRecord& services() const { return services_; }
  // When the log began that the gateway last heard from.
  std::optional<Micros> founding() const { return founding_; }
  const ParkedReadings& parked() const { return parked_; }
  // Of the latest MQTT deliveries, as format 1 knew them. The first note drops them.
  const std::vector<std::uint64_t>& receipts() const { return receipts_; }

  // Opens the segment's lease, changes its terms, or replaces one that holds no readings but deferred ones.
  SpooledLease& set_terms(const LeaseTerms& terms);
  // With `gives_up_rows`, the readings that have been placed become undelivered ones.
  void close(SegmentId segment, bool gives_up_rows = false);
  // Replaces a lost lease with a stranded one of the same sensors and clock, which keeps only its rows.
  SpooledLease& strand(SpooledLease& lost, const LeaseTerms& terms);
  // The log has them until the lease closes, or has terms that are not stranded.
  RowStore take_lost_rows(SpooledLease& lease);
  // False if the cell is filled.
  bool add(SpooledLease& lease, const HeldReading& reading);
  // The same for steps, or no_reading, in the rounds from `first` on. It stops at a filled cell.
  bool add_run(SpooledLease& lease, std::uint32_t position, Round first,
               std::span<const std::uint64_t> steps);
  // Chooses the rows of what was added. Any other change of the lease, or a write, does so too. Only with
  // `ended`, the first round that has not ended, do the readings count toward the senders' habits.
  void place(SpooledLease& lease, std::optional<Round> ended = std::nullopt);
  void place_all(std::optional<Round> ended = std::nullopt);
  void add_cells(SpooledLease& lease, std::uint64_t page, const Bytes& cells);
  // Chooses again how the late readings travel whose rows have yet to be passed.
  void place_late_anew(SpooledLease& lease);
  void advance(SpooledLease& lease, const LeaseProgress& progress);
  // For a lease that has just inherited the held values of one with these sensors.
  void inherit_history(SpooledLease& lease, DeliveryHistory history, std::span<const SensorId> sensors);
  void defer(SpooledLease& lease, const Deferred& item);
  std::vector<Deferred> take_deferred(SpooledLease& lease);
  // Goes back to where a restored collector stands: its count of supplements, the rounds that it has answered
  // and closed, and as `passed_below` the end of its readings. Returns the supplements that it can no longer
  // take.
  std::vector<HeldReading> rewind(SpooledLease& lease, const LeaseProgress& collector,
                                  const std::optional<UndoneCells>& undone = {});
  void add_undelivered(const Undelivered& reading);
  void add_undelivered(RowStore rows, const std::vector<SensorId>& sensors, RoundClock clock);
  void add_note(const InputNote& note);
  void drop_notes();
  void set_services(const ServiceRecord& record);
  void set_founding(Micros founded_unix);
  void park(const Deferred& item);
  std::vector<Deferred> take_parked(SensorId sensor);

  // How many writes must have ended for all changes so far to be durable. Answers alone are not worth a
  // write, since a restart hears them again.
  std::uint64_t writes_needed() const { return writes_begun_ + (needs_write_ ? 1 : 0); }
  std::uint64_t writes_ended() const { return writes_ended_; }
  // Makes the next write needed if there is anything to store at all.
  void flush() { needs_write_ |= !changes_.empty(); }
  // One write at a time. Changes may go on meanwhile.
  SpoolWrite begin_write();
  // Returns the segments whose leases the write changed.
  std::vector<SegmentId> end_write();

 private:
  friend class SpooledHolds;

  // Consecutive readings of one lease and round name these once.
  struct Place {
    SegmentId segment = 0;
    Round round = no_round;
    bool is_repeat = false;
    Amendment amendment = Amendment::none;

    bool operator==(const Place&) const = default;
    GROVE_FIELDS(segment, round, is_repeat, amendment)
  };

  static void log_reading(Bytes& log, Place& last, SegmentId segment, const HeldReading& reading);
  class Recount;

  void gather(SpooledLease& lease, const HeldReading& reading);
  void note_delivered(SpooledLease& lease, const LeaseProgress& progress) const;
  void add_supplement(SpooledLease& lease, const HeldReading& reading);
  std::vector<HeldReading> unshift(SpooledLease& lease);
  void note_arrivals(SpooledLease& lease, std::size_t count);
  void replay_strips(unsigned format, ByteReader& in);
  void replay(unsigned format, ByteView record);
  void migrate(const std::vector<Bytes>& records, const Campus& campus);
  SpooledLease& stored_lease(SegmentId segment);
  void note_changed(SpooledLease& lease) {
    needs_write_ = true;
    if (!std::exchange(lease.changed_, true)) changed_.push_back(lease.terms_.segment);
  }
  bool is_checkpoint_due() const;
  Checkpoint make_checkpoint();

  SpoolDisk& disk_;
  std::size_t slack_bytes_;
  std::map<SegmentId, SpooledLease> leases_;
  std::map<SegmentId, Pedigree> pedigrees_;
  std::size_t reading_count_ = 0;
  std::size_t row_count_ = 0;  // Of those, the ones that are packed in rows.
  std::size_t row_bytes_ = 0;
  std::vector<SegmentId> unplaced_;
  std::vector<SegmentId> changed_;  // These two may also name leases that have gone.
  std::vector<SegmentId> being_written_;
  std::uint64_t terms_version_ = 0;
  mutable std::optional<TermsSummary> terms_summary_;  // Until any terms change.
  std::map<std::string, std::vector<Bytes>> notes_;
  std::vector<std::uint64_t> receipts_;
  ServiceRecord services_;
  std::optional<Micros> founding_;
  ParkedReadings parked_;

  Bytes changes_;
  Place last_place_;
  UndeliveredReadings undelivered_;
  std::uint64_t undelivered_count_ = 0;
  bool is_replaying_ = true;
  bool needs_write_ = false;
  bool has_snapshot_ = false;  // In the present format, so that changes can follow it.
  std::size_t snapshot_bytes_ = 0;
  std::size_t logged_bytes_ = 0;
  std::size_t opened_bytes_ = 0;
  std::uint64_t writes_begun_ = 0;
  std::uint64_t writes_ended_ = 0;
};

}  // namespace grove::gateway
