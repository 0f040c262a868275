#pragma once

#include <algorithm>
#include <cctype>
#include <numeric>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

namespace grove {

// Levenshtein's, blind to the case of ASCII letters.
inline std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t column = 1; column <= to.size(); ++column) {
      const bool same = std::tolower(letter) == std::tolower(static_cast<unsigned char>(to[column - 1]));
      diagonal = std::exchange(row[column],
                               std::min({diagonal + (same ? 0 : 1), row[column] + 1, row[column - 1] + 1}));
    }
  }
  return row.back();
}

// For "did you mean": the known word that is nearest to `given`, if at least half of it matches.
template <class Words>
std::optional<std::string_view> nearest_word(std::string_view given, const Words& known) {
  std::optional<std::string_view> nearest;
  std::size_t least = std::string_view::npos;
  for (const std::string_view word : known) {
    if (given.size() > 2 * word.size()) continue;
    const std::size_t distance = edit_distance(given, word);
    if (distance >= least || 2 * distance > std::max(given.size(), word.size())) continue;
    least = distance;
    nearest = word;
  }
  return nearest;
}

}  // namespace grove
