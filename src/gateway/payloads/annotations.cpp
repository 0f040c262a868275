#include "gateway/payloads/annotations.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "gateway/payloads/text.h"
#include "model/campus/unit.h"
#include "model/readings/stated_factor.h"

namespace grove::gateway {
namespace {

using Basis = Annotation::Basis;

constexpr std::uint8_t last_rank = std::numeric_limits<std::uint8_t>::max();

// The fields of such an object are about the object around it, whatever else it holds.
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

// Of the same object. The search is short, since each field of a long line may ask.
bool has_neighbour(const Message& message, const Message::Field& field, const auto& fits) {
  constexpr std::size_t reach = 32;
  const std::size_t at = &field - message.fields.data();
  const std::span rest = std::span(message.fields).subspan(at - std::min(at, reach));
  return std::ranges::any_of(rest.first(std::min(rest.size(), 2 * reach)), [&](const Message::Field& other) {
    return other.object == field.object && &other != &field && fits(other);
  });
}

// "fahrenheit": true, "is_celsius": false and "scale": "F".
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
  const Unit* const unit = ends_in({"scale", "format"}) ? recall<find_unit>(text) : nullptr;
  return unit != nullptr && unit->quantity == "temperature" ? scale : Annotation{};
}

// Ids differ from one message to the next, so each would be searched anew. Of AHU01_kW, this is _kW.
std::string_view without_id(std::string_view text) {
  const std::size_t last_digit = text.find_last_of("0123456789");
  if (std::ranges::count_if(text, absl::ascii_isdigit) < 2 || text.find_first_of(" (,;") != text.npos)
    return text;
  const std::string_view rest = text.substr(last_digit + 1);
  const bool is_rating = is_key_separator(text[text.find_last_not_of("0123456789", last_digit)]);
  return !rest.empty() && is_key_separator(rest[0]) && !is_rating ? rest : "";
}

// Text under any key: "kW", "Zone temperature (°F)", or the last of [68, "F"] and [0, "bad"].
Annotation read_text(const Message::Field& field) {
  const std::string_view text = without_id(field.text);
  if (text.empty()) return {};
  if (field.position.count > 0) {
    if (recall<find_unit>(field.text) != nullptr) return {.role = Role::unit, .basis = Basis::text};
    if (refusal_for(quality_of(text, Role::state)) || refusal_for(recall<quality_of_remark>(text)))
      return {.role = Role::state, .basis = Basis::text};
  }
  const Unit* const unit = recall<sure_unit_in>(text);
  if (unit == nullptr) return {};
  // A short word in one case, such as GAL, may be a name.
  const bool is_plain = text.size() > 4 || !(std::ranges::all_of(text, absl::ascii_isupper) ||
                                             std::ranges::all_of(text, absl::ascii_islower));
  if (is_plain && text == field.text && unit == recall<find_unit>(text))
    return {.role = Role::unit, .basis = Basis::text};
  return {.role = Role::unit, .unit = NamedUnit{unit}.spelling(), .basis = Basis::phrase};
}

// What names a sensor is read as its name.
bool is_other_text(const Message::Field& field, const Message& message) {
  const std::string_view text = field.text;
  return !text.empty() && !absl::ascii_isdigit(text[0]) && text[0] != '-' && text.size() <= max_key_bytes &&
         text != message.device && text.data() != message.objects[field.object].name.data();
}

// A word in a list is about the numbers in it. In a list such as "tags", it is about the values beside it.
Bearing bearing_of_element(const Annotation& word, const Message::Field& field) {
  const auto list_of = [](const Message::Field& one) { return one.path.substr(0, one.path.rfind('.') + 1); };
  if (field.position.count > 0)
    return list_of(field) == list_of(*word.field) ? Bearing::shared : Bearing::none;
  if (word.role == Role::unit)
    return recall<sure_unit_in>(word.text()) != nullptr ? Bearing::possible : Bearing::none;
  const std::string_view key = word.field->key;
  const bool is_remark = refusal_for(recall<quality_of_remark>(word.text())).has_value();
  const bool is_flaw = without_general_words(key).empty()
                           ? is_remark || word.text().find_first_of(" :=") == key.npos
                           : is_remark && !recall<is_label_key>(key) && !recall<names_any_quantity>(key);
  return is_flaw ? Bearing::shared : Bearing::none;
}

bool is_value_of_object(const Message::Field& field, const Message& message) {
  return is_value_key(field.key) || field.key == "v" || field.key == message.objects[field.object].name;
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
                            !is_factor(usual.role) && &listed_for(usual.role, mapping) == &listed;
      return {.role = is_usual && usual.role != Role::date ? usual.role : role,
              .rank = static_cast<std::uint8_t>(rank),
              .subject = is_usual && is_pattern ? usual.subject : "",
              .scope = is_pattern ? field.object : 0,
              .unit = usual.basis == Basis::key ? usual.unit : "",
              .age_unit_ms = usual.age_unit_ms};
    }
  }
  if (usual.role == Role::quantity || is_factor(usual.role)) return usual;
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
  if (field.key.size() == 1) {
    // The value of a named item goes by that name.
    const std::string_view item = message_->objects[field.object].name;
    const Role role = role_of_letter(field.key, [&](std::string_view wanted) {
      return has_neighbour(*message_, field, [&](const Message::Field& other) {
        return same_but_for_case(!item.empty() && other.key == item ? sole_field : other.key, wanted);
      });
    });
    // With a number, u is a voltage. So is a lone q some reading, and is logged if it is no sensor's.
    const bool is_number = NumberText::scan(field.text).has_value();
    if (role != Role::none && !(role == Role::unit && is_number)) found.role = role;
    if (found.role == Role::state && is_number && quality_of(field.text, found.role) == Quality::good)
      found = {};
  }
  if (found.role == Role::none) {
    found.role = role_in_other_language(field.key);
    if (found.role == Role::status) found.role = Role::state;
  }
  // Such keys are common, and mostly say something else.
  if (found.role == Role::quantity && !(found.subject.empty() && recall<names_any_quantity>(field.text)))
    found = {};
  if (found.role == Role::none) found = read_key_and_text(field);
  found.scope = field.object;
  if (field.object == 0) return found;
  const Message::Object& object = message_->objects[field.object];
  const Annotation around = annotation_of(object.key);
  if (around.role == Role::quantity) return found;
  if (object.position.count > 0 && (found.role == Role::unit || is_status(found.role))) return found;
  if (around.role == Role::unit && field.text.data() == object.name.data()) return {};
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

