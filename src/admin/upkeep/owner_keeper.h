#pragma once

#include <sys/stat.h>

#include <filesystem>

namespace grove {

// A repair runs as root, and the replica does not. When this ends, whatever root has written to a data
// directory goes to its owner, or to the owner of its parent if the repair has made it.
class OwnerKeeper {
 public:
  explicit OwnerKeeper(std::filesystem::path data_dir);
  OwnerKeeper(const OwnerKeeper&) = delete;
  OwnerKeeper& operator=(const OwnerKeeper&) = delete;
  ~OwnerKeeper();

 private:
  void give(const std::filesystem::path& path) const;

  std::filesystem::path data_dir_;
  bool existed_ = false;
  struct stat owner_{};
};

}  // namespace grove
