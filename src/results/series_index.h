#pragma once

#include <memory>
#include <mutex>

#include "model/campus/tag_limit.h"

namespace grove {

struct Timeline;

// One tag of every series: the value in its group, or else that on which its sensors agree. So a floor knows
// its building.
struct TagColumn {
  TagColumn(const Timeline& timeline, const std::string& name);
  TagColumn(const TagColumn&) = delete;

  // Those with one of the values, in any Unicode form. In order.
  std::vector<SeriesId> series_with(const std::set<std::string>& wanted) const;

  std::map<std::string, std::vector<SeriesId>> series_by_value;
  std::vector<const std::string*> values;  // By series: one of those keys, or null.

  // If so, sensors have no say, and the lists below are empty.
  bool is_in_every_group = false;
  std::vector<SeriesId> tagged;  // A sensor of theirs has it, or had it.
  std::vector<SeriesId> split;   // Their last sensors differ in it.
  // Retired sensors whose series goes on with another value, and those whose series had several before it
  // joined group_by.
  std::vector<SensorId> mislabelled;
  std::vector<SensorId> mixed;
  // In these versions the sensors of a series differed. The end is 0 if they still do.
  struct PastSplit {
    SeriesId series = 0;
    std::uint32_t first_version = 0;
    std::uint32_t end_version = 0;
    std::set<std::string> values;  // Those of then, and the present one.
    std::vector<SensorId> joined;  // Of its last split: those that may count in other rounds too.
  };
  std::vector<PastSplit> past_splits;

 private:
  // By series. Where its last sensors differ, the last on which they agreed.
  std::vector<std::string_view> ask_sensors(const Timeline& timeline, const std::string& name);
  std::map<SeriesId, std::uint32_t> date_splits(const Timeline& timeline, const std::string& name,
                                                std::vector<std::string_view>& agreed);
  void find_past_splits(const Timeline& timeline, const std::string& name);

  std::multimap<std::string, const std::string*> values_by_normal_form_;  // Only those that are not ASCII.
};

// A check of the names of the first 0, 1, 2 and so on of these series.
std::shared_ptr<const std::vector<std::uint32_t>> name_checks(const Campus& campus,
                                                              std::span<const SeriesId> ids);

// What queries need to know of a whole campus, so that each costs only as much as the series that it reads.
// The first reader that needs a part makes it. For any thread. All calls must give the same campus.
class SeriesIndex {
 public:
  std::shared_ptr<const TagColumn> column(const Timeline& timeline, const std::string& name);
  // By series: its group. Equal ones have the same address.
  std::span<const Tags* const> groups(const Campus& campus);
  // By series: its sensors in service in a version of the campus.
  std::shared_ptr<const std::vector<std::uint32_t>> sensor_counts(const Campus& campus,
                                                                  std::uint32_t version);
  std::shared_ptr<const VisiblePart> visible_part(const Timeline& timeline, const TagChoice& limit);
  std::shared_ptr<const std::vector<std::uint32_t>> all_name_checks(const Campus& campus);
  // How many series version 1, 2 and so on had.
  std::span<const SeriesId> series_ends(const Campus& campus);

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

  Memo<std::string, TagColumn, 32> columns_;
  Memo<std::uint32_t, std::vector<std::uint32_t>, 64> sensor_counts_;
  Memo<TagChoice, VisiblePart, 4096> visible_parts_;
  std::once_flag grouped_;
  std::vector<const Tags*> groups_;
  std::once_flag checked_;
  std::shared_ptr<const std::vector<std::uint32_t>> name_checks_;
  std::once_flag ended_;
  std::vector<SeriesId> series_ends_;
};

}  // namespace grove
