#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "gateway/journal/copy.h"

namespace grove::gateway {

// What the spool writes at once: some changes, or a snapshot. It takes any number of the journal's records,
// and counts only if its last is there.
struct Passage {
  bool is_snapshot = false;
  Bytes content;
};

// `snapshot_index` is where the last whole snapshot before it begins, or 0.
void cut_into_records(const Passage& passage, LogIndex snapshot_index, std::deque<Bytes>& records);

// Where the last snapshot that is known to be whole begins, or else the first index. Throws MalformedInput.
LogIndex last_snapshot_index(const journal::Copy& copy);

// Reads a copy's passages in order, from any record on.
class PassageReader {
 public:
  explicit PassageReader(LogIndex first) : next_(first) {}

  LogIndex next() const { return next_; }
  bool is_at_end(const journal::Copy& copy) const { return next_ > copy.last().index; }
  // Reads one record, and returns the passage that it ends, if any. Throws MalformedInput.
  std::optional<Passage> read(const journal::Copy& copy);
  // The same for a record from elsewhere.
  std::optional<Passage> take(ByteView content);
  // What it has of a passage whose next record is lost.
  std::optional<Passage> take_unfinished() { return std::exchange(begun_, std::nullopt); }
  // Of that passage's first record.
  LogIndex begun_at() const { return begun_at_; }
  std::size_t read_bytes() const { return read_bytes_; }

 private:
  LogIndex next_;
  LogIndex begun_at_ = 0;
  std::optional<Passage> begun_;
  std::size_t read_bytes_ = 0;
};

}  // namespace grove::gateway
