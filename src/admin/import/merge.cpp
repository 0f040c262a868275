#include "admin/import/merge.h"

#include <algorithm>
#include <array>
#include <unordered_map>
#include <unordered_set>

#include "admin/import/respelling.h"
#include "io/tabular/cell_text.h"

namespace grove {
namespace {

using Kind = JsonValue::Kind;

// The required columns always give these.
constexpr std::array always_listed{"metrics",       "metrics.min",   "metrics.max",      "metrics.resolution",
                                   "relays",        "links",         "links.a",          "links.b",
                                   "links.mbps",    "segments",      "segments.sensors", "sensors.metric",
                                   "sensors.count", "gateways.host", "gateways.segments"};

// A blank cell takes back the unit that a list gave, but not one that was written into the campus file. This
// field of a sensor tells them apart.
constexpr std::string_view listed_unit = "x-listed-unit";

JsonValue* member(JsonValue& object, std::string_view key) {
  const auto found = std::ranges::find(object.items, key, &JsonValue::key);
  return found == object.items.end() ? nullptr : &*found;
}

std::string identity_of(const JsonValue& entry) {
  if (const JsonValue* name = entry.find("name")) return name->text;
  const auto [low, high] = std::minmax(entry.find("a")->text, entry.find("b")->text);
  return low + '\n' + high;
}

bool holds_objects(const JsonValue& value) {
  return value.kind == Kind::array && !value.items.empty() && value.items.front().kind == Kind::object;
}

void for_each_sensor(JsonValue& campus, const auto& visit) {
  for (JsonValue& segment : member(campus, "segments")->items)
    std::ranges::for_each(member(segment, "sensors")->items, visit);
}

void note_unit_cells(JsonValue& campus, const Listed& listed) {
  for_each_sensor(campus, [&](JsonValue& sensor) {
    if (const auto cell = listed.unit_cells.find(identity_of(sensor)); cell != listed.unit_cells.end())
      sensor.items.push_back({Kind::string, std::string(listed_unit), cell->second});
  });
}

bool has_listed_unit(const JsonValue& sensor) {
  const JsonValue* const unit = sensor.find("unit");
  const JsonValue* const cell = sensor.find(listed_unit);
  return unit != nullptr && cell != nullptr && unit->text == cell->text;
}

void drop_idle_unit_cells(JsonValue& campus) {
  for_each_sensor(campus, [](JsonValue& sensor) {
    if (!has_listed_unit(sensor))
      std::erase_if(sensor.items, [](const JsonValue& field) { return field.key == listed_unit; });
  });
}

bool cell_replaces_unit(const JsonValue& earlier, const JsonValue& sensor) {
  const JsonValue* const cell = sensor.find(listed_unit);
  return cell != nullptr && (!cell->text.empty() || has_listed_unit(earlier));
}

class Merger {
 public:
  Merger(const JsonValue& earlier, const JsonValue& imported, Listed listed) : listed_(std::move(listed)) {
    listed_.fields.insert(always_listed.begin(), always_listed.end());
    for (const JsonValue& relay : imported.find("relays")->items) relays_.insert(relay.text);
    for (const JsonValue& relay : earlier.find("relays")->items) earlier_relays_.insert(relay.text);
    for (const char* list : {"metrics", "links", "segments", "gateways"}) index(earlier.find(list));
    // A sensor keeps its own fields when it moves to another segment.
    for (const JsonValue& segment : earlier.find("segments")->items) index(segment.find("sensors"));
  }

