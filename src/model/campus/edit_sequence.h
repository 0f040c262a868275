#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "model/campus/campus.h"

// What `grove apply` sends to the collector. It does no I/O, so the simulator applies as the command does.
namespace grove {

// A directory's record of an edit, by which it comes back with its date after a restore.
struct PastEdit {
  Campus campus;
  Round first_round = 0;
};

// One request to the collector.
struct EditStep {
  const Campus& campus;
  std::size_t lost_ids = 0;         // How many sensor ids the edits had that a restore has undone.
  std::optional<Round> lost_round;  // Where this very version had begun.
  bool needs_record = true;         // If not, it only uses up the number of a version.

  // For its record, once the collector has said where it begins.
  Round first_round(Round effective) const { return std::min(lost_round.value_or(effective), effective); }
};

// The versions that lead from the collector's campus to the next one. After a restore, the edits that the
// directory knows and the collector has lost come first.
class EditSequence {
 public:
  using ReadRecord = std::function<std::optional<PastEdit>(std::uint32_t version)>;
  using Commit = std::function<void(const EditStep&)>;

  // Keeps the references. `current` is the collector's campus, and `known` the directory's.
  EditSequence(const Campus& current, const Campus& known, const ReadRecord& read_record);

  bool is_in_step() const { return is_in_step_; }
  // Whether a restore has taken the collector's version back.
  bool was_taken_back() const { return !is_in_step_ && known_.version >= current_.version; }

  Campus edit_to(const Campus& as_written) const;
  // Call it last. Gateways follow only a version that is above their own.
  void set_version(Campus& next) const;

  // Call these two in this order. The first commits the undone edits that have a record.
  void bring_back(const Campus& next, const Commit& commit);
  void go_on_to(const Campus& next, const Commit& commit) const;
  // The collector's campus between those two calls.
  const Campus& last_brought_back() const { return undone_.empty() ? current_ : undone_.back().campus; }
  EditStep step_to(const Campus& version) const { return {version, lost_ids_}; }

 private:
  const Campus& current_;
  const Campus& known_;
  const bool is_in_step_;
  std::vector<PastEdit> undone_;  // Each takes in the versions before it that have no record.
  std::size_t lost_ids_;
};

}  // namespace grove
