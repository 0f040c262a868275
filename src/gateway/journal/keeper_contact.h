#pragma once

#include "gateway/journal/messages.h"

namespace grove::journal {

// When a host asks the keeper, and what the answers say of its uplink.
class KeeperContact {
 public:
  Uplink uplink() const { return uplink_; }
  // Since when no answer has been overdue, or `never`.
  Micros answered_since() const { return answered_since_; }

  void on_answer() { unanswered_since_ = never; }
  void ask_at_once() { asked_at_.reset(); }
  // Call it at every poll. True if a request is to go now.
  bool take_turn(Revision roster, bool is_urgent, Micros now);

 private:
  std::optional<Micros> asked_at_;
  Revision asked_about_;
  Micros unanswered_since_ = never;
  Micros answered_since_ = never;
  Uplink uplink_ = Uplink::unsure;
};

}  // namespace grove::journal
