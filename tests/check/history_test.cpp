#include "lab/check/history.h"

#include <gmock/gmock.h>

#include <functional>

#include "lab/check/figures.h"
#include "lab/check/finals_observer.h"

namespace grove::check {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Round first_round = 1000;
constexpr Round round_count = 300;
constexpr Micros period = 10 * millisecond;
constexpr unsigned host_count = 3;
constexpr SeriesKey series_count = 2;
constexpr RunTerms terms{.first_round = first_round,
                         .warm_up = second,
                         .measured = 2 * second,
                         .rounds_per_s = 100,
                         .campus_sensors = host_count * series_count};

// Each host has one sensor of each series. Readings are large enough for their squares to pass 64 bits.
std::uint64_t reading(Round round, unsigned host, SeriesKey series) {
  return random_at(random_at(round, host), series) >> 11;
}

LoadRecord host_record(unsigned host) {
  LoadRecord record{.terms = terms, .sensors = series_count, .end_round = first_round + round_count};
  for (Round offset = 0; offset < round_count; ++offset) {
    Fingerprint fingerprint;
    for (SeriesKey series = 0; series < series_count; ++series) {
      Sums sums;
      sums.add(reading(first_round + offset, host, series));
      fingerprint.add(first_round + offset, series, sums);
    }
    record.saved.add(offset, fingerprint, offset * period);
  }
  return record;
}

using Results = std::map<Round, std::vector<SeriesResult>>;

Results true_results() {
  Results results;
  for (Round round = first_round; round < first_round + round_count; ++round) {
    for (SeriesKey series = 0; series < series_count; ++series) {
      Sums& sums = results[round].emplace_back(SeriesResult{series}).sums;
      for (unsigned host = 0; host < host_count; ++host) sums.add(reading(round, host, series));
    }
  }
  return results;
}

FinalsRecord pass_over(const Results& results, const std::string& reader) {
  FinalsObserver observer(terms, reader);
  for (const auto& [round, rows] : results)
    observer.on_final(round, rows, (round - first_round + 3) * period);
  return observer.record();
}

// As between hosts: through files, whose spans may be of different lengths.
History history_with(const Results& second_pass, std::size_t span_limit = round_count) {
  Bytes file;
  const auto append = [&](const Record& record) { ByteWriter(file).raw(encode_record(record)); };
  for (unsigned host = 0; host < host_count; ++host) {
    LoadRecord record = host_record(host);
    record.saved.shrink_to(span_limit << host);
    append(record);
  }
  append(pass_over(true_results(), "live"));
  append(pass_over(second_pass, "replica 2"));
  return join_records(decode_records(file));
}

TEST(History, TrueResultsPassAndGiveTheirFigures) {
  const Figures figures = figures_of(history_with(true_results()), 400);
  EXPECT_EQ(figures["wrong"], 0);
  EXPECT_EQ(figures["readings_checked"], round_count * terms.campus_sensors);
  EXPECT_EQ(figures["rounds_per_s"], 100);
  EXPECT_EQ(figures["share_of_bound"], 0.25);
  EXPECT_NEAR(figures["final_p99_ms"].get<double>(), 30, 0.5);
  EXPECT_THAT(describe(figures), HasSubstr("25.0% of the bound"));
}

TEST(History, CatchesEachPlantedError) {
  const std::map<std::string, std::function<void(Results&)>> errors = {
      {"count", [](Results& all) { ++all[1100][0].sums.count; }},
      {"sum", [](Results& all) { --all[1100][1].sums.sum; }},
      {"top bit of the squares", [](Results& all) { all[1100][0].sums.sum_squares ^= Uint128{1} << 127; }},
      {"counted twice", [](Results& all) { all[1100][0].sums.add(reading(1100, 0, 0)); }},
      {"series swapped", [](Results& all) { std::swap(all[1100][0].sums, all[1100][1].sums); }},
      {"rounds swapped", [](Results& all) { std::swap(all[1100], all[1101]); }},
      {"errors that add up to nothing",
       [](Results& all) { ++all[1100][0].sums.sum, --all[1101][0].sums.sum; }},
      {"round lost", [](Results& all) { all.erase(1100); }},
      {"last round not final", [](Results& all) { all.erase(1299); }},
      {"round never sent", [](Results& all) { all[1300] = all[1299]; }},
  };
  for (const auto& [name, plant] : errors) {
    Results results = true_results();
    plant(results);
    for (const std::size_t span_limit : {round_count, Round{5}}) {
      const Problems problems = find_problems(history_with(results, span_limit));
      EXPECT_GT(problems.count, 0) << name;
      EXPECT_THAT(problems.described, testing::Each(HasSubstr("replica 2"))) << name;
    }
  }
}

TEST(History, NamesTheWrongRoundAndLeavesItOutOfTheRate) {
  Results results = true_results();
  --results[1150][0].sums.count;
  History history = history_with(results);
  EXPECT_THAT(find_problems(history).described,
              ElementsAre("replica 2: round 1150: 5 readings are counted and 6 heard saved"));
  std::swap(history.passes[0], history.passes[1]);
  EXPECT_EQ(figures_of(history, 400)["rounds_per_s"], 99.5);
}

TEST(History, TimesTheReturnOfTheRateAfterAFault) {
  History history = history_with(true_results());
  EXPECT_EQ(time_until_rate_is_back(history, second), finals_tick);
  std::fill_n(history.passes[0].ticks.begin() + 10, 7, FinalsTick{});
  EXPECT_EQ(time_until_rate_is_back(history, second), 700 * millisecond);
  history.passes[0].ticks.resize(20);
  EXPECT_EQ(time_until_rate_is_back(history, second), std::nullopt);
}

TEST(History, RefusesRecordsThatAreNotOneWholeRun) {
  const FinalsRecord pass = pass_over(true_results(), "live");
  LoadRecord other_run = host_record(2);
  other_run.terms.seed = 1;
  EXPECT_THROW(join_records({host_record(0), host_record(1), pass}), UserError);
  EXPECT_THROW(join_records({host_record(0), host_record(1), other_run, pass}), UserError);
  EXPECT_THROW(join_records({host_record(0), host_record(1), host_record(2)}), UserError);
}

TEST(History, RefusesAFileThatIsCutShort) {
  const Bytes file = encode_record(host_record(0));
  for (std::size_t size = 0; size < file.size(); size += 97) {
    EXPECT_THROW(decode_records(ByteView(file).first(size)), MalformedInput);
  }
}

TEST(FinalsObserver, NoticesFinalsOutOfOrderOrRepeated) {
  FinalsObserver observer(terms, "live");
  for (const Round round : {1000, 1002, 1001, 1002, 1003}) observer.on_final(round, {}, std::nullopt);
  EXPECT_EQ(observer.record().problems.count, 2);
}

TEST(FinalsObserver, NoticesProvisionalCountsAboveTheFinalOnes) {
  const auto counts = [](std::uint64_t first, std::uint64_t second) {
    return std::vector<SeriesResult>{{7, {first}}, {8, {second}}};
  };
  FinalsObserver observer(terms, "live");
  observer.on_provisional(1000, counts(1, 2));
  observer.on_provisional(1001, counts(1, 3));
  observer.on_provisional(1001, counts(2, 2));
  observer.on_provisional(1002, counts(0, 1));
  observer.on_final(1000, counts(2, 2), std::nullopt);
  observer.on_final(1001, counts(2, 2), std::nullopt);
  observer.on_final_below(1003);
  EXPECT_THAT(observer.record().problems.described,
              ElementsAre(HasSubstr("round 1001 was provisional with 3 readings and final with 2"),
                          HasSubstr("round 1002 was provisional with 1 readings and final with 0")));
}

TEST(FinalsObserver, NoticesACompleteCountThatChanges) {
  using Rows = std::vector<SeriesResult>;
  FinalsObserver samples(terms, "samples");
  samples.on_provisional(1000, Rows{{9, {2}, true}, {8, {2}, true}, {7, {2}, true}, {6, {2}}});
  samples.on_provisional(1000, Rows{{5, {1}}, {7, {1}}, {8, {3}}});
  EXPECT_THAT(samples.record().problems.described,
              ElementsAre(HasSubstr("complete with 2 readings and then had 3")));

  FinalsObserver replica = samples.copy_for("replica 1");
  replica.on_final(1000, Rows{{5, {1}}, {6, {4}}, {7, {2}}, {8, {3}}, {9, {4}}}, std::nullopt);
  EXPECT_THAT(replica.record().problems.described,
              ElementsAre("replica 1: a series of round 1000 was complete with 2 readings and final with 4"));
}

}  // namespace
}  // namespace grove::check
