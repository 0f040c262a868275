#include "results/complete_cursor.h"

#include <gtest/gtest.h>

#include <random>

#include "io/http/http_limits.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

// Each letter is a series, and each text an edit.
RankedSeries series_after(const std::vector<std::string>& edits, HistoryId history = 0) {
  RankedSeries series{history};
  std::vector<std::uint32_t> checks{0};
  for (const std::string& names : edits) {
    for (const char name : names) checks.push_back(checks.back() * 257 + name);
    series.sizes.push_back(checks.size() - 1);
  }
  series.checks = std::make_shared<std::vector<std::uint32_t>>(std::move(checks));
  return series;
}

RankedSeries so_many(std::size_t count) { return series_after({std::string(count, 'x')}); }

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
  CompleteCursor cursor(5, so_many(groups.series.size()));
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
      cursor = CompleteCursor(id, so_many(groups.series.size()));
    }
    ASSERT_EQ(sent, complete);
  }
}

// Each site has 10 groups and is up to a minute behind, and one in 20 has been away for up to a week.
std::string id_of_sites(const Groups& groups) {
  std::mt19937 random(2);
  CompleteCursor cursor(Round{0}, so_many(groups.series.size()));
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
  CompleteCursor cursor(Round{0}, so_many(groups.series.size()));
  for (std::uint32_t place = 0; place < groups.all.size(); ++place)
    cursor.advance(groups.all, std::array{place}, random() >> 24);
  const std::string id = cursor.text(groups.all);
  // Each index of them all takes four bits more.
  EXPECT_LT(id.size() * parts + max_series, CompleteCursor::max_text_bytes);
  EXPECT_TRUE(CompleteCursor(id, so_many(groups.series.size())).text(groups.all) == id);
}

TEST(CompleteCursor, RefusesAnIdThatIsCutOrOfALargerCampus) {
  const Groups groups(300);
  const std::string id = id_of_sites(groups);
  EXPECT_THROW(CompleteCursor(id, so_many(300)), UserError);
  for (std::size_t size = id.find('.') + 1; size < id.size(); ++size)
    EXPECT_THROW(CompleteCursor(id.substr(0, size), so_many(groups.series.size())), UserError) << size;
}

// A stream of all that a reader sees. A limited one sees every other series.
class CursorThroughRestores : public testing::TestWithParam<bool> {
 protected:
  using Edits = std::vector<std::string>;
  using Rounds = std::vector<Round>;
  static constexpr Round start = 5;

  void begin(const Edits& edits, const Rounds& rounds) {
    cursor_.emplace(start, see(edits));
    for (std::uint32_t place = 0; place < rounds.size(); ++place)
      cursor_->advance(groups_, std::array{place}, rounds[place]);
  }
  void resume(const Edits& edits) { resume_from(cursor_->text(groups_), edits); }
  void resume_from(const std::string& id, const Edits& edits) { cursor_.emplace(id, see(edits)); }
  void restore(const Edits& edits) {
    fork_at(edits);
    resume(edits);
  }
  void fork_at(const Edits& edits) {
    forks_.push_back({.history = history_++,
                      .series = static_cast<SeriesId>(series_after(edits).size() * (GetParam() ? 2 : 1))});
  }
  void edit(const Edits& edits) { cursor_->follow(see(edits)); }

  Rounds rounds() const {
    Rounds found;
    for (const Selection::Group& group : groups_)
      found.push_back(cursor_->next({&group, 1}, std::array{no_round})->rounds.first);
    return found;
  }

 private:
  RankedSeries see(const Edits& edits) {
    RankedSeries series = series_after(edits, history_);
    series.forks = forks_;
    ids_.clear();
    groups_.clear();
    for (SeriesId rank = 0; rank < series.size(); ++rank) ids_.push_back(GetParam() ? 2 * rank + 1 : rank);
    for (const SeriesId& id : ids_) groups_.push_back({.series = {&id, 1}});
    if (GetParam()) series.visible = std::make_shared<std::vector<SeriesId>>(ids_);
    return series;
  }

