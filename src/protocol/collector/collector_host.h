#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

class Previews;

struct AppliedEntry {
  LogIndex index = 0;
  bool opens_chapter = false;
  RoundRange rounds;                    // The span of the partials that were taken. May be empty.
  std::vector<std::uint32_t> rejected;  // Positions among the commands of partials that were not.
  std::vector<Repeat> repeats;          // To be written with it. Runs of one series each, in order of sensor.
  RoundSet repeated;                    // The rounds in which repeats may have changed.
  std::shared_ptr<const Previews> previews;
};

// Work that would hold up the leader's loop for so long that it could pass for dead.
struct PlanJob {
  enum class Kind : std::uint8_t { study, repair };
  Kind kind = Kind::study;
  std::function<Plan()> run;
  std::function<void(Plan)> take;
};

// What the collector needs from the process, or the simulator, around it.
class CollectorHost {
 public:
  virtual ~CollectorHost() = default;

  // After a restart, entries from the checkpoint on are reported again.
  virtual void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) = 0;
  virtual void on_restored(LogIndex index, const Ledger& ledger) = 0;
  // As in LogApplication.
  virtual bool is_whole() const { return true; }
  virtual bool can_apply() const { return true; }
  virtual bool has_time_left() const { return true; }
  // Before each entry is applied, and before each checkpoint.
  virtual void on_work() {}
  // Nothing while it prepares this campus off the loop, and can_apply() is false. Null leaves it to the
  // caller.
  virtual std::optional<std::shared_ptr<const PreparedCampus>> prepared(std::string_view /*stored*/) {
    return nullptr;
  }
  // Runs it off the loop, and later has it take its plan on the loop. Never asked for two of a kind at once.
  virtual void start_planning(PlanJob job) = 0;
  virtual Micros unix_time() = 0;
  // How far that has lately leapt ahead of the steady clock.
  virtual Micros unsettled_leap() { return 0; }
  // As in a CollectorNews.
  virtual Micros backup_age() { return 0; }
  // What `grove restore` found, if the log that it put in place ends in this history.
  virtual LostLog lost_log(HistoryId /*of_backup*/) { return {}; }
  // A line for the operator.
  virtual void note(std::string_view text) = 0;
};

}  // namespace grove
