// The figures of meters, against a plain list of readings, through edits, restarts and retention.
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "results/counter_states.h"
#include "results/row_writer.h"
#include "results/two_floors.h"

namespace grove {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Micros origin = 1'577'836'800 * second;  // A Wednesday's midnight.
constexpr int places = 6;                          // Each has a power meter and an energy meter.

struct Settings {
  Micros period = second;
  bool per_sensor = true;
  bool are_meters = true;
  int step = 10;  // In hundredths.
  std::string unit = "kWh";
  int hold_s = 0;
  std::array<int, places> building{0, 0, 0, 1, 1, 1};
  std::array<int, places> tenant{0, 0, 1, 1, 0, 1};

  Tags tags_of(const std::string& name) const {
    const int place = name.back() - '0';
    return {{"building", std::to_string(building[place])},
            {"floor", std::to_string(place % 2)},
            {"tenant", std::to_string(tenant[place])},
            {"sensor", name}};
  }

  Campus campus() const {
    Json file{{"name", "c"},      {"round_ms", period / millisecond},
              {"collector", "c"}, {"origin", "2020-01-01T00:00:00Z"},
              {"relays", {"r"}},  {"group_by", {"building", "floor"}}};
    file["links"] = {{{"a", "r"}, {"b", "c"}, {"mbps", 10}}};
    for (const auto& [name, kind] : {std::pair("power", "additive"), {"energy", "counter"}}) {
      file["metrics"].push_back({{"name", name},
                                 {"unit", unit},
                                 {"hold_s", hold_s},
                                 {"min", -50},
                                 {"max", 1e9},
                                 {"resolution", step / 100.0},
                                 {"kind", are_meters ? kind : "plain"},
                                 {"per_sensor", per_sensor}});
    }
    for (int place = 0; place < places; ++place) {
      Json segment{{"name", fmt::format("s{}", place)}, {"relays", {"r"}}, {"mbps", 10}};
      for (const std::string metric : {"power", "energy"}) {
        const std::string name = metric + std::to_string(place);
        Tags tags = tags_of(name);
        tags.erase("sensor");
        segment["sensors"].push_back({{"name", name}, {"metric", metric}, {"tags", tags}});
      }
      file["segments"].push_back(segment);
    }
    return parse_campus(file.dump());
  }
};

struct Reading {
  Round round = 0;
  std::int64_t value = 0;  // In hundredths.
  Tags tags;
};

// The rules as the manual words them, for all of one meter's values.
std::vector<std::int64_t> rises_of(const std::vector<Reading>& readings) {
  std::vector<std::int64_t> rises(readings.size());
  std::int64_t highest = readings.empty() ? 0 : readings.front().value;
  bool was_spike = false;
  for (std::size_t i = 1; i < readings.size(); ++i) {
    const std::int64_t first = readings[i - 1].value;
    const std::int64_t value = readings[i].value;
    const auto is_low = [&](std::int64_t one) { return one * 100 < highest * 90; };
    was_spike = value > highest * 10 && !was_spike;
    if (was_spike) continue;
    if (value > highest) {
      rises[i] = value - std::exchange(highest, value);
    } else if (is_low(first) && is_low(value) && value > first) {
      rises[i] = first * 10 < highest ? value : value - first;
      highest = value;
    }
  }
  return rises;
}

struct Question {
  Filter filter;
  Micros window = Listing::whole_range;
  RowChoice choice;
  RoundRange rounds{0, no_round};
};

class Site {
 public:
  using ValueOf = std::function<std::optional<std::int64_t>(const std::string&, Round)>;

  explicit Site(const Settings& first) : settings(first), logged(first.campus(), scratch_folder()) {
    logged.attach_all();
  }

  void edit() {
    logged.commit(
        {SetCampus{std::make_shared<Campus>(apply_edit(*logged.ledger().campus(), settings.campus()))}});
    logged.attach_all(end);
  }

  // The last place's readings stay away until `catch_up` if it is late.
  void pass(Round count, const ValueOf& value_of, bool is_late = false) {
    catch_up();
    const RoundRange rounds{end, end + count};
    for (SegmentId segment = 0; segment < places; ++segment) {
      late_ = [=, this] { report(segment, rounds, value_of); };
      if (segment + 1 < places || !is_late) catch_up();
    }
    end = rounds.end;
  }
  void catch_up() {
    if (late_) std::exchange(late_, nullptr)();
  }

