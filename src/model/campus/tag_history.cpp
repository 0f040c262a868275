#include "model/campus/tag_history.h"

#include <tuple>
#include <utility>

#include "model/campus/lookup.h"

namespace grove {
namespace {

Tags overwritten(const Tags& before, const Tags& after) {
  Tags former = before;
  for (const auto& [tag, value] : after) {
    if (former[tag] == value) former.erase(tag);
  }
  return former;
}

}  // namespace

void TagHistory::add_edit(const Campus& before, const Campus& after, std::span<const SensorId> ends) {
  const auto sources_of = [&](SensorId id) {
    return std::tuple(before.sensors[id].segment, before.sensors[id].own_tags, after.sensors[id].segment,
                      after.sensors[id].own_tags);
  };
  Tags former;
  const auto common = static_cast<SensorId>(std::min(before.sensors.size(), after.sensors.size()));
  auto next_end = ends.begin();
  for (SensorId last = 0, id = 0, end = 0; id < common; last = std::exchange(id, end)) {
    end = next_end == ends.end() ? id + 1 : std::min(*next_end++, common);
    // Neighbours mostly have the same tags, and most edits change none.
    if (id == 0 || sources_of(id) != sources_of(last)) {
      const auto [old_segment, old_own, segment, own] = sources_of(id);
      const bool is_same = before.tag_sets[old_own] == after.tag_sets[own] &&
                           before.segments[old_segment].tags == after.segments[segment].tags;
      former = is_same ? Tags() : overwritten(sensor_tags(before, id), sensor_tags(after, id));
    }
    for (const auto& [tag, value] : former) {
      std::vector<Change>& changes = by_tag_[tag];
      if (changes.empty() || changes.back().version != after.version || changes.back().end != id ||
          changes.back().former != value)
        changes.push_back({after.version, id, id, value});
      changes.back().end = end;
    }
  }
}

std::vector<std::string> TagHistory::tags() const {
  std::vector<std::string> names;
  names.reserve(by_tag_.size());
  for (const auto& [name, changes] : by_tag_) names.push_back(name);
  return names;
}

std::span<const TagHistory::Change> TagHistory::changes_of(const std::string& tag) const {
  const auto found = by_tag_.find(tag);
  return found == by_tag_.end() ? std::span<const Change>() : found->second;
}

std::string_view TagHistory::value_in(std::uint32_t version, const Campus& campus, SensorId sensor,
                                      const std::string& tag) const {
  const std::span<const Change> changes = changes_of(tag);
  const auto order = [](const Change& change) { return std::pair(change.version, change.end); };
  for (std::uint32_t edit = version + 1;;) {
    const auto next = std::ranges::upper_bound(changes, std::pair(edit, sensor), {}, order);
    if (next == changes.end()) return tag_of(campus, campus.sensors[sensor], tag);
    if (next->first <= sensor && sensor < next->end) return next->former;
    edit = std::max(edit + 1, next->version);
  }
}

void TagHistory::save(ByteWriter& out) const {
  out.number(by_tag_.size());
  for (const auto& [tag, changes] : by_tag_) encode_all(out, tag, changes);
}

void TagHistory::load(ByteReader& in, const Campus* campus) {
  for (std::size_t left = in.count(); left > 0; --left) {
    std::vector<Change>& changes = by_tag_[in.text()];
    decode(in, changes);
    for (const Change& change : changes) {
      require_format(campus != nullptr && change.version > 1 && change.version <= campus->version &&
                         change.end <= campus->sensors.size(),
                     "a checkpoint has a former tag of no sensor");
    }
  }
}

}  // namespace grove
