#include "gateway/payloads/reading_context.h"

#include <fmt/format.h>

#include <ranges>

#include "gateway/payloads/element_label.h"
#include "gateway/payloads/text.h"
#include "model/campus/json_value.h"
#include "model/readings/stated_factor.h"
#include "model/readings/unit_evidence.h"

namespace grove::gateway {
namespace {

using Scope = std::span<const Annotation>;

Bearing bearing_of(const Annotation& annotation, const ReadingContext& reading) {
  return reading.annotations.bearing(annotation, reading.field, *reading.match.metric);
}

bool is_about(const Annotation& annotation, const ReadingContext& reading) {
  const bool is_about = bearing_of(annotation, reading) >= Bearing::shared;
  annotation.is_used |= is_about;
  return is_about;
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
  if (!is_time_of_day(text)) {
    const DeviceTime time = time_of_text(text, zone, arrival);
    return time.clock_is_unset && mapping.sends_before_clock_is_set ? DeviceTime{} : time;
  }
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

// As in "hall_co" and "hallCo", and unlike "corridor".
bool has_as_word(std::string_view name, std::string_view word) {
  const auto starts_word = [&](std::size_t at) {
    return at == 0 || at == name.size() || !absl::ascii_isalpha(name[at - 1]) ||
           !absl::ascii_islower(name[at]);
  };
  for (std::size_t at = name.find(word); at != name.npos; at = name.find(word, at + 1)) {
    if (starts_word(at) && starts_word(at + word.size())) return true;
  }
  return false;
}

// If it has none, only the fields beside it can say what it measures.
bool has_telling_key(const ReadingContext& reading) {
  const Message::Field& field = reading.field;
  if (is_value_key(field.key) || field.key == "v") return false;
  return reading.annotations.empty() || !recall<is_general_key_of_value>(field.key);
}

// As in "humidity,sensor=hall value=45". A measurement that the sensor's name has is only that name.
bool measures_another_quantity(const ReadingContext& reading) {
  const std::string_view measurement = reading.message.measurement;
  const std::string_view device = reading.message.device;
  const MetricReader& metric = *reading.match.metric;
  if (measurement.empty() || (reading.mapping.unit && reading.mapping.unit->empty()) ||
      !is_name_of_another_quantity(measurement, metric.name(), metric.unit()))
    return false;
  if (has_as_word(device, measurement) || measurement.substr(measurement.find('.') + 1) == device)
    return false;
  // A tag such as type=voltage knows better.
  return std::ranges::none_of(reading.annotations.all(), [](const Annotation& one) {
    return one.role == Role::quantity && names_any_quantity(one.text());
  });
}

// Quality

// As in "status": {"code": 0, "text": "OK"}.
bool is_explained_as_good(const Annotation& code, Scope scope) {
  return code.text() == "0" && std::ranges::any_of(scope, [&](const Annotation& word) {
           return word.role == code.role && word.subject == code.subject &&
                  word.field->object == code.field->object && word.position.count == 0 &&
                  is_among({"ok", "good"}, word.text());
         });
}

Quality judge(const Annotation& annotation, Scope scope, const ReadingContext& reading) {
  const Message::Field& field = *annotation.field;
  const std::vector<std::string>& good = reading.mapping.good;
  if (!good.empty()) return std::ranges::count(good, field.text) > 0 ? Quality::good : Quality::bad;
  // BACnet's flags are in alarm, fault, overridden and out of service.
  if (annotation.role == Role::flags && starts_like(field.key, "status") &&
      (field.path.ends_with(".0") || field.path.ends_with(".2")))
    return Quality::good;
  // Zigbee2MQTT writes a switch so, whatever the switch is called. It tells of presence in a topic of its
  // own.
  if (annotation.role == Role::valid && (field.text == "ON" || field.text == "OFF") &&
      ((reading.mapping.is_for_zigbee2mqtt() && !reading.mapping.is_guess) ||
       reading.annotations.has_link_quality()))
    return Quality::good;
  if (field.key == "q" && field.text == "false") return Quality::bad;
  if (annotation.basis == Annotation::Basis::text) {
    if (const Quality remarked = recall<quality_of_remark>(field.text); refusal_for(remarked))
      return remarked;
  }
  const Quality quality = quality_of(field.text, annotation.role);
  if (quality != Quality::unclear) return quality;
  if (is_explained_as_good(annotation, scope)) return Quality::good;
  if (annotation.role == Role::quality && field.key.size() > 1) return quality;
  // A pump's status that the campus has as a sensor is a reading, and says nothing of the others.
  std::string storage;
  const std::optional<std::string_view> name = reading.mapping.field_name(field.path);
  return name && reading.table.match(nullptr, reading.message.device, *name, storage) ? Quality::good
                                                                                      : quality;
}

// A bad word counts wherever it bears on the value. An unknown one counts only where it can be nothing else.
bool speaks_against(const Annotation& status, Quality quality, Bearing bearing) {
  if (quality == Quality::good || bearing == Bearing::none) return false;
  const bool is_only_for_values = status.role == Role::quality || status.role == Role::code ||
                                  (status.role == Role::flags && starts_like(status.field->key, "status"));
  if (bearing < Bearing::shared && (!status.is_alone || is_free_text(status.role))) {
    return quality != Quality::unclear && (bearing == Bearing::quantity || status.role == Role::quality) &&
           !recall<has_own_status>(status.subject);
  }
  const bool may_be_mode = status.may_be_mode || (bearing == Bearing::shared && !status.subject.empty());
  return quality != Quality::unclear || is_only_for_values || !may_be_mode;
}

std::string cure_for(const Annotation& unclear) {
  const std::string path = shown(unclear.field->path);
  if (is_free_text(unclear.role))
    return fmt::format(R"(; if its unknown words tell of no flaw, use a mapping with "modes": {})", path);
  return fmt::format(R"(; if that is good, use a mapping with "quality": {}, "good": [{}])", path,
                     shown(unclear.field->text));
}

// Factor

std::optional<std::uint32_t> distance_of(const Annotation& factor, const ReadingContext& reading) {
  const Message::Field& field = reading.field;
  if (!is_factor(factor.role) || (field.position.count > 1 && field.position.count == factor.position.count &&
                                  field.position.index != factor.position.index))
    return std::nullopt;
  const std::string_view name = !is_value_key(field.key) ? field.key
                                : field.object == 0      ? reading.message.device
                                                         : reading.message.objects[field.object].key;
  const MetricReader& metric = *reading.match.metric;
  return distance_of_factor(factor.field->key, is_plain_factor(factor.text()), factor.subject, name,
                            metric.name(), metric.unit());
}

std::optional<Objection> check_factors(const ReadingContext& reading, const Mapping::Rule* rule) {
  std::optional<Objection> objection;
  std::optional<std::uint32_t> nearest;
  reading.annotations.visit_scopes(reading.field, [&](Scope scope) {
    for (const Annotation& factor : scope) {
      const std::optional<std::uint32_t> distance = distance_of(factor, reading);
      if (!distance || (nearest && distance > nearest)) continue;
      if (std::exchange(nearest, distance) != distance) objection.reset();
      double declared = rule != nullptr && rule->scale ? to_double(*rule->scale) : 1;
      if (reading.match.calibration != nullptr) declared *= to_double(reading.match.calibration->scale);
      const std::string scale = missing_scale(factor.role, factor.text(), declared);
      factor.is_used = true;
      if (scale.empty()) continue;
      objection = {
          Verdict::wrong_unit,
          fmt::format(R"({}; if that factor is not yet applied, give the sensor {} in the campus file, )"
                      R"(and otherwise put the field in a mapping's "ignore")",
                      quoted(factor), scale)};
    }
    return nearest.has_value();
  });
  return objection;
}

// Unit

bool is_only_reading(const ReadingContext& reading) {
  return is_value_key(reading.field.key) || !reading.annotations.has_other_number(reading.field);
}

std::string_view unit_of(const Annotation& annotation) {
  return annotation.unit.empty() ? annotation.text() : annotation.unit;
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

// As in {"temp_c": 21, "temp_f": 70, "unit": "C"}.
bool is_in_name_of_other(const Unit* unit, const ReadingContext& reading) {
  return std::ranges::any_of(reading.message.fields, [&](const Message::Field& other) {
    if (&other == &reading.field || other.object != reading.field.object) return false;
    const NamedUnit named = unit_for(unit, recall<units_in_name>(other.key));
    return named.unit == unit && named.is_sure();
  });
}

// Zigbee2MQTT gives the mains in V and a battery in mV, under one key. Their ranges do not meet.
std::string_view unit_of_zigbee_voltage(const ReadingContext& reading) {
  constexpr double max_mains_volts = 600;
  const Unit* const wanted = reading.match.metric->unit();
  const Calibration* const declared = reading.match.calibration;
  if (reading.field.path != "voltage" || !reading.message.measurement.empty() || wanted == nullptr ||
      wanted->quantity != "voltage" || (declared != nullptr && declared->scale != Decimal{1, 0}))
    return "";
  const bool is_zigbee = (reading.mapping.is_for_zigbee2mqtt() && !reading.mapping.is_guess) ||
                         reading.annotations.has_link_quality();
  const std::optional<Decimal> number = parse_decimal(reading.field.text);
  return !is_zigbee || !number ? "" : to_double(*number) > max_mains_volts ? "mV" : "V";
}

bool is_state_of_home_assistant(const ReadingContext& reading) {
  // Tags come first, and the search is short, since each field of a long line may ask.
  const auto has_tag = [&](std::string_view key) {
    return std::ranges::count(reading.message.fields | std::views::take(32), key, &Message::Field::key) > 0;
  };
  return !reading.message.measurement.empty() && reading.field.key == sole_field && has_tag("entity_id") &&
         has_tag("domain");
}

// Beside a state such as "off" or "open", Home Assistant writes the value 0 or 1, which measures nothing.
std::optional<Objection> check_state_word(const ReadingContext& reading) {
  if (!is_state_of_home_assistant(reading)) return std::nullopt;
  const Scope all = reading.annotations.all();
  const auto found = std::ranges::find(all, "state", [](const Annotation& one) { return one.field->key; });
  if (found == all.end() || found->field->is_tag || NumberText::scan(found->text())) return std::nullopt;
  const Message::Field* const state = found->field;
  const MetricReader& metric = *reading.match.metric;
  if (metric.is_switch() || (metric.takes_truth() && truth_of(state->text))) return std::nullopt;
  return Objection{Verdict::not_a_number,
                   fmt::format("its value only stands for the state {}, which suits a metric from 0 to 1",
                               shown(state->text))};
}

// Home Assistant names a line after its entity's unit, whatever that is. Only an entity with none gets a
// name.
bool is_measured_in_unknown_unit(const ReadingContext& reading) {
  const std::string_view measurement = reading.message.measurement;
  const auto is_of_name = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '_' || letter == '.' || letter == '-';
  };
  if (reading.mapping.unit && reading.mapping.unit->empty()) return false;
  return is_state_of_home_assistant(reading) &&
         (measurement.size() <= 3 ||
          !std::ranges::all_of(measurement.substr(0, max_key_bytes), is_of_name)) &&
         recall<find_unit>(measurement) == nullptr;
}

// Gathers what a message says of one reading's unit.
class UnitSearch {
 public:
  UnitSearch(const ReadingContext& reading, std::string_view mapped, bool is_scaled)
      : reading_(reading),
        metric_(*reading.match.metric),
        evidence_(metric_.unit_spelling(), metric_.unit()),
        named_(reading.match.is_by_field ? reading.match.unit_in_name
                                         : as_name_of_device(reading.match.unit_in_name)) {
    evidence_.declare(reading.match.calibration);
    if (is_scaled) evidence_.declare_scale();
    evidence_.assume(mapped);
  }

  UnitEvidence::Ruling rule() {
    std::uint32_t distance = 0;
    reading_.annotations.visit_scopes(reading_.field, [&](Scope scope) {
      for (const Annotation& annotation : scope) {
        if (annotation.role == Role::unit && !annotation.text().empty()) add(annotation, distance);
      }
      distance += steps_per_object;
      return false;
    });
    if (const std::string_view measurement = reading_.message.measurement;
        is_measured_in_unknown_unit(reading_)) {
      evidence_.state({measurement.substr(0, max_key_bytes), measurement, unkeyed, "the measurement"});
    } else if (!reading_.units_of_measurement.empty()) {
      add_measurement();
    }
    // The maker's own field for the unit knows better than a name that a user chose.
    const bool is_among_others = reading_.match.is_by_field && !is_only_reading(reading_);
    const bool yields = reading_.mapping.is_certain() || !(named_.is_sure() || is_among_others);
    evidence_.name(named_, name_, yields ? std::max(distance, named_.is_sure() ? 0 : unkeyed) : 0);
    return evidence_.rule();
  }

 private:
  // Distances within one object, after what is the value's alone.
  static constexpr std::uint32_t abbreviated = 1;  // "temp" names temp_b too, but less so than "temp_b" does.
  static constexpr std::uint32_t shared = 2;
  static constexpr std::uint32_t unkeyed = 3;
  static constexpr std::uint32_t steps_per_object = 4;

  void add(const Annotation& annotation, std::uint32_t distance) {
    const Bearing bearing = bearing_of(annotation, reading_);
    if (bearing == Bearing::none) return;
    UnitEvidence::Claim claim{unit_of(annotation), annotation.field->path, distance + unkeyed};
    const Unit* const unit = recall<find_unit>(claim.unit);
    const bool fits = measure_the_same(unit, metric_.unit());
    if (annotation.basis != Annotation::Basis::key && annotation.field->object == reading_.field.object &&
        !reading_.annotations.has_other_number(reading_.field) &&
        ends_in_other_unit(annotation.text(), metric_.unit()))
      return evidence_.mention_other_quantity(claim);
    if (bearing == Bearing::possible || annotation.basis == Annotation::Basis::phrase ||
        may_be_for_display(annotation, reading_)) {
      // A lone "unit" may be a flat or a Modbus address.
      const bool is_unknown = unit == nullptr && annotation.is_alone && annotation.field->key != "unit" &&
                              !is_no_unit(annotation);
      if (fits || is_unknown) evidence_.mention(claim);
      if (fits && reading_.mapping.is_guess) evidence_.assume("");  // A guess settles no doubt.
      return;
    }
    const bool is_keyed = annotation.basis == Annotation::Basis::key;
    const bool is_alone = bearing == Bearing::shared && distance == 0 && is_only_reading(reading_);
    const bool is_own = is_keyed && (bearing == Bearing::own || is_alone);
    // A unit that readings of several kinds share is for those that it fits.
    if (unit == nullptr ? is_no_unit(annotation) : !fits && !is_own) return;
    annotation.is_used = true;
    if (named_.is_sure() && unit != named_.unit && yields_to_name(unit, is_own)) return;
    const bool is_exact = annotation.subject.empty() ||
                          annotation.subject.size() >= reading_.field.key.size() ||
                          reading_.annotations.unit_count() == 1 || is_only_reading(reading_);
    // An object for a unit may have a title and a link beside its symbol.
    const bool is_beside_symbol =
        unit == nullptr && annotation.field->object != annotation.scope && bearing != Bearing::own;
    if (is_keyed && !is_beside_symbol)
      claim.distance = distance + (!is_own ? shared : is_exact ? 0 : abbreviated);
    evidence_.state(claim);
  }

  static bool is_no_unit(const Annotation& annotation) {
    return is_among({"metric", "si"}, annotation.text()) ||
           (same_but_for_case(annotation.field->key, "unit") && names_equipment(annotation.text()));
  }

  bool yields_to_name(const Unit* unit, bool is_own) {
    const std::string_view key = reading_.field.key;
    if (key == "tC" || key == "tF") return true;  // Shelly's, whose `units` are those of the display.
    // A letter on its own may be only that of a phase.
    if (is_own && named_.certainty == NamedUnit::Certainty::letter && key.size() > 2 &&
        key[key.size() - 2] == ' ')
      named_ = {};
    return !is_own && (unit == nullptr || is_in_name_of_other(unit, reading_));
  }

  void add_measurement() {
    const NamedUnit measured = unit_for(metric_.unit(), reading_.units_of_measurement);
    const bool is_own = reading_.field.key == sole_field;
    if (measured.unit == nullptr ||
        (!is_own && (named_.is_sure() || !measure_the_same(measured.unit, metric_.unit()))))
      return;
    const std::string_view measurement = reading_.message.measurement;
    if (measured.is_sure() && !measured.has_factor) {
      evidence_.state({measured.spelling(), measurement, is_own ? 0 : unkeyed, "the measurement"});
    } else if (!named_.is_sure() || measured.has_factor) {
      named_ = measured;
      name_ = measurement;
    }
  }

  const ReadingContext& reading_;
  const MetricReader& metric_;
  UnitEvidence evidence_;
  NamedUnit named_;
  std::string_view name_ = reading_.match.is_by_field ? reading_.field.path : reading_.message.device;
};

// What is no plain number may have its status after it, be Haystack's "n:68 °F", or be a truth.
std::optional<Objection> parse_text(const MetricReader& metric, Measurement& measurement,
                                    ParsedValue& value) {
  const std::string_view whole = measurement.text;
  const auto [text, status] = split_off_status(whole);
  if (const Quality quality = quality_of(status); quality != Quality::good) {
    return Objection{refusal_for(quality).value_or(Verdict::bad_quality),
                     fmt::format("its status is {}", shown(status))};
  }
  measurement.text = text.substr(text.starts_with("n:") ? 2 : 0);
  const std::optional<bool> truth = metric.takes_truth() ? truth_of(text) : std::nullopt;
  if (!truth && measurement.text.size() == whole.size()) return std::nullopt;
  value = metric.parse(truth ? Measurement{.text = *truth ? "1" : "0", .calibration = measurement.calibration}
                             : measurement);
  return std::nullopt;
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
  if (const Message::Field* const label = field.object == 0 ? nullptr : label_of_another_quantity(*this)) {
    return Objection{
        Verdict::unknown_sensor,
        fmt::format(R"({} is {}, but the sensor measures {}; if that says nothing of the value, put it in a )"
                    R"(mapping's "ignore")",
                    shown(label->path), shown(label->text), shown(match.metric->name()))};
  }
  if (has_telling_key(*this)) return std::nullopt;
  if (field.key == sole_field && measures_another_quantity(*this)) {
    return Objection{
        Verdict::unknown_sensor,
        fmt::format(R"(its measurement is {}, but the sensor measures {}; if that name says nothing of the )"
                    R"(value, use a mapping with "unit": [])",
                    shown(message.measurement), shown(match.metric->name()))};
  }
  if (annotations.empty()) return std::nullopt;
  std::optional<Objection> objection;
  annotations.visit_scopes(field, [&](Scope scope) {
    const auto has_fitting_unit = [&](const Annotation& one) {
      return one.role == Role::unit && read_key(one.field->key).role == Role::unit &&
             bearing_of(one, *this) != Bearing::none &&
             measure_the_same(recall<find_unit>(unit_of(one)), match.metric->unit());
    };
    const auto other = std::ranges::find_if(scope, [&](const Annotation& one) {
      // A "kWh meter" has a power too.
      const std::optional<std::string_view> kind = before_last_words("meter", one.text());
      if (kind && !names_any_quantity(*kind) && std::ranges::any_of(scope, has_fitting_unit)) return false;
      // "type": "Import (kW)" has passed for a unit.
      const Meaning meaning = one.role == Role::unit ? read_key(one.field->key) : Meaning{one.role};
      return meaning.role == Role::quantity && meaning.subject.empty() &&
             (field.key != "v" || one.field->key == "n") &&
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
      if (!is_status(annotation.role) || annotation.field == &field) continue;
      if (!annotation.quality) annotation.quality = judge(annotation, scope, *this);
      const Quality quality = *annotation.quality;
      if (quality == Quality::good && (annotation.is_used || annotation.subject.empty())) continue;
      const Bearing bearing = bearing_of(annotation, *this);
      const bool is_against = speaks_against(annotation, quality, bearing);
      annotation.is_used |= is_against || (quality == Quality::good && bearing > Bearing::possible);
      if (!is_against) continue;
      objection = {refusal_for(quality).value_or(Verdict::bad_quality), quoted(annotation)};
      if (quality == Quality::unclear) objection->cause += cure_for(annotation);
      return true;
    }
    return false;
  });
  return objection;
}

std::optional<Objection> ReadingContext::find_steps(const Mapping::Rule* rule, Measurement& measurement,
                                                    std::uint64_t& steps) const {
  if (!annotations.empty()) {
    if (auto objection = check_state_word(*this)) return objection;
    if (auto objection = check_factors(*this, rule)) return objection;
  }
  const MetricReader& metric = *match.metric;
  constexpr std::string_view cure = R"(; give the sensor its "unit" in the campus file)";
  UnitEvidence::Claim unit{.unit = rule != nullptr ? rule->unit : unit_of_zigbee_voltage(*this),
                           .kind = "the mapping"};
  if (annotations.unit_count() > 0 || match.unit_in_name.unit != nullptr || !units_of_measurement.empty() ||
      is_measured_in_unknown_unit(*this)) {
    using Flaw = UnitEvidence::Ruling::Flaw;
    UnitEvidence::Ruling ruling = UnitSearch(*this, unit.unit, rule != nullptr && rule->scale).rule();
    // Nothing is nearer than a unit after the number.
    if (ruling.flaw != Flaw::none && split_off_unit(split_off_status(field.text).value).unit.empty()) {
      ruling.cause.append(cure).append(
          ruling.flaw == Flaw::contradiction ? R"(, and put a wrong field in a mapping's "ignore")" : "");
      return Objection{Verdict::wrong_unit, std::move(ruling.cause)};
    }
    unit = ruling.claim;
  }
  measurement = {.text = field.text, .unit = unit.unit, .calibration = match.calibration};
  if (rule != nullptr && rule->scale) measurement.factor = *rule->scale;
  ParsedValue value = metric.parse(measurement);
  if (value.refusal == Verdict::not_a_number || value.refusal == Verdict::wrong_unit) {
    if (auto objection = parse_text(metric, measurement, value)) return objection;
  }
  steps = value.steps;
  if (!value.refusal) return std::nullopt;
  if (value.refusal != Verdict::wrong_unit) return Objection{*value.refusal};
  std::string cause = metric.describe_wrong_unit(measurement);
  if (!unit.unit.empty() && split_off_unit(measurement.text).unit.empty())
    cause += fmt::format(" (from {}){}", unit.where(), recall<find_unit>(unit.unit) == nullptr ? cure : "");
  return Objection{Verdict::wrong_unit, std::move(cause)};
}

}  // namespace grove::gateway