  // Leaves only minutes, or only hours, of all so far.
  void expire(bool keeps_minutes) {
    logged.store().keep_up();
    logged.unix_time += second;
    logged.store().set_expiry({logged.unix_time, keeps_minutes ? 0 : logged.unix_time});
    logged.store().keep_up();
  }

  std::vector<Json> ask(Question question) {
    View view = logged.view();
    keep_to_limit(view, question.filter.limit.get());
    Selection selection(view.timeline, question.filter);
    question.rounds.end = std::min(question.rounds.end, end);
    selection.require_exact_from(question.rounds.first, question.rounds.end);
    Listing listing(question.window);
    listing.choose(selection, selection.places());
    RowWriter writer(selection, Format::json, true, {}, "", question.choice);
    std::string text = "[";
    const auto add = [&](const Item& item) {
      writer.write(view, item, "", ",", text);
      return true;
    };
    question.rounds.first = listing.list_final(view, question.rounds, add);
    listing.list_provisional(view, question.rounds, add);
    std::vector<Json> rows = Json::parse(text + "0]");
    rows.pop_back();
    return rows;
  }

  void check(const Question& question) {
    std::map<std::string, std::vector<std::int64_t>> rises;
    for (const auto& [name, own] : readings) rises[name] = rises_of(own);
    for (const Json& row : ask(question)) {
      SCOPED_TRACE(row.dump());
      std::map<Round, std::int64_t> sums;
      std::int64_t count = 0;
      std::int64_t increase = 0;
      for (const auto& [name, own] : readings) {
        if (!name.starts_with(row["metric"].get<std::string>())) continue;
        auto next = std::ranges::lower_bound(own, row["round"].get<Round>(), {}, &Reading::round);
        for (const Round row_end = row["end_round"]; next != own.end() && next->round < row_end; ++next) {
          if (!counts(*next, row["group"], question.filter)) continue;
          ++count;
          sums[next->round] += next->value;
          increase += rises[name][next - own.begin()];
        }
      }
      ASSERT_EQ(row["count"], count);
      ++checked_rows;
      if (row["metric"] == "energy") {
        ASSERT_EQ(std::llround(std::stod(row.at("increase").get<std::string>()) * 100), increase);
      } else {
        ASSERT_NO_FATAL_FAILURE(check_load(row, sums, question.choice.demand));
      }
    }
  }

  Settings settings;
  LoggedCampus logged;
  Round end = 0;
  std::map<std::string, std::vector<Reading>> readings;
  std::size_t checked_rows = 0;

 private:
  void report(SegmentId segment, RoundRange rounds, const ValueOf& value_of) {
    for (const Round most = 900; rounds.size() > most; rounds.first += most)
      report(segment, {rounds.first, rounds.first + most}, value_of);
    logged.report(segment, rounds, [&](SensorId id, Round round) -> std::optional<std::uint64_t> {
      const std::string& name = logged.ledger().campus()->sensors[id].name;
      const std::optional<std::int64_t> value = value_of(name, round);
      if (!value) return std::nullopt;
      const std::int64_t steps = (*value + 5000) / settings.step;
      readings[name].push_back({round, steps * settings.step - 5000, settings.tags_of(name)});
      return steps;
    });
  }

  bool counts(const Reading& reading, const Json& group, const Filter& filter) const {
    for (const auto& [tag, value] : group.items()) {
      if (reading.tags.at(tag) != value.get_ref<const std::string&>()) return false;
    }
    for (const auto& [tag, values] : filter.limit ? *filter.limit : filter.tags) {
      if (!values.contains(reading.tags.at(tag))) return false;
    }
    // The only hours that these tests ask for are 00:10-00:40 and 01:00-09:00.
    const Micros minute = static_cast<Micros>(reading.round) * settings.period % store::day / store::minute;
    return (filter.sensors.empty() || filter.sensors.contains(reading.tags.at("sensor"))) &&
           (!filter.hours || (minute >= 10 && minute < 40) || (minute >= 60 && minute < 540));
  }

