#pragma once

#include <filesystem>

#include "gateway/journal/copy.h"

// The folders `damaged-N` in a copy's folder. Failures throw UserError.
namespace grove::journal {

std::filesystem::path make_aside_folder(const std::filesystem::path& folder);
// Empty if there is none.
std::filesystem::path last_aside_folder(const std::filesystem::path& folder);
// As for a JournalDisk.
std::vector<Record> records_after(const Position& position, const std::filesystem::path& aside);
// Likewise, from all of them.
void for_each_record_after(Position position, const std::filesystem::path& folder,
                           const JournalDisk::Visitor& visit);
// The first indexes of the files that follow the last damage there.
std::vector<LogIndex> files_past_damage(const std::filesystem::path& aside);

}  // namespace grove::journal