  void merge(const JsonValue& earlier, JsonValue& entry, const std::string& prefix = "") const {
    for (const JsonValue& old : earlier.items) {
      const std::string field = prefix + old.key;
      if (listed_.fields.contains(field) || old.kind == Kind::null) continue;
      if (prefix == "sensors." && listed_.sensor_fields.contains({folded(identity_of(entry)), old.key}))
        continue;
      JsonValue* fresh = member(entry, old.key);
      if (field == "sensors.unit" && cell_replaces_unit(earlier, entry)) continue;
      if (old.key == listed_unit && (fresh != nullptr || listed_.fields.contains("sensors.unit"))) continue;
      if (old.key == "tags" || field == "addresses") {
        keep_pairs(old, entry);
      } else if (fresh == nullptr) {
        entry.items.push_back(old);
      } else if (field == "segments.relays") {
        keep_backups(old, *fresh);
      } else {
        *fresh = old;
      }
    }
  }

  void merge_lists(JsonValue& object) const {
    for (JsonValue& list : object.items) {
      if (!holds_objects(list)) continue;
      for (JsonValue& entry : list.items) {
        merge_lists(entry);
        if (const auto old = entries_.find(list.key + '\n' + identity_of(entry)); old != entries_.end())
          merge(*old->second, entry, list.key + '.');
      }
    }
  }

 private:
  void index(const JsonValue* list) {
    if (list == nullptr) return;
    for (const JsonValue& entry : list->items) entries_[list->key + '\n' + identity_of(entry)] = &entry;
  }

  // Tags that have no column, and addresses that no list gives.
  void keep_pairs(const JsonValue& old, JsonValue& entry) const {
    for (const JsonValue& pair : old.items) {
      const bool is_gone = old.key == "tags"
                               ? listed_.tags.contains(folded(pair.key))
                               : earlier_relays_.contains(pair.key) && !relays_.contains(pair.key);
      if (is_gone) continue;
      if (member(entry, old.key) == nullptr) entry.items.push_back({Kind::object, old.key});
      JsonValue& pairs = *member(entry, old.key);
      if (member(pairs, pair.key) == nullptr) pairs.items.push_back(pair);
    }
  }

  void keep_backups(const JsonValue& old, JsonValue& relays) const {
    for (std::size_t index = 1; index < old.items.size(); ++index) {
      const JsonValue& backup = old.items[index];
      if (relays_.contains(backup.text) && backup.text != relays.items.front().text)
        relays.items.push_back(backup);
    }
  }

  Listed listed_;
  std::unordered_set<std::string> relays_;
  std::unordered_set<std::string> earlier_relays_;
  std::unordered_map<std::string, const JsonValue*> entries_;  // By list and identity.
};

// In the layout of to_json(), so that a new import makes a small diff.
void write_json(const JsonValue& value, unsigned depth, std::string& out) {
  if (value.kind != Kind::array && value.kind != Kind::object) {
    out += value.kind == Kind::string ? json_string(value.text)
           : value.kind == Kind::null ? "null"
                                      : value.text;
    return;
  }
  const bool is_object = value.kind == Kind::object;
  const bool has_lines = depth == 0 || holds_objects(value) || (depth == 1 && value.key == "relays");
  const std::string indent = depth == 0 ? "\n  " : depth == 1 ? "\n    " : "\n      ";
  out += is_object ? '{' : '[';
  for (const JsonValue& item : value.items) {
    const bool is_first = &item == value.items.data();
    out.append(is_first ? "" : ",").append(has_lines ? indent : is_first ? "" : " ");
    if (is_object) out.append(json_string(item.key)).append(": ");
    write_json(item, depth + 1, out);
  }
  if (has_lines && depth < 2) out += depth == 0 ? "\n" : "\n  ";
  out += is_object ? '}' : ']';
}

}  // namespace

std::string merge_campus_files(const std::optional<std::string>& earlier, std::string_view imported,
                               const Listed& listed) {
  JsonValue campus = parse_json(imported);
  note_unit_cells(campus, listed);
  if (earlier) {
    const JsonValue old = parse_json(*earlier);
    respell_as(old, campus);
    const Merger merger(old, campus, listed);
    merger.merge_lists(campus);
    merger.merge(old, campus);
  }
  drop_idle_unit_cells(campus);
  std::string text;
  write_json(campus, 0, text);
  return text + '\n';
}

}  // namespace grove
