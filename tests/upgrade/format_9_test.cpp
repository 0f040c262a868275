// Each file in logs-9/ is what one replica of 0.9.0 applied in the gateway's simulator. A record is a
// checkpoint or an entry, with a checksum of the state that 0.9.0 then had and of what it added to the
// results.
#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "io/deploy/files.h"
#include "protocol/collector/collector_state.h"
#include "upgrade/translation.h"

namespace grove::upgrade {
namespace {

using format_9::Replay;

std::uint32_t checksum_of(const Replay& replay, const std::optional<Replay::Applied>& applied) {
  Bytes bytes = replay.checkpoint();
  ByteWriter out(bytes);
  if (applied) {
    for (const Partial& partial : applied->partials)
      encode_all(out, partial.rounds.first, partial.rounds.end, partial.cover->sensors);
    encode(out, applied->repeats);
  }
  boost::crc_32_type checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  return checksum.checksum();
}

// Calls visit(replay, checksum now, checksum then) after each record of each log.
template <class Visit>
void replay_all(Visit visit) {
  const std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(SAMPLES "/logs-9"), {});
  ASSERT_FALSE(files.empty());
  for (const std::filesystem::path& file : files) {
    const std::string stored = read_text_file(file);
    Replay replay;
    ByteReader log(as_bytes(stored));
    for (std::size_t number = 1; !log.done(); ++number) {
      std::optional<Replay::Applied> applied;
      if (decoded<bool>(log)) {
        replay = Replay(log.blob());
      } else {
        applied = replay.apply(log.blob());
      }
      visit(replay, checksum_of(replay, applied), decoded<std::uint32_t>(log));
      ASSERT_FALSE(::testing::Test::HasFailure()) << file << ", record " << number;
    }
  }
}

TEST(Format9, ReplaysToTheVeryBytesThatItsReleaseHad) {
  replay_all([](const Replay&, std::uint32_t now, std::uint32_t then) { EXPECT_EQ(now, then); });
}

// If this fails, a layout of the servers' checkpoint has changed, and upgrade/translation.cpp must follow.
TEST(Format9, EachStateIsTranslatedIntoOneThatServersLoad) {
  replay_all([](const Replay& replay, std::uint32_t, std::uint32_t) {
    if (replay.campus() == nullptr) return;
    const Bytes translated = Translation::checkpoint(replay);
    CollectorState state;
    ASSERT_NO_THROW(state.load(translated));
    EXPECT_EQ(state.save(), translated);
    EXPECT_EQ(state.ledger().final_below(), replay.ledger.final_below());
    EXPECT_EQ(state.ledger().present(), replay.ledger.present());
    EXPECT_EQ(state.ledger().leases().active().size(), replay.ledger.leases().active().size());
  });
}

}  // namespace
}  // namespace grove::upgrade
