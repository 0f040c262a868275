#pragma once

#include <isa-l/crc64.h>

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace grove::mqtt {

// Digests are stored, so the function is part of the spool's format.
using Digest = std::uint64_t;

inline Digest digest_of(std::string_view text, Digest so_far = 0) {
  return crc64_ecma_refl(so_far, as_bytes(text).data(), text.size());
}

}  // namespace grove::mqtt