// Also in a table such as "scale": {"power": 0.1}.
Annotation Annotations::as_factor(const Message::Field& field, const Mapping& mapping,
                                  const SensorTable& table) {
  if (mapping.is_certain() && !mapping.has_users_fields()) return {};
  const Message::Object& object = message_->objects[field.object];
  const Meaning own = read_factor_key(field.key);
  const bool is_in_table = own.role == Role::none;
  const Role role = is_in_table ? read_factor_key(object.key).role : own.role;
  if (role == Role::none || !NumberText::scan(field.text) || is_reading(field, mapping, table)) return {};
  if (may_be_power_factor(field.key, field.text)) {
    const bool is_plain = is_plain_factor(field.text);
    std::optional<bool>& is_of_meter = is_of_meter_.at(is_plain ? 1 : 0);
    if (!is_of_meter)
      is_of_meter =
          are_keys_of_a_meter(message_->fields | std::views::transform(&Message::Field::key), is_plain);
    if (*is_of_meter) return {};
  }
  return {.role = role,
          .subject = is_in_table ? as_subject(field.key) : own.subject,
          .scope = is_in_table ? object.parent : field.object};
}

bool Annotations::is_reading(const Message::Field& field, const Mapping& mapping, const SensorTable& table) {
  const std::optional<std::string_view> name = field.is_tag ? std::nullopt : mapping.field_name(field.path);
  const Mapping::Rule* const rule = name ? mapping.rule_for(*name) : nullptr;
  if (!device_) device_ = table.find_name(message_->device);
  std::string storage;
  return name && table.match(*device_, message_->device,
                             rule != nullptr && !rule->as.empty() ? rule->as : *name, storage);
}

