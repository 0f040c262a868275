#pragma once

#include <filesystem>
#include <set>

#include "clients/send/dispatcher.h"

namespace grove::send {

// Tells the user, once each, what the wait is for and why a source has stopped.
class TroubleNotes {
 public:
  TroubleNotes(const Campus& campus, const Dispatcher& dispatcher)
      : campus_(campus), dispatcher_(dispatcher) {}

  // While no segment has been reached.
  void note_unreached(const std::filesystem::path& dir);
  void note_waits();

 private:
  void note(const Lane& lane, std::string_view trouble);

  const Campus& campus_;
  const Dispatcher& dispatcher_;
  std::optional<Clock::time_point> first_try_;
  bool noted_unreached_ = false;
  std::set<std::pair<SegmentId, bool>> noted_;  // With whether it had stopped.
};

}  // namespace grove::send
