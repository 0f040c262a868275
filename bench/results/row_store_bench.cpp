// The design that lost (journal/results-store.md): a second copy of every result, in SQLite.
#include <fmt/format.h>
#include <sqlite3.h>

#include <ctime>
#include <filesystem>
#include <random>
#include <vector>

namespace {

constexpr int series_count = 840;
constexpr int rounds_per_commit = 1000;
constexpr int round_count = 4000;
constexpr int record_bytes = 9;

void time_layout(const std::filesystem::path& file, int series_per_row) {
  sqlite3* database = nullptr;
  sqlite3_open(file.c_str(), &database);
  const auto run = [&](const char* sql) {
    if (sqlite3_exec(database, sql, nullptr, nullptr, nullptr) != SQLITE_OK) std::abort();
  };
  run("PRAGMA journal_mode = WAL; CREATE TABLE results(id INTEGER PRIMARY KEY, sums)");
  sqlite3_stmt* insert = nullptr;
  sqlite3_prepare_v2(database, "INSERT INTO results VALUES(NULL, ?)", -1, &insert, nullptr);
  const std::vector<char> sums(series_per_row * record_bytes, 1);

  const std::clock_t start = std::clock();
  for (int round = 0; round < round_count; round += rounds_per_commit) {
    run("BEGIN");
    for (int row = 0; row < rounds_per_commit * series_count / series_per_row; ++row) {
      sqlite3_bind_blob(insert, 1, sums.data(), static_cast<int>(sums.size()), SQLITE_STATIC);
      if (sqlite3_step(insert) != SQLITE_DONE) std::abort();
      sqlite3_reset(insert);
    }
    run("COMMIT");
  }
  sqlite3_finalize(insert);
  sqlite3_close(database);
  const double records = double{round_count} * series_count;
  fmt::print("{:3} series a row: {:.1f} ns of CPU and {:.1f} bytes a record\n", series_per_row,
             1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / records,
             static_cast<double>(file_size(file)) / records);
  remove(file);
}

}  // namespace

int main() try {
  const auto file =
      std::filesystem::temp_directory_path() / fmt::format("grove-rows-{}", std::random_device()());
  time_layout(file, 1);
  time_layout(file, series_count);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
