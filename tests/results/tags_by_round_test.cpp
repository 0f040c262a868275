// Every query goes by the value that a tag had in each round.
#include <ranges>

#include "results/two_floors.h"
#include "results/zone_list.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

// A floor is a series, and each of its two rooms reads as many steps as the floor's number.
struct Floor {
  Tags tags;
  Tags of_second_room;
};

Campus floors(const std::vector<Floor>& all, bool has_extremes = false) {
  const auto json_of = [](const Tags& tags) {
    std::vector<std::string> fields;
    for (const auto& [name, value] : tags) fields.push_back(fmt::format(R"("{}": "{}")", name, value));
    return fmt::format("{{{}}}", fmt::join(fields, ", "));
  };
  std::vector<std::string> segments;
  for (Floor floor : all) {
    const std::string number = floor.tags["floor"] = std::to_string(segments.size() + 1);
    segments.push_back(fmt::format(R"({{"name": "s{0}", "relays": ["r"], "mbps": 10, "tags": {1}, "sensors": [
      {{"name": "a{0}", "metric": "t"}}, {{"name": "b{0}", "metric": "t", "tags": {2}}}]}})",
                                   number, json_of(floor.tags), json_of(floor.of_second_room)));
  }
  return parse_campus(fmt::format(R"({{"name": "c", "round_ms": 3600000, "origin": "2020-01-01T00:00:00Z",
    "metrics": [{{"name": "t", "min": 0, "max": 9, "resolution": 1, "extremes": {}}}], "group_by": ["floor"],
    "collector": "c", "relays": ["r"], "links": [{{"a": "r", "b": "c", "mbps": 10}}], "segments": [{}]}})",
                                  has_extremes, fmt::join(segments, ", ")));
}

Floor let_to(const std::string& tenant) { return {{{"tenant", tenant}}}; }

class TagsByRound : public testing::Test {
 protected:
  // Makes this the campus, and saves one more day.
  void next_day(const std::vector<Floor>& all, bool has_extremes = false) {
    if (logged) {
      logged->commit({SetCampus{
          std::make_shared<Campus>(apply_edit(*logged->ledger().campus(), floors(all, has_extremes)))}});
    } else {
      logged.emplace(floors(all, has_extremes), scratch_folder());
    }
    const Campus& campus = *logged->ledger().campus();
    for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
      logged->attach(segment, end);
      logged->report(segment, {end, end + 24}, [&](SensorId, Round) { return segment + 1; });
    }
    end += 24;
    ASSERT_EQ(logged->ledger().final_below(), end);
  }

  // By the values of a group's tags: the sum of its readings. No reading may be missing.
  std::map<std::string, std::uint64_t> sums(const Filter& filter, RoundRange rounds, Micros window) {
    View view = logged->view();
    keep_to_limit(view, filter.limit.get());
    Selection selection(view.timeline, filter);
    selection.require_exact_from(rounds.first, rounds.end);
    Listing listing(window);
    listing.choose(selection, selection.places());
    std::map<std::string, std::uint64_t> found;
    listing.list_final(view, rounds, [&](const Item& item) {
      for (std::size_t place = 0, column = 0; place < selection.groups().size(); ++place) {
        const Selection::Group& group = selection.groups()[place];
        store::Sums total;
        for (std::size_t left = group.definitions.size(); left > 0; --left) total += item.at(column++).sums;
        EXPECT_EQ(total.count, selection.expected(item.rounds)[place]);
        if (total.count != 0)
          found[fmt::to_string(fmt::join(std::views::values(*group.tags), " "))] += total.sum;
      }
      return true;
    });
    return found;
  }

  // Single rounds, windows that span edits, and one window for all must agree.
  std::map<std::string, std::uint64_t> sums(const Filter& filter, std::optional<RoundRange> rounds = {}) {
    const auto found = sums(filter, rounds.value_or(RoundRange{0, end}), 0);
    for (const Micros window : {5 * store::hour, Listing::whole_range})
      EXPECT_EQ(sums(filter, rounds.value_or(RoundRange{0, end}), window), found);
    return found;
  }

  static std::shared_ptr<const TagChoice> token_of(const std::string& tenant) {
    return std::make_shared<TagChoice>(TagChoice{{"tenant", {tenant}}});
  }

  const Filter by_tenant{.group_by = {{"tenant"}}};
  std::optional<LoggedCampus> logged;
  Round end = 0;
};

