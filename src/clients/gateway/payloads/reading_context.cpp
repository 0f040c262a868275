#include "clients/gateway/payloads/reading_context.h"

#include <fmt/format.h>

#include "clients/gateway/payloads/text.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

using Scope = std::span<const Annotation>;

bool is_named_by(const Annotation& annotation, const ReadingContext& reading) {
  const bool is_named = reading.annotations.names(annotation, reading.field, reading.match.metric->name());
  annotation.is_used |= is_named;
  return is_named;
}

bool is_about(const Annotation& annotation, const ReadingContext& reading) {
  return annotation.field != &reading.field &&
         (annotation.subject.empty() || is_named_by(annotation, reading));
}

std::string quoted(const Annotation& annotation) {
  return fmt::format("{} is {}", shown(annotation.field->path), shown(annotation.field->text));
}

// Time

// Ten digits are a Unix time.
bool is_date_alone(const Annotation& annotation) {
  const std::string_view text = annotation.text();
  if (annotation.role != Role::date || text.find(':') != std::string_view::npos) return false;
  return text.size() < 10 || !NumberText::scan(text);
}

DeviceTime read_time(const Annotation& annotation, Scope scope, const Mapping& mapping, Micros arrival) {
  const std::string_view text = annotation.field->text;
  // A device that knows that it has no clock says nothing, or 0.
  if (text.empty() || text == "0") return {};
  if (is_date_alone(annotation)) return {};
  static const std::string utc = "UTC";
  const std::string_view key = annotation.field->key;
  const bool is_in_utc =
      starts_like(key, utc) || (key.size() > 3 && starts_like(key.substr(key.size() - 3), utc));
  const std::string& zone = is_in_utc ? utc : mapping.zone;
  if (!is_time_of_day(text)) return time_of_text(text, zone, arrival);
  const auto date = std::ranges::find_if(scope, [&](const Annotation& other) {
    return other.role == Role::date && other.subject == annotation.subject;
  });
  if (date == scope.end()) return {};
  return time_of_text(fmt::format("{} {}", date->text(), text), zone, arrival);
}

struct StatedTime {
  const Annotation* annotation = nullptr;
  DeviceTime time;
};

// The nearest that can be read, and otherwise the nearest that cannot.
StatedTime stated_time(const ReadingContext& reading, Micros arrival) {
  StatedTime found;
  reading.annotations.visit_scopes(reading.field, [&](Scope scope) {
    for (const bool is_general : {false, true}) {
      for (const Annotation& annotation : scope) {
        const bool is_time = annotation.role <= Role::date && annotation.role != Role::age;
        if (!is_time || annotation.subject.empty() != is_general || !is_about(annotation, reading)) continue;
        if (!annotation.time) annotation.time = read_time(annotation, scope, reading.mapping, arrival);
        const bool is_first_problem =
            is_general && found.annotation == nullptr && !annotation.time->problem.empty();
        if (annotation.time->unix_time || is_first_problem) found = {&annotation, *annotation.time};
        if (found.time.unix_time) return true;
      }
    }
    return false;
  });
  return found;
}

// Quantity

// As in "humidity,sensor=hall value=45". A measurement that the sensor's name has is only that name.
bool measures_another_quantity(const ReadingContext& reading) {
  const std::string_view measurement = reading.message.measurement;
  const std::string_view device = reading.message.device;
  const MetricReader& metric = *reading.match.metric;
  if (measurement.empty() || (reading.mapping.unit && reading.mapping.unit->empty()) ||
      !is_name_of_another_quantity(measurement, metric.name(), metric.unit()))
    return false;
  if (device.find(measurement) != device.npos || measurement.substr(measurement.find('.') + 1) == device)
    return false;
  // A tag such as type=voltage knows better.
  return std::ranges::none_of(reading.annotations.all(), [](const Annotation& one) {
    return one.role == Role::quantity && names_any_quantity(one.text());
  });
}

// Quality

Quality judge(const Annotation& annotation, const ReadingContext& reading) {
  const Message::Field& field = *annotation.field;
  const std::vector<std::string>& good = reading.mapping.good;
  if (!good.empty()) return std::ranges::count(good, field.text) > 0 ? Quality::good : Quality::bad;
  // BACnet's flags are in alarm, fault, overridden and out of service.
  if (annotation.role == Role::flags && starts_like(field.key, "status") &&
      (field.path.ends_with(".0") || field.path.ends_with(".2")))
    return Quality::good;
  if (field.key == "q" && field.text == "false") return Quality::bad;
  const Quality quality = quality_of(field.text, annotation.role);
  if (quality != Quality::unclear || annotation.role == Role::quality) return quality;
  // A pump's status that the campus has as a sensor is a reading, and says nothing of the others.
  std::string storage;
  const std::optional<std::string_view> name = reading.mapping.field_name(field.path);
  return name && reading.table.match(nullptr, reading.message.device, *name, storage) ? Quality::good
                                                                                      : quality;
}

