#pragma once

#include "io/net/event_loop.h"
#include "results/two_floors.h"

namespace grove {

inline constexpr Round dropped_end = 30'001;
inline constexpr Round aged_end = 36'000;

// Retention has dropped the rounds before `dropped_end`, which cuts a minute, and the log has been cut.
class AgedCampus : public LoggedCampus {
 public:
  explicit AgedCampus(const std::string& name, bool has_extremes = false, Round last_end = aged_end)
      : LoggedCampus(
            two_floors(has_extremes ? metric_with_extremes : plain_metric, 2, R"("retention_s": 3600,)"),
            scratch_folder() += name) {
    attach_all();
    for (const RoundRange rounds : {RoundRange{0, 1234}, {1234, dropped_end}}) {
      report_untidily(*this, rounds, 1);
      store().keep_up();
    }
    base = checkpoint();
    unix_time = EventLoop::unix_time();
    start_chapter();
    report_untidily(*this, {dropped_end, last_end}, 2);
    store().keep_up();
    cut_log_before(base.index + 1);
  }

  void expect_whole_history() {
    EXPECT_EQ(view().first_round, dropped_end);
    EXPECT_EQ(store().history().first_round(view()), 0);
    for (const Micros length : {60 * second, 180 * second, 86400 * second, Listing::whole_range}) {
      Round next = 0;
      for (const Listed& window : list(*this, {0, aged_end}, length)) {
        EXPECT_EQ(std::exchange(next, window.rounds.end), window.rounds.first);
        EXPECT_TRUE(window.final &&
                    window.totals == true_totals(window.rounds, view().campus().has_extremes()))
            << window.rounds.first;
      }
      EXPECT_EQ(next, aged_end);
    }
  }

  Checkpoint base;
};

inline void deliver(LoggedCampus& from, LoggedCampus& to, std::uint32_t as_peer = 1) {
  from.store().keep_up();
  for (const Bytes& message : from.take_sent()) to.store().on_peer_message(as_peer, message);
  to.store().keep_up();
}

inline void lose_archive(LoggedCampus& logged, const LoggedCampus::Checkpoint& base) {
  logged.restart(base,
                 [](const auto& index) { std::filesystem::remove(index.parent_path() / "archive.sqlite"); });
}

}  // namespace grove
