#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "model/campus/unit.h"

// The keys of messages and the titles of columns that describe readings. Every input reads them here.
// Any other key is named to the user, who declares it in a mapping or an option.
namespace grove {

// What a field says about readings.
enum class Role : std::uint8_t {
  none,
  last_seen,  // When the device was last heard, which outranks the time of the message that repeats it.
  age,
  time,
  date,  // Goes with a time of day.
  unit,
  quantity,  // Which of a device's quantities the value is.
  factor,
  exponent,  // A factor that is given as a power of ten.
  // The rest are statuses.
  quality,
  status,  // Like quality, but its numbers follow no standard.
  code,    // A status whose good numbers are those of OPC and HTTP.
  flags,   // Like a status, but 0 means that none is set.
  state,   // More often a mode, such as "heating".
  remark,  // Free text.
  health,  // A status in words, or a score.
  fault,   // Bad unless it is false, 0 or empty.
  stale,
  valid,
};

constexpr bool is_status(Role role) { return role >= Role::quality; }
constexpr bool is_free_text(Role role) { return role == Role::state || role == Role::remark; }
constexpr bool is_factor(Role role) { return role == Role::factor || role == Role::exponent; }

struct Meaning {
  Role role = Role::none;
  std::uint8_t rank = 0;          // Of several times, the lowest counts.
  std::string_view subject;       // "temperature" in temperature_unit. Empty if it is about every reading.
  std::uint32_t age_unit_ms = 0;  // Of an age.
};

inline constexpr std::size_t max_key_bytes = 256;

// Goes by the key's last words, in any letter case and with any separators. The result points into it.
Meaning read_key(std::string_view key);

// The same for the roles of factors, which read_key() never gives: they need a number under the key.
Meaning read_factor_key(std::string_view key);

// Empty for a general word, as in is_valid and sensor_error, which singles out no reading.
std::string_view as_subject(std::string_view text);

// The role of a lone letter, which only the keys beside it can tell. Role::none if they do not.
Role role_of_letter(std::string_view key, const std::function<bool(std::string_view)>& is_beside);

// Of a key that is just the word for a unit, a quality or a status in another language.
Role role_in_other_language(std::string_view key);

// The runs of letters and of digits, with camel case taken apart. At most 16.
std::vector<std::string_view> words_of_key(std::string_view key);

// Without the words at either end that single out nothing: "temp" for meta_temp_info, and "" for facets.
std::string_view without_general_words(std::string_view subject);

// Such as `value` and `presentValue`: the key of what its object is about.
bool is_value_key(std::string_view key);
// Such as measurementValue or sensor_reading, which say nothing of what is measured.
bool is_general_key_of_value(std::string_view key);

// Such as the air, a radio link or a pump, whose status says nothing against a reading beside it.
bool has_own_status(std::string_view subject);

// Whether its text names or describes something else than a reading. "room": "Bad" is a German bathroom.
bool is_label_key(std::string_view key);

// As in "unit": "AHU-1". No unit is a word with a number after it.
bool names_equipment(std::string_view text);

// Whether the text has a word for this metric's quantity.
bool names_quantity_of(std::string_view text, std::string_view metric, const Unit* metric_unit);

// Whether it is just a word such as "temperature".
bool is_quantity(std::string_view word);

// The part of `key` before `letters`, if they are its last words.
std::optional<std::string_view> before_last_words(std::string_view letters, std::string_view key);

// Whether it has a word such as temp or power, after which a letter is a unit.
bool names_a_quantity(std::string_view name);

// The same, with words such as humidity and battery.
bool names_any_quantity(std::string_view text);

// Whether the text names a quantity, as "rel_humidity" does, and none that this metric could be.
bool names_another_quantity(std::string_view text, std::string_view metric, const Unit* metric_unit);

// The same for a name that may as well be a place's or a machine's. It must end in the quantity, unlike
// "power_meter" and "compressor", and the metric must plainly be another.
bool is_name_of_another_quantity(std::string_view name, std::string_view metric, const Unit* metric_unit);

inline bool is_key_separator(char character) {
  return character == '_' || character == '-' || character == ' ' || character == '.' || character == '@' ||
         character == '/';
}

inline bool same_but_for_case(std::string_view one, std::string_view other) {
  return std::ranges::equal(one, other, {}, absl::ascii_tolower, absl::ascii_tolower);
}

inline bool starts_like(std::string_view text, std::string_view start) {
  return same_but_for_case(text.substr(0, start.size()), start);
}

inline bool is_among(std::initializer_list<std::string_view> words, std::string_view text) {
  return std::ranges::any_of(words, [&](std::string_view word) { return same_but_for_case(word, text); });
}

}  // namespace grove
