#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/readings/vocabulary.h"

// A number beside a value may scale it, as SunSpec's W_SF does. Nothing shows whether the sender has applied
// it, so it is never used. In files, messages and lines alike, it must agree with the declared scale.
namespace grove {

// Whether it is -1, -2 or the like, or 0.1, 0.01 or the like, as other things of the same name seldom are.
bool is_plain_factor(std::string_view text);

// How far a factor with this key and subject is from the value of that name and metric, or nothing if it is
// about another. Only the nearest count.
std::optional<std::uint32_t> distance_of_factor(std::string_view key, bool is_plain, std::string_view subject,
                                                std::string_view name, std::string_view metric,
                                                const Unit* metric_unit);

// Whether these are the keys of an electricity meter, whose lone "factor" is its power factor. For a plain
// factor they must show that it measures one.
template <class Keys>
bool are_keys_of_a_meter(const Keys& keys, bool is_plain) {
  const auto has = [&](std::string_view word) {
    return std::ranges::any_of(keys, [&](std::string_view key) { return starts_like(key, word); });
  };
  return has("power") && (has("voltage") || has("current")) &&
         (!is_plain || has("apparent") || has("reactive"));
}

bool may_be_power_factor(std::string_view key, std::string_view text);

// What the user must declare. Empty if the factor's text agrees with the scale `declared`, or is no number.
std::string missing_scale(Role role, std::string_view text, double declared);

}  // namespace grove