// Unit

bool is_only_reading(const ReadingContext& reading) {
  return reading.field.key == sole_field || !reading.annotations.has_other_number(reading.field);
}

// As in "unit": "AHU-1". No unit is a word with a number after it.
bool names_equipment(const Annotation& annotation) {
  const std::string_view text = annotation.text();
  const std::string_view word = text.substr(0, text.find_first_of("0123456789-_ "));
  return same_but_for_case(annotation.field->key, "unit") && word.size() >= 3 &&
         std::ranges::all_of(word, absl::ascii_isalpha) && absl::ascii_isdigit(text.back()) &&
         text.find('/') == text.npos;
}

std::string_view unit_of(const Annotation& annotation) {
  return annotation.unit.empty() ? annotation.text() : annotation.unit;
}

// A unit that readings of several kinds share is for those that it fits.
bool is_shared_with(const Annotation& annotation, const ReadingContext& reading) {
  const std::string_view text = unit_of(annotation);
  const Unit* const unit = recall<find_unit>(text);
  if (reading.match.metric->converts_from(unit)) {
    return annotation.subject.empty() || recall<names_a_quantity>(annotation.subject);
  }
  if (!annotation.subject.empty()) return false;
  if (same_but_for_case(text, "metric")) return false;
  if (unit == nullptr) return !names_equipment(annotation);
  return annotation.scope == reading.field.object && is_only_reading(reading);
}

const Annotation* annotated_unit(const ReadingContext& reading) {
  const Annotation* unit = nullptr;
  reading.annotations.visit_scopes(reading.field, [&](Scope scope) {
    for (const Annotation& annotation : scope) {
      const std::string_view text = annotation.field->text;
      if (annotation.role != Role::unit || annotation.field == &reading.field || text.empty()) continue;
      if (is_named_by(annotation, reading)) {
        unit = &annotation;
        break;
      }
      if (unit == nullptr && is_shared_with(annotation, reading)) unit = &annotation;
    }
    return unit != nullptr;
  });
  if (unit != nullptr) unit->is_used = true;
  return unit;
}

// Zigbee2MQTT passes on this setting of a device's display, and its values stay in Celsius.
bool may_be_for_display(const Annotation& unit, const ReadingContext& reading) {
  const std::optional<Patterns>& listed = reading.mapping.unit;
  if (listed && matches(*listed, unit.field->path)) return false;
  const bool is_setting = unit.field->path == "temperature_unit" || unit.field->path == "temperature_scale";
  if (unit.field->text == "fahrenheit") return is_setting || reading.annotations.has_link_quality();
  return is_setting && unit.field->text.ends_with('F') &&
         (reading.annotations.has_link_quality() || reading.mapping.is_for_zigbee2mqtt());
}

struct StatedUnit {
  std::string_view spelling;
  std::string_view doubt;  // Why it may not be the value's.
  std::string_view rival;  // Another unit that the value has as good a claim to.
};

// As in {"temp_c": 21, "temp_f": 70, "unit": "C"}.
bool is_in_name_of_other(const Unit* unit, const ReadingContext& reading) {
  return std::ranges::any_of(reading.message.fields, [&](const Message::Field& other) {
    if (&other == &reading.field || other.object != reading.field.object) return false;
    const NamedUnit named = unit_for(unit, recall<units_in_name>(other.key));
    return named.unit == unit && named.is_sure();
  });
}

// For a value whose name gives it the unit `spelling`. A letter on its own may be only that of a phase.
StatedUnit checked_against_fields(std::string_view spelling, bool is_letter, const ReadingContext& reading) {
  const Annotation* const field = reading.annotations.empty() ? nullptr : annotated_unit(reading);
  if (field == nullptr || may_be_for_display(*field, reading)) return {spelling};
  const Unit* const stated = recall<find_unit>(unit_of(*field));
  if (stated == nullptr || stated == recall<find_unit>(spelling)) return {spelling};
  const bool is_its_own =
      is_named_by(*field, reading) || (field->scope == reading.field.object && is_only_reading(reading));
  const std::string_view key = reading.field.key;
  if (key == "tC" || key == "tF") return {spelling};  // Shelly's, whose `units` are those of the display.
  if (is_its_own && is_letter && key.size() > 2 && key[key.size() - 2] == ' ') return {unit_of(*field)};
  if (!is_its_own && is_in_name_of_other(stated, reading)) return {spelling};
  return {.spelling = spelling, .rival = unit_of(*field)};
}

