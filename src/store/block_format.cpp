#include "store/block_format.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <array>

namespace grove::store {
namespace {

std::array<std::uint8_t, checksum_bytes> checksum_of(ByteView content, std::uint64_t seed) {
  return std::bit_cast<std::array<std::uint8_t, checksum_bytes>>(
      ~crc32_iscsi(const_cast<std::uint8_t*>(content.data()), static_cast<int>(content.size()),
                   ~static_cast<std::uint32_t>(seed)));
}

}  // namespace

std::string BlockInfo::name() const {
  return fmt::format("{}-{}-{}-{}-{:016x}{}", scope.level, scope.partition.first, scope.after, scope.through,
                     digest, block_extension);
}

Bytes block_header(const BlockScope& scope) {
  constexpr std::string_view magic = "grove block\n";
  Bytes header(magic.begin(), magic.end());
  ByteWriter out(header);
  out.number(format_version);
  encode(out, scope);
  return header;
}

std::uint64_t extend_digest(std::uint64_t digest, ByteView more) {
  return crc64_ecma_refl(digest, more.data(), more.size());
}

void append_checksum(Bytes& content, std::uint64_t seed) {
  ByteWriter(content).raw(checksum_of(content, seed));
}

ByteView checked_content(ByteView page, std::uint64_t seed) {
  require_format(page.size() > checksum_bytes, "a page is empty");
  const ByteView content = page.first(page.size() - checksum_bytes);
  require_format(std::ranges::equal(checksum_of(content, seed), page.last(checksum_bytes)),
                 "a checksum is wrong");
  return content;
}

}  // namespace grove::store
