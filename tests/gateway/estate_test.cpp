#include "gateway/admission/estate.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "campus/two_floors.h"
#include "gateway/admission/recent_readings.h"
#include "model/campus/campus.h"
#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

const Campus& campus() {
  static const Campus parsed = parse_campus(two_floors);
  return parsed;
}

struct Gateway {
  void serve(std::uint64_t incarnation, const Bytes& note) {
    spool.set_terms({.sensors = {0}, .starts = {0}, .lineage = {.pedigree = {{{0, incarnation}}}}});
    keeper.note_serving();
    spool.add_note({"session", true, note});
  }
  Estate leave() { return {keeper.service(), true, keeper.contents(left_behind)}; }
  Bytes note() const { return spool.notes("session").empty() ? Bytes() : spool.notes("session").front(); }

  testing::MemorySpoolDisk disk;
  Spool spool{disk, campus(), 1 << 20};
  std::vector<std::string> sessions{"session"};
  EstateKeeper keeper{spool, sessions};
  std::vector<std::string> left_behind;
};

Estate estate_of(std::uint64_t incarnation, const Bytes& note) {
  Gateway gateway;
  gateway.serve(incarnation, note);
  return gateway.leave();
}

TEST(Estate, OnlyTheNotesOfTheLatestServiceCountInAnyOrderOfGrants) {
  const Estate older = estate_of(5, {5});
  const Estate newer = estate_of(8, {8});
  const Estate without_copy{newer.service, true};
  const Estate ended_lease{{7}};
  const Estate retired_after{{9}};
  const std::vector<std::pair<std::vector<Estate>, Bytes>> cases{{{older, newer}, {8}},
                                                                 {{newer, without_copy}, {8}},
                                                                 {{newer, ended_lease}, {8}},
                                                                 {{older, without_copy}, {}},
                                                                 {{newer, retired_after}, {}}};
  for (auto [grants, expected] : cases) {
    for (int order = 0; order < 2; ++order, std::ranges::reverse(grants)) {
      Gateway successor;
      for (const Estate& grant : grants) successor.keeper.inherit(grant, false);
      EXPECT_EQ(successor.note(), expected);
    }
  }
}

TEST(Estate, AGatewayThatNeverServedPassesOnWhatItGot) {
  Gateway between;
  between.keeper.inherit(estate_of(5, {5}), false);
  Gateway successor;
  successor.keeper.inherit(between.leave(), false);
  EXPECT_EQ(successor.note(), Bytes{5});
}

TEST(Estate, ALateCopyChangesNothingButAnOverlapVoidsTheNotes) {
  const Estate first = estate_of(5, {5});
  Gateway gateway;
  gateway.keeper.inherit(first, false);
  gateway.serve(9, {9});
  EXPECT_FALSE(gateway.keeper.inherit(first, false).has_overlapped);
  EXPECT_EQ(gateway.note(), Bytes{9});
  EXPECT_TRUE(gateway.keeper.inherit(estate_of(7, {7}), false).has_overlapped);
  EXPECT_EQ(gateway.note(), Bytes());
}

TEST(Estate, ProofsOfRetriesGoOnlyOnceEveryReadingIsSaved) {
  Gateway first;
  first.serve(5, {5});
  first.spool.add_note({RecentReadings::note_key, true, {1}});
  Estate last = first.leave();
  last.contents.clear();
  last.proofs = first.keeper.proofs(100);
  first.spool.defer(*first.spool.find(0), {});
  EXPECT_THAT(first.keeper.proofs(100), ::testing::IsEmpty());
  Gateway successor;
  successor.keeper.inherit(last, false);
  successor.keeper.inherit(first.leave(), false);
  EXPECT_EQ(successor.spool.notes(RecentReadings::note_key), std::vector<Bytes>{{1}});
}

TEST(Estate, ALeaseThatIsRetiredInAHandoverIsNoticedInAnyOrder) {
  std::vector<Estate> grants{estate_of(5, {5}), {{4}}};
  grants.front().leaving = {4, 5};
  for (int order = 0; order < 2; ++order, std::ranges::reverse(grants)) {
    Gateway successor;
    EXPECT_FALSE(successor.keeper.inherit(grants.front(), false).was_cut_short);
    EXPECT_TRUE(successor.keeper.inherit(grants.back(), false).was_cut_short);
  }
}

TEST(Estate, ParkedReadingsArePassedOnOnce) {
  Gateway first;
  first.serve(5, {});
  first.spool.park({.sensor = 4, .round = 7});
  Gateway successor;
  EXPECT_EQ(successor.keeper.inherit(first.leave(), false).parked.size(), 1);
  EXPECT_EQ(successor.keeper.inherit(first.leave(), false).parked.size(), 0);
}

TEST(Estate, BirthsOfSeveralMebibytesFitAndNoiseIsNamed) {
  std::string births;
  for (int metric = 0; metric < 60'000; ++metric)
    births += fmt::format("Building {}/Floor {}/Air handler/Supply temperature {}", metric / 999, metric % 9,
                          metric);
  Gateway first;
  first.serve(5, {births.begin(), births.end()});
  Bytes noise(2 << 20);
  std::ranges::generate(noise, std::mt19937(std::random_device()()));
  noise.resize(births.size() + 1);
  first.spool.add_note({"noisy session", false, noise});
  Gateway successor;
  successor.keeper.inherit(first.leave(), false);
  EXPECT_EQ(successor.note().size(), births.size());
  EXPECT_THAT(first.left_behind, ::testing::ElementsAre("noisy session"));
}

}  // namespace
}  // namespace grove::gateway
