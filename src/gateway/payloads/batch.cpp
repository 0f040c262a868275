#include "gateway/payloads/batch.h"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "gateway/payloads/filled_message.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

constexpr std::size_t few_annotations = 8;
constexpr Micros max_clock_skew = 60 * second;

std::optional<Batch::Offer> offer_if_good(const ReadingContext& reading, const Mapping::Rule* rule,
                                          Micros arrival) {
  Batch::Offer offer{.sensor = reading.match.sensor};
  bool zone_is_assumed = false;
  Measurement measurement;
  if (reading.check_quantity() || (!reading.annotations.empty() && reading.check_quality()) ||
      reading.find_time(arrival, offer.unix_time, zone_is_assumed) ||
      reading.find_steps(rule, measurement, offer.value.steps))
    return std::nullopt;
  return offer;
}

// An unknown word or code puts a value beside it in doubt. Alone, it is as likely a heartbeat.
bool is_plainly_bad(const ReadingContext& reading) {
  while (reading.check_quality()) {
    bool has_unclear = false;
    for (const Annotation& each : reading.annotations.all()) {
      if (each.quality != Quality::unclear) continue;
      each.quality = Quality::good;
      has_unclear = true;
    }
    if (!has_unclear) return true;
  }
  return false;
}

// A device adds these to any message.
bool is_of_heartbeat(std::string_view key) {
  return std::ranges::any_of(std::views::split(key, '_'), [](const auto word) {
    return is_among(
        {"battery",  "batt",   "rssi",      "snr",        "lqi",         "linkquality", "uptime", "seq",
         "sequence", "id",     "address",   "code",       "version",     "ack",         "retain", "retained",
         "error",    "reason", "simulated", "simulation", "substituted", "overridden"},
        std::string_view(word.begin(), word.end()));
  });
}

// Other text may be a label, or describe the fault.
bool is_like_value(std::string_view text) {
  return NumberText::scan(text) || truth_of(text) ||
         is_among({"open", "closed", "nan", "inf", "-inf", "+inf"}, text);
}

// Telegraf writes a line for each node of OPC UA, with a status such as "StatusBad (0x80000000)".
bool is_value_of_opc_node(const Message::Field& field, const Message::Field& status, const Message& message) {
  return !message.measurement.empty() && status.text.find(" (0x") != std::string_view::npos &&
         field.key != "DataType";
}

}  // namespace

void Batch::add(const Message& message, const Mapping& mapping) {
  derivations_.clear();
  held_in_message_.clear();
  if (!annotations_.read(message, mapping, table_)) {
    return add_malformed(message.device, "one object has more than 1,000 times, units and flags");
  }
  const std::size_t earlier_offers = offers.size();
  const std::uint64_t earlier_losses = loss_count;
  const SensorTable::Name* const device = table_.find_name(message.device);
  const std::vector<NamedUnit>& units = units_of_measurement(message, mapping);
  const bool has_many_annotations = annotations_.all().size() > few_annotations;
  if (has_many_annotations) read_sensors_.clear();
  unmatched_.clear();
  bool names_a_sensor = false;
  bool has_ignored = false;
  bool has_former_settings = false;
  has_refused_in_message_ = false;
  for (const Message::Field& field : message.fields) {
    if (field.is_tag) continue;
    std::optional<std::string_view> name = mapping.field_name(field.path);
    if (!name || matches(mapping.ignore, field.path)) {
      has_ignored = true;
      continue;
    }
    const Mapping::Rule* const rule = mapping.rule_for(*name);
    if (rule != nullptr && !rule->as.empty()) name = rule->as;
    std::optional<SensorTable::Match> match = table_.match(device, message.device, *name, name_);
    if (!match && table_.edited_until() > 0 && !annotations_.has(field)) {
      match = table_.match_former(message.device, *name, name_);
      if (match && !precedes_edits({message, field, annotations_, mapping, *match, units, table_}))
        match.reset();
    }
    if (match) {
      names_a_sensor = true;
      if (table_.is_held(match->sensor)) held_in_message_.push_back(match->sensor);
      if (has_many_annotations && repeats_a_sensor(field, match->sensor)) continue;
      const ReadingContext reading{message, field, annotations_, mapping, *match, units, table_};
      if (SensorTable::Name then = as_of(reading, *match); then.earlier != match->earlier) {
        then.formers = match->formers;
        *match = {then, match->is_by_field, match->is_outdated};
        has_former_settings = true;
      }
      add_reading(reading, rule);
    } else if (!annotations_.has(field)) {
      refuse_unknown(message, *name);
      unmatched_.emplace_back(&field, *name);
    }
  }
  if (has_former_settings) derivations_.clear();  // It is no model for others.
  if (has_ignored) refuse_passed_over(message, mapping, earlier_offers);
  note_unused(message, mapping, names_a_sensor);
  if (offers.size() > earlier_offers || loss_count > earlier_losses) return;
  if (!has_refused_in_message_) {
    if (!has_ignored) add_malformed(message.device, "it has no value, or only a time, a unit or a state");
  } else if (loss_count++ == 0) {
    first_loss = fmt::format("{}: {}", telling_refusal_.name, telling_refusal_.verdict);
    if (!telling_refusal_.cause.empty()) first_loss += ": " + telling_refusal_.cause;
  }
}

