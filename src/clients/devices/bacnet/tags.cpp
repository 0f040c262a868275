#include "clients/devices/bacnet/tags.h"

#include <utf8proc.h>

#include <array>
#include <bit>

namespace grove::bacnet {
namespace {

enum Type : std::uint8_t {
  boolean_type = 1,
  unsigned_type,
  signed_type,
  real_type,
  double_type,
  text_type = 7,
  bits_type,
  enumerated_type,
  object_type = 12,
};
enum Charset : std::uint8_t { utf8 = 0, ucs4 = 3, ucs2, latin1 };

constexpr std::uint8_t context_bit = 0x08;
constexpr std::uint8_t long_length = 5;
constexpr std::uint8_t opening_mark = 6;
constexpr std::uint8_t closing_mark = 7;
constexpr std::uint8_t long_number = 15;
constexpr int instance_bits = 22;

std::uint64_t exactly(std::size_t size, ByteView bytes) {
  require_format(bytes.size() == size, "a value has the wrong size");
  return big_endian(bytes);
}

std::int64_t signed_of(ByteView bytes) {
  const std::uint64_t bits = big_endian(bytes);
  const std::size_t unused = 64 - 8 * bytes.size();
  return static_cast<std::int64_t>(bits << unused) >> unused;
}

ObjectId object_of(ByteView bytes) {
  const auto bits = static_cast<std::uint32_t>(exactly(4, bytes));
  return {static_cast<std::uint16_t>(bits >> instance_bits), bits & ObjectId::any_instance};
}

BitString bits_of(ByteView bytes) {
  require_format(!bytes.empty() && bytes[0] < 8, "a bit string has a bad length");
  return bytes.size() == 1 ? BitString{} : BitString{bytes[1]};
}

bool is_utf8(ByteView bytes) {
  for (utf8proc_int32_t letter = 0; !bytes.empty();) {
    const utf8proc_ssize_t size = utf8proc_iterate(bytes.data(), std::ssize(bytes), &letter);
    if (size <= 0) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

std::string from_code_points(ByteView bytes, std::size_t width) {
  std::string text;
  for (; bytes.size() >= width; bytes = bytes.subspan(width)) {
    const auto letter = static_cast<utf8proc_int32_t>(big_endian(bytes.first(width)));
    std::array<std::uint8_t, 4> coded{};
    const std::size_t size =
        utf8proc_encode_char(utf8proc_codepoint_valid(letter) ? letter : '?', coded.data());
    text += as_text(std::span(coded).first(size));
  }
  return text;
}

// Older devices send Latin-1 under the number that now means UTF-8.
Datum text_of(ByteView content) {
  ByteReader in(content);
  const std::uint8_t charset = in.raw(1)[0];
  const ByteView bytes = in.rest();
  if (charset == utf8 && is_utf8(bytes)) return std::string(as_text(bytes));
  if (charset == utf8 || charset == latin1) return from_code_points(bytes, 1);
  if (charset == ucs2 || charset == ucs4) return from_code_points(bytes, charset == ucs2 ? 2 : 4);
  return {};
}

void put_tag(Bytes& out, std::uint8_t tag, std::size_t length) {
  out.push_back(tag << 4 | context_bit | length);
}

}  // namespace

void put_big_endian(Bytes& out, std::uint64_t number, std::size_t size) {
  while (size-- > 0) out.push_back(number >> 8 * size);
}

std::uint64_t big_endian(ByteView bytes) {
  require_format(!bytes.empty() && bytes.size() <= 8, "a number has a bad length");
  std::uint64_t number = 0;
  for (const std::uint8_t byte : bytes) number = number << 8 | byte;
  return number;
}

void put_unsigned(Bytes& out, std::uint8_t tag, std::uint32_t number) {
  const std::size_t size = (std::bit_width(number | 1) + 7) / 8;
  put_tag(out, tag, size);
  put_big_endian(out, number, size);
}

void put_object(Bytes& out, std::uint8_t tag, ObjectId object) {
  put_tag(out, tag, 4);
  put_big_endian(out, std::uint32_t{object.type} << instance_bits | object.instance, 4);
}

void put_opening(Bytes& out, std::uint8_t tag) { put_tag(out, tag, opening_mark); }

void put_closing(Bytes& out, std::uint8_t tag) { put_tag(out, tag, closing_mark); }

TagReader::Tag TagReader::next() {
  const std::uint8_t head = in_.raw(1)[0];
  Tag tag{(head & context_bit) != 0 ? Form::context : Form::application,
          static_cast<std::uint8_t>(head >> 4)};
  if (tag.number == long_number) tag.number = in_.raw(1)[0];
  std::size_t length = head & 7;
  if (length > long_length) {
    require_format(tag.form == Form::context, "an application's tag opens or closes");
    tag.form = length == opening_mark ? Form::opening : Form::closing;
  } else if (tag.form == Form::application && tag.number == boolean_type) {
    tag.truth = length != 0;
  } else {
    if (length == long_length) length = in_.raw(1)[0];
    if (length >= 254) length = big_endian(in_.raw(length == 254 ? 2 : 4));
    tag.content = in_.raw(length);
  }
  return tag;
}

std::optional<ByteView> TagReader::take(Form form, std::uint8_t tag) {
  if (done()) return std::nullopt;
  const ByteReader before = in_;
  if (const Tag found = next(); found.form == form && found.number == tag) return found.content;
  in_ = before;
  return std::nullopt;
}

std::optional<std::uint32_t> TagReader::optional_unsigned(std::uint8_t tag) {
  const std::optional<ByteView> content = take(Form::context, tag);
  if (!content) return std::nullopt;
  require_format(content->size() <= 4, "a number is too long");
  return big_endian(*content);
}

std::uint32_t TagReader::unsigned_number(std::uint8_t tag) {
  const std::optional<std::uint32_t> number = optional_unsigned(tag);
  require_format(number.has_value(), "a number is missing");
  return *number;
}

ObjectId TagReader::object(std::uint8_t tag) {
  return object_of(take(Form::context, tag).value_or(ByteView{}));
}

void TagReader::skip_constructed() {
  for (std::size_t depth = 1; depth > 0;) {
    const Form form = next().form;
    if (form == Form::opening) ++depth;
    if (form == Form::closing) --depth;
  }
}

Datum TagReader::datum() {
  const auto [form, type, content, truth] = next();
  require_format(form != Form::closing, "a tag closes what is not open");
  if (form == Form::opening) skip_constructed();
  if (form != Form::application) return {};
  switch (type) {
    case boolean_type:
      return truth;
    case unsigned_type:
      return big_endian(content);
    case signed_type:
      return signed_of(content);
    case real_type:
      return std::bit_cast<float>(static_cast<std::uint32_t>(exactly(4, content)));
    case double_type:
      return std::bit_cast<double>(exactly(8, content));
    case text_type:
      return text_of(content);
    case bits_type:
      return bits_of(content);
    case enumerated_type:
      return Enumerated{big_endian(content)};
    case object_type:
      return object_of(content);
    default:
      return {};
  }
}

}  // namespace grove::bacnet
