#pragma once

#include <cstdint>
#include <filesystem>

// Only the program grove-upgrade reads what earlier releases stored.
namespace grove {

// Of log entries and checkpoints. Servers read only the next.
inline constexpr std::uint64_t last_converted_format = 9;

// It is in a folder whose conversion has not ended.
inline constexpr std::string_view upgrade_folder_name = "upgrading";
// A file in a data directory, with the index of the last entry that was converted.
inline constexpr std::string_view converted_mark_name = "converted";
// A file in a data directory, with what a restore has read of the log that it replaced.
inline constexpr std::string_view lost_log_name = "lost-log";
// In a data directory: an old replica's files, which lack some minutes.
inline constexpr std::string_view with_gaps_folder_name = "with-gaps";
// A file beside that, until the converter has had the blocks of another replica.
inline constexpr std::string_view wants_minutes_name = "wants-minutes";
// What the file `spool` then holds. Without it, an earlier release would take the folder for an empty one.
inline constexpr std::string_view converted_spool_mark = "grove spool 9\n";

struct ReplicaOptions {
  bool has_peers = false;     // They have what this one lacks.
  bool accepts_gaps = false;  // A person gives up the results before any missing minute.
  bool accepts_loss = false;  // A person gives up what the earlier release has stored too little for.
};

// Runs that program if the data directory or the backup may need it, and waits. Throws UserError.
void upgrade_replica(const std::filesystem::path& data_dir, const ReplicaOptions& options);
// The same for a gateway's spool.
void upgrade_spool(const std::filesystem::path& folder, const std::filesystem::path& deployment_dir);
bool is_old_spool(const std::filesystem::path& folder);

}  // namespace grove
