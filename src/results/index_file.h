#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "results/chapter.h"
#include "results/sqlite.h"
#include "results/summary_table.h"

namespace grove {

// What the stored summaries hold: every reading before `settled_below`, and of later rounds those in the
// entries before `next_entry`.
struct SummaryMark {
  Round settled_below = 0;  // The start of a day.
  LogIndex next_entry = 0;
  // Of the chapter that was added last. The first two tell whether the log is still the same one.
  LogIndex chapter_end = 0;
  Micros written_unix = 0;
  Round final_before = 0;
};

// The sums of some rounds in the entries before `next_entry`.
struct StoredFold {
  RoundRange rounds;
  LogIndex next_entry = 0;
  Bytes body;
};

// The index on disk: chapters, summaries, folds and the oldest round kept. Any thread may call it.
class IndexFile {
 public:
  static constexpr std::uint64_t format_version = 5;

  // A file that is damaged or of a later version is started afresh, since a replay refills it.
  explicit IndexFile(const std::filesystem::path& folder);

  // Replaces every chapter that starts at or after `replace_from`.
  void save_chapters(LogIndex replace_from, std::span<const Chapter> chapters, Round first_round);
  std::optional<Chapter> last_chapter_from(LogIndex at_or_before);
  // In order, the first `most` chapters that hold one of `entries` and start before their end.
  std::vector<Chapter> chapters_in(EntryRange entries, std::size_t most);
  // In order, all such chapters that touch `rounds`.
  std::vector<Chapter> chapters_of(RoundRange rounds, EntryRange entries);
  // The first of `rounds` that a chapter before `end_entry` touches, or their end.
  Round next_occupied(RoundRange rounds, LogIndex end_entry);
  // Where the oldest chapter starts, or 0 if there is none.
  LogIndex oldest_index();
  Round first_round();

  // The rounds below the answer were final before that time.
  Round final_below_at(Micros unix_time);
  // Drops what only earlier rounds need. The newest chapter always stays.
  void drop_before(Round first_round);

  SummaryMark summary_mark();
  // Adds to the summaries of `level` and above, and moves the mark in the same transaction.
  void grow_summaries(const Timeline& timeline, std::size_t level, const WindowTotals& gains,
                      const SummaryMark& mark);
  // Forgets all of the rounds from `settled_below` on, which must be the start of a day, and all folds.
  void reset_summaries(Round settled_below);
  // Adds the level's summaries that start in `rounds`, and says what they held.
  SummaryMark read_summaries(std::size_t level, RoundRange rounds, std::vector<Totals>& totals);

  void save_folds(std::span<const StoredFold> folds);
  std::optional<StoredFold> fold_at(Round round);

 private:
  bool open(const std::filesystem::path& file);
  void upgrade_to_format_2();
  void insert_spans(const Chapter& chapter);
  void save_mark(const SummaryMark& mark);
  SummaryMark load_mark();

  std::mutex mutex_;
  std::optional<sqlite::Connection> database_;
};

}  // namespace grove
