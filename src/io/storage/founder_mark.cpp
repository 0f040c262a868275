#include "io/storage/founder_mark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <chrono>
#include <fstream>
#include <optional>

#include "io/storage/file.h"

namespace grove::storage {
namespace {

namespace fs = std::filesystem;
using std::chrono::system_clock;

// The mark names its anchor by what no program can give to a copy: the inode and the time of its last change.
constexpr std::string_view mark_name = "founder";
constexpr std::string_view anchor_name = "founder.anchor";
constexpr std::string_view witness_name = "uncopied";
constexpr std::chrono::days lifetime{1};

std::optional<std::string> identity_of_recent(const fs::path& anchor) {
  struct stat file{};
  if (::stat(anchor.c_str(), &file) != 0) return std::nullopt;
  if (abs(system_clock::now() - system_clock::from_time_t(file.st_ctim.tv_sec)) > lifetime)
    return std::nullopt;
  return fmt::format("{}-{}.{:09}", file.st_ino, file.st_ctim.tv_sec, file.st_ctim.tv_nsec);
}

bool is_unread(const fs::path& folder) {
  struct stat facts{};
  return ::stat(folder.c_str(), &facts) == 0 && facts.st_atim.tv_sec == 0;
}

}  // namespace

void make_founder_mark(const fs::path& data_dir) {
  create_directories(data_dir);
  File(data_dir / anchor_name, File::Mode::create_or_update).sync();
  // A mark that a power cut damages only costs `grove found`.
  std::ofstream(data_dir / mark_name) << identity_of_recent(data_dir / anchor_name).value_or("");
}

bool has_founder_mark(const fs::path& data_dir) {
  std::string named;
  std::ifstream(data_dir / mark_name) >> named;
  return identity_of_recent(data_dir / anchor_name) == named;
}

bool take_founder_mark(const fs::path& data_dir) {
  const bool holds = has_founder_mark(data_dir);
  remove(data_dir / mark_name);
  if (!remove(data_dir / anchor_name)) return false;
  sync_folder(data_dir);
  return holds;
}

void make_copy_witness(const fs::path& dir) {
  create_directory(dir / witness_name);
  const std::array<timespec, 2> never_read{{{0, 0}, {0, UTIME_OMIT}}};
  ::utimensat(AT_FDCWD, (dir / witness_name).c_str(), never_read.data(), 0);
}

bool take_copy_witness(const fs::path& dir) {
  const fs::path witness = dir / witness_name;
  const bool was_unread = is_unread(witness);
  // A mount option, an attribute or the kind of file system may keep a listing from leaving any trace.
  std::error_code error;
  const bool shows_listing = fs::is_empty(witness, error) && !is_unread(witness);
  remove_all(witness);
  return was_unread && shows_listing;
}

}  // namespace grove::storage
