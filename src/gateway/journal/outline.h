#pragma once

#include "protocol/rosters/roster.h"

namespace grove::journal {

// Which records a copy holds. Two copies that hold the same position are equal up to it.
class Outline {
 public:
  bool empty() const { return starts_.empty(); }
  LogIndex first_index() const { return empty() ? 1 : starts_.front().index; }
  Position last() const { return empty() ? Position{} : Position{starts_.back().term, last_index_}; }
  bool holds(const Position& position) const;
  // The last index that both hold with the same term, or 0.
  LogIndex last_shared_with(const Outline& other) const;

  // The first may have any index.
  bool can_add(const Position& position) const;
  void add(const Position& position);
  void drop_from(LogIndex index);
  // The last record always stays.
  void forget_before(LogIndex index);

  friend void encode(ByteWriter& out, const Outline& outline);
  friend void decode(ByteReader& in, Outline& outline);

 private:
  std::vector<Position> starts_;  // The first that it holds of each term.
  LogIndex last_index_ = 0;
};

}  // namespace grove::journal
