#include "model/moments/round_set.h"

#include <algorithm>
#include <utility>

namespace grove {

void RoundSet::add(RoundRange rounds) {
  if (rounds.empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, rounds.first, {}, &RoundRange::end);
  auto last = first;
  for (; last != ranges_.end() && last->first <= rounds.end; ++last)
    rounds = {std::min(rounds.first, last->first), std::max(rounds.end, last->end)};
  if (first == last) {
    ranges_.insert(first, rounds);
  } else {
    *first = rounds;
    ranges_.erase(first + 1, last);
  }
}

void RoundSet::add_all(const RoundSet& more) {
  for (const RoundRange range : more.ranges()) add(range);
}

void RoundSet::remove(RoundRange rounds) {
  if (rounds.empty()) return;
  for (const RoundRange range : std::exchange(ranges_, {})) {
    add({range.first, std::min(range.end, rounds.first)});
    add({std::max(range.first, rounds.end), range.end});
  }
}

void RoundSet::drop_before(Round round) {
  ranges_.erase(ranges_.begin(), std::ranges::upper_bound(ranges_, round, {}, &RoundRange::end));
  if (!empty()) ranges_.front().first = std::max(ranges_.front().first, round);
}

Round RoundSet::size() const {
  Round count = 0;
  for (const RoundRange range : ranges_) count += range.size();
  return count;
}

Round RoundSet::first_missing(Round round) const {
  const auto range = std::ranges::upper_bound(ranges_, round, {}, &RoundRange::end);
  return range != ranges_.end() && range->first <= round ? range->end : round;
}

RoundRange RoundSet::first_gap_in(RoundRange rounds) const {
  auto range = std::ranges::upper_bound(ranges_, rounds.first, {}, &RoundRange::end);
  if (range != ranges_.end() && range->first <= rounds.first) rounds.first = (range++)->end;
  if (range != ranges_.end()) rounds.end = std::min(rounds.end, range->first);
  return rounds;
}

RoundSet difference(const RoundSet& set, const RoundSet& left_out) {
  RoundSet rest;
  for (const RoundRange range : set.ranges())
    left_out.for_each_gap_in(range, [&](RoundRange gap) { rest.add(gap); });
  return rest;
}

RoundSet intersection(const RoundSet& one, const RoundSet& other) {
  return difference(one, difference(one, other));
}

void encode(ByteWriter& out, const RoundSet& set) {
  out.number(set.ranges().size());
  Round end = 0;
  for (const RoundRange& range : set.ranges()) {
    out.number(range.first - std::exchange(end, range.end));
    out.number(range.size());
  }
}

void decode(ByteReader& in, RoundSet& set) {
  set.clear();
  Round end = 0;
  for (std::size_t left = in.count(); left > 0; --left) {
    const Round first = end + in.number(no_round - end);
    end = first + in.number(no_round - first);
    set.add({first, end});
  }
}

}  // namespace grove
