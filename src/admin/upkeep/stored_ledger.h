#pragma once

#include <filesystem>
#include <functional>

#include "protocol/ledger/ledger.h"

namespace grove {

// Replays a log that is not in use, from its newest checkpoint until `is_enough` holds or the log ends.
// Throws std::runtime_error if it is damaged, or of an earlier release.
Ledger stored_ledger(const std::filesystem::path& data_dir,
                     const std::function<bool(const Ledger&)>& is_enough = {});

}  // namespace grove
