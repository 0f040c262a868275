#include <fstream>

#include "io/net/event_loop.h"
#include "results/two_floors.h"

namespace grove {
namespace {

class Store : public testing::Test {
 protected:
  Store() { logged.attach_all(); }

  LoggedCampus logged{two_floors(), scratch_folder()};
};

TEST_F(Store, ReplaysFromAnyCheckpointThatItHasIndexed) {
  std::vector<LoggedCampus::Checkpoint> checkpoints;
  for (Round first = 0; first < 6000; first += 1000) {
    report_untidily(logged, {first, first + 1000}, first);
    logged.report(0, {first, first + 1}, mixed_value);  // Rejected, in the chapter of the checkpoint.
    checkpoints.push_back(logged.checkpoint());
  }
  for (const std::size_t i : {5, 0, 3, 3, 1}) {
    logged.store().keep_up();
    logged.restart(checkpoints[i]);
    EXPECT_EQ(logged.indexed_at_start, checkpoints.back().index);
    expect_exact(logged, {0, 6000});
  }
}

TEST_F(Store, RebuildsAnIndexThatIsLostOrDamaged) {
  report_untidily(logged, {0, 3000}, 3);
  logged.store().keep_up();
  logged.restart({}, [](const auto& folder) { std::filesystem::remove_all(folder); });
  EXPECT_EQ(logged.indexed_at_start, 0);
  expect_exact(logged, {0, 3000});

  logged.store().keep_up();
  logged.restart(
      {}, [](const auto& folder) { std::ofstream(folder / "index.sqlite") << std::string(9999, 'x'); });
  EXPECT_EQ(logged.indexed_at_start, 0);
  logged.store().keep_up();
  expect_exact(logged, {0, 3000});
}

TEST_F(Store, NeverShowsPartOfARoundAfterACopyOfACutLog) {
  report_all(logged, {0, 100});
  logged.report(0, {100, 150}, mixed_value);
  const LoggedCampus::Checkpoint cut = logged.checkpoint();
  logged.report(1, {100, 160}, mixed_value);  // In a chapter whose start is gone.
  logged.start_chapter();
  logged.report(0, {150, 160}, mixed_value);
  report_untidily(logged, {160, 3000}, 4);
  for (const bool index_is_lost : {false, true}) {
    logged.store().keep_up();
    logged.cut_log_before(cut.index + 1);
    logged.restart(cut, [&](const auto& folder) {
      if (index_is_lost) std::filesystem::remove_all(folder);
    });
    logged.store().keep_up();
    EXPECT_EQ(logged.view().first_round, 160);
    EXPECT_THROW(list(logged, {159, 200}), store::RoundsDropped);
    expect_exact(logged, {160, 3000});
  }
}

TEST(Retention, DropsOldFinalRoundsAndKeepsOpenOnes) {
  LoggedCampus logged(
      two_floors(R"("min": -40, "max": 125, "resolution": 0.01)", 2, R"("retention_s": 3600,)"),
      scratch_folder());
  logged.attach_all();
  report_untidily(logged, {0, 1000}, 5);
  logged.start_chapter();
  logged.report(0, {1000, 1500}, mixed_value);
  const LogIndex holds_open_rounds = logged.view().applied;
  logged.unix_time = EventLoop::unix_time();
  logged.start_chapter();
  logged.report(1, {1000, 1500}, mixed_value);
  report_untidily(logged, {1500, 3000}, 6);
  const LoggedCampus::Checkpoint checkpoint = logged.checkpoint();
  logged.store().keep_up();

  EXPECT_EQ(logged.store().droppable_before(), holds_open_rounds);
  logged.cut_log_before(holds_open_rounds);
  for (int start = 0; start < 2; ++start) {
    EXPECT_THROW(list(logged, {999, 2000}), store::RoundsDropped);
    EXPECT_THROW(total_of(logged.view(), {1, 2000}), store::RoundsDropped);
    expect_exact(logged, {1000, 3000});
    logged.restart(checkpoint);
  }
}

}  // namespace
}  // namespace grove
