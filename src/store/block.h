#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "store/block_format.h"
#include "store/folder.h"

namespace grove::store {

// Long work calls it between short pieces, and under no lock that a reader or the log needs. It may wait, to
// let other work go first, or throw, to end the work.
using Step = absl::FunctionRef<void()>;
inline void uninterrupted() {}

class DamagedBlock : public UserError {
 public:
  DamagedBlock(const BlockInfo& block, const std::string& cause)
      : UserError("the results in " + block.name() + " are damaged: " + cause) {}
};

// A block's open file. For any thread. A read that meets damage marks the block and throws DamagedBlock.
class Block {
 public:
  // Reads nothing. A file that is missing or has the wrong size is damaged.
  Block(const Folder& folder, const BlockInfo& info);

  const BlockInfo& info() const { return info_; }
  // No other in this process has the same.
  std::uint64_t serial() const { return serial_; }
  bool is_damaged() const { return is_damaged_; }

  // Replaces `content`. Returns whether it had to wait for the disk.
  bool read_page(PagePlace place, Bytes& content) const;
  // Has the disk begin to read them.
  void start_reading(std::uint64_t offset, std::uint64_t size) const {
    if (file_ && size != 0) file_->start_reading(offset, size);
  }
  // Unchecked, for a copy, whose receiver checks the digest.
  void read_bytes(std::uint64_t offset, std::span<std::uint8_t> into) const;
  // Gives the whole file in pieces, and then checks its digest.
  void read_all(absl::FunctionRef<void(ByteView)> take) const;
  // Reads it through, so that is_damaged() is right.
  void check(Step step = uninterrupted) const;

  [[noreturn]] void fail(const std::string& cause) const;

 private:
  bool read_without_waiting(std::uint64_t offset, std::span<std::uint8_t> into) const;

  BlockInfo info_;
  std::uint64_t serial_;
  std::uint64_t seed_;
  std::unique_ptr<InputFile> file_;
  mutable std::atomic<bool> is_damaged_;
};

}  // namespace grove::store