// The surest statement wins: the name or another field, the line's measurement, and last the mapping.
StatedUnit stated_unit(const ReadingContext& reading, std::string_view mapped) {
  const MetricReader& metric = *reading.match.metric;
  // A declared unit leaves nothing to infer from names or from a mapping, which serves many devices.
  if (const Calibration* const declared = reading.match.calibration;
      declared != nullptr && !declared->unit.empty()) {
    const Annotation* const unit = reading.annotations.empty() ? nullptr : annotated_unit(reading);
    return {unit != nullptr && !may_be_for_display(*unit, reading) ? unit_of(*unit) : ""};
  }
  NamedUnit named =
      reading.match.is_by_field ? reading.match.unit_in_name : as_name_of_device(reading.match.unit_in_name);
  if (named.is_sure()) {
    return checked_against_fields(mapped.empty() ? named.spelling() : mapped,
                                  named.certainty == NamedUnit::Certainty::letter, reading);
  }
  if (const Annotation* unit = reading.annotations.empty() ? nullptr : annotated_unit(reading)) {
    return {
        unit_of(*unit),
        may_be_for_display(*unit, reading)
            ? R"(may be only its display's; use --mapping zigbee2mqtt, or name its key as a mapping's "unit")"
            : ""};
  }
  if (!reading.units_of_measurement.empty()) {
    const NamedUnit measured = unit_for(metric.unit(), reading.units_of_measurement);
    if (measured.unit != nullptr && (reading.field.key == sole_field || metric.converts_from(measured.unit)))
      named = measured;
  }
  if (named.is_sure()) return {named.spelling()};
  if (named.unit == nullptr || !mapped.empty()) return {mapped};
  return {
      named.spelling(),
      R"(may be what its name says; give the sensor its "unit" in the campus file, or the field in a mapping)"};
}

}  // namespace

std::optional<Objection> ReadingContext::find_time(Micros arrival, Micros& time,
                                                   bool& zone_is_assumed) const {
  if (!message.time.problem.empty()) {
    return Objection{Verdict::bad_time, fmt::format("its time {}", message.time.problem)};
  }
  const Micros sent = time = message.time.unix_time.value_or(arrival);
  zone_is_assumed = message.time.zone_is_assumed;
  if (annotations.empty()) return std::nullopt;

  const auto [source, stated] = stated_time(*this, arrival);
  if (stated.unix_time) {
    // A line's timestamp is more precise than a field's, which then only tells whether the value is old.
    const bool tells_age = source->role == Role::last_seen || message.time.unix_time;
    if (tells_age && *stated.unix_time < sent - mapping.stale_after)
      return Objection{Verdict::stale, quoted(*source)};
    if (source->role == Role::last_seen || !message.time.unix_time) {
      time = *stated.unix_time;
      zone_is_assumed = stated.zone_is_assumed;
    }
  } else if (source != nullptr && !message.time.unix_time) {
    return Objection{Verdict::bad_time, fmt::format("{}, which {}", quoted(*source), stated.problem)};
  }

  std::optional<Objection> objection;
  annotations.visit_scopes(field, [&](Scope scope) {
    const auto old_date = std::ranges::find_if(scope, [&](const Annotation& one) {
      return is_date_alone(one) && is_about(one, *this) &&
             is_older_than(one.text(), mapping.stale_after, sent);
    });
    if (old_date != scope.end() && !stated.unix_time) {
      objection = {Verdict::stale, quoted(*old_date)};
      return true;
    }
    const auto age = std::ranges::find_if(
        scope, [&](const Annotation& one) { return one.role == Role::age && is_about(one, *this); });
    if (age == scope.end() || age->text().empty()) return false;
    const std::optional<double> stated_age = age_of(age->text(), age->age_unit_ms * millisecond);
    if (!stated_age) {
      objection = {Verdict::bad_time, quoted(*age) + ", which is no age"};
      return true;
    }
    const double micros = *stated_age;
    if (micros < 0) return false;
    if (micros > static_cast<double>(mapping.stale_after)) {
      objection = {Verdict::stale, quoted(*age)};
    } else if (!stated.unix_time) {
      time -= static_cast<Micros>(micros);
    }
    return true;
  });
  return objection;
}

