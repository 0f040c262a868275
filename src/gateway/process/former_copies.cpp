#include "gateway/process/former_copies.h"

#include <fmt/format.h>

#include <fstream>

#include "io/deploy/files.h"

namespace grove::gateway {

void write_label(const FormerCopy& copy) {
  replace_file(copy.folder / "label", fmt::format("{} {}\n", copy.journal, copy.compared_with), Sync::yes);
}

std::vector<FormerCopy> former_copies(const std::filesystem::path& spool_folder) {
  std::vector<FormerCopy> copies;
  for (const std::filesystem::path& folder : std::filesystem::directory_iterator(spool_folder)) {
    if (!folder.filename().native().starts_with("former-journal") || !is_directory(folder)) continue;
    FormerCopy copy{folder};
    if (!(std::ifstream(folder / "label") >> copy.journal >> copy.compared_with)) copy = {folder};
    copies.push_back(std::move(copy));
  }
  return copies;
}

}  // namespace grove::gateway
