#pragma once

#include <memory>
#include <mutex>

#include "model/campus/tag_limit.h"
#include "results/tag_column.h"

namespace grove {

// A check of the names of the first 0, 1, 2 and so on of these series.
std::shared_ptr<const std::vector<std::uint32_t>> name_checks(const Campus& campus,
                                                              std::span<const SeriesId> ids);

class MeterLayout;
class SensorSeries;

// What queries need to know of a whole campus, so that each costs only as much as the series that it reads.
// The first reader that needs a part makes it. For any thread. All calls must give the same campus.
class SeriesIndex {
 public:
  std::shared_ptr<const TagColumn> column(const Timeline& timeline, const std::string& name);
  // By series: its group. Equal ones have the same address.
  std::span<const Tags* const> groups(const Campus& campus);
  // Whether a series' group has a tag that the campus's group_by no longer has.
  bool has_former_group_by(const Campus& campus);
  // By series: the bytes of its group's names and values, and so many more for each tag.
  static constexpr std::size_t punctuation_per_tag = 8;
  std::span<const std::uint32_t> label_bytes(const Campus& campus);
  // By series: its sensors in service in a version of the campus.
  std::shared_ptr<const std::vector<std::uint32_t>> sensor_counts(const Campus& campus,
                                                                  std::uint32_t version);
  std::shared_ptr<const VisiblePart> visible_part(const Timeline& timeline, const TagChoice& limit);
  std::shared_ptr<const std::vector<std::uint32_t>> all_name_checks(const Campus& campus);
  // How many series version 1, 2 and so on had.
  std::span<const SeriesId> series_ends(const Campus& campus);
  const MeterLayout& meters(const Campus& campus);
  const SensorSeries& sensor_series(const Campus& campus);

 private:
  // Readers choose the keys, so it forgets them all once it is full.
  template <class Key, class Value, std::size_t Most>
  class Memo {
   public:
    template <class Make>
    std::shared_ptr<const Value> get(const Key& key, Make make);

   private:
    struct Entry {
      std::once_flag made;
      std::shared_ptr<const Value> value;
    };

    std::mutex mutex_;
    std::map<Key, std::shared_ptr<Entry>> entries_;
  };

  void survey_groups(const Campus& campus);

  Memo<std::string, TagColumn, 32> columns_;
  Memo<std::uint32_t, std::vector<std::uint32_t>, 64> sensor_counts_;
  Memo<TagChoice, VisiblePart, 4096> visible_parts_;
  std::once_flag grouped_;
  std::vector<const Tags*> groups_;
  std::once_flag surveyed_;
  bool has_former_group_by_ = false;
  std::vector<std::uint32_t> label_bytes_;
  std::once_flag checked_;
  std::shared_ptr<const std::vector<std::uint32_t>> name_checks_;
  std::once_flag ended_;
  std::vector<SeriesId> series_ends_;
  std::once_flag laid_out_;
  std::shared_ptr<const MeterLayout> meters_;
  std::once_flag named_;
  std::shared_ptr<const SensorSeries> sensor_series_;
};

}  // namespace grove
