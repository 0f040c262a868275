#include "io/storage/one_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

namespace grove::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view mark_prefix = "disk-";
// Releases up to 0.3.0 made no mark, but their replicas all made this folder.
constexpr std::string_view results_folder = "results";

std::ptrdiff_t count_marks(const fs::path& data_dir) {
  return std::count_if(fs::directory_iterator(data_dir), {}, [](const fs::directory_entry& entry) {
    return entry.path().filename().string().starts_with(mark_prefix);
  });
}

}  // namespace

bool was_used(const fs::path& data_dir) {
  return count_marks(data_dir) > 0 || exists(data_dir / results_folder);
}

void mark_as_used(const fs::path& data_dir) {
  if (count_marks(data_dir) > 0) return;
  std::random_device entropy;
  const std::string name = fmt::format("{}{:08x}{:08x}", mark_prefix, entropy(), entropy());
  File(data_dir / name, File::Mode::create_or_update).sync();
}

void require_one_history(const fs::path& data_dir, const StateFile& state_file) {
  const bool has_first_log = state_file.is_of_first_log() && was_used(data_dir);
  if (!has_first_log && count_marks(data_dir) <= 1) return;
  throw UserError(fmt::format(
      "{} holds the files of two histories: {} was copied over it. Move all of it aside. The replica then "
      "copies the log from the others, or if there are none, restore a backup",
      data_dir.string(), has_first_log ? "the empty first log of `grove init`" : "another data directory"));
}

}  // namespace grove::storage
