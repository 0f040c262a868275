#include "upgrade/format_9/declined_rounds.h"

namespace grove::format_9 {

void add_skipped(std::vector<RoundRange>& late, const RoundSet& held, Round end) {
  held.for_each_gap_in({late.empty() ? 0 : late.back().end, end}, [&](RoundRange gap) {
    if (late.empty() || late.back().end != gap.first) late.push_back(gap);
    late.back().end = gap.end;
  });
  if (late.size() <= max_late_ranges) return;
  late.erase(late.begin(), late.end() - max_late_ranges);
  late.front().first = late.front().end;  // As in a Grant.
}

}  // namespace grove::format_9
