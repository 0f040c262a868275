#include "admin/import/respelling.h"

#include <algorithm>

#include "admin/import/point_columns.h"
#include "io/tabular/cell_text.h"
#include "model/campus/names.h"

namespace grove {
namespace {

void in(JsonValue& object, std::string_view key, const auto& use) {
  for (JsonValue& member : object.items) {
    if (member.key == key) use(member);
  }
}

void each(JsonValue& object, std::string_view key, const auto& use) {
  in(object, key, [&](JsonValue& list) { std::ranges::for_each(list.items, use); });
}

// Calls visit(kind, text) for each name in the part, and for each use of one.
void for_each_name(JsonValue& object, Respelling::Part part, const auto& visit) {
  const auto as = [&](const char* kind) {
    return [&visit, kind](JsonValue& name) { visit(kind, name.text); };
  };
  const auto as_tag = [&](JsonValue& tag) {
    // These are settings, whose meaning depends on their spelling, as in mW and MW.
    if (is_poll_setting(tag.key)) return;
    visit("tag " + folded(tag.key), tag.text);
    visit("tag", tag.key);
  };
  if (part == Respelling::Part::sensor) {
    in(object, "name", as("sensor"));
    in(object, "metric", as("metric"));
    return each(object, "tags", as_tag);
  }
  JsonValue& campus = object;
  each(campus, "metrics", [&](JsonValue& metric) { in(metric, "name", as("metric")); });
  each(campus, "group_by", as("tag"));
  each(campus, "relays", as("relay"));
  each(campus, "addresses", [&](JsonValue& address) { visit("relay", address.key); });
  each(campus, "links", [&](JsonValue& link) {
    in(link, "a", as("relay"));
    in(link, "b", as("relay"));
  });
  each(campus, "segments", [&](JsonValue& segment) {
    in(segment, "name", as("segment"));
    each(segment, "relays", as("relay"));
    each(segment, "tags", as_tag);
  });
  each(campus, "gateways", [&](JsonValue& gateway) {
    in(gateway, "name", as("gateway"));
    each(gateway, "segments", as("segment"));
  });
}

}  // namespace

void Respelling::note_earlier(JsonValue& object, Part part) {
  for_each_name(object, part, [&](const std::string& kind, const std::string& name) {
    kinds_[kind].is_still_listed.try_emplace(name, false);
  });
}

void Respelling::note_imported(JsonValue& object, Part part) {
  for_each_name(object, part, [&](const std::string& kind, const std::string& name) {
    Names& names = kinds_[kind];
    if (const auto earlier = names.is_still_listed.find(name); earlier != names.is_still_listed.end()) {
      earlier->second = true;
    } else if (!names.is_still_listed.empty()) {
      names.new_by_folded[folded(name)].insert(name);
    }
  });
}

void Respelling::decide() {
  for (auto& [kind, names] : kinds_) {
    std::map<std::string, std::set<std::string>> earlier_by_folded;
    for (const auto& [name, is_listed] : names.is_still_listed) {
      if (std::string key = folded(name); names.new_by_folded.contains(key))
        earlier_by_folded[key].insert(name);
    }
    // Two sensors may differ only in their letter case, so one that is still listed is no other's past.
    const auto is_free = [&listed = names.is_still_listed](const std::string& old) {
      return !listed.at(old);
    };
    for (const auto& [key, earlier] : earlier_by_folded) {
      const std::set<std::string>& fresh = names.new_by_folded.at(key);
      for (const std::string& name : fresh) {
        const auto has_its_case = [&](const std::string& old) { return normalized(old) == normalized(name); };
        if (const auto same = std::ranges::find_if(earlier, has_its_case); same != earlier.end()) {
          names.spellings[name] = *same;
        } else if (std::ranges::count_if(earlier, is_free) == 1 && fresh.size() == 1) {
          names.spellings[name] = *std::ranges::find_if(earlier, is_free);
        }
      }
    }
    names = {.spellings = std::move(names.spellings)};
  }
}

void Respelling::respell(JsonValue& object, Part part) const {
  for_each_name(object, part, [&](const std::string& kind, std::string& name) {
    const auto& spellings = kinds_.at(kind).spellings;
    if (const auto earlier = spellings.find(name); earlier != spellings.end()) name = earlier->second;
  });
}

}  // namespace grove
