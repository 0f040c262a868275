#include "clients/devices/modbus/frames.h"

#include <fmt/format.h>

#include <array>
#include <map>

namespace grove::modbus {
namespace {

// The transaction, the protocol and the length of the rest, which begins with the unit id.
constexpr std::size_t header_bytes = 6;
constexpr std::size_t max_length = 254;
constexpr std::uint8_t exception_flag = 0x80;

std::uint16_t word_at(ByteView bytes, std::size_t place) { return bytes[place] << 8 | bytes[place + 1]; }

std::uint8_t function_of(const Request& request) {
  constexpr std::array<std::uint8_t, 4> by_table{1, 2, 4, 3};
  return by_table.at(static_cast<std::size_t>(request.start.table));
}

}  // namespace

Bytes encode(const Request& request, std::uint16_t transaction) {
  const int unit_and_function = request.unit_id << 8 | function_of(request);
  Bytes bytes;
  for (const int word :
       std::to_array<int>({transaction, 0, 6, unit_and_function, request.start.address, request.count})) {
    bytes.push_back(word >> 8);
    bytes.push_back(word & 0xff);
  }
  return bytes;
}

std::optional<Words> Frame::words_for(const Request& request) const {
  const bool has_bits = request.start.table < ModbusPoint::Table::input;
  const std::size_t size = has_bits ? (request.count + 7) / 8 : 2 * request.count;
  if (body.size() != 2 + size || body[0] != function_of(request) || body[1] != size) return std::nullopt;
  Words words(request.count);
  for (std::size_t place = 0; place < words.size(); ++place)
    words[place] = has_bits ? body[2 + place / 8] >> place % 8 & 1 : word_at(body, 2 + 2 * place);
  return words;
}

std::optional<std::uint8_t> Frame::exception_for(const Request& request) const {
  if (body.size() != 2 || body[0] != (function_of(request) | exception_flag)) return std::nullopt;
  return body[1];
}

bool may_begin_frame(ByteView bytes) {
  return bytes.size() < header_bytes ||
         (word_at(bytes, 2) == 0 && word_at(bytes, 4) > 0 && word_at(bytes, 4) <= max_length);
}

std::optional<Frame> take_frame(Bytes& bytes) {
  if (bytes.size() < header_bytes || bytes.size() < header_bytes + word_at(bytes, 4)) return std::nullopt;
  const auto end = bytes.begin() + header_bytes + word_at(bytes, 4);
  Frame frame{word_at(bytes, 0), bytes[header_bytes], Bytes(bytes.begin() + header_bytes + 1, end)};
  bytes.erase(bytes.begin(), end);
  return frame;
}

std::string describe_exception(std::uint8_t code) {
  static const std::map<std::uint8_t, std::string_view> names = {{1, "Illegal function"},
                                                                 {2, "Illegal data address"},
                                                                 {3, "Illegal data value"},
                                                                 {4, "Server device failure"},
                                                                 {5, "Acknowledge"},
                                                                 {6, "Server device busy"},
                                                                 {8, "Memory parity error"},
                                                                 {10, "Gateway path unavailable"},
                                                                 {11, "Target device failed to respond"}};
  const auto name = names.find(code);
  return name == names.end() ? fmt::format("exception {}", code)
                             : fmt::format("exception {}, {}", code, name->second);
}

}  // namespace grove::modbus