// The campus says that such a field is a reading, and the mapping that it is none. Only the user's own
// `ignore` settles that. A guessed mapping's caller refuses these itself.
void Batch::refuse_passed_over(const Message& message, const Mapping& mapping, std::size_t first_offer) {
  if (mapping.is_guess) return;
  for (const Message::Field& field : message.fields) {
    const bool is_ignored = matches(mapping.ignore, field.path);
    if (field.is_tag || (is_ignored ? !mapping.is_ready : mapping.field_name(field.path).has_value()))
      continue;
    const bool is_attribute = !is_ignored && message.objects[field.object].key == "attributes";
    const std::string_view name =
        is_attribute ? field.key : mapping.field_name(field.path).value_or(field.path);
    const std::optional<SensorTable::Match> match = table_.match(nullptr, message.device, name, name_);
    if (!match || name == sole_field ||
        std::ranges::count(std::span(offers).subspan(first_offer), match->sensor, &Offer::sensor) > 0)
      continue;
    const std::string& sensor = table_.sensors()[match->sensor].name;
    std::string cause = fmt::format(
        R"(its mapping passes over the field {}; use a mapping that reads it, or that has it in "ignore")",
        shown(field.path));
    if (loss_count++ == 0)
      first_loss = fmt::format("{}: {}: {}", sensor, to_string(Verdict::unknown_sensor), cause);
    refuse(sensor, {Verdict::unknown_sensor, std::move(cause)});
  }
}

// An alias says that it is a reading, so its message gets no success, whatever else that holds.
void Batch::refuse_unknown(const Message& message, std::string_view field) {
  const std::string_view name = name_for(message, field);
  const std::string_view bare = name.ends_with(".value") ? name.substr(0, name.rfind('.')) : name;
  for (const std::string_view alias : {name, bare, message.device.substr(0, max_name_bytes)}) {
    const std::string* const sensor = table_.find_alias_of_other(alias);
    if (sensor == nullptr || table_.find_name(alias) != nullptr) continue;
    std::string cause = fmt::format("--aliases gives {} to {}, which is no sensor of this gateway",
                                    shown(alias), shown(*sensor));
    if (loss_count++ == 0)
      first_loss = fmt::format("{}: {}: {}", name, to_string(Verdict::unknown_sensor), cause);
    return refuse(name, {Verdict::unknown_sensor, std::move(cause)});
  }
  refuse(name, {Verdict::unknown_sensor});
}

// Each reading is compared with each annotation, so a short message must not hold the same one many times.
bool Batch::repeats_a_sensor(const Message::Field& field, Slot sensor) {
  if (read_sensors_.emplace(field.object, sensor).second) return false;
  refuse(table_.sensors()[sensor].name, {Verdict::duplicate});
  return true;
}

std::string_view Batch::name_for(const Message& message, std::string_view field) {
  return SensorTable::full_name(message.device.substr(0, max_name_bytes), field, name_);
}

