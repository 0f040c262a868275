#pragma once

#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "protocol/ledger/cohorts.h"
#include "protocol/ledger/fitting_covers.h"
#include "protocol/ledger/gaps.h"
#include "protocol/ledger/journals.h"
#include "protocol/ledger/last_readings.h"
#include "protocol/ledger/leases.h"
#include "protocol/ledger/log_entry.h"
#include "protocol/ledger/present.h"
#include "protocol/ledger/replays.h"
#include "protocol/ledger/senders_pace.h"
#include "protocol/ledger/stand_ins.h"

namespace grove {

inline constexpr std::uint64_t checkpoint_format_version = 10;

// The replicated state: what each round holds, who is expected, and what is final. It is a pure function
// of the log. It holds no sums: those stay in the log's accepted partials, so open rounds cost no memory.
class Ledger {
 public:
  // A Grant or an answer for the commands that have one, and otherwise whether the command was taken.
  using Outcome = std::variant<bool, Grant, GatewayAnswer>;

  // Call it first for each entry. A term of a later history opens a roll call.
  void enter_term(std::uint64_t term, Micros unix_time);
  Outcome apply(const Command& command, Micros unix_time);
  // Call after an entry's last command. Rounds become final only here.
  void finish_entry(bool opened_chapter, Micros unix_time);

  // Whether the clock has reached a stray round or the end of a roll call, so that an empty entry is needed.
  bool has_overdue_finality(Micros unix_time, Micros doubted_leap = 0) const;

  // Takes the partial unless it conflicts.
  bool offer(const Partial& partial, Micros unix_time = 0);

