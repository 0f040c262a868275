#pragma once

#include <span>

#include "base/bytes.h"

// Codes any 64-bit numbers without loss, and tightly if each is near those before it.
namespace grove::store {

inline constexpr std::size_t max_column_size = 1024;

// Takes 1 to max_column_size values. Their number is not stored.
void encode_column(std::span<const std::uint64_t> values, Bytes& out);

// Reads past a column of `size` values, and gives the first ones: at least one. Throws MalformedInput.
void decode_column(ByteReader& in, std::size_t size, std::span<std::uint64_t> first_values);

}  // namespace grove::store
