#include "gateway/spool/spool.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/algorithm/hex.hpp>
#include <csignal>

#include "campus/two_floors.h"
#include "gateway/process/spool_folder.h"
#include "io/deploy/files.h"
#include "protocol/source/source_config.h"
#include "support/temporary_folder.h"

namespace grove::gateway {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Release 0.2.0 wrote this for bus1. Two readings were saved, and two wait in open rounds.
constexpr std::string_view format_1_spool =
    "67726f76652073706f6f6c20310aa700000046d11d2be251159100c1a39beba4c5d2942d0100f8b09be3838c9903a8c30104"
    "03742e300b74656d7065726174757265132d34302b302e30312a3136353030206465674303742e310b74656d706572617475"
    "7265132d34302b302e30312a3136353030206465674303742e320b74656d7065726174757265132d34302b302e30312a3136"
    "3530302064656743056c6f6262790868756d696469747910302b302e30312a31303030302025524801000003000000013dba"
    "d53bb8ce45010d0d08000000ded7dc41d9b7696d0246008420010d0d03000000013dbad53ee392a301222203000000013dba"
    "d56738d0e401373703000000013dbad5be1ca06701464803000000013dbad5194ef035015c5c09000000667d999c1818b479"
    "028b0101e820015c5c03000000013dbad5714e1bf401707005000000732fff113da69a87018501850105000000732fff1166"
    "8c2d3b018b018c0105000000732fff119b019c1a01a101a10111000000bdafb983cafb381f02c80202b02202d00103a00601"
    "a101a101";

class SpoolTest : public testing::Test {
 protected:
  // As a restart would.
  void open(std::size_t slack_bytes = 1 << 20) {
    spool.reset();
    disk.emplace(folder.path(), false, [this] { return campus; });
    spool.emplace(*disk, *campus, slack_bytes);
    write();
  }

  void open_with_lease(std::size_t slack_bytes = 1 << 20) {
    open(slack_bytes);
    const std::vector<SensorId>& sensors = campus->segments[0].sensors;
    LeaseTerms terms{0, 77, sensors, source_config(*campus, sensors, 77).sensors_digest};
    terms.clock.period = 60 * second;  // Late readings are then supplements.
    spool->set_terms(terms);
    write();
  }

  void write() {
    disk->write(spool->begin_write());
    spool->end_write();
  }

  SpooledLease& lease() { return *spool->find(0); }
  bool add(Round round, std::uint32_t position, std::uint64_t steps = 7) {
    return spool->add(lease(), {round, position, steps});
  }

  // Returns the file's size before the last of three readings.
  std::size_t write_three_readings() {
    open_with_lease();
    std::size_t size = 0;
    for (const Round round : {1, 2, 3}) {
      size = std::filesystem::file_size(file);
      mark_before_last = read_text_file(mark);
      add(round, 0);
      write();
    }
    return size;
  }

