#include "results/index_file.h"

#include <isa-l/crc.h>

#include <string>

#include "results/totals_codec.h"

namespace grove {
namespace {

constexpr const char* schema[] = {
    "CREATE TABLE chapters(first INTEGER PRIMARY KEY, reached, final_after, written, body, checksum)",
    "CREATE INDEX chapters_by_round ON chapters(reached)",
    "CREATE TABLE summaries(level, first, past, checksum, body, PRIMARY KEY(level, first))",
    "CREATE TABLE kept(first_round)",
    "INSERT INTO kept VALUES(0)",
};

std::uint64_t checksum_of(ByteView bytes) {
  return crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
}

// SQLite checks the structure of its file but not the content, where a changed bit would change a result.
ByteView checked_body(const sqlite::Rows& rows) {
  require_format(checksum_of(rows.bytes(0)) == rows.number(1),
                 "the results index is damaged: stop this replica, delete its results folder and start it");
  return rows.bytes(0);
}

}  // namespace

IndexFile::IndexFile(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const auto file = folder / "index.sqlite";
  if (open(file)) return;
  database_.reset();
  std::filesystem::remove(file.string() + "-wal");
  std::filesystem::remove(file);
  if (!open(file)) throw UserError("cannot make the results index in " + folder.string());
}

bool IndexFile::open(const std::filesystem::path& file) try {
  database_.emplace(file);
  // An exclusive lock needs no shared-memory file, so the index still opens on a full disk.
  database_->run("PRAGMA locking_mode = EXCLUSIVE");
  database_->run("PRAGMA journal_mode = WAL");
  database_->run("PRAGMA synchronous = FULL");
  if (number("PRAGMA user_version") == 0) {
    database_->transaction([&] {
      for (const char* statement : schema) database_->run(statement);
      database_->run(("PRAGMA user_version = " + std::to_string(format_version)).c_str());
    });
  }
  if (number("PRAGMA user_version") != format_version) return false;
  last_chapter_from(no_round);  // Finds damage now, when a replay can still mend it.
  return true;
} catch (const MalformedInput&) {
  return false;
}

std::uint64_t IndexFile::number(const char* sql, std::initializer_list<sqlite::Value> values) {
  const std::lock_guard lock(mutex_);
  sqlite::Rows rows = database_->query(sql, values);
  return rows.next() ? rows.number(0) : 0;
}

void IndexFile::save_chapters(LogIndex replace_from, std::span<const Chapter> chapters, Round first_round) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    database_->run("DELETE FROM chapters WHERE first >= ?", {replace_from});
    for (const Chapter& chapter : chapters) {
      const Bytes body = encode_chapter(chapter);
      database_->run("INSERT INTO chapters VALUES(?, ?, ?, ?, ?, ?)",
                     {chapter.first, chapter.reached, chapter.final_after,
                      static_cast<std::uint64_t>(chapter.written_unix), body, checksum_of(body)});
    }
    database_->run("UPDATE kept SET first_round = ?", {first_round});
  });
}

std::optional<Chapter> IndexFile::last_chapter_from(LogIndex at_or_before) {
  const std::lock_guard lock(mutex_);
  sqlite::Rows rows = database_->query(
      "SELECT body, checksum FROM chapters WHERE first <= ? ORDER BY first DESC LIMIT 1", {at_or_before});
  if (!rows.next()) return std::nullopt;
  return decode_chapter(checked_body(rows));
}

bool IndexFile::scan_chapters(Round round, LogIndex first, LogIndex end,
                              const std::function<bool(const Chapter&)>& visit) {
  const std::lock_guard lock(mutex_);
  sqlite::Rows rows = database_->query(
      "SELECT body, checksum FROM chapters WHERE first < ?3 AND first >= max(?2, "
      "(SELECT first FROM chapters WHERE reached > ?1 ORDER BY reached, first LIMIT 1)) ORDER BY first",
      {round, first, end});
  while (rows.next()) {
    if (!visit(decode_chapter(checked_body(rows)))) return false;
  }
  return true;
}

LogIndex IndexFile::oldest_index() { return number("SELECT min(first) FROM chapters"); }

Round IndexFile::first_round() { return number("SELECT first_round FROM kept"); }

Round IndexFile::final_below_at(Micros unix_time) {
  return number(
      "SELECT max(final_after) FROM chapters WHERE first < "
      "ifnull((SELECT first FROM chapters WHERE written >= ? ORDER BY first LIMIT 1), ?)",
      {static_cast<std::uint64_t>(unix_time), no_round});
}

void IndexFile::drop_before(Round first_round) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    database_->run("DELETE FROM chapters WHERE reached <= ? AND first < (SELECT max(first) FROM chapters)",
                   {first_round});
    for (std::size_t level = 0; level < summary_levels; ++level) {
      database_->run("DELETE FROM summaries WHERE level = ? AND first < ?", {level, first_round});
    }
    database_->run("UPDATE kept SET first_round = ?", {first_round});
  });
}

void IndexFile::save_summaries(std::span<const Summary> summaries) {
  if (summaries.empty()) return;
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    for (const Summary& summary : summaries) {
      Bytes body;
      encode_totals(summary.totals, body);
      database_->run("INSERT OR REPLACE INTO summaries VALUES(?, ?, ?, ?, ?)",
                     {summary.level, summary.rounds.first, summary.rounds.end, checksum_of(body), body});
    }
  });
}

void IndexFile::drop_summaries_from(std::size_t level, Round first) {
  const std::lock_guard lock(mutex_);
  database_->run("DELETE FROM summaries WHERE level = ? AND first >= ?", {level, first});
}

Round IndexFile::summarized_below(std::size_t level) {
  return number("SELECT past FROM summaries WHERE level = ? ORDER BY first DESC LIMIT 1", {level});
}

void IndexFile::add_summaries(std::size_t level, RoundRange rounds, std::vector<Totals>& totals) {
  const std::lock_guard lock(mutex_);
  sqlite::Rows rows =
      database_->query("SELECT body, checksum FROM summaries WHERE level = ? AND first >= ? AND first < ?",
                       {level, rounds.first, rounds.end});
  std::vector<Totals> stored;
  while (rows.next()) {
    ByteReader in(checked_body(rows));
    decode_totals(in, stored);
    // Series are only ever appended, and those that one side lacks had no reading in these rounds.
    for (std::size_t i = 0; i < std::min(stored.size(), totals.size()); ++i) totals[i] += stored[i];
  }
}

}  // namespace grove
