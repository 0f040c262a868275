#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "io/storage/file.h"

namespace grove::gateway {

[[noreturn]] void refuse_damaged_spool(const std::filesystem::path& file, std::string_view problem);

// A file of checksummed records. Each is synced before the next is written, so a power cut can tear only the
// last. A mark in a second file says how much was synced, so that damage cannot pass for a torn end. It may
// lag after a power cut, but is never ahead. Failures throw UserError.
class RecordFile {
 public:
  explicit RecordFile(std::filesystem::path path);

  // Nothing if there is no file yet.
  std::optional<unsigned> stored_format() const;
  // Passes on the records and drops a torn last one. Refuses a file with any other damage.
  void recover(const std::function<void(unsigned format, ByteView record)>& replay);
  // Both are durable when they return. A new file, or one of an earlier format, starts with replace().
  void append(ByteView record);
  void replace(ByteView only_record);

 private:
  void rewrite(ByteView head, ByteView rest);
  std::uint64_t marked_bytes() const;
  void mark(std::uint64_t synced_bytes);

  std::filesystem::path path_;
  storage::File mark_;
  std::optional<storage::File> file_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace grove::gateway
