#pragma once

#include <filesystem>

#include "io/storage/log_reader.h"
#include "protocol/collector/collector_state.h"
#include "store/manifest.h"

// A log's ending is what its entries past the blocks come to: their cells, and a checkpoint at the last one.
// With it, a later release can convert the folder without this one's rules. It lies apart from the blocks and
// the checkpoints, since a stopped replica cannot know whether those entries were committed.
// See docs/dev/upgrade.md. Everything here throws std::runtime_error.
namespace grove {

inline constexpr std::string_view ending_name = "ending";

// Applies the entries from `first` to `last` to `state`, and writes the ending into `data_dir`. The state is
// of the entry before `first`, which `blocks` must have reached. It writes nothing if there is no such entry.
void write_ending(const std::filesystem::path& data_dir, const store::Manifest& blocks, CollectorState& state,
                  const LogReader& log, LogIndex first, LogIndex last);

// The same for a copy of a log, which is replayed from the newest checkpoint that the blocks have reached.
void write_ending(const std::filesystem::path& copy, const store::Manifest& blocks);

// Call it before the log or the blocks change.
void remove_ending(const std::filesystem::path& data_dir);

// Adds the ending in `from` to a data directory with the same log and blocks, whose entries all count as
// committed. It changes nothing unless there is one that continues those blocks.
void join_ending(const std::filesystem::path& from, const std::filesystem::path& data_dir);

}  // namespace grove
