#include "results/summary_table.h"

#include "base/assert.h"
#include "results/totals_codec.h"

namespace grove {

void grow_summaries(sqlite::Connection& database, const Timeline& timeline, std::size_t level,
                    const WindowTotals& gains) {
  const bool is_longest = level + 1 == summary_levels;
  WindowTotals longer;
  std::vector<Totals> totals;
  Bytes body;
  for (const auto& [first, gain] : gains) {
    // An amended repeat changes the sums and not the count, and one that is confirmed only the extremes.
    if (std::ranges::all_of(gain, [](const Totals& cell) { return cell == Totals{}; })) continue;
    const RoundRange window = timeline.window_of(first, summary_lengths[level]);
    GROVE_ASSERT(window.first == first);
    totals = gain;
    read_summaries(database, level, window, totals);
    body.clear();
    encode_totals(totals, body);
    database.run("INSERT OR REPLACE INTO summaries VALUES(?, ?, ?, ?, ?)",
                 {level, window.first, window.end, sqlite::checksum_of(body), body});
    if (is_longest) continue;
    const Round longer_first = timeline.window_of(first, summary_lengths[level + 1]).first;
    add_by_series(longer.try_emplace(longer_first, totals.size()).first->second, gain);
  }
  if (!is_longest) grow_summaries(database, timeline, level + 1, longer);
}

void read_summaries(sqlite::Connection& database, std::size_t level, RoundRange rounds,
                    std::vector<Totals>& totals) {
  sqlite::Rows rows =
      database.query("SELECT body, checksum FROM summaries WHERE level = ? AND first >= ? AND first < ?",
                     {level, rounds.first, rounds.end});
  std::vector<Totals> stored;
  while (rows.next()) {
    ByteReader in(rows.checked_body());
    decode_totals(in, stored);
    add_by_series(totals, stored);
  }
}

}  // namespace grove
