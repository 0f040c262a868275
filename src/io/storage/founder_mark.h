#pragma once

#include <filesystem>

// The proof that a deployment has never had a log. New machines that replace lost ones get the same files and
// commands as the first did, so no file's content can be that proof. The mark therefore holds only in the
// very files that were made, and not in a copy. A snapshot of the disk has those too, so it also expires.
namespace grove::storage {

void make_founder_mark(const std::filesystem::path& data_dir);
bool has_founder_mark(const std::filesystem::path& data_dir);
// Removes it for good, or what is left of one. True for at most one caller, and only if it held.
bool take_founder_mark(const std::filesystem::path& data_dir);

// An empty folder whose time of access shows whether a program has listed it, as any that copies it must.
void make_copy_witness(const std::filesystem::path& dir);
// False if `dir` may have been copied since. It is true only once.
bool take_copy_witness(const std::filesystem::path& dir);

}  // namespace grove::storage
