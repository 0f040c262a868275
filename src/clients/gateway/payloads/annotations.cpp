#include "clients/gateway/payloads/annotations.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>

#include "clients/gateway/payloads/text.h"
#include "model/campus/unit.h"

namespace grove::gateway {
namespace {

constexpr std::uint8_t last_rank = std::numeric_limits<std::uint8_t>::max();

// The fields of such an object are about the object around it.
bool is_wrapper(std::string_view key) {
  return is_among({"meta", "metadata", "header", "attributes", "tags"}, key);
}

Annotation annotation_of(std::string_view key) {
  const Meaning meaning = read_key(key);
  return {.role = meaning.role,
          .rank = meaning.rank,
          .subject = meaning.subject,
          .age_unit_ms = meaning.age_unit_ms};
}

// "fahrenheit": true, "is_celsius": false, "scale": "F", and "°F" under any key.
Annotation read_temperature_scale(std::string_view key, std::string_view text) {
  const auto ends_in = [&](std::initializer_list<std::string_view> endings) {
    return std::ranges::any_of(
        endings, [&](std::string_view word) { return before_last_words(word, key).has_value(); });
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
  if (key.size() > max_key_bytes) return {};
  if ((key == "u" || key == "eu") && !NumberText::scan(text) && recall<find_unit>(text) != nullptr)
    return {.role = Role::unit};
  if (key.size() <= 2) {
    const bool is_time = (key == "t" || key == "dt" || key == "at") && text.size() >= 10 &&
                         std::ranges::all_of(text.substr(0, 4), absl::ascii_isdigit);
    return is_time ? Annotation{.role = Role::time, .rank = last_rank} : Annotation{};
  }
  for (const auto& [start, role] : {std::pair<std::string_view, Role>{"unit_of_", Role::unit},
                                    {"unit_", Role::unit},
                                    {"quality_", Role::quality}}) {
    if (!key.starts_with(start) || text.empty() || absl::ascii_isdigit(text[0])) continue;
    return {.role = role, .subject = key.substr(start.size())};
  }
  return text.empty() || absl::ascii_isdigit(text[0]) ? Annotation{} : read_temperature_scale(key, text);
}

const std::optional<Patterns>& listed_for(Role role, const Mapping& mapping) {
  if (is_status(role)) return mapping.quality;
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
      const bool is_usual = usual.role != Role::none && usual.role != Role::quantity &&
                            &listed_for(usual.role, mapping) == &listed;
      return {.role = is_usual && usual.role != Role::date ? usual.role : role,
              .rank = static_cast<std::uint8_t>(rank),
              .subject = is_usual && is_pattern ? usual.subject : "",
              .scope = is_pattern ? field.object : 0,
              .unit = usual.unit,
              .age_unit_ms = usual.age_unit_ms};
    }
  }
  if (usual.role == Role::quantity) return usual;
  return usual.role == Role::none || listed_for(usual.role, mapping) ? Annotation{} : usual;
}

// Whether the conventions stand in for a guessed mapping's list, of which the message has nothing.
bool falls_back(Role role, const Message& message, const Mapping& mapping) {
  const std::optional<Patterns>& listed = listed_for(role, mapping);
  if (!listed || (is_status(role) && listed->empty())) return false;
  return std::ranges::none_of(message.fields,
                              [&](const Message::Field& field) { return matches(*listed, field.path); });
}

// "temp" names temperature, temp_c and temp_value, and "air" does not name air_temperature.
bool is_named(std::string_view name, std::string_view subject) {
  if (!starts_like(name, subject)) return false;
  const std::string_view rest = name.substr(subject.size());
  if (rest.empty() || same_but_for_case(rest.substr(is_key_separator(rest[0]) ? 1 : 0), sole_field))
    return true;
  if (rest.size() == 2 && is_key_separator(rest[0])) return absl::ascii_isalpha(rest[1]);
  return subject.size() >= 4 && std::ranges::all_of(rest, absl::ascii_islower);
}

}  // namespace

Annotation Annotations::by_convention(const Message::Field& field) const {
  Annotation found = annotation_of(field.key);
  // Such keys are common, and mostly say something else.
  if (found.role == Role::quantity && !(found.subject.empty() && recall<names_any_quantity>(field.text)))
    found = {};
  if (found.role == Role::none) found = read_key_and_text(field);
  found.scope = field.object;
  if (field.object == 0) return found;
  const Message::Object& object = message_->objects[field.object];
  const Annotation around = annotation_of(object.key);
  if (around.role == Role::quantity) return found;
  const bool is_table = around.role == Role::unit || (around.role != Role::none && around.subject.empty());
  if (is_table && found.role == Role::none) {
    found = {.role = around.role,
             .rank = around.rank,
             .subject = as_subject(field.key),
             .age_unit_ms = around.age_unit_ms};
  }
  if (is_table || (found.role != Role::none && is_wrapper(object.key))) found.scope = object.parent;
  return found;
}

bool Annotations::read(const Message& message, const Mapping& mapping) {
  message_ = &message;
  all_.clear();
  number_counts_.clear();
  has_link_quality_.reset();
  const bool is_mapped = mapping.time || mapping.unit || mapping.quality;
  const bool is_in_doubt = mapping.is_guess && !(mapping.is_for_zigbee2mqtt() && has_link_quality());
  const bool has_usual_time = is_in_doubt && falls_back(Role::time, message, mapping);
  const bool has_usual_unit = is_in_doubt && falls_back(Role::unit, message, mapping);
  const bool has_usual_quality = is_in_doubt && falls_back(Role::quality, message, mapping);
  const auto stays = [&](Role role) {
    return role != Role::none && (is_status(role)      ? has_usual_quality
                                  : role == Role::unit ? has_usual_unit
                                                       : has_usual_time);
  };
  for (const Message::Field& field : message.fields) {
    if (field.key == sole_field && field.object == 0 && !is_mapped) continue;
    Annotation annotation = by_convention(field);
    if (is_mapped) {
      const Annotation mapped = by_mapping(field, annotation, mapping);
      if (mapped.role != Role::none || !stays(annotation.role)) annotation = mapped;
    }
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

bool Annotations::is_mere_number(const Message::Field& field) const {
  const auto means_nothing = [&](std::string_view number) {
    return read_key_and_text({.key = field.key, .text = number}).role == Role::none;
  };
  return !has(field) && means_nothing("-1") && means_nothing("1700000000");
}

bool Annotations::has_time() const {
  return std::ranges::any_of(all_, [](const Annotation& one) { return one.role <= Role::date; });
}

bool Annotations::has_link_quality() const {
  if (!has_link_quality_)
    has_link_quality_ = std::ranges::count(message_->fields, "linkquality", &Message::Field::path) > 0;
  return *has_link_quality_;
}

bool Annotations::has_other_number(const Message::Field& field) const {
  const auto is_number = [&](const Message::Field& one) {
    return !one.is_tag && !has(one) && NumberText::scan(one.text);
  };
  if (number_counts_.empty()) {
    number_counts_.resize(message_->objects.size());
    for (const Message::Field& one : message_->fields) number_counts_[one.object] += is_number(one) ? 1 : 0;
  }
  return number_counts_[field.object] > (is_number(field) ? 1 : 0);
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
