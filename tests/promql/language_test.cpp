// The limits of the query language. tests/e2e/api/test_query_language.py compares its answers with
// Prometheus's.
#include <gmock/gmock.h>

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <random>

#include "nodes/promql/answer.h"
#include "nodes/promql/parser.h"

namespace grove::promql {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// The series a and b for each of some floors, with a sample each second. Floor N reads N plus the second.
class Floors : public SampleSource {
 public:
  explicit Floors(std::size_t count) {
    for (std::size_t floor = 0; floor < count; ++floor) names_.push_back(std::to_string(100'000 + floor));
  }

  void read(const Read& read, SampleSink sink) override {
    reads.push_back(read);
    for (const std::string_view name : {"a", "b"}) {
      for (std::size_t floor = 0; floor < names_.size(); ++floor) {
        Labels labels{{name_label, name}, {"floor", names_[floor]}};
        const auto admits = [&](const Matcher& matcher) {
          return matcher.admits(value_of(labels, matcher.label()));
        };
        if (!std::ranges::all_of(*read.matchers, admits)) continue;
        std::vector<Sample> samples;
        for (Millis time = 0; time <= std::min<Millis>(read.ends.last(), 200'000); time += 1000) {
          if (time >= read.ends.first - read.range)
            samples.push_back({time, static_cast<double>(floor) + static_cast<double>(time) / 1000});
        }
        if (!samples.empty()) sink(labels, samples);
      }
    }
  }

  std::size_t steps_at_once(const Read& /*read*/) override { return most_steps; }

  std::vector<Read> reads;
  std::size_t most_steps = SIZE_MAX;

 private:
  std::vector<std::string> names_;
};

Query over_range(std::string_view text, std::size_t steps) {
  return {parse(text), {0, 1000, steps}, 5000, /*is_instant=*/false};
}

std::string repeated(std::string_view text, std::size_t times) {
  std::string all;
  for (std::size_t i = 0; i < times; ++i) all += text;
  return all;
}

void expect_refusal(const std::string& text, const char* reason) {
  EXPECT_THAT([&] { parse(text); }, ThrowsMessage<UserError>(HasSubstr(reason))) << text.substr(0, 40);
}

TEST(Parser, SaysWhereAndWhatItExpected) {
  expect_refusal("sum(a", "at byte 6: expected ')', but found the end");
  expect_refusal("a{floor=1}", R"(at byte 9: expected a quoted string, but found "1}")");
  expect_refusal("rate(a)", "argument 1 of rate must be a range vector, not an instant vector");
  expect_refusal("a{floor=\"\xff\"}", "not UTF-8");
}

TEST(Parser, RefusesEveryWayToADeepOrLargeQuery) {
  for (const char* const opening : {"(", "abs(", "sum("})
    expect_refusal(repeated(opening, 50'000), "levels deep");
  expect_refusal("a" + repeated("+a", 1000), "levels deep");
  expect_refusal("a" + repeated("^a", 1000), "levels deep");
  expect_refusal(repeated("-", 1000) + "a", "levels deep");
  expect_refusal(repeated("-", 200'000), "parts");
  expect_refusal("a" + repeated("^a", 100'000), "parts");
  expect_refusal("sum by (" + repeated("a,", 100'000) + ") (a)", "parts");
  expect_refusal("a{" + repeated("a='',", 50'000) + "}", "parts");
  expect_refusal("a{" + repeated("a=~'',", 65) + "}", "regular expressions");
  expect_refusal("a{a=~'" + repeated("[a-z]{1000}", 1000) + "'}", "the pattern for a is wrong");
  expect_refusal("a" + repeated(" ", max_query_bytes), "at most 262144 bytes");
}

TEST(Parser, TakesAVariableWithThousandsOfBuildings) {
  std::string pattern = "building-0";
  for (int number = 1; number < 10'000; ++number)
    pattern += "|" + std::to_string(number * 7919) + "-high-street";
  const Matcher matcher = parse_selector("{building=~'(" + pattern + ")'}").front();
  EXPECT_TRUE(matcher.admits("15838-high-street"));
  EXPECT_FALSE(matcher.admits("15839-high-street"));
}

TEST(Evaluator, AnswersTheDeepestQuery) {
  Floors source(1);
  Budget budget(1 << 20, [] {});
  EXPECT_THAT(answer_to(over_range(repeated("abs(", 127) + "a" + repeated(")", 127), 2), source, budget),
              HasSubstr(R"("values":[[0,"0"],[1,"1"]])"));
}

TEST(Evaluator, AddsUpMoreSeriesThanItCouldHold) {
  Floors source(2000);
  Budget budget(64 << 10, [] {});
  EXPECT_THAT(answer_to(over_range("sum(abs(-sum_over_time(a[1ms])) > 0)", 100), source, budget),
              HasSubstr(R"([1,"2001000"])"));
  for (const char* const text : {"a", "topk(1, a)", "sum(a / b)", "sum(a or b)", "sum(sum by (floor) (a))",
                                 "count_values('v', a)", "sum(label_join(a, 'x', '', 'floor'))"})
    EXPECT_THROW(answer_to(over_range(text, 100), source, budget), OutOfRoom) << text;
}

TEST(Evaluator, BoundsLabelsThatGrowAtEachLevel) {
  Floors source(1);
  Budget budget(64 << 20, [] {});
  const std::string text =
      repeated("label_join(", 40) + "a" + repeated(", 'floor', '', 'floor', 'floor')", 40);
  EXPECT_THROW(answer_to(over_range(text, 1), source, budget), Unanswerable);
}

TEST(Evaluator, GivesWayBetweenShortPiecesOfWork) {
  struct Stop {};
  Floors source(0);
  int steps = 0;
  Budget budget(128 << 20, [&] {
    if (++steps == 100) throw Stop();
  });
  EXPECT_THROW(answer_to(over_range("stddev_over_time(vector(time())[1d:1s])", 10'000), source, budget),
               Stop);
}

constexpr std::array fuzz_seeds{
    R"(sum by (floor) (rate(a{floor=~"1.*", x!='\n'}[5s] offset -1s)) / on (floor) group_left (x) b @ end())",
    R"q(topk(2, max_over_time((a + b ^ -2)[10s:3s] @ 7)) unless ignoring (y) absent(c{d="e"}) or vector(time()))q",
    R"q(label_replace(quantile_over_time(0.5, {__name__=~"a|b"}[3s]), "x", "${1}$y", "floor", "(?P<y>.)(.*)"))q",
    R"(count_values without (z) ("v", clamp(a, 0x1, 1e3) >= bool scalar(b) % 3) # and so on)",
    R"(sort_desc(holt_winters(a[9s], .3, .6)) atan2 label_join(hour(timestamp(b)), `j`, "-", "floor"))",
    "-a[1m2s:][1s] @ start() offset 1ms"};

std::string mutated(std::mt19937& random) {
  const auto any_seed = [&] { return std::string(fuzz_seeds[random() % fuzz_seeds.size()]); };
  constexpr std::string_view marks = "()[]{}:,@\"'`\\#-+^ .09ems$\n";
  std::string text = any_seed();
  for (auto changes = 1 + random() % 3; changes > 0 && !text.empty(); --changes) {
    const std::size_t place = random() % text.size();
    const std::string other = any_seed();
    const std::array<std::string, 4> pieces{"", std::string(1, marks[random() % marks.size()]),
                                            std::string(1, static_cast<char>(random())),
                                            other.substr(random() % other.size(), random() % 24)};
    text.replace(place, random() % 3 == 0 ? random() % 12 : 0, pieces[random() % pieces.size()]);
  }
  return text;
}

TEST(Fuzz, AChangedQueryGetsAnAnswerOrAReason) {
  const char* const scale = std::getenv("GROVE_FUZZ_SCALE");
  const unsigned count = 10'000 * (scale == nullptr ? 1 : std::stoul(scale));
  unsigned answered = 0;
  for (unsigned seed = 0; seed < count; ++seed) {
    std::mt19937 random(seed);
    const std::string text = mutated(random);
    try {
      Query query = over_range(text, 1 + seed % 4);
      query.is_instant = query.expression.type > Type::vector || query.steps.count == 1;
      if (query.is_instant) query.steps = {9000};
      const std::vector<Read> planned = query.reads();
      Floors source(3);
      Budget budget(1 << 20, [] {});
      const std::string answer = answer_to(query, source, budget);
      ASSERT_TRUE(nlohmann::json::accept(answer)) << text;
      // The limits go by the plan.
      const auto key = [](const Read& read) {
        return std::tuple(read.matchers, read.ends.first, read.ends.count, read.range);
      };
      ASSERT_TRUE(std::ranges::is_permutation(planned, source.reads, {}, key, key)) << text;
      source.most_steps = 2;
      ASSERT_EQ(answer_to(query, source, budget), answer) << text;
      ++answered;
    } catch (const UserError& error) {
      ASSERT_TRUE(nlohmann::json::accept(failure_with(400, error.what()))) << text;
    }
  }
  EXPECT_GT(answered, count / 20);
}

}  // namespace
}  // namespace grove::promql
