#include "upgrade/replica.h"

#include <spdlog/spdlog.h>

#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "io/storage/content_format.h"
#include "store/block_format.h"
#include "upgrade/blocks.h"
#include "upgrade/checkpoint.h"
#include "upgrade/log_tail.h"
#include "upgrade/losses.h"
#include "upgrade/old_archive.h"
#include "upgrade/replacement.h"
#include "upgrade/translation.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

static_assert(format_9::entry_format_version == last_converted_format);

constexpr std::array<std::string_view, 9> old_names{"log",
                                                    lost_log_name,
                                                    "checkpoints",
                                                    "blocks",
                                                    "results",
                                                    old::Archive::file_name,
                                                    "archive.sqlite-journal",
                                                    storage::StateFile::name,
                                                    storage::SyncedFile::name};

std::optional<std::uint64_t> old_format(const fs::path& data_dir) {
  const std::optional<std::uint64_t> format = storage::content_format(data_dir);
  return format <= last_converted_format ? format : std::nullopt;
}

store::Snapshot blocks_in(const fs::path& data_dir) {
  return store::Snapshot::of_folder(*store::disk_folder(data_dir / store::folder_name));
}

// A log that has been cut at its last entry.
void write_log(const fs::path& folder, Term term, LogPosition once_reached, const Checkpoint& checkpoint) {
  storage::CheckpointFiles(folder).save(checkpoint);
  storage::Segments(folder).restart_at(checkpoint.position.index + 1);
  storage::StateFile(folder).save({term, checkpoint.position, once_reached});
  storage::SyncedFile(folder).raise(checkpoint.position);
  replace_file(folder / converted_mark_name, std::to_string(checkpoint.position.index));
}

format_9::Replay fold_formats_1_to_7(const fs::path& source, DiskLog& disk, const ReplicaOptions& options,
                                     const ForGaps& for_gaps, const fs::path& blocks) {
  const OldLog log(disk);
  LogSurvey survey(log);
  require_format(survey.end.ledger.campus() != nullptr, "its log has no campus");
  if (!options.accepts_loss) require_settled_log(survey.end.ledger, disk.term());
  write_blocks(source, log, survey, blocks, for_gaps);
  return as_format_9(survey.end.ledger, survey.activity);
}

// That of the campus before the oldest entry which a log of format 9 can still replay.
std::uint32_t version_at_start(DiskLog& log) {
  if (log.base() == log_origin) return 1;
  const std::optional<Checkpoint> start = log.load_checkpoint(log.base().index);
  const format_9::Replay state(start ? ByteView(start->state) : ByteView());
  return state.campus() != nullptr ? state.campus()->version : UINT32_MAX;
}

// A restore leaves this note for the first leader after it, so a log that has not run since depends on it.
void translate_lost_log(const fs::path& source, const fs::path& draft) try {
  if (!exists(source / lost_log_name)) return;
  const std::string stored = read_text_file(source / lost_log_name);
  ByteReader in(store::checked_content(as_bytes(stored), 0));
  if (in.number() != format_9::entry_format_version) return;
  Bytes bytes;
  ByteWriter out(bytes);
  encode_all(out, Translation::written_format, decoded<HistoryId>(in));
  Translation::write(out, decoded<format_9::LostLog>(in));
  store::append_checksum(bytes, 0);
  replace_file(draft / lost_log_name, as_text(bytes));
} catch (const MalformedInput&) {
  spdlog::warn("Warning: {} is damaged, so it counts as empty", (source / lost_log_name).string());
}