  // Null until the first entry.
  const std::shared_ptr<const Campus>& campus() const { return campus_.campus; }
  const std::shared_ptr<const PreparedCampus>& prepared_campus() const { return campus_.prepared; }
  // The Unix time of the first entry, or 0 for a log from before format 5.
  Micros founded_unix() const { return founded_unix_; }
  RoundClock clock() const { return clock_; }
  Round final_below() const { return frontiers_.final_below(); }
  // The end of the last round that is final or holds anything.
  Round highest() const { return frontiers_.highest(); }
  // The same, without the stray rounds of a wrong clock.
  Round present() const { return std::max(final_below(), std::min(highest(), present_.round())); }
  // The same, without the rounds by which some senders run ahead of a campus that goes by the clock.
  Round shared_present(Micros unix_time) const;
  // It has had a gateway, or senders whose rounds are the clock's.
  bool goes_by_clock() const { return seats_.knows_gateway() || pace_.follows_clock(); }
  bool dates_edits_by_clock(Micros unix_time) const {
    return seats_.knows_gateway() || pace_.keeps_pace(clock_, unix_time);
  }
  // The end of the rounds whose time has come.
  Round timely_below(Micros unix_time) const { return clock_.round_at(unix_time + second) + 1; }
  // The rounds before this are older than the deployment, whose campus has made room for them with an origin.
  Round history_end() const { return campus()->origin ? clock_.round_at(founded_unix_) : 0; }
  // Such rounds are open, and no source has got past them or said that it is a replay.
  bool is_before_live_rounds() const {
    return history_end() > 0 && present() <= history_end() && replays_.end() == 0;
  }
  // The same, and rows with times are being sent for them.
  bool imports_history() const { return is_before_live_rounds() && !pace_.dated().empty(); }
  const Replays& replays() const { return replays_; }
  // It is kept up only where a replay may be inferred.
  const LastReadings& last_readings() const { return last_readings_; }
  // No round from here on has a reading. Skips may lie far past it.
  Round readings_end() const { return readings_end_; }
  // Every expected sensor has reported or skipped the rounds before this.
  Round spoken_below() const { return frontiers_.spoken_below(); }
  const Frontiers& frontiers() const { return frontiers_; }
  Round frontier(SensorId sensor) const { return frontiers_.frontier(sensor); }
  bool expected(SensorId sensor) const { return frontiers_.expected(sensor); }
  bool leased(SensorId sensor) const { return frontiers_.leased(sensor); }
  // No reading of the sensor, or under the active lease, can be added before this round.
  Round closed_below(SensorId sensor) const;
  Round closed_below(const Lease& lease) const { return lease.closed_below(frontiers_); }
  // The same for each series.
  std::vector<Round> complete_below() const;
  // Cuts all sensors into runs that share their segment, leases and rounds, and calls visit(const Cohort&)
  // for each, in order.
  template <class Visit>
  void for_each_cohort(Visit visit) const {
    if (campus()) cohorts_.for_each(cohort_rules(), visit);
  }
  Round frontier(const Cohort& cohort) const { return frontiers_.frontier(cohort.place); }
  const Lease* last_holder_of(const Cohort& cohort) const { return leases_.table().at(cohort.holder); }
  const Leases& leases() const { return leases_; }
  const SeatBook& seats() const { return seats_; }
  SeatBook::View seat_view() const {
    return {*campus(), *namesakes_, frontiers_, leases_, roll_call_, effective_rounds_};
  }
  const Gaps& gaps() const { return gaps_; }
  // The one that the report is of, even if its copy does not know that.
  JournalId journal_of(const SeatReport& report) const;
  const Journals& journals() const { return journals_; }
  // The answer to a report that would change nothing, and so needs no place in the log.
  std::optional<GatewayAnswer> peek(const GatewayReport& report, Micros unix_time) const;
  // What a person's `grove retire` of these sensors means now.
  Expire retirement_of(const SensorSet& sensors) const;
  Standstill standstill_of(JournalId journal) const;
  bool has_survivor(JournalId journal, const journal::HostName& host) const {
    return survivors_.contains({journal, host, standstill_of(journal)});
  }
  // For the log that a restore puts in this one's place.
  LostLog as_lost() const;
  // After a restore a journal may deliver again, through a segment that it has, what it had in a former one.
  // These give the segment that a report or a lease's request is about. Nothing if the report is not allowed.
  std::optional<SegmentId> segment_of(const GatewayReport& report) const;
  SegmentId segment_of(std::uint64_t token, SegmentId way) const;
  // For a request with a pass.
  bool may_deliver(const AttachSource& request) const;
  // The leases whose readings must not be on their way when this request is applied.
  std::set<std::uint64_t> disturbed_by(const AttachSource& request) const;
  const RollCall& roll_call() const { return roll_call_; }
  const Strays& strays() const { return strays_; }
  const StandIns& stand_ins() const { return stand_ins_; }
  // The id under which results expect the sensor in this round, or else the given one.
  SensorId counting_id(SensorId sensor, Round round) const;
  const std::shared_ptr<const Namesakes>& namesakes() const { return namesakes_; }
  // The first round of a campus version that the ledger has seen.
  Round effective_round(std::uint32_t campus_version) const {
    return effective_rounds_.at(campus_version - 1);
  }
  // Both are empty from a change of campus until the next plan.
  const Plan& plan() const { return plan_.plan; }
  const LinkRates& link_rates() const { return plan_.link_rates; }

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  struct EditRounds {
    Round effective = 0;
    Round first_open = 0;  // For the new ids that no binding lease holds up.
    Round editable = 0;    // No row from here on has been complete.
  };

