#pragma once

#include <algorithm>
#include <vector>

#include "base/round_clock.h"
#include "model/moments/cover.h"
#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"
#include "model/moments/stint.h"

namespace grove {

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
  // no origin of its own, begins earlier. A source that only says that it is dated gives any last time.
  Micros history_first = 0;
  Micros history_last = 0;
  // It has refused readings in the rounds that it now skips, which a later run with its token must hear too.
  bool has_declined = false;
  RunId run = 0;
  // Its rounds may become final ahead of the clock, and its goodbye ends the wait for its sensors at once.
  bool is_replay = false;

  // Whether the clock numbers its rounds.
  bool is_dated() const { return history_last != 0 && !is_replay; }
  bool operator==(const Dating&) const = default;
};

// The flags share a number.
inline void encode(ByteWriter& out, const Dating& dating) {
  out.number((dating.doubts_leap ? 1 : 0) | (dating.has_declined ? 2 : 0) | (dating.run != 0 ? 4 : 0) |
             (dating.is_replay ? 8 : 0));
  encode(out, dating.history_first);
  encode(out, dating.history_last);
  if (dating.run != 0) encode(out, dating.run);
}

inline void decode(ByteReader& in, Dating& dating) {
  const std::uint64_t flags = in.number();
  require_format(flags < 16, "a dating with an unknown flag");
  dating.doubts_leap = (flags & 1) != 0;
  dating.has_declined = (flags & 2) != 0;
  dating.is_replay = (flags & 8) != 0;
  decode(in, dating.history_first);
  decode(in, dating.history_last);
  dating.run = (flags & 4) != 0 ? decoded<RunId>(in) : 0;
}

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

// What the log holds of a binding lease beside its rounds.
struct BindingState {
  Seal seal;
  std::uint64_t supplements = 0;  // The number of the next reading or repeat that it takes.
  Micros unix_time = 0;           // By the leader's clock.
  std::uint32_t campus_version = 0;

  GROVE_FIELDS(seal, supplements, unix_time, campus_version)
};

// Where a sensor counted until an edit gave it another id.
struct FormerSeries {
  SeriesId series = 0;
  Round end = 0;

  bool operator==(const FormerSeries&) const = default;
  GROVE_FIELDS(series, end)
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
  std::vector<std::uint64_t> band_edges;
  std::vector<FormerSeries> formers;  // In order, and of the same metric. No source hears of them.

  SeriesId series_in(Round round) const {
    const auto former = std::ranges::upper_bound(formers, round, {}, &FormerSeries::end);
    return former == formers.end() ? series : former->series;
  }
};

// No run is empty, so a count of 0 can announce what few runs have: taken rounds, or after none its formers.
inline void encode(ByteWriter& out, const LeaseRun& run) {
  if (!run.formers.empty()) {
    out.number(0);
    encode_all(out, RoundSet(), run.formers);
  }
  if (!run.taken.empty()) {
    out.number(0);
    encode(out, run.taken);
  }
  encode(out, run.count);
  encode(out, run.series);
  encode(out, CoverSeries::of(run.series, run.count, run).packed_metric());
  encode(out, run.start);
  for (const std::uint64_t edge : run.band_edges) encode(out, edge);
}

inline void decode(ByteReader& in, LeaseRun& run) {
  for (decode(in, run.count); run.count == 0; decode(in, run.count)) {
    decode(in, run.taken);
    if (run.taken.empty()) decode(in, run.formers);
  }
  require_format(std::ranges::is_sorted(run.formers, {}, &FormerSeries::end),
                 "a lease's former series are out of order");
  decode(in, run.series);
  CoverSeries part;
  part.unpack_metric(in.number());
  set_flagged_steps(run, flagged_steps(part));
  decode(in, run.start);
  run.band_edges.resize(std::max(part.band_count - 1, 0));
  for (std::uint64_t& edge : run.band_edges) decode(in, edge);
  require_format(std::ranges::is_sorted(run.band_edges) &&
                     (run.band_edges.empty() || run.band_edges.back() <= run.steps),
                 "a lease has impossible bands");
}

// The committed answer to an Attach. It settles every round of the source before `frontier`: a reading
// there is saved unless its round is in `late`, before its run's start, or taken for its run. If
// `late` begins with an empty range, nothing is known of the rounds before that.
struct Grant {
  LeaseState state = LeaseState::not_allowed;
  Round frontier = 0;
  std::vector<RoundRange> late;
  std::vector<LeaseRun> runs;
  std::uint64_t incarnation = 0;
  RoundClock clock;
  Round present_round = 0;
  std::uint32_t home = 0;  // Which of its segment's relays the plan expects the source at.
  Round history_end = 0;   // The rounds before it are older than the deployment, and can only be imported.
  bool goes_by_clock = false;  // No round becomes final ahead of the clock, except in a stated replay.
  // Rounds past the starts that an earlier source spoke for, having left holes before them.
  Trailing<RoundSet> reported;
  Trailing<BindingState> binding;
  Trailing<bool> has_all_rows;  // A gateway's lease is left with only supplements to send.

  GROVE_FIELDS(state, frontier, late, runs, incarnation, clock, present_round, home, history_end,
               goes_by_clock, reported, binding, has_all_rows)
};

}  // namespace grove
