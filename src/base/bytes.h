#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"

namespace grove {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Appends to a buffer, which must outlive the writer. Numbers are LEB128.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& out) : out_(out) {}

  void number(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<std::uint8_t>(value | 0x80));
    out_.push_back(static_cast<std::uint8_t>(value));
  }
  void raw(ByteView bytes) { out_.insert(out_.end(), bytes.begin(), bytes.end()); }
  void blob(ByteView bytes) {
    number(bytes.size());
    raw(bytes);
  }
  void text(std::string_view text) { blob(as_bytes(text)); }
  std::size_t size() const { return out_.size(); }

 private:
  Bytes& out_;
};

// Reads what ByteWriter wrote, or throws MalformedInput. Returned views point into the input.
class ByteReader {
 public:
  explicit ByteReader(ByteView in) : in_(in) {}

  template <class Number = std::uint64_t>
  Number number(std::uint64_t most = static_cast<std::uint64_t>(std::numeric_limits<Number>::max())) {
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      const std::uint8_t byte = raw(1)[0];
      require_format(shift < 63 || byte <= 1, "a number is too long");
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
    require_format(value <= most, "a number is out of range");
    return static_cast<Number>(value);
  }
  // The length of a list whose items take at least a byte each, so it is safe to reserve.
  std::size_t count() { return number<std::size_t>(in_.size()); }
  ByteView raw(std::size_t size) {
    require_format(size <= in_.size(), "the input ends early");
    const ByteView taken = in_.first(size);
    in_ = in_.subspan(size);
    return taken;
  }
  ByteView blob() { return raw(count()); }
  std::string text() { return std::string(as_text(blob())); }
  ByteView rest() { return raw(in_.size()); }
  std::size_t remaining() const { return in_.size(); }
  bool done() const { return in_.empty(); }

 private:
  ByteView in_;
};

}  // namespace grove
