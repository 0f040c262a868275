#pragma once

#include <map>
#include <set>
#include <string>

namespace grove {

// One of the values, for each name.
using TagChoice = std::map<std::string, std::set<std::string>>;

}  // namespace grove
