#pragma once

#include <variant>

#include "base/bytes.h"
#include "model/campus/bacnet_point.h"

// The tagged values of which services are made: clause 20.2 of ASHRAE 135.
namespace grove::bacnet {

struct Enumerated {
  std::uint64_t number = 0;

  bool operator==(const Enumerated&) const = default;
};

struct BitString {
  std::uint8_t first_bits = 0;  // Bit 0 is the highest.

  bool operator==(const BitString&) const = default;
};

// std::monostate stands for every type that Grove has no use for. Strings are in UTF-8.
using Datum = std::variant<std::monostate, bool, std::uint64_t, std::int64_t, float, double, std::string,
                           BitString, Enumerated, ObjectId>;

void put_big_endian(Bytes& out, std::uint64_t number, std::size_t size);
// Throws MalformedInput unless there are 1 to 8 bytes.
std::uint64_t big_endian(ByteView bytes);

// These write context tags.
void put_unsigned(Bytes& out, std::uint8_t tag, std::uint32_t number);
void put_object(Bytes& out, std::uint8_t tag, ObjectId object);
void put_opening(Bytes& out, std::uint8_t tag);
void put_closing(Bytes& out, std::uint8_t tag);

// Every method may throw MalformedInput. Each `tag` is a context tag.
class TagReader {
 public:
  explicit TagReader(ByteView bytes) : in_(bytes) {}

  bool done() const { return in_.done(); }

  // These take the tag only if it comes next.
  bool opens(std::uint8_t tag) { return take(Form::opening, tag).has_value(); }
  bool closes(std::uint8_t tag) { return take(Form::closing, tag).has_value(); }
  std::optional<std::uint32_t> optional_unsigned(std::uint8_t tag);

  std::uint32_t unsigned_number(std::uint8_t tag);
  ObjectId object(std::uint8_t tag);
  Datum datum();
  template <class Type>
  Type datum_of() {
    const Datum next = datum();
    require_format(std::holds_alternative<Type>(next), "a value has the wrong type");
    return std::get<Type>(next);
  }

 private:
  enum class Form : std::uint8_t { application, context, opening, closing };

  struct Tag {
    Form form = Form::application;
    std::uint8_t number = 0;
    ByteView content;
    bool truth = false;  // An application's boolean has no content.
  };

  Tag next();
  std::optional<ByteView> take(Form form, std::uint8_t tag);
  void skip_constructed();

  ByteReader in_;
};

}  // namespace grove::bacnet
