#include "upgrade/replica.h"

#include <spdlog/spdlog.h>

#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "io/storage/backup.h"
#include "upgrade/blocks.h"
#include "upgrade/checkpoint.h"
#include "upgrade/old_archive.h"
#include "upgrade/replacement.h"

namespace grove::upgrade {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 4> old_names{"log", "checkpoints", "results", old::Archive::file_name};

// A log that has been cut at its last entry.
void write_log(const fs::path& folder, Term term, const Checkpoint& checkpoint) {
  storage::CheckpointFiles(folder).save(checkpoint);
  storage::Segments(folder).restart_at(checkpoint.position.index + 1);
  storage::StateFile(folder).save({term, checkpoint.position});
  storage::SyncedFile(folder).raise(checkpoint.position);
  replace_file(folder / converted_mark_name, std::to_string(checkpoint.position.index));
}

void convert_log(const fs::path& data_dir, DiskLog& disk) {
  const OldLog log(disk);
  if (!log.is_old()) return;
  spdlog::info("Converting {} entries of an earlier release in {}", log.last().index - log.base(),
               data_dir.string());
  replace_files(data_dir, old_names, [&](const fs::path& draft) {
    LogSurvey survey(log);
    require_format(survey.end.ledger.campus() != nullptr, "its log has no campus");
    write_blocks(data_dir, log, survey, draft / "blocks");
    write_log(draft, disk.term(), {log.last(), first_checkpoint(survey.end.ledger, survey.activity)});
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
  if (exists(data_dir / "blocks") || is_empty(end_of_log(data_dir))) return;
  DiskLog disk(data_dir, has_peers ? storage::OnLoss::cut : storage::OnLoss::refuse,
               {.note = [](std::string_view line) { spdlog::warn("{}", line); }});
  convert_log(data_dir, disk);
} catch (const MalformedInput& error) {
  throw UserError(fmt::format(
      "cannot convert {}, which is left as it was: {}. {}", data_dir.string(), error.what(),
      has_peers ? "Move all of it aside, and the replica will copy the others" : "Restore a sound backup"));
}

}  // namespace grove::upgrade
