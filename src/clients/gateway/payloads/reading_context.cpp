#include "clients/gateway/payloads/reading_context.h"

#include <fmt/format.h>

#include <charconv>

#include "clients/gateway/payloads/text.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

using Certainty = NamedUnit::Certainty;
using Scope = std::span<const Annotation>;

std::optional<bool> truth_of(std::string_view text) {
  if (is_among({"true", "on", "yes"}, text)) return true;
  if (is_among({"false", "off", "no"}, text)) return false;
  return std::nullopt;
}

std::optional<std::int64_t> integer_of(std::string_view text) {
  const bool is_hex = text.starts_with("0x");
  std::int64_t number = 0;
  const auto result = std::from_chars(text.begin() + (is_hex ? 2 : 0), text.end(), number, is_hex ? 16 : 10);
  return result == std::from_chars_result{text.end(), std::errc{}} ? std::optional(number) : std::nullopt;
}

bool is_named_by(const Annotation& annotation, const ReadingContext& reading) {
  return reading.annotations.names(annotation, reading.field, reading.match.metric->name());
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
  const std::string_view text = annotation.field->text;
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
  return time_of_text(fmt::format("{} {}", date->field->text, text), zone, arrival);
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

// Quality

Quality quality_of_status(std::string_view text) { return quality_of(text); }

Quality judge(const Annotation& annotation, const Mapping& mapping) {
  const std::string_view text = annotation.field->text;
  if (!mapping.good.empty()) return std::ranges::count(mapping.good, text) > 0 ? Quality::good : Quality::bad;
  const std::optional<std::int64_t> code = integer_of(text);
  const std::optional<bool> truth = code ? *code != 0 : truth_of(text);
  const Quality words = truth ? Quality::unclear : recall<quality_of_status>(text);
  // OPC UA's status codes are uncertain or bad from here on, and some devices print them with a sign.
  const bool is_bad_code = code && std::abs(static_cast<double>(*code)) >= 0x4000'0000;
  switch (annotation.role) {
    case Role::fault:
      // An error with decimals is a margin or a controller's.
      if (truth == false || (!code && NumberText::scan(text))) return Quality::good;
      return words == Quality::unclear ? Quality::bad : words;
    case Role::stale:
      return truth == true ? Quality::stale : Quality::good;
    case Role::valid:
      return truth == false ? Quality::bad : words == Quality::unclear ? Quality::good : words;
    case Role::quality:
      if (!code) return truth ? (*truth ? Quality::good : Quality::bad) : words;
      if (is_bad_code) return Quality::bad;
      // Classic OPC's good codes are 192 to 219. Its 0 is bad, and OPC UA's is good.
      return *code == 1 || *code == 100 || (*code >= 192 && *code <= 219) ? Quality::good : Quality::unclear;
    default:
      // BACnet's flags are in alarm, fault, overridden and out of service.
      if (truth == true && is_among({"statusflags", "status_flags", "status-flags"}, annotation.field->key) &&
          (annotation.field->path.ends_with(".1") || annotation.field->path.ends_with(".3"))) {
        return Quality::bad;
      }
      if (annotation.field->key == "q" && text == "false") return Quality::bad;
      return is_bad_code ? Quality::bad : words == Quality::unclear ? Quality::good : words;
  }
}

// Unit

bool is_only_reading(const ReadingContext& reading) {
  const Message::Field& own = reading.field;
  const auto finds_another = [&](auto first, const auto& end) {
    for (; first != end && first->object == own.object; ++first) {
      if (!first->is_tag && !reading.annotations.has(*first) && NumberText::scan(first->text)) return true;
    }
    return false;
  };
  const std::vector<Message::Field>& fields = reading.message.fields;
  const auto place = fields.begin() + (&own - fields.data());
  return own.key == sole_field || !(finds_another(place + 1, fields.end()) ||
                                    finds_another(std::reverse_iterator(place), fields.rend()));
}

std::string_view unit_of(const Annotation& annotation) {
  return annotation.unit.empty() ? annotation.field->text : annotation.unit;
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
  // unit=3 and unit=ahu1 are equipment.
  if (unit == nullptr) return std::ranges::none_of(text, absl::ascii_isdigit) || text.find('/') != text.npos;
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
  return unit;
}

// Zigbee2MQTT passes on this setting of a device's display, and its values stay in Celsius.
bool may_be_for_display(const Annotation& unit, const ReadingContext& reading) {
  if (unit.field->text != "fahrenheit" || reading.mapping.unit) return false;
  return unit.field->path == "temperature_unit" || unit.field->path == "temperature_scale" ||
         std::ranges::count(reading.message.fields, "linkquality", &Message::Field::path) > 0;
}

// Nothing if the ending of the name is no unit for this metric.
NamedUnit fitting(const NamedUnit& named, const MetricReader& metric) {
  if (named.unit == nullptr) return {};
  const bool is_power_or_energy = named.certainty == Certainty::word && named.spelling().starts_with("kW");
  return named.certainty == Certainty::stated || is_power_or_energy || metric.converts_from(named.unit)
             ? named
             : NamedUnit{};
}

NamedUnit unit_of_name(const SensorTable::Match& match) {
  NamedUnit named = fitting(match.unit_in_name, *match.metric);
  if (match.is_by_field || named.certainty > Certainty::letter) return named;
  // Devices are often told apart by a letter.
  return named.certainty == Certainty::letter ? NamedUnit{named.unit, Certainty::doubtful} : NamedUnit{};
}

struct StatedUnit {
  std::string_view spelling;
  std::string_view doubt;  // Why it may not be the value's.
};

// The surest statement wins: the name, another field, the line's measurement, and last the mapping.
StatedUnit stated_unit(const ReadingContext& reading, std::string_view mapped) {
  const MetricReader& metric = *reading.match.metric;
  // A declared unit leaves nothing to infer from names or from a mapping, which serves many devices.
  if (const Calibration* const declared = reading.match.calibration;
      declared != nullptr && !declared->unit.empty()) {
    const Annotation* const unit = reading.annotations.empty() ? nullptr : annotated_unit(reading);
    return {unit != nullptr && !may_be_for_display(*unit, reading) ? unit_of(*unit) : ""};
  }
  NamedUnit named = unit_of_name(reading.match);
  if (named.certainty >= Certainty::letter) return {mapped.empty() ? named.spelling() : mapped};
  if (const Annotation* unit = reading.annotations.empty() ? nullptr : annotated_unit(reading)) {
    return {
        unit_of(*unit),
        may_be_for_display(*unit, reading)
            ? R"(may be only its display's; use --mapping zigbee2mqtt, or name its key as a mapping's "unit")"
            : ""};
  }
  const bool fits_measurement =
      reading.field.key == sole_field || metric.converts_from(reading.unit_of_measurement.unit);
  if (const NamedUnit measured = fitting(reading.unit_of_measurement, metric);
      fits_measurement && measured.unit != nullptr) {
    named = measured;
  }
  if (named.certainty > Certainty::doubtful) return {named.spelling()};
  if (named.unit == nullptr || !mapped.empty()) return {mapped};
  return {named.spelling(), R"(may be what its name ends in; give its "unit" in a mapping)"};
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
             is_older_than(one.field->text, mapping.stale_after, sent);
    });
    if (old_date != scope.end() && !stated.unix_time) {
      objection = {Verdict::stale, quoted(*old_date)};
      return true;
    }
    const auto age = std::ranges::find_if(
        scope, [&](const Annotation& one) { return one.role == Role::age && is_about(one, *this); });
    const std::optional<Decimal> seconds =
        age == scope.end() ? std::nullopt : parse_decimal(age->field->text);
    if (!seconds || seconds->units < 0) return false;
    const double micros = to_double(*seconds) * second;
    if (micros > static_cast<double>(mapping.stale_after)) {
      objection = {Verdict::stale, quoted(*age)};
    } else if (!stated.unix_time) {
      time -= static_cast<Micros>(micros);
    }
    return true;
  });
  return objection;
}