std::optional<Micros> ReadingContext::time_in_fields(Micros arrival) const {
  return annotations.empty() ? std::nullopt : stated_time(*this, arrival).time.unix_time;
}

bool ReadingContext::has_own_time(Micros arrival) const {
  return message.time.unix_time || time_in_fields(arrival);
}

std::optional<Micros> time_of_message(const Annotations& annotations, const Mapping& mapping,
                                      Micros arrival) {
  const Scope scope = std::ranges::equal_range(annotations.all(), 0U, {}, &Annotation::scope);
  for (const Annotation& annotation : scope) {
    if (annotation.role > Role::date || annotation.role == Role::age || !annotation.subject.empty()) continue;
    if (const DeviceTime time = read_time(annotation, scope, mapping, arrival); time.unix_time)
      return time.unix_time;
  }
  return std::nullopt;
}

std::optional<Objection> ReadingContext::check_quantity() const {
  if (field.key != sole_field) return std::nullopt;
  if (measures_another_quantity(*this)) {
    return Objection{
        Verdict::unknown_sensor,
        fmt::format(R"(its measurement is {}, but the sensor measures {}; if that name says nothing of the )"
                    R"(value, use a mapping with "unit": [])",
                    shown(message.measurement), shown(match.metric->name()))};
  }
  if (annotations.empty()) return std::nullopt;
  std::optional<Objection> objection;
  annotations.visit_scopes(field, [&](Scope scope) {
    const auto other = std::ranges::find_if(scope, [&](const Annotation& one) {
      return one.role == Role::quantity &&
             names_another_quantity(one.text(), match.metric->name(), match.metric->unit());
    });
    if (other != scope.end()) {
      objection = {
          Verdict::unknown_sensor,
          fmt::format(
              R"({}, but the sensor measures {}; put that key in a mapping's "device", or its "ignore")",
              quoted(*other), shown(match.metric->name()))};
    }
    return true;  // A key further out is about the device.
  });
  return objection;
}

std::optional<Objection> ReadingContext::check_quality() const {
  std::optional<Objection> objection;
  annotations.visit_scopes(field, [&](Scope scope) {
    for (const Annotation& annotation : scope) {
      if (!is_status(annotation.role) || !is_about(annotation, *this)) continue;
      if (!annotation.quality) annotation.quality = judge(annotation, *this);
      const Quality quality = *annotation.quality;
      if (quality == Quality::good) continue;
      objection = {refusal_for(quality).value_or(Verdict::bad_quality), quoted(annotation)};
      if (quality == Quality::unclear)
        objection->cause +=
            fmt::format(R"(; if that is good, use a mapping with "quality": {}, "good": [{}])",
                        shown(annotation.field->path), shown(annotation.field->text));
      return true;
    }
    return false;
  });
  return objection;
}

std::optional<Objection> ReadingContext::find_steps(const Mapping::Rule* rule, Measurement& measurement,
                                                    std::uint64_t& steps) const {
  const MetricReader& metric = *match.metric;
  const auto [unit, doubt, rival] = stated_unit(*this, rule != nullptr ? rule->unit : std::string_view());
  if (!rival.empty()) {
    return Objection{
        Verdict::wrong_unit,
        fmt::format(
            R"(its name says {}, but its message says {}; give the sensor its "unit" in the campus file)",
            unit, shown(rival))};
  }
  if (!doubt.empty() && !metric.is_in(recall<find_unit>(unit))) {
    return Objection{Verdict::wrong_unit, fmt::format("the unit {} {}", unit, doubt)};
  }
  measurement = {.text = field.text, .unit = unit, .calibration = match.calibration};
  if (rule != nullptr && rule->scale) measurement.factor = *rule->scale;
  ParsedValue value = metric.parse(measurement);
  if (value.refusal == Verdict::not_a_number && metric.takes_truth()) {
    if (const std::optional<bool> truth = truth_of(field.text))
      value = metric.parse({.text = *truth ? "1" : "0", .calibration = match.calibration});
  }
  steps = value.steps;
  if (!value.refusal) return std::nullopt;
  if (value.refusal == Verdict::wrong_unit && !unit.empty() && recall<find_unit>(unit) == nullptr) {
    return Objection{Verdict::wrong_unit, metric.describe_wrong_unit(measurement) +
                                              R"(; give the sensor its "unit" in the campus file)"};
  }
  return Objection{*value.refusal,
                   value.refusal == Verdict::wrong_unit ? metric.describe_wrong_unit(measurement) : ""};
}

}  // namespace grove::gateway
