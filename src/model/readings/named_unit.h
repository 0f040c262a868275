#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "model/campus/unit.h"

// The one rule for units in the names of sensors, fields and columns. docs/dev/inputs.md states it.
namespace grove {

struct NamedUnit {
  enum class Certainty : std::uint8_t {
    none,
    initial,   // zone_f may be the sixth zone.
    doubtful,  // level_in, or chiller_500_kW_load.
    letter,    // temp_f
    word,      // power_kw, kW_total
    stated,    // power [kW], or the measurement °F.
  };

  const Unit* unit = nullptr;
  Certainty certainty = Certainty::none;
  bool is_last = true;
  bool is_divided = false;           // The cm of speed_cm_per_s.
  bool has_factor = false;           // temp_x10, which does not say whether to multiply or to divide.
  bool is_for_its_quantity = false;  // It says nothing to a metric of another.
  bool may_be_rating = false;        // solar_5_kw

  bool is_sure() const { return certainty >= Certainty::letter && !may_be_rating; }
  std::string_view spelling() const { return unit->spellings.substr(0, unit->spellings.find(' ')); }
};

// Every word of the name that may be a unit, with the ending first. A factor comes last, and has no unit.
std::vector<NamedUnit> units_in_name(std::string_view name);

// A measurement may be just a unit, as Home Assistant writes them.
std::vector<NamedUnit> units_in_measurement(std::string_view measurement);

// The surest that converts to the metric's unit, or else one that is plainly of another quantity, or none.
// A factor with no unit is one of the metric's.
NamedUnit unit_for(const Unit* metric_unit, const std::vector<NamedUnit>& named);

// For the name of a whole device, since those are often told apart by a letter.
NamedUnit as_name_of_device(NamedUnit named);

// A word anywhere in the text that can only be a unit, or "": "TempF", "kW Demand", "Temp°F", "power_kw_avg".
std::string_view unit_within(std::string_view text);

// What a name or a description surely says its values are in, or null. Unlike "500 kW chiller".
const Unit* sure_unit_in(std::string_view text);

// Whether a description ends in a unit of another quantity than the metric's: "Delivered (kWh)" for a power.
// A "kWh meter" has a power too.
bool ends_in_other_unit(std::string_view text, const Unit* metric_unit);

// Every word of a remark that may give values their unit. That is one which can only be a unit, and any other
// that ends a phrase or follows "in", unless it is a size or a label: "2 m", "Type: K".
std::vector<std::string_view> units_mentioned_in(std::string_view text);

// Such as "avg", in lower case.
bool is_statistic(std::string_view word);

// Whether a unit's spelling may mean something else after that text: "Zone C", "Solar 5 kW".
bool may_be_label_or_rating(std::string_view before, std::string_view unit);

// A power or an energy, which are often taken for each other.
bool is_electric(const Unit* unit);

// Names such as t_in and t_min end in what could be a unit, but is not.
bool may_end_a_name(const Unit* unit);

}  // namespace grove