std::optional<Objection> ReadingContext::check_quality() const {
  std::optional<Objection> objection;
  annotations.visit_scopes(field, [&](Scope scope) {
    for (const Annotation& annotation : scope) {
      if (annotation.role < Role::quality || !is_about(annotation, *this)) continue;
      const Quality quality = judge(annotation, mapping);
      if (quality == Quality::good) continue;
      objection = {refusal_for(quality).value_or(Verdict::bad_quality), quoted(annotation)};
      if (quality == Quality::unclear)
        objection->cause += R"(; if that is good, list it in a mapping's "good")";
      return true;
    }
    return false;
  });
  return objection;
}

std::optional<Objection> ReadingContext::find_steps(const Mapping::Rule* rule, std::uint64_t& steps) const {
  const MetricReader& metric = *match.metric;
  const auto [unit, doubt] = stated_unit(*this, rule != nullptr ? rule->unit : std::string_view());
  if (!doubt.empty() && !metric.is_in(recall<find_unit>(unit))) {
    return Objection{Verdict::wrong_unit, fmt::format("the unit {} {}", unit, doubt)};
  }
  Measurement measurement{.text = field.text, .unit = unit, .calibration = match.calibration};
  if (rule != nullptr && rule->scale) measurement.factor = *rule->scale;
  ParsedValue value = metric.parse(measurement);
  if (value.refusal == Verdict::not_a_number && metric.takes_truth()) {
    if (const std::optional<bool> truth = truth_of(field.text))
      value = metric.parse({.text = *truth ? "1" : "0", .calibration = match.calibration});
  }
  steps = value.steps;
  if (!value.refusal) return std::nullopt;
  return Objection{*value.refusal,
                   value.refusal == Verdict::wrong_unit ? metric.describe_wrong_unit(measurement) : ""};
}

}  // namespace grove::gateway
