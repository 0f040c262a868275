#include "upgrade/net_cells.h"

#include <gtest/gtest.h>

#include <random>

namespace grove::upgrade {
namespace {

struct Step {
  SensorId sensor = 0;  // Two share a series.
  Round round = 0;
  std::uint64_t value = 0;
  bool withdraws = false;

  Partial partial() const {
    SensorSet alone;
    alone.append(sensor);
    Partial partial{{round, round + 1}, make_cover(std::move(alone), 0, {{sensor / 2, 1, max_steps}})};
    pack_records(partial,
                 [&](std::size_t, std::uint32_t) { return Record{1, value, Uint128{value} * value}; });
    return partial;
  }
};

TEST(NetCells, AddUpToTheReadingsThatStay) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Step> log;
    std::map<std::pair<SensorId, Round>, std::uint64_t> staying;
    while (log.size() < 300) {
      const std::pair<SensorId, Round> cell(random() % 6, random() % 12 * 1500);
      const auto [place, is_new] = staying.emplace(cell, random() % max_steps);
      log.push_back({cell.first, cell.second, place->second, !is_new});
      if (!is_new) staying.erase(place);
    }
    std::map<std::pair<SeriesId, Round>, store::Sums> wanted;
    for (const auto& [cell, value] : staying)
      wanted[{cell.first / 2, cell.second}] +=
          {.sum = value, .sum_squares = Uint128{value} * value, .count = 1};

    NetCells cells;
    for (std::size_t step = 0; step < log.size(); ++step) {
      if (log[step].withdraws) cells.expect_withdrawal(step / 3, log[step].partial());
    }
    decltype(wanted) written;
    const auto write = [&](SeriesId series, Round round, const store::Cell& cell) {
      EXPECT_LE(cell.sums.count, 2);
      if (cell.sums.count != 0) written[{series, round}] += cell.sums;
    };
    for (std::size_t step = 0; step < log.size(); ++step) {
      log[step].withdraws ? cells.withdraw(log[step].partial())
                          : cells.add(step / 3, log[step].partial(), write);
      if (step % 3 == 2) cells.end_entry(step / 3, write);
    }
    ASSERT_EQ(written, wanted) << "seed " << seed;
  }
}

}  // namespace
}  // namespace grove::upgrade
