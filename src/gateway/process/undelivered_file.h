#pragma once

#include <filesystem>

#include "gateway/spool/undelivered.h"
#include "model/campus/campus.h"

// The file undelivered.csv in a spool's folder. It is a set: a sensor has at most one row for each time, so
// listing a reading again is harmless. Failures throw UserError.
namespace grove::gateway {

std::filesystem::path undelivered_file(const std::filesystem::path& spool_folder);

// The free space that add_undelivered() needs at most.
std::uint64_t bytes_to_add_undelivered(const std::filesystem::path& spool_folder,
                                       const UndeliveredReadings& readings, const Campus& campus);

// Replaces the file in one step, durably. Returns how many rows are new.
std::size_t add_undelivered(const std::filesystem::path& spool_folder, const UndeliveredReadings& readings,
                            const Campus& campus);

}  // namespace grove::gateway
