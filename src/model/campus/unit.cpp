#include "model/campus/unit.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <string>
#include <unordered_map>

#include "model/campus/names.h"

namespace grove {
namespace {

constexpr std::int64_t kilo = 1'000;
constexpr std::int64_t mega = 1'000'000;
constexpr std::int64_t giga = 1'000'000'000;

// Spellings are as plain_spelling() leaves them. Factors are the units' definitions.
constexpr Unit units[] = {
    {"temperature", "C Cel celsius centigrade"},
    {"temperature", "F fahrenheit", 5, 9, -160},
    {"temperature", "K kelvin", 100, 100, -27'315},
    {"temperature", "millicelsius millidegreescelsius mdegC", 1, kilo},
    {"temperature", "centicelsius centidegreescelsius", 1, 100},
    {"temperature", "decicelsius decidegreescelsius", 1, 10},
    {"share", "% %RH RH% RH %rF %r.F. %r.H. %HR %rel. percent pct percentrelativehumidity"},
    {"share", "0..1", 100},
    {"concentration", "ppm ppmv partspermillion"},
    {"concentration", "ppb ppbv partsperbillion", 1, kilo},
    {"density", "ug/m3 ugm3 mcg/m3"},
    {"density", "mg/m3 mgm3", kilo},
    {"density", "g/m3", mega},
    {"power", "W watt watts"},
    {"power", "mW milliwatts", 1, kilo},
    {"power", "kW kilowatt kilowatts kWel kWth кВт", kilo},
    {"power", "MW megawatt megawatts", mega},
    {"power", "Btu/h btuh", 105'505'585'262, 3600 * 100'000'000LL},
    {"power", "kBtu/h MBH kbtuh", 105'505'585'262, 3600 * 100'000LL},
    {"power, in horses", "horsepower"},
    {"power, in tons", "tons tonsrefrigeration"},
    {"apparent power", "VA voltamperes"},
    {"apparent power", "kVA kilovoltamperes", kilo},
    {"reactive power", "var"},
    {"reactive power", "kvar", kilo},
    {"reactive power", "mvar", 1, kilo},
    {"reactive power", "Mvar MVAr MVAR MVar", mega},
    {"energy", "J joule joules Ws"},
    {"energy", "kJ kilojoules", kilo},
    {"energy", "MJ megajoules", mega},
    {"energy", "GJ", giga},
    {"energy", "Wmin", 60},
    {"energy", "mWh", 3600, kilo},
    {"energy", "Wh W.h watthours wattstunden", 3600},
    {"energy", "kWh kW.h kilowatthours kilowattstunden кВтч", 3600 * kilo},
    {"energy", "MWh megawatthours", 3600 * mega},
    {"energy", "GWh", 3600 * giga},
    {"energy", "Btu btus", 105'505'585'262, 100'000'000},
    {"energy", "kBtu", 105'505'585'262, 100'000},
    {"energy", "MMBtu", 105'505'585'262, 100},
    {"energy, reactive", "varh"},
    {"energy, reactive", "kvarh", kilo},
    {"energy, apparent", "VAh"},
    {"energy, apparent", "kVAh", kilo},
    {"energy, in therms", "therms"},
    {"energy, in ton-hours", "tonhours tonhrs tonhr"},
    {"energy, in calories", "kcal"},
    {"energy, in calories", "Mcal", kilo},
    {"energy, in calories", "Gcal", mega},
    {"voltage", "V volt volts Vrms VDC"},
    {"voltage", "mV millivolts", 1, kilo},
    {"voltage", "microvolts", 1, mega},
    {"voltage", "kV kilovolts", kilo},
    {"current", "A amp amps ampere amperes"},
    {"current", "mA milliamperes", 1, kilo},
    {"current", "kA", kilo},
    {"charge", "Ah"},
    {"charge", "mAh", 1, kilo},
    {"resistance", "Ohm ohms Ω"},
    {"resistance", "kOhm kohms kΩ", kilo},
    {"frequency", "Hz hertz"},
    {"frequency", "kHz", kilo},
    {"pressure", "Pa pascal pascals"},
    {"pressure", "hPa mbar hectopascals millibars", 100},
    {"pressure", "kPa kilopascals", kilo},
    {"pressure", "MPa", mega},
    {"pressure", "mPa", 1, kilo},
    {"pressure", "cbar", kilo},
    {"pressure", "bar bars", 100 * kilo},
    {"pressure", "psi psig poundsforcepersquareinch poundspersquareinch", 44'482'216'152'605, 6'451'600'000},
    {"pressure", "mmHg millimetersofmercury", 133'322'387'415, giga},
    {"pressure", "inHg in.Hg inchesofmercury", 3'386'388'640'341, giga},
    {"pressure", "inH2O inWC inWG in.w.c. in.wc in/wc in.w.g. in.H2O inchesofwater", 24'908'891, 100 * kilo},
    {"pressure", "mmH2O millimetersofwater", 980'665, 100 * kilo},
    {"pressure", "cmH2O centimetersofwater", 980'665, 10 * kilo},
    {"illuminance", "lx lux luxes"},
    {"illuminance", "klx klux kilolux", kilo},
    {"illuminance", "fc footcandles lum/ft2", 100 * mega, 9'290'304},
    {"irradiance", "W/m2 Wm2 W/sqm"},
    {"irradiance", "kW/m2", kilo},
    {"volume", "L liter liters litre litres ltr"},
    {"volume", "mL", 1, kilo},
    {"volume", "m3 cubicmeters cbm cu.m", kilo},
    {"volume", "ft3 cubicfeet cuft cu.ft", 28'316'846'592, giga},
    {"volume", "USgal usgallons", 3'785'411'784, giga},
    {"volume", "CCF HCF", 28'316'846'592, 10 * mega},
    {"volume", "MCF", 28'316'846'592, mega},
    {"volume, in gallons", "gal"},
    {"volume, in gallons", "kgal", kilo},
    {"flow", "L/s lps"},
    {"flow", "L/min lpm lmin", 1, 60},
    {"flow", "L/h lph", 1, 3600},
    {"flow", "m3/s", kilo},
    {"flow", "m3/h m3h m3h1 m3ph cmh", kilo, 3600},
    {"flow", "cfm ft3/min", 28'316'846'592, 60 * giga},
    {"flow", "USgpm usgallonsperminute", 3'785'411'784, 60 * giga},
    {"flow", "mL/s", 1, kilo},
    {"flow", "mL/min", 1, 60 * kilo},
    {"flow", "L/d", 1, 86'400},
    {"flow", "m3/min", kilo, 60},
    {"flow", "m3/d", kilo, 86'400},
    {"flow", "cfs ft3/s", 28'316'846'592, giga},
    {"flow", "cfh ft3/h", 28'316'846'592, 3600 * giga},
    {"flow, in gallons", "gpm gal/min"},
    {"flow, in gallons", "gph gal/h", 1, 60},
    {"flow, in gallons", "gpd gal/d", 1, 1440},
    {"speed", "m/s mps"},
    {"speed", "km/h kph kmh kmh1 kmph", kilo, 3600},
    {"speed", "mph mi/h", 44'704, 100 * kilo},
    {"speed", "kn kt kts knot knots", 1852, 3600},
    {"speed", "ft/min fpm", 508, 100 * kilo},
    {"speed", "ft/s", 3048, 10 * kilo},
    {"speed, as a force", "Beaufort Bft"},
    {"speed", "mm/d", 1, 86'400 * kilo},
    {"speed", "in/d", 254, 864 * mega},
    {"speed", "mm/h", 1, 3600 * kilo},
    {"speed", "in/h", 254, 36 * mega},
    {"length", "m meters metres"},
    {"length", "mm millimeters", 1, kilo},
    {"length", "cm", 1, 100},
    {"length", "km", kilo},
    {"length", "in inch inches", 254, 10 * kilo},
    {"length", "ft feet", 3048, 10 * kilo},
    {"length", "miles mi", 1'609'344, kilo},
    {"mass", "g grams"},
    {"mass", "kg", kilo},
    {"mass", "lb lbs pounds", 45'359'237, 100 * kilo},
    {"flow, by mass", "kg/s"},
    {"flow, by mass", "kg/min", 1, 60},
    {"flow, by mass", "kg/h", 1, 3600},
    {"flow, by mass", "lb/h lbs/h", 45'359'237, 360 * giga},
    {"duration", "s sec seconds"},
    {"duration", "ms milliseconds", 1, kilo},
    {"duration", "min minutes", 60},
    {"duration", "h hr hours", 3600},
};

std::string plain_spelling(std::string_view spelling) {
  static const std::vector<std::pair<absl::string_view, absl::string_view>> replacements = {
      {" ", ""},
      {"\u00a0", ""},
      {"_", ""},
      {"-", ""},
      {"^", ""},
      {"·", ""},
      {"⋅", ""},
      {"（", ""},
      {"）", ""},
      {"°", ""},
      {"º", ""},
      {"˚", ""},
      {"℃", "C"},
      {"℉", "F"},
      {"µ", "u"},
      {"μ", "u"},
      {"²", "2"},
      {"³", "3"},
      {"₂", "2"},
      {"/hour", "/h"},
      {"/hr", "/h"},
      {"/minute", "/min"},
      {"/second", "/s"},
      {"/sec", "/s"},
      // A degree sign as HOBOware writes it on a Mac, and in Windows-1252.
      {"*", ""},
      {"\xb0", ""},
      // What comes before °, µ and ² if UTF-8 was read as Windows-1252.
      {"Â", ""}};
  std::string plain = absl::StrReplaceAll(normalized(spelling), replacements);
  for (const std::string_view degrees : {"degrees", "degree", "degrés", "degré", "deg.", "deg", "graden",
                                         "grados", "gradi", "grad", "graus"}) {
    if (absl::AsciiStrToLower(plain).starts_with(degrees)) return plain.substr(degrees.size());
  }
  return plain;
}

// As in "wmoUnit:degC", "unitEnumSet.degF" and the tag "unit=F".
std::string_view without_label(std::string_view spelling) {
  const std::size_t mark = spelling.find_first_of(":=.");
  if (mark == spelling.npos) return spelling;
  const std::string label = absl::AsciiStrToLower(std::string(spelling.substr(0, mark)));
  const bool is_label = spelling[mark] == '.'
                            ? label == "unitenumset"
                            : label == "unit" || label == "units" || label == "uom" || label == "wmounit";
  return is_label ? spelling.substr(mark + 1) : spelling;
}

// "kilometersperhour" gives km/h.
std::string in_symbols(const std::string& lower_case) {
  static const std::vector<std::pair<absl::string_view, absl::string_view>> symbols = {
      // clang-format off
      {"micro", "u"}, {"milli", "m"}, {"centi", "c"}, {"hecto", "h"}, {"kilo", "k"}, {"mega", "M"}, {"giga", "G"},
      {"per", "/"}, {"second", "s"}, {"sec", "s"}, {"minute", "min"}, {"hours", "h"}, {"hour", "h"}, {"hrs", "h"},
      {"hr", "h"}, {"day", "d"}, {"watts", "W"}, {"watt", "W"}, {"kw", "kW"}, {"joules", "J"}, {"joule", "J"},
      {"btus", "Btu"}, {"btu", "Btu"}, {"volts", "V"}, {"volt", "V"}, {"amperes", "A"}, {"ampere", "A"},
      {"amps", "A"}, {"amp", "A"}, {"hertz", "Hz"}, {"pascals", "Pa"}, {"pascal", "Pa"}, {"grams", "g"},
      {"gram", "g"}, {"liters", "L"}, {"liter", "L"}, {"gallons", "gal"}, {"gallon", "gal"}, {"meters", "m"},
      {"meter", "m"}, {"miles", "mi"}, {"feet", "ft"}, {"inches", "in"}, {"cubicmeters", "m3"},
      {"cubicmeter", "m3"}, {"cubicfeet", "ft3"}, {"squaremeter", "m2"}, {"lper", "L/"}, {"gal", "gal"},
      // clang-format on
  };
  return absl::StrReplaceAll(absl::StrReplaceAll(lower_case, {{"tre", "ter"}}), symbols);
}

struct Spellings {
  std::unordered_map<std::string, const Unit*> exact;
  std::unordered_map<std::string, const Unit*> lower_case;  // Null where two units share one.

  Spellings() {
    for (const Unit& unit : units) {
      for (const absl::string_view spelling : absl::StrSplit(std::string(unit.spellings), ' ')) {
        exact.emplace(spelling, &unit);
        const auto [entry, is_first] = lower_case.emplace(absl::AsciiStrToLower(spelling), &unit);
        if (!is_first) entry->second = nullptr;
      }
    }
  }
};

const Unit* find_plain(const std::string& plain) {
  static const Spellings known;
  if (const auto found = known.exact.find(plain); found != known.exact.end()) return found->second;
  // MV is not mV.
  if (plain.starts_with('M') && plain.size() == 2) return nullptr;
  const auto found = known.lower_case.find(absl::AsciiStrToLower(plain));
  if (found != known.lower_case.end()) return found->second;
  if (plain.size() < 4 || plain.find_first_of("01456789") != plain.npos) return nullptr;
  const auto spelt_out = known.exact.find(in_symbols(absl::AsciiStrToLower(plain)));
  // "Milli" is no metre, and a column "Hour" or "Minute" has no durations.
  const bool is_unit =
      spelt_out != known.exact.end() && spelt_out->first.size() > 1 && spelt_out->first != "min";
  return is_unit ? spelt_out->second : nullptr;
}

}  // namespace

const Unit* find_unit(std::string_view spelling) {
  constexpr std::size_t max_spelling_bytes = 48;
  if (spelling.size() > max_spelling_bytes) return nullptr;
  if (const Unit* const unit = find_plain(plain_spelling(without_label(spelling)))) return unit;
  // These come second, since "in Hg" and "in.w.c." are units as a whole.
  for (const std::string_view preposition :
       {"in ", "In ", "IN ", "en ", "En ", "EN ", "em ", "i ", "w ", "v "}) {
    if (spelling.starts_with(preposition))
      return find_plain(plain_spelling(spelling.substr(preposition.size())));
  }
  const bool is_abbreviated = spelling.size() > 2 && spelling.ends_with('.');
  return is_abbreviated ? find_plain(plain_spelling(spelling.substr(0, spelling.size() - 1))) : nullptr;
}

bool measure_the_same(const Unit* one, const Unit* other) {
  const auto kind = [](const Unit* unit) { return unit->quantity.substr(0, unit->quantity.find(',')); };
  return one != nullptr && other != nullptr && kind(one) == kind(other);
}

bool differ_only_by_country(const Unit* one, const Unit* other) {
  const auto symbol = [](const Unit* unit) {
    const std::string_view first = unit->spellings.substr(0, unit->spellings.find(' '));
    return first.substr(first.starts_with("US") ? 2 : 0);
  };
  return one != nullptr && other != nullptr && one != other && symbol(one) == symbol(other);
}

bool same_unit(std::string_view one, std::string_view other) {
  const Unit* const unit = find_unit(one);
  if (unit != find_unit(other)) return differ_only_by_country(unit, find_unit(other));
  const std::string a = plain_spelling(one);
  const std::string b = plain_spelling(other);
  const bool milli_or_mega = a.starts_with('M') != b.starts_with('M');
  return unit != nullptr || (!milli_or_mega && normalized_lower_case(a) == normalized_lower_case(b));
}

bool is_convertible(std::string_view from, std::string_view to) {
  const Unit* const one = find_unit(from);
  const Unit* const other = find_unit(to);
  return one != nullptr && other != nullptr ? one->quantity == other->quantity : same_unit(from, to);
}

NumberAndUnit split_off_unit(std::string_view text) {
  const auto after = [&](std::size_t at, std::initializer_list<std::string_view> marks) {
    for (const std::string_view mark : marks) {
      if (text.substr(at).starts_with(mark)) return at + mark.size();
    }
    return at;
  };
  std::size_t end = 0;
  for (std::size_t at = after(0, {"-", "+", "\u2212"});;) {
    at = after(at, {".", ",", "'", " ", "\u00a0", "\u202f", "\u2019", "e-", "E-", "e+", "E+", "e", "E"});
    if (at == text.size() || !absl::ascii_isdigit(text[at])) break;
    end = ++at;
  }
  if (end == 0 || after(end, {".", ","}) == text.size()) return {text, {}};
  return {text.substr(0, end), text.substr(after(end, {" ", "\u00a0", "\u202f"}))};
}

}  // namespace grove
