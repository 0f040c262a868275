#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

#include "io/storage/backup.h"
#include "io/storage/founder_mark.h"
#include "storage/log_folder.h"

namespace grove::testing {
namespace {

using storage::File;
using storage::OnLoss;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr auto ignore_entry = [](LogIndex, ByteView) {};

TEST(LogFormat, IsAsDocumented) {
  Bytes record;
  storage::append_record({{.term = 3, .index = 5}, as_bytes("hi")}, record);
  // The checksum comes from a bit-by-bit CRC32C.
  EXPECT_EQ(record, (Bytes{0xc4, 0xf5, 0x7c, 0xe4, 2, 0, 0, 0, 5, 0, 0, 0,   0,
                           0,    0,    0,    3,    0, 0, 0, 0, 0, 0, 0, 'h', 'i'}));
}

TEST_F(LogFolder, KeepsEntriesTermAndCheckpointsAcrossARestart) {
  write_four_segments();
  log->save_term(7);
  reopen();
  EXPECT_EQ(log->term(), 7);
  EXPECT_EQ(log->last(), (LogPosition{2, 400}));
  EXPECT_EQ(log->load_checkpoint(299)->state, content_of(200));
  EXPECT_FALSE(log->load_checkpoint(99));
  for (const LogIndex first : {2, 100, 101, 250, 400}) expect_readable(first, 401);
  EXPECT_EQ(*log->read(150, 1).at(0).content, content_of(150));
}

TEST_F(LogFolder, AnEmptySegmentThatWasAbandonedHidesNothing) {
  append_through(20);
  log.reset();
  File(storage::NumberedFiles{data_dir / "log", ".log"}.path(11), File::Mode::create_or_update).sync();
  reopen();
  expect_readable(2, 21);
}

// Or a follower that is catching up would stay just behind the entries in memory, as they move on.
TEST_F(LogFolder, ReadsOnFromTheDiskIntoMemory) {
  append_through(10);
  reopen();
  append_through(20);
  const std::vector<StoredEntry> entries = log->read(9, 1 << 20);
  ASSERT_EQ(entries.size(), 12);
  EXPECT_EQ(*entries[2].content, content_of(11));
}

TEST_F(LogFolder, StopsAtTheFilesOfAnotherDirectory) {
  append_through(10);
  log.reset();
  bootstrap_replica(root / "other");
  copy(root / "other", data_dir,
       std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
  for (const OnLoss on_loss : {OnLoss::refuse, OnLoss::cut})
    EXPECT_THAT([&] { reopen(on_loss); }, ThrowsMessage<UserError>(HasSubstr("two histories")));
}

TEST_F(LogFolder, AFoundersMarkCountsOnlyAtTheFirstStart) {
  storage::make_founder_mark(root / "new");
  for (int start = 0; start < 2; ++start) EXPECT_EQ(DiskLog(root / "new", OnLoss::refuse).term(), 1);
  EXPECT_EQ(DiskLog(root / "wiped", OnLoss::refuse).term(), 0);
  storage::make_founder_mark(root / "wiped");
  EXPECT_EQ(DiskLog(root / "wiped", OnLoss::refuse).term(), 0);
}

TEST_F(LogFolder, IsAFoundersOnlyUntilItHasStoredSomething) {
  log->become_founder();
  reopen();
  EXPECT_TRUE(log->is_founder());
  append_through(2);
  EXPECT_FALSE(log->is_founder());
  log->truncate_after(log_origin.index);
  reopen();
  EXPECT_TRUE(log->is_founder());

  for (const bool is_checkpoint : {false, true}) {
    log->become_founder();
    is_checkpoint ? log->reset({{2, 9}, {}}) : append_through(2);
    log.reset();
    for (const char* name : {"log", "synced", "checkpoints"}) remove_all(data_dir / name);
    reopen(OnLoss::cut);
    EXPECT_FALSE(log->is_founder());
  }
}

TEST_F(LogFolder, IsLockedAndBootstrappedOnlyOnce) {
  EXPECT_TRUE(DiskLog::is_in_use(data_dir));
  EXPECT_THAT([&] { DiskLog(data_dir, OnLoss::cut); },
              ThrowsMessage<UserError>(HasSubstr("another process")));
  append_through(2);
  log.reset();
  EXPECT_FALSE(DiskLog::is_in_use(data_dir));
  EXPECT_THAT([&] { bootstrap_replica(data_dir); }, ThrowsMessage<UserError>(HasSubstr("already holds")));
  EXPECT_EQ(DiskLog(root / "empty", OnLoss::refuse).term(), 0);
}

TEST_F(LogFolder, ReplacesASuffixThatSpansSegments) {
  append_through(100);
  checkpoint();
  append_through(150);
  reopen();
  log->save_checkpoint({{2, 110}, {}});
  append_through(200);
  log->append(entry_of(201));
  log->truncate_after(120);
  append_through(130, 3);
  reopen();
  EXPECT_EQ(log->last(), (LogPosition{3, 130}));
  expect_readable(2, 131);
}

TEST_F(LogFolder, DropsATornWriteWithoutComplaint) {
  append_through(50);
  log.reset();
  Bytes torn;
  storage::append_record({{2, 51}, content_of(51)}, torn);
  torn.resize(torn.size() / 2);
  File(segment(2), File::Mode::create_or_update).write_at(file_size(segment(2)), torn);
  reopen();
  append_through(60);
  reopen();
  expect_readable(2, 61);
}

TEST_F(LogFolder, RefusesToLoseSyncedEntriesUnlessToldTo) {
  write_four_segments();
  log.reset();
  const auto size = file_size(segment(301));
  flip_byte(segment(301), size - 1);
  EXPECT_THAT([&] { reopen(); }, ThrowsMessage<UserError>(HasSubstr("from entry 400")));
  EXPECT_EQ(file_size(segment(301)), size);
  reopen(OnLoss::cut);
  reopen();
  EXPECT_EQ(log->last().index, 399);
}

TEST_F(LogFolder, MendsDamagedAndMissingSegmentsInPlace) {
  write_four_segments();
  log.reset();
  flip_byte(segment(201), 5000);
  remove(segment(2));
  remove(segment(101));
  reopen();
  EXPECT_THROW(log->read(2, 401, ignore_entry), MalformedInput);
  for (int rounds = 0; const auto damaged = log->damaged_index(); ++rounds) {
    ASSERT_LT(rounds, 20);
    std::vector<StoredEntry> copies;
    for (LogIndex index = *damaged; index < *damaged + 30; ++index) copies.push_back(entry_of(index));
    log->mend(*damaged, copies);
  }
  expect_readable(2, 401);
}

TEST_F(LogFolder, DropsOnlyUpToACheckpoint) {
  write_four_segments();
  await([&] {
    log->drop_before(250);
    return log->first_index() == 201;
  });
  reopen();
  EXPECT_EQ(log->base(), (LogPosition{2, 200}));
  EXPECT_FALSE(exists(segment(101)));
  EXPECT_FALSE(log->read(200, 210, ignore_entry));
  expect_readable(201, 401);
}

TEST_F(LogFolder, GoesOnFromAPeersCheckpoint) {
  write_four_segments();
  log->reset({{5, 1000}, content_of(1000)});
  append_through(1010, 5);
  reopen();
  EXPECT_EQ(log->base(), (LogPosition{5, 1000}));
  EXPECT_EQ(log->load_checkpoint(1010)->state, content_of(1000));
  expect_readable(1001, 1011);
}

TEST_F(LogFolder, HoldsEntriesWhileWritesFailAndSyncsThemAfterwards) {
  append_through(10);
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{file_size(segment(2)) + 10, usual.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &tight);
  log->append(entry_of(11));
  await([&] { return !log->has_room(); });
  const LogIndex synced_while_full = log->synced_index();
  ::setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_EQ(synced_while_full, 10);
  append_through(20);
  await([&] { return log->has_room(); });
  reopen();
  expect_readable(2, 21);
}

TEST_F(LogFolder, IsReadByOtherThreadsWhileItGrows) {
  std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) expect_readable(2, log->synced_index() + 1);
  });
  write_four_segments();
}

