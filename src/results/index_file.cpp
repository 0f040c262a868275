#include "results/index_file.h"

#include <spdlog/spdlog.h>

#include <bit>

namespace grove {
namespace {

constexpr const char* format_1[] = {
    "CREATE TABLE chapters(first INTEGER PRIMARY KEY, reached, final_after, written, body, checksum)",
    "CREATE INDEX chapters_by_round ON chapters(reached)",
    create_summary_table,
    "CREATE TABLE kept(first_round)",
    "INSERT INTO kept VALUES(0)",
    "PRAGMA user_version = 1",
};

// Spans are filed by their length, rounded up to a power of two. Those of one width that touch a round all
// start within that width before it, so they are found by one search however late they were written.
constexpr const char* format_2[] = {
    "CREATE TABLE spans(width, first, past, chapter, PRIMARY KEY(width, first, chapter)) WITHOUT ROWID",
    "CREATE INDEX spans_by_chapter ON spans(chapter)",
    "CREATE TABLE mark(settled_below, next_entry, chapter_end, written, final_before)",
    // Format 1 summarized a window once it was final, so all is there up to the end of its last day.
    "INSERT INTO mark SELECT ifnull(max(past), 0), 0, 0, 0, 0 FROM summaries WHERE level = 4",
    "DELETE FROM summaries WHERE first >= (SELECT settled_below FROM mark)",
    "PRAGMA user_version = 2",
};

constexpr const char* format_3[] = {
    "CREATE TABLE folds(first INTEGER PRIMARY KEY, past, next_entry, checksum, body)",
    "PRAGMA user_version = 3",
};

// Summaries of formats 2 and 3 may lack the extremes of held values, so they are made again from the log.
constexpr const char* forget_summaries[] = {
    "DELETE FROM summaries",
    "UPDATE mark SET settled_below = 0, next_entry = 0, chapter_end = 0, written = 0, final_before = 0",
};

const std::string with_widths =
    "WITH RECURSIVE widths(w) AS (SELECT min(width) FROM spans UNION ALL "
    "SELECT (SELECT min(width) FROM spans WHERE width > w) FROM widths WHERE w IS NOT NULL) ";

std::vector<Chapter> read_chapters(sqlite::Rows rows, LogIndex first_entry = 0) {
  std::vector<Chapter> chapters;
  while (rows.next()) {
    Chapter chapter = decode_chapter(rows.checked_body());
    if (chapter.end > first_entry) chapters.push_back(std::move(chapter));
  }
  return chapters;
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
  database_.emplace(file, "stop this replica, delete its results folder and start it");
  database_->check_pages();
  // An exclusive lock needs no shared-memory file, so the index still opens on a full disk.
  database_->run("PRAGMA locking_mode = EXCLUSIVE");
  database_->run("PRAGMA journal_mode = WAL");
  database_->run("PRAGMA synchronous = FULL");
  database_->transaction([&] {
    const bool may_have_extremes = database_->number("PRAGMA user_version") >= 2;
    if (database_->number("PRAGMA user_version") == 0) {
      for (const char* statement : format_1) database_->run(statement);
    }
    if (database_->number("PRAGMA user_version") == 1) upgrade_to_format_2();
    if (database_->number("PRAGMA user_version") == 2) {
      for (const char* statement : format_3) database_->run(statement);
    }
    if (database_->number("PRAGMA user_version") == 3) {
      for (const char* statement : forget_summaries) {
        if (may_have_extremes) database_->run(statement);
      }
      database_->run("PRAGMA user_version = 4");
    }
    // The tables are the same, but a release that knows only format 4 would write pages with no checksum.
    if (database_->number("PRAGMA user_version") == 4) database_->run("PRAGMA user_version = 5");
  });
  require_format(database_->number("PRAGMA user_version") == format_version, "it is of a later release");
  // What a start reads. This finds damage now, when a replay can still mend it.
  last_chapter_from(no_round);
  chapters_in({0, no_round}, 1);
  first_round();
  summary_mark();
  return true;
} catch (const MalformedInput&) {
  spdlog::warn("the results index is damaged or of a later release: rebuilding it from the log");
  return false;
}

void IndexFile::upgrade_to_format_2() {
  for (const char* statement : format_2) database_->run(statement);
  sqlite::Rows rows = database_->query("SELECT body, checksum FROM chapters");
  while (rows.next()) insert_spans(decode_chapter(rows.checked_body()));
}

void IndexFile::insert_spans(const Chapter& chapter) {
  for (const RoundRange span : chapter.spans) {
    database_->run("INSERT INTO spans VALUES(?, ?, ?, ?)",
                   {std::bit_ceil(span.size()), span.first, span.end, chapter.first});
  }
}

void IndexFile::save_chapters(LogIndex replace_from, std::span<const Chapter> chapters, Round first_round) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    database_->run("DELETE FROM chapters WHERE first >= ?", {replace_from});
    database_->run("DELETE FROM spans WHERE chapter >= ?", {replace_from});
    for (const Chapter& chapter : chapters) {
      const Bytes body = encode_chapter(chapter);
      database_->run("INSERT INTO chapters VALUES(?, ?, ?, ?, ?, ?)",
                     {chapter.first, chapter.reached, chapter.final_after,
                      static_cast<std::uint64_t>(chapter.written_unix), body, sqlite::checksum_of(body)});
      insert_spans(chapter);
    }
    database_->run("UPDATE kept SET first_round = ?", {first_round});
  });
}

