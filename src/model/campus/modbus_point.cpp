#include "model/campus/modbus_point.h"

#include <array>
#include <bit>
#include <charconv>
#include <regex>

#include "base/errors.h"
#include "model/campus/point_settings.h"

namespace grove {
namespace {

using namespace point_settings;
using Kind = ModbusPoint::Kind;
using Table = ModbusPoint::Table;

constexpr std::uint32_t last_address = 65'535;

std::string in_lower_case(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return text;
}

// These return whether the text is valid.

bool read_host(const std::string& text, ModbusPoint& point) {
  static const std::regex form(R"((?:\[([0-9a-f:.]+)\]|([\w.-]+))(?::(\d+))?)", std::regex::icase);
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return false;
  point.host = in_lower_case(parts[1].matched ? parts[1] : parts[2]);
  if (parts[3].matched) point.port = whole_number(parts.str(3), UINT16_MAX).value_or(0);
  return point.port != 0;
}

bool read_unit_id(const std::string& text, ModbusPoint& point) {
  const std::optional<std::uint64_t> id = whole_number(text, UINT8_MAX);
  point.unit_id = id.value_or(0);
  return id && (*id <= 247 || *id == UINT8_MAX);
}

// A bare 100 is refused: manuals disagree on its table, and on whether they count from 0 or from 1.
bool read_place(const std::string& given, ModbusPoint::Register& place) {
  struct Name {
    std::string_view prefix;
    char digit;
    Table table;
  };
  constexpr auto names = std::to_array<Name>({{"coil:", '0', Table::coil},
                                              {"discrete:", '1', Table::discrete},
                                              {"input:", '3', Table::input},
                                              {"holding:", '4', Table::holding}});
  const std::string text = in_lower_case(given);
  for (const auto& [prefix, digit, table] : names) {
    place.table = table;
    if (text.starts_with(prefix)) {
      const std::optional<std::uint64_t> address = whole_number(text.substr(prefix.size()), last_address);
      place.address = address.value_or(0);
      return address.has_value();
    }
    if ((text.size() == 5 || text.size() == 6) && text.front() == digit) {
      const std::uint64_t number = whole_number(text.substr(1), last_address + 1).value_or(0);
      place.address = number - 1;
      return number != 0;
    }
  }
  return false;
}

bool read_register(const std::string& text, ModbusPoint& point) { return read_place(text, point.start); }

bool read_factor(const std::string& text, ModbusPoint& point) {
  ModbusPoint::Register& place = point.factor.emplace(ModbusPoint::Register{});
  return read_place(text, place) && place.table >= Table::input;
}

bool read_type(const std::string& given, ModbusPoint& point) {
  static const std::map<std::string, std::pair<Kind, std::uint8_t>> types = {
      {"uint16", {Kind::unsigned_integer, 1}}, {"int16", {Kind::signed_integer, 1}},
      {"uint32", {Kind::unsigned_integer, 2}}, {"int32", {Kind::signed_integer, 2}},
      {"uint64", {Kind::unsigned_integer, 4}}, {"int64", {Kind::signed_integer, 4}},
      {"float32", {Kind::floating, 2}},        {"float64", {Kind::floating, 4}}};
  const std::string text = in_lower_case(given);
  if (const auto type = types.find(text); type != types.end()) {
    std::tie(point.kind, point.words) = type->second;
    return true;
  }
  const auto bit = text.starts_with("bit") ? whole_number(text.substr(3), 15) : std::nullopt;
  point.bit = bit.value_or(0);
  return bit.has_value();
}

bool read_order(const std::string& given, ModbusPoint& point) {
  const std::string text = in_lower_case(given);
  point.swaps_words = text == "cdab" || text == "dcba";
  point.swaps_bytes = text == "badc" || text == "dcba";
  return point.swaps_words || point.swaps_bytes || text == "abcd";
}

bool read_scale(const std::string& text, ModbusPoint& point) {
  const std::size_t space = text.find(' ');
  point.scale = parse_decimal(text.substr(0, space)).value_or(Decimal{});
  if (space != std::string::npos) point.scaled_unit = text.substr(space + 1);
  return point.scale.units != 0;
}

bool read_period(const std::string& text, ModbusPoint& point) {
  return read_seconds(text, 0.001, 86'400, point.period);
}

bool read_timeout(const std::string& text, ModbusPoint& point) {
  return read_seconds(text, 0.01, 60, point.timeout.emplace());
}

bool read_pause(const std::string& text, ModbusPoint& point) {
  return read_seconds(text, 0, 60, point.pause);
}

bool read_max_words(const std::string& text, ModbusPoint& point) {
  point.max_words = whole_number(text, ModbusPoint::most_words).value_or(0);
  return point.max_words >= point.words;
}

// Manuals give one code as 0x8000, 32768 or -32768, whatever the register's type.
std::optional<std::uint64_t> bits_of_code(const std::string& code, const ModbusPoint& point) {
  if (point.kind == Kind::floating && !in_lower_case(code).starts_with("0x")) {
    double number = 0;
    const char* const end = code.data() + code.size();
    if (std::from_chars(code.data(), end, number) != std::from_chars_result{end, std::errc{}})
      return std::nullopt;
    return point.words == 2 ? std::bit_cast<std::uint32_t>(static_cast<float>(number))
                            : std::bit_cast<std::uint64_t>(number);
  }
  if (!code.starts_with('-')) return whole_number(code, point.all_bits());
  const std::optional<std::uint64_t> size = whole_number(code.substr(1), point.sign_bit());
  return size ? std::optional(-*size & point.all_bits()) : std::nullopt;
}

// A comma parts codes only before a space, or 65,535 would be two.
bool read_no_value(const std::string& text, ModbusPoint& point) {
  static const std::regex gap(",? +|; *");
  if (in_lower_case(text) == "none") return true;
  for (std::sregex_token_iterator code(text.begin(), text.end(), gap, -1), end; code != end; ++code) {
    const std::optional<std::uint64_t> bits = bits_of_code(code->str(), point);
    if (!bits) return false;
    point.no_value.push_back(*bits);
  }
  return true;
}

// In the order of reading: some depend on the type.
constexpr auto settings = std::to_array<Setting<ModbusPoint>>({
    {"modbus_host", read_host, "HOST or HOST:PORT"},
    {"modbus_unit_id", read_unit_id, "from 0 to 247, or 255"},
    {"modbus_register", read_register,
     "a number such as 40001 or 30001, or holding:N, input:N, coil:N or discrete:N with N from 0"},
    {"modbus_type", read_type,
     "int16, uint16, int32, uint32, int64, uint64, float32, float64, or bit0 to bit15"},
    {"modbus_order", read_order, "ABCD, CDAB, BADC or DCBA"},
    {"modbus_scale", read_scale, "a number other than 0, with an optional space and unit"},
    {"modbus_poll_s", read_period, "from 0.001 to 86400"},
    {"modbus_timeout_s", read_timeout, "from 0.01 to 60"},
    {"modbus_pause_s", read_pause, "from 0 to 60"},
    {"modbus_max_registers", read_max_words, "from the size of its modbus_type to 125"},
    {"modbus_scale_register", read_factor, "a number such as 40001 or 30001, or holding:N or input:N"},
    {"modbus_no_value", read_no_value,
     "none, or numbers that its register can hold, with spaces between them, such as 0x8000 -1"},
});

}  // namespace

std::optional<ModbusPoint> modbus_point_of(const Tags& own, const Tags& of_segment) {
  const auto has = [&](const char* tag) { return own.contains(tag) || of_segment.contains(tag); };
  if (!has("modbus_register")) {
    if (own.contains("modbus_host")) throw UserError("it has a modbus_host, but no modbus_register");
    return std::nullopt;
  }
  ModbusPoint point = read_point(own, of_segment, "modbus_", settings);
  if (point.host.empty()) throw UserError("it has a modbus_register, but no modbus_host");
  if (point.is_in_register() && !has("modbus_type"))
    throw UserError("a register needs a modbus_type, such as int16 or float32");
  if (!point.is_in_register() && (point.kind != Kind::bit || point.bit != 0))
    throw UserError("a coil or a discrete input is one bit, so its modbus_type must be empty or bit0");
  if (point.start.address + point.words - 1U > last_address)
    throw UserError("its modbus_type runs past the last register");
  if (point.factor && point.kind != Kind::signed_integer && point.kind != Kind::unsigned_integer)
    throw UserError("a modbus_scale_register needs a whole number as its modbus_type, such as int16");
  if (has("modbus_no_value")) return point;
  // The lowest signed number is the usual code for no value, and otherwise marks an overflow.
  if (point.kind == Kind::signed_integer) point.no_value = {point.sign_bit()};
  // Such a register is SunSpec's way, and this is its code for "not implemented".
  if (point.kind == Kind::unsigned_integer && point.factor) point.no_value = {point.all_bits()};
  return point;
}

}  // namespace grove
