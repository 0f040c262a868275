// Each file in spools/ is from a simulated gateway of format 7 that restarted: what it found in its spool,
// and then that spool's records.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "io/deploy/files.h"
#include "upgrade/old_spool/changes.h"
#include "upgrade/old_sqlite/sqlite.h"

namespace grove::old {
namespace {

// A line for each thing that it holds.
std::string describe(const Spool& spool) {
  std::multiset<std::string> lines;
  const auto say = [&](std::string_view what, auto... numbers) {
    lines.insert(
        fmt::format("{} {}\n", what, fmt::join(std::array{static_cast<std::uint64_t>(numbers)...}, " ")));
  };
  for (const auto& [segment, lease] : spool.leases) {
    const std::vector<SensorId>& ids = lease.terms.sensors;
    const LeaseProgress& at = lease.progress;
    say("lease", segment, lease.terms.token, at.passed_below, at.sealed_below, at.answered_below,
        at.answered_supplements);
    const auto reading = [&](std::string_view what, std::uint64_t place, const Reading& one) {
      say(what, ids[one.position], place, one.round, one.steps, one.is_repeat, one.amendment);
    };
    lease.rows.for_each(std::bind_front(reading, "row"));
    lease.lost_rows.for_each(std::bind_front(reading, "lost"));
    for (std::size_t place = 0; const Reading& one : lease.supplements) reading("supplement", place++, one);
    for (const Deferred& one : lease.deferred) say("deferred", one.sensor, one.round, one.steps);
    if (!lease.terms.lineage.holds.empty()) continue;
    for (const auto& [id, hold] : lease.holds)
      say("hold", id, hold.is_live(), hold.next_report(), hold.next_repeat(), hold.repeats().end(),
          hold.unanswered().size());
  }
  for (const auto& [id, items] : spool.parked) say("parked", id, items.size());
  for (const auto& [input, notes] : spool.notes) {
    for (const Bytes& note : notes) say(input, sqlite::checksum_of(note));
  }
  return fmt::to_string(fmt::join(lines, ""));
}

// Its second container has 3,736 cells in a bitset.
TEST(OldSpool, APageWithASparseBitsetGivesItsCells) {
  FilledCells cells;
  cells.add_page(0, as_bytes(read_text_file(SAMPLES "/sparse-bitset.page")));
  std::map<SensorId, Round> counts;
  for (const auto& [sensor, rounds] : cells.from(0)) counts[sensor / 64] += rounds.size();
  EXPECT_EQ(counts, (std::map<SensorId, Round>{{0, 9256}, {1, 3736}, {2, 8128}, {3, 11'232}}));
}

TEST(OldSpool, HoldsWhatItsGatewayFound) {
  const std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(SAMPLES "/spools"), {});
  ASSERT_FALSE(files.empty());
  for (const std::filesystem::path& file : files) {
    const std::string stored = read_text_file(file);
    ByteReader in(as_bytes(stored));
    const std::string found = in.text();
    std::vector<ByteView> records;
    while (!in.done()) records.push_back(in.blob());
    EXPECT_EQ(describe(replay_changes(7, records)), found) << file;
  }
}

}  // namespace
}  // namespace grove::old
