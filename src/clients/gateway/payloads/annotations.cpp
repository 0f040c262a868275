#include "clients/gateway/payloads/annotations.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>

#include "clients/gateway/payloads/text.h"
#include "model/campus/unit.h"

namespace grove::gateway {
namespace {

struct Word {
  std::string_view letters;
  Role role;
};

// How keys end, without their separators. Times are in order of rank.
constexpr auto words = std::to_array<Word>({
    // clang-format off
    {"lastseen", Role::last_seen}, {"lastreported", Role::last_seen}, {"lastupdated", Role::last_seen},
    {"lastupdate", Role::last_seen}, {"lastseenat", Role::last_seen}, {"lastheard", Role::last_seen},
    {"lastcontact", Role::last_seen},
    {"age", Role::age}, {"ages", Role::age}, {"agesec", Role::age}, {"ageseconds", Role::age},
    {"sourcetimestamp", Role::time}, {"measuredat", Role::time}, {"observedat", Role::time},
    {"sampledat", Role::time}, {"recordedat", Role::time}, {"timestamp", Role::time}, {"time", Role::time},
    {"ts", Role::time}, {"unixtime", Role::time}, {"datetime", Role::time}, {"epoch", Role::time},
    {"timestampms", Role::time}, {"timems", Role::time}, {"tsms", Role::time}, {"epochms", Role::time},
    {"timestamputc", Role::time}, {"timeutc", Role::time}, {"reportedat", Role::time},
    {"updatedat", Role::time}, {"receivedat", Role::time}, {"createdat", Role::time},
    {"timestamps", Role::time}, {"timestampus", Role::time}, {"timestampns", Role::time},
    {"dateobserved", Role::time}, {"dateutc", Role::time}, {"uts", Role::time}, {"publishedat", Role::time},
    {"date", Role::date},
    {"unit", Role::unit}, {"units", Role::unit}, {"uom", Role::unit}, {"unitofmeasurement", Role::unit},
    {"unitofmeasure", Role::unit}, {"engineeringunits", Role::unit}, {"tempscale", Role::unit},
    {"temperaturescale", Role::unit}, {"unitcode", Role::unit}, {"unitname", Role::unit},
    {"unitsymbol", Role::unit},
    {"quality", Role::quality}, {"qual", Role::quality}, {"reliability", Role::quality},
    {"qualitycode", Role::quality}, {"qualityflag", Role::status}, {"qc", Role::status}, {"flag", Role::status},
    {"status", Role::status}, {"statuscode", Role::status}, {"statusflags", Role::status},
    {"q", Role::status}, {"flags", Role::status}, {"state", Role::status}, {"health", Role::status}, {"availability", Role::status},
    {"qualitystring", Role::quality}, {"qualitytext", Role::quality}, {"statustext", Role::status},
    {"statusstring", Role::status}, {"validity", Role::valid}, {"inservice", Role::valid},
    {"questionable", Role::fault}, {"suspect", Role::fault},
    {"fault", Role::fault}, {"faults", Role::fault}, {"faulty", Role::fault}, {"faultcode", Role::fault},
    {"error", Role::fault}, {"errors", Role::fault}, {"err", Role::fault}, {"errorcode", Role::fault},
    {"bad", Role::fault}, {"invalid", Role::fault}, {"failed", Role::fault}, {"failure", Role::fault},
    {"offline", Role::fault}, {"outofservice", Role::fault}, {"isnull", Role::fault},
    {"outofrange", Role::fault}, {"unreliable", Role::fault}, {"uncertain", Role::fault},
    {"unavailable", Role::fault}, {"errormessage", Role::fault}, {"errormsg", Role::fault},
    {"sensorfault", Role::fault}, {"sensorerror", Role::fault},
    {"stale", Role::stale},
    {"valid", Role::valid}, {"ok", Role::valid}, {"good", Role::valid}, {"online", Role::valid},
    {"available", Role::valid}, {"reachable", Role::valid}, {"connected", Role::valid},
    // clang-format on
});

constexpr std::size_t ending_of(char before_last, char last) {
  return (static_cast<std::size_t>(before_last) & 31) * 32 + (static_cast<std::size_t>(last) & 31);
}

// For each two last letters, the words that may end so. Most keys of readings have none or one.
constexpr auto words_by_ending = [] {
  static_assert(words.size() <= 128);
  std::array<std::array<std::uint64_t, 2>, 1024> sets{};
  for (std::size_t number = 0; number < words.size(); ++number) {
    const std::string_view letters = words[number].letters;
    const auto add = [&](char before) {
      sets[ending_of(before, letters.back())][number / 64] |= std::uint64_t{1} << (number % 64);
    };
    if (letters.size() > 1) add(letters[letters.size() - 2]);
    if (letters.size() == 1 || letters == "ages" || letters == "timestamps") add('_');
  }
  return sets;
}();

bool is_separator(char character) {
  return character == '_' || character == '-' || character == ' ' || character == '.' || character == '@';
}

// The part of `key` before the word, if that is its last.
std::optional<std::string_view> before(std::string_view letters, std::string_view key) {
  std::size_t start = key.size();
  for (std::size_t left = letters.size(); left > 0;) {
    if (start == 0) return std::nullopt;
    const char character = key[--start];
    if (!is_separator(character) && absl::ascii_tolower(character) != letters[--left]) return std::nullopt;
  }
  if (start == 0) return "";
  if (is_separator(key[start - 1])) return key.substr(0, start - 1);
  const bool starts_word = absl::ascii_isupper(key[start]) && !absl::ascii_isupper(key[start - 1]);
  return starts_word ? std::optional(key.substr(0, start)) : std::nullopt;
}

// Some subjects single out no reading, as in is_valid and sensor_error.
std::string_view as_subject(std::string_view text) {
  const bool is_general = is_among(
      {"is",     "has",    "in",    "sensor",        "device",    "data",    "reading", "measurement",
       "sample", "source", "point", "unix",          "utc",       "local",   "event",   "opc",
       "code",   "symbol", "name",  "text",          "value",     "seconds", "eng",     "probe",
       "read",   "comm",   "comms", "communication", "connection"},
      text);
  return is_general ? "" : text;
}

// The fields of such an object are about the object around it.
bool is_wrapper(std::string_view key) {
  return is_among({"meta", "metadata", "header", "attributes", "tags"}, key);
}

Annotation read_key(std::string_view key) {
  if (key.ends_with("_str")) key.remove_suffix(4);  // Home Assistant marks text so.
  Annotation best;
  if (key.empty()) return best;
  const auto& candidates = words_by_ending[ending_of(key.size() > 1 ? key[key.size() - 2] : '_', key.back())];
  for (std::size_t half = 0; half < candidates.size(); ++half) {
    for (std::uint64_t set = candidates[half]; set != 0; set &= set - 1) {
      const std::size_t number = half * 64 + std::countr_zero(set);
      const std::optional<std::string_view> subject = before(words[number].letters, key);
      if (!subject || (best.role != Role::none && subject->size() >= best.subject.size())) continue;
      best = {.role = words[number].role, .rank = static_cast<std::uint8_t>(number), .subject = *subject};
    }
  }
  if (!best.subject.empty()) best.subject = as_subject(best.subject);
  return best;
}

// "fahrenheit": true, "is_celsius": false, "scale": "F", and "°F" under any key.
Annotation read_temperature_scale(std::string_view key, std::string_view text) {
  const auto ends_in = [&](std::initializer_list<std::string_view> endings) {
    return std::ranges::any_of(endings, [&](std::string_view word) { return before(word, key).has_value(); });
  };
  Annotation scale{.role = Role::unit, .subject = "temperature"};
  if (const bool is_on = text == "true"; is_on || text == "false") {
    if (ends_in({"fahrenheit", "imperial"})) scale.unit = is_on ? "degF" : "degC";
    if (ends_in({"celsius"}) || is_among({"metric", "is_metric", "ismetric"}, key))
      scale.unit = is_on ? "degC" : "degF";
    return scale.unit.empty() ? Annotation{} : scale;
  }
  const Unit* const unit = ends_in({"scale", "format"}) || text.starts_with("°") || text.starts_with("deg")
                               ? recall<find_unit>(text)
                               : nullptr;
  return unit != nullptr && unit->quantity == "temperature" ? scale : Annotation{};
}

// Keys that are too common to go by without their values: t is mostly a temperature, and unit_power a power.
Annotation read_key_and_text(const Message::Field& field) {
  const std::string_view key = field.key;
  const std::string_view text = field.text;
  if ((key == "u" || key == "eu") && !NumberText::scan(text) && recall<find_unit>(text) != nullptr)
    return {.role = Role::unit};
  if (key.size() <= 2) {
    const bool is_time = (key == "t" || key == "dt" || key == "at") && text.size() >= 10 &&
                         std::ranges::all_of(text.substr(0, 4), absl::ascii_isdigit);
    return is_time ? Annotation{.role = Role::time, .rank = words.size()} : Annotation{};
  }
  for (const auto& [start, role] :
       {Word{"unit_of_", Role::unit}, {"unit_", Role::unit}, {"quality_", Role::quality}}) {
    if (!key.starts_with(start) || text.empty() || absl::ascii_isdigit(text[0])) continue;
    return {.role = role, .subject = key.substr(start.size())};
  }
  return text.empty() || absl::ascii_isdigit(text[0]) ? Annotation{} : read_temperature_scale(key, text);
}

const std::optional<Patterns>& listed_for(Role role, const Mapping& mapping) {
  if (role >= Role::quality) return mapping.quality;
  return role == Role::unit ? mapping.unit : mapping.time;
}

// A mapping's list takes the place of the conventions. A path in it speaks for the whole message, and a
// pattern for the object in which it matches.
Annotation by_mapping(const Message::Field& field, const Annotation& usual, const Mapping& mapping) {
  for (const Role role : {Role::time, Role::unit, Role::quality}) {
    const std::optional<Patterns>& listed = listed_for(role, mapping);
    for (std::size_t rank = 0; listed && rank < listed->size(); ++rank) {
      const std::string& pattern = (*listed)[rank];
      if (!matches(pattern, field.path)) continue;
      const bool is_pattern = pattern.find('*') != std::string::npos;
      const bool is_usual = usual.role != Role::none && &listed_for(usual.role, mapping) == &listed;
      return {.role = is_usual && usual.role != Role::date ? usual.role : role,
              .rank = static_cast<std::uint8_t>(rank),
              .subject = is_usual && is_pattern ? usual.subject : "",
              .scope = is_pattern ? field.object : 0,
              .unit = usual.unit};
    }
  }
  return usual.role == Role::none || listed_for(usual.role, mapping) ? Annotation{} : usual;
}

// "temp" names temperature, temp_c and temp_value, and "air" does not name air_temperature.
bool is_named(std::string_view name, std::string_view subject) {
  if (!starts_like(name, subject)) return false;
  const std::string_view rest = name.substr(subject.size());
  if (rest.empty() || same_but_for_case(rest.substr(is_separator(rest[0]) ? 1 : 0), sole_field)) return true;
  if (rest.size() == 2 && is_separator(rest[0])) return absl::ascii_isalpha(rest[1]);
  return subject.size() >= 4 && std::ranges::all_of(rest, absl::ascii_islower);
}

}  // namespace

Annotation Annotations::by_convention(const Message::Field& field) const {
  Annotation found = read_key(field.key);
  if (found.role == Role::none) found = read_key_and_text(field);
  found.scope = field.object;
  if (field.object == 0) return found;
  const Message::Object& object = message_->objects[field.object];
  const Annotation around = read_key(object.key);
  const bool is_table = around.role == Role::unit || (around.role != Role::none && around.subject.empty());
  if (is_table && found.role == Role::none) {
    found = {.role = around.role, .rank = around.rank, .subject = as_subject(field.key)};
  }
  if (is_table || (found.role != Role::none && is_wrapper(object.key))) found.scope = object.parent;
  return found;
}

bool Annotations::read(const Message& message, const Mapping& mapping) {
  message_ = &message;
  all_.clear();
  const bool is_mapped = mapping.time || mapping.unit || mapping.quality;
  for (const Message::Field& field : message.fields) {
    if (field.key == sole_field && field.object == 0 && !is_mapped) continue;
    Annotation annotation = by_convention(field);
    if (is_mapped) annotation = by_mapping(field, annotation, mapping);
    if (annotation.role == Role::none || matches(mapping.ignore, field.path)) continue;
    annotation.field = &field;
    all_.push_back(annotation);
  }
  if (all_.empty()) return true;
  is_annotation_.assign(message.fields.size(), false);
  for (const Annotation& annotation : all_) is_annotation_[annotation.field - message.fields.data()] = true;
  std::ranges::sort(all_, {},
                    [](const Annotation& one) { return std::tuple(one.scope, one.rank, one.field); });
  for (std::size_t at = max_in_scope; at < all_.size(); ++at) {
    if (all_[at].scope == all_[at - max_in_scope].scope) return false;
  }
  return true;
}

bool Annotations::has(const Message::Field& field) const {
  return !empty() && is_annotation_[&field - message_->fields.data()];
}

std::span<const Annotation> Annotations::of(std::uint32_t object) const {
  return std::ranges::equal_range(all_, object, {}, &Annotation::scope);
}

bool Annotations::names(const Annotation& annotation, const Message::Field& field,
                        std::string_view metric) const {
  const std::string_view subject = annotation.subject;
  if (subject.empty()) return false;
  if (is_named(field.key, subject)) return true;
  if (field.object != annotation.scope) return is_named(message_->objects[field.object].key, subject);
  return field.key == sole_field && is_named(metric, subject);
}

}  // namespace grove::gateway
