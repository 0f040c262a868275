#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace grove {

// The log entries first, first + 1, ..., end - 1.
struct EntryRange {
  LogIndex first = 0;
  LogIndex end = 0;
};

// What the index knows of a run of log entries that can be decoded alone.
struct Chapter {
  // A partial that is in the log but was not taken.
  struct Rejection {
    LogIndex index = 0;
    std::uint32_t position = 0;

    auto operator<=>(const Rejection&) const = default;
  };

  static constexpr std::size_t max_spans = 16;

  LogIndex first = 0;
  LogIndex end = 0;
  // These three never fall from one chapter to the next.
  Round final_before = 0;  // No round below it has a reading here or later.
  Round final_after = 0;
  Round reached = 0;  // No round from it on has a reading here or earlier.
  Micros written_unix = 0;
  std::vector<RoundRange> spans;    // Sorted and apart. They cover every saved reading, and maybe more.
  std::vector<Rejection> rejected;  // Sorted.

  void add_span(RoundRange rounds);
  bool touches(RoundRange rounds) const;
};

Bytes encode_chapter(const Chapter& chapter);
Chapter decode_chapter(ByteView stored);

RoundRange overlap(RoundRange a, RoundRange b);

// Adds `rounds` to ranges that are sorted and apart, and keeps them so.
void unite(std::vector<RoundRange>& ranges, RoundRange rounds);

}  // namespace grove
