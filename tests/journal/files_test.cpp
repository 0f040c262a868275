#include "io/deploy/files.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "gateway/journal/copy.h"
#include "gateway/journal_files/journal_files.h"
#include "io/storage/format.h"
#include "sim/network.h"
#include "support/temporary_folder.h"

namespace grove::journal {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class JournalFilesTest : public testing::Test {
 protected:
  static constexpr std::size_t file_bytes = 200;

  JournalFilesTest() {
    spdlog::set_level(spdlog::level::err);
    reopen();
  }

  void reopen(const std::function<void()>& meanwhile = [] {}) {
    copy.reset();
    files.reset();
    meanwhile();
    copy.emplace(files.emplace(folder, file_bytes));
  }

  void append(LogIndex index) {
    term.turn += random.one_in(5);
    written[index] = {term, Bytes(random.below(80), static_cast<std::uint8_t>(random.bits()))};
    copy->append(index, written[index]);
  }

  void commit(LogIndex count) {
    for (LogIndex index = 1; index <= count; ++index) append(index);
    copy->sync();
    copy->note_committed(copy->last());
  }

  void expect_only_what_was_written() {
    for (LogIndex index = copy->outline().first_index(); index <= copy->last().index; ++index) {
      ASSERT_EQ(copy->read(index).fields(), written.at(index).fields()) << index;
      ASSERT_TRUE(copy->outline().holds({written.at(index).term, index})) << index;
    }
  }

  std::vector<fs::path> record_files() const {
    const storage::NumberedFiles numbered{folder, ".records"};
    std::vector<fs::path> paths;
    for (const LogIndex first : numbered.list()) paths.push_back(numbered.path(first));
    return paths;
  }

