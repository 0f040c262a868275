// Which samples the stored rounds, minutes and hours give.
#include <numeric>

#include "promql/asking.h"
#include "results/kept_rounds.h"

namespace grove {
namespace {

using promql::Millis;
using testing::ElementsAre;
using testing::Pair;

// Floor 1 has gaps of all lengths, and the one sensor of floor 2 reports seldom.
std::optional<std::uint64_t> uneven_value(SensorId sensor, Round round) {
  const bool is_away =
      sensor < 3 ? round % 997 < round / 997 * 41 % 700 : round % 397 % 200 > 2 || round / 3600 == 1;
  return is_away ? std::nullopt : mixed_value(sensor, round);
}

// The readings of one sample, in hundredths.
using Readings = std::vector<std::int64_t>;

class KeptHistory : public testing::Test {
 protected:
  static constexpr Round end = Round{6} * 3600;

  // Round 0 starts on no minute. Only hours are left of the oldest rounds, and minutes of the next.
  KeptHistory() {
    logged.store().set_expiry({});
    logged.attach_all();
    std::vector<Micros> times;
    for (Round first = 0; first < end; first += 3600) {
      logged.unix_time += 3600 * second;
      for (Round part = first; part < first + 3600; part += 900)
        report_all(logged, {part, part + 900}, uneven_value);
      if (first + 3600 < end) logged.store().keep_up();
      times.push_back(logged.unix_time + 1);
    }
    logged.store().set_expiry({times[3], times[2], times[0]});
    logged.store().keep_up();
  }

  // By the time of each sample.
  static std::map<Millis, Readings> samples_of(const Asker& asker, SensorId first, SensorId sensors_end) {
    const View& view = asker.view();
    std::map<Millis, Readings> samples;
    Millis stamp = 0;
    const Round oldest = first_kept(view, store::hour);
    for (Round round = oldest; round < end; ++round) {
      const Millis time = asker.time_of(round);
      const Millis length = round >= view.first_round                  ? 1
                            : round >= first_kept(view, store::minute) ? 60'000
                                                                       : 3'600'000;
      if (round == oldest || time / length != stamp / length) stamp = time;
      for (SensorId sensor = first; sensor < sensors_end; ++sensor) {
        if (const auto steps = uneven_value(sensor, round))
          samples[stamp].push_back(static_cast<std::int64_t>(*steps) - 4000);
      }
    }
    return samples;
  }