TEST_F(LogFolder, IsCopiedWhileInUse) {
  write_four_segments();
  EXPECT_EQ(copy_log({&data_dir, 1}, root / "backup").last.index, 400);
  EXPECT_THAT([&] { copy_log({&data_dir, 1}, root / "backup"); },
              ThrowsMessage<UserError>(HasSubstr("exists")));
  data_dir = root / "restored";
  namespace fs = std::filesystem;
  for (const auto& file : fs::recursive_directory_iterator(root / "backup")) {
    if (file.is_regular_file()) permissions(file, fs::perms::owner_read);
  }
  copy_log(std::array{root / "backup"}, data_dir, 99);
  for (const auto& file : fs::recursive_directory_iterator(data_dir))
    EXPECT_NE(file.status().permissions() & fs::perms::owner_write, fs::perms::none) << file;
  reopen();
  EXPECT_EQ(log->term(), 99);
  expect_readable(2, 401);
  flip_byte(segment(101), 10);
  EXPECT_THAT([&] { copy_log({&data_dir, 1}, root / "second"); },
              ThrowsMessage<UserError>(HasSubstr("entry 101")));
  EXPECT_FALSE(exists(root / "second"));
}

void mangle(const std::filesystem::path& path, std::mt19937_64& random) {
  const std::uint64_t offset = random() % (file_size(path) + 1);
  Bytes junk(1 + random() % 40);
  std::ranges::generate(junk, std::ref(random));
  switch (random() % 4) {
    case 0:
      return resize_file(path, offset);
    case 1:
      return static_cast<void>(remove(path));
    default:
      return File(path, File::Mode::create_or_update)
          .write_at(random() % 2 == 0 ? offset : offset % 24, junk);
  }
}

TEST_F(LogFolder, NeverReturnsAWrongEntryFromMangledFiles) {
  write_four_segments();
  log.reset();
  const std::filesystem::path sound = root / "sound";
  rename(data_dir, sound);
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937_64 random(seed);
    copy(sound, data_dir, std::filesystem::copy_options::recursive);
    std::vector<std::filesystem::path> files;
    for (const auto& file : std::filesystem::recursive_directory_iterator(data_dir)) {
      if (file.is_regular_file()) files.push_back(file.path());
    }
    std::ranges::sort(files);
    std::ranges::shuffle(files, random);
    for (const auto& file : std::span(files).first(1 + seed % 4)) mangle(file, random);

    reopen(OnLoss::cut);
    const LogIndex last = log->last().index;
    for (LogIndex first = log->first_index(); first <= last; first += 37) {
      for (LogIndex index = first; const StoredEntry& entry : log->read(first, 100'000)) {
        EXPECT_EQ(*entry.content, content_of(index++));
      }
    }
    if (const auto newest = log->load_checkpoint(last)) {
      EXPECT_EQ(newest->state, content_of(newest->position.index));
    }
    append_through(last + 2);
    reopen();
    expect_readable(last + 1, last + 3);
    log.reset();
    remove_all(data_dir);
  }
}

}  // namespace
}  // namespace grove::testing
