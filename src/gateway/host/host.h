#pragma once

#include <functional>
#include <memory>

#include "gateway/admission/admission.h"
#include "gateway/host/campus_enquiry.h"
#include "gateway/host/membership.h"
#include "gateway/host/task.h"
#include "gateway/journal/intent.h"

namespace grove::gateway {

enum class Phase : std::uint8_t { standby, confirming, serving, handing_over, retired };
std::string_view to_string(Phase phase);

struct HostSettings {
  std::string gateway;  // Its name. Hosts that share it keep one journal.
  SensorChoice choice;
  IntakeSettings intake;
  bool lacks_inputs = false;  // Only the other hosts have them.
  bool lacks_some_inputs = false;

  bool has_all_inputs() const { return !lacks_inputs && !lacks_some_inputs; }
};

// What the host needs from the process or the simulator around it. None may call back.
struct Surroundings {
  std::function<std::uint64_t()> random;  // Never 0.
  std::function<void(const std::string&)> note;
  VerdictReport::Output verdict_lines;
  // The collector's campus is, or may be, newer than the host's.
  std::function<void()> request_campus;
  // The scribe, or this segment's uplink, must be polled soon.
  std::function<void()> wake_scribe;
  std::function<void(SegmentId)> wake_uplink;
  std::function<bool(const std::string& segment)> has_key = [](const std::string&) { return true; };
  // The relays have brought these coded slices of one version, one for each segment.
  std::function<void(std::vector<std::string>)> offer_slices = [](const std::vector<std::string>&) {};
};

// One `grove gateway` process: where its inputs, its uplinks and its scribe meet. It has a live admission
// only while it is its journal's primary. It does no I/O and is not thread-safe.
class Host {
 public:
  // Its part in the journal, as the scribe last saw it.
  struct Role {
    Revision roster;
    std::size_t members = 0;
    bool is_member = false;
    bool is_current = false;
    bool is_following = false;
    bool has_caught_up = false;
    bool can_write = false;
    bool has_room = true;                      // On every member's disk.
    std::vector<journal::HostName> absent;     // The other hosts that it has no connection to.
    std::optional<journal::HostName> primary;  // If it follows one.
    bool has_heir = false;                     // These two are as for a Journal.
    bool has_willing_primary = false;
    bool another_has_inputs = false;  // Of the hosts that it is connected to.
    bool one_was_overruled = false;   // That host has listed readings, and its file is still there.
    journal::Position copy_end;       // These two are as in a HostReport.
    CopyReach reach;
    bool has_witness = false;    // Another host that has not been away for long.
    bool another_stays = false;  // It has inputs, and is not leaving too.
    bool awaits_spare = false;
    OtherTasks tasks;
    bool one_has_unserved_sensors = false;
    bool goes_on_alone = false;  // These two are as for a Journal.
    bool may_stop = true;

    std::size_t copies() const { return goes_on_alone ? 1 : members; }
  };

  // `absence` is how long ago this copy last served, or `never`.
  Host(HostSettings settings, HostRecord record, std::shared_ptr<const Campus> campus, Micros absence,
       Surroundings around, Instant now);

  // It stays the same object only until the host next becomes the primary, which gives it a new term.
  Admission& admission() { return *admission_; }
  const Admission& admission() const { return *admission_; }
  bool leads() const { return leads_; }
  const Role& role() const { return role_; }
  Phase phase(Instant now);
  // The same for its senders. A primary whose seats have all ended stands by, and still takes their late
  // readings.
  Phase intake_phase(Instant now);
  // If not, the messages stay with the brokers, and no seal waits for them.
  bool reads_brokers() const;
  // The ids for a SensorTable: the sensors that it is not given, and still has seats for.
  std::vector<SensorId> departed_sensors() const;
  // Why it takes no readings, or else what it does, for the log.
  std::string describe(Instant now);
  // False if senders should wait. A broker's input gives the term in which it began.
  bool has_room(Instant now, std::optional<std::uint64_t> term = {});
  // A writer's batch has been answered with 503.
  void note_refused_write(const Batch& batch);
  // A writer's batch has been judged.
  void note_taken_write(const Batch& batch);
  // Neither a relay nor the API has lately said that it has not been retired.
  bool may_be_retired(Micros now) const;

  // The journal's while it leads, and otherwise the newest that it has been given.
  const std::shared_ptr<const Campus>& campus() const { return campus_; }
  // Throws UserError if that numbers the journal's sensors differently.
  void follow(std::shared_ptr<const Campus> campus, Instant now);
  // The API does not give the newest just now, so it asks its relays.
  void miss_campus();
  // Its inputs now know the sensors of this version. Call it often.
  void note_inputs_version(std::uint32_t version, Micros now);
  // It has heard of a newer one, which is on its way.
  bool expects_campus() const { return told_version_ > enquiry.version_in_use() && missed_campus() == 0; }
  // Asks the leader soon whether it had a newer one at that time. `enquiry` has the answer.
  void check_campus_after(Micros time, Micros now);
  // The version that it has failed to get, or 0.
  std::uint32_t missed_campus() const {
    return missed_version_ == told_version_ && told_version_ > campus_->version ? told_version_ : 0;
  }
  // Those that need an uplink.
  const std::set<SegmentId>& segments() const { return segments_; }
  // Those of them that it can no longer reach, each with the one through which it speaks for that after a
  // restore.
  const std::map<SegmentId, SegmentId>& detours() const { return detours_; }
  SegmentId way_to(SegmentId segment) const {
    return detours_.contains(segment) ? detours_.at(segment) : segment;
  }
  // Only these segments' readings may enter the journal, since each host with a copy has proved their keys.
  // Without this call, all may.
  void set_gained_segments(std::set<std::string> names);
  // The others get no lease yet, and what brokers bring for them waits in memory.
  bool withholds(SegmentId segment) const { return withheld_.contains(segment); }
  void set_address(std::string segment, std::string address, std::string machine = "");

