#include "admin/upkeep/owner_keeper.h"

#include <unistd.h>

#include <cstdio>
#include <cstring>

namespace grove {

namespace fs = std::filesystem;

OwnerKeeper::OwnerKeeper(fs::path data_dir) : data_dir_(std::move(data_dir)) {
  existed_ = ::stat(data_dir_.c_str(), &owner_) == 0;
  if (!existed_ && ::stat(fs::absolute(data_dir_).parent_path().c_str(), &owner_) != 0) owner_ = {};
}

OwnerKeeper::~OwnerKeeper() {
  if (::geteuid() != 0 || owner_.st_uid == 0) return;
  if (!existed_) give(data_dir_);
  std::error_code error;
  for (fs::recursive_directory_iterator next(data_dir_, error), end; next != end; next.increment(error))
    give(next->path());
}

void OwnerKeeper::give(const fs::path& path) const {
  struct stat file{};
  if (::lstat(path.c_str(), &file) != 0 || file.st_uid != 0) return;
  if (::lchown(path.c_str(), owner_.st_uid, owner_.st_gid) != 0)
    std::fprintf(stderr, "cannot give %s to the replica's user: %s\n", path.c_str(), std::strerror(errno));
}

}  // namespace grove
