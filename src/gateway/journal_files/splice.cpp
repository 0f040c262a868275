#include "gateway/journal_files/splice.h"

#include <bit>

#include "io/storage/format.h"

namespace grove::journal {
namespace {

// Each doubles the tries, and with them the chance that a wrong one passes the checksum: 2^-22 at most.
constexpr std::size_t max_differences = 10;
// Within one damaged stretch, a few bytes are right by chance.
constexpr std::size_t least_gap_bytes = 16;

// Bits in which two copies differ, and of which one copy is taken to have all right.
struct Difference {
  std::size_t offset = 0;
  Bytes mask;
};

// These two stop once there are too many.
std::vector<Difference> single_bits(ByteView mask) {
  std::vector<Difference> found;
  for (std::size_t offset = 0; offset < mask.size() && found.size() <= max_differences; ++offset) {
    for (std::uint8_t rest = mask[offset]; rest != 0; rest ^= std::bit_floor(rest))
      found.push_back({offset, {std::bit_floor(rest)}});
  }
  return found;
}

std::vector<Difference> stretches(ByteView mask, std::size_t gap_bytes) {
  std::vector<Difference> found;
  for (std::size_t offset = 0; offset < mask.size() && found.size() <= max_differences; ++offset) {
    if (mask[offset] == 0) continue;
    if (found.empty() || offset >= found.back().offset + found.back().mask.size() + gap_bytes)
      found.push_back({offset});
    found.back().mask.resize(offset - found.back().offset);
    found.back().mask.push_back(mask[offset]);
  }
  return found;
}

// The finest of which there are few enough.
std::vector<Difference> differences(Bytes one, ByteView other) {
  for (std::size_t offset = 0; offset < std::min(one.size(), other.size()); ++offset)
    one[offset] ^= other[offset];
  std::vector<Difference> found = single_bits(one);
  for (std::size_t gap_bytes = least_gap_bytes; found.size() > max_differences; gap_bytes *= 2)
    found = stretches(one, gap_bytes);
  return found;
}

// It believes the length that the first claims.
std::optional<Record> try_mixtures(LogIndex index, ByteView one, ByteView other) {
  if (one.size() < storage::record_header_bytes) return std::nullopt;
  const std::uint64_t size = storage::claimed_record_bytes(one);
  if (size > std::max(one.size(), other.size())) return std::nullopt;
  Bytes mixture(one.begin(), one.end());
  mixture.resize(size);
  const std::vector<Difference> all = differences(mixture, other);
  // A Gray code: each try changes one choice.
  for (unsigned tries = 1;; ++tries) {
    if (const auto stored = storage::parse_record(mixture); stored && stored->position.index == index) {
      ByteReader in(stored->content);
      return decoded<Record>(in);
    }
    if (tries == 1U << all.size()) return std::nullopt;
    const Difference& next = all[std::countr_zero(tries)];
    for (std::size_t offset = next.offset; const std::uint8_t bits : next.mask) mixture[offset++] ^= bits;
  }
}

}  // namespace

std::optional<Record> spliced_record(LogIndex index, ByteView one, ByteView other) {
  for (const auto& [trusted, doubted] : {std::pair(one, other), std::pair(other, one)}) {
    if (std::optional<Record> record = try_mixtures(index, trusted, doubted)) return record;
  }
  return std::nullopt;
}

}  // namespace grove::journal
