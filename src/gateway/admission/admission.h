#pragma once

#include <set>
#include <span>

#include "gateway/admission/awaited_writers.h"
#include "gateway/admission/hold_ways.h"
#include "gateway/admission/input_notes.h"
#include "gateway/admission/recent_readings.h"
#include "gateway/admission/seat_keeper.h"
#include "gateway/admission/unanswered_writes.h"
#include "gateway/admission/waiting_readings.h"
#include "gateway/payloads/sensor_runs.h"

namespace grove::gateway {

struct IntakeSettings {
  std::size_t max_spooled_readings = std::numeric_limits<std::size_t>::max();
  std::size_t max_spooled_bytes = std::size_t{512} << 20;
  Micros lateness = 300 * second;
  Micros max_ahead = 60 * second;
  Reported reported = Reported::all;
  std::vector<std::string> sessions;  // The names of its sessions at brokers.
};

struct Refusals {
  std::uint64_t count = 0;  // Proven retries are left out.
  std::string first;
  std::vector<std::size_t> offers;  // Their places in the batch.
  std::uint64_t kept_count = 0;     // Of those, the ones that may yet count. Their verdicts come later.
  // The places of those, and of a broker's readings that await a seat, or may lose all rounds to a newer one.
  std::vector<std::size_t> undecided;
};

enum class Sender : std::uint8_t {
  hears_refusals,
  broker,  // It drops what is refused without a word to the publisher, and keeps what is not read.
};

// Decides which readings a primary accepts. It does no I/O and is not thread-safe.
//
// An accepted reading cannot be refused later, because it goes into an empty cell of one of the journal's
// seats, at or after the seal. No other source can fill that cell, and its round waits for the seal.
class Admission {
 public:
  // How long senders wait for a seat, or for room in a segment that gets no answers.
  static constexpr Micros stall_time = 10 * second;
  // With more readings that await seats, messages stay with their brokers. Each snapshot holds them all.
  static constexpr std::size_t max_waiting = 250'000;

  // Keeps the report. `term` tells it from this process's earlier ones. Serves no sensor until serve().
  Admission(IntakeSettings settings, Spool spool, VerdictReport& report, std::uint64_t term, Instant now);
  Admission(const Admission&) = delete;

  // Moves to these sensors, in increasing order, of this campus. It must have the ids of all leases.
  void serve(const std::shared_ptr<const Campus>& campus, std::span<const SensorId> sensors, Instant now);
  const Campus& campus() const { return *spool.campus(); }

  // False if the sender should wait. While it is true, readings of stalled segments may be refused, but not a
  // broker's.
  bool has_room(Instant now, Sender sender = Sender::hears_refusals);
  // The same for a sender that hears refusals, but nobody is turned away by the question.
  bool would_have_room(Instant now) const { return stalled_segments(now).has_value(); }
  // False if a sensor of the batch is about to get its seat. A full spool still takes what was on its way.
  bool can_admit(const Batch& batch, Instant now);
  // True if only the collector's time can tell whether the batch is too early.
  bool awaits_time(const Batch& batch, Instant now) const;
  // True if only the round of an edit, which the collector has yet to name, can tell a value's unit.
  bool awaits_edit_round(const Batch& batch) const;
  // True if no sensor of the batch has a seat yet, and its sender can keep it.
  bool leaves_with_sender(const Batch& batch);
  // True if some reading of the batch is for a seat that has ended.
  bool has_late_reading(const Batch& batch) const;
  // The batch is acknowledged once the spool's needed writes have ended. Its runs only make this faster.
  Refusals admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs = {},
                 Sender sender = Sender::hears_refusals);
  // Call it once the seats have heard the answer. Readings that have waited for those get their verdicts.
  void decide_waiting(const SeatAnswer& answer, Instant now);
  // What waits for seats in these segments of that campus is not stored, since a host with a copy lacks their
  // keys.
  void keep_out_of_journal(const Campus& campus, const std::set<SegmentId>& segments);
  // Senders have been turned away until now, so their rounds stay open.
  void await_senders(Instant now);

  // The sensor's held value, without a slot. Nothing if it has ended.
  std::optional<Batch::Offer> present_value(SensorId sensor) const;
  // Calls visit(SensorId, const Batch::Offer&, Micros) for each, with the time until which it has been
  // repeated.
  void for_each_present_value(const std::function<void(SensorId, const Batch::Offer&, Micros)>& visit) const;
  const HoldWays& ways() const { return ways_; }
  void note_watch(const std::string& session, Micros until) { ways_.note_watch(session, until); }
  // Whether it has its share of a full spool.
  bool is_full(SegmentId segment) const;

  const IntakeSettings settings;
  const std::uint64_t term;
  const Micros term_began_at;  // By the steady clock. Until then another host may have taken readings.
  Spool spool;
  Sealer sealer;
  VerdictReport& report;
  HoldKeeper holds;
  SeatKeeper seats;
  AwaitedWriters writers{spool, sealer, settings.lateness};
  // From this host's copy of the journal that it has just left. That copy may be old.
  std::vector<SparkplugSession> former_sessions;
  // Shared, since an answer may be watched for longer than the term lasts.
  const std::shared_ptr<UnansweredWrites> unanswered = std::make_shared<UnansweredWrites>();