  HistoryId history_ = 0;
  std::vector<Fork> forks_;
  std::vector<SeriesId> ids_;
  std::vector<Selection::Group> groups_;
  std::optional<CompleteCursor> cursor_;
};
INSTANTIATE_TEST_SUITE_P(WholeOrLimited, CursorThroughRestores, testing::Bool());

TEST_P(CursorThroughRestores, BeginsANewSeriesAtTheStart) {
  begin({"ab"}, {50, 50});
  restore({"ab"});
  edit({"ab", "c"});
  EXPECT_EQ(rounds(), (Rounds{50, 50, start}));
  resume({"ab", "c", "d"});
  EXPECT_EQ(rounds(), (Rounds{50, 50, start, start}));
}

TEST_P(CursorThroughRestores, KeepsThePlaceOfUndoneSeriesUntilTheyReturn) {
  begin({"a", "bc", "d"}, {50, 50, 60, 70});
  restore({"a"});
  resume({"a"});
  edit({"a", "bc"});
  restore({"a"});
  resume({"a", "bcde"});
  EXPECT_EQ(rounds(), (Rounds{50, 50, 60, 70, start}));
}

TEST_P(CursorThroughRestores, GivesNoSeriesThePlaceOfAnother) {
  for (const std::string others : {"x", "xy", "xyz"}) {
    for (const bool is_away : {false, true}) {
      begin({"a", "b", "cd"}, {50, 60, 70, 80});
      if (!is_away) restore({"a", "b"});
      is_away ? restore({"a", "b", others}) : edit({"a", "b", others});
      Rounds due{50, 60};
      due.resize(2 + others.size(), start);
      EXPECT_EQ(rounds(), due);
      resume({"a", "b", others});
      EXPECT_EQ(rounds(), due);
    }
  }
}

TEST_P(CursorThroughRestores, OutlastsTheUndoingOfAllItsSeries) {
  begin({"", "ab"}, {50, 60});
  restore({""});
  resume({"", "ab"});
  EXPECT_EQ(rounds(), (Rounds{50, 60}));
}

TEST_P(CursorThroughRestores, OutlastsTheUndoingOfMoreEditsThanItMarks) {
  const Edits edits(3 * KnownSeries::max_marks, "a");
  Rounds reached(edits.size());
  std::iota(reached.begin(), reached.end(), 50);
  begin(edits, reached);
  restore({"a", "a"});
  resume(edits);
  EXPECT_EQ(rounds(), reached);
}

TEST_P(CursorThroughRestores, BeginsAnotherSeriesAtTheStartAfterMoreEditsThanItMarks) {
  for (const std::size_t added : {std::size_t{1}, 4 * KnownSeries::max_marks}) {
    begin(Edits(3 * KnownSeries::max_marks, "a"), Rounds(3 * KnownSeries::max_marks, 50));
    fork_at({"a"});
    resume({"a", std::string(added, 'x')});
    Rounds due(1 + added, start);
    due.front() = 50;
    EXPECT_EQ(rounds(), due);
  }
}

TEST_P(CursorThroughRestores, RefusesAnIdOfQuiteOtherSeries) {
  begin({"ab"}, {50, 60});
  EXPECT_THROW(restore({"xy"}), UserError);
}

TEST_P(CursorThroughRestores, RefusesAnIdOfSeriesThatWentWithoutARestore) {
  begin({"a", "b", "c"}, {50, 60, 70});
  EXPECT_THROW(resume({"a", "c"}), UserError);
}

TEST_P(CursorThroughRestores, TakesTheIdOfAnEarlierRelease) {
  resume_from(GetParam() ? "3.AgABAAEABgIAAQABAAIBAg.2-61c3" : "3.AgABAAEABgIAAQABAAIBAg", {"ab", "c"});
  EXPECT_EQ(rounds(), (Rounds{0, 3, 3}));
}

}  // namespace
}  // namespace grove
