#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "io/storage/file.h"

namespace grove::gateway {

// A file of checksummed records. Each is synced before the next is written, so a power cut can tear only the
// last. Failures throw UserError.
class RecordFile {
 public:
  explicit RecordFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Passes on the records and drops a torn last one. Refuses a file with any other damage.
  void recover(const std::function<void(unsigned format, ByteView record)>& replay);
  // Both are durable when they return. A new file, or one of an earlier format, starts with replace().
  void append(ByteView record);
  void replace(ByteView only_record);

 private:
  void rewrite(ByteView head, ByteView rest);

  std::filesystem::path path_;
  std::optional<storage::File> file_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace grove::gateway
