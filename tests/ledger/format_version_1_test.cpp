// Bytes that version 1 of the entry and checkpoint formats stored. Every later release must still open them,
// so never change them: add a file for the new version.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "support/collector_rig.h"

namespace grove {
namespace {

using ::testing::ElementsAre;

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
  Partial apply(std::string_view entry) {
    rig.proposed = {from_hex(entry)};
    rig.commit();
    EXPECT_TRUE(rig.last_applied.rejected.empty());
    const auto is_partial = [](const Command& command) { return std::holds_alternative<Partial>(command); };
    return std::get<Partial>(*std::ranges::find_if(rig.last_entry.commands, is_partial));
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
    const Ledger& ledger = rig.collector.ledger();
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

  testing::CollectorRig rig;
};

TEST_F(FormatVersion1, EntriesStillOpen) {
  const Partial partial = apply(first_entry);
  EXPECT_THAT(records_of(partial), ElementsAre(3, 60, 1400, 3, 300, 30'000));
  EXPECT_THAT(partial.skips, ElementsAre(Skip{1, 1, 2}, Skip{2, 0, 1}));
  expect_the_log_goes_on();
}

TEST_F(FormatVersion1, ACheckpointStillOpens) {
  rig.collector.restore(1, from_hex(checkpoint_after_first_entry));
  expect_the_log_goes_on();
}

TEST_F(FormatVersion1, AFutureVersionIsRefusedByName) {
  const auto names_the_cause =
      ::testing::ThrowsMessage<MalformedInput>(::testing::HasSubstr("newer release"));
  EXPECT_THAT([&] { rig.collector.apply(1, Bytes{127}); }, names_the_cause);
  EXPECT_THAT([&] { rig.collector.restore(1, Bytes{127}); }, names_the_cause);
}

}  // namespace
}  // namespace grove
