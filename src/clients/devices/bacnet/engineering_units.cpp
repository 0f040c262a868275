#include "clients/devices/bacnet/engineering_units.h"

#include <algorithm>

namespace grove::bacnet {
namespace {

struct Entry {
  std::uint64_t code;
  std::string_view unit;
};

// In the order of the codes. No two differ only in letter case, since metrics are named after them.
constexpr Entry entries[] = {
    // clang-format off
    {0, "m2"}, {1, "ft2"}, {2, "mA"}, {3, "A"}, {4, "ohm"}, {5, "V"}, {6, "kV"}, {7, "megavolts"},
    {8, "VA"}, {9, "kVA"}, {10, "MVA"}, {11, "var"}, {12, "kvar"}, {13, "Mvar"}, {14, "degrees-phase"},
    {15, "power-factor"}, {16, "J"}, {17, "kJ"}, {18, "Wh"}, {19, "kWh"}, {20, "Btu"}, {21, "therms"},
    {22, "ton-hours"}, {23, "J/kg"}, {24, "Btu/lb"}, {27, "Hz"}, {28, "g/kg"}, {29, "%RH"}, {30, "mm"},
    {31, "m"}, {32, "in"}, {33, "ft"}, {34, "W/ft2"}, {35, "W/m2"}, {36, "lm"}, {37, "lx"}, {38, "fc"},
    {39, "kg"}, {40, "lb"}, {41, "tons-mass"}, {42, "kg/s"}, {43, "kg/min"}, {44, "kg/h"}, {45, "lb/min"},
    {46, "lb/h"}, {47, "W"}, {48, "kW"}, {49, "MW"}, {50, "Btu/h"}, {51, "horsepower"},
    {52, "tons-refrigeration"}, {53, "Pa"}, {54, "kPa"}, {55, "bar"}, {56, "psi"}, {57, "cmH2O"},
    {58, "inH2O"}, {59, "mmHg"}, {60, "cmHg"}, {61, "inHg"}, {62, "degC"}, {63, "K"}, {64, "degF"},
    {70, "days"}, {71, "h"}, {72, "min"}, {73, "s"}, {74, "m/s"}, {75, "km/h"}, {76, "ft/s"},
    {77, "ft/min"}, {78, "mph"}, {79, "ft3"}, {80, "m3"}, {81, "imperial-gallons"}, {82, "L"},
    {83, "USgal"}, {84, "cfm"}, {85, "m3/s"}, {86, "imperial-gallons-per-minute"}, {87, "L/s"},
    {88, "L/min"}, {89, "USgpm"}, {90, "deg"}, {95, ""}, {96, "ppm"}, {97, "ppb"}, {98, "%"}, {103, "rad"},
    {104, "rpm"}, {117, "Btu/lb"}, {118, "cm"}, {120, "delta-degF"}, {121, "delta-K"}, {122, "kohm"},
    {124, "mV"}, {125, "kJ/kg"}, {126, "MJ"}, {129, "kHz"}, {132, "milliwatts"}, {133, "hPa"},
    {134, "mbar"}, {135, "m3/h"}, {136, "L/h"}, {142, "ft3/s"}, {146, "MWh"}, {147, "kBtu"}, {148, "MMBtu"},
    {149, "kJ/kg"}, {157, "kBtu/h"}, {159, "ms"}, {165, "m3/min"}, {191, "ft3/h"}, {193, "km"}, {195, "g"},
    {197, "mL"}, {198, "mL/s"}, {199, "dB"}, {203, "varh"}, {204, "kvarh"}, {206, "mmH2O"}, {210, "g/kg"},
    {217, "g/m3"}, {218, "mg/m3"}, {219, "ug/m3"}, {232, "dBA"}, {233, "NTU"}, {234, "pH"}, {240, "kVAh"},
    {242, "varh"}, {243, "kvarh"}, {249, "m3/d"},
    // clang-format on
};

}  // namespace

std::string unit_of(std::uint64_t code) {
  const auto found = std::ranges::equal_range(entries, code, {}, &Entry::code);
  return found.empty() ? "bacnet-unit-" + std::to_string(code) : std::string(found.front().unit);
}

}  // namespace grove::bacnet