void Batch::note_unused(const Message& message, const Mapping& mapping, bool names_a_sensor) {
  UnusedFields& unused = table_.unused_fields();
  if (!names_a_sensor) {
    for (const auto& [field, name] : unmatched_) unused.note_sensor(name_for(message, name));
    return;
  }
  for (const auto& [field, name] : unmatched_)
    unused.note_field(message, *field, name_for(message, name), arrival_);
  const auto note = [&](const Message::Field& field) {
    const bool names_device =
        !field.text.empty() &&
        message.device.substr(0, max_name_bytes).find(field.text) != std::string_view::npos;
    const bool is_reading = !field.is_tag && table_.match(nullptr, message.device, field.path, name_);
    if (!names_device && !is_reading && !matches(mapping.ignore, field.path) &&
        mapping.field_name(field.path))
      unused.note_field(message, field, "", arrival_);
  };
  for (const Message::Field& field : message.fields) {
    if (field.is_tag && !message.measurement.empty() && !annotations_.has(field)) note(field);
  }
  for (const Annotation& annotation : annotations_.all()) {
    const bool may_matter = !annotation.subject.empty() || annotation.quality == Quality::unclear;
    if (may_matter && !annotation.is_used) note(*annotation.field);
  }
}

void Batch::add(const Sample& sample) {
  sample_.device = sample.device;
  sample_.time = {sample.unix_time};
  sample_.fields.assign(1, {sample.field, sample.field, sample.value});
  add(sample_, mappings().conventions());
}

void Batch::add_measured(const SensorTable::Name& sensor, Measurement measurement, Micros unix_time) {
  measurement.calibration = sensor.calibration;
  const bool has_unit =
      !measurement.unit.empty() || (sensor.calibration != nullptr && !sensor.calibration->unit.empty());
  if (const NamedUnit named = as_name_of_device(sensor.unit_in_name); !has_unit && named.unit != nullptr) {
    const bool is_scaled = measurement.factor != Decimal{1, 0} || sensor.has_own_factor();
    if (named.has_factor && !is_scaled) {
      return add_refused(
          sensor.sensor,
          {Verdict::wrong_unit, R"(its name may state a factor; give the sensor its "scale" or "unit")"},
          unix_time);
    }
    // A factor with no unit may be there to convert from that one, or only to place the point.
    if (!sensor.metric->is_in(named.unit) && (!named.is_sure() || is_scaled)) {
      return add_refused(
          sensor.sensor,
          {Verdict::wrong_unit,
           fmt::format(
               R"(the unit {} may be what its name says; give the sensor its "unit" in the campus file)",
               named.spelling())},
          unix_time);
    }
    measurement.unit = named.spelling();
  }
  const ParsedValue value = sensor.metric->parse(measurement);
  if (!value.refusal)
    return offers.emplace_back(Offer{sensor.sensor, value, unix_time}).note_text(measurement.text);
  const bool has_wrong_unit = value.refusal == Verdict::wrong_unit;
  add_refused(sensor.sensor,
              {*value.refusal, has_wrong_unit ? sensor.metric->describe_wrong_unit(measurement) : ""},
              unix_time);
}

void Batch::add_refused(Slot sensor, Objection objection, Micros unix_time) {
  end_hold(sensor, unix_time);
  refuse(table_.sensors()[sensor].name, std::move(objection), unix_time);
}

// A value that is stale or has a bad time has still shown that the one before it is no longer true.
void Batch::end_hold_by_objection(const ReadingContext& reading, Verdict verdict, Micros unix_time) {
  const std::size_t earlier_ends = hold_ends.size();
  end_hold(reading.match.sensor, verdict == Verdict::stale ? unix_time : arrival_);
  for (HoldEnd& end : std::span(hold_ends).subspan(earlier_ends)) {
    end.keeps_place = verdict != Verdict::stale;
    if (end.kind == HoldEnd::Kind::unstamped) end.stated_time = reading.time_in_fields(arrival_);
  }
}

