#include "gateway/hosts/key_proofs.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/endian/conversion.hpp>
#include <set>

#include "io/deploy/files.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;

// A frame is the number of proofs, and then those.
constexpr std::size_t count_bytes = 4;
constexpr std::size_t max_proofs = 1'000'000;
constexpr std::size_t proof_bytes = 16;

// Empty if the key cannot be read.
std::string proof_of(const fs::path& key_file, ByteView context) try {
  const std::string key = read_text_file(key_file);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  const bool is_made = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), context.data(),
                            context.size(), digest.data(), nullptr) != nullptr;
  GROVE_ASSERT(is_made);
  return std::string(as_text(digest).substr(0, proof_bytes));
} catch (const UserError&) {
  return {};
}

}  // namespace

fs::path KeyProofs::key_file(const std::string& segment) const {
  return deployment_.credentials({Peer::Role::source, segment}).key;
}

bool KeyProofs::has_key(const std::string& segment) const {
  std::error_code is_unreadable;
  return exists(key_file(segment), is_unreadable);
}

Bytes KeyProofs::prove(ByteView context) const {
  const fs::path any = key_file("any");
  Bytes frame(count_bytes);
  std::error_code failure;
  for (fs::directory_iterator folder(any.parent_path().parent_path(), failure);
       !failure && folder != fs::directory_iterator(); folder.increment(failure))
    ByteWriter(frame).raw(as_bytes(proof_of(folder->path() / any.filename(), context)));
  boost::endian::store_little_u32(frame.data(), (frame.size() - count_bytes) / proof_bytes);
  return frame;
}

std::optional<std::string> KeyProofs::first_unproved(const std::vector<std::string>& segments, ByteView frame,
                                                     ByteView context) const {
  std::set<std::string_view> proofs;
  for (std::size_t offset = count_bytes; offset < frame.size(); offset += proof_bytes)
    proofs.insert(as_text(frame.subspan(offset, proof_bytes)));
  for (const std::string& segment : segments) {
    if (!proofs.contains(proof_of(key_file(segment), context))) return segment;
  }
  return std::nullopt;
}

bool gather_proofs(Bytes& begun, ByteView& bytes) {
  const auto gather = [&](std::size_t size) {
    const std::size_t taken = std::min(size - std::min(size, begun.size()), bytes.size());
    ByteWriter(begun).raw(bytes.first(taken));
    bytes = bytes.subspan(taken);
    return begun.size() >= size;
  };
  if (!gather(count_bytes)) return false;
  const std::size_t count = boost::endian::load_little_u32(begun.data());
  require_format(count <= max_proofs, "it claims too many keys");
  return gather(count_bytes + count * proof_bytes);
}

}  // namespace grove::gateway
