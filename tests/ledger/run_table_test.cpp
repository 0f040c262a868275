#include "protocol/ledger/run_table.h"

#include <gtest/gtest.h>

#include <random>

namespace grove {
namespace {

TEST(RunTable, FindsTheRunsThatAWalkOverEverySensorFinds) {
  std::mt19937 random(1);
  const auto below = [&](std::size_t end) { return static_cast<SensorId>(random() % end); };
  RunTable<SensorId> table;
  std::vector<SensorId> plain;
  for (int step = 0; step < 2000; ++step) {
    const SensorId value = below(3);
    if (step % 200 == 0) {
      plain.resize(plain.size() + 1 + below(130), value);
      table.grow(plain.size(), value);
    }
    const SensorId first_set = below(plain.size());
    const SensorId count = step % 2 == 0 ? 1 : below(200);
    for (SensorId id = first_set; id < std::min(first_set + count, table.size()); ++id)
      table.set(id, plain[id] = value);

    const SensorId first = below(plain.size());
    const SensorRange within{first, first + below(plain.size() - first + 1)};
    std::vector<SensorRange> expected;
    for (SensorId id = within.first; id < within.end; ++id) {
      if (id == within.first || plain[id] != plain[id - 1]) expected.push_back({id});
      expected.back().end = id + 1;
    }
    std::vector<SensorRange> found;
    table.for_each_run(within, [&](SensorRange run, SensorId shared) {
      EXPECT_EQ(shared, plain[run.first]);
      found.push_back(run);
    });
    ASSERT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace grove
