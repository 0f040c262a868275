#pragma once

#include <vector>

#include "base/round_clock.h"
#include "model/moments/extremes.h"
#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"
#include "upgrade/old_log/claim.h"
#include "upgrade/old_log/stints.h"

namespace grove::old {

// How far a source may jump past the present round and past its own last round.
inline constexpr Round horizon_rounds = Round{1} << 24;

// A source asks to take, resume or give up the lease on its sensors. Safe to repeat.
struct Attach {
  std::uint64_t token = 0;
  bool resuming = false;  // The token has been granted before, so it must not start a new lease.
  bool goodbye = false;
  SensorSet sensors;
  std::uint64_t sensors_digest = 0;
  // The source waits for no verdict before offered.first, and has nothing yet from offered.end on.
  RoundRange offered;

  GROVE_FIELDS(token, resuming, goodbye, sensors, sensors_digest, offered)
};

// A reading within this time of the present is not ahead of it.
inline constexpr Micros max_credible_lead = 60 * second;

// What a source says beside its Attach, mostly about time.
struct Dating {
  // The gap before offered.first may be a mistake, so no round is to become final on its account.
  bool doubts_leap = false;
  // The Unix times of its first and last reading, or 0. An unused deployment that began after both, and has
  // no origin of its own, begins earlier.
  Micros history_first = 0;
  Micros history_last = 0;
  // It has refused readings in the rounds that it now skips, which a later run with its token must hear too.
  bool has_declined = false;
  RunId run = 0;
};

// The flags share a number, of which version 4 knew only the lowest bit.
inline void decode(ByteReader& in, Dating& dating) {
  const std::uint64_t flags = in.number();
  require_format(flags < 8, "a dating with an unknown flag");
  dating.doubts_leap = (flags & 1) != 0;
  dating.has_declined = (flags & 2) != 0;
  decode(in, dating.history_first);
  decode(in, dating.history_last);
  dating.run = (flags & 4) != 0 ? decoded<RunId>(in) : 0;
}

// Goes with the goodbye of a binding lease, so that the next one can keep its unsealed rounds open.
struct Bequest {
  std::uint64_t heir = 0;  // The token that the same source will ask with next, if any.
  Bytes note;              // For the next holder alone to read. Without one, the lease just ends.

  GROVE_FIELDS(heir, note)
};

enum class LeaseState : std::uint8_t {
  active,
  lapsed,  // It used up its grace. It resumes once it offers a round past where it stood.
  released,
  fenced,
  retired,
  not_allowed,
  beyond_horizon,
  forgotten,
  held,  // A binding lease has one of its sensors.
  last = held,
};

// How far the holder of a binding lease has promised to add nothing. A later seal always compares higher, so
// seals can be repeated and reordered.
struct Seal {
  Round below = 0;
  // If not, every round counts as sealed once it is sent, which needs no message.
  bool trails = false;
  Micros lateness = 0;  // How long the holder means to keep a round open after its end. Only health reads it.

  auto operator<=>(const Seal&) const = default;
  GROVE_FIELDS(below, trails, lateness)
};

// Sensors that follow one another in a lease, and are alike.
struct LeaseRun {
  std::uint32_t count = 0;
  SeriesId series = 0;
  std::uint64_t steps = 0;
  Round start = 0;  // Earlier sources spoke for the rounds before this.
  bool has_extremes = false;
  // Rounds in which an earlier source, having leapt ahead, may have reported these sensors. The relay leaves
  // out what this one has for them.
  RoundSet taken;
};

// No run is empty, so a count of 0 can announce taken rounds, which few runs have.
inline void encode(ByteWriter& out, const LeaseRun& run) {
  if (!run.taken.empty()) {
    out.number(0);
    encode(out, run.taken);
  }
  encode(out, run.count);
  encode(out, run.series);
  encode(out, flagged_steps(run));
  encode(out, run.start);
}

inline void decode(ByteReader& in, LeaseRun& run) {
  decode(in, run.count);
  if (run.count == 0) {
    decode(in, run.taken);
    decode(in, run.count);
  }
  decode(in, run.series);
  set_flagged_steps(run, in.number());
  decode(in, run.start);
}

}  // namespace grove::old
