#include "clients/gateway/spool.h"

#include <gmock/gmock.h>

#include "io/deploy/files.h"
#include "support/temporary_folder.h"

namespace grove::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class SpoolTest : public testing::Test {
 protected:
  Spool open() {
    return {folder.path(), sensors, [this](Round round, const std::string& sensor, Verdict verdict) {
              retired.push_back(std::to_string(round) + " " + sensor + " " + std::string(to_string(verdict)));
            }};
  }

  // Returns the file's size before the last of three readings.
  std::size_t write_three_readings() {
    Spool spool = open();
    spool.sync(guard);
    std::size_t size = 0;
    for (const Round round : {1, 2, 3}) {
      size = std::filesystem::file_size(file);
      spool.add(round, 0, 7);
      spool.sync(guard);
    }
    return size;
  }

  const TemporaryFolder folder;
  const std::filesystem::path file = folder.path() / "spool";
  std::vector<GatewaySensor> sensors = {{"a", "t", "0+1*9"}, {"b", "t", "0+1*9"}};
  std::vector<std::string> retired;
  std::mutex guard;
};

TEST_F(SpoolTest, KeepsTheLeaseAndHalfAnsweredRoundsWhole) {
  std::uint64_t token = 0;
  {
    Spool spool = open();
    token = spool.state().lease.token;
    spool.note_granted({100, 25});
    spool.add(3, 0, 1);
    spool.add(5, 1, 2);
    spool.add(5, 0, 3);
    spool.add_note({"input", false, {42}});
    spool.seal_below(8);
    spool.count_answer(3);
    spool.count_answer(5);
    spool.sync(guard);
  }
  const SpoolState state = open().state();
  EXPECT_EQ(state.lease.token, token);
  EXPECT_TRUE(state.lease.granted);
  EXPECT_EQ(state.lease.calendar, (Calendar{100, 25}));
  EXPECT_EQ(state.answered_below, 5);
  EXPECT_EQ(state.sealed_below, 8);
  EXPECT_EQ(state.reading_count, 2);
  EXPECT_EQ(state.rounds.at(5).readings[0].steps, 3);
  EXPECT_THAT(state.notes.at("input"), ElementsAre(Bytes{42}));
}

TEST_F(SpoolTest, SurvivesAPowerCutAtEveryByteOfTheLastWrite) {
  const std::size_t synced = write_three_readings();
  const std::string whole = read_text_file(file);
  for (std::size_t size = synced; size < whole.size(); ++size) {
    for (const std::size_t garbage : {0, 64}) {
      replace_file(file, whole.substr(0, size) + std::string(garbage, '\xff'));
      {
        Spool spool = open();
        ASSERT_EQ(spool.state().reading_count, 2) << size;
        spool.add(9, 1, 1);
        spool.sync(guard);
      }
      ASSERT_EQ(open().state().reading_count, 3) << size;
    }
  }
}

TEST_F(SpoolTest, RefusesDamageToAnySyncedByte) {
  const std::size_t synced = write_three_readings();
  const std::string whole = read_text_file(file);
  for (std::size_t at = 0; at < synced; ++at) {
    std::string damaged = whole;
    damaged[at] ^= 0x10;
    replace_file(file, damaged);
    EXPECT_THROW(open(), UserError) << at;
  }
}

TEST_F(SpoolTest, AdmitsOneGateway) {
  const Spool first = open();
  EXPECT_THAT([&] { open(); }, ThrowsMessage<UserError>(HasSubstr("another gateway")));
}

TEST_F(SpoolTest, TheFileStaysSmallWhileReadingsPassThrough) {
  Spool spool = open();
  for (Round round = 0; round < 1'000'000; ++round) {
    spool.add(round, 0, 1ULL << 50);
    spool.seal_below(round + 1);
    spool.count_answer(round);
    if (round % 50'000 != 0) continue;
    spool.sync(guard);
    ASSERT_LT(std::filesystem::file_size(file), 5 << 20);
  }
}

TEST_F(SpoolTest, ChangedSensorsKeepOnlyReadingsThatMeanTheSame) {
  std::uint64_t token = 0;
  {
    Spool spool = open();
    token = spool.state().lease.token;
    for (const Round round : {1, 4}) spool.add(round, 0, 5), spool.add(round, 1, 6);
    spool.seal_below(2);
    spool.sync(guard);
  }
  sensors = {{"b", "t", "0+1*9"}, {"a", "t", "0+2*9"}};
  const SpoolState state = open().state();
  EXPECT_THAT(retired, ElementsAre("1 a unknown:expired", "4 a refused:retired"));
  EXPECT_NE(state.lease.token, token);
  EXPECT_EQ(state.lease.doubtful_below, 2);
  EXPECT_EQ(state.reading_count, 2);
  EXPECT_EQ(state.rounds.at(4).readings[0].sensor, 0);
  EXPECT_EQ(state.rounds.at(4).readings[0].steps, 6);
}

}  // namespace
}  // namespace grove::gateway