TEST_F(TagsByRound, EachTenantHasTheirOwnTimeOfAFloor) {
  next_day({let_to("x"), let_to("y")});
  next_day({let_to("y"), let_to("y")});
  next_day({let_to("x"), let_to("z")});
  for (int restarts = 0; restarts < 2; ++restarts) {
    EXPECT_THAT(sums(by_tenant, {{0, 24}}), ElementsAre(Pair("x", 48), Pair("y", 96)));
    EXPECT_THAT(sums(by_tenant), ElementsAre(Pair("x", 96), Pair("y", 240), Pair("z", 96)));
    EXPECT_THAT(sums({.tags = {{"tenant", {"y"}}}}), ElementsAre(Pair("1", 48), Pair("2", 192)));
    EXPECT_THAT(sums({.tags = {{"tenant", {"x", "y"}}}}), ElementsAre(Pair("1", 144), Pair("2", 192)));
    logged->store().keep_up();
    logged->restart({});
  }
}

TEST_F(TagsByRound, OnlyTheFirstValueHoldsForThePastAndNotAfterAVacancy) {
  next_day({{}});
  next_day({let_to("x")}, /*has_extremes=*/true);
  next_day({{}});
  next_day({let_to("y")}, /*has_extremes=*/true);
  EXPECT_THAT(sums(by_tenant), ElementsAre(Pair("", 48), Pair("x", 96), Pair("y", 48)));
  EXPECT_THAT(sums({.limit = token_of("x")}), ElementsAre(Pair("1", 48)));
}

TEST_F(TagsByRound, TwoTagsDivideASeriesAtEachOfTheirChanges) {
  next_day({{{{"tenant", "x"}, {"use", "lab"}}}});
  next_day({{{{"tenant", "x"}, {"use", "shop"}}}});
  next_day({{{{"tenant", "y"}, {"use", "shop"}}}});
  EXPECT_THAT(sums({.group_by = {{"tenant", "use"}}}),
              ElementsAre(Pair("x lab", 48), Pair("x shop", 48), Pair("y shop", 48)));
  EXPECT_THAT(sums({.tags = {{"use", {"shop"}}}, .group_by = {{"tenant"}}}),
              ElementsAre(Pair("x", 48), Pair("y", 48)));
}

TEST_F(TagsByRound, ASharedFloorIsRefusedOnlyWhereTheFilterWouldDivideIt) {
  next_day({let_to("x"), let_to("z")});
  next_day({{{{"tenant", "x"}}, {{"tenant", "y"}}}, let_to("z")});
  next_day({let_to("y"), let_to("z")});
  for (const Filter& filter : {by_tenant, Filter{.tags = {{"tenant", {"y"}}}}})
    EXPECT_THAT([&] { sums(filter); },
                ThrowsMessage<UserError>(HasSubstr("from round 24 to before round 48 ")));
  EXPECT_THAT(sums(by_tenant, {{0, 24}}), ElementsAre(Pair("x", 48), Pair("z", 96)));
  EXPECT_THAT(sums(by_tenant, {{48, 72}}), ElementsAre(Pair("y", 48), Pair("z", 96)));
  EXPECT_THAT(sums({.tags = {{"tenant", {"x", "y"}}}}), ElementsAre(Pair("1", 144)));
  EXPECT_THAT(sums({.tags = {{"tenant", {"z"}}}}), ElementsAre(Pair("2", 288)));
}

TEST_F(TagsByRound, ATokenKnowsOnlyTheValuesOfItsOwnTime) {
  next_day({let_to("x")});
  next_day({{{{"tenant", "x"}, {"use", "lab"}}}});
  next_day({{{{"tenant", "y"}, {"use", "shop"}, {"firm", "secret"}}}});
  const auto x = token_of("x");
  EXPECT_THAT(sums({.group_by = {{"tenant", "use"}}, .limit = x}), ElementsAre(Pair("x lab", 96)));
  const auto by_firm = [&] { sums({.group_by = {{"firm"}}, .limit = x}); };
  EXPECT_THAT(by_firm, ThrowsMessage<UserError>(HasSubstr("no sensor has a tag")));
  EXPECT_EQ(Selection(logged->view().timeline, {.tags = {{"use", {"shop"}}}, .limit = x}).hint(),
            "No series has use='shop': the campus has lab.");
}

TEST_F(TagsByRound, LocalHoursFollowTheZoneOfEachRoundAndNoMisspeltOne) {
  next_day({{{{"time_zone", "Asia/Tokio"}}}});
  next_day({{{{"time_zone", "Asia/Tokyo"}}}});
  next_day({{{{"time_zone", "UTC"}}}});
  const Filter at_nine{.hours = Hours("09:00-10:00")};
  for (const Round round : {0, 24, 57})
    EXPECT_THAT(sums(at_nine, {{round, round + 1}}), ElementsAre(Pair("1", 2)));
  EXPECT_THAT(sums(at_nine), ElementsAre(Pair("1", 6)));
  EXPECT_THAT(zones_of(Selection(logged->view().timeline, {})), ElementsAre("Asia/Tokyo", "UTC"));
}

}  // namespace
}  // namespace grove