SensorTable::Name Batch::as_of(const ReadingContext& reading, const SensorTable::Name& name) const {
  Micros time = 0;
  bool zone_is_assumed = false;
  if (name.earlier == nullptr || reading.find_time(arrival_, time, zone_is_assumed) || time >= arrival_)
    return name;
  const auto former = name.earlier->upper_bound(time);
  // The edit has come, so a time far ahead is a wrong clock's.
  return former == name.earlier->end() || former->first > arrival_ + max_clock_skew ? name : former->second;
}

bool Batch::precedes_edits(const ReadingContext& reading) const {
  Micros time = 0;
  bool zone_is_assumed = false;
  return !reading.find_time(arrival_, time, zone_is_assumed) && time < table_.edited_until();
}

std::uint32_t Batch::add_former_values(const ReadingContext& reading, const Mapping::Rule* rule) {
  for (const SensorTable::Name& name : *reading.match.formers) {
    const SensorTable::Match match{as_of(reading, name), reading.match.is_by_field};
    const ReadingContext former{reading.message, reading.field, annotations_,
                                reading.mapping, match,         reading.units_of_measurement,
                                table_};
    ParsedValue& value = former_values_.emplace_back();
    Measurement measurement;
    std::optional<Objection> objection = former.check_quantity();
    if (!objection && !annotations_.empty()) objection = former.check_quality();
    if (!objection) objection = former.find_steps(rule, measurement, value.steps);
    if (objection) value.refusal = objection->verdict;
  }
  return former_values_.size();
}

std::span<const ParsedValue> Batch::former_values(const Offer& offer) const {
  if (offer.formers_end == 0) return {};
  return std::span(former_values_)
      .first(offer.formers_end)
      .last(table_.sensors()[offer.sensor].former_ids.size());
}

void Batch::add_reading(const ReadingContext& reading, const Mapping::Rule* rule) {
  Offer offer{.sensor = reading.match.sensor};
  const auto name = [&]() -> const std::string& { return table_.sensors()[offer.sensor].name; };
  if (!is_in_reach(offer.sensor)) {
    if (table_.is_held(offer.sensor))
      out_of_reach.push_back({offer.sensor, offer_if_good(reading, rule, arrival_)});
    return refuse(name(),
                  {Verdict::unknown_sensor, fmt::format("it is no sensor of the segment {}",
                                                        provenance.segment.substr(0, max_name_bytes))});
  }
  if (reading.match.formers != nullptr && precedes_edits(reading))
    offer.formers_end = add_former_values(reading, rule);
  // What a former id would take is judged once the seat of its round is known.
  const auto is_final = [&](Verdict verdict) {
    offer.value.refusal = offer.value.refusal.value_or(verdict);
    return std::ranges::all_of(former_values(offer),
                               [](const ParsedValue& each) { return each.refusal.has_value(); });
  };
  if (reading.match.is_outdated) offer.value.refusal = Verdict::unknown_sensor;
  if (auto objection = reading.check_quantity(); objection && is_final(objection->verdict))
    return refuse(name(), std::move(*objection));
  bool zone_is_assumed = false;
  if (auto objection = reading.find_time(arrival_, offer.unix_time, zone_is_assumed)) {
    end_hold_by_objection(reading, objection->verdict, offer.unix_time);
    return refuse(name(), std::move(*objection));
  }
  const auto refuse_value = [&](Objection objection) {
    end_hold(offer.sensor, offer.unix_time);
    refuse(name(), std::move(objection), offer.unix_time);
  };
  if (!annotations_.empty()) {
    if (auto objection = reading.check_quality()) return refuse_value(std::move(*objection));
  }
  Measurement measurement;
  if (auto objection = reading.find_steps(rule, measurement, offer.value.steps);
      objection && is_final(objection->verdict)) {
    return refuse_value(std::move(*objection));
  }
  if (!provenance.doubt.empty() && !reading.has_own_time(arrival_))
    return refuse(name(), {Verdict::duplicate, std::string(provenance.doubt)});
  if (may_have_counted_elsewhere(offer.sensor) && !reading.has_own_time(arrival_)) {
    end_hold(offer.sensor, arrival_);
    return refuse(name(), {Verdict::duplicate, "another gateway may have counted it"});
  }
  if (provenance.detours != nullptr && provenance.detours->contains(name()) &&
      !reading.has_own_time(arrival_)) {
    end_hold(offer.sensor, arrival_);
    return refuse(name(), {Verdict::duplicate, "another broker may have brought it before"});
  }
  if (zone_is_assumed) offers_in_assumed_zones_.push_back(offers.size());
  if (offer.unix_time != arrival_ && !reading.has_own_time(arrival_))
    offers_with_ages_.push_back(offers.size());
  if (table_.is_held(offer.sensor)) {
    places_.push_back(ValuePlace::of(reading.field, reading.message));
    offer.places_end = places_.size();
  }
  offers.emplace_back(offer).note_text(measurement.text);
  has_refused_in_message_ |=
      offer.value.refusal || table_.has_departed(offer.sensor);  // It is no model for others.
  derivations_.push_back({&reading.field, offer.sensor, reading.match.metric, measurement});
}

