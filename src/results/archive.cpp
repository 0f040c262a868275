#include "results/archive.h"

#include <spdlog/spdlog.h>

#include "base/assert.h"
#include "results/chapter.h"

namespace grove {
namespace {

constexpr const char* remedy = "stop this replica and move the file away: the other replicas will refill it";

}  // namespace

Archive::Archive(const std::filesystem::path& data_dir) {
  std::filesystem::create_directories(data_dir);
  const auto file = data_dir / file_name;
  try {
    open(file);
  } catch (const MalformedInput&) {
    const std::string aside = file.string() + ".damaged";
    spdlog::warn("the archive of summaries is damaged, and is now {}", aside);
    database_.reset();
    std::filesystem::rename(file, aside);
    open(file);
  }
}

void Archive::open(const std::filesystem::path& file) {
  database_.emplace(file, remedy);
  database_->check_pages();
  // What it is given is dropped from the log next, so even the removal of the journal must be synced.
  database_->run("PRAGMA synchronous = EXTRA");
  if (database_->number("PRAGMA user_version") == 0) {
    database_->transaction([&] {
      database_->run(create_summary_table);
      database_->run("CREATE TABLE held(first, past)");
      database_->run("PRAGMA user_version = " + std::to_string(format_version));
    });
  }
  // The tables are the same, but a release that knows only version 1 would write pages with no checksum.
  if (database_->number("PRAGMA user_version") == 1) database_->run("PRAGMA user_version = 2");
  if (database_->number("PRAGMA user_version") != format_version)
    throw UserError(file.string() + " was written by a newer release of Grove");
  held_ = stored_held();
}

std::vector<RoundRange> Archive::stored_held() const {
  std::vector<RoundRange> held;
  sqlite::Rows rows = database_->query("SELECT first, past FROM held");
  while (rows.next()) unite(held, {rows.number(0), rows.number(1)});
  return held;
}

void Archive::store_held(const std::vector<RoundRange>& held) {
  database_->run("DELETE FROM held");
  for (const RoundRange part : held) database_->run("INSERT INTO held VALUES(?, ?)", {part.first, part.end});
}

void Archive::settle() {
  const std::lock_guard lock(mutex_);
  if (!is_in_doubt_) return;
  const std::vector<RoundRange> held = stored_held();
  database_->transaction([&] { store_held(held); });
  held_ = held;
  is_in_doubt_ = false;
}

void Archive::copy(const std::filesystem::path& from_dir, const std::filesystem::path& to_dir) {
  if (!exists(from_dir / file_name)) return;
  sqlite::Connection(from_dir / file_name, remedy).copy_to(to_dir / file_name);
}

std::vector<RoundRange> Archive::held() const {
  const std::lock_guard lock(mutex_);
  return held_;
}

void Archive::check() const {
  const std::lock_guard lock(mutex_);
  sqlite::Rows rows = database_->query("SELECT body, checksum FROM summaries");
  while (rows.next()) rows.checked_body();
}

void Archive::add(const Timeline& timeline, RoundRange rounds, const WindowTotals& minutes) {
  const std::lock_guard lock(mutex_);
  GROVE_ASSERT(!is_in_doubt_);
  std::vector<RoundRange> held = held_;
  unite(held, rounds);
  is_in_doubt_ = true;
  database_->transaction([&] {
    grow_summaries(*database_, timeline, minute_level, minutes);
    store_held(held);
  });
  is_in_doubt_ = false;
  held_ = std::move(held);
}

void Archive::clear() {
  const std::lock_guard lock(mutex_);
  if (held_.empty() && !is_in_doubt_) return;
  is_in_doubt_ = true;
  database_->transaction([&] {
    database_->run("DELETE FROM summaries");
    database_->run("DELETE FROM held");
  });
  is_in_doubt_ = false;
  held_.clear();
}

std::vector<RoundRange> Archive::read(const Timeline& timeline, RoundRange rounds,
                                      std::vector<Totals>& totals) const {
  const std::lock_guard lock(mutex_);
  read_levels(timeline, summary_levels - 1, rounds, totals);
  return is_in_doubt_ ? stored_held() : held_;
}

void Archive::read_levels(const Timeline& timeline, std::size_t level, RoundRange rounds,
                          std::vector<Totals>& totals) const {
  if (rounds.empty()) return;
  GROVE_ASSERT(level >= minute_level);
  const RoundRange whole =
      level == minute_level ? rounds : timeline.whole_windows(rounds, summary_lengths[level]);
  read_levels(timeline, level - 1, {rounds.first, whole.first}, totals);
  if (!whole.empty()) read_summaries(*database_, level, whole, totals);
  read_levels(timeline, level - 1, {whole.end, rounds.end}, totals);
}

Round Archive::next_occupied(const Timeline& timeline, RoundRange rounds) const {
  const std::lock_guard lock(mutex_);
  const Round first = database_->number(
      "SELECT ifnull(min(first), ?3) FROM summaries WHERE level = ?1 AND first >= ?2 AND first < ?3",
      {minute_level, timeline.window_of(rounds.first, minute).first, rounds.end});
  return std::max(first, rounds.first);
}

}  // namespace grove
