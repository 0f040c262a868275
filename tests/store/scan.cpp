#include "store/scan.h"

#include "base/assert.h"

namespace grove::store {

std::vector<RoundRange> Scan::next_windows(const Snapshot& snapshot, std::size_t most) const {
  const Round end = std::min(rest_.end, snapshot.last_occupied(rest_).value_or(snapshot.kept_from()) + 1);
  std::vector<RoundRange> windows;
  for (Round round = snapshot.first_occupied(rest_).value_or(end); round < end && windows.size() < most;) {
    const RoundRange window = windows.emplace_back(intersection(window_of_(round), rest_));
    GROVE_ASSERT(window.first <= round && round < window.end);
    round = window.end;
  }
  return windows;
}

bool Scan::next(const Snapshot& snapshot, std::size_t max_cells, Table& out, Step step) {
  if (rest_.empty()) return false;
  // Dropped rounds must not pass for a gap.
  if (rest_.first < snapshot.kept_from(window_of_ ? snapshot.levels().count() - 1 : 0))
    throw RoundsDropped(rest_.first, snapshot.kept_from());
  const std::size_t most = std::max<std::size_t>(1, max_cells / std::max<std::size_t>(1, columns_.count()));
  if (window_of_) {
    read_windows(snapshot, columns_, next_windows(snapshot, most), out, step);
  } else {
    read_rounds(snapshot, columns_, snapshot.occupied(rest_, most).ranges(), out, step);
  }
  if (out.rows.empty()) return false;
  rest_.first = out.rows.back().end;
  return true;
}

}  // namespace grove::store
