#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "results/sqlite.h"
#include "results/timeline.h"
#include "results/totals.h"

// The table of summaries, which the index and the archive each have. A summary is the totals of each series
// over one window of the clock. Windows with no reading have none.
namespace grove {

// By level. Each divides the next.
inline constexpr std::array<Micros, 5> summary_lengths = {5 * second, 60 * second, 600 * second,
                                                          3600 * second, 86400 * second};
inline constexpr std::size_t summary_levels = summary_lengths.size();

inline constexpr const char* create_summary_table =
    "CREATE TABLE summaries(level, first, past, checksum, body, PRIMARY KEY(level, first))";

// Totals by series, for windows of one level by their first round.
using WindowTotals = std::map<Round, std::vector<Totals>>;

// Adds to the stored summaries of `level` and of every longer one.
void grow_summaries(sqlite::Connection& database, const Timeline& timeline, std::size_t level,
                    const WindowTotals& gains);

// Adds the level's summaries that start in `rounds` to `totals`.
void read_summaries(sqlite::Connection& database, std::size_t level, RoundRange rounds,
                    std::vector<Totals>& totals);

}  // namespace grove
