#include "gateway/payloads/element_label.h"

#include "gateway/payloads/value_place.h"
#include "model/readings/named_unit.h"
#include "model/readings/recall.h"
#include "model/readings/vocabulary.h"

namespace grove::gateway {
namespace {

enum class Key : std::uint8_t { other, id, name, kind };

Key read_label_key(std::string_view key) {
  const std::vector<std::string_view> words = words_of_key(key);
  const std::string_view last = words.empty() ? "" : words.back();
  if (is_among({"type", "kind", "phenomenon", "quantity", "measurand", "parameter"}, last)) return Key::kind;
  if (is_among({"name", "label", "title", "description", "sensor", "point", "tag", "key"}, last))
    return Key::name;
  return is_among({"id", "channel", "index", "address"}, last) ? Key::id : Key::other;
}

struct Kind {
  std::string_view word;
  std::string_view quantity;  // As a Unit has it.
};

// These words also name places and things, so they tell a quantity only as the whole of a kind.
constexpr auto kinds = std::to_array<Kind>({
    // clang-format off
    {"moisture", "share"}, {"light", "illuminance"}, {"luminosity", "illuminance"}, {"brightness", "illuminance"},
    {"uv", "irradiance"}, {"radiation", "irradiance"}, {"irradiance", "irradiance"}, {"rain", "length"},
    {"rainfall", "length"}, {"precipitation", "length"}, {"conductivity", "conductivity"}, {"pm", "density"},
    {"voc", "concentration"}, {"tvoc", "concentration"}, {"gust", "speed"}, {"direction", ""}, {"ph", ""},
    {"noise", ""}, {"latitude", ""}, {"longitude", ""},
    // clang-format on
});

// "Light Intensity" and "PM2.5" give light and PM.
const Kind* kind_in(std::string_view text) {
  std::vector<std::string_view> words = text == "pH" ? std::vector{text} : words_of_key(text);
  while (!words.empty() && (absl::ascii_isdigit(words.back()[0]) ||
                            is_among({"sensor", "intensity", "index", "gauge", "level"}, words.back())))
    words.pop_back();
  const auto* const found = std::ranges::find_if(
      kinds, [&](const Kind& kind) { return !words.empty() && same_but_for_case(kind.word, words.back()); });
  return found == kinds.end() ? nullptr : found;
}

// A heating's flow has a temperature, and a battery has a power.
bool may_name_a_place(std::string_view text) {
  return before_last_words("flow", text) || before_last_words("battery", text);
}

bool is_of_another_quantity(std::string_view text, Key key, const MetricReader& metric) {
  if (is_name_of_another_quantity(text, metric.name(), metric.unit()))
    return key == Key::kind || !may_name_a_place(text);
  const Kind* const kind = key == Key::kind ? recall<kind_in>(text) : nullptr;
  if (kind == nullptr || names_quantity_of(text, metric.name(), metric.unit()) ||
      recall<kind_in>(metric.name()) == kind)
    return false;
  // Nearly anything may be given in per cent, and a light or a heater draws power.
  const Unit* const unit = metric.unit();
  if (unit == nullptr || unit->quantity == "share" || is_electric(unit))
    return kind->quantity != "share" && !is_electric(unit) && recall<names_any_quantity>(metric.name());
  return unit->quantity != kind->quantity &&
         is_among({"temperature", "pressure", "illuminance", "voltage"}, unit->quantity);
}

}  // namespace

const Message::Field* label_of_another_quantity(const ReadingContext& reading) {
  const Message::Field& field = reading.field;
  const Message::Object& element = reading.message.objects[field.object];
  if (element.position.count == 0 || field.key == element.name || recall<names_any_quantity>(field.key) ||
      !recall<units_in_name>(field.key).empty())
    return nullptr;
  const bool is_the_value = is_value_key(field.key) || recall<is_general_key_of_value>(field.key);
  const MetricReader& metric = *reading.match.metric;
  // The search is short, since each field of a long element may ask.
  constexpr std::size_t reach = 16;
  const std::size_t at = &field - reading.message.fields.data();
  const std::span rest = std::span(reading.message.fields).subspan(at - std::min(at, reach));
  const Message::Field* label = nullptr;
  for (const Message::Field& other : rest.first(std::min(rest.size(), 2 * reach))) {
    if (other.object != field.object || &other == &field || other.text.size() > max_key_bytes) continue;
    const Key key = recall<read_label_key>(other.key);
    if (NumberText::scan(other.text)) {
      // The label may be about that one.
      if (!is_the_value && key != Key::id && !reading.annotations.has(other)) return nullptr;
    } else if (measure_the_same(recall<find_unit>(other.text), metric.unit())) {
      return nullptr;
    } else if (key != Key::other && is_of_another_quantity(other.text, key, metric) &&
               !is_part_of(other.text, field.path) && !matches(reading.mapping.ignore, other.path)) {
      label = &other;
    }
  }
  return label;
}

}  // namespace grove::gateway
