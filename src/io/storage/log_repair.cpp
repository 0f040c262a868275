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

// A crash can leave a peer's checkpoint beside the log that it was to replace.
void drop_foreign_checkpoint(LogPosition base, const Segments& segments, const CheckpointFiles& checkpoints) {
  const auto newest = checkpoints.newest(base.index + 1, no_end);
  if (!newest) return;
  const LogPosition position = newest->position;
  segments.walk(position.index, position.index + 1, [&](const Record& record) {
    if (record.position != position) checkpoints.keep_only(0, position.index - 1);
    return true;
  });
}

// Null if the application's state cannot be rebuilt from these files at all.
std::optional<SoundEnd> find_sound_end(LogPosition base, const Segments& segments,
                                       const CheckpointFiles& checkpoints,
                                       const std::optional<LoneReplica>& lone) {
  // A lone replica needs every entry after the checkpoint that its blocks have reached, and none before.
  const bool follows_blocks = lone && (base == log_origin || checkpoints.newest(base.index, lone->flushed));
  for (LogIndex at_most = follows_blocks ? lone->flushed : no_end;;) {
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
    if (anchor == base || follows_blocks) return SoundEnd{anchor};
    at_most = std::max(base.index, stop.mark.index - 1);
  }
}

// Where the term of the last entry is not known, the replica's own is no lower.
LogPosition end_before_damage(const std::filesystem::path& data_dir, const Segments& segments,
                              const SoundEnd& end, LogIndex once_synced, Term term) {
  const LogPosition known =
      std::max(SyncedFile::load(data_dir), segments.last_sound_from(end.cut.value_or(Place{})));
  return known.index >= once_synced ? known
                                    : LogPosition{std::max({term, known.term, end.last.term}), once_synced};
}

void require_consent(const std::string& loss, LogIndex last, OnLoss on_loss,
                     const std::optional<LoneReplica>& lone) {
  if (lone && last < lone->flushed) {
    throw UserError(fmt::format(
        "{}. The results reach entry {}, so the replica cannot go on from a shorter log: restore a backup",
        loss, lone->flushed));
  }
  if (on_loss == OnLoss::refuse) {
    throw UserError(loss +
                    ". Saved readings may be among them. `grove override` gives up only those. Restore a "
                    "backup instead only if it is newer than that entry, or it loses more");
  }
}

}  // namespace

RepairedLog repair_log(const std::filesystem::path& data_dir, StateFile& state_file, Segments& segments,
                       const CheckpointFiles& checkpoints, OnLoss on_loss,
                       const std::optional<LoneReplica>& lone) {
  require_one_history(data_dir, state_file);
  State state = state_file.state() ? *state_file.state() : guess_state(segments, checkpoints);
  if (state_file.is_of_first_log()) state.term = 0;  // Every copy of it would found a log.
  segments.cover(state.base.index + 1);
  drop_foreign_checkpoint(state.base, segments, checkpoints);
  const LogIndex once_synced =
      std::max({SyncedFile::load(data_dir).index, segments.newest() - 1, checkpoints.newest_index()});

  const SoundEnd end = find_sound_end(state.base, segments, checkpoints, lone).value_or(SoundEnd{log_origin});
  RepairedLog repaired{end.last};
  if (end.last.index < once_synced) {
    repaired.loss =
        fmt::format("the log in {} was synced up to entry {}, but is damaged or missing from entry {}",
                    data_dir.string(), once_synced, end.last.index + 1);
    require_consent(repaired.loss, end.last.index, on_loss, lone);
    state.once_reached =
        std::max(state.once_reached, end_before_damage(data_dir, segments, end, once_synced, state.term));
  }

  if (!end.cut) state.base = end.last;
  if (end.last != log_origin) state.term = std::max(state.term, end.last.term);
  // Empty replicas that had kept their terms would begin a second log.
  if (end.last == log_origin && !repaired.loss.empty()) state.term = 0;
  // The first term of a history founds a log.
  if (lone && !repaired.loss.empty()) state.term = lone->term_after_cut + (is_empty(end.last) ? 0 : 1);
  // A new file gets both slots, so that founding cannot make it look like a first log.
  if (!state_file.state()) state_file.save(state);
  // Before the traces of a loss are gone.
  state_file.save(state);
  checkpoints.keep_only(state.base.index, end.last.index);
  if (end.cut) {
    segments.cut_at(*end.cut);
  } else {
    segments.restart_at(end.last.index + 1);
  }
  segments.drop_through(state.base.index);
  return repaired;
}

}  // namespace grove::storage
