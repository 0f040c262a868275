#pragma once

#include <filesystem>

#include "model/campus/campus.h"

namespace grove {

// Gateways may be unable to make a backup of 0.8.0 or earlier whole, and nothing can tell whether they have.
// For such a backup this throws a UserError that says what a restore would give up. `restored` has its
// converted copy, and `installed` is the campus of the replica's bundle.
void refuse_early_backup(const std::filesystem::path& backup, const std::filesystem::path& restored,
                         const Campus& installed);

}  // namespace grove
