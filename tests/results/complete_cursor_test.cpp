#include "results/complete_cursor.h"

#include <gtest/gtest.h>

#include <random>

#include "io/http/http_limits.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

// A group for every third series.
struct Groups {
  explicit Groups(std::size_t count) : series(3 * count) {
    std::iota(series.begin(), series.end(), 0);
    for (std::size_t i = 0; i < count; ++i)
      all.push_back({.series = std::span(series).subspan(3 * i + 1, 1)});
  }

  std::vector<SeriesId> series;
  std::vector<Selection::Group> all;
};

TEST(CompleteCursor, GivesEachGroupEachRoundOnceWhereverItIsResumed) {
  std::mt19937 random(1);
  const Groups groups(40);
  CompleteCursor cursor(5);
  std::vector<Round> sent(groups.all.size(), 5);
  std::vector<Round> complete = sent;
  for (int turn = 0; turn < 200; ++turn) {
    for (Round& round : complete) round += random() % 3 == 0 ? random() % 20 : 0;
    while (const auto batch = cursor.next(groups.all, complete)) {
      const Round reached = batch->rounds.first + 1 + random() % batch->rounds.size();
      for (const std::uint32_t place : batch->places)
        ASSERT_EQ(std::exchange(sent[place], reached), batch->rounds.first);
      cursor.advance(groups.all, batch->places, reached);
      const std::string id = cursor.text(groups.all);
      ASSERT_EQ(std::stoull(id), std::ranges::max(sent));
      if (id.find('.') != std::string::npos) cursor = CompleteCursor(id, groups.series.size());
    }
    ASSERT_EQ(sent, complete);
  }
}

// Each site has 10 groups and is up to a minute behind, and one in 20 has been away for up to a week.
std::string id_of_sites(const Groups& groups) {
  std::mt19937 random(2);
  CompleteCursor cursor(0);
  for (std::uint32_t first = 0; first < groups.all.size(); first += 10) {
    std::array<std::uint32_t, 10> places{};
    std::iota(places.begin(), places.end(), first);
    cursor.advance(groups.all, places, 1'000'000'000 - random() % (random() % 20 == 0 ? 600'000 : 60));
  }
  return cursor.text(groups.all);
}

TEST(CompleteCursor, OfFifteenThousandSitesFitsARequest) {
  EXPECT_LT(id_of_sites(Groups(150'000)).size(), max_head_bytes - 1000);
}

TEST(CompleteCursor, OfTheMostSeriesFitsABodyThoughAllDiffer) {
  std::mt19937_64 random(3);
  constexpr std::size_t parts = 16;
  const Groups groups(max_series / parts);
  CompleteCursor cursor(0);
  for (std::uint32_t place = 0; place < groups.all.size(); ++place)
    cursor.advance(groups.all, std::array{place}, random() >> 24);
  const std::string id = cursor.text(groups.all);
  // Each index of them all takes four bits more.
  EXPECT_LT(id.size() * parts + max_series, CompleteCursor::max_text_bytes);
  EXPECT_TRUE(CompleteCursor(id, groups.series.size()).text(groups.all) == id);
}

TEST(CompleteCursor, RefusesAnIdThatIsCutOrOfALargerCampus) {
  const Groups groups(300);
  const std::string id = id_of_sites(groups);
  EXPECT_THROW(CompleteCursor(id, 300), UserError);
  for (std::size_t size = id.find('.') + 1; size < id.size(); ++size)
    EXPECT_THROW(CompleteCursor(id.substr(0, size), groups.series.size()), UserError) << size;
}

}  // namespace
}  // namespace grove
