#pragma once

#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "model/campus/campus.h"
#include "model/moments/lease.h"
#include "model/moments/partial_codec.h"
#include "model/moments/supplement.h"
#include "planner/plan.h"
#include "protocol/ledger/change_token.h"
#include "protocol/ledger/lost_log.h"
#include "protocol/ledger/prepared_campus.h"
#include "protocol/ledger/survivor.h"
#include "protocol/seats/reports.h"

namespace grove {

inline constexpr std::uint64_t entry_format_version = 10;

struct SetCampus {
  std::shared_ptr<const Campus> campus;
  // If it brings back edits that a restore has undone: the end of the ids that those had.
  SensorId lost_ids_end = 0;
  std::optional<Round> lost_round;  // Where this very version began before the restore, if that is known.
  std::shared_ptr<const PreparedCampus> prepared;  // Of this very campus, or null. It only saves work.

  SetCampus with_preparation() const {
    return {campus, lost_ids_end, lost_round, prepared ? prepared : std::make_shared<PreparedCampus>(campus)};
  }
};

struct SetPlan {
  Plan plan;
  LinkRates link_rates;
};

struct AttachSource {
  SegmentId segment = 0;  // From the source's certificate, not from the source.
  Attach attach;
  bool binding = false;
  Dating dating;
  std::optional<Pass> pass;  // From a gateway.

  GROVE_FIELDS(segment, attach, binding, dating, pass)
};

// These sensors are no longer expected until they return.
struct Expire {
  SensorSet sensors;
  bool by_operator = false;  // Only then does it touch a binding lease.
  // Only these lose their seats, so a command that is repeated cannot hit a successor.
  std::set<JournalId> journals;
  bool only_unheard =
      false;  // It ends no lease, but only a restore's wait for gateways that nobody knows of.
  bool only_journals =
      false;  // A person has named the one journal. It retires all of that, and touches no other source.

  static Expire of_unheard(SensorSet sensors) { return {std::move(sensors), true, {}, true}; }

  GROVE_FIELDS(sensors, by_operator, journals, only_unheard, only_journals)
};

// These sensors have no lease, and the rounds before `below` stop waiting for them. Later rounds wait again.
struct Excuse {
  SensorSet sensors;
  Round below = 0;

  GROVE_FIELDS(sensors, below)
};

// A person's decision that a journal goes on with these hosts' copies, whatever those lack.
struct KeepCopy {
  JournalId journal = 0;
  std::set<journal::HostName> hosts;

  GROVE_FIELDS(journal, hosts)
};

// A person's decision that rounds become final without the readings that these journals have dropped.
struct AcceptLoss {
  std::set<RetiredPart> parts;

  GROVE_FIELDS(parts)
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
using Command =
    std::variant<Partial, AttachSource, Expire, SetCampus, SetPlan, Supplement, GatewayReport, AwaitEdit,
                 DoubtClock, ChangeToken, KeepCopy, LostLog, Survivor, Excuse, AcceptLoss>;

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

// The memory that a decoded cover takes.
inline std::size_t decoded_size(const Cover& cover) {
  constexpr std::size_t overhead_bytes = 64;  // Of its several allocations.
  return sizeof(Cover) + overhead_bytes + cover.sensors.ranges().size_bytes() +
         cover.series.size() * (sizeof(CoverSeries) + sizeof(RecordShape));
}

struct LogEntry {
  bool opens_chapter = false;  // Partials from this entry on are coded without any before it.
  std::uint64_t term = 0;
  Micros unix_time = 0;  // By the leader's clock.
  std::vector<Command> commands;
};

void encode(ByteWriter& out, const SetCampus& command);
// If the bytes are those of the `expected` campus, it takes that one and decodes none.
void decode(ByteReader& in, SetCampus& command, std::shared_ptr<const PreparedCampus> expected = nullptr);
void encode(ByteWriter& out, const SetPlan& command);
void decode(ByteReader& in, SetPlan& command);

// What a leader keeps of an entry until it applies it, so that it need not decode the records that it has
// encoded.
struct OwnEntry {
  std::uint64_t term = 0;
  std::vector<Command> commands;
  // For the first commands, or none: how a partial came coded. Writing the entry uses them up.
  std::vector<std::unique_ptr<const PartialCoding>> codings;
  std::vector<std::optional<PartialEcho>> echoes;  // For each command.
};

// Encodes one leader's entries, and starts a chapter whenever the last has grown long.
class EntryWriter {
 public:
  static constexpr std::size_t max_chapter_entries = 1024;
  // A new chapter forgets all covers and forecasts. That keeps stale ones out of checkpoints, but learning
  // them again costs as much as ten rounds do. So a chapter has room for some hundred rounds of all its
  // series, and at least for 4 MiB. Both count bytes as a reader holds them.
  static constexpr std::size_t chapter_bytes_per_series = 8192;
  static constexpr std::size_t least_chapter_bytes = std::size_t{4} << 20;

  // Whether the next entry will.
  bool opens_chapter() const {
    return chapter_entries_ == 0 || chapter_entries_ >= max_chapter_entries ||
           chapter_bytes_ >= std::max(least_chapter_bytes, series_end_ * chapter_bytes_per_series);
  }
  Bytes write(std::uint64_t term, Micros unix_time, const std::vector<Command>& commands);
  // The same, and it fills in the echoes.
  Bytes write(OwnEntry& entry, Micros unix_time);

 private:
  Bytes write(std::uint64_t term, Micros unix_time, const std::vector<Command>& commands, OwnEntry* own);
  void write_partial(ByteWriter& out, const Partial& partial, OwnEntry* own, std::size_t position);

  PartialEncoder partials_;
  std::size_t chapter_entries_ = 0;
  std::size_t chapter_bytes_ = 0;
  SeriesId series_end_ = 0;  // After the highest that the chapter has.
};

// The stored form of the campus, if the entry begins with an edit. It throws nothing, and needs no reader.
std::string_view campus_at_head_of(ByteView entry);

// Decodes entries in order, from the start of any chapter. Throws MalformedInput.
class EntryReader {
 public:
  // `own` is the next entry of its term. If the bytes are of that term, its partials are used up.
  LogEntry read(ByteView bytes, const std::shared_ptr<const PreparedCampus>& expected_campus = nullptr,
                OwnEntry* own = nullptr);

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  PartialDecoder partials_;
};

}  // namespace grove
