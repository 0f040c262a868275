#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace grove {

// Throws UserError naming the file and the cause.
std::string read_text_file(const std::filesystem::path& file);
std::string read_first_line(const std::filesystem::path& file);

enum class Sync : bool { no, yes };

// Replaces the file in one step, for its owner only, unless it already holds `text`.
// Makes missing folders. Returns whether it wrote.
bool replace_file(const std::filesystem::path& file, std::string_view text, Sync sync = Sync::no);

// A user's name as one safe, distinct path component. Plain names stay as they are.
std::string file_name_for(std::string_view name);

}  // namespace grove
