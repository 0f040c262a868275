#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "results/chapter.h"
#include "results/sqlite.h"
#include "results/totals.h"

namespace grove {

inline constexpr std::size_t summary_levels = 5;

// The totals of each series over a span of final rounds.
struct Summary {
  std::size_t level = 0;
  RoundRange rounds;
  std::vector<Totals> totals;
};

// The index on disk: chapters, summaries and the oldest round kept. Any thread may call it.
class IndexFile {
 public:
  static constexpr std::uint64_t format_version = 1;

  // A file that is damaged or of another version is started afresh, since a replay refills it.
  explicit IndexFile(const std::filesystem::path& folder);

  // Replaces every chapter that starts at or after `replace_from`.
  void save_chapters(LogIndex replace_from, std::span<const Chapter> chapters, Round first_round);
  std::optional<Chapter> last_chapter_from(LogIndex at_or_before);
  // In order, those that start in [first, end) and have reached past `round`, until `visit` returns false.
  // Returns false if it did.
  bool scan_chapters(Round round, LogIndex first, LogIndex end,
                     const std::function<bool(const Chapter&)>& visit);
  // Where the oldest chapter starts, or 0 if there is none.
  LogIndex oldest_index();
  Round first_round();

  // The rounds below the answer were final before that time.
  Round final_below_at(Micros unix_time);
  // Drops what only earlier rounds need. The newest chapter always stays.
  void drop_before(Round first_round);

  void save_summaries(std::span<const Summary> summaries);
  void drop_summaries_from(std::size_t level, Round first);
  // The end of the level's last summary, or 0.
  Round summarized_below(std::size_t level);
  // Adds the level's summaries that start in `rounds`.
  void add_summaries(std::size_t level, RoundRange rounds, std::vector<Totals>& totals);

 private:
  bool open(const std::filesystem::path& file);
  std::uint64_t number(const char* sql, std::initializer_list<sqlite::Value> values = {});

  std::mutex mutex_;
  std::optional<sqlite::Connection> database_;
};

}  // namespace grove
