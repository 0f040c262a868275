#include "results/chapter.h"

#include <algorithm>

namespace grove {

RoundRange overlap(RoundRange a, RoundRange b) {
  const Round first = std::max(a.first, b.first);
  return {first, std::max(first, std::min(a.end, b.end))};
}

void unite(std::vector<RoundRange>& ranges, RoundRange rounds) {
  if (rounds.empty()) return;
  const auto first = std::ranges::lower_bound(ranges, rounds.first, {}, &RoundRange::end);
  const auto end = std::ranges::upper_bound(ranges, rounds.end, {}, &RoundRange::first);
  if (first == end) {
    ranges.insert(first, rounds);
    return;
  }
  *first = {std::min(rounds.first, first->first), std::max(rounds.end, (end - 1)->end)};
  ranges.erase(first + 1, end);
}

void Chapter::add_span(RoundRange rounds) {
  if (rounds.empty()) return;
  reached = std::max(reached, rounds.end);
  unite(spans, rounds);
  if (spans.size() <= max_spans) return;
  const auto gap_after = [&](std::size_t i) { return spans[i + 1].first - spans[i].end; };
  std::size_t narrowest = 0;
  for (std::size_t i = 1; i + 1 < spans.size(); ++i) {
    if (gap_after(i) < gap_after(narrowest)) narrowest = i;
  }
  unite(spans, {spans[narrowest].end, spans[narrowest + 1].first});
}

bool Chapter::touches(RoundRange rounds) const {
  return std::ranges::any_of(spans, [&](RoundRange span) { return !overlap(span, rounds).empty(); });
}

Bytes encode_chapter(const Chapter& chapter) {
  Bytes stored;
  ByteWriter out(stored);
  for (const std::uint64_t field : {chapter.first, chapter.end, chapter.final_before, chapter.final_after,
                                    chapter.reached, static_cast<std::uint64_t>(chapter.written_unix)}) {
    out.number(field);
  }
  out.number(chapter.spans.size());
  for (const RoundRange span : chapter.spans) {
    out.number(span.first);
    out.number(span.end);
  }
  out.number(chapter.rejected.size());
  for (const auto& [index, position] : chapter.rejected) {
    out.number(index);
    out.number(position);
  }
  return stored;
}

Chapter decode_chapter(ByteView stored) {
  ByteReader in(stored);
  Chapter chapter{in.number(), in.number(), in.number(), in.number(), in.number(), in.number<Micros>()};
  chapter.spans.resize(in.count());
  for (RoundRange& span : chapter.spans) span = {in.number(), in.number()};
  chapter.rejected.resize(in.count());
  for (auto& rejection : chapter.rejected) rejection = {in.number(), in.number<std::uint32_t>()};
  return chapter;
}

}  // namespace grove
