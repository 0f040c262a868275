#pragma once

#include <variant>

#include "gateway/journal/intent.h"
#include "gateway/journal/journal_disk.h"
#include "protocol/rosters/host_entry.h"

// What a gateway's hosts say to each other.
namespace grove::journal {

enum class Uplink : std::uint8_t { unsure, works, out, last = out };
// How far a member that is stopping has come in this run.
enum class Signing : std::uint8_t { none, offers, has_signed, last = has_signed };

// What others must hear at once when it changes.
struct Stance {
  HistoryId history = 0;  // The collector's newest, as far as it has heard.
  Term promised;
  bool knows_roster = false;
  bool is_current = false;
  bool is_primary = false;
  bool is_following = false;
  bool is_leaving = false;
  bool is_reserve = false;
  bool has_room = false;
  bool is_slow = false;  // Its disk is far slower than another host's.
  Uplink uplink = Uplink::unsure;
  Intent intent;
  bool was_overruled = false;       // It had committed records that the primary lacks.
  Signing signing = Signing::none;  // These four are a SignOver's.
  std::optional<Signature> signature;
  bool accepts_journal = false;
  bool goes_on_alone = false;

  bool would_be_member() const { return has_room && !is_leaving; }
  bool operator==(const Stance&) const = default;
  GROVE_FIELDS(history, promised, knows_roster, is_current, is_primary, is_following, is_leaving, is_reserve,
               has_room, is_slow, uplink, intent, was_overruled, signing, signature, accepts_journal,
               goes_on_alone)
};

// The first message on a connection, and its sign of life.
struct Status {
  Stance stance;
  Roster roster;
  Position last;
  Position committed;
  std::uint64_t question = 0;  // It rises with each new connection of the sender's.
  std::uint64_t answers = 0;   // The receiver's last question.
  JournalId journal = 0;
  std::optional<Delays> syncs;

  GROVE_FIELDS(stance, roster, last, committed, question, answers, journal, syncs)
};

struct Invite {
  Term term;
  Outline outline;
  bool is_alone = false;  // The term's commits wait for no other member.

  GROVE_FIELDS(term, outline, is_alone)
};

// The answer to an Invite, once its term is promised.
struct Follow {
  Term term;
  LogIndex last_shared = 0;

  GROVE_FIELDS(term, last_shared)
};

struct Append {
  Term term;
  LogIndex first_index = 0;
  std::vector<Record> records;
  Position committed;
  LogIndex first_kept = 0;

  GROVE_FIELDS(term, first_index, records, committed, first_kept)
};

struct Synced {
  Term term;
  LogIndex index = 0;

  GROVE_FIELDS(term, index)
};

// From a member whose copy damage has cut short here, while no member is current.
struct Lack {
  Position last;

  GROVE_FIELDS(last)
};

// The answer.
struct Patch {
  Position last;
  LogIndex first_index = 0;
  std::vector<Record> records;
  Bytes debris;  // As for a JournalDisk, if the sender's copy ends there too.

  GROVE_FIELDS(last, first_index, records, debris)
};

using Message = std::variant<Status, Invite, Follow, Append, Synced, Lack, Patch>;

void write_message(const Message& message, Bytes& frame);
// Throws MalformedInput.
Message read_message(ByteView frame);

}  // namespace grove::journal
