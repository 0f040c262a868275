#pragma once

#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "upgrade/old_log/leases.h"
#include "upgrade/old_log/log_entry.h"
#include "upgrade/old_log/present.h"
#include "upgrade/old_log/provisional_repeats.h"
#include "upgrade/old_log/stand_ins.h"

namespace grove::old {

inline constexpr std::uint64_t checkpoint_format_version = 5;

// The replicated state: what each round holds, who is expected, and what is final. It is a pure function
// of the log. It holds no sums: those stay in the log's accepted partials, so open rounds cost no memory.
class Ledger {
 public:
  // By the rules of the release that wrote it. Calls `taken` for each command that it takes.
  void apply(const LogEntry& entry, const std::function<void(const Command&)>& taken);
  // After the last entry. It ends the handovers that are under way, since standbys now share a journal, and
  // asks which of the rounds that it is in doubt about have readings.
  void conclude(const std::function<RoundSet(RoundRange)>& occupied);

  // Null until the first entry.
  const std::shared_ptr<const Campus>& campus() const { return campus_.campus; }
  // The Unix time of the first entry, or 0 for a log from before format 5.
  Micros founded_unix() const { return founded_unix_; }
  RoundClock clock() const { return clock_; }
  Round final_below() const { return frontiers_.final_below(); }
  // The end of the last round that is final or holds anything.
  Round highest() const { return frontiers_.highest(); }
  // The same, without the stray rounds of a wrong clock.
  Round present() const { return std::max(final_below(), std::min(highest(), present_.round())); }
  Round credible_round() const { return present_.round(); }
  // No round from here on has a reading. Skips may lie far past it.
  Round readings_end() const { return readings_end_; }
  // Every expected sensor has reported or skipped the rounds before this.
  Round spoken_below() const { return frontiers_.spoken_below(); }
  const Frontiers& frontiers() const { return frontiers_; }
  Round frontier(SensorId sensor) const { return frontiers_.frontier(sensor); }
  bool expected(SensorId sensor) const { return frontiers_.expected(sensor); }
  bool leased(SensorId sensor) const { return frontiers_.leased(sensor); }
  // No reading under the active lease can be added before this round.
  Round closed_below(const Lease& lease) const;
  const Leases& leases() const { return leases_; }
  const ProvisionalRepeats& provisional_repeats() const { return repeats_; }
  const RollCall& roll_call() const { return roll_call_; }
  const Strays& strays() const { return strays_; }
  const StandIns& stand_ins() const { return stand_ins_; }
  // The first round of each version of the campus.
  const std::vector<Round>& effective_rounds() const { return effective_rounds_; }
  // Both are empty from a change of campus until the next plan.
  const Plan& plan() const { return plan_.plan; }
  const LinkRates& link_rates() const { return plan_.link_rates; }

  void load(ByteReader& in, std::uint64_t format_version = checkpoint_format_version);
  // From the start of a checkpoint, which gives its format.
  std::uint64_t load_checkpoint(ByteReader& in);  // Returns its format.

 private:
  void begin_entry(std::uint64_t format_version);
  // A term of a later history opens a roll call.
  void enter_term(std::uint64_t term, Micros unix_time);
  // Rounds become final only here.
  void finish_entry(bool opened_chapter, Micros unix_time);
  Leases::Context context(Micros unix_time);
  Present::Outlook outlook(Micros unix_time) const;
  Round closed_below_all() const;
  // The same, but for provisional repeats and a roll call.
  Round sealed_below_all() const;
  // The first round that a lease has just left open for a sensor that moves to another segment,
  // or that no successor has taken yet.
  Round first_round_of_moves(Micros unix_time) const;
  bool has_left_behind(const Lease& lease, SensorId sensor) const;
  // No row from here on has been complete, so an edit may add a sensor to it. It never falls.
  Round first_editable_round() const;
  Round first_round_of_new_sensors(Micros unix_time) const;
  bool has_series_of(const Partial& partial) const;
  // Whether the lease may supplement these cells: its own, or those of a former id.
  bool may_fill(const Lease& lease, SensorId sensor, RoundRange rounds) const;
  // Later ids may change its cells before this round. Its repeats go on until its gateway hears of the edit.
  Round amendable_end(SensorId sensor) const;
  // The end of the rounds in which a later id may withdraw this one's repeats.
  Round repeats_end(SensorId former) const;
  // Before this round, no gateway can add a reading of the sensor under a later id, or in a later lease.
  Round closed_to_heirs_below(SensorId sensor) const;
  // The same for any late reading, also under the sensor's present lease.
  Round closed_to_late_readings_below(SensorId sensor) const;
  Round closed_before_lease(SensorId sensor) const;
  // For these ids and their former ones: how far results may have called their rows complete.
  std::map<SensorId, Round> completeness_of(const SensorSet& sensors) const;
  void keep_complete(const std::map<SensorId, Round>& before, const Lease& lease);
  bool may_name_repeats(const Supplement& supplement) const;
  void note_taken(const Partial& partial, Micros unix_time);
  void make_room_for(const Dating& dating);
  StandIns::Context stand_in_context() const {
    return {*namesakes_, leases_, frontiers_, strays_, present()};
  }
  void note_stand_ins(const Supplement& supplement);
  void note_stand_ins(const SensorSet& newly_leased);
  void adopt(const SetCampus& command);
  void stop_awaiting_edit(Micros unix_time);
  bool run(const Supplement& supplement, Micros unix_time);
  bool run(const Partial& partial, Micros unix_time);
  bool run(const AttachSource& request, Micros unix_time);
  bool run(const Expire& command, Micros unix_time);
  bool run(const SetCampus& command, Micros unix_time);
  bool run(const SetPlan& command, Micros unix_time);
  bool run(const FoundStrays& command, Micros unix_time);
  bool run(const DoubtClock& command, Micros unix_time);
  bool run(const AwaitEdit& command, Micros unix_time);

  SetCampus campus_;
  std::vector<Round> effective_rounds_;
  RoundClock clock_;
  Micros founded_unix_ = 0;
  Micros doubted_leap_ = 0;  // Each entry says it anew, so no checkpoint has it.
  Frontiers frontiers_;
  Leases leases_;
  SetPlan plan_;
  Present present_;
  Round readings_end_ = 0;
  Strays strays_;
  RollCall roll_call_;
  ProvisionalRepeats repeats_;
  Round unnamed_repeats_end_ = 0;  // It lacks those of entries before format 5, which all precede this round.
  StandIns stand_ins_;
  // A lease has one seal, which is that of the sensor that is furthest behind. It reopens no round that was
  // closed when it began, so these ids take no late reading before these rounds, whatever a seal says.
  std::map<SensorId, Round> closed_before_lease_;
  Round restored_readings_end_ = no_round;  // When this history began, if an earlier one has.
  bool may_lack_edits_ = false;  // The operator has neither applied a campus nor retired a source since then.
  bool notes_strays_ = true;     // Not under entries before format 3.

  // Not stored.
  Micros last_entry_unix_ = 0;
  SensorSet retired_;
  std::vector<FormerId> moves_;  // Between segments. It may lack those whose new ids have had a lease.
  Round moves_open_from_ = no_round;
  std::shared_ptr<const Namesakes> namesakes_;
  std::uint64_t format_version_ = entry_format_version;
};

}  // namespace grove::old
