#pragma once

#include "base/bytes.h"

namespace grove {

// How a block says which of its cells are there. In a bitmap a one means that it is, and spare bits are 0.
enum class PresenceForm : std::uint8_t { all, skips, reports, bitmap };

// Appends the smallest form of a bitmap that has `present` ones among `cells` bits.
PresenceForm encode_presence(Bytes& out, const std::uint8_t* bitmap, std::size_t cells, std::size_t present);

// Fills in the bitmap and returns how many ones it has. Throws MalformedInput.
std::size_t decode_presence(ByteReader& in, PresenceForm form, std::size_t cells, std::uint8_t* bitmap);

}  // namespace grove
