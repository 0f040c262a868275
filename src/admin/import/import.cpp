#include "admin/import/import.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <iterator>
#include <unordered_map>

#include "admin/import/lists.h"

namespace grove {
namespace {

// Shorter names, such as no2 and so2, are a letter apart on purpose.
constexpr std::size_t shortest_misspelt_name = 4;

std::string without_punctuation(std::string_view name) {
  std::string letters = folded(name);
  std::erase_if(letters, absl::ascii_ispunct);
  return letters;
}

// Equal but for a letter that was dropped, changed, or swapped with the next. Digits differ on purpose.
bool look_alike(std::string_view one, std::string_view other) {
  if (one == other) return true;
  if (std::min(one.size(), other.size()) < shortest_misspelt_name) return false;
  const auto start = std::ranges::mismatch(one, other).in1 - one.begin();
  one.remove_prefix(start);
  other.remove_prefix(start);
  for (; !one.empty() && other.ends_with(one.back()); one.remove_suffix(1)) other.remove_suffix(1);
  if (std::ranges::any_of(one, absl::ascii_isdigit) || std::ranges::any_of(other, absl::ascii_isdigit))
    return false;
  return std::max(one.size(), other.size()) == 1 ||
         (one.size() == 2 && std::ranges::is_permutation(one, other));
}

}  // namespace

CampusFile import_campus(const ImportOptions& options, Listed& listed) {
  CampusFile file;
  file.name = "campus";
  Spellings nodes = options.links_file.empty() ? Spellings() : read_link_list(options, file);
  read_point_list(options, nodes, file, listed);
  if (!options.machines_file.empty()) read_machine_list(options, nodes, file, listed);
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

std::vector<std::pair<std::string, std::string>> lookalike_metrics(const CampusFile& file) {
  std::unordered_map<std::string_view, std::size_t> rows;
  for (const auto& segment : file.segments) {
    for (const auto& sensor : segment.sensors) ++rows[sensor.metric];
  }
  std::vector<std::pair<std::string, std::string>> pairs;
  std::vector<std::string> spellings;
  for (const auto& metric : file.metrics) {
    const std::string spelling = without_punctuation(metric.name);
    const auto alike =
        std::ranges::find_if(spellings, [&](const auto& earlier) { return look_alike(earlier, spelling); });
    if (alike != spellings.end()) {
      auto& [rarer, commoner] = pairs.emplace_back(metric.name, file.metrics[alike - spellings.begin()].name);
      if (rows[rarer] > rows[commoner]) std::swap(rarer, commoner);
    }
    spellings.push_back(spelling);
  }
  return pairs;
}

}  // namespace grove
