#include "gateway/payloads/mapping.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "clients/devices/mqtt/topics.h"
#include "gateway/payloads/ready_mappings.h"
#include "io/deploy/files.h"
#include "io/tabular/time_zone.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

using Kind = JsonValue::Kind;

void require_keys(const JsonValue& object, std::string_view what, const std::vector<std::string_view>& keys) {
  if (object.kind != Kind::object) throw UserError(fmt::format("{} must be a JSON object", what));
  for (const JsonValue& member : object.items) {
    if (std::ranges::count(keys, member.key) > 0 || member.key.starts_with("x-")) continue;
    throw UserError(
        fmt::format("{} has no setting {}, only {}", what, shown(member.key), fmt::join(keys, ", ")));
  }
}

std::optional<std::string> text_of(const JsonValue& object, std::string_view key) {
  const JsonValue* member = object.find(key);
  if (member == nullptr) return std::nullopt;
  if (member->kind != Kind::string) throw UserError(fmt::format("{} must be text", shown(key)));
  return member->text;
}

// One text stands for a list of one.
std::optional<Patterns> list_of(const JsonValue& object, std::string_view key) {
  const JsonValue* member = object.find(key);
  if (member == nullptr) return std::nullopt;
  Patterns list;
  for (const JsonValue& item : member->kind == Kind::array ? member->items : std::span(member, 1)) {
    if (item.text.empty()) throw UserError(fmt::format("{} must be text or a list of texts", shown(key)));
    list.push_back(item.text);
  }
  return list;
}

std::optional<Decimal> number_of(const JsonValue& object, std::string_view key) {
  const JsonValue* member = object.find(key);
  if (member == nullptr) return std::nullopt;
  const std::optional<Decimal> number = parse_decimal(member->text);
  if (!number || number->units == 0) throw UserError(fmt::format("{} must be a number, not 0", shown(key)));
  return number;
}

Mapping::Rule read_rule(const JsonValue& json) {
  require_keys(json, "the field " + shown(json.key), {"unit", "scale", "as"});
  return {json.key, text_of(json, "unit").value_or(""), number_of(json, "scale"),
          text_of(json, "as").value_or("")};
}

Mapping::Will read_will(const JsonValue& json) {
  require_keys(json, "a will", {"topic", "payload", "ends"});
  Mapping::Will will{text_of(json, "topic").value_or(""), list_of(json, "payload").value_or(Patterns{"*"}),
                     text_of(json, "ends").value_or("")};
  if (will.topic.empty()) throw UserError(R"(a will needs a "topic")");
  mqtt::check_filter(will.topic);
  if (!will.ends.empty()) mqtt::check_filter(will.ends);
  for (std::string& payload : will.payloads) absl::AsciiStrToLower(&payload);
  return will;
}

std::span<const JsonValue> one_or_many(const JsonValue& json) {
  return json.kind == Kind::array ? json.items : std::span(&json, 1);
}

Mapping read_mapping(const JsonValue& json) {
  require_keys(json, "a mapping",
               {"topics", "ignore_topics", "measurements", "device", "values", "ignore", "time", "zone",
                "stale_s", "unit", "quality", "good", "modes", "unset_clock", "fields", "wills"});
  Mapping mapping{.topics = list_of(json, "topics").value_or(Patterns{}),
                  .ignore_topics = list_of(json, "ignore_topics").value_or(Patterns{}),
                  .measurements = list_of(json, "measurements").value_or(Patterns{}),
                  .values = list_of(json, "values").value_or(Patterns{}),
                  .ignore = list_of(json, "ignore").value_or(Patterns{}),
                  .time = list_of(json, "time"),
                  .unit = list_of(json, "unit"),
                  .quality = list_of(json, "quality"),
                  .good = list_of(json, "good").value_or(Patterns{}),
                  .modes = list_of(json, "modes").value_or(Patterns{})};
  if (const auto unset_clock = text_of(json, "unset_clock")) {
    if (*unset_clock != "arrival") throw UserError(R"("unset_clock" can only be "arrival")");
    mapping.sends_before_clock_is_set = true;
  }
  for (const std::string& filter : mapping.topics) mqtt::check_filter(filter);
  if (const auto device = text_of(json, "device")) mapping.device.emplace(*device);
  if (const auto zone = text_of(json, "zone")) mapping.zone = *zone;
  if (!find_zone(mapping.zone)) {
    throw UserError(fmt::format(
        "the zone {} is not UTC, an offset like +01:00 or a name like Europe/Brussels", shown(mapping.zone)));
  }
  if (const auto stale = number_of(json, "stale_s")) {
    const double seconds = to_double(*stale);
    if (seconds < 1 || seconds > 1e9) throw UserError("\"stale_s\" must be from 1 to 1000000000");
    mapping.stale_after = static_cast<Micros>(seconds * second);
  }
  if (!mapping.good.empty() && !mapping.quality) throw UserError(R"("good" needs "quality")");
  if (const JsonValue* fields = json.find("fields")) {
    if (fields->kind != Kind::object) throw UserError("\"fields\" must be a JSON object");
    for (const JsonValue& rule : fields->items) mapping.rules.push_back(read_rule(rule));
  }
  if (const JsonValue* wills = json.find("wills")) {
    for (const JsonValue& will : one_or_many(*wills)) mapping.wills.push_back(read_will(will));
  }
  return mapping;
}

}  // namespace

