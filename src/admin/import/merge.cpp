#include "admin/import/merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <unordered_map>
#include <unordered_set>

#include "admin/import/respelling.h"
#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

using Kind = JsonValue::Kind;
using Part = Respelling::Part;

constexpr unsigned sensor_depth = 4;

// The required columns always give these.
constexpr std::array always_listed{
    "metrics",       "metrics.min",    "metrics.max",      "metrics.resolution",
    "relays",        "links",          "links.a",          "links.b",
    "links.mbps",    "segments",       "segments.sensors", "sensors.metric",
    "gateways.host", "gateways.hosts", "gateways.segments"};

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

const JsonValue* tag_of(const JsonValue& entry, std::string_view name) {
  const JsonValue* const tags = entry.find("tags");
  return tags == nullptr ? nullptr : tags->find(name);
}

bool holds_objects(const JsonValue& value) {
  return value.kind == Kind::array && !value.items.empty() && value.items.front().kind == Kind::object;
}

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

void for_each_sensor(JsonValue& campus, const auto& visit) {
  for (JsonValue& segment : member(campus, "segments")->items) {
    for (JsonValue& sensor : member(segment, "sensors")->items) visit(sensor, segment);
  }
}

void note_unit_cell(JsonValue& sensor, const Listed& listed) {
  if (const auto cell = listed.unit_cells.find(identity_of(sensor)); cell != listed.unit_cells.end())
    sensor.items.push_back({Kind::string, std::string(listed_unit), cell->second});
}

bool has_listed_unit(const JsonValue& sensor) {
  const JsonValue* const unit = sensor.find("unit");
  const JsonValue* const cell = sensor.find(listed_unit);
  return unit != nullptr && cell != nullptr && unit->text == cell->text;
}

void drop_idle_unit_cell(JsonValue& sensor) {
  if (!has_listed_unit(sensor))
    std::erase_if(sensor.items, [](const JsonValue& field) { return field.key == listed_unit; });
}

bool cell_replaces_unit(const JsonValue& earlier, const JsonValue& sensor) {
  const JsonValue* const cell = sensor.find(listed_unit);
  return cell != nullptr && (!cell->text.empty() || has_listed_unit(earlier));
}

std::string text_of(const JsonValue& entry, std::string_view key) {
  const JsonValue* const field = entry.find(key);
  return field == nullptr ? "" : field->text;
}

std::string unit_of(const JsonValue& sensor, const JsonValue& metric) {
  return text_of(text_of(sensor, "unit").empty() ? metric : sensor, "unit");
}

// The old unit may have been a mistake, so the number may or may not need converting.
void require_same_unit(std::string_view kind, const JsonValue& entry, std::string_view kept,
                       std::string_view before, std::string_view after) {
  if (before.empty() || after.empty() || same_unit(before, after)) return;
  throw UserError(
      fmt::format("the {0} {1} changes from {2} to {3}, and the campus file has its {4} in {2}. Give a "
                  "column {4}, or take that field out of the campus file",
                  kind, shown(identity_of(entry)), shown(before), shown(after), kept));
}

class Merger {
 public:
  Merger(const JsonValue& earlier, const JsonValue& imported, const Listed& listed)
      : listed_(listed), fields_(listed.fields) {
    fields_.insert(always_listed.begin(), always_listed.end());
    for (const JsonValue& relay : imported.find("relays")->items) relays_.insert(relay.text);
    for (const JsonValue& relay : earlier.find("relays")->items) earlier_relays_.insert(relay.text);
    for (const char* list : {"metrics", "links", "segments", "gateways"}) index(earlier.find(list));
    for (const JsonValue& metric : imported.find("metrics")->items) metrics_[identity_of(metric)] = &metric;
    // A sensor keeps its own fields when it moves to another segment.
    for (const JsonValue& segment : earlier.find("segments")->items) {
      for (const JsonValue& line : segment.find("sensors")->items) sensors_[line.key] = {&line, &segment};
    }
  }

