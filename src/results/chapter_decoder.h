#pragma once

#include <unordered_set>
#include <vector>

#include "protocol/ledger/log_entry.h"
#include "results/chapter.h"

namespace grove {

// The accepted partials of one log entry.
struct DecodedEntry {
  LogIndex index = 0;
  RoundRange rounds;  // They all lie within these.
  std::vector<Partial> partials;
};

// Decodes a chapter's entries in order, and counts the memory that they take.
class ChapterDecoder {
 public:
  // `campus` is no older than the entry.
  DecodedEntry decode(const Chapter& chapter, LogIndex index, ByteView bytes, const Campus* campus);
  // Of all entries so far, and of what the decoder has learnt from them.
  std::size_t decoded_bytes() const { return decoded_bytes_; }

 private:
  void count(const Partial& partial);

  EntryReader reader_;
  std::unordered_set<const Cover*> shared_covers_;
  std::size_t decoded_bytes_ = 0;
};

}  // namespace grove
