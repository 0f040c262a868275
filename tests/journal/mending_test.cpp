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
  explicit DamagedCopy(LogIndex damaged) : DamagedCopy(damaged, damaged, 1) {}
  // The offset is from that record's start.
  DamagedCopy(LogIndex damaged, std::size_t offset, std::size_t size, char bits = 1) {
    spdlog::set_level(spdlog::level::err);
    reopen();
    copy->set_roster({.revision = {0, 1}});
    copy->promise(record_at(1).term);
    for (LogIndex index = 1; index <= record_count; ++index) copy->append(index, record_at(index));
    copy->sync();
    copy->note_committed(copy->last());
    const auto file = storage::NumberedFiles{folder.path(), ".records"}.path((damaged - 1) / 4 * 4 + 1);
    std::string bytes = read_text_file(file);
    for (char& byte : std::span(bytes).subspan(bytes.size() / 4 * ((damaged - 1) % 4) + offset, size))
      byte = static_cast<char>(byte ^ bits);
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
    DamagedCopy other(damaged + 2);
    ASSERT_EQ(own.copy->last().index, damaged - 1);
    mend(*own.copy, *own.files, patch_for({own.copy->last()}, *other.copy, *other.files));
    own.reopen();
    ASSERT_EQ(own.copy->committed_index(), record_count) << damaged;
    for (LogIndex index = 1; index <= record_count; ++index)
      EXPECT_EQ(own.copy->read(index).content, record_at(index).content);
  }
}

// Returns how many records the first has afterwards, all of which must be right.
LogIndex mend_each_other(DamagedCopy one, DamagedCopy other) {
  for (int turn = 0; turn < 4; ++turn) {
    mend(*one.copy, *one.files, patch_for({one.copy->last()}, *other.copy, *other.files));
    mend(*other.copy, *other.files, patch_for({other.copy->last()}, *one.copy, *one.files));
  }
  one.reopen();
  for (LogIndex index = 1; index <= one.copy->last().index; ++index)
    EXPECT_EQ(one.copy->read(index).content, record_at(index).content);
  return one.copy->last().index;
}

TEST(Mending, OneRecordIsSplicedFromTwoDamagedCopies) {
  for (const LogIndex damaged : {1, 4, 5, 20}) {
    for (const std::size_t offset : {0, 3, 7, 8, 25, 50}) {
      EXPECT_EQ(mend_each_other({damaged, offset, 1}, {damaged, offset + 1, 1}), record_count)
          << damaged << ' ' << offset;
    }
    EXPECT_EQ(mend_each_other({damaged, 40, 1, 1}, {damaged, 40, 1, 2}), record_count);
    EXPECT_EQ(mend_each_other({damaged, 0, 20, 0x55}, {damaged, 40, 25, 0x33}), record_count);
  }
}

TEST(Mending, NeighbouringRecordsComeFromEitherCopy) {
  for (const LogIndex damaged : {1, 3, 4, 19})
    EXPECT_EQ(mend_each_other({damaged, 0, 60, 0x55}, {damaged + 1, 0, 60, 0x33}), record_count) << damaged;
  EXPECT_EQ(mend_each_other({5, 0, 150, 0x55}, {7, 40, 90, 0x33}), record_count);
}

TEST(Mending, WhatBothCopiesLackIsNotGuessed) {
  EXPECT_EQ(mend_each_other({6, 30, 20, 0x55}, {6, 40, 20, 0x33}), 5);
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
