#include <fstream>

#include "results/aged_campus.h"
#include "support/temporary_folder.h"

namespace grove {
namespace {

constexpr std::size_t page_bytes = 4096;

void flip_bit(const std::filesystem::path& file, std::streamoff offset) {
  std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = stream.seekg(offset).get();
  stream.seekp(offset).put(static_cast<char>(byte ^ 0x40));
}

TEST(CheckedPages, AFlippedBitInTheSpansOfTheIndexHidesNoChapter) {
  const TemporaryFolder folder;
  const auto file = folder.path() / "index.sqlite";
  const Chapter chapter{.first = 2, .end = 3, .reached = 900, .spans = {{300, 900}}};
  IndexFile(folder.path()).save_chapters(0, {&chapter, 1}, 0);
  const std::uint64_t page =
      sqlite::Connection(file, "").number("SELECT rootpage FROM sqlite_master WHERE name = 'spans'");
  std::ifstream stream(file, std::ios::binary);
  const std::string bytes{std::istreambuf_iterator<char>(stream), {}};
  const std::size_t first_round_at = bytes.find("\x01\x2c", (page - 1) * page_bytes);
  ASSERT_LT(first_round_at, page * page_bytes);
  flip_bit(file, static_cast<std::streamoff>(first_round_at));
  EXPECT_THROW(IndexFile(folder.path()).chapters_of({300, 500}, {0, 9}), MalformedInput);
}

TEST(CheckedPages, AnEarlierFileKeepsItsRowsAndGainsChecksumsAsDoesItsCopy) {
  for (const char* mode : {"PRAGMA journal_mode = WAL", "PRAGMA journal_mode = DELETE"}) {
    const TemporaryFolder folder;
    const auto file = folder.path() / "file";
    const auto sum_in = [](const std::filesystem::path& path) {
      return sqlite::Connection(path, "").number("SELECT sum(n) FROM numbers");
    };
    {
      sqlite::Connection earlier(file, "");
      earlier.run(mode);
      earlier.run("PRAGMA user_version = 3");
      earlier.run(
          "CREATE TABLE numbers AS WITH c(n) AS (SELECT 1 UNION SELECT n + 1 FROM c LIMIT 9999) SELECT n "
          "FROM c");
    }
    sqlite::Connection(file, "").copy_to(folder.path() / "plain");
    EXPECT_EQ(sum_in(folder.path() / "plain"), 49'995'000);
    {
      sqlite::Connection later(file, "");
      later.check_pages();
      later.run(mode);
      EXPECT_EQ(later.number("PRAGMA user_version"), 3);
      later.run("INSERT INTO numbers VALUES(5000)");
      later.copy_to(folder.path() / "copy");
    }
    for (const auto& path : {file, folder.path() / "copy"}) {
      EXPECT_EQ(sum_in(path), 50'000'000);
      flip_bit(path, 4 * page_bytes - 5);
      EXPECT_THROW(sum_in(path), MalformedInput);
    }
  }
}

TEST(CheckedPages, AnArchiveOfVersion1IsKeptWhole) {
  AgedCampus logged("");
  logged.restart(logged.base, [](const std::filesystem::path& index) {
    const auto file = index.parent_path() / "archive.sqlite";
    const std::string later = file.string() + ".later";
    std::filesystem::rename(file, later);
    sqlite::Connection earlier(file, "");
    earlier.run(create_summary_table);
    earlier.run("CREATE TABLE held(first, past)");
    earlier.run("PRAGMA user_version = 1");
    earlier.run("ATTACH CAST(? AS TEXT) AS later", {as_bytes(later)});
    earlier.run("INSERT INTO summaries SELECT * FROM later.summaries");
    earlier.run("INSERT INTO held SELECT * FROM later.held");
  });
  logged.expect_whole_history();
}

}  // namespace
}  // namespace grove
