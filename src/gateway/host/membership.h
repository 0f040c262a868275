#pragma once

#include <optional>
#include <utility>

#include "gateway/admission/sealer.h"
#include "protocol/seats/reports.h"

namespace grove::gateway {

// What a host keeps beside its copy of the journal.
struct HostRecord {
  journal::HostName name;
  JournalId journal = 0;
  std::vector<journal::HostEntry> others;

  bool operator==(const HostRecord&) const = default;
  GROVE_FIELDS(name, journal, others)
};

// What one host asks the collector about its journal, and how far it may go on without an answer.
class Membership {
 public:
  // How long a host in doubt waits for an answer that it can do without.
  static constexpr Micros asking_time = 2 * second;

  struct Question {
    std::uint64_t number = 0;
    HostReport report;
  };

  explicit Membership(HostRecord record) : record_(std::move(record)) {}

  const HostRecord& record() const { return record_; }
  bool is_retired() const { return is_retired_; }
  // The log has had more of its journal than its copy has, and needs nothing more of any copy. So the host is
  // to leave that journal as if it were retired.
  bool is_outdated() const { return is_outdated_; }
  // The log has had more. False if that journal may still hold rounds.
  bool note_old_copy() { return is_outdated_ = is_idle_; }
  // Another member's copy has since replaced it.
  void forget_old_copy() { is_outdated_ = false; }
  // Whether the journal that it has left last was either.
  bool has_left_retired() const { return has_left_retired_; }
  // As in a HostAnswer.
  const std::set<SegmentId>& given_up() const { return given_up_; }
  // Likewise, but a restore takes none away.
  const std::set<SegmentId>& leased_segments() const { return leased_segments_; }
  // The last that it has heard of.
  HistoryId history() const { return history_; }
  void note_history(HistoryId history) { history_ = history; }
  bool has_elder() const { return has_elder_; }
  // It waits for another host, and has heard since then that no reading depends on its copy.
  bool waits_in_vain() const { return waits_in_vain_; }

  // It has been away for so long, or `never` if that is not known. A retirement may have fitted into that.
  void doubt(Micros now, Micros absence = 0);
  // Call it often. A gap shows that the process or its machine was frozen.
  void note_running(Instant now);
  bool was_long_away() const { return doubt_ && doubt_->was_long; }
  // Another host has run meanwhile, and a retirement would have heard that.
  void note_witness() {
    if (doubt_) doubt_->was_long = false;
  }
  bool allows_service(Micros now) const;
  bool has_lately_heard(Micros now) const { return heard_at_ && now - *heard_at_ < asking_time; }

  // For the journal.
  void ask(const journal::RosterRequest& request);
  void ask_again() { is_due_ = true; }
  // The log may need its copy again, whatever it has said. It may not know the journal either.
  void on_restore() {
    free_since_ = 0;
    ask_again();
  }
  std::vector<journal::RosterAnswer> take_answers() { return std::exchange(answers_, {}); }

  // Makes a new question if one is due. `own` has all that only the host knows. With `is_urgent` one is due
  // twice a second. True if it has made one.
  bool review(HostReport own, bool is_urgent, Micros now);
  // Nothing once it is answered.
  const std::optional<Question>& question() const { return question_; }
  Micros unanswered_since() const { return unanswered_since_; }
  // Whether the relay that it asks through claims a way to the leader.
  void note_way(bool has_way) { has_way_ = has_way; }
  // Whether the question is to go to the collector's API as well.
  bool needs_api(Micros now) const;
  // False if it is older than another answer.
  bool hear(std::uint64_t number, const HostAnswer& answer, Micros now);
  // Its journal is the one that it has proposed.
  void note_founding(HistoryId history) { founded_in_ = history; }
  // After its goodbye. It then asks for a journal as a new host does.
  void forget_journal(Micros now);
  // What the log had of its leases when its last doubt ended.
  std::vector<LeaseStanding> take_open_leases() { return std::exchange(open_leases_, {}); }
  // A question that names it as gone has been answered, and no other member would wait for its copy.
  bool has_said_goodbye() const {
    return goodbye_number_ != 0 && last_answered_ >= goodbye_number_ && (is_retired_ || !has_partner_);
  }

 private:
  struct Doubt {
    std::uint64_t first_number = 0;  // Of the questions whose answers end it.
    Micros since = 0;
    bool was_long = false;
  };

  void change_journal(JournalId journal, Micros now);

  HostRecord record_;
  bool is_retired_ = false;
  bool is_idle_ = false;
  bool is_outdated_ = false;
  bool has_left_retired_ = false;
  bool has_elder_ = false;
  bool is_unsure_ = false;
  // A partner that has joined since a restore has only this host's word that the journal was not retired.
  bool has_witness_ = false;
  bool has_partner_ = false;
  bool waits_in_vain_ = false;
  std::set<RetiredPart> predecessors_;
  std::set<SegmentId> given_up_;
  std::set<SegmentId> leased_segments_;
  HistoryId history_ = 0;
  std::uint64_t goodbye_number_ = 0;
  std::optional<Doubt> doubt_;
  std::optional<Instant> ran_at_;

  journal::RosterRequest request_;
  HistoryId founded_in_ = 0;
  bool is_due_ = true;
  std::vector<journal::RosterAnswer> answers_;
  std::vector<LeaseStanding> open_leases_;

  std::optional<Question> question_;
  std::uint64_t last_number_ = 0;
  std::uint64_t last_answered_ = 0;
  std::uint64_t free_since_ = 0;   // The number from which every question has said that it is free, or 0.
  std::uint64_t waits_since_ = 0;  // Likewise, that it waits for another host.
  Micros asked_at_ = 0;
  Micros unanswered_since_ = never;
  bool has_way_ = false;
  std::optional<Micros> heard_at_;
};

}  // namespace grove::gateway