void Batch::note_line_of_offers(std::size_t first_offer, std::string_view measurement) {
  places_.push_back({place_of_line(measurement), ""});
  for (Offer& offer : std::span(offers).subspan(first_offer)) {
    if (table_.is_held(offer.sensor)) offer.places_end = places_.size();
  }
}

// A sensor that comes under several labels shows that those are the ids of messages.
void Batch::trust_labels(std::size_t first_offer) {
  const std::span<const Offer> listed = std::span(offers).subspan(first_offer);
  std::map<Slot, std::set<std::string_view>> labels;
  for (const Offer& offer : listed) {
    if (const ValuePlace* const place = place_of(offer)) labels[offer.sensor].insert(place->label);
  }
  for (const Offer& offer : listed) {
    if (offer.places_end > 0 && labels[offer.sensor].size() == 1) places_[offer.places_end - 1].trust_label();
  }
}

std::vector<std::size_t> Batch::untimed_offers() const {
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < offers.size(); ++place) {
    if (offers[place].unix_time == arrival_ || std::ranges::binary_search(offers_with_ages_, place))
      places.push_back(place);
  }
  return places;
}

void Batch::withdraw(std::span<const Copy> copies, std::string_view doubt) {
  if (copies.empty()) return;
  std::vector<HoldEnd> new_ends;
  for (const Copy& copy : copies) {
    const Slot sensor = offers[copy.offer].sensor;
    const std::string& name = table_.sensors()[sensor].name;
    add_doubtful(name, doubt);
    if (copy.ends_hold)
      new_ends.push_back({sensor, arrival_, copy.offer, HoldEnd::Kind::unstamped, arrival_});
    if (loss_count++ == 0) first_loss = fmt::format("{}: {}: {}", name, to_string(Verdict::duplicate), doubt);
  }
  const auto is_copy = [&](std::size_t place) {
    return std::ranges::binary_search(copies, place, {}, &Copy::offer);
  };
  const auto move_up = [&](std::size_t& place) {
    place -= std::ranges::lower_bound(copies, place, {}, &Copy::offer) - copies.begin();
  };
  std::erase_if(offers, [&](const Offer& offer) { return is_copy(&offer - offers.data()); });
  std::ranges::merge(std::exchange(hold_ends, {}), new_ends, std::back_inserter(hold_ends), {},
                     &HoldEnd::earlier_offers, &HoldEnd::earlier_offers);
  for (HoldEnd& end : hold_ends) move_up(end.earlier_offers);
  for (std::vector<std::size_t>* const places : {&offers_in_assumed_zones_, &offers_with_ages_}) {
    std::erase_if(*places, is_copy);
    std::ranges::for_each(*places, move_up);
  }
  last_offers_.clear();
  indexed_offers_ = 0;
}

bool Batch::can_reuse_derivations() const {
  return !annotations_.has_time() && std::ranges::all_of(derivations_, [&](const Derivation& one) {
    return annotations_.is_mere_number(*one.field);
  });
}

bool Batch::is_in_reach(Slot sensor) const {
  return provenance.segment.empty() || provenance.segment == table_.sensors()[sensor].segment ||
         (provenance.before_edit != nullptr &&
          table_.has_left(sensor, provenance.segment, *provenance.before_edit));
}