  // Call it several times a second.
  void review(Instant now);

  // It gives way to another host, or else delivers all and ends its seats. Stop the inputs first.
  void hand_over() { is_leaving_ = true; }
  bool is_leaving() const { return is_leaving_; }
  // Whether another host may have the journal now. One with no inputs gets it only once all seats have ended.
  bool leaves_journal(Micros now) const;
  void set_tenure(journal::Tenure tenure, Micros now);
  journal::Intent intent() const;
  // Throws UserError if it would stand by for good with sensors that its primary does not serve.
  void refuse_clashing_sensors() const;
  // For a stop. An offer that came after it had gone would hold up every round. False if it has any seat,
  // unless it wants no sensor. Its ended seats are then sealed at once, since it may not return.
  bool withdraw(Instant now);
  bool has_left(Instant now) const;
  // The last step of a stop, once all is written. Its partner may need its word to go on alone.
  void sign_off(Micros now);
  bool signs_off() const { return signs_off_; }
  bool has_signed_off() const { return !signs_off_ || role_.may_stop; }
  // Another host or gateway is there to take its sensors. Ask once a second until one is.
  bool has_successor(Micros now);
  bool polls_seats(Micros now) const { return now < polls_seats_until_ || !reads_brokers(); }

  // For the scribe.
  void set_role(Role role, Micros now);
  void lead(Spool spool, Instant now);
  void step_down();
  // The collector's last, and when that came.
  const std::optional<std::pair<CollectorNews, Instant>>& last_news() const { return news_; }
  // Its copy is no old one, since it served a moment ago.
  bool has_fresh_copy() const { return has_fresh_copy_; }

  // For the uplinks. The host's own questions go through one of them at a time.
  SegmentId asking_segment() const { return asking_segment_; }
  bool asks_through(SegmentId segment) const { return segment == asking_segment_; }
  const BrokerQueue& queue() const { return queue_; }
  // These throw OldSpool.
  void hear(std::uint64_t number, const GatewayAnswer& answer, Instant now);
  void hear_seats(SegmentId segment, const GatewayAnswer& answer, Instant now);
  // What to ask the leader about the campus through this segment, if anything.
  std::optional<CampusRequest> campus_request(SegmentId segment) const;
  void hear(const CampusReply& reply, Micros now);
  void note_campus_version(std::uint32_t version);
  void request_write() const;
  // That same uplink tends the held values.
  void wake_holds() const { around.wake_uplink(asking_segment_); }

  const HostSettings settings;
  const Surroundings around;
  VerdictReport report;
  Membership membership;
  CampusEnquiry enquiry;
  // Those that it has refused, until it serves or has told its primary of them.
  RefusedWrites refused_writes;
  std::uint64_t undelivered_count = 0;
  // It ends no seat until it has one, even if the host that it took for one has left too.
  bool awaits_successor = false;
  // A write has been under way for so long that its role may be out of date.
  bool is_stalled = false;

 private:
  bool hear(const CollectorNews& news, Instant now);
  void unless_deposed(const std::function<void()>& compare);
  Phase phase_with_seats(Micros now);
  bool wants_sensors() const;
  void serve(Instant now);
  bool has_taken_leave_of(SegmentId segment) const;
  bool has_left_no_seat(Micros now) const;
  void note_leaves();
  void review_queue();
  void list_segments();
  void list_withheld();
  void list_detours();
  void review_primary(Instant now);
  void review_writers(Instant now);
  void review_question(Instant now);
  void review_enquiry(Micros now);
  SegmentId segment_of_enquiry() const;
  bool is_free(Instant now) const;
  bool is_in_touch(bool everywhere, Micros now) const;
  bool has_finished(Instant now) const;

  std::shared_ptr<const Campus> campus_;
  std::set<SegmentId> segments_;
  std::map<SegmentId, SegmentId> detours_;
  std::optional<std::set<std::string>> gained_segments_;
  std::set<SegmentId> withheld_;
  std::uint64_t sensors_digest_ = 0;
  std::optional<std::uint64_t> reported_digest_;  // In its last question, if it asked that as the primary.
  Task task_;
  TaskFit fit_;
  BrokerQueue queue_;
  journal::HostEntry entry_;
  JournalId proposal_;
  const bool has_fresh_copy_;

  std::unique_ptr<Admission> admission_;
  bool leads_ = false;
  Role role_;
  Micros could_write_at_ = 0;
  Micros followed_at_;
  std::map<journal::HostName, Micros> absent_since_;

  std::optional<std::pair<CollectorNews, Instant>> news_;
  bool meets_other_log_ = false;
  std::uint32_t told_version_ = 0;
  std::uint32_t missed_version_ = 0;
  std::uint64_t enquiry_term_ = 0;  // In which it has last told the leader its version.
  SegmentId asking_segment_ = 0;
  Micros asking_since_ = 0;
  Micros polls_seats_until_ = 0;

  journal::Tenure tenure_ = journal::Tenure::stays;
  Micros dismissed_at_ = never;
  bool is_leaving_ = false;
  bool signs_off_ = false;
  bool is_parting_ = false;   // It leaves the journal to another gateway, and then asks for its own.
  bool is_closing_ = false;   // It wants no sensors any more.
  bool gives_way_ = false;    // Likewise, for as long as its journal has an elder.
  bool was_retired_ = false;  // With leases, until it has another journal.

  Micros finished_at_ = never;
};

}  // namespace grove::gateway
