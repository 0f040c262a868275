#pragma once

#include <filesystem>
#include <optional>

#include "protocol/ledger/lost_log.h"

// The note that `grove restore` leaves for the first leader.
namespace grove {

void write_lost_log(const std::filesystem::path& data_dir, HistoryId of_backup, const LostLog& lost);
// Nothing if there is none for that history, or if it is damaged. That only makes rounds wait for more.
std::optional<LostLog> read_lost_log(const std::filesystem::path& data_dir, HistoryId of_backup);

}  // namespace grove
