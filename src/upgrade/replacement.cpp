#include "upgrade/replacement.h"

#include "io/process/upgrade.h"
#include "io/storage/file.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

// The new files' folder has these names in turn, which say how far the work has come.
constexpr std::string_view being_written = "draft";
constexpr std::string_view written = "written";
constexpr std::string_view being_moved_in = "moving";

void move(const fs::path& from, const fs::path& to) {
  rename(from, to);
  storage::sync_folder(to.parent_path());
  storage::sync_folder(from.parent_path());
}

void sync_all(const fs::path& folder) {
  for (const fs::path& path : fs::recursive_directory_iterator(folder))
    storage::File(path, storage::File::Mode::read).sync();
}

}  // namespace

void replace_files(const fs::path& folder, Names old_names,
                   const std::function<void(const fs::path&)>& write) {
  const fs::path work = folder / upgrade_folder_name;
  create_directories(work / being_written);
  try {
    write(work / being_written);
  } catch (const std::exception&) {
    remove_all(work);  // It may have filled the disk.
    throw;
  }
  sync_all(work);
  storage::sync_folder(folder);
  move(work / being_written, work / written);
  settle_replacement(folder, old_names);
}

void settle_replacement(const fs::path& folder, Names old_names) {
  const fs::path work = folder / upgrade_folder_name;
  if (exists(work / written)) {
    for (const std::string_view name : old_names) {
      if (exists(folder / name)) move(folder / name, work / name);
    }
    move(work / written, work / being_moved_in);
  }
  if (exists(work / being_moved_in)) {
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(work / being_moved_in), {}))
      move(path, folder / path.filename());
  }
  remove_all(work);
}

void share_files(const fs::path& from, const fs::path& to) {
  if (is_directory(from)) {
    create_directory(to);
    for (const fs::path& path : fs::directory_iterator(from)) share_files(path, to / path.filename());
  } else if (exists(from)) {
    std::error_code has_no_links;
    create_hard_link(from, to, has_no_links);
    if (has_no_links) copy_file(from, to);
  }
}

}  // namespace grove::upgrade
