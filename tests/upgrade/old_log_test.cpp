// Each file in logs/ is a log that an earlier release wrote in a simulator: a checkpoint or nothing, and then
// each entry with what that release made of it.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "io/deploy/files.h"
#include "upgrade/old_log/replay.h"

namespace grove::old {
namespace {

using ::testing::ElementsAre;

template <class Value>
Bytes bytes_of(const Value& value) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, value);
  return bytes;
}

struct Outcome {
  bool is_taken = false;
  // Of a request for a lease.
  std::vector<LeaseRun> runs;
  std::uint64_t incarnation = 0;
};

Outcome read_outcome(ByteReader& said, const Command& command) {
  if (!std::holds_alternative<AttachSource>(command)) return {decoded<bool>(said)};
  // The rest of the answer was for the source alone.
  decoded<LeaseState>(said), decoded<Round>(said), decoded<std::vector<RoundRange>>(said);
  const auto runs = decoded<std::vector<LeaseRun>>(said);
  return {!runs.empty(), runs, said.number()};
}

void check_entry(const LogEntry& entry, ByteReader said, Ledger& ledger) {
  std::map<const Command*, Outcome> taken;
  for (const Command& command : entry.commands) {
    if (const Outcome outcome = read_outcome(said, command); outcome.is_taken) taken[&command] = outcome;
  }
  ledger.apply(entry, [&](const Command& command) {
    const auto then = taken.extract(&command);
    ASSERT_TRUE(then);
    const auto* const request = std::get_if<AttachSource>(&command);
    if (request == nullptr) return;
    const Lease& lease = *ledger.leases().find(request->attach.token);
    EXPECT_EQ(lease.incarnation, then.mapped().incarnation);
    EXPECT_EQ(bytes_of(lease.runs), bytes_of(then.mapped().runs));
  });
  EXPECT_EQ(taken.size(), 0);
  if (!ledger.campus()) return;
  EXPECT_EQ(ledger.final_below(), said.number());
  EXPECT_EQ(ledger.present(), said.number());
}

TEST(OldLog, ReplaysToTheSameLeasesAndRounds) {
  const std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(SAMPLES "/logs"), {});
  ASSERT_FALSE(files.empty());
  for (const std::filesystem::path& file : files) {
    const std::string stored = read_text_file(file);
    ByteReader log(as_bytes(stored));
    Replay replay;
    if (const ByteView checkpoint = log.blob(); !checkpoint.empty()) replay.restore(checkpoint);
    for (std::size_t number = 1; !log.done(); ++number) {
      const LogEntry entry = replay.read(log.blob());
      check_entry(entry, ByteReader(log.blob()), replay.ledger);
      ASSERT_FALSE(HasFailure()) << file << ", entry " << number;
    }
  }
}

// The campus of six sensors, a plan, leases 11 and 22, two rounds of lease 11 with skips, and 22's lapse.
constexpr std::string_view first_entry =
    "0101028080e2c4f2a2990306035d01037369780180ade204a8c3010000000101740001300131640003313030010000010002"
    "09636f6c6c6563746f7200017200010100c09e82020201610101c0480001620101c0480006040002612e0000010000020002"
    "622e000101000004808080808080d0b7400180808080808080f83f02ffffffff0f0002010101808080808080d0c74001000b"
    "0000010004e489ff8d0500030101160000010402f1e3a5ac0900030000020101000404010004640107023cf00a58c2d40102"
    "010402";
constexpr std::string_view checkpoint_after_first_entry =
    "01015d01037369780180ade204a8c301000000010174000130013164000331303001000001000209636f6c6c6563746f7200"
    "017200010100c09e82020201610101c0480001620101c0480006040002612e0000010000020002622e000101000001008080"
    "e2c4f2a29903a8c3010602020202000006010101010000060101010100000202020b01000100040104006400000000000016"
    "02010104020102006400040001008080e2c4f2a29903060b0b0b0b161602808080808080d0b7400180808080808080f83f02"
    "ffffffff0f0002010101808080808080d0c740010100040401000464";
// A third round, under the cover that the first entry named, and 22's return.
constexpr std::string_view second_entry =
    "010002c0849fc5f2a299030200020100001c8801000101160000010402f1e3a5ac090003";

Bytes from_hex(std::string_view hex) {
  Bytes bytes;
  boost::algorithm::unhex(hex, std::back_inserter(bytes));
  return bytes;
}

struct FormatVersion1 : ::testing::Test {
  // The first partial of the entry.
  Partial apply(std::string_view hex) {
    const LogEntry entry = replay.read(from_hex(hex));
    std::size_t taken = 0;
    replay.ledger.apply(entry, [&](const Command&) { ++taken; });
    EXPECT_EQ(taken, entry.commands.size());
    const auto is_partial = [](const Command& command) { return std::holds_alternative<Partial>(command); };
    return std::get<Partial>(*std::ranges::find_if(entry.commands, is_partial));
  }
  static std::vector<std::uint64_t> records_of(const Partial& partial) {
    std::vector<std::uint64_t> sums;
    for_each_record(partial, [&](auto, auto, const Record& record) {
      sums.insert(sums.end(), {record.count, static_cast<std::uint64_t>(record.sum),
                               static_cast<std::uint64_t>(record.sum_squares)});
    });
    return sums;
  }
  void expect_the_log_goes_on() {
    const Ledger& ledger = replay.ledger;
    EXPECT_EQ(ledger.campus()->sensors.at(5).name, "b.1");
    EXPECT_EQ(ledger.campus()->grace, 10 * second);
    EXPECT_EQ(ledger.clock().origin_unix, 1'800'000'000 * second);
    EXPECT_EQ(ledger.plan(), (Plan{250, {{1, {no_node, collector_node}}}, {1, 1}}));
    EXPECT_EQ(ledger.final_below(), 2);
    EXPECT_FALSE(ledger.expected(4));

    EXPECT_THAT(records_of(apply(second_entry)), ElementsAre(4, 28, 196));
    EXPECT_EQ(ledger.frontier(3), 3);
    EXPECT_THAT(ledger.leases().active().at(22).late, ElementsAre(RoundRange{0, 2}));
    EXPECT_EQ(ledger.leases().active().at(22).incarnation, 3);
  }

  Replay replay;
};

TEST_F(FormatVersion1, EntriesStillOpen) {
  const Partial partial = apply(first_entry);
  EXPECT_THAT(records_of(partial), ElementsAre(3, 60, 1400, 3, 300, 30'000));
  EXPECT_THAT(partial.skips, ElementsAre(Skip{1, 1, 2}, Skip{2, 0, 1}));
  expect_the_log_goes_on();
}

TEST_F(FormatVersion1, ACheckpointStillOpens) {
  replay.restore(from_hex(checkpoint_after_first_entry));
  expect_the_log_goes_on();
}

}  // namespace
}  // namespace grove::old
