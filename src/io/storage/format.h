#pragma once

#include <optional>

#include "protocol/consensus/log_storage.h"

// The two checksummed layouts of docs/dev/log-format.md.
namespace grove::storage {

inline constexpr std::uint32_t format_version = 1;
inline constexpr std::size_t record_header_bytes = 24;

struct Record {
  LogPosition position;
  ByteView content;
};

void append_record(const Record& record, Bytes& out);
// The whole size that a record's header claims.
std::uint64_t claimed_record_bytes(ByteView header);
LogIndex claimed_index(ByteView header);
// Null unless these bytes are exactly one sound record.
std::optional<Record> parse_record(ByteView bytes);

// Puts the magic word, the format's version, a length and a checksum before a small file's content.
Bytes seal(ByteView content);
// Null if it is damaged. Ignores bytes after the content. Throws UserError on another version.
std::optional<ByteView> unseal(ByteView bytes);

}  // namespace grove::storage