// A topic that names the sensor's new segment has not reached it in the old one.
bool Batch::may_have_counted_elsewhere(Slot sensor) const {
  return (provenance.served != nullptr && table_.was_elsewhere(sensor, *provenance.served)) ||
         (takeovers != nullptr && std::ranges::binary_search(*takeovers, sensor)) ||
         (newcomers != nullptr && provenance.segment.empty() &&
          std::ranges::binary_search(*newcomers, sensor));
}

void Batch::end_hold(Slot sensor, Micros unix_time) {
  if (table_.sensors()[sensor].hold == 0) return;
  if (!is_in_reach(sensor)) return out_of_reach.push_back({sensor, std::nullopt});
  const HoldEnd::Kind kind = unix_time == arrival_ ? HoldEnd::Kind::unstamped : HoldEnd::Kind::stamped;
  hold_ends.push_back({sensor, unix_time, offers.size(), kind, arrival_});
}

void Batch::restart_hold(Slot sensor) {
  if (table_.sensors()[sensor].hold > 0 && is_in_reach(sensor))
    hold_ends.push_back({sensor, arrival_, offers.size(), HoldEnd::Kind::restart, arrival_});
}

void Batch::announce(std::size_t offer, HoldEnd::Kind kind, Micros unix_time) {
  const Slot sensor = offers[offer].sensor;
  if (!table_.is_held(sensor)) return;
  hold_ends.insert(std::ranges::upper_bound(hold_ends, offer, {}, &HoldEnd::earlier_offers),
                   {sensor, unix_time, offer, kind, arrival_});
}

void Batch::order_hold_ends_by_time(std::size_t first_offer, std::size_t first_end) {
  // The value behind a wrong time takes over anyway, and in a retry it could not revive the hold.
  const auto is_needless = [&](const HoldEnd& end) {
    return end.keeps_place && !has_no_offer_from(end.sensor, end.earlier_offers);
  };
  hold_ends.erase(std::remove_if(hold_ends.begin() + static_cast<std::ptrdiff_t>(first_end), hold_ends.end(),
                                 is_needless),
                  hold_ends.end());
  const std::span<HoldEnd> ends = std::span(hold_ends).subspan(first_end);
  if (ends.empty()) return;
  std::map<Slot, std::size_t> newest_offers;
  for (const HoldEnd& end : ends) newest_offers.emplace(end.sensor, offers.size());
  for (std::size_t index = first_offer; index < offers.size(); ++index) {
    const auto newest = newest_offers.find(offers[index].sensor);
    if (newest == newest_offers.end()) continue;
    if (newest->second == offers.size() || offers[index].unix_time >= offers[newest->second].unix_time)
      newest->second = index;
  }
  for (HoldEnd& end : ends) {
    if (end.keeps_place) continue;
    const std::size_t newest = newest_offers.at(end.sensor);
    if (newest < offers.size() && offers[newest].unix_time != arrival_ && end.stated_time &&
        std::pair(offers[newest].unix_time, newest) >= std::pair(*end.stated_time, end.earlier_offers))
      end.unix_time = *end.stated_time;
    // Of two with one time, the second line is the later.
    if (newest < offers.size() &&
        std::pair(offers[newest].unix_time, newest) >= std::pair(end.unix_time, end.earlier_offers)) {
      if (end.unix_time == offers[newest].unix_time) continue;
      end.kind = HoldEnd::Kind::past;
    }
    end.earlier_offers = offers.size();
  }
  std::ranges::sort(ends, {},
                    [](const HoldEnd& end) { return std::pair(end.earlier_offers, end.unix_time); });
}

bool Batch::has_no_offer_from(Slot sensor, std::size_t first) const {
  for (; indexed_offers_ < offers.size(); ++indexed_offers_) {
    if (table_.is_held(offers[indexed_offers_].sensor))
      last_offers_[offers[indexed_offers_].sensor] = indexed_offers_;
  }
  const auto last = last_offers_.find(sensor);
  return last == last_offers_.end() || last->second < first;
}

bool Batch::end_holds_of(std::string_view device, Micros unix_time) {
  const std::vector<Slot> sensors = table_.held_sensors_of(device);
  for (const Slot sensor : sensors) end_hold(sensor, unix_time);
  return !sensors.empty();
}

