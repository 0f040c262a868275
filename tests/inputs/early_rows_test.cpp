// A stream's rows get the rounds that they would have in a file, or none.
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
  int refusing = 0;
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
  bool refuses = false;
  Micros now = arrival_of(0);
  for (std::size_t next = 0, come = 1; next < rows.size();) {
    if (next == come) now = arrival_of(come++);
    const EarlyRows::Step step =
        early_rows.decide(std::span(rows).first(come).subspan(next), come == rows.size(), never, now);
    if (step == EarlyRows::Step::wait) {
      now = std::min(now + second, arrival_of(come));
      come += now == arrival_of(come) ? 1 : 0;
      continue;
    }
    const Moment time = rows[next++].moment;
    refuses |= step == EarlyRows::Step::refuse;
    differs |= step == EarlyRows::Step::send && stream.round_of(time) != file.round_of(time);
  }
  stream.finish();
  EXPECT_EQ(early_rows.are_overturned(), differs);
  tally.differing += differs ? 1 : 0;
  tally.refusing += refuses ? 1 : 0;
}

void expect_at_most(int differing, const char* kind, Micros round, const Offset& offset) {
  for (const bool is_live : {false, true}) {
    Tally tally;
    for (int seed = 0; seed < streams; ++seed) {
      std::mt19937_64 random(seed);
      std::vector<Entry> rows(40);
      for (int row = 0; row < std::ssize(rows); ++row)
        rows[row].moment = (row + 1) * round + offset(random, row);
      play(rows, round, is_live, tally);
    }
    fmt::print("{}, {} s, {}: of {} streams, {} differ and {} refuse a row\n", kind, round / second,
               is_live ? "live" : "history", streams, tally.differing, tally.refusing);
    EXPECT_LE(tally.differing, differing);
    EXPECT_TRUE(is_live || tally.refusing == 0);
  }
}

Micros below(Micros limit, std::mt19937_64& random) { return static_cast<Micros>(random() % limit); }

TEST(EarlyRows, ThoseOfALoggerNeverDifferFromAFile) {
  for (const Micros round : rounds) {
    const Micros spread = std::min(second, round / 10);
    const Offset punctual = [&](std::mt19937_64& random, int) { return below(spread, random) - spread / 2; };
    expect_at_most(0, "punctual", round, punctual);
    expect_at_most(0, "odd first row", round, [&](std::mt19937_64& random, int row) {
      return row == 0 ? round / 2 : punctual(random, row);
    });
  }
}

TEST(EarlyRows, ScatteredOnesSeldomDo) {
  for (const Micros round : rounds)
    expect_at_most(streams / 100, "scattered", round,
                   [&](std::mt19937_64& random, int) { return below(round, random); });
}

}  // namespace
}  // namespace grove::send