  const TemporaryFolder temporary;
  const fs::path folder = temporary.path() / "gateways" / "b07";
  sim::Random random{1};
  std::optional<JournalFiles> files;
  std::optional<Copy> copy;
  Term term{{0, 1}, 1, 7};
  std::map<LogIndex, Record> written;
};

TEST_F(JournalFilesTest, KeepsWhatAMapKeeps) {
  for (int step = 0; step < 600; ++step) {
    const LogIndex last = copy->last().index;
    const LogIndex recent = last - random.below(std::min<LogIndex>(last, 12) + 1) + 1;
    if (random.one_in(15)) {
      copy->drop_from(recent);
      written.erase(written.lower_bound(recent), written.end());
    } else if (random.one_in(15)) {
      const LogIndex first = copy->outline().first_index();
      copy->forget_before(recent);
      ASSERT_LE(copy->outline().first_index(), std::max(first, recent));
      written.erase(written.begin(), written.lower_bound(copy->outline().first_index()));
    } else if (random.one_in(8)) {
      reopen();
    } else {
      append(written.empty() ? 1 + random.below(100) : last + 1);
    }
    ASSERT_EQ(copy->last().index + 1 - copy->outline().first_index(), written.size());
    expect_only_what_was_written();
  }
  EXPECT_FALSE(exists(folder / "damaged-1"));
}

TEST_F(JournalFilesTest, KeepsPromisesAndTheCommittedPosition) {
  copy->set_roster({.revision = term.roster, .members = {{"a", term.roster}}});
  copy->promise(term);
  const Term promised = term;
  commit(5);
  reopen();
  EXPECT_THAT(copy->roster().names(), testing::ElementsAre("a"));
  EXPECT_EQ(copy->promised(), promised);
  EXPECT_EQ(copy->committed_index(), 5);
}

TEST_F(JournalFilesTest, ForgettingFreesFiles) {
  commit(40);
  copy->forget_before(40);
  EXPECT_EQ(record_files().size(), 1);
}

TEST_F(JournalFilesTest, ATornRecordIsDroppedQuietly) {
  commit(10);
  append(11);
  reopen([&] { resize_file(record_files().back(), file_size(record_files().back()) - 1); });
  EXPECT_EQ(copy->last().index, 10);
  EXPECT_FALSE(exists(folder / "damaged-1"));
  append(11);
  reopen();
  EXPECT_EQ(copy->last().index, 11);
  expect_only_what_was_written();
}

TEST_F(JournalFilesTest, AnyDamageLeavesACopyThatKnowsItIsBehind) {
  commit(20);
  const Position committed = copy->committed();
  const fs::path sound = temporary.path() / "sound";
  fs::copy(folder, sound);
  const std::vector<fs::path> victims = record_files();
  const std::vector<std::function<void(const fs::path&)>> harms{
      [](const fs::path& file) { fs::remove(file); },
      [&](const fs::path& file) { resize_file(file, random.below(file_size(file))); },
      [&](const fs::path& file) {
        std::string bytes = read_text_file(file);
        random.among(bytes) ^= 1 << random.below(8);
        replace_file(file, bytes);
      }};
  for (const fs::path& victim : victims) {
    for (const auto& harm : harms) {
      reopen([&] {
        remove_all(folder);
        fs::copy(sound, folder);
        harm(victim);
      });
      EXPECT_EQ(copy->committed(), committed) << victim;
      EXPECT_LT(copy->last(), committed) << victim;
      expect_only_what_was_written();
    }
  }
}

TEST_F(JournalFilesTest, RecordsBehindDamageAreSetAside) {
  commit(20);
  const std::vector<fs::path> paths = record_files();
  const std::string last_file = read_text_file(paths.back());
  reopen([&] { resize_file(paths.front(), 1); });
  EXPECT_EQ(read_text_file(folder / "damaged-1" / paths.back().filename()), last_file);
}

TEST_F(JournalFilesTest, DamageWhileItRunsIsNeverRead) {
  commit(20);
  resize_file(record_files().front(), 1);
  EXPECT_THAT([&] { copy->read(1); }, ThrowsMessage<UserError>(HasSubstr("is damaged")));
}

TEST_F(JournalFilesTest, ScrubbingFindsDamageInAnyOldFile) {
  commit(20);
  const std::vector<fs::path> paths = record_files();
  const auto scrub_all = [&] { std::ranges::for_each(paths, [&](const fs::path&) { files->scrub(); }); };
  scrub_all();
  resize_file(paths.end()[-2], file_size(paths.end()[-2]) - 1);
  EXPECT_THAT(scrub_all, ThrowsMessage<UserError>(HasSubstr("is damaged")));
}

TEST_F(JournalFilesTest, AFlippedBitInThePromisesCostsNoRecord) {
  commit(20);
  copy->forget_before(10);
  const std::string sound = read_text_file(folder / "promises");
  for (const std::size_t offset : {std::size_t{0}, sound.size() / 2}) {
    std::string bytes = sound;
    bytes[offset] ^= 1;
    reopen([&] { replace_file(folder / "promises", bytes); });
    EXPECT_EQ(copy->committed_index(), 20);
    EXPECT_GE(copy->promised(), copy->last().term);
  }
}

TEST_F(JournalFilesTest, ASignatureLastsUntilItIsTakenBack) {
  commit(3);
  for (const auto& signature : {std::optional(Signature{term.roster, "b", copy->last()}), {}}) {
    copy->set_signature(signature);
    reopen();
    EXPECT_EQ(copy->signature(), signature);
    EXPECT_EQ(copy->committed_index(), 3);
  }
}

TEST_F(JournalFilesTest, OpensTheSampleOfFormat1) {
  reopen([&] {
    remove_all(folder);
    fs::copy(SAMPLES "/format_1", folder);
  });
  for (std::uint8_t index = 3; index <= 9; ++index) written[index] = {term, Bytes(10 * index, index)};
  EXPECT_THAT(copy->roster().names(), testing::ElementsAre("a", "b"));
  EXPECT_EQ(copy->promised(), term);
  EXPECT_EQ(copy->outline().first_index(), 3);
  EXPECT_EQ(copy->committed_index(), 9);
  expect_only_what_was_written();
}

TEST_F(JournalFilesTest, RefusesASecondProcessAndALaterFormat) {
  EXPECT_THAT([&] { JournalFiles{folder}; }, ThrowsMessage<UserError>(HasSubstr("another gateway")));
  storage::SlotFile(folder / "promises").save(Bytes{journal_format + 1});
  EXPECT_THAT([&] { reopen(); }, ThrowsMessage<UserError>(HasSubstr("is in format 2")));
}

}  // namespace
}  // namespace grove::journal
