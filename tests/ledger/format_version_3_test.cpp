// Each file in format_3/ is a log that release 0.4.0 wrote in a simulator: a checkpoint or nothing, and then
// each entry with what that release made of it. GROVE_LOGS_OF_FORMAT_3 names another folder of them.
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "io/deploy/files.h"
#include "protocol/ledger/ledger.h"

namespace grove {
namespace {

Bytes replay(const LogEntry& entry, Ledger& ledger) {
  Bytes said;
  ByteWriter out(said);
  const auto say = [&](const auto&... parts) { (encode(out, parts), ...); };
  ledger.begin_entry(entry.format_version);
  ledger.enter_term(entry.term, entry.unix_time);
  for (const Command& command : entry.commands) {
    const Ledger::Outcome outcome = ledger.apply(command, entry.unix_time);
    if (const Grant* grant = std::get_if<Grant>(&outcome)) {
      say(grant->state, grant->frontier, grant->late, grant->runs, grant->incarnation);
    } else {
      say(std::get<bool>(outcome));
    }
  }
  ledger.finish_entry(entry.opens_chapter, entry.unix_time);
  if (ledger.campus()) say(ledger.final_below(), ledger.present());
  return said;
}

void check_log(const std::filesystem::path& file) {
  const std::string stored = read_text_file(file);
  ByteReader log(as_bytes(stored));
  Ledger ledger;
  EntryReader reader;
  if (ByteReader checkpoint(log.blob()); !checkpoint.done())
    reader.load(checkpoint, ledger.load_checkpoint(checkpoint));
  for (std::size_t number = 1; !log.done(); ++number) {
    const Bytes said = replay(reader.read(log.blob(), ledger.campus().get()), ledger);
    ASSERT_EQ(said, decoded<Bytes>(log)) << file << ", entry " << number;
  }
}

TEST(FormatVersion3, LogsReplayToTheSameLeasesAndRounds) {
  const char* other = std::getenv("GROVE_LOGS_OF_FORMAT_3");
  const std::vector<std::filesystem::path> files(
      std::filesystem::directory_iterator(other != nullptr ? other : LOGS_OF_FORMAT_3), {});
  ASSERT_FALSE(files.empty());
  for (const std::filesystem::path& file : files) check_log(file);
}

}  // namespace
}  // namespace grove
