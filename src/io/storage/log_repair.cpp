#include "io/storage/log_repair.h"

#include <fmt/format.h>

#include "io/storage/one_history.h"

namespace grove::storage {
namespace {

constexpr LogIndex no_end = std::numeric_limits<LogIndex>::max();

struct SoundEnd {
  LogPosition last;
  std::optional<Place> cut;  // Null if no segment is of use.
};

State guess_state(const Segments& segments, const CheckpointFiles& checkpoints) {
  if (segments.oldest() <= log_origin.index + 1) return {};
  const auto checkpoint = checkpoints.oldest(segments.oldest() - 1);
  return {.base = checkpoint ? checkpoint->position : log_origin};
}

// Null if the application's state cannot be rebuilt from these files at all.
std::optional<SoundEnd> find_sound_end(LogPosition base, const Segments& segments,
                                       const CheckpointFiles& checkpoints) {
  for (LogIndex at_most = no_end;;) {
    const auto checkpoint = checkpoints.newest(base.index, at_most);
    if (!checkpoint && base != log_origin) return std::nullopt;
    const LogPosition anchor = checkpoint ? checkpoint->position : log_origin;
    LogPosition last = anchor;
    const Place stop = segments.walk(anchor.index + 1, no_end, [&](const Record& record) {
      if (record.position.term < last.term) return false;
      last = record.position;
      return true;
    });
    if (stop.mark.index > anchor.index) return SoundEnd{last, stop};
    if (anchor == base) return SoundEnd{base};
    at_most = std::max(base.index, stop.mark.index - 1);
  }
}

}  // namespace

RepairedLog repair_log(const std::filesystem::path& data_dir, StateFile& state_file, Segments& segments,
                       const CheckpointFiles& checkpoints, OnLoss on_loss) {
  require_one_history(data_dir, state_file);
  State state = state_file.state() ? *state_file.state() : guess_state(segments, checkpoints);
  if (state_file.is_of_first_log()) state.term = 0;  // Every copy of it would found a log.
  segments.cover(state.base.index + 1);
  const std::vector<LogIndex> checkpointed = checkpoints.files().list();
  const LogIndex once_synced = std::max({SyncedFile::load(data_dir).index, segments.newest() - 1,
                                         checkpointed.empty() ? 0 : checkpointed.back()});

  const std::optional<SoundEnd> found = find_sound_end(state.base, segments, checkpoints);
  const SoundEnd end = found.value_or(SoundEnd{log_origin});
  RepairedLog repaired{end.last};
  if (end.last.index < once_synced) {
    repaired.loss =
        fmt::format("the log in {} was synced up to entry {}, but is damaged or missing from entry {}",
                    data_dir.string(), once_synced, end.last.index + 1);
    if (on_loss == OnLoss::refuse) {
      throw UserError(repaired.loss +
                      ". Saved readings may be among them. `grove override` gives up only those. Restore a "
                      "backup instead only if it is newer than that entry, or it loses more");
    }
  }

  if (!found) state.base = log_origin;
  if (end.last != log_origin) state.term = std::max(state.term, end.last.term);
  // Empty replicas that had kept their terms would begin a second log.
  if (end.last == log_origin && !repaired.loss.empty()) state.term = 0;
  checkpoints.keep_only(state.base.index, end.last.index);
  if (end.cut) {
    segments.cut_at(*end.cut);
  } else {
    segments.restart_at(end.last.index + 1);
  }
  segments.drop_through(state.base.index);
  // A new file gets both slots, so that founding cannot make it look like a first log.
  if (!state_file.state()) state_file.save(state);
  state_file.save(state);
  return repaired;
}

}  // namespace grove::storage
