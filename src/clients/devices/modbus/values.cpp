#include "clients/devices/modbus/values.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/assert.h"

namespace grove::modbus {
namespace {

using Kind = ModbusPoint::Kind;

constexpr int max_power_of_ten = 10;  // As in SunSpec.
// Devices reserve up to this many codes at the ends of a range.
constexpr Int128 reserved_codes = 16;

std::uint64_t bits_of(const ModbusPoint& point, std::span<const std::uint16_t> words) {
  std::uint64_t bits = 0;
  for (std::size_t place = 0; place < words.size(); ++place) {
    const std::uint16_t word = words[point.swaps_words ? words.size() - 1 - place : place];
    bits = bits << 16 | (point.swaps_bytes && point.is_in_register() ? std::rotl(word, 8) : word);
  }
  return bits;
}

// Nothing measures a denormal number, but half of a float, or a small integer, looks like one.
template <class Float>
Value value_of_float(Float number) {
  if (std::fpclassify(number) != FP_SUBNORMAL) return {fmt::to_string(number)};
  return {fmt::format("the float is {}, so its modbus_order, modbus_type or address is probably wrong. "
                      "Try another order, or a modbus_register that is one higher or lower",
                      number),
          Verdict::not_a_number};
}

Value value_of(const ModbusPoint& point, std::uint64_t bits) {
  if (std::ranges::count(point.no_value, bits) != 0)
    return {fmt::format("it holds {:#x}, which stands for no value", bits), Verdict::error_code};
  const int unused_bits = 64 - 16 * point.words;
  switch (point.kind) {
    case Kind::signed_integer:
      return {fmt::to_string(static_cast<std::int64_t>(bits << unused_bits) >> unused_bits)};
    case Kind::floating:
      return unused_bits == 0 ? value_of_float(std::bit_cast<double>(bits))
                              : value_of_float(std::bit_cast<float>(static_cast<std::uint32_t>(bits)));
    case Kind::bit:
      return {fmt::to_string(bits >> point.bit & 1)};
    default:
      return {fmt::to_string(bits)};
  }
}

Value with_factor(const Value& value, std::int16_t power) {
  if (std::abs(power) <= max_power_of_ten) return {fmt::format("{}e{}", value.text, power)};
  return {fmt::format("its modbus_scale_register holds {}, which is no power of ten from -10 to 10", power),
          Verdict::bad_quality};
}

}  // namespace

std::vector<Value> values_of(const Block& block, std::span<const Words> answers) {
  const Request request = block.request();
  const std::span<const std::uint16_t> words = answers[answers.size() / 2];
  GROVE_ASSERT(words.size() == request.count);
  const auto words_at = [&](ModbusPoint::Register place, std::size_t count) {
    return words.subspan(place.address - request.start.address, count);
  };
  std::vector<Value> values;
  for (const auto& [name, point, reads_factor_apart] : block.sensors) {
    Value& value = values.emplace_back(value_of(point, bits_of(point, words_at(point.start, point.words))));
    if (!point.factor || value.refusal) continue;
    if (reads_factor_apart && answers.front() != answers.back()) {
      value = {"its scale factor changed while it was read", Verdict::bad_quality};
    } else {
      const auto factor = reads_factor_apart ? std::span(answers.front()) : words_at(*point.factor, 1);
      value = with_factor(value, static_cast<std::int16_t>(bits_of(point, factor)));
    }
  }
  return values;
}

void adopt_error_codes(std::span<const Decimal> codes, ModbusPoint& point) {
  if (point.kind != Kind::signed_integer && point.kind != Kind::unsigned_integer) return;
  const Int128 sign = point.sign_bit();
  for (const auto& [code, scale] : codes) {
    if (scale != 0 || code < -sign || code >= 2 * sign) continue;
    const Int128 bits = code < 0 ? code + 2 * sign : code;
    const bool is_at_signed_end = bits >= sign - reserved_codes && bits < sign + reserved_codes;
    const bool is_at_unsigned_end = code >= 2 * sign - reserved_codes;
    if (point.kind == Kind::signed_integer ? is_at_signed_end : is_at_unsigned_end)
      point.no_value.push_back(static_cast<std::uint64_t>(bits));
  }
}

}  // namespace grove::modbus