void Batch::end_holds_by_message(std::string_view device, const Mapping& mapping) {
  const std::size_t earlier_ends = hold_ends.size();
  end_holds_of(device, arrival_);
  for (HoldEnd& end : std::span(hold_ends).subspan(earlier_ends))
    end.stated_time = time_of_message(annotations_, mapping, arrival_);
}

// Whether a field that is no sensor's holds a point's value. A null may also stand for the held values.
bool Batch::is_of_other_point(const Message::Field& field, std::string_view name,
                              const Message& message) const {
  if (is_of_heartbeat(field.key)) return false;
  const bool is_null = field.text.data() == nullptr;
  const bool is_missing_number =
      field.text.empty() && (is_quantity(field.key) || is_among({"hum", "rh"}, field.key));
  if (!is_null) return is_like_value(field.text) || is_missing_number;
  const std::string prefix = fmt::format("{}.", name);
  return !is_among({"value", "values", "val", "v", "data", "payload", "readings", "message", "msg", "metrics",
                    "measurements", "fields", "points", "sensors", "result", "telemetry"},
                   field.key) &&
         std::ranges::none_of(table_.held_fields_of(message.device),
                              [&](const auto& held) { return held.second.starts_with(prefix); });
}

// A quality is always some value's. Any other status may be the whole device's.
StatusReach::Kind Batch::reach_of(const Annotation& status, const Message& message) {
  using enum StatusReach::Kind;
  const SensorTable::Name* const device = table_.find_name(message.device);
  const std::string_view item = message.objects[status.field->object].name;
  const auto is_other_value = [&](const auto& unmatched) {
    const Message::Field& field = *unmatched.first;
    // The field that names an element is no value, even if the name is a number.
    if (field.object != status.field->object || (!item.empty() && field.text.data() == item.data()))
      return false;
    return (!item.empty() && field.key == item) ||
           (status.role == Role::quality && (is_of_other_point(field, unmatched.second, message) ||
                                             is_value_of_opc_node(field, *status.field, message)));
  };
  if (const auto own = item.empty() ? std::nullopt : table_.match(device, message.device, item, name_))
    return table_.is_held(own->sensor) ? all : none;
  if (status.subject.empty() && std::ranges::any_of(unmatched_, is_other_value)) return none;
  const std::string_view name = status.field->object != 0 && item.empty() ? status.subject : item;
  if (name.empty() || is_part_of(name, message.device)) return all;
  if (const auto match = table_.match(device, message.device, name, name_))
    return table_.is_held(match->sensor) ? all : none;
  const auto is_under_item = [&](const auto& held) { return is_part_of(item, held.second); };
  if (item.empty() || std::ranges::any_of(table_.held_fields_of(message.device), is_under_item)) return all;
  return status.role == Role::quality ? if_labelled : unless_named;
}

void Batch::end_holds_by_status(const Message& message, const Mapping& mapping) {
  const auto may_be_bad = [](const Annotation& each) {
    return is_status(each.role) && each.quality != Quality::good && !each.is_used;
  };
  if (std::ranges::none_of(annotations_.all(), may_be_bad)) return;
  std::ranges::sort(held_in_message_);
  std::vector<std::pair<Slot, std::string_view>> absent = table_.held_fields_of(message.device);
  // An element of a list that has a sensor's name tells only of that sensor.
  const auto is_other_item = [&](const auto& held) { return held.second != message.objects[0].name; };
  if (!std::ranges::all_of(absent, is_other_item)) std::erase_if(absent, is_other_item);
  std::erase_if(absent,
                [&](const auto& held) { return std::ranges::binary_search(held_in_message_, held.first); });
  if (absent.empty()) return;

  using enum StatusReach::Kind;
  std::vector<StatusReach::Kind> reaches;
  for (const Annotation& each : annotations_.all())
    reaches.push_back(is_status(each.role) && each.is_used ? none
                      : may_be_bad(each)                   ? reach_of(each, message)
                                                           : all);
  for (const StatusReach::Kind kind : {all, unless_named, if_labelled}) {
    if (std::ranges::count(reaches, kind) > 0) end_absent_holds(message, mapping, reaches, kind, absent);
  }
}

