#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "results/summary_table.h"

namespace grove {

// The summaries, by the minute and longer, of rounds that retention has dropped. The log cannot give them
// again, so they have a file of their own beside the index. Any thread may call it.
class Archive {
 public:
  static constexpr std::string_view file_name = "archive.sqlite";
  static constexpr std::uint64_t format_version = 2;
  static constexpr std::size_t minute_level = 1;
  static constexpr Micros minute = summary_lengths[minute_level];

  // A damaged file is set aside, and its rounds are then lacking.
  explicit Archive(const std::filesystem::path& data_dir);

  // Copies the archive of a data directory, if it has one, while its replica may be running.
  static void copy(const std::filesystem::path& from_dir, const std::filesystem::path& to_dir);

  // The rounds that it has counted, sorted and apart.
  std::vector<RoundRange> held() const;
  // Reads every summary. Throws MalformedInput if one is damaged.
  void check() const;
  // Adds the readings of `rounds` that it has not counted yet.
  void add(const Timeline& timeline, RoundRange rounds, const WindowTotals& minutes);
  // A commit that has reported a failure may stand all the same. This finds out, and syncs again. Call it
  // before deciding what to add.
  void settle();
  void clear();

  // Adds all that it has of the minutes that start in `rounds`, and returns held() as of that moment.
  std::vector<RoundRange> read(const Timeline& timeline, RoundRange rounds,
                               std::vector<Totals>& totals) const;
  // The first of `rounds` that lies in a minute with a reading, or their end.
  Round next_occupied(const Timeline& timeline, RoundRange rounds) const;

 private:
  std::vector<RoundRange> stored_held() const;
  void store_held(const std::vector<RoundRange>& held);
  void open(const std::filesystem::path& file);
  void read_levels(const Timeline& timeline, std::size_t level, RoundRange rounds,
                   std::vector<Totals>& totals) const;

  mutable std::mutex mutex_;
  mutable std::optional<sqlite::Connection> database_;
  bool is_in_doubt_ = false;
  std::vector<RoundRange> held_;
};

}  // namespace grove
