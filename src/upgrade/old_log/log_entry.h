#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "model/campus/campus.h"
#include "model/moments/partial_codec.h"
#include "planner/plan.h"
#include "upgrade/old_log/lease.h"
#include "upgrade/old_log/partial_format_1.h"
#include "upgrade/old_log/supplement.h"

namespace grove::old {

inline constexpr std::uint64_t entry_format_version = 7;

struct SetCampus {
  std::shared_ptr<const Campus> campus;
};

struct SetPlan {
  Plan plan;
  LinkRates link_rates;
};

struct AttachSource {
  SegmentId segment = 0;  // From the source's certificate, not from the source.
  Attach attach;
  bool binding = false;
  Bequest bequest;
  bool knows_taken_rounds = true;  // Those of a LeaseRun. An older source starts after them.
  Dating dating;
  std::optional<Claim> claim;  // Only with `binding`.

  GROVE_FIELDS(segment, attach, binding, bequest, knows_taken_rounds, dating, claim)
};

// These sensors are no longer expected until they return.
struct Expire {
  SensorSet sensors;
  bool by_operator = false;  // Only then does it touch a binding lease.

  GROVE_FIELDS(sensors, by_operator)
};

// What the leader's index shows of the rounds that Strays doubts.
struct FoundStrays {
  RoundSet rounds;

  GROVE_FIELDS(rounds)
};

// The leader's own files have a later campus than a restore has left, with other ways to the collector. So a
// gateway may be acknowledging readings, and be unable to say so.
struct AwaitEdit {
  std::uint32_t known_version = 0;

  GROVE_FIELDS(known_version)
};

// This much of the entry's time is a leap of the clocks that the replicas cannot vouch for.
struct DoubtClock {
  Micros leap = 0;

  GROVE_FIELDS(leap)
};

// The order is part of the stored format.
using Command = std::variant<Partial, AttachSource, Expire, SetCampus, SetPlan, Supplement, FoundStrays,
                             AwaitEdit, DoubtClock>;

struct LogEntry {
  bool opens_chapter = false;  // Partials from this entry on are coded without any before it.
  std::uint64_t term = 0;
  Micros unix_time = 0;  // By the leader's clock.
  std::vector<Command> commands;
  std::uint64_t format_version = entry_format_version;
};

void decode(ByteReader& in, SetCampus& command);
void decode(ByteReader& in, SetPlan& command);

// Decodes entries in order, from the start of any chapter. Throws MalformedInput.
class EntryReader {
 public:
  // `campus` is the one before the entry, if there is one, or any later version.
  LogEntry read(ByteView bytes, const Campus* campus);

  void load(ByteReader& in, std::uint64_t checkpoint_format);

 private:
  Format1PartialDecoder format_1_partials_;
  PartialDecoder partials_{RecordOrder::by_series};
};

}  // namespace grove::old