  const TemporaryFolder folder;
  const std::filesystem::path file = folder.path() / "spool";
  const std::filesystem::path mark = folder.path() / "spool.synced";
  std::string mark_before_last;
  std::shared_ptr<const Campus> campus = std::make_shared<const Campus>(parse_campus(two_floors));
  std::optional<SpoolFolder> disk;
  std::optional<Spool> spool;
};

TEST_F(SpoolTest, ARestartFindsTheSameRowsAndTheSameNumbersOfSupplements) {
  for (const std::size_t slack_bytes : {0, 1 << 20}) {
    std::filesystem::remove(file);
    std::filesystem::remove(mark);
    std::filesystem::remove(folder.path() / "cells");
    open_with_lease(slack_bytes);
    add(9, 0, 1), add(3, 0, 2), add(5, 1, 3);
    spool->advance(lease(), {.passed_below = 6});
    add(5, 0, 4), add(2, 0, 5), add(4, 2, 6);
    spool->advance(lease(),
                   {.passed_below = 6, .sealed_below = 3, .answered_below = 4, .answered_supplements = 1});
    spool->add_note({"input", false, {42}});
    write();

    open();
    EXPECT_EQ(lease().terms().token, 77);
    EXPECT_THAT(lease().durable().progress, FieldsAre(6, 3, 4, 1, 0));
    EXPECT_THAT(lease().row_readings(), ElementsAre(FieldsAre(5, 1, 3, false, Amendment::none),
                                                    FieldsAre(9, 0, 1, false, Amendment::none)));
    EXPECT_THAT(lease().supplements(), ElementsAre(FieldsAre(2, 0, 5, false, Amendment::none),
                                                   FieldsAre(4, 2, 6, false, Amendment::none)));
    EXPECT_EQ(spool->reading_count(), 4);
    EXPECT_FALSE(add(3, 0) || add(5, 0)) << "answered cells stay filled";
    EXPECT_THAT(spool->notes("input"), ElementsAre(Bytes{42}));
  }
}

TEST_F(SpoolTest, TheCollectorHearsOfNothingBeforeItIsDurable) {
  open_with_lease();
  spool->advance(lease(), {.passed_below = 6});
  const SpoolWrite first = spool->begin_write();
  add(5, 0);
  EXPECT_EQ(lease().durable().progress.passed_below, 0);
  disk->write(first);
  EXPECT_THAT(spool->end_write(), ElementsAre(0));
  EXPECT_EQ(lease().durable().progress.passed_below, 6);
  EXPECT_EQ(lease().durable().supplement_end, 0);
  EXPECT_GT(spool->writes_needed(), spool->writes_ended());
}

TEST_F(SpoolTest, SurvivesAPowerCutAtEveryByteOfTheLastWrite) {
  const std::size_t synced = write_three_readings();
  const std::string whole = read_text_file(file);
  for (std::size_t size = synced; size < whole.size(); ++size) {
    for (const std::size_t garbage : {0, 64}) {
      replace_file(file, whole.substr(0, size) + std::string(garbage, '\xff'));
      replace_file(mark, mark_before_last);
      open();
      ASSERT_EQ(spool->reading_count(), 2) << size;
      add(9, 1);
      write();
      open();
      ASSERT_EQ(spool->reading_count(), 3) << size;
    }
  }
}

TEST_F(SpoolTest, RefusesDamageToAnySyncedByte) {
  write_three_readings();
  const std::string whole = read_text_file(file);
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 0x10;
    replace_file(file, damaged);
    EXPECT_THROW(open(), UserError) << at;
  }
}

TEST_F(SpoolTest, RefusesAFileThatHasLostItsSyncedEnd) {
  write_three_readings();
  const std::string whole = read_text_file(file);
  for (std::size_t size = 0; size < whole.size(); ++size) {
    for (const std::size_t zeros : {std::size_t{0}, whole.size() - size}) {
      const std::string damaged = whole.substr(0, size) + std::string(zeros, '\0');
      replace_file(file, damaged);
      if (damaged == whole) continue;
      EXPECT_THROW(open(), UserError) << size;
    }
  }
  std::filesystem::remove(file);
  EXPECT_THAT([&] { open(); }, ThrowsMessage<UserError>(HasSubstr("is missing")));
}

TEST_F(SpoolTest, ATornMarkCostsNothing) {
  write_three_readings();
  replace_file(mark, std::string(20, '\xff'));
  open();
  EXPECT_EQ(spool->reading_count(), 3);
}

TEST_F(SpoolTest, RefusesEachStartOnceItsCellsAreLost) {
  write_three_readings();
  spool.reset();
  disk.reset();
  std::filesystem::resize_file(folder.path() / "cells", 0);
  EXPECT_THAT([&] { open(); }, ThrowsMessage<UserError>(HasSubstr("`cells`")));
  std::filesystem::remove(folder.path() / "cells");
  for (int start = 0; start < 2; ++start)
    EXPECT_THAT([&] { open(); }, ThrowsMessage<UserError>(HasSubstr("`cells`")));
}

