#pragma once

#include <cstdint>
#include <string_view>

#include "model/campus/unit.h"

namespace grove::gateway {

// The unit that a name ends in.
struct NamedUnit {
  enum class Certainty : std::uint8_t {
    none,
    doubtful,  // zone_f may be the sixth zone.
    letter,    // temp_f
    word,      // power_kw
    stated,    // power [kW], or the measurement °F.
  };

  const Unit* unit = nullptr;
  Certainty certainty = Certainty::none;

  std::string_view spelling() const { return unit->spellings.substr(0, unit->spellings.find(' ')); }
};

// Of a path, only the last key counts that is neither an index nor `value`.
NamedUnit unit_in_name(std::string_view name);

// A measurement may be just a unit, as Home Assistant writes them.
NamedUnit unit_in_measurement(std::string_view measurement);

// Whether it has a word such as temp or power.
bool names_a_quantity(std::string_view name);

}  // namespace grove::gateway
