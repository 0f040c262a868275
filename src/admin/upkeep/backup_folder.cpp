#include "admin/upkeep/backup_folder.h"

#include <fmt/format.h>

#include "base/history_id.h"
#include "io/process/upgrade.h"
#include "io/storage/backup.h"
#include "io/storage/content_format.h"
#include "io/storage/disk_log.h"
#include "nodes/replica/log_ending.h"
#include "store/copy.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// A stopped replica's directory looks the same otherwise, and must not be overwritten.
constexpr std::string_view mark_name = "grove-backup";
constexpr std::string_view new_log_prefix = "log-for-";

fs::path without_last_slash(const fs::path& path) { return (absolute(path) / "").parent_path(); }

fs::path working_path(const fs::path& name) {
  const fs::path path = exists(name) ? name : fs::path(name) += unfinished_extension;
  if (exists(path) && !is_regular_file(path / mark_name)) {
    throw UserError(
        fmt::format("{} already exists, and is no backup that this release can add to", path.string()));
  }
  return path;
}

std::optional<store::Snapshot> blocks_in(const fs::path& folder) {
  if (!exists(folder / store::folder_name)) return std::nullopt;
  return store::Snapshot::of_folder(*store::disk_folder(folder / store::folder_name));
}

LogIndex end_of(const std::optional<store::Snapshot>& blocks) { return blocks ? blocks->applied() : 0; }

fs::path log_for(const std::optional<store::Snapshot>& blocks, const fs::path& backup) {
  return backup / fmt::format("{}{}", new_log_prefix, end_of(blocks));
}

void require_no_gap(const fs::path& source, LogIndex flushed, const CopiedLog& log) {
  if (log.base.index <= std::max(flushed, log_origin.index) && flushed <= log.last.index) return;
  throw UserError(fmt::format("{} is not whole: its blocks end at entry {}, and its log runs from {} to {}",
                              source.string(), flushed, log.base.index + 1, log.last.index));
}

// A history's first milestone is of its first entry, unless a converter made it.
bool is_same_deployment(const store::Manifest& one, const store::Manifest& other, bool is_converted) {
  if (one.milestones.empty() || other.milestones.empty()) return true;
  if (is_converted && one.clock.fields() == other.clock.fields()) return true;
  return one.milestones.front().unix_time == other.milestones.front().unix_time;
}

// An update must take nothing from a backup but what retention has dropped.
void require_continuation(const fs::path& backup, const fs::path& data_dir, const store::Manifest& manifest,
                          LogPosition last) {
  const std::optional<store::Snapshot> earlier = blocks_in(backup);
  const LogPosition earlier_last = end_of_backup(backup);
  const auto refuse = [&](std::string_view holds) {
    throw UserError(
        fmt::format("{} holds {}: move it away, or choose another folder", backup.string(), holds));
  };
  if (!earlier) refuse("a backup of an earlier release");
  if (!is_same_deployment(earlier->manifest(), manifest, exists(data_dir / converted_mark_name)))
    refuse("a backup of another deployment");
  if (history_of(earlier_last.term) != history_of(last.term))
    refuse("results that a restore or an override may have lost");
  if (last < earlier_last || manifest.flushed < earlier->applied()) refuse("later results than this replica");
}

// If it is damaged, the replicas replay those entries, which comes to the same.
void join_sound_ending(const fs::path& from, const fs::path& data_dir) try {
  join_ending(from, data_dir);
} catch (const std::runtime_error&) {
  return;
}

// Releases before the blocks kept old minutes there, which the converter needs.
void copy_archive(const fs::path& from, const fs::path& to) {
  for (const char* name : {"archive.sqlite", "archive.sqlite-journal"}) {
    if (exists(from / name)) copy_writable(from / name, to / name);
  }
}

}  // namespace

BackupFolder::BackupFolder(const fs::path& path)
    : name_(without_last_slash(path)), path_(working_path(name_)), lock_(DiskLog::lock_directory(path_)) {
  if (is_new()) permissions(path_, fs::perms::owner_all);
  storage::File(path_ / mark_name, storage::File::Mode::create_or_update).sync();
  finish_update();
}

