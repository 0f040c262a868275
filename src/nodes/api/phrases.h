#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

// Parts of sentences for the operator.
namespace grove {

// "1 sensor", "2 sensors".
std::string counted(std::size_t count, std::string_view noun);
// "a, b, c and 5 more".
std::string some_of(const std::vector<std::string>& names);
// "45 s", "3 min", "26 h", "5 days".
std::string length_text(Micros length);
// "512 B", "3.4 MB", "27 GB".
std::string size_text(double bytes);

template <class Ids, class Table>
std::vector<std::string> names_of(const Ids& ids, const Table& all) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const auto id : ids) names.push_back(all[id].name);
  return names;
}

}  // namespace grove
