#include "upgrade/replica.h"

#include <spdlog/spdlog.h>

#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "io/storage/content_format.h"
#include "upgrade/blocks.h"
#include "upgrade/checkpoint.h"
#include "upgrade/format_8_log.h"
#include "upgrade/old_archive.h"
#include "upgrade/replacement.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

static_assert(entry_format_version == last_converted_format + 1);

constexpr std::array<std::string_view, 5> old_names{"log", "checkpoints", "blocks", "results",
                                                    old::Archive::file_name};

std::optional<std::uint64_t> old_format(const fs::path& data_dir) {
  const std::optional<std::uint64_t> format = storage::content_format(data_dir);
  return format <= last_converted_format ? format : std::nullopt;
}

// A log that has been cut at its last entry.
void write_log(const fs::path& folder, Term term, const Checkpoint& checkpoint) {
  storage::CheckpointFiles(folder).save(checkpoint);
  storage::Segments(folder).restart_at(checkpoint.position.index + 1);
  storage::StateFile(folder).save({term, checkpoint.position});
  storage::SyncedFile(folder).raise(checkpoint.position);
  replace_file(folder / converted_mark_name, std::to_string(checkpoint.position.index));
}

Bytes fold_formats_1_to_7(const fs::path& data_dir, DiskLog& disk, const fs::path& blocks) {
  const OldLog log(disk);
  LogSurvey survey(log);
  require_format(survey.end.ledger.campus() != nullptr, "its log has no campus");
  write_blocks(data_dir, log, survey, blocks);
  return first_checkpoint(survey.end.ledger, survey.activity);
}

void convert_log(const fs::path& data_dir, DiskLog& disk, bool has_peers) {
  // The repair may have left nothing.
  const std::optional<std::uint64_t> format = old_format(data_dir);
  if (!format) return;
  spdlog::info("Converting {} entries of an earlier release in {}", disk.last().index - disk.base().index,
               data_dir.string());
  replace_files(data_dir, old_names, [&](const fs::path& draft) {
    const fs::path blocks = draft / "blocks";
    write_log(draft, disk.term(),
              {disk.last(), *format <= old::entry_format_version
                                ? fold_formats_1_to_7(data_dir, disk, blocks)
                                : fold_format_8(data_dir, disk, has_peers, blocks)});
  });
  spdlog::info("Converted {}", data_dir.string());
}

}  // namespace

void convert_replica(const fs::path& data_dir, bool has_peers) try {
  {
    const storage::File lock = DiskLog::lock_directory(data_dir);
    settle_replacement(data_dir, old_names);
  }
  // Opening an empty log would use up a founder's mark.
  if (!old_format(data_dir)) return;
  DiskLog disk(data_dir, has_peers ? storage::OnLoss::cut : storage::OnLoss::refuse,
               {.note = [](std::string_view line) { spdlog::warn("{}", line); }});
  convert_log(data_dir, disk, has_peers);
} catch (const MalformedInput& error) {
  throw UserError(fmt::format(
      "cannot convert {}, which is left as it was: {}. {}", data_dir.string(), error.what(),
      has_peers ? "Move all of it aside, and the replica will copy the others" : "Restore a sound backup"));
}

}  // namespace grove::upgrade
