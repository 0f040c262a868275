#include "io/storage/format.h"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace grove::storage {
namespace {

using Field32 = boost::endian::little_uint32_buf_t;
using Field64 = boost::endian::little_uint64_buf_t;

struct RecordHeader {
  Field32 checksum;
  Field32 content_bytes;
  Field64 index;
  Field64 term;
};
static_assert(sizeof(RecordHeader) == record_header_bytes);

struct SealHeader {
  Field32 checksum;
  Field32 content_bytes;
  Field32 magic;
  Field32 version;
};
constexpr std::uint32_t magic = 0x4c'56'52'47;  // "GRVL"

// CRC32C of all that follows the checksum's own field.
std::uint32_t checksum_of(ByteView block) {
  const ByteView covered = block.subspan(sizeof(Field32));
  return ~crc32_iscsi(const_cast<std::uint8_t*>(covered.data()), static_cast<int>(covered.size()), ~0U);
}

template <class Header>
void append_block(Header header, ByteView content, Bytes& out) {
  const std::size_t start = out.size();
  header.content_bytes = content.size();
  out.resize(start + sizeof header + content.size());
  std::memcpy(&out[start], &header, sizeof header);
  std::ranges::copy(content, out.end() - std::ssize(content));
  boost::endian::store_little_u32(&out[start], checksum_of(ByteView(out).subspan(start)));
}

template <class Header>
Header header_of(ByteView bytes) {
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

template <class Header>
std::optional<ByteView> sound_content(ByteView bytes) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  const auto header = header_of<Header>(bytes);
  if (header.content_bytes.value() > bytes.size() - sizeof header) return std::nullopt;
  const ByteView block = bytes.first(sizeof header + header.content_bytes.value());
  if (checksum_of(block) != header.checksum.value()) return std::nullopt;
  return block.subspan(sizeof header);
}

}  // namespace

void append_record(const Record& record, Bytes& out) {
  append_block(RecordHeader{.index = Field64(record.position.index), .term = Field64(record.position.term)},
               record.content, out);
}

std::uint64_t claimed_record_bytes(ByteView header) {
  return record_header_bytes + header_of<RecordHeader>(header).content_bytes.value();
}

LogIndex claimed_index(ByteView header) { return header_of<RecordHeader>(header).index.value(); }

std::optional<Record> parse_record(ByteView bytes) {
  const auto content = sound_content<RecordHeader>(bytes);
  if (!content || record_header_bytes + content->size() != bytes.size()) return std::nullopt;
  const auto header = header_of<RecordHeader>(bytes);
  return Record{{header.term.value(), header.index.value()}, *content};
}

Bytes seal(ByteView content) {
  Bytes sealed;
  append_block(SealHeader{.magic = Field32(magic), .version = Field32(format_version)}, content, sealed);
  return sealed;
}

std::optional<ByteView> unseal(ByteView bytes) {
  const auto content = sound_content<SealHeader>(bytes);
  if (!content) return std::nullopt;
  const auto header = header_of<SealHeader>(bytes);
  if (header.magic.value() != magic) return std::nullopt;
  if (header.version.value() != format_version) {
    throw UserError(fmt::format("the log is in format {}, and this version of Grove reads format {}",
                                header.version.value(), format_version));
  }
  return content;
}

}  // namespace grove::storage
