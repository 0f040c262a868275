#include "results/series_index.h"

#include <boost/crc.hpp>
#include <numeric>
#include <ranges>

#include "base/codec.h"

namespace grove {

std::shared_ptr<SeriesIndex> new_series_index() { return std::make_shared<SeriesIndex>(); }

std::shared_ptr<const std::vector<std::uint32_t>> name_checks(const Campus& campus,
                                                              std::span<const SeriesId> ids) {
  boost::crc_32_type check;
  auto checks = std::make_shared<std::vector<std::uint32_t>>(1, check.checksum());
  for (const SeriesId id : ids) {
    const Series& series = campus.series[id];
    Bytes name;
    ByteWriter out(name);
    out.text(campus.metrics[series.metric].name);
    for (const auto& [tag, value] : series.group) encode_all(out, tag, value);
    check.process_bytes(name.data(), name.size());
    checks->push_back(check.checksum());
  }
  return checks;
}

template <class Key, class Value, std::size_t Most>
template <class Make>
std::shared_ptr<const Value> SeriesIndex::Memo<Key, Value, Most>::get(const Key& key, Make make) {
  std::unique_lock lock(mutex_);
  if (!entries_.contains(key)) {
    if (entries_.size() == Most) entries_.clear();
    entries_.emplace(key, std::make_shared<Entry>());
  }
  const std::shared_ptr<Entry> entry = entries_.at(key);
  lock.unlock();
  std::call_once(entry->made, [&] { entry->value = make(); });
  return entry->value;
}

std::shared_ptr<const TagColumn> SeriesIndex::column(const Timeline& timeline, const std::string& name) {
  return columns_.get(name, [&] { return std::make_shared<TagColumn>(timeline, name); });
}

std::span<const Tags* const> SeriesIndex::groups(const Campus& campus) {
  std::call_once(grouped_, [&] {
    std::set<std::reference_wrapper<const Tags>, std::less<Tags>> distinct;
    for (const Series& series : campus.series) groups_.push_back(&distinct.insert(series.group).first->get());
  });
  return groups_;
}

void SeriesIndex::survey_groups(const Campus& campus) {
  std::call_once(surveyed_, [&] {
    label_bytes_.resize(campus.series.size());
    for (SeriesId id = 0; id < campus.series.size(); ++id) {
      for (const auto& [name, value] : campus.series[id].group) {
        label_bytes_[id] += name.size() + value.size() + punctuation_per_tag;
        has_former_group_by_ |= std::ranges::count(campus.group_by, name) == 0;
      }
    }
  });
}

bool SeriesIndex::has_former_group_by(const Campus& campus) {
  survey_groups(campus);
  return has_former_group_by_;
}

std::span<const std::uint32_t> SeriesIndex::label_bytes(const Campus& campus) {
  survey_groups(campus);
  return label_bytes_;
}

std::shared_ptr<const std::vector<std::uint32_t>> SeriesIndex::sensor_counts(const Campus& campus,
                                                                             std::uint32_t version) {
  return sensor_counts_.get(version, [&] {
    auto counts = std::make_shared<std::vector<std::uint32_t>>(campus.series.size());
    for (const Sensor& sensor : campus.sensors)
      (*counts)[sensor.series] += in_service(sensor, version) ? 1 : 0;
    return counts;
  });
}

std::shared_ptr<const VisiblePart> SeriesIndex::visible_part(const Timeline& timeline,
                                                             const TagChoice& limit) {
  return visible_parts_.get(
      limit, [&] { return std::make_shared<VisiblePart>(*timeline.campus, *timeline.tag_history, limit); });
}

std::shared_ptr<const std::vector<std::uint32_t>> SeriesIndex::all_name_checks(const Campus& campus) {
  std::call_once(checked_, [&] {
    std::vector<SeriesId> ids(campus.series.size());
    std::iota(ids.begin(), ids.end(), 0);
    name_checks_ = name_checks(campus, ids);
  });
  return name_checks_;
}

std::span<const SeriesId> SeriesIndex::series_ends(const Campus& campus) {
  std::call_once(ended_, [&] {
    series_ends_.resize(campus.version);
    series_ends_.back() = campus.series.size();
    for (const Sensor& sensor : campus.sensors) {
      SeriesId& end = series_ends_.at(sensor.added_in - 1);
      end = std::max(end, sensor.series + 1);
    }
    std::partial_sum(series_ends_.begin(), series_ends_.end(), series_ends_.begin(), std::ranges::max);
  });
  return series_ends_;
}

}  // namespace grove
