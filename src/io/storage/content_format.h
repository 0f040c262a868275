#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace grove::storage {

// The number with which a log's checkpoints and entries begin, if it has any that is sound. It takes no lock,
// and repairs nothing.
std::optional<std::uint64_t> content_format(const std::filesystem::path& data_dir);

}  // namespace grove::storage
