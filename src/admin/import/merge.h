#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "admin/import/import.h"

namespace grove {

// The campus file `imported`, with all of `earlier` that the lists cannot speak of, users' own fields too.
// Entries are matched by name, and links by their ends. Both texts must be campus files.
std::string merge_campus_files(const std::optional<std::string>& earlier, std::string_view imported,
                               const Listed& listed);

}  // namespace grove
