#include "io/storage/backup.h"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "io/storage/disk_log.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

using storage::File;

// The replica may cut its log while the files are being opened.
constexpr int max_attempts = 3;

// By name within the data directory. They stay readable when the replica removes them.
using OpenFiles = std::map<fs::path, File>;

fs::path locate(std::span<const fs::path> folders, std::string_view name) {
  const auto found =
      std::ranges::find_if(folders, [&](const fs::path& folder) { return exists(folder / name); });
  return (found == folders.end() ? folders.back() : *found) / name;
}

void open_new_files(const fs::path& folder, OpenFiles& files) {
  for (const auto& file : fs::directory_iterator(folder)) {
    if (file.path().has_extension())
      files.try_emplace(folder.filename() / file.path().filename(), file.path(), File::Mode::read);
  }
}

void copy_content(const File& from, const fs::path& to) {
  File copy(to, File::Mode::create_or_update);
  copy.resize(0);
  Bytes piece(1 << 20);
  for (std::uint64_t offset = 0, count = piece.size(); count == piece.size(); offset += count) {
    count = from.read_at(offset, piece);
    copy.write_at(offset, std::span(piece).first(count));
  }
  copy.sync();
}

// Every file that vouches for entries is taken before the segments are.
LogIndex copy_files(std::span<const fs::path> from, const fs::path& to,
                    const std::function<LogIndex()>& meanwhile) {
  create_directories(to);
  permissions(to, fs::perms::owner_all);
  for (const std::string_view name : {storage::StateFile::name, storage::SyncedFile::name})
    copy_writable(locate(from, name), to / name);
  constexpr std::array folders{"checkpoints", "log"};
  OpenFiles files;
  for (const char* folder : folders) open_new_files(locate(from, folder), files);
  const LogIndex flushed = meanwhile();
  open_new_files(locate(from, "log"), files);
  for (const char* folder : folders) create_directory(to / folder);
  for (const auto& [name, file] : files) copy_content(file, to / name);
  for (const char* folder : folders) storage::sync_folder(to / folder);
  return flushed;
}

void check_entries(DiskLog& log, LogIndex flushed) {
  const auto read_all = [&] { log.read(log.first_index(), log.last().index + 1, [](LogIndex, ByteView) {}); };
  try {
    read_all();
  } catch (const DamagedEntry&) {
    log.drop_before(flushed + 1);
    read_all();
  }
}

CopiedLog check_and_raise_term(const fs::path& copy, Term term, LogIndex flushed) {
  DiskLog log(copy, storage::OnLoss::refuse, {},
              flushed == 0 ? std::nullopt : std::optional(storage::LoneReplica{flushed}));
  if (is_empty(log.last())) throw UserError("it is empty, so this is not the disk of a replica that has run");
  check_entries(log, flushed);
  log.forget_loss();
  if (term != 0) log.save_membership(log.membership().for_restore());
  log.save_term(std::max(term, log.term()));
  return {log.base(), log.last()};
}

}  // namespace

CopiedLog copy_log(std::span<const fs::path> from, const fs::path& to, Term term,
                   const std::function<LogIndex()>& meanwhile) {
  if (!exists(locate(from, storage::StateFile::name)))
    throw UserError(fmt::format("{} holds no log", from.back().string()));
  if (exists(to)) throw UserError(fmt::format("{} already exists", to.string()));
  const fs::path unfinished = fs::path(to) += unfinished_extension;
  remove_all(unfinished);
  for (int attempt = 1;; ++attempt) {
    try {
      const LogIndex flushed = copy_files(from, unfinished, meanwhile);
      const CopiedLog copied = check_and_raise_term(unfinished, term, flushed);
      storage::sync_folder(unfinished);
      rename(unfinished, to);
      storage::sync_folder(to.parent_path());
      return copied;
    } catch (const std::runtime_error& error) {
      std::error_code ignored;
      remove_all(unfinished, ignored);
      if (attempt == max_attempts)
        throw UserError(fmt::format("cannot copy the log in {}: {}", from.back().string(), error.what()));
    }
  }
}

void copy_writable(const fs::path& from, const fs::path& to) {
  copy_content(File(from, File::Mode::read), to);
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

}  // namespace grove