Annotation Annotations::by_text(const Message::Field& field, const Mapping& mapping,
                                const SensorTable& table) {
  if (field.position.count > 0 || without_id(field.text) != field.text) return read_text(field);
  // As in [{"a": 68}, {"a": "F"}].
  if (field.object != 0 && recall<find_unit>(field.text) != nullptr && is_key_of_number(field.key))
    return {.role = Role::unit, .subject = field.key};
  // In place of a value, a bad word is about that one alone.
  if (!refusal_for(recall<quality_of_remark>(field.text)) || recall<is_label_key>(field.key) ||
      (as_subject(field.key).empty() && same_but_for_case(field.text, "bad")) ||
      !mapping.field_name(field.path) || is_value_of_object(field, *message_) ||
      is_reading(field, mapping, table))
    return read_text(field);
  return {.role = Role::state,
          .subject = recall<names_any_quantity>(field.key) ? field.key : "",
          .basis = Basis::text};
}

bool Annotations::is_key_of_number(std::string_view key) {
  if (!keys_of_numbers_) {
    keys_of_numbers_.emplace();
    for (const Message::Field& field : message_->fields) {
      if (!field.is_tag && NumberText::scan(field.text)) keys_of_numbers_->push_back(field.key);
    }
    std::ranges::sort(*keys_of_numbers_);
  }
  return std::ranges::binary_search(*keys_of_numbers_, key);
}

// In an object that is named after something else, the same number is chance.
bool Annotations::repeats_a_reading(const Message::Field& field) const {
  const std::optional<Decimal> number = parse_decimal(field.text);
  if (!number) return false;
  const auto equal =
      std::ranges::equal_range(readings_, to_double(*number), {}, [](const auto& one) { return one.first; });
  if (equal.empty()) return false;
  const auto has_key = [&](std::string_view key) {
    return std::ranges::binary_search(equal, std::pair(equal[0].first, key));
  };
  const Message::Object& object = message_->objects[field.object];
  const bool is_general = object.position.count == 0 && without_general_words(object.key).empty();
  if (!is_value_of_object(field, *message_)) return is_general && has_key(field.key);
  return is_general || has_key(object.key);
}

void Annotations::find_contents(const Mapping& mapping, const SensorTable& table) {
  const std::vector<Message::Object>& objects = message_->objects;
  contents_.assign(objects.size(), Contents::words);
  readings_.clear();
  for (const Message::Field& field : message_->fields) {
    if (is_unit(field) || !is_reading(field, mapping, table)) continue;
    contents_[field.object] = Contents::values;
    if (const std::optional<Decimal> number = parse_decimal(field.text))
      readings_.emplace_back(to_double(*number), field.key);
  }
  std::ranges::sort(readings_);
  for (const Message::Field& field : message_->fields) {
    Contents& contents = contents_[field.object];
    if (field.object == 0 || field.is_tag || contents == Contents::values || has(field) ||
        repeats_a_reading(field))
      continue;
    if (is_value_of_object(field, *message_)) {
      contents = Contents::values;
    } else if (NumberText::scan(field.text)) {
      contents = std::max(contents,
                          recall<names_any_quantity>(field.key) ? Contents::quantities : Contents::numbers);
    }
  }
  for (std::size_t object = objects.size(); --object > 0;) {
    if (contents_[object] == Contents::values) contents_[objects[object].parent] = Contents::values;
  }
  find_elements_without_value();
}

