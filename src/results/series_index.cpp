#include "results/series_index.h"

#include <boost/crc.hpp>
#include <numeric>
#include <ranges>

#include "base/codec.h"
#include "model/campus/names.h"
#include "results/sensor_labels.h"

namespace grove {
namespace {

// A sensor's first value also stands for the time in which it had none.
std::string_view label_in(std::uint32_t version, const Timeline& timeline, SensorId id,
                          const std::string& name) {
  const std::string_view value = timeline.tag_history->value_in(version, *timeline.campus, id, name);
  return value.empty() ? label_of(timeline, id, name) : value;
}

// By series: the version in which its last sensor left, or 0.
std::vector<std::uint32_t> end_versions(const Campus& campus) {
  std::vector<std::uint32_t> ends(campus.series.size());
  for (const Sensor& sensor : campus.sensors) {
    if (campus.series[sensor.series].sensor_count == 0)
      ends[sensor.series] = std::max(ends[sensor.series], sensor.retired_in);
  }
  return ends;
}

}  // namespace

std::shared_ptr<SeriesIndex> new_series_index() { return std::make_shared<SeriesIndex>(); }

TagColumn::TagColumn(const Timeline& timeline, const std::string& name)
    : values(timeline.campus->series.size()) {
  const Campus& campus = *timeline.campus;
  // Series from before a tag joined group_by lack it, and have only retired sensors.
  is_in_every_group = std::ranges::count(campus.group_by, name) > 0 &&
                      std::ranges::all_of(campus.series, [&](const Series& series) {
                        return series.sensor_count != 0 || series.group.contains(name);
                      });
  const auto agreed =
      is_in_every_group ? std::vector<std::string_view>(values.size()) : ask_sensors(timeline, name);
  for (SeriesId id = 0; id < values.size(); ++id) {
    const Tags& group = campus.series[id].group;
    const auto own = group.find(name);
    if (own == group.end() && agreed[id].empty()) continue;
    auto& [value, series] =
        *series_by_value.try_emplace(own == group.end() ? std::string(agreed[id]) : own->second).first;
    series.push_back(id);
    values[id] = &value;
    if (series.size() == 1 && !is_ascii(value)) values_by_normal_form_.emplace(normalized(value), &value);
  }
  if (!is_in_every_group) find_past_splits(timeline, name);
}

// Returns the version since which each has differed.
std::map<SeriesId, std::uint32_t> TagColumn::date_splits(const Timeline& timeline, const std::string& name,
                                                         std::vector<std::string_view>& agreed) {
  const Campus& campus = *timeline.campus;
  std::map<SeriesId, std::vector<SensorId>> members;
  for (SensorId id = 0; id < campus.sensors.size() && !split.empty(); ++id) {
    if (std::ranges::binary_search(split, campus.sensors[id].series))
      members[campus.sensors[id].series].push_back(id);
  }
  std::set<std::uint32_t> retaggings{1};
  for (const TagHistory::Change& change : timeline.tag_history->changes_of(name))
    retaggings.insert(change.version);
  std::map<SeriesId, std::uint32_t> since;
  for (const auto& [series, ids] : members) {
    std::set<std::uint32_t> edits = retaggings;
    for (const SensorId id : ids) {
      const Sensor& sensor = campus.sensors[id];
      edits.insert({sensor.added_in, sensor.retired() ? sensor.retired_in : 1});
    }
    PastSplit& lasting = past_splits.emplace_back(PastSplit{series, *edits.rbegin()});
    if (campus.series[series].sensor_count == 0) lasting.end_version = *edits.rbegin();
    for (const std::uint32_t version : std::views::reverse(edits)) {
      std::set<std::string_view> found;
      for (const SensorId id : ids) {
        if (in_service(campus.sensors[id], version)) found.insert(label_in(version, timeline, id, name));
      }
      for (const std::string_view value : found) lasting.values.emplace(value);
      if (found.size() == 1) {
        agreed[series] = *found.begin();
        break;
      }
      lasting.first_version = version;
    }
    since[series] = lasting.first_version;
    std::ranges::copy_if(ids, std::back_inserter(lasting.joined), [&](SensorId id) {
      if (lasting.end_version != 0) return lasting.first_version < campus.sensors[id].retired_in;
      return lasting.first_version > 1 && campus.sensors[id].added_in >= lasting.first_version;
    });
  }
  return since;
}

void TagColumn::find_past_splits(const Timeline& timeline, const std::string& name) {
  const Campus& campus = *timeline.campus;
  // By series, and by each edit that touched it: the values in the version before.
  std::map<SeriesId, std::map<std::uint32_t, std::set<std::string_view>>> edited;
  const auto note_edit = [&](SeriesId series, std::uint32_t version) {
    if (version > 1 && values[series] != nullptr && !campus.series[series].group.contains(name))
      edited[series][version];
  };
  for (const TagHistory::Change& change : timeline.tag_history->changes_of(name)) {
    for (SensorId id = change.first; id < change.end; ++id)
      note_edit(campus.sensors[id].series, change.version);
  }
  for (const Sensor& sensor : campus.sensors) {
    for (const std::uint32_t version : {sensor.added_in, sensor.retired_in})
      note_edit(sensor.series, version);
  }
  for (SensorId id = 0; id < campus.sensors.size() && !edited.empty(); ++id) {
    const auto edits = edited.find(campus.sensors[id].series);
    if (edits == edited.end()) continue;
    for (auto& [version, found] : edits->second) {
      if (in_service(campus.sensors[id], version - 1))
        found.insert(label_in(version - 1, timeline, id, name));
    }
  }
  for (const auto& [series, edits] : edited) {
    for (std::uint32_t since = 1; const auto& [version, found] : edits) {
      if (found.size() > 1) {
        past_splits.push_back({series, since, version, {found.begin(), found.end()}});
        past_splits.back().values.insert(*values[series]);
      }
      since = version;
    }
  }
}

std::vector<std::string_view> TagColumn::ask_sensors(const Timeline& timeline, const std::string& name) {
  const Campus& campus = *timeline.campus;
  enum class Vote : std::uint8_t { none, agreed, differing };
  std::vector<Vote> votes(values.size());
  std::vector<std::string_view> agreed(values.size());
  // A series that has ended stays as it last was. But if the tag has joined group_by, all rounds must go by
  // it.
  const std::vector<std::uint32_t> ends = end_versions(campus);
  const bool has_joined = std::ranges::count(campus.group_by, name) > 0;
  const auto asks_all = [&](SeriesId id) {
    return ends[id] != 0 && (has_joined || campus.series[id].group.contains(name));
  };
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    Vote& vote = votes[sensor.series];
    if (vote == Vote::differing ||
        (sensor.retired() && sensor.retired_in != ends[sensor.series] && !asks_all(sensor.series)))
      continue;
    const std::string_view value = label_of(timeline, id, name);
    vote = vote == Vote::none || agreed[sensor.series] == value ? Vote::agreed : Vote::differing;
    agreed[sensor.series] = vote == Vote::agreed ? value : "";
  }
  for (SeriesId id = 0; id < values.size(); ++id) {
    if (votes[id] == Vote::differing || !agreed[id].empty()) tagged.push_back(id);
    if (votes[id] == Vote::differing && !asks_all(id)) split.push_back(id);
  }
  const std::map<SeriesId, std::uint32_t> split_since = date_splits(timeline, name, agreed);
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    if (!sensor.retired()) continue;
    if (const auto since = split_since.find(sensor.series);
        since != split_since.end() && sensor.retired_in >= since->second)
      continue;
    if (const Series& series = campus.series[sensor.series]; asks_all(sensor.series)) {
      if (votes[sensor.series] == Vote::differing) mixed.push_back(id);
    } else if (!series.group.contains(name) && label_of(timeline, id, name) != agreed[sensor.series]) {
      mislabelled.push_back(id);
      tagged.push_back(sensor.series);
    }
  }
  return agreed;
}

std::vector<SeriesId> TagColumn::series_with(const std::set<std::string>& wanted) const {
  std::set<std::string> forms = wanted;
  for (const std::string& value : wanted) {
    if (values_by_normal_form_.empty()) break;
    const auto [first, end] = values_by_normal_form_.equal_range(normalized(value));
    for (auto form = first; form != end; ++form) forms.insert(*form->second);
  }
  std::vector<SeriesId> series;
  for (const std::string& value : forms) {
    if (const auto found = series_by_value.find(value); found != series_by_value.end())
      series.insert(series.end(), found->second.begin(), found->second.end());
  }
  std::ranges::sort(series);
  return series;
}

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
