#pragma once

#include <filesystem>
#include <functional>
#include <span>

// Replaces some of a folder's files, so that a crash at any point loses neither the old ones nor the new.
// The caller holds the folder's lock.
namespace grove::upgrade {

using Names = std::span<const std::string_view>;

// `write` fills an empty folder, whose files then take the place of `old_names`.
void replace_files(const std::filesystem::path& folder, Names old_names,
                   const std::function<void(const std::filesystem::path& draft)>& write);
// Finishes an interrupted replacement if all was written, and otherwise undoes it.
void settle_replacement(const std::filesystem::path& folder, Names old_names);
// Gives a file or a folder, if there is one, a second name. It copies where there are no hard links.
void share_files(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace grove::upgrade
