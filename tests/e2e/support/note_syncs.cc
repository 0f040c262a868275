// A library for LD_PRELOAD. For each inode that is synced, it keeps a note in $SYNC_NOTES: a file's size, or
// a folder's names. Hard links keep the files, so that a removal can be undone and no inode is used twice.
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <mutex>

namespace fs = std::filesystem;

extern "C" int fsync(int descriptor) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const fs::path notes = std::getenv("SYNC_NOTES");
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  const fs::path draft = notes / ("draft-" + std::to_string(getpid()));
  // Its inode, or nothing if it is gone or a folder.
  const auto keep = [&](const fs::path& file) {
    struct stat kept{};
    if (link(file.c_str(), draft.c_str()) != 0 || stat(draft.c_str(), &kept) != 0) return std::string();
    fs::rename(draft, notes / (std::to_string(kept.st_ino) + ".file"));
    fs::remove(draft);
    return std::to_string(kept.st_ino);
  };
  struct stat synced{};
  fstat(descriptor, &synced);
  std::string note;
  if (S_ISDIR(synced.st_mode)) {
    for (const fs::path& file : fs::directory_iterator(path)) {
      if (const std::string inode = keep(file); !inode.empty())
        note += inode + " " + file.filename().string() + "\n";
    }
  } else {
    keep(path);
    note = std::to_string(synced.st_size);
  }
  std::ofstream(draft) << note;
  fs::rename(draft, notes / std::to_string(synced.st_ino));
  return 0;
}

extern "C" int fdatasync(int descriptor) { return fsync(descriptor); }
