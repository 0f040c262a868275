#include "io/storage/backup.h"

#include <fmt/format.h>

#include <ranges>

#include "io/storage/disk_log.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// Retention may delete a file under the copy.
constexpr int max_attempts = 3;

// Every file that vouches for entries is listed before the segments are.
std::vector<fs::path> list_files(const fs::path& data_dir) {
  std::vector<fs::path> files;
  for (const char* folder : {"checkpoints", "log"}) {
    for (const auto& file : fs::directory_iterator(data_dir / folder)) {
      if (file.path().has_extension()) files.push_back(folder / file.path().filename());
    }
  }
  // Oldest first, to stay ahead of retention.
  std::ranges::sort(files, {}, [](const fs::path& file) { return file.filename(); });
  return files;
}

void copy_files(const fs::path& from, const fs::path& to) {
  create_directories(to);
  permissions(to, fs::perms::owner_all);
  const auto copy_one = [&](const fs::path& file) {
    create_directories((to / file).parent_path());
    copy_writable(from / file, to / file);
    storage::File(to / file, storage::File::Mode::read).sync();
  };
  copy_one(storage::StateFile::name);
  copy_one(storage::SyncedFile::name);
  for (const fs::path& file : list_files(from)) copy_one(file);
  for (const auto& entry : fs::directory_iterator(to)) {
    if (entry.is_directory()) storage::sync_folder(entry);
  }
}

LogPosition check_and_raise_term(const fs::path& copy, Term term) {
  DiskLog log(copy, storage::OnLoss::refuse);
  if (is_empty(log.last())) throw UserError("it is empty, so this is not the disk of a replica that has run");
  log.read(log.first_index(), log.last().index + 1, [](LogIndex, ByteView) {});
  log.save_term(std::max(term, log.term()));
  return log.last();
}

LogPosition copy_log(const fs::path& from, const fs::path& named_to, Term term,
                     const std::function<void(const fs::path&)>& complete) {
  const fs::path to = (absolute(named_to) / "").parent_path();
  if ((absolute(from) / "").parent_path().extension() == ".unfinished")
    throw UserError(fmt::format("{} is a copy that was interrupted", from.string()));
  if (!exists(from / storage::StateFile::name))
    throw UserError(fmt::format("{} holds no log", from.string()));
  const fs::path unfinished = to.string() + ".unfinished";
  for (const fs::path& path : {to, unfinished}) {
    if (exists(path)) throw UserError(fmt::format("{} already exists", path.string()));
  }
  for (int attempt = 1;; ++attempt) {
    try {
      copy_files(from, unfinished);
      const LogPosition last = check_and_raise_term(unfinished, term);
      if (complete) complete(unfinished);
      storage::sync_folder(unfinished);
      rename(unfinished, to);
      storage::sync_folder(to.parent_path());
      return last;
    } catch (const std::runtime_error& error) {
      std::error_code ignored;
      remove_all(unfinished, ignored);
      const auto* file_error = dynamic_cast<const fs::filesystem_error*>(&error);
      const bool file_vanished =
          file_error != nullptr && file_error->code() == std::errc::no_such_file_or_directory;
      if (file_vanished && attempt < max_attempts) continue;
      throw UserError(fmt::format("cannot copy the log in {}: {}", from.string(), error.what()));
    }
  }
}

}  // namespace

void copy_writable(const fs::path& from, const fs::path& to) {
  copy_file(from, to, fs::copy_options::overwrite_existing);
  permissions(to, fs::perms::owner_read | fs::perms::owner_write, fs::perm_options::add);
}

LogPosition end_of_log(const fs::path& data_dir) {
  LogPosition end = storage::SyncedFile::load(data_dir);
  if (!exists(data_dir / "log")) return end;
  const storage::NumberedFiles segments{data_dir / "log", ".log"};
  const std::vector<LogIndex> firsts = segments.list();
  for (const LogIndex first : std::views::reverse(firsts)) {
    const storage::Mark stop =
        storage::scan_segment(segments.path(first), {first, 0}, std::numeric_limits<LogIndex>::max(),
                              [&](const storage::Record& record, std::uint64_t) {
                                end = std::max(end, record.position);
                                return true;
                              });
    if (stop.index > first) break;
  }
  return end;
}

LogPosition back_up_log(const fs::path& data_dir, const fs::path& backup,
                        const std::function<void(const fs::path&)>& complete) {
  return copy_log(data_dir, backup, 0, complete);
}

void restore_log(const fs::path& backup, const fs::path& data_dir, Term term) {
  copy_log(backup, data_dir, term, {});
}

}  // namespace grove
