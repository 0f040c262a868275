#include "gateway/journal/mending.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "gateway/journal_files/journal_files.h"
#include "io/deploy/files.h"
#include "support/temporary_folder.h"

namespace grove::journal {
namespace {

constexpr LogIndex record_count = 20;

Record record_at(LogIndex index) { return {{{0, 1}, 1, 7}, Bytes(40, static_cast<std::uint8_t>(index))}; }

// Its files have four records each.
struct DamagedCopy {
  explicit DamagedCopy(LogIndex damaged) {
    spdlog::set_level(spdlog::level::err);
    reopen();
    copy->set_roster({.revision = {0, 1}});
    copy->promise(record_at(1).term);
    for (LogIndex index = 1; index <= record_count; ++index) copy->append(index, record_at(index));
    copy->sync();
    copy->note_committed(copy->last());
    const auto file = storage::NumberedFiles{folder.path(), ".records"}.path((damaged - 1) / 4 * 4 + 1);
    std::string bytes = read_text_file(file);
    bytes[bytes.size() / 4 * ((damaged - 1) % 4) + damaged] ^= 1;
    replace_file(file, bytes);
    reopen();
  }

  void reopen() {
    copy.reset();
    files.reset();
    copy.emplace(files.emplace(folder.path(), 250));
  }

  const TemporaryFolder folder;
  std::optional<JournalFiles> files;
  std::optional<Copy> copy;
};

TEST(Mending, ACopyTakesFromAnotherDamagedOneWhatItLacks) {
  for (const LogIndex damaged : {1, 4, 5, 6, 15}) {
    DamagedCopy own(damaged);
    const DamagedCopy other(damaged + 2);
    ASSERT_EQ(own.copy->last().index, damaged - 1);
    mend(*own.copy, *own.files, patch_for({own.copy->last()}, *other.copy));
    own.reopen();
    ASSERT_EQ(own.copy->committed_index(), record_count) << damaged;
    for (LogIndex index = 1; index <= record_count; ++index)
      EXPECT_EQ(own.copy->read(index).content, record_at(index).content);
  }
}

TEST(Mending, ACopyBeginsPastItsDamageOnlyIfThatSuffices) {
  DamagedCopy own(6);
  for (const LogIndex needed : {8, 9}) {
    const auto suffices = [&](const Copy& rest) { return rest.outline().first_index() <= needed; };
    EXPECT_EQ(own.files->skip_damage(suffices), needed == 9);
    own.reopen();
    EXPECT_EQ(own.copy->last().index, needed == 9 ? record_count : 5);
  }
  EXPECT_EQ(own.copy->outline().first_index(), 9);
}

}  // namespace
}  // namespace grove::journal
