#include "gateway/hosts/segment_keys.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

#include "base/assert.h"

namespace grove::gateway {
namespace {

constexpr std::size_t proof_bytes = 16;

}  // namespace

void SegmentKeys::set_chosen(SegmentNames segments) {
  if (segments == chosen_) return;
  chosen_ = std::move(segments);
  ++version_;
}

void SegmentKeys::set_gained(SegmentNames segments) {
  gained_ = std::move(segments);
  ++version_;
}

void SegmentKeys::gain(const std::string& segment) {
  if (gained_.insert(segment).second) ++version_;
}

void SegmentKeys::read_keys(const SegmentNames& others) {
  SegmentNames segments = others;
  segments.insert(chosen_.begin(), chosen_.end());
  std::map<std::string, std::string> keys;
  for (const std::string& segment : segments) {
    if (std::optional<std::string> key = read_key_(segment)) {
      keys.emplace(segment, std::move(*key));
    } else if (has_key(segment)) {
      keys.emplace(segment, keys_.at(segment));
    }
  }
  if (keys == keys_) return;
  keys_ = std::move(keys);
  ++version_;
}

std::string SegmentKeys::proof(const std::string& segment, ByteView context) const {
  const auto found = keys_.find(segment);
  if (found == keys_.end()) return {};
  const std::string& key = found->second;
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  const bool is_made = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), context.data(),
                            context.size(), digest.data(), nullptr) != nullptr;
  GROVE_ASSERT(is_made);
  return std::string(as_text(digest).substr(0, proof_bytes));
}

}  // namespace grove::gateway