BackupFolder::~BackupFolder() {
  std::error_code ignored;
  remove_all(is_new() ? path_ : path_ / new_log_prefix, ignored);
}

void BackupFolder::finish_update() {
  const fs::path log = log_for(blocks_in(path_), path_);
  if (exists(log / "log")) remove_ending(path_);
  for (const std::string_view name : std::initializer_list<std::string_view>{
           "log", "checkpoints", ending_name, storage::SyncedFile::name, storage::StateFile::name}) {
    if (!exists(log / name)) continue;
    remove_all(path_ / name);
    rename(log / name, path_ / name);
  }
  storage::sync_folder(path_);
  for (const fs::path& rest : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
    if (rest.filename().native().starts_with(new_log_prefix)) remove_all(rest);
  }
}

BackupFolder::Update BackupFolder::update_from(const fs::path& data_dir, std::span<const fs::path> spares) {
  const bool is_old = !exists(data_dir / store::folder_name) && exists(data_dir / "results");
  if (exists(data_dir / upgrade_folder_name) || (is_old && (!is_new() || DiskLog::is_in_use(data_dir)))) {
    throw UserError(
        fmt::format("{} is of an earlier release: start its replica with this one first", data_dir.string()));
  }
  std::optional<store::Snapshot> blocks;
  const fs::path unnamed = path_ / new_log_prefix;
  const CopiedLog log =
      copy_log({&data_dir, 1}, unnamed, 0, [&] { return end_of(blocks = blocks_in(data_dir)); });
  if (!is_new())
    require_continuation(path_, data_dir, blocks ? blocks->manifest() : store::Manifest(), log.last);
  is_old ? copy_archive(data_dir, path_) : require_no_gap(data_dir, end_of(blocks), log);
  if (blocks && storage::content_format(unnamed) == entry_format_version)
    write_ending(unnamed, blocks->manifest());
  rename(unnamed, log_for(blocks, path_));
  storage::sync_folder(path_);

  std::vector<std::unique_ptr<store::Folder>> spare_blocks;
  for (const fs::path& spare : spares) spare_blocks.push_back(store::disk_folder(spare / store::folder_name));
  std::vector<store::BlockInfo> lost;
  const std::uint64_t bytes =
      blocks ? copy_store(*blocks, *store::make_disk_folder(path_ / store::folder_name), spare_blocks, &lost)
             : 0;
  finish_update();
  if (is_new()) {
    rename(path_, name_);
    path_ = name_;
    storage::sync_folder(name_.parent_path());
  }
  return {log.last.index, bytes, lost.empty() ? "" : lost.front().name()};
}

LogPosition end_of_backup(const fs::path& backup) {
  return std::max(end_of_log(backup), end_of_log(log_for(blocks_in(backup), backup)));
}

std::vector<std::string> unpack_backup(const fs::path& backup, const fs::path& data_dir, Term term) {
  if (without_last_slash(backup).extension() == unfinished_extension)
    throw UserError(fmt::format("{} is a copy that was interrupted", backup.string()));
  const std::optional<store::Snapshot> blocks = blocks_in(backup);
  const CopiedLog log =
      copy_log(std::array{log_for(blocks, backup), backup}, data_dir, term, [&] { return end_of(blocks); });
  std::vector<std::string> damaged;
  if (blocks) {
    for (const store::BlockInfo& block :
         salvage_store(*blocks, *store::make_disk_folder(data_dir / store::folder_name)))
      damaged.push_back(block.name());
  } else {
    copy_archive(backup, data_dir);
  }
  if (blocks)
    join_sound_ending(exists(log_for(blocks, backup) / "log") ? log_for(blocks, backup) : backup, data_dir);
  upgrade_replica(data_dir, {.accepts_loss = true});
  require_no_gap(backup, end_of(blocks_in(data_dir)), log);
  return damaged;
}

}  // namespace grove
