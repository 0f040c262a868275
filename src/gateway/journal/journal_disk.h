#pragma once

#include <functional>

#include "base/delays.h"
#include "gateway/journal/outline.h"

namespace grove::journal {

inline constexpr std::size_t max_record_bytes = std::size_t{8} << 20;

struct Record {
  Term term;
  Bytes content;  // Empty in the record that opens a term.

  GROVE_FIELDS(term, content)
};

// A member's word that its partner may go on without it.
struct Signature {
  Revision roster;
  HostName heir;
  Position last;  // Of its copy then. The heir had synced all of that.

  bool operator==(const Signature&) const = default;
  GROVE_FIELDS(roster, heir, last)
};

struct Promises {
  Roster roster;  // A host takes no record of an earlier roster or term than these two.
  Term term;
  std::optional<Signature> signature;  // With one, it is not current until it has caught up with a primary.
};

// Where one host keeps its copy. A failure throws, and the process must then end.
class JournalDisk {
 public:
  struct Contents {
    Promises promises;
    Outline outline;
    Position committed;
  };

  virtual ~JournalDisk() = default;

  // Call it first. All that it finds is durable.
  virtual Contents recover() = 0;
  virtual Record read(LogIndex index) = 0;
  // If not, it still has a reserve for a few records.
  virtual bool has_room() = 0;
  // Reads the next part of the old records, so that damage shows while there is a second copy.
  virtual void scrub() = 0;
  // Of records, and of trials.
  virtual TimeSpent syncs() { return {}; }
  // Begins a sync that nothing waits for, unless the last is still under way.
  virtual void begin_trial() {}
  virtual bool has_set_aside() { return false; }
  // Some of the sound records that follow this one among those last set aside. None unless it is there
  // itself.
  virtual std::vector<Record> set_aside_after(const Position& /*position*/) { return {}; }
  // All sound records that were set aside and come later than this one, in order. There may be gaps.
  using Visitor = std::function<void(LogIndex, const Record&)>;
  virtual void for_each_set_aside(const Position& /*after*/, const Visitor& /*visit*/) {}
  // The bytes that followed the copy's last record, among those last set aside.
  virtual Bytes debris() { return {}; }
  // The next record, if its own debris and another copy's have all of that between them.
  virtual std::optional<Record> splice(ByteView /*other_debris*/) { return std::nullopt; }

  // These are durable when they return.
  virtual void save(const Promises& promises) = 0;
  // Keeps another copy of these records, for a person.
  virtual void set_aside_from(LogIndex index) = 0;
  virtual void drop_from(LogIndex index) = 0;

  // Durable after the next sync that succeeds. One fails only if another program has used up the reserve.
  virtual void append(LogIndex index, const Record& record) = 0;
  virtual bool sync() = 0;

  // A power cut may undo these two.
  virtual void mark_committed(const Position& position) = 0;
  // It may keep more, and returns the first index that it has kept.
  virtual LogIndex forget_before(LogIndex index) = 0;
};

}  // namespace grove::journal
