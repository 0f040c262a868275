#include "import/import.h"

#include <algorithm>
#include <iterator>
#include <unordered_map>

#include "import/lists.h"

namespace grove {

CampusFile import_campus(const ImportOptions& options) {
  CampusFile file;
  file.name = "campus";
  read_point_list(options, read_link_list(options, file), file);
  return file;
}

std::vector<std::string> dead_end_relays(const CampusFile& file) {
  std::unordered_map<std::string_view, std::size_t> uses;
  for (const auto& link : file.links) {
    ++uses[link.a];
    ++uses[link.b];
  }
  for (const auto& segment : file.segments) {
    for (const std::string& relay : segment.relays) ++uses[relay];
  }
  std::vector<std::string> relays;
  std::ranges::copy_if(file.relays, std::back_inserter(relays),
                       [&](const std::string& relay) { return uses[relay] < 2; });
  return relays;
}

}  // namespace grove