// One that has a key in common with the elements that have values is one of them, and says nothing of them.
void Annotations::find_elements_without_value() {
  const std::vector<Message::Object>& objects = message_->objects;
  const auto is_in_element = [&](const Message::Field& field, bool with_values) {
    return objects[field.object].position.count > 0 &&
           (contents_[field.object] == Contents::values) == with_values;
  };
  if (std::ranges::none_of(message_->fields, [&](const auto& field) { return is_in_element(field, false); }))
    return;
  using ListAndKey = std::pair<const void*, std::string_view>;
  const auto place_of = [&](const Message::Field& field) {
    return ListAndKey(objects[field.object].key.data(), field.key);
  };
  absl::flat_hash_set<ListAndKey> usual;
  for (const Message::Field& field : message_->fields) {
    if (is_in_element(field, true)) usual.insert(place_of(field));
  }
  for (const Message::Field& field : message_->fields) {
    if (is_in_element(field, false) && usual.contains(place_of(field)) &&
        !(is_unit(field) && is_key_of_number(field.key)) &&
        read_key(objects[field.object].name).role == Role::none)
      contents_[field.object] = Contents::values;
  }
}

// An object with no value of its own describes the one around it, and its key is like a word before the
// field's.
void Annotations::lift(Annotation& annotation) const {
  const Message::Field& field = *annotation.field;
  if (!annotation.subject.empty() && annotation.scope == field.object &&
      has_neighbour(*message_, field, [&](const Message::Field& other) {
        return is_named(other.key, annotation.subject) && !is_unit(other) && !repeats_a_reading(other);
      }))
    return;
  while (annotation.scope != 0 && contents_[annotation.scope] != Contents::values) {
    const Message::Object& object = message_->objects[annotation.scope];
    const std::string_view key = object.name.empty()        ? object.key
                                 : object.name == field.key ? ""
                                                            : object.name;
    // Hue and deCONZ keep `reachable` among the settings.
    const bool is_general =
        without_general_words(key).empty() || (key == "config" && annotation.role == Role::valid);
    const bool has_quantities = contents_[annotation.scope] == Contents::quantities;
    if (has_quantities && !is_general && annotation.subject.empty()) return;
    annotation.is_vague |=
        (has_quantities && annotation.role == Role::unit) || (!is_general && !annotation.subject.empty());
    if (!is_general && annotation.subject.empty()) {
      annotation.subject = key;
      annotation.is_alone = contents_[annotation.scope] == Contents::words && object.position.count == 0;
    }
    annotation.is_alone &= !recall<has_own_status>(key);
    if (annotation.position.count == 0) annotation.position = object.position;
    annotation.may_be_mode = true;
    annotation.scope = object.parent;
  }
}

bool Annotations::read(const Message& message, const Mapping& mapping, const SensorTable& table) {
  message_ = &message;
  all_.clear();
  number_counts_.clear();
  contents_.clear();
  has_link_quality_.reset();
  keys_of_numbers_.reset();
  device_.reset();
  is_of_meter_ = {};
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
    Annotation annotation = as_factor(field, mapping, table);
    if (annotation.role == Role::none) annotation = by_convention(field);
    if (annotation.role == Role::none && is_other_text(field, message)) {
      annotation = by_text(field, mapping, table);
      annotation.scope = field.object;
    }
    if (is_mapped) {
      const Annotation mapped = by_mapping(field, annotation, mapping);
      if (mapped.role != Role::none || !stays(annotation.role)) annotation = mapped;
    }
    if (annotation.role == Role::none || matches(mapping.ignore, field.path)) continue;
    annotation.field = &field;
    annotation.position = field.position;
    annotation.may_be_mode |= matches(mapping.modes, field.path);
    all_.push_back(annotation);
  }
  unit_count_ = std::ranges::count(all_, Role::unit, &Annotation::role);
  if (all_.empty()) return true;
  is_annotation_.assign(message.fields.size(), false);
  for (const Annotation& annotation : all_) is_annotation_[annotation.field - message.fields.data()] = true;
  for (Annotation& annotation : all_) {
    if (annotation.scope == 0 || annotation.role < Role::unit || annotation.role == Role::quantity) continue;
    if (contents_.empty()) find_contents(mapping, table);
    lift(annotation);
  }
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

