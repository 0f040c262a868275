#include "io/keys/site_token.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <utility>

#include "base/bytes.h"

namespace grove {
namespace {

constexpr std::string_view prefix = "site.";

std::string with_signature(std::string_view claim, std::string_view secret) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  const bool is_made = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                            as_bytes(claim).data(), claim.size(), digest.data(), nullptr) != nullptr;
  GROVE_ASSERT(is_made);
  return std::string(claim) + '.' + absl::WebSafeBase64Escape(std::string(as_text(digest)));
}

std::string_view claim_of(std::string_view token) { return token.substr(0, token.rfind('.')); }

// Each key is one number, and a second where its generation differs from the last key's. A request's head has
// room for 20,000 of those.
constexpr unsigned former_flag = 1;
constexpr unsigned generation_flag = 2;
constexpr unsigned flag_bits = 2;

}  // namespace

std::string make_site_token(const SiteScope& scope, std::string_view admin_token) {
  Bytes stated;
  ByteWriter out(stated);
  out.text(scope.host);
  SegmentId last = 0;
  std::uint32_t generation = 0;
  for (const auto& [id, key] : scope.keys) {
    const bool differs = std::exchange(generation, key.generation) != key.generation;
    out.number((id - std::exchange(last, id)) << flag_bits | (differs ? generation_flag : 0) |
               (key.is_former ? former_flag : 0));
    if (differs) out.number(generation);
  }
  return with_signature(std::string(prefix) + absl::WebSafeBase64Escape(std::string(as_text(stated))),
                        admin_token);
}

bool is_signed_site_token(std::string_view token, std::string_view admin_token) {
  if (!token.starts_with(prefix)) return false;
  const std::string genuine = with_signature(claim_of(token), admin_token);
  return token.size() == genuine.size() && CRYPTO_memcmp(token.data(), genuine.data(), token.size()) == 0;
}

std::optional<SiteScope> scope_of_site_token(std::string_view token) try {
  const std::string_view claim = claim_of(token);
  std::string stated;
  if (!claim.starts_with(prefix) ||
      !absl::WebSafeBase64Unescape(std::string(claim.substr(prefix.size())), &stated))
    return std::nullopt;
  ByteReader in(as_bytes(stated));
  SiteScope scope{in.text()};
  SegmentId id = 0;
  std::uint32_t generation = 0;
  while (!in.done()) {
    const auto number = in.number<std::uint32_t>();
    id += number >> flag_bits;
    if ((number & generation_flag) != 0) generation = in.number<std::uint32_t>();
    scope.keys[id] = {generation, (number & former_flag) != 0};
  }
  return scope;
} catch (const MalformedInput&) {
  return std::nullopt;
}

}  // namespace grove