TEST_F(SpoolTest, RefusesFilesFromDifferentCheckpointsUnlessACrashLeftThem) {
  const std::filesystem::path cells = folder.path() / "cells";
  std::vector<std::string> logs;
  std::vector<std::string> tables;
  open_with_lease();
  for (const Round round : {1, 2, 3}) {
    open(0);
    for (std::size_t size = 0; std::exchange(size, file_size(file)) <= file_size(file); write())
      spool->add_note({"input", true, Bytes(100)});
    add(round, 0);
    spool->advance(lease(), {.passed_below = round + 1, .answered_below = round + 1});
    disk->write(spool->begin_write());
    logs.push_back(read_text_file(file));
    tables.push_back(read_text_file(cells));
  }
  const auto open_with = [&](std::size_t log, std::size_t table) {
    spool.reset();
    disk.reset();
    std::filesystem::remove(mark);
    replace_file(file, logs[log]);
    replace_file(cells, tables[table]);
    open();
  };
  const auto is_refused = ThrowsMessage<UserError>(HasSubstr("from different times"));
  EXPECT_THAT([&] { open_with(2, 1); }, is_refused);
  EXPECT_THAT([&] { open(); }, is_refused);
  EXPECT_THAT([&] { open_with(0, 2); }, is_refused);
  open_with(1, 2);
  EXPECT_FALSE(add(1, 0) || add(2, 0));
  open_with(2, 2);
  EXPECT_FALSE(add(1, 0) || add(2, 0) || add(3, 0));
}

TEST_F(SpoolTest, AFailedRecordIsCutOffAndARestartTrustsOnlyItsOwnCopy) {
  write_three_readings();
  const std::size_t size = std::filesystem::file_size(file);
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{size + 4, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &tight);
  add(4, 0);
  const bool failed = testing::Value([&] { write(); }, testing::Throws<UserError>());
  ::setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_TRUE(failed);
  EXPECT_EQ(std::filesystem::file_size(file), size);

  std::filesystem::create_hard_link(file, folder.path() / "before");
  open();
  EXPECT_EQ(spool->reading_count(), 3);
  EXPECT_FALSE(std::filesystem::equivalent(file, folder.path() / "before"));
}

TEST_F(SpoolTest, AdmitsOneGatewayOfOneCampus) {
  open_with_lease();
  EXPECT_THAT([&] { SpoolFolder(folder.path(), false, {}); },
              ThrowsMessage<UserError>(HasSubstr("another gateway")));
  campus = std::make_shared<const Campus>(parse_campus(replaced(two_floors, "lobby", "hall")));
  EXPECT_THAT([&] { open(); }, ThrowsMessage<UserError>(HasSubstr("another deployment")));
}

TEST_F(SpoolTest, DaysOfFilledCellsLeaveTheLogAndMemoryButAreRemembered) {
  constexpr std::size_t slack_bytes = 64 << 10;
  constexpr Round end = Round{3} * 86'400 * 40;
  open_with_lease(slack_bytes);
  for (Round round = 0; round < end; round += 100) {
    add(round, round % 3);
    spool->advance(lease(), {.passed_below = round + 1, .answered_below = round + 1});
    if (round % 100'000 != 0) continue;
    write();
    ASSERT_LT(std::filesystem::file_size(file), 2 * slack_bytes);
  }
  write();
  open(slack_bytes);
  for (Round round = 0; round < end; round += 9'900) {
    ASSERT_FALSE(add(round, round % 3)) << round;
    ASSERT_TRUE(add(round + 1, round % 3)) << round;
  }
}

TEST_F(SpoolTest, Format1OpensWhole) {
  replace_file(file, boost::algorithm::unhex(std::string(format_1_spool)));
  for (int start = 0; start < 2; ++start) {
    open();
    EXPECT_EQ(lease().terms().token, 0x2d294a2a4d66d1c1);
    EXPECT_TRUE(lease().terms().token_was_granted);
    EXPECT_FALSE(lease().terms().binds());
    EXPECT_THAT(lease().progress(), FieldsAre(161, 161, 161, 0, 161));
    EXPECT_THAT(lease().row_readings(), ElementsAre(FieldsAre(208, 3, 800, false, Amendment::none),
                                                    FieldsAre(328, 2, 4400, false, Amendment::none)));
    EXPECT_FALSE(add(208, 3));
    EXPECT_TRUE(read_text_file(file).starts_with("grove spool 7\n"));
  }
}

}  // namespace
}  // namespace grove::gateway