// The statuses that reach at least that far are read as they would be beside the values.
void Batch::end_absent_holds(const Message& message, const Mapping& mapping,
                             std::span<const StatusReach::Kind> reaches, StatusReach::Kind least,
                             std::vector<std::pair<Slot, std::string_view>>& absent) {
  FilledMessage filled(message, mapping);
  Message& whole = filled.message;
  std::vector<std::string> elements;
  for (std::size_t index = 0; const Annotation& each : annotations_.all()) {
    const StatusReach::Kind reach = reaches[index++];
    if (reach > least) whole.fields[each.field - message.fields.data()] = {};
    if (least != StatusReach::Kind::all && reach >= least && reach != StatusReach::Kind::none)
      elements.push_back(place_of_element(message.objects[each.field->object].name));
  }
  std::erase_if(whole.fields, [](const Message::Field& field) { return field.path.empty(); });
  for (const auto& [sensor, name] : absent) filled.add_stand_in(name);
  Annotations annotations;
  if (!annotations.read(whole, mapping, table_)) return;
  const SensorTable::Name* const device = table_.find_name(message.device);
  const auto stand_ins = std::span(whole.fields).last(absent.size());
  for (std::size_t index = 0; const auto& held : std::exchange(absent, {})) {
    const Message::Field& field = stand_ins[index++];
    const auto match = table_.match(device, message.device, held.second, name_);
    if (!match) continue;
    const ReadingContext reading{whole, field, annotations, mapping, *match, last_measurement_units_, table_};
    if (!is_plainly_bad(reading)) {
      absent.push_back(held);
      continue;
    }
    const std::size_t earlier_ends = hold_ends.size();
    Micros time = 0;
    bool zone_is_assumed = false;
    end_hold(match->sensor, reading.find_time(arrival_, time, zone_is_assumed) ? arrival_ : time);
    if (hold_ends.size() > earlier_ends) hold_ends.back().reach = StatusReach::of(message, least, elements);
    derivations_.clear();  // It is no model for others.
  }
}

std::string Batch::cause_of(const Offer& offer, Verdict refusal) const {
  const bool is_about_time = refusal == Verdict::late || refusal == Verdict::beyond_horizon;
  const auto number = static_cast<std::size_t>(&offer - offers.data());
  if (!is_about_time || !std::ranges::binary_search(offers_in_assumed_zones_, number)) return "";
  return describe_other_zone(offer.unix_time, arrival_);
}

void Batch::refuse(std::string_view name, Objection objection, std::optional<Micros> time) {
  ++refused_counts[static_cast<std::size_t>(objection.verdict)];
  name = name.substr(0, max_name_bytes);
  const bool is_first = !std::exchange(has_refused_in_message_, true);
  if (loss_count == 0 && (is_first || objection.verdict != Verdict::unknown_sensor)) {
    telling_refusal_.name = name;
    telling_refusal_.verdict = to_string(objection.verdict);
    telling_refusal_.cause = objection.cause;
  }
  if (refusals.size() == max_described) return;
  refusals.push_back({std::string(name), to_string(objection.verdict), std::move(objection.cause), time});
}

void Batch::add_malformed(std::string_view where, std::string_view cause) {
  ++malformed_count;
  where = where.substr(0, max_name_bytes);
  if (loss_count++ == 0) first_loss = fmt::format("{}: {}", where, cause);
  if (refusals.size() < max_described)
    refusals.push_back({std::string(where), malformed_verdict, std::string(cause)});
}

const std::vector<NamedUnit>& Batch::units_of_measurement(const Message& message, const Mapping& mapping) {
  // A measurement that names the device is read as that name.
  const bool may_hold_unit =
      message.measurement.data() != message.device.data() && !(mapping.unit && mapping.unit->empty());
  const std::string_view measurement = may_hold_unit ? message.measurement : "";
  if (measurement != last_measurement_) {
    last_measurement_ = measurement;
    last_measurement_units_ = recall<units_in_measurement>(measurement);
  }
  return last_measurement_units_;
}

}  // namespace grove::gateway
