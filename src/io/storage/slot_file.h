#pragma once

#include <optional>

#include "io/storage/file.h"

namespace grove::storage {

// Up to 4,000 bytes that are replaced with one sync, even on a full disk. Its two slots are written in turn,
// so that a torn write leaves the other.
class SlotFile {
 public:
  explicit SlotFile(const std::filesystem::path& path);

  // What it held when it was opened. Null if it is new, or if both slots are damaged.
  const std::optional<Bytes>& found() const { return found_; }
  std::uint64_t save_count() const { return sequence_; }
  void save(ByteView content);

 private:
  File file_;
  std::uint64_t sequence_ = 0;
  std::optional<Bytes> found_;
};

}  // namespace grove::storage
