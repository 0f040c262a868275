#pragma once

#include <optional>

#include "model/moments/round_set.h"
#include "store/cells.h"
#include "upgrade/old_sqlite/sqlite.h"

namespace grove::old {

// `archive.sqlite`: the sums, by the minute, of rounds that retention had dropped.
class Archive {
 public:
  static constexpr std::string_view file_name = "archive.sqlite";

  struct Minute {
    Round first_round = 0;
    std::vector<store::Cell> by_series;
  };

  explicit Archive(const std::filesystem::path& data_dir);

  // The rounds that it has counted.
  RoundSet held() const;
  std::size_t minute_count() const;
  // In order. A minute without a reading is left out.
  void for_each_minute(const std::function<void(Minute)>& visit) const;

 private:
  std::optional<sqlite::Database> database_;
};

}  // namespace grove::old
