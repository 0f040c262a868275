#pragma once

#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/units.h"

namespace grove {

class DamagedEntry : public MalformedInput {
 public:
  explicit DamagedEntry(LogIndex index)
      : MalformedInput("entry " + std::to_string(index) + " is damaged on this replica's disk"),
        index(index) {}

  LogIndex index;
};

// Reads applied entries back from a replica's disk. Any number of threads may use it at once, and none
// of them delays the log's writer.
class LogReader {
 public:
  // The view lasts only for the call.
  using Visit = std::function<void(LogIndex, ByteView entry)>;

  virtual ~LogReader() = default;

  // Retention has dropped what came before this index.
  virtual LogIndex first_index() const = 0;
  // Visits, in order, the application's entries from `first` to `end - 1`, which must have been applied.
  // Indexes have gaps, where consensus keeps entries of its own. Returns false if retention has dropped
  // any of them. Throws DamagedEntry if the disk has damaged one.
  virtual bool read(LogIndex first, LogIndex end, const Visit& visit) const = 0;
};

}  // namespace grove