  void check_load(const Json& row, const std::map<Round, std::int64_t>& sums, Micros demand) const {
    if (sums.empty()) {
      ASSERT_TRUE(row.at("total").is_null() && row.at("peak").is_null() && row.at("integral").is_null());
      return;
    }
    std::map<Micros, std::pair<double, double>> intervals;
    double all = 0;
    for (const auto& [round, sum] : sums) {
      const Micros time = origin + static_cast<Micros>(round) * settings.period;
      auto& [total, rounds] = intervals[demand == 0 ? time : time / demand];
      total += static_cast<double>(sum);
      all += static_cast<double>(sum);
      ++rounds;
    }
    double peak = -1e99;
    for (const auto& [time, interval] : intervals)
      peak = std::max(peak, interval.first / interval.second / 100);
    ASSERT_DOUBLE_EQ(row.at("total"), all / static_cast<double>(sums.size()) / 100);
    ASSERT_DOUBLE_EQ(row.at("peak"), peak);
    ASSERT_DOUBLE_EQ(row.at("integral"), all * static_cast<double>(settings.period) / 3.6e11);
  }

  std::function<void()> late_;
};

// Meters that skip, glitch, restart and are replaced.
class RoughMeters {
 public:
  explicit RoughMeters(std::mt19937& random) : random_(random) {}

  std::optional<std::int64_t> operator()(const std::string& name, Round /*round*/) {
    if (draw(100) < skips) return std::nullopt;
    if (name.starts_with("power")) return draw(20'000) - 3'000;
    std::int64_t& count = counts_[name];
    count += draw(300);
    const std::int64_t chance = draw(300);
    if (chance < 2) count = chance * count / 3;
    if (chance == 2 && count < 1'000'000) count *= 20;
    return chance == 3 ? 0 : chance == 4 ? 6'553'500'000 : chance == 5 ? count * 95 / 100 : count;
  }

  std::int64_t skips = 0;  // In percent.

 private:
  std::int64_t draw(std::uint32_t end) { return static_cast<std::int64_t>(random_() % end); }

  std::mt19937& random_;
  std::map<std::string, std::int64_t> counts_;
};

using Names = std::vector<std::string>;

class RandomMeters : public testing::TestWithParam<unsigned> {
 protected:
  template <class Item>
  Item one_of(std::initializer_list<Item> items) {
    return items.begin()[random() % items.size()];
  }

  void edit() {
    site.catch_up();
    Settings& settings = site.settings;
    const std::size_t place = random() % places;
    const unsigned change = random() % 3;
    if (change == 0) settings.building[place] ^= 1;
    if (change == 1) settings.tenant[place] ^= 1;
    if (change == 2) settings.step = one_of({1, 10, 25, 100});
    site.edit();
  }

  void live() {
    meters.skips = one_of({0, 0, 5, 90});
    site.pass(1 + random() % 900, std::ref(meters), random() % 3 == 0);
    if (random() % 2 == 0) site.logged.store().keep_up();
    if (random() % 8 == 0) site.logged.restart(std::nullopt);
  }

  Question any_question() {
    Question question;
    if (random() % 4 != 0)
      question.filter.group_by = one_of<Names>({{}, {"building"}, {"floor"}, {"floor", "building"}});
    if (site.settings.per_sensor) {
      const unsigned choice = random() % 7;
      const TagChoice tenant{{"tenant", {"1"}}};
      if (choice == 0) question.filter.group_by = one_of<Names>({{"tenant"}, {"sensor"}});
      if (choice == 1) question.filter.tags = tenant;
      if (choice == 2) question.filter.limit = std::make_shared<TagChoice>(tenant);
      if (choice == 3) question.filter.sensors = {"power1", "energy1", "energy2"};
    }
    return question;
  }

