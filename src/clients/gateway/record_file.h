#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "io/net/descriptor.h"

namespace grove::gateway {

// A file of checksummed records in a folder of its own, which it locks. Each record is synced before the next
// is written, so a power cut can tear only the last. Failures throw UserError.
class RecordFile {
 public:
  // Replays the records and drops a torn last one. Refuses a file with any other damage.
  RecordFile(const std::filesystem::path& folder, const std::function<void(ByteView)>& replay);

  // Both are durable when they return. A new file starts with replace().
  void append(ByteView record);
  void replace(ByteView only_record);

  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  void recover(const std::function<void(ByteView)>& replay);
  void write(ByteView bytes);
  void check(bool succeeded, const char* action) const;

  std::filesystem::path path_;
  Descriptor folder_;
  Descriptor file_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace grove::gateway