  Leases::Context context(Micros unix_time);
  SeatBook::Context seat_context(Micros unix_time) {
    return {seat_view(), leases_, context(unix_time), stand_ins_, roll_call_, shown_complete_};
  }
  Present::Outlook outlook(Micros unix_time) const;
  Cohorts::Rules cohort_rules() const;
  Cohorts::Standing standing_of(const Cohort& cohort) const;
  // A sensor gets no reading from before its lease, or before it was added.
  Round first_round_of(SensorId sensor) const;
  Round closed_below_all(Micros unix_time) const;
  // By series: whether a gateway that has yet to be heard after a restore may have readings of it.
  std::vector<bool> awaited_series() const;
  // No row from here on has been complete, so an edit may add a sensor to it. It never falls.
  Round first_editable_round() const;
  // Call one before seats change, since a new lease may begin before the last one stood.
  void keep_editable_round() { editable_from_ = first_editable_round(); }
  void keep_editable_round(const SensorSet& changing);
  // No row from here on has been complete on this sensor's account.
  Round published_below(SensorId sensor, const Lease* last_holder, Round its_frontier) const;
  // These three are in ledger_edits.cpp.
  EditRounds rounds_of(const SetCampus& edit, Micros unix_time) const;
  void start_new_id(SensorId id, EditRounds rounds);
  void await_former_rounds(std::vector<Round>& complete_below) const;
  // False if there is none to doubt.
  bool doubt_leap_of_gateways(const SensorSet& sensors, Round to, const Present::Outlook& settled);
  bool has_series_of(const Partial& partial) const;
  Grant dated(Grant grant, SegmentId segment, Micros unix_time) const;
  // These are in ledger_gateways.cpp.
  bool is_current(const SeatReport& report, SegmentId segment) const;
  GatewayAnswer answer(HostAnswer content, const HostReport& report, Micros unix_time) const;
  GatewayAnswer answer(const SeatReport& report, SegmentId segment, Micros unix_time) const;
  // For its first report. Its id is the token of one of its leases.
  bool is_converted_journal(JournalId journal) const;
  CollectorNews news(Micros unix_time) const;
  void end_senders_but(const std::set<std::uint64_t>& tokens, Micros unix_time);
  void retire_gateways(const Expire& command, Micros unix_time);
  void note_taken(const Partial& partial, Micros unix_time);
  void note_taken(const SensorSet& sensors, RoundRange rounds, Micros unix_time);
  void note_readings(RoundRange rounds);
  void make_room_for(const Dating& dating);
  StandIns::Context stand_in_context() const {
    return {*namesakes_, leases_, frontiers_, strays_, present()};
  }
  void adopt(const SetCampus& command);
  void stop_awaiting_edit(Micros unix_time);
  bool run(const Supplement& supplement, Micros unix_time);
  bool run(const Partial& partial, Micros unix_time) { return offer(partial, unix_time); }
  Grant run(const AttachSource& request, Micros unix_time);
  bool run(const Expire& command, Micros unix_time);
  bool run(const Excuse& command, Micros unix_time);
  bool run(const SetCampus& edit, Micros unix_time);
  static bool run(const ChangeToken&, Micros) { return true; }  // It is for the TokenList.
  bool run(const SetPlan& command, Micros unix_time);
  GatewayAnswer run(const GatewayReport& report, Micros unix_time);
  bool run(const KeepCopy& command, Micros unix_time);
  bool run(const AcceptLoss& command, Micros unix_time);
  bool run(const LostLog& lost, Micros unix_time);
  bool run(const Survivor& survivor, Micros unix_time);
  bool run(const DoubtClock& command, Micros unix_time);
  bool run(const AwaitEdit& command, Micros unix_time);

  SetCampus campus_;  // With its preparation.
  std::vector<Round> effective_rounds_;
  RoundClock clock_;
  Micros founded_unix_ = 0;
  Micros doubted_leap_ = 0;  // Each entry says it anew, so no checkpoint has it.
  Frontiers frontiers_;
  Leases leases_;
  SetPlan plan_;
  Present present_;
  Round readings_end_ = 0;
  Round editable_from_ = 0;
  // By series, since a restore: how far it was complete before the last command that could add a wait.
  std::vector<Round> shown_complete_;
  Strays strays_;
  RollCall roll_call_;
  StandIns stand_ins_;
  SeatBook seats_;
  Gaps gaps_;
  Journals journals_;
  std::set<Survivor> survivors_;
  bool may_lack_edits_ = false;  // The operator has applied no campus since the last restore.
  SendersPace pace_;
  Replays replays_;
  LastReadings last_readings_;

  // Not stored.
  bool has_advanced_ = false;  // The present, in this entry.
  SensorSet retired_;
  mutable Cohorts cohorts_;
  mutable FittingCovers fitting_covers_;
  std::shared_ptr<const Namesakes> namesakes_;
};

}  // namespace grove
