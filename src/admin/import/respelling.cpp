#include "admin/import/respelling.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "io/tabular/cell_text.h"
#include "model/campus/names.h"

namespace grove {
namespace {

// Calls visit(kind, text) for each name in a campus file, and for each use of one.
template <class Value, class Visit>
void for_each_name(Value& campus, Visit visit) {
  const auto in = [](Value& object, std::string_view key, const auto& use) {
    for (Value& member : object.items) {
      if (member.key == key) use(member);
    }
  };
  const auto each = [&](Value& object, std::string_view key, const auto& use) {
    in(object, key, [&](Value& list) { std::ranges::for_each(list.items, use); });
  };
  const auto as = [&](const char* kind) { return [&visit, kind](Value& name) { visit(kind, name.text); }; };
  const auto as_tag = [&](Value& tag) {
    // These are settings, whose meaning depends on their spelling, as in mW and MW.
    if (tag.key.starts_with("modbus_")) return;
    visit("tag " + folded(tag.key), tag.text);
    visit("tag", tag.key);
  };

  each(campus, "metrics", [&](Value& metric) { in(metric, "name", as("metric")); });
  each(campus, "group_by", as("tag"));
  each(campus, "relays", as("relay"));
  each(campus, "addresses", [&](Value& address) { visit("relay", address.key); });
  each(campus, "links", [&](Value& link) {
    in(link, "a", as("relay"));
    in(link, "b", as("relay"));
  });
  each(campus, "segments", [&](Value& segment) {
    in(segment, "name", as("segment"));
    each(segment, "relays", as("relay"));
    each(segment, "tags", as_tag);
    each(segment, "sensors", [&](Value& sensor) {
      in(sensor, "name", as("sensor"));
      in(sensor, "metric", as("metric"));
      each(sensor, "tags", as_tag);
    });
  });
  each(campus, "gateways", [&](Value& gateway) {
    in(gateway, "name", as("gateway"));
    each(gateway, "segments", as("segment"));
  });
}

// The ways in which one name is written.
struct Spelt {
  std::unordered_set<std::string> earlier;
  std::unordered_set<std::string> imported;
};

}  // namespace

void respell_as(const JsonValue& earlier, JsonValue& imported) {
  std::unordered_map<std::string, Spelt> names;
  const auto spelt = [&](const std::string& kind, const std::string& name) -> Spelt& {
    return names[kind + '\n' + folded(name)];
  };
  for_each_name(earlier, [&](const std::string& kind, const std::string& name) {
    spelt(kind, name).earlier.insert(name);
  });
  for_each_name(imported, [&](const std::string& kind, const std::string& name) {
    spelt(kind, name).imported.insert(name);
  });
  for_each_name(imported, [&](const std::string& kind, std::string& name) {
    const Spelt& ways = spelt(kind, name);
    if (ways.earlier.contains(name)) return;
    // Two sensors may differ only in their letter case, so one that is still listed is no other's past.
    const auto is_free = [&](const std::string& old) { return !ways.imported.contains(old); };
    const auto is_new = [&](const std::string& one) { return !ways.earlier.contains(one); };
    const auto has_its_case = [&](const std::string& old) { return normalized(old) == normalized(name); };
    if (const auto same = std::ranges::find_if(ways.earlier, has_its_case); same != ways.earlier.end()) {
      name = *same;
    } else if (std::ranges::count_if(ways.earlier, is_free) == 1 &&
               std::ranges::count_if(ways.imported, is_new) == 1) {
      name = *std::ranges::find_if(ways.earlier, is_free);
    }
  });
}

}  // namespace grove
