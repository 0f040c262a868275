#pragma once

#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "model/campus/campus.h"
#include "model/moments/partial_codec.h"
#include "planner/plan.h"
#include "upgrade/format_9/attach.h"
#include "upgrade/format_9/change_token.h"
#include "upgrade/format_9/lost_log.h"
#include "upgrade/format_9/reports.h"
#include "upgrade/format_9/supplement.h"
#include "upgrade/format_9/survivor.h"

namespace grove::format_9 {

inline constexpr std::uint64_t entry_format_version = 9;

struct SetCampus {
  std::shared_ptr<const Campus> campus;
  // If it brings back edits that a restore has undone: the end of the ids that those had.
  SensorId lost_ids_end = 0;
  std::optional<Round> lost_round;  // Where this very version began before the restore, if that is known.
};

struct SetPlan {
  Plan plan;
  LinkRates link_rates;
};

struct AttachSource {
  SegmentId segment = 0;  // From the source's certificate, not from the source.
  Attach attach;
  bool binding = false;
  bool knows_taken_rounds = true;  // Those of a LeaseRun. An older source starts after them.
  Dating dating;
  std::optional<Pass> pass;  // From a gateway.

  GROVE_FIELDS(segment, attach, binding, knows_taken_rounds, dating, pass)
};

// These sensors are no longer expected until they return.
struct Expire {
  SensorSet sensors;
  bool by_operator = false;  // Only then does it touch a binding lease.
  // Only these lose their seats, so a command that is repeated cannot hit a successor.
  std::set<JournalId> journals;
  bool only_unheard =
      false;  // It ends no lease, but only a restore's wait for gateways that nobody knows of.

  static Expire of_unheard(SensorSet sensors) { return {std::move(sensors), true, {}, true}; }

  GROVE_FIELDS(sensors, by_operator, journals, only_unheard)
};

// A person's decision that a journal goes on with these hosts' copies, whatever those lack.
struct KeepCopy {
  JournalId journal = 0;
  std::set<journal::HostName> hosts;

  GROVE_FIELDS(journal, hosts)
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
using Command = std::variant<Partial, AttachSource, Expire, SetCampus, SetPlan, Supplement, GatewayReport,
                             AwaitEdit, DoubtClock, ChangeToken, KeepCopy, LostLog, Survivor>;

// Calls visit(const Partial&) for each partial of the command, and for each of their waves.
template <class Visit>
void for_each_partial(const Command& command, Visit visit) {
  if (const auto* partial = std::get_if<Partial>(&command)) {
    visit(*partial);
    for (const Partial& wave : partial->waves) visit(wave);
  }
  if (const auto* supplement = std::get_if<Supplement>(&command)) {
    for (const Partial& partial : supplement->partials) visit(partial);
  }
}

struct LogEntry {
  bool opens_chapter = false;  // Partials from this entry on are coded without any before it.
  std::uint64_t term = 0;
  Micros unix_time = 0;  // By the leader's clock.
  std::vector<Command> commands;
};

void encode(ByteWriter& out, const SetCampus& command);
void decode(ByteReader& in, SetCampus& command);
void encode(ByteWriter& out, const SetPlan& command);
void decode(ByteReader& in, SetPlan& command);

// Decodes entries in order, from the start of any chapter. Throws MalformedInput.
class EntryReader {
 public:
  LogEntry read(ByteView bytes);

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  PartialDecoder partials_{RecordOrder::by_series};
};

}  // namespace grove::format_9
