#include "nodes/api/reading.h"

#include <list>

#include "results/two_floors.h"

namespace grove {
namespace {

struct IdleHost : ApiHost {
  bool read_barrier(Micros /*timeout*/) override { return true; }
  void post(std::function<void(Collector&, const ReplicaStatus&)> /*work*/) override {}
};

TEST(Reading, AShortOneFindsRoomThoughLongOnesHaveTakenAllOfTheirs) {
  LoggedCampus logged(two_floors(), scratch_folder());
  IdleHost host;
  const Backend backend{logged.store(), host};
  const auto finds_room = [&](std::size_t rounds) {
    return Reading(backend, {}).try_room({.page_rows = 10'000, .cells_per_series = rounds});
  };
  Quota::Share bytes(backend.room.long_bytes);
  ASSERT_TRUE(bytes.try_take(WorkingRoom::max_bytes));
  EXPECT_FALSE(finds_room(1'000'000));
  Quota::Share answers(backend.room.long_answers);
  ASSERT_TRUE(answers.try_take(WorkingRoom::max_long_answers));
  EXPECT_THROW(finds_room(1'000'000), HttpError);
  EXPECT_TRUE(finds_room(5000));
}

TEST(Reading, ALongOneWithAFewRowsFindsRoomThoughLargerOnesHaveTakenAllOfTheirs) {
  LoggedCampus logged(two_floors(), scratch_folder());
  IdleHost host;
  const Backend backend{logged.store(), host};
  const auto finds_room = [&](std::size_t rows) {
    return Reading(backend, {}).try_room({.page_rows = rows, .cells_per_series = 1'000'000});
  };
  std::list<Reading> others;
  for (const std::size_t rows : {100'000, 5000}) {
    EXPECT_TRUE(finds_room(rows));
    while (others.emplace_back(backend, HttpRequest())
               .try_room({.page_rows = rows, .cells_per_series = 1'000'000}))
      others.back().view().pace->rest();
    others.pop_back();
    EXPECT_FALSE(finds_room(rows));
  }
  EXPECT_TRUE(finds_room(500));
}

}  // namespace
}  // namespace grove
