#pragma once

#include <string>

#include "io/storage/checkpoint_files.h"
#include "io/storage/segments.h"
#include "io/storage/state_files.h"

namespace grove::storage {

// What to do when entries that had been synced, and so may have been promised, are gone from the tail.
enum class OnLoss : std::uint8_t { refuse, cut };

// What a replica knows that has no peer to mend its log.
struct LoneReplica {
  LogIndex flushed = 0;     // Its blocks end at this entry.
  Term term_after_cut = 0;  // Of the history that a cut begins.
};

struct RepairedLog {
  LogPosition last;
  std::string loss;  // What was lost, if anything.
};

// Brings the files to a sound log after whatever stopped the last writer, reading only what follows the
// checkpoint that a replay needs. If it refuses, with UserError, it has changed nothing.
RepairedLog repair_log(const std::filesystem::path& data_dir, StateFile& state_file, Segments& segments,
                       const CheckpointFiles& checkpoints, OnLoss on_loss,
                       const std::optional<LoneReplica>& lone);

}  // namespace grove::storage