void convert_log(const fs::path& source, const fs::path& data_dir, const ReplicaOptions& options) {
  std::optional<storage::LoneReplica> lone;
  if (!options.has_peers && old_format(source) > old::entry_format_version)
    lone = storage::LoneReplica{blocks_in(source).applied()};
  DiskLog disk(source, options.has_peers ? storage::OnLoss::cut : storage::OnLoss::refuse,
               {.note = [](std::string_view line) { spdlog::warn("{}", line); }}, lone);
  // The repair may have left nothing.
  const std::optional<std::uint64_t> format = old_format(source);
  if (!format) return;
  spdlog::info("Converting {} entries of an earlier release in {}", disk.last().index - disk.base().index,
               source.string());
  replace_files(data_dir, old_names, [&](const fs::path& draft) {
    ForGaps for_gaps{options.accepts_gaps};
    if (source != data_dir) for_gaps.peers_blocks = blocks_in(data_dir);
    const fs::path blocks = draft / store::folder_name;
    const format_9::Replay state = *format <= old::entry_format_version
                                       ? fold_formats_1_to_7(source, disk, options, for_gaps, blocks)
                                   : *format == 8 ? fold_format_8(source, disk, options.has_peers, blocks)
                                                  : fold_format_9(source, disk, options.has_peers, blocks);
    const Bytes checkpoint = *format == last_converted_format
                                 ? Translation::checkpoint(state, version_at_start(disk))
                                 : Translation::checkpoint(state);
    write_log(draft, disk.term(), disk.once_reached(), {disk.last(), checkpoint});
    translate_lost_log(source, draft);
  });
  spdlog::info("Converted {}", data_dir.string());
}

// The replica then starts empty, so it neither votes nor answers, and fetches another's blocks.
void set_aside(const fs::path& data_dir, const MissingMinutes& gap) {
  const storage::File lock = DiskLog::lock_directory(data_dir);
  replace_files(data_dir, old_names, [&](const fs::path& draft) {
    create_directory(draft / with_gaps_folder_name);
    for (const std::string_view name : old_names)
      share_files(data_dir / name, draft / with_gaps_folder_name / name);
    replace_file(draft / wants_minutes_name, "");
  });
  spdlog::warn(
      "Warning: {}, so this replica will get them from another. Its files are now in {}. If no other has "
      "them, stop each and run `grove upgrade --accept-gaps`",
      gap.what(), (data_dir / with_gaps_folder_name).string());
}

void convert_from_aside(const fs::path& data_dir, const ReplicaOptions& options) {
  // Otherwise the others have gone on without it, and it has joined them.
  if (storage::StateFile::term_in(data_dir) == 0) {
    if (!options.accepts_gaps && blocks_in(data_dir).applied() == 0) return;
    try {
      convert_log(data_dir / with_gaps_folder_name, data_dir, options);
    } catch (const MissingMinutes&) {
      spdlog::warn(
          "Warning: the other replicas lack minutes too. Stop each and run `grove upgrade --accept-gaps`");
      remove_all(data_dir / store::folder_name);
    }
  }
  remove(data_dir / wants_minutes_name);
}

}  // namespace

void convert_replica(const fs::path& data_dir, const ReplicaOptions& options) try {
  {
    const storage::File lock = DiskLog::lock_directory(data_dir);
    settle_replacement(data_dir, old_names);
    if (exists(data_dir / with_gaps_folder_name)) convert_from_aside(data_dir, options);
  }
  // Opening an empty log would use up a founder's mark.
  if (old_format(data_dir)) convert_log(data_dir, data_dir, options);
} catch (const MissingMinutes& gap) {
  if (options.has_peers && !exists(data_dir / with_gaps_folder_name)) return set_aside(data_dir, gap);
  throw UserError(
      fmt::format("cannot convert {}, which is left as it was: {}. Put a whole copy of that file there, or "
                  "give up the results "
                  "before the last gap with `grove upgrade --accept-gaps`",
                  data_dir.string(), gap.what()));
} catch (const MalformedInput& error) {
  throw UserError(fmt::format("cannot convert {}, which is left as it was: {}. {}", data_dir.string(),
                              error.what(),
                              options.has_peers ? "Move all of it aside, and the replica will copy the others"
                                                : "Restore a sound backup"));
}

}  // namespace grove::upgrade
