#include "io/keys/limited_token.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>

#include "base/assert.h"
#include "base/bytes.h"

namespace grove {
namespace {

constexpr std::string_view prefix = "limited.";

}  // namespace

std::string make_limited_token() {
  std::array<std::uint8_t, 32> secret{};
  const bool is_made = RAND_bytes(secret.data(), secret.size()) == 1;
  GROVE_ASSERT(is_made);
  return fmt::format("{}{:02x}", prefix, fmt::join(secret, ""));
}

bool looks_like_limited_token(std::string_view token) { return token.starts_with(prefix); }

std::string digest_of_token(std::string_view token) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(as_bytes(token).data(), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace grove
