#pragma once

#include <span>
#include <vector>

#include "base/codec.h"

namespace grove {

// Rounds, or other numbers that mostly come in order, as sorted ranges that neither touch nor overlap.
class RoundSet {
 public:
  RoundSet() = default;
  explicit RoundSet(RoundRange rounds) { add(rounds); }

  void add(RoundRange rounds);
  void add_all(const RoundSet& more);
  void remove(RoundRange rounds);
  void drop_before(Round round);
  void clear() { ranges_.clear(); }

  std::span<const RoundRange> ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  Round size() const;
  Round end() const { return empty() ? 0 : ranges_.back().end; }
  // The first round at or after `round` that the set lacks.
  Round first_missing(Round round = 0) const;
  // The first run of `rounds` that the set lacks. Empty if it has them all.
  RoundRange first_gap_in(RoundRange rounds) const;
  bool contains(Round round) const { return first_missing(round) != round; }
  bool overlaps(RoundRange rounds) const { return first_gap_in(rounds) != rounds; }

  // Calls visit(RoundRange) for each run of `rounds` that the set lacks.
  template <class Visit>
  void for_each_gap_in(RoundRange rounds, Visit visit) const {
    for (RoundRange gap; !(gap = first_gap_in(rounds)).empty(); rounds.first = gap.end) visit(gap);
  }

  bool operator==(const RoundSet&) const = default;

 private:
  std::vector<RoundRange> ranges_;
};

RoundSet difference(const RoundSet& set, const RoundSet& left_out);
RoundSet intersection(const RoundSet& one, const RoundSet& other);

void encode(ByteWriter& out, const RoundSet& set);
void decode(ByteReader& in, RoundSet& set);

}  // namespace grove