  std::mt19937 random{GetParam()};
  RoughMeters meters{random};
  Site site{{.period = one_of({250 * millisecond, second, 7 * second, store::minute, 15 * store::minute}),
             .per_sensor = GetParam() % 3 != 0}};
};

TEST_P(RandomMeters, EveryWindowAndGroupingIsExact) {
  for (int turn = 0; turn < 6; ++turn) {
    live();
    for (int asked = 0; asked < 6; ++asked) {
      Question question = any_question();
      const Micros period = site.settings.period;
      question.window = one_of({Micros{0}, 61 * period, 240 * period, store::hour, Listing::whole_range});
      question.choice.demand =
          one_of({Micros{0}, Micros{0}, period, 3 * period, store::minute, 15 * store::minute});
      question.rounds.first = random() % 2 == 0 ? 0 : random() % site.end;
      if (question.window == 0) question.rounds.end = question.rounds.first + 100;
      if (random() % 4 == 0) question.filter.hours.emplace("00:10-00:40,01:00-09:00");
      ASSERT_NO_FATAL_FAILURE(site.check(question)) << turn << ' ' << asked;
    }
    if (random() % 2 == 0) edit();
  }
  EXPECT_GT(site.checked_rows, 100U);
}

TEST_P(RandomMeters, AfterRetentionAnAnswerIsExactOrRefused) {
  for (int turn = 0; turn < 6; ++turn) {
    live();
    if (random() % 2 == 0) edit();
  }
  site.pass(2 * store::hour / site.settings.period % 4000, std::ref(meters));
  const bool keeps_minutes = random() % 3 != 0;
  site.expire(keeps_minutes);
  ASSERT_GT(site.logged.view().first_round, 0U);
  live();
  for (int asked = 0; asked < 30; ++asked) {
    Question question = any_question();
    question.window = one_of({store::hour, store::day, Listing::whole_range});
    question.filter.metrics = {one_of<std::string>({"power", "energy"})};
    question.choice.demand = one_of({Micros{0}, keeps_minutes ? 15 * store::minute : store::hour});
    const Filter& filter = question.filter;
    if (filter.metrics.contains("energy")) question.choice.demand = 0;
    const bool is_stored = filter.tags.empty() && !filter.limit && filter.group_by != Names{"tenant"};
    try {
      ASSERT_NO_FATAL_FAILURE(site.check(question)) << asked;
    } catch (const UserError& refusal) {
      ASSERT_TRUE(filter.metrics.contains("power") && !is_stored) << asked << ' ' << refusal.what();
      EXPECT_THAT(refusal.what(), HasSubstr("retention has dropped"));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMeters, testing::Range(0U, 20U));

Site::ValueOf steady(std::int64_t power) {
  return [=](const std::string& name, Round round) {
    return name.starts_with("power") ? power : 1000 + 10 * round;
  };
}

Names increases_of(const std::vector<std::int64_t>& values) {
  Site site({.step = 100});
  site.pass(values.size(), [&](const std::string&, Round round) { return values[round] * 100; });
  Names found;
  for (int flushes = 0; flushes < 2; ++flushes, site.logged.store().keep_up())
    found.push_back(site.ask({{.sensors = {"energy0"}}}).at(0).at("increase"));
  return found;
}

TEST(Meters, TheManualsExamplesOfRisesHoldBeforeAndAfterAFlush) {
  EXPECT_THAT(increases_of({1000, 0, 1001}), ElementsAre("1", "1"));
  EXPECT_THAT(increases_of({1000, 0, 3}), ElementsAre("3", "3"));
  EXPECT_THAT(increases_of({1000, 200, 204}), ElementsAre("4", "4"));
  EXPECT_THAT(increases_of({1000, 65535, 1002}), ElementsAre("2", "2"));
  EXPECT_THAT(increases_of({1000, 65535, 65536}), ElementsAre("64536", "64536"));
  EXPECT_THAT(increases_of({1000, 10000, 899, 900, 9000}), ElementsAre("18000", "18000"));
  EXPECT_THAT(increases_of({1000, 899, 900, 1001}), ElementsAre("1", "1"));
}

TEST(Meters, RepeatsOfAHeldSpikeDoNotConfirmIt) {
  CounterState state;
  Decimal sum;
  for (const int value : {1000, 1000, 65535, 65535, 65535, 1002})
    sum = exact_sum(sum, state.take({value}, /*is_held=*/true));
  EXPECT_EQ(sum, Decimal{2});
}

Names increases_by_minute(Site& site) {
  Names found;
  for (const Json& row : site.ask({{.sensors = {"energy0"}}, store::minute})) {
    if (row.at("count") != 0) found.push_back(row.at("increase"));
  }
  return found;
}

TEST(Meters, ACounterThatReturnsToItsFormerUnitCountsNothingTwice) {
  for (const bool flushes_between : {false, true}) {
    Site site({});
    for (const char* next_unit : {"kW h", "kWh", "kWh"}) {
      site.pass(60, steady(1000));
      if (flushes_between) site.logged.store().keep_up();
      site.settings.unit = next_unit;
      site.edit();
    }
    for (int flushes = 0; flushes < 2; ++flushes, site.logged.store().keep_up())
      EXPECT_THAT(increases_by_minute(site), ElementsAre("5.9", "5.9", "5.9"));
  }
}

TEST(Meters, AnEditOfTheHoldChangesNoEarlierIncrease) {
  // The leap confirms itself, unless it is held.
  const auto leap = [](const std::string&, Round round) { return round < 30 ? 100 : 5000; };
  for (const auto& [hold_s, first, second] : {std::tuple(0, "49.0", "0.0"), {600, "0.0", "49.0"}}) {
    Site site({.hold_s = hold_s});
    site.pass(60, leap);
    EXPECT_THAT(increases_by_minute(site), ElementsAre(first));
    site.settings.hold_s = 600 - hold_s;
    site.edit();
    site.pass(60, leap);
    for (int flushes = 0; flushes < 2; ++flushes, site.logged.store().keep_up())
      EXPECT_THAT(increases_by_minute(site), ElementsAre(first, second));
  }
}

TEST(Meters, DamagedStatesAreRefusedOrSafeToGoOnFrom) {
  const MeterLayout layout(Settings().campus());
  std::vector<CounterState> states;
  for (const std::vector<SeriesId>& series : layout.counters())
    states.push_back({true, {-12345, 2}, {7, 30}, series.back()});
  const Bytes whole = encode_counter_states(states);
  EXPECT_EQ(decode_counter_states(whole, layout).back().highest, (Decimal{-12345, 2}));
  std::mt19937 random(1);
  std::map<bool, int> outcomes;
  for (int trial = 0; trial < 20'000; ++trial) {
    Bytes bytes = whole;
    for (unsigned left = 1 + random() % 3; left > 0; --left) bytes[random() % bytes.size()] = random();
    if (trial % 4 == 0) bytes.resize(random() % bytes.size());
    try {
      for (CounterState& state : decode_counter_states(bytes, layout))
        ASSERT_TRUE(state.take({5000, 1}, /*is_held=*/false).units >= 0);
      ++outcomes[true];
    } catch (const MalformedInput&) {
      ++outcomes[false];
    }
  }
  EXPECT_GT(std::min(outcomes[true], outcomes[false]), 100);
}

TEST(Meters, ADamagedBlockDelaysTheSummariesAndNoReading) {
  Site site({});
  site.pass(600, steady(1000), /*is_late=*/true);
  site.logged.store().keep_up();
  // Its first page has readings of rounds that are not final.
  const std::string name = site.logged.view().snapshot->manifest().blocks.front().name();
  const auto flip_a_bit = [&](const std::filesystem::path& folder) {
    std::fstream file(folder / name, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(60).get();
    file.seekp(60).put(static_cast<char>(byte ^ 1));
  };
  const auto summaries_end = [&] { return site.logged.view().snapshot->manifest().summaries->end; };
  site.logged.restart(std::nullopt, flip_a_bit);
  site.catch_up();
  site.logged.store().flush();
  EXPECT_EQ(site.logged.store().flushed(), site.logged.view().applied);
  EXPECT_EQ(summaries_end(), 0U);

  site.logged.restart(std::nullopt, flip_a_bit);
  site.pass(60, steady(2000));
  site.expire(true);
  EXPECT_EQ(summaries_end(), 660U);
  site.check({{.group_by = Names{}}});
}

TEST(Meters, ATenantsTotalOutlastsRetentionAndItsPeakNeedsADemand) {
  Site site({});
  site.pass(3600, steady(1000));
  site.expire(true);
  Question question{{.metrics = {"power"}, .group_by = Names{"tenant"}}};
  EXPECT_THAT([&] { site.ask(question); }, ThrowsMessage<UserError>(HasSubstr("ask for a demand")));
  question.choice.demand = 15 * store::minute;
  EXPECT_EQ(site.ask(question).at(0).at("peak"), 30);
  question.choice = {.with_meters = false};
  EXPECT_FALSE(site.ask(question).at(0).contains("peak"));
}

TEST(Meters, RetentionWaitsForTheRoundsOfASiteThatIsAway) {
  Site site({});
  site.pass(600, steady(1000), /*is_late=*/true);
  site.expire(true);
  EXPECT_EQ(site.logged.view().first_round, 0U);
  site.catch_up();
  site.expire(true);
  EXPECT_EQ(site.logged.view().first_round, 600U);
  site.check({{.group_by = Names{}}});
}

TEST(Meters, ASilentMeterShowsInTheCoverage) {
  Site site({});
  site.pass(60, [](const std::string& name, Round round) {
    return name.back() < '3' ? steady(1000)(name, round) : std::nullopt;
  });
  const std::vector<Json> rows = site.ask({{.group_by = Names{}}});
  ASSERT_EQ(rows.size(), 2U);
  for (const Json& row : rows) EXPECT_EQ(row.at("coverage"), 0.5);
}

TEST(Meters, ThePastOfAMetricThatBecomesAMeterHasTotalsButNoIncrease) {
  Site site({.per_sensor = false, .are_meters = false});
  site.pass(60, steady(1000));
  site.logged.store().keep_up();
  site.settings.are_meters = true;
  site.edit();
  site.pass(60, steady(2000));
  for (int flushes = 0; flushes < 2; ++flushes, site.logged.store().keep_up()) {
    const std::vector<Json> all = site.ask({{.group_by = Names{}}});
    EXPECT_EQ(all.at(0).at("total"), 90);
    EXPECT_TRUE(all.at(1).at("increase").is_null());
    const std::vector<Json> minutes = site.ask({{.group_by = Names{}}, store::minute});
    EXPECT_EQ(minutes.at(0).at("peak"), 60);
    EXPECT_FALSE(minutes.at(1).contains("increase"));
    EXPECT_EQ(minutes.at(3).at("increase"), "35.4");
  }
  site.expire(true);
  EXPECT_FALSE(site.ask({{.group_by = Names{}}, store::minute}).at(0).contains("peak"));
}

TEST(Meters, TheTopRowsGoByTheChosenFigure) {
  Site site({});
  site.pass(10, [](const std::string& name, Round round) {
    const int place = name.back() - '0';
    if (name.starts_with("energy")) return 100'000 / (1 + place) + 100 * place * round;
    return static_cast<Round>(place == 2 && round == 5 ? 1000 : 100 * place);
  });
  using By = RowChoice::By;
  for (const auto& [by, sensor] : {std::pair(By::total, "power5"),
                                   {By::peak, "power2"},
                                   {By::integral, "power5"},
                                   {By::increase, "energy5"}}) {
    const std::vector<Json> rows = site.ask({.choice = {.top = 1, .by = by}});
    ASSERT_EQ(rows.size(), 1U);
    EXPECT_EQ(rows[0]["group"]["sensor"], sensor);
  }
  const Question wrong{.filter = {.metrics = {"energy"}}, .choice = {.top = 1, .by = By::peak}};
  EXPECT_THAT([&] { site.ask(wrong); }, ThrowsMessage<UserError>(HasSubstr("additive")));
}

TEST(Meters, ASensorIsReadOnlyWhereItHasItsOwnSeries) {
  Site site({.per_sensor = false});
  site.pass(10, steady(1000));
  Question question{{.sensors = {"power0"}}};
  EXPECT_THAT([&] { site.ask(question); }, ThrowsMessage<UserError>(HasSubstr("shares its series")));
  site.settings.per_sensor = true;
  site.edit();
  site.pass(10, steady(2000));
  EXPECT_THAT([&] { site.ask(question); }, ThrowsMessage<UserError>(HasSubstr("before round 10")));
  question.rounds.first = 10;
  EXPECT_EQ(site.ask(question).at(0).at("mean"), 20);
  question.filter.limit = std::make_shared<TagChoice>(TagChoice{{"building", {"1"}}});
  EXPECT_THAT([&] { site.ask(question); },
              ThrowsMessage<UserError>(HasSubstr("there is no sensor 'power0'")));
}

}  // namespace
}  // namespace grove
