#pragma once

#include <filesystem>

#include "gateway/admission/refused_writes.h"

namespace grove::gateway {

// Keeps, over a restart, the writes that a host has refused while it had no journal to note them in.
class RefusalFile {
 public:
  explicit RefusalFile(const std::filesystem::path& spool) : file_(spool / "refused-writes") {}

  // What a damaged file had is awaited without names.
  RefusedWrites load(Micros unix_time);
  // Takes what RefusedWrites::save() returns. A failure is tried again at the next call.
  void save(const Bytes& bytes);

 private:
  std::filesystem::path file_;
  Bytes saved_;
};

}  // namespace grove::gateway