  LoggedCampus logged{
      two_floors(metric_with_extremes, 1,
                 R"("round_ms": 1000, "origin": "2023-11-14T22:10:07.25Z", "retention_s": 3600,)"),
      scratch_folder()};
};

double sum_of(const Readings& readings) {
  return static_cast<double>(std::reduce(readings.begin(), readings.end())) / 100;
}
double mean_of(const Readings& readings) { return sum_of(readings) / static_cast<double>(readings.size()); }

TEST_F(KeptHistory, EachRoundMinuteOrHourThatIsLeftIsOneSample) {
  Asker asker(logged);
  ASSERT_LT(0, first_kept(asker.view(), store::hour));
  ASSERT_LT(first_kept(asker.view(), store::hour) + 3600, first_kept(asker.view(), store::minute));
  ASSERT_LT(first_kept(asker.view(), store::minute) + 600, asker.view().first_round);
  const std::array samples{samples_of(asker, 0, 3), samples_of(asker, 3, 4)};

  // Each takes the value so far, which starts at 0, how many samples that is of, and the next sample.
  using Take = double (*)(double, double, const Readings&);
  const std::map<std::string, Take> queries{
      {"last_over_time(t[{}ms]) + 0", [](double, double, const Readings& next) { return mean_of(next); }},
      {"t_count + 0", [](double, double, const Readings& next) { return static_cast<double>(next.size()); }},
      {"sum_over_time(t_sum[{}ms])",
       [](double all, double, const Readings& next) { return all + sum_of(next); }},
      {"count_over_time(t_count[{}ms])", [](double all, double, const Readings&) { return all + 1; }},
      {"count_over_time(t[{}ms])", [](double all, double, const Readings&) { return all + 1; }},
      {"sum_over_time(t[{}ms])",
       [](double all, double, const Readings& next) { return all + mean_of(next); }},
      {"present_over_time(t[{}ms])", [](double, double, const Readings&) { return 1.0; }},
      {"avg_over_time(t[{}ms])",
       [](double all, double count, const Readings& next) {
         return (all * count + mean_of(next)) / (count + 1);
       }},
      {"max_over_time(t_max[{}ms])", [](double all, double count, const Readings& next) {
         return std::max(count == 0 ? -100 : all, sum_of({std::ranges::max(next)}));
       }}};
  std::mt19937 random(1);
  constexpr std::array<Millis, 8> lengths{1, 1000, 7500, 60'000, 420'000, 1'000'001, 3'600'000, 9'000'000};
  for (int attempt = 0; attempt < 40; ++attempt) {
    const Millis range = lengths[random() % lengths.size()];
    const Millis start = asker.time_of(random() % end) + (random() % 2 == 0 ? 0 : -250);
    const promql::Steps steps{start, lengths[1 + random() % (lengths.size() - 1)], 1 + random() % 12};
    for (const auto& [form, take] : queries) {
      const std::string text = fmt::format(fmt::runtime(form), range);
      SCOPED_TRACE(fmt::format("{} from {} by {}", text, start, steps.length));
      Asker::Answer answer = asker.ask(text, steps, range);
      for (std::size_t floor = 0; floor < samples.size(); ++floor) {
        Asker::Points& points = answer[fmt::format(",building==A1,floor={}", floor + 1)];
        for (std::size_t step = 0; step < steps.count; ++step) {
          double value = 0;
          double count = 0;
          for (auto sample = samples[floor].lower_bound(steps.at(step) - range);
               sample != samples[floor].end() && sample->first <= steps.at(step); ++sample)
            value = take(value, count++, sample->second);
          ASSERT_EQ(points.contains(steps.at(step)), count != 0) << step;
          ASSERT_NEAR(points[steps.at(step)], value, 1e-6) << step;
        }
      }
    }
  }
}

TEST_F(KeptHistory, SumsCountsAndExtremesReadNoSingleRoundsBetweenTheirEnds) {
  Asker asker(logged);
  for (const char* const text : {"sum_over_time(t_sum[1h])", "sum_over_time(t_count[1h])",
                                 "min_over_time(t_min[1h])", "avg_over_time(t{floor='2'}[1h])"})
    EXPECT_EQ(asker.cost_at(end - 1, text).rows, 1) << text;
  EXPECT_EQ(asker.cost_at(end - 1, "sum_over_time(t[1h])").rows, 3601);
}

TEST(StoredSamples, EachSeriesHasOnlyItsCompleteRounds) {
  LoggedCampus logged(two_floors(plain_metric, 2, R"("round_ms": 1000,)"), scratch_folder());
  logged.attach_all();
  const auto same = [](SensorId, Round round) { return 4000 + 100 * round; };
  logged.report(0, {0, 9}, same);
  logged.report(1, {0, 3}, same);
  logged.report(1, {5, 9}, same);
  const auto values = [&](std::string_view text) {
    return Asker(logged).at(20, fmt::format("sum by (floor) ({})", text), 60'000);
  };
  EXPECT_THAT(values("t"), ElementsAre(Pair(",floor=1", 8), Pair(",floor=2", 2)));
  EXPECT_THAT(values("sum_over_time(t_count[1m])"), ElementsAre(Pair(",floor=1", 27), Pair(",floor=2", 6)));
  EXPECT_THAT(values("count_over_time(t[1m])"), ElementsAre(Pair(",floor=1", 9), Pair(",floor=2", 3)));
  logged.report(1, {3, 5}, same);
  EXPECT_THAT(values("t"), ElementsAre(Pair(",floor=1", 8), Pair(",floor=2", 8)));
}

TEST(StoredSamples, AMinuteThatASiteIsStillFillingIsNoSampleYet) {
  LoggedCampus logged(
      two_floors(plain_metric, 2,
                 R"("round_ms": 1000, "origin": "2023-11-14T22:00:00Z", "retention_s": 3600,)"),
      scratch_folder());
  logged.store().set_expiry({});
  logged.attach_all();
  const auto one = [](SensorId, Round) { return 1; };
  logged.report(1, {0, 90}, one);
  for (Round first = 0; first < 7200; first += 900) {
    logged.unix_time += 900 * second;
    logged.report(0, {first, first + 900}, one);
    logged.store().keep_up();
  }
  logged.store().set_expiry({logged.unix_time - 3600 * second});
  logged.store().keep_up();
  Asker asker(logged);
  ASSERT_GT(asker.view().first_round, 120);
  EXPECT_THAT(asker.at(100, "sum by (floor) (sum_over_time(t_count[1h]))"),
              ElementsAre(Pair(",floor=1", 360), Pair(",floor=2", 120)));
  EXPECT_THAT(asker.at(100, "sum(sum_over_time(t_count[1h]))"), ElementsAre(Pair("", 480)));
  EXPECT_TRUE(asker.is_final_at(59, "t"));
  EXPECT_FALSE(asker.is_final_at(60, "t"));
}

TEST(StoredSamples, AGraphHoldsOnlyAPartOfALongSeriesAtATime) {
  LoggedCampus logged(two_floors(), scratch_folder());
  logged.attach_all();
  constexpr Round minute = 2400;
  constexpr Round minutes = 250;
  for (Round first = 0; first < minutes * minute; first += 800)
    logged.report(1, {first, first + 800}, [](SensorId, Round round) { return 4000 + round / minute * 10; });
  Asker asker(logged, {}, /*max_bytes=*/10 << 20);
  const promql::Steps steps{asker.time_of(minute), 60'000, minutes};
  const Asker::Answer answer = asker.ask("avg_over_time(t[1m] offset 1ms)", steps);
  ASSERT_EQ(answer.size(), 1);
  ASSERT_EQ(answer.begin()->second.size(), minutes);
  for (std::size_t step = 0; step < minutes; ++step)
    ASSERT_EQ(answer.begin()->second.at(steps.at(step)), static_cast<double>(step) / 10);
  EXPECT_THROW(asker.at(minutes * minute, "avg_over_time(t[1d])"), promql::OutOfRoom);
}

TEST(StoredSamples, YearsOfIdleRoundsCostLittle) {
  LoggedCampus logged(two_floors(plain_metric, 2, R"("origin": "2020-01-01T00:00:00Z",)"), scratch_folder());
  constexpr Round first = Round{40} * 86'400 * 1000;
  logged.attach_all(first);
  report_all(logged, {first, first + 10});
  Asker asker(logged);
  EXPECT_LT(asker.cost_at(first + 20, "count_over_time(t[5y])").work, 1e6);
  EXPECT_THAT(asker.at(first + 20, "count_over_time(t{floor='1'}[5y])"), ElementsAre(Pair(testing::_, 10)));
  EXPECT_THAT(asker.at(2 * first, "timestamp(t{floor='1'})", 100'000'000'000),
              ElementsAre(Pair(testing::_, static_cast<double>(asker.time_of(first + 9)) / 1000)));
}

TEST(StoredSamples, TheLookbackOutlastsAGatewaysLateness) {
  LoggedCampus logged(two_floors(plain_metric, 2, R"("round_ms": 900000,)"), scratch_folder());
  logged.attach_gateway(0);
  EXPECT_EQ(StoredSamples::usual_lookback(logged.view()), (2 * 900 + 60 + 300) * 1000);
  Supplement seal = logged.supplement(0, 0, {});
  seal.seal.lateness = 7200 * second;
  logged.commit({seal});
  EXPECT_EQ(StoredSamples::usual_lookback(logged.view()), (2 * 900 + 7200 + 300) * 1000);
}

}  // namespace
}  // namespace grove