std::optional<Chapter> IndexFile::last_chapter_from(LogIndex at_or_before) {
  const std::lock_guard lock(mutex_);
  sqlite::Rows rows = database_->query(
      "SELECT body, checksum FROM chapters WHERE first <= ? ORDER BY first DESC LIMIT 1", {at_or_before});
  if (!rows.next()) return std::nullopt;
  return decode_chapter(rows.checked_body());
}

std::vector<Chapter> IndexFile::chapters_in(EntryRange entries, std::size_t most) {
  const std::lock_guard lock(mutex_);
  // One more, since the first may end before `entries`.
  std::vector<Chapter> chapters = read_chapters(
      database_->query(
          "SELECT body, checksum FROM chapters WHERE first < ?2 AND first >= "
          "(SELECT ifnull(max(first), 0) FROM chapters WHERE first <= ?1) ORDER BY first LIMIT ?3",
          {entries.first, entries.end, most + 1}),
      entries.first);
  if (chapters.size() > most) chapters.pop_back();
  return chapters;
}

std::vector<Chapter> IndexFile::chapters_of(RoundRange rounds, EntryRange entries) {
  static const std::string sql =
      with_widths +
      "SELECT body, checksum FROM chapters WHERE first IN (SELECT chapter FROM widths CROSS JOIN spans "
      "WHERE width = w AND spans.first > ?1 - w AND spans.first < ?2 AND past > ?1 AND +chapter < ?4 AND "
      "+chapter >= (SELECT ifnull(max(first), 0) FROM chapters WHERE first <= ?3)) ORDER BY first";
  const std::lock_guard lock(mutex_);
  return read_chapters(database_->query(sql, {rounds.first, rounds.end, entries.first, entries.end}),
                       entries.first);
}

Round IndexFile::next_occupied(RoundRange rounds, LogIndex end_entry) {
  static const std::string sql =
      with_widths +
      "SELECT ifnull(min((SELECT first FROM spans WHERE width = w AND first > ?1 - w AND first < ?2 AND "
      "past > ?1 AND +chapter < ?3 ORDER BY first LIMIT 1)), ?2) FROM widths";
  const std::lock_guard lock(mutex_);
  return std::max(rounds.first, database_->number(sql, {rounds.first, rounds.end, end_entry}));
}