bool matches(std::string_view pattern, std::string_view text) {
  std::size_t star = pattern.find('*');
  if (star == std::string_view::npos) return pattern == text;
  if (!text.starts_with(pattern.substr(0, star))) return false;
  text.remove_prefix(star);
  for (pattern.remove_prefix(star + 1); (star = pattern.find('*')) != std::string_view::npos;) {
    const std::size_t found = text.find(pattern.substr(0, star));
    if (found == std::string_view::npos) return false;
    text.remove_prefix(found + star);
    pattern.remove_prefix(star + 1);
  }
  return text.ends_with(pattern);
}

bool matches(const Patterns& patterns, std::string_view text) {
  return std::ranges::any_of(patterns, [&](std::string_view pattern) { return matches(pattern, text); });
}

std::optional<std::string_view> Mapping::field_name(std::string_view path) const {
  if (values.empty()) return path;
  for (std::size_t dot = 0; (dot = path.find('.', dot + 1)) != std::string_view::npos;) {
    if (matches(values, path.substr(0, dot))) return path.substr(dot + 1);
  }
  return matches(values, path) ? std::optional(sole_field) : std::nullopt;
}

bool Mapping::is_meant_for(std::string_view topic) const {
  return topics.empty() || std::ranges::any_of(topics, [&](const std::string& filter) {
           return mqtt::matches(mqtt::without_share(filter), topic);
         });
}

const Mapping::Rule* Mapping::rule_for(std::string_view field) const {
  const auto rule = std::ranges::find_if(rules, [&](const Rule& one) { return matches(one.pattern, field); });
  return rule == rules.end() ? nullptr : &*rule;
}

std::string Mapping::Will::silenced_by(std::string_view will_topic) const {
  if (ends.empty()) return std::string(will_topic.substr(0, will_topic.rfind('/'))) + "/#";
  std::string filter = ends;
  for (std::string_view pattern = mqtt::without_share(topic); !pattern.empty();) {
    const std::string_view level = mqtt::take_level(will_topic);
    const std::size_t blank = filter.find('+');
    if (mqtt::take_level(pattern) == "+" && blank != std::string::npos) filter.replace(blank, 1, level);
  }
  return filter;
}

bool Mapping::Will::is_death(std::string_view payload) const {
  return matches(payloads, absl::AsciiStrToLower(std::string(payload)));
}

Mappings::Mappings(std::span<const std::string> sources) {
  for (const std::string& source : sources) {
    const auto ready = ready_mappings().find(source);
    if (ready == ready_mappings().end() && !std::filesystem::exists(source)) {
      throw UserError(fmt::format("the mapping {} is neither a file nor one of {}", shown(source),
                                  fmt::join(std::views::keys(ready_mappings()), ", ")));
    }
    try {
      const bool is_ready = ready != ready_mappings().end();
      add(is_ready ? ready->second : read_text_file(source), is_ready);
    } catch (const UserError& error) {
      throw UserError(fmt::format("{}: {}", source, error.what()));
    }
  }
}

void Mappings::add(std::string_view json, bool is_ready) {
  const JsonValue root = parse_json(json);
  for (const JsonValue& one : one_or_many(root)) {
    mappings_.push_back(read_mapping(one));
    mappings_.back().is_ready = is_ready;
    std::ranges::copy(mappings_.back().wills, std::back_inserter(wills_));
    if (guess_ || mappings_.back().topics.empty()) continue;
    guess_ = mappings_.back();
    guess_->is_guess = true;
  }
}

void Mappings::note_subscriptions(const std::vector<std::string>& filters) {
  guesses_own_topics_ = guess_ && std::ranges::none_of(guess_->topics, [&](const std::string& topics) {
                          return std::ranges::any_of(filters, [&](const std::string& filter) {
                            return mqtt::overlap(filter, topics);
                          });
                        });
}

const Mapping& Mappings::for_topic(std::string_view topic) const {
  for (const Mapping& mapping : mappings_) {
    if (mapping.topics.empty() && !mapping.measurements.empty()) continue;
    if (mapping.is_meant_for(topic)) return mapping;
  }
  if (guess_ && (guesses_own_topics_ || !topic.starts_with("grove/"))) return *guess_;
  // There, a temperature_unit is known to be only the display's.
  static const Mapping zigbee2mqtt = read_mapping(
      parse_json(R"({"ignore": ["temperature_unit", "temperature_unit_convert", "temperature_scale"]})"));
  return topic.starts_with("zigbee2mqtt/") ? zigbee2mqtt : conventions_;
}

const Mapping& Mappings::for_line(const Message& line) const {
  for (const Mapping& mapping : mappings_) {
    if (mapping.measurements.empty() ? !mapping.topics.empty()
                                     : !matches(mapping.measurements, line.measurement))
      continue;
    // One for any measurement knows its lines only by the tags that name their device.
    const bool goes_by_tags =
        mapping.device && mapping.measurements.size() == 1 && mapping.measurements[0] == "*";
    if (std::string storage; !goes_by_tags || mapping.device->name(line, storage)) return mapping;
  }
  return conventions_;
}

std::vector<std::string> Mappings::topics() const {
  std::vector<std::string> all;
  for (const Mapping& mapping : mappings_)
    all.insert(all.end(), mapping.topics.begin(), mapping.topics.end());
  return all;
}

}  // namespace grove::gateway
