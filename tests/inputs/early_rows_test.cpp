// A stream's rows get the rounds that they would have in a file, or else those of their times.
#include "clients/send/early_rows.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace grove::send {
namespace {

constexpr int streams = 2000;
constexpr Micros rounds[] = {second, 10 * second, 60 * second, 3600 * second};

using Offset = std::function<Micros(std::mt19937_64&, int row)>;

struct Tally {
  int differing = 0;
  int losing = 0;
};

// A live row comes at its time, and any other a millisecond after the last.
void play(const std::vector<Entry>& rows, Micros round, bool is_live, Tally& tally) {
  Timeline stream{.interval = round, .bunching = Bunching(0, round, false)};
  Timeline file = stream;
  for (const Entry& row : rows) file.follow(row.moment);
  file.finish();
  EarlyRows early_rows(stream);
  const auto arrival_of = [&](std::size_t row) {
    return is_live ? rows[row].moment : static_cast<Micros>(row) * millisecond;
  };
  bool differs = false;
  bool loses = false;
  std::int64_t last_round = -1;
  Micros now = arrival_of(0);
  for (std::size_t next = 0, come = 1; next < rows.size();) {
    if (next == come) now = arrival_of(come++);
    if (!early_rows.settle(std::span(rows).first(come).subspan(next), come == rows.size(), never,
                           {now, is_live ? now : 1000 * round + 3600 * second})) {
      ASSERT_FALSE(is_live);
      now = arrival_of(come++);
      continue;
    }
    const Moment time = rows[next++].moment;
    differs |= stream.round_of(time) != file.round_of(time);
    loses |= std::exchange(last_round, stream.round_of(time)) >= stream.round_of(time);
  }
  stream.finish();
  EXPECT_EQ(early_rows.are_overturned(), differs);
  tally.differing += differs ? 1 : 0;
  tally.losing += loses ? 1 : 0;
}

Tally play_all(const char* kind, Micros round, bool is_live, const Offset& offset) {
  Tally tally;
  for (int seed = 0; seed < streams; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Entry> rows(40);
    for (int row = 0; row < std::ssize(rows); ++row)
      rows[row].moment = (row + 1) * round + offset(random, row);
    play(rows, round, is_live, tally);
  }
  fmt::print("{}, {} s, {}: of {} streams, {} differ and {} put two rows in a round\n", kind, round / second,
             is_live ? "live" : "history", streams, tally.differing, tally.losing);
  return tally;
}

Micros below(Micros limit, std::mt19937_64& random) { return static_cast<Micros>(random() % limit); }

TEST(EarlyRows, ALoggerLosesNoneAndItsHistoryNeverDiffersFromAFile) {
  for (const Micros round : rounds) {
    const Micros spread = std::min(second, round / 10);
    const Offset punctual = [&](std::mt19937_64& random, int) { return below(spread, random) - spread / 2; };
    const Offset odd_first = [&](std::mt19937_64& random, int row) {
      return row == 0 ? round / 2 : punctual(random, row);
    };
    for (const auto& [kind, offset] : {std::pair("punctual", punctual), {"odd first row", odd_first}}) {
      EXPECT_EQ(play_all(kind, round, false, offset).differing, 0);
      EXPECT_EQ(play_all(kind, round, true, offset).losing, 0);
    }
  }
}

TEST(EarlyRows, ScatteredOnesSeldomDiffer) {
  for (const Micros round : rounds) {
    const Offset scattered = [&](std::mt19937_64& random, int) { return below(round, random); };
    for (const bool is_live : {false, true})
      EXPECT_LE(play_all("scattered", round, is_live, scattered).differing, streams / 100);
  }
}

}  // namespace
}  // namespace grove::send