 private:
  struct Rejection {
    const Batch::Offer* offer = nullptr;
    Verdict verdict = Verdict::duplicate;
    bool may_be_retry = false;
    bool is_kept = false;  // It gets no success, and its verdict later.
  };
  // An offer as it is to count.
  struct Reading {
    const Batch::Offer& sent;
    SensorId id = 0;  // The one that has read its value.
    Batch::Offer offer;
    bool is_newest = false;      // This host has dated it, so it is newer than all that arrived before it.
    bool has_own_round = false;  // It is held, and it or another value of its round is sure to count there.
  };
  // One batch on its way in.
  struct Judging {
    const Batch& batch;
    Sender sender;
    Instant now;
    Micros horizon = 0;
    Micros overdue_before = 0;
    std::set<SegmentId> refused_segments;
    std::vector<Rejection> rejections;
    std::vector<std::uint64_t> possible_retries;
    std::vector<std::size_t> undecided;
    std::map<std::pair<Slot, Micros>, const Batch::Offer*> times;  // The last offer of each, once needed.
    Micros newest_overdue = 0;
    Micros oldest = never;
    Micros newest_stamp = 0;
  };

  std::size_t usable(std::size_t limit) const;
  bool is_at_limit() const;
  // The full segments, if each is stalled and another flows. Senders need not wait for those.
  std::optional<std::set<SegmentId>> stalled_segments(Instant now) const;
  bool is_awaited(SensorId sensor, bool is_from_broker, Instant now) const;

  // These are in admission_batches.cpp.
  bool is_plain(const Judging& judging, Slot slot) const;
  std::size_t count_in_step(const Judging& judging, std::span<const Micros> times, Round first) const;
  std::size_t store_sheet(Judging& judging, std::span<const SensorRuns::Run> runs);
  void note_stored(Judging& judging, const SensorRuns::Run& run, std::size_t count);
  std::size_t store_run(Judging& judging, const SensorRuns::Run& run);
  void judge(Judging& judging, std::uint32_t place);
  void judge_held(Judging& judging, std::uint32_t place);
  std::optional<Verdict> accept(Judging& judging, const Reading& reading);
  std::optional<Verdict> check_seat(const Judging& judging, const Batch::Offer& offer);
  bool is_held_retry(Judging& judging, const Reading& reading);
  static const std::map<std::pair<Slot, Micros>, const Batch::Offer*>& times_of(Judging& judging);
  std::optional<Verdict> store(SensorId sensor, Round round, std::uint64_t steps);
  void note_accepted(Judging& judging, SensorId sensor, Micros time, std::uint64_t steps,
                     bool is_sure = true);
  void reject(Judging& judging, const Reading& reading, Verdict verdict, bool is_kept = false);
  Refusals refuse(const Judging& judging);
  std::uint64_t proof_of(SensorId sensor, Micros time, std::uint64_t steps) const;
  void note_plain(SensorNumber sensor, Micros time);
  bool outdates_plain(SensorId sensor, const Batch::Offer& offer);
  bool lacks_own_round(const Judging& judging, const Reading& reading);
  bool is_overtaken(Judging& judging, const Batch::Offer& offer) const;
  void end_hold(const Judging& judging, const Batch::HoldEnd& end);
  void end_value_of_former_broker(const Judging& judging, const Batch::HoldEnd& birth);
  const RoundClock& clock() const { return spool.collector()->clock; }
  std::optional<Round> round_of(Micros unix_time) const;

  // These are in admission_edits.cpp.
  void date_edits(const SensorTable& table, Instant now) const;
  void note_edit(const Campus* last, Instant now);
  void restore_edit_times(Instant now);
  void store_edit_times();
  bool has_doubtful_meaning(const Batch& batch, const Reading& reading, SensorId seated) const;
  bool follows_edits(const Batch& batch, const Batch::Offer& offer) const;
  void read_by_own_round(const Batch& batch, Reading& reading) const;
  // A seat that has ended, or that will end after that time once the collector has answered.
  bool has_former_seat_for(SensorNumber sensor, Micros unix_time) const;

  // These are in admission_waiting.cpp.
  std::uint32_t place_of_session(const Batch& batch) const;
  SensorId wanted_id_of(SensorId sensor) const;
  void let_wait(const Batch& batch, const Batch::HoldEnd& end);
  bool lets_wait(Judging& judging, std::uint32_t place);
  bool has_room_to_wait(const Batch& batch, const Batch::Offer& offer);
  void renumber_waiting(const Campus& next, std::span<const SensorId> sensors);
  void admit_waiting(const SensorTable& table, Slot sensor, std::span<const WaitingReadings::Entry> entries,
                     Instant now);
  void refuse_waiting(SensorId sensor, std::span<const WaitingReadings::Entry> entries, Verdict verdict);
  WaitingReadings::Entry in_scale(SensorId sensor, WaitingReadings::Entry entry, const Metric& metric);
  void note_waiting();

  std::vector<std::uint32_t> positions_;  // Those of the present sheet. This only keeps their memory.
  std::optional<SegmentId> overfilled_by_broker_;
  IdTable<Micros> newest_plain_;  // By number: the time of this term's newest reading without a hold.
  Micros followed_at_ = 0;        // The last edit that changed an id here was before this time.
  Micros first_followed_at_ = 0;  // The same when `meanings_` began, and that edit's version.
  std::uint32_t first_followed_version_ = 0;
  // By number, for each edit since then that changed what a sensor's values mean: when, and to which id's.
  std::map<SensorNumber, std::map<Micros, SensorId>> meanings_;
  RecentReadings recent_;
  HoldWays ways_;
  SensorNotes places_{"places of held values"};
  WaitingReadings waiting_;
};

}  // namespace grove::gateway
