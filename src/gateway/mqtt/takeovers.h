#pragma once

#include <map>
#include <memory>

#include "gateway/admission/takeover_notes.h"

namespace grove::gateway {

// One session's view of its takeovers. They end at a mark, as newcomers do. But they have kept their
// segments, so no topic shows that a message was not for the other gateway.
class Takeovers {
 public:
  explicit Takeovers(std::string session) : session_(std::move(session)) {}

  // Reads the notes, and sees which have their seats. If any has, a mark must be set. Throws MalformedInput.
  bool find_leased(const Admission& admission);
  // All that was queued before that mark has been read. False if no sensor waited for that.
  bool pass_mark();

  // Call it before the table is used.
  void follow(const std::shared_ptr<const SensorTable>& table);
  // Those of that table, in increasing order.
  const std::vector<Slot>& slots() const { return slots_; }

  bool has_note() const { return !ended_.empty(); }
  InputNote take_note() { return note_of_ended_takeovers(session_, std::exchange(ended_, {})); }

 private:
  void list_slots();

  std::string session_;
  std::vector<Bytes> notes_;  // As they were last read.
  std::map<SensorNumber, std::string> names_;
  std::set<SensorNumber> leased_;
  std::set<SensorNumber> ended_;
  std::shared_ptr<const SensorTable> table_;
  std::vector<Slot> slots_;
};

}  // namespace grove::gateway
