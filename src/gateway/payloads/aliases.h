#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "model/campus/campus.h"

namespace grove::gateway {

// The sensor for each name that a device uses.
using Aliases = std::map<std::string, std::string>;

// Reads a CSV file with the columns `name` and `sensor`. Throws UserError naming the line and the cause.
Aliases read_aliases(const std::filesystem::path& file, const Campus& campus);

}  // namespace grove::gateway