bool Annotations::is_unit(const Message::Field& field) const {
  return has(field) && !NumberText::scan(field.text) && recall<find_unit>(without_id(field.text)) != nullptr;
}

bool Annotations::is_mere_number(const Message::Field& field) const {
  const auto means_nothing = [&](std::string_view number) {
    return read_key_and_text({.key = field.key, .text = number}).role == Role::none;
  };
  return !has(field) && field.key != "q" && means_nothing("-1") && means_nothing("1700000000");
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

// The field itself, or an object between it and the annotation.
bool Annotations::names(std::string_view subject, const Annotation& annotation,
                        const Message::Field& field) const {
  for (std::uint32_t object = field.object; object != annotation.scope;
       object = message_->objects[object].parent) {
    if (is_named(message_->objects[object].key, subject)) return true;
  }
  return is_named(field.key, subject);
}

bool Annotations::names_a_field(const Annotation& annotation) const {
  if (!annotation.names_a_field) {
    annotation.names_a_field = std::ranges::any_of(message_->fields, [&](const Message::Field& field) {
      if (field.is_tag || has(field)) return false;
      return is_named(field.key, annotation.subject) ||
             (is_value_key(field.key) && is_named(message_->objects[field.object].key, annotation.subject));
    });
  }
  return *annotation.names_a_field;
}

Bearing Annotations::bearing_by_subject(const Annotation& annotation, const Message::Field& field,
                                        const MetricReader& metric) const {
  const std::string_view subject = annotation.subject;
  if (subject.empty()) return Bearing::shared;
  if (names(subject, annotation, field)) return Bearing::own;
  const bool names_metric =
      field.key == sole_field && field.object == annotation.scope && is_named(metric.name(), subject);
  if (annotation.role < Role::unit) return names_metric ? Bearing::own : Bearing::none;
  const std::string_view core = without_general_words(subject);
  const bool is_its_quantity =
      recall<names_any_quantity>(core) && names_quantity_of(core, metric.name(), metric.unit());
  if (names_a_field(annotation)) {
    // A device has one unit for a quantity: TempUnit reaches a dew point.
    if (annotation.role != Role::unit || !is_its_quantity) return Bearing::none;
    return is_quantity(core) ? Bearing::quantity : Bearing::possible;
  }
  if (names_metric || (!core.empty() && names(core, annotation, field))) return Bearing::own;
  if (core.empty() || same_but_for_case(subject, message_->device)) return Bearing::shared;
  if (is_its_quantity && (annotation.role == Role::unit || is_quantity(core))) return Bearing::quantity;
  // In {"a": {"value": 1}, "b": {"quality": "bad"}}, b is another point.
  const Message::Object& home = message_->objects[field.object];
  const bool may_be_point = annotation.role != Role::unit || is_value_key(field.key) || !home.name.empty();
  const bool is_apart = may_be_point && field.object != annotation.scope &&
                        (!home.name.empty() || !without_general_words(home.key).empty());
  return is_apart || (!is_its_quantity && is_quantity(core)) ? Bearing::none : Bearing::possible;
}

Bearing Annotations::bearing(const Annotation& annotation, const Message::Field& field,
                             const MetricReader& metric) const {
  if (annotation.field == &field) return Bearing::none;
  if (annotation.basis == Basis::text && annotation.field->position.count > 0)
    return bearing_of_element(annotation, field);
  // Lists of one length go together element by element.
  const bool is_parallel = field.position.count > 1 && field.position.count == annotation.position.count;
  if (is_parallel && field.position.index != annotation.position.index) return Bearing::none;
  const Bearing found = bearing_by_subject(annotation, field, metric);
  if (is_parallel && found != Bearing::none) return Bearing::own;
  return annotation.is_vague ? std::min(found, Bearing::possible) : found;
}

}  // namespace grove::gateway
