#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/tuning.h"

namespace grove {

// Paces what follows from news of slow links. The operator is told at once. A new plan waits until the news
// stops: one made while only some of the slow links are known would lean on the others, and be worse than the
// old.
class RateWatch {
 public:
  enum class Step : std::uint8_t { wait, record, plan };
  struct Next {
    Step step = Step::wait;
    Micros wake = never;
  };

  // `news_count` rises with each report. The news has stopped once there has been none for `quiet_time`.
  Next poll(std::uint64_t news_count, Micros quiet_time, Micros now) {
    if (news_count != news_seen_) {
      if (now < recorded_at_ + rate_news_gap) return {Step::wait, recorded_at_ + rate_news_gap};
      news_seen_ = news_count;
      recorded_at_ = now;
      unsettled_since_ = std::min(unsettled_since_, now);
      return {Step::record, now};
    }
    if (is_settled()) return {};
    const Micros due = std::min(recorded_at_ + quiet_time, unsettled_since_ + most_quiet_times * quiet_time);
    if (now < due) return {Step::wait, due};
    unsettled_since_ = never;
    return {Step::plan, never};
  }
  // A survey brings all the rates.
  void on_surveyed(std::uint64_t news_count) {
    news_seen_ = news_count;
    unsettled_since_ = never;
  }
  bool is_settled() const { return unsettled_since_ == never; }

 private:
  static constexpr Micros most_quiet_times =
      4;  // So that one restless link cannot put the plan off for ever.

  std::uint64_t news_seen_ = 0;
  Micros recorded_at_ = 0;
  Micros unsettled_since_ = never;
};

}  // namespace grove