  void merge(const JsonValue& earlier, JsonValue& entry, const std::string& prefix = "") const {
    for (const JsonValue& old : earlier.items) {
      const std::string field = prefix + old.key;
      if (is_listed(prefix, old.key, entry) || old.kind == Kind::null) continue;
      JsonValue* fresh = member(entry, old.key);
      if (field == "metrics.unit" && listed_.has_titled_unit && fresh != nullptr) {
        require_fitting_title(entry, old.text, fresh->text);
        continue;
      }
      if (field == "sensors.unit" && cell_replaces_unit(earlier, entry)) continue;
      if (old.key == listed_unit && (fresh != nullptr || fields_.contains("sensors.unit"))) continue;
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

  // Its segment must have been merged.
  void merge_sensor(JsonValue& sensor, const JsonValue& segment) const {
    const auto old = sensors_.find(identity_of(sensor));
    if (old == sensors_.end()) return;
    const JsonValue earlier = parse_json(old->second.line->text);
    merge(earlier, sensor, "sensors.");
    if (sensor.find("offset") != nullptr && !is_listed("sensors.", "offset", sensor)) {
      const auto metric = entries_.find("metrics\n" + text_of(earlier, "metric"));
      require_same_unit("sensor", sensor, "offset",
                        unit_of(earlier, metric == entries_.end() ? earlier : *metric->second),
                        unit_of(sensor, *metrics_.at(text_of(sensor, "metric"))));
    }
    require_same_tags(sensor, *old->second.segment, segment);
  }

  void merge_lists(JsonValue& object) const {
    for (JsonValue& list : object.items) {
      if (!holds_objects(list)) continue;
      for (JsonValue& entry : list.items) {
        const auto old = entries_.find(list.key + '\n' + identity_of(entry));
        if (old == entries_.end()) continue;
        merge(*old->second, entry, list.key + '.');
        for (const char* kept : {"bands", "error_codes"}) {
          if (list.key == "metrics" && entry.find(kept) != nullptr && !is_listed("metrics.", kept, entry))
            require_same_unit("metric", entry, kept, text_of(*old->second, "unit"), text_of(entry, "unit"));
        }
      }
    }
  }

 private:
  struct EarlierSensor {
    const JsonValue* line;
    const JsonValue* segment;
  };

  bool is_listed(const std::string& prefix, const std::string& key, const JsonValue& entry) const {
    return fields_.contains(prefix + key) ||
           (prefix == "sensors." && listed_.sensor_fields.contains({folded(identity_of(entry)), key}));
  }

  // A title stands above all metrics' rows, and a step of 1 K fits °C too.
  void require_fitting_title(const JsonValue& metric, std::string_view unit, std::string_view titled) const {
    if (unit.empty() || same_unit(unit, titled) ||
        (listed_.has_titled_level && measure_the_same(find_unit(unit), find_unit(titled))))
      return;
    throw UserError(fmt::format("the metric {} is in {}, but a title has {}. Give the units in a column unit",
                                shown(identity_of(metric)), shown(unit), shown(titled)));
  }

  // An import moves the tags that a segment's sensors share up to it. So nothing tells whether such a tag is
  // the place's, or the sensor's own, as the address of its Modbus device is.
  void require_same_tags(const JsonValue& sensor, const JsonValue& from, const JsonValue& to) const {
    const auto refuse = [&](const char* moves, const JsonValue& segment, const char* gives,
                            const JsonValue& tag) {
      throw UserError(
          fmt::format("the sensor {} {} the segment {}, which {} it the tag {}. Say what that is now, "
                      "in a column of the point list or among the sensor's own tags in the campus file",
                      shown(identity_of(sensor)), moves, shown(identity_of(segment)), gives, shown(tag.key)));
    };
    if (const JsonValue* tag = unstated_tag(sensor, from, to)) refuse("leaves", from, "gave", *tag);
    if (const JsonValue* tag = unstated_tag(sensor, to, from)) refuse("joins", to, "would give", *tag);
  }

  // One that the sensor has in the first segment and not in the other, and that no column gives.
  const JsonValue* unstated_tag(const JsonValue& sensor, const JsonValue& segment,
                                const JsonValue& other) const {
    const JsonValue* const tags = segment.find("tags");
    if (tags == nullptr) return nullptr;
    for (const JsonValue& tag : tags->items) {
      const JsonValue* const there = tag_of(other, tag.key);
      if ((there == nullptr || there->text != tag.text) && tag.kind != Kind::null &&
          tag_of(sensor, tag.key) == nullptr && !listed_.tags.contains(folded(tag.key)))
        return &tag;
    }
    return nullptr;
  }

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

  const Listed& listed_;
  decltype(Listed::fields) fields_;
  std::unordered_map<std::string_view, EarlierSensor> sensors_;
  std::unordered_map<std::string, const JsonValue*> metrics_;  // The imported ones.
  std::unordered_set<std::string> relays_;
  std::unordered_set<std::string> earlier_relays_;
  std::unordered_map<std::string, const JsonValue*> entries_;  // By list and identity.
};

// A million sensors fit in memory only as text. So each stands in the tree as a number does, which is written
// as it is, with its name as its key.
JsonValue as_line(const JsonValue& sensor) {
  JsonValue line{Kind::number, identity_of(sensor)};
  write_json(sensor, sensor_depth, line.text);
  line.text.shrink_to_fit();
  return line;
}

JsonValue read_earlier(std::string_view text, Respelling& respelling) {
  JsonValue campus = parse_campus_json(text, [&](JsonValue& sensor) {
    respelling.note_earlier(sensor, Part::sensor);
    sensor = as_line(sensor);
  });
  respelling.note_earlier(campus, Part::all_but_sensors);
  return campus;
}

JsonValue read_imported(std::string_view text, const Listed& listed, Respelling& respelling) {
  JsonValue campus = parse_campus_json(text, [&](JsonValue& sensor) {
    note_unit_cell(sensor, listed);
    respelling.note_imported(sensor, Part::sensor);
    sensor = as_line(sensor);
  });
  respelling.note_imported(campus, Part::all_but_sensors);
  return campus;
}

JsonValue merged(std::string_view earlier, std::string_view imported, const Listed& listed) {
  Respelling respelling;
  const JsonValue old = read_earlier(earlier, respelling);
  JsonValue campus = read_imported(imported, listed, respelling);
  respelling.decide();
  respelling.respell(campus, Part::all_but_sensors);
  const Merger merger(old, campus, listed);
  merger.merge_lists(campus);
  for_each_sensor(campus, [&](JsonValue& line, const JsonValue& segment) {
    JsonValue sensor = parse_json(line.text);
    respelling.respell(sensor, Part::sensor);
    merger.merge_sensor(sensor, segment);
    drop_idle_unit_cell(sensor);
    line = as_line(sensor);
  });
  merger.merge(old, campus);
  return campus;
}

JsonValue first_import(std::string_view imported, const Listed& listed) {
  return parse_campus_json(imported, [&](JsonValue& sensor) {
    note_unit_cell(sensor, listed);
    drop_idle_unit_cell(sensor);
    sensor = as_line(sensor);
  });
}

}  // namespace

std::string merge_campus_files(const std::optional<std::string>& earlier, std::string_view imported,
                               const Listed& listed) {
  std::string text;
  write_json(earlier ? merged(*earlier, imported, listed) : first_import(imported, listed), 0, text);
  return std::move(text) + '\n';
}

}  // namespace grove
