#pragma once

#include <vector>

#include "clients/gateway/intake.h"
#include "grove/client.h"

namespace grove::gateway {

// Carries sealed rounds from the intake to the collector, and verdicts back.
class Uplink {
 public:
  // Keeps both references, and offers again what an earlier run left unanswered.
  Uplink(Client& client, Intake& intake);

  // Call after each poll of the client.
  void advance(Micros unix_time);

  bool attached() const { return feed_.attached(); }
  // Set once the collector has ended this source for good, and every verdict has been passed on.
  std::optional<Verdict> stop_reason() const { return feed_.stopped() ? feed_.stop_reason() : std::nullopt; }

 private:
  FeedOptions feed_options();
  void submit(const Intake::SealedRounds& sealed);

  Intake& intake_;
  std::vector<Intake::Answer> answers_;
  Feed feed_;
  std::string last_problem_;
  Round submitted_below_ = 0;
  bool granted_ = false;
};

}  // namespace grove::gateway