LogIndex IndexFile::oldest_index() {
  const std::lock_guard lock(mutex_);
  return database_->number("SELECT min(first) FROM chapters");
}

Round IndexFile::first_round() {
  const std::lock_guard lock(mutex_);
  return database_->number("SELECT first_round FROM kept");
}

Round IndexFile::final_below_at(Micros unix_time) {
  const std::lock_guard lock(mutex_);
  return database_->number(
      "SELECT max(final_after) FROM chapters WHERE first < "
      "ifnull((SELECT first FROM chapters WHERE written >= ? ORDER BY first LIMIT 1), ?)",
      {static_cast<std::uint64_t>(unix_time), no_round});
}

void IndexFile::drop_before(Round first_round) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    database_->run("DELETE FROM chapters WHERE reached <= ? AND first < (SELECT max(first) FROM chapters)",
                   {first_round});
    database_->run("DELETE FROM spans WHERE chapter < (SELECT min(first) FROM chapters)");
    database_->run("DELETE FROM folds WHERE first < ?1 AND past <= ?1", {first_round});
    for (std::size_t level = 0; level < summary_levels; ++level) {
      database_->run("DELETE FROM summaries WHERE level = ? AND first < ?", {level, first_round});
    }
    database_->run("UPDATE kept SET first_round = ?", {first_round});
  });
}

SummaryMark IndexFile::summary_mark() {
  const std::lock_guard lock(mutex_);
  return load_mark();
}

void IndexFile::grow_summaries(const Timeline& timeline, std::size_t level, const WindowTotals& gains,
                               const SummaryMark& mark) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    grove::grow_summaries(*database_, timeline, level, gains);
    save_mark(mark);
  });
}

void IndexFile::reset_summaries(Round settled_below) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    for (std::size_t level = 0; level < summary_levels; ++level) {
      database_->run("DELETE FROM summaries WHERE level = ? AND first >= ?", {level, settled_below});
    }
    database_->run("DELETE FROM folds");
    save_mark({.settled_below = settled_below});
  });
}

SummaryMark IndexFile::read_summaries(std::size_t level, RoundRange rounds, std::vector<Totals>& totals) {
  const std::lock_guard lock(mutex_);
  grove::read_summaries(*database_, level, rounds, totals);
  return load_mark();
}

void IndexFile::save_folds(std::span<const StoredFold> folds) {
  const std::lock_guard lock(mutex_);
  database_->transaction([&] {
    for (const auto& [rounds, next_entry, body] : folds) {
      database_->run("INSERT OR REPLACE INTO folds VALUES(?, ?, ?, ?, ?)",
                     {rounds.first, rounds.end, next_entry, sqlite::checksum_of(body), body});
    }
  });
}

std::optional<StoredFold> IndexFile::fold_at(Round round) {
  const std::lock_guard lock(mutex_);
  sqlite::Rows row = database_->query(
      "SELECT body, checksum, first, past, next_entry FROM folds "
      "WHERE first = (SELECT max(first) FROM folds WHERE first <= ?1) AND past > ?1",
      {round});
  if (!row.next()) return std::nullopt;
  const ByteView body = row.checked_body();
  return StoredFold{{row.number(2), row.number(3)}, row.number(4), {body.begin(), body.end()}};
}

void IndexFile::save_mark(const SummaryMark& mark) {
  database_->run(
      "UPDATE mark SET settled_below = ?, next_entry = ?, chapter_end = ?, written = ?, final_before = ?",
      {mark.settled_below, mark.next_entry, mark.chapter_end, static_cast<std::uint64_t>(mark.written_unix),
       mark.final_before});
}

SummaryMark IndexFile::load_mark() {
  sqlite::Rows row = database_->query("SELECT * FROM mark");
  require_format(row.next(), "the results index has lost its mark");
  return {row.number(0), row.number(1), row.number(2), static_cast<Micros>(row.number(3)), row.number(4)};
}

}  // namespace grove
