#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "io/storage/disk_log.h"
#include "support/temporary_folder.h"

namespace grove::testing {

// A log in a temporary folder, whose entries follow from their indexes.
class LogFolder : public ::testing::Test {
 protected:
  void SetUp() override {
    data_dir = root / "data";
    bootstrap_replica(data_dir);
    reopen();
  }

  static Bytes content_of(LogIndex index) {
    Bytes content(1 + index * 7919 % 3000);
    for (std::size_t at = 0; at < content.size(); ++at) content[at] = index + at * at;
    return content;
  }
  static StoredEntry entry_of(LogIndex index, Term term = 2) {
    return {term, std::make_shared<const Bytes>(content_of(index))};
  }

  static void await(const std::function<bool()>& done) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    while (!done()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }

  void reopen(storage::OnLoss on_loss = storage::OnLoss::refuse) { log.emplace(data_dir, on_loss); }
  void append_through(LogIndex last, Term term = 2) {
    while (log->last().index < last) log->append(entry_of(log->last().index + 1, term));
    await([&] { return log->synced_index() == last; });
  }
  // The next entry starts a new segment.
  void checkpoint() {
    const LogPosition position = log->last();
    await([&] {
      const auto newest = log->load_checkpoint(position.index);
      if (newest && newest->position == position) return true;
      log->save_checkpoint({position, content_of(position.index)});
      return false;
    });
  }
  // Segments from entries 2, 101, 201 and 301.
  void write_four_segments() {
    for (const LogIndex last : {100, 200, 300}) {
      append_through(last);
      checkpoint();
    }
    append_through(400);
  }
  void expect_readable(LogIndex first, LogIndex end) {
    LogIndex next = first;
    EXPECT_TRUE(log->read(first, end, [&](LogIndex index, ByteView content) {
      EXPECT_EQ(index, next++);
      EXPECT_TRUE(std::ranges::equal(content, content_of(index))) << "entry " << index;
    }));
    EXPECT_EQ(next, end);
  }

  std::filesystem::path segment(LogIndex first) const {
    return storage::NumberedFiles{data_dir / "log", ".log"}.path(first);
  }
  static void flip_byte(const std::filesystem::path& path, std::uint64_t offset) {
    storage::File file(path, storage::File::Mode::create_or_update);
    Bytes byte(1);
    file.read_at(offset, byte);
    byte[0] ^= 0x10;
    file.write_at(offset, byte);
  }

  const TemporaryFolder temporary;
  const std::filesystem::path& root = temporary.path();
  std::filesystem::path data_dir;
  std::optional<DiskLog> log;
};

}  // namespace grove::testing
