#pragma once

#include "gateway/host/membership.h"
#include "gateway/journal/copy.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// Where a host keeps what outlasts it. A failure throws, and the process must then end.
class HostDisk {
 public:
  virtual ~HostDisk() = default;
  // It is durable on return. If it names another journal than the last, the copy is empty from then on.
  virtual void save(const HostRecord& record) = 0;
  // Valid until the journal changes.
  virtual journal::JournalDisk& copy() = 0;
  // Lets the copy begin past its damage, if what follows suffices. Ask for the copy again afterwards.
  virtual bool skip_damage(const std::function<bool(const journal::Copy&)>& /*suffices*/) { return false; }
  virtual bool has_room_for(const UndeliveredReadings& /*readings*/, const Campus& /*campus*/) {
    return true;
  }
  // For the first files of another journal.
  virtual bool has_room_for_journal() { return true; }
  virtual void keep(const UndeliveredReadings& readings, const Campus& campus) = 0;
  // Whether it still has what it was given to keep. A person deletes that.
  virtual bool has_kept() { return true; }
  // The record of the copy up to which it has kept the refusals, or 0. A crash may take that back.
  virtual LogIndex listed_through() { return 0; }
  virtual void save_listed_through(LogIndex /*index*/) {}
  // Whether the copy takes so much of the disk that it should keep no more than the usual limits.
  virtual bool is_crowded() { return false; }
};

}  // namespace grove::gateway
