#pragma once

#include <filesystem>
#include <functional>

#include "protocol/ledger/ledger.h"

namespace grove {

// Replays a private copy of a log, from its newest checkpoint until `is_enough` holds or the log ends.
// One of format 9 is converted first. Throws std::runtime_error if it is damaged, or of an earlier format.
Ledger stored_ledger(const std::filesystem::path& data_dir,
                     const std::function<bool(const Ledger&)>& is_enough = {});

}  // namespace grove
