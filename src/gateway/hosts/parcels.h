#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"

// After the greetings, a connection among hosts carries parcels. Each has a header with its length and kind,
// and then either the machine's bytes or news of keys.
namespace grove::gateway {

struct Parcel {
  static constexpr std::size_t max_key_bytes = std::size_t{4} << 20;

  bool is_about_keys = false;
  ByteView content;

  std::array<std::uint8_t, 4> header() const;
};

class ParcelReader {
 public:
  // Takes from the start of `bytes`, and returns nothing once those are used up. The machine's bytes come
  // piece by piece, and news of keys whole. The result is valid until the next call. Throws MalformedInput.
  std::optional<Parcel> next(ByteView& bytes);

 private:
  Bytes header_;
  bool is_about_keys_ = false;
  std::size_t bytes_left_ = 0;
  Bytes news_;
};

}  // namespace grove::gateway
