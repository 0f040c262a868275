#pragma once

#include <memory>

#include "base/round_clock.h"
#include "model/campus/campus.h"
#include "upgrade/format_8/unchanged.h"

// The rules by which 0.8.0 applied its log. They decide what counted, so they never change.
namespace grove::format_8 {

// The collector's state. Throws MalformedInput.
class Replay {
 public:
  // What an entry has added to the results.
  struct Applied {
    Micros unix_time = 0;
    std::vector<Partial> partials;  // Each wave is one of its own.
    std::vector<Repeat> repeats;
  };

  // With no checkpoint it begins at the log's start.
  explicit Replay(ByteView checkpoint = {});
  Replay(Replay&&) noexcept;
  ~Replay();

  Applied apply(ByteView bytes);

  // Null until the first entry.
  const Campus* campus() const;
  RoundClock clock() const;
  // As the store wants it.
  Round present(Micros unix_time) const;

  // The ledger, the activity, the tokens and the repeats, as a checkpoint has them. No entry may follow.
  Bytes conclude();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace grove::format_8
