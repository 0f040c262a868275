#pragma once

#include <filesystem>
#include <vector>

#include "protocol/seats/seats.h"

// The copies that a host has put aside in its spool's folder: docs/dev/formats.md.
namespace grove::gateway {

struct FormerCopy {
  std::filesystem::path folder;
  JournalId journal = 0;        // 0 if that is not known, since 0.8.0 wrote no label.
  HistoryId compared_with = 0;  // That log lacks nothing of it.
};

void write_label(const FormerCopy& copy);
std::vector<FormerCopy> former_copies(const std::filesystem::path& spool_folder);

}  // namespace grove::gateway
