#include "gateway/process/spool_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/crc.hpp>
#include <fstream>

#include "gateway/process/former_copies.h"
#include "gateway/process/undelivered_file.h"
#include "io/deploy/files.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;
using storage::File;

constexpr std::uint64_t spool_format = 10;
// Later formats have only added to it.
constexpr std::uint64_t first_journal_format = 8;
constexpr std::uint64_t slack_bytes = std::uint64_t{1} << 20;
// A replica on the same disk stops saving with less than half of this.
constexpr std::uint64_t others_bytes = std::uint64_t{512} << 20;

File locked(const fs::path& folder) {
  const bool is_new = fs::create_directories(folder);
  File lock(folder, File::Mode::read);
  if (!lock.try_lock())
    throw UserError(fmt::format("another gateway is using the spool {}", folder.string()));
  for (fs::path above = folder; is_new && above.has_relative_path();) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) == 0) storage::sync_folder(above);
  }
  return lock;
}

// Stays the same through renames and reboots, and differs for a copy.
std::string identity_of(const fs::path& folder) {
  struct statx status{};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw UserError(
        fmt::format("cannot examine {}: {}", folder.string(), std::generic_category().message(errno)));
  }
  std::string machine;
  std::ifstream("/etc/machine-id") >> machine;
  return fmt::format("machine {} inode {} made {}.{}\n", machine, status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

std::uint32_t checksum_of(ByteView bytes) {
  boost::crc_32_type checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  return checksum.checksum();
}

// Nothing else has what a small file says, so it has a twin. That is written second, and again at each start.
fs::path twin_of(const fs::path& file) { return file.string() + ".2"; }

void replace_with_twin(const fs::path& file, std::string_view content) {
  replace_file(file, content, Sync::yes);
  replace_file(twin_of(file), content, Sync::yes);
}

// It needs no free block. The content must have a checksum, and a torn write leaves the other file.
void overwrite_with_twin(const fs::path& file, ByteView content) {
  if (!fs::exists(file) || !fs::exists(twin_of(file))) return replace_with_twin(file, as_text(content));
  for (const fs::path& path : {file, twin_of(file)}) {
    File out(path, File::Mode::create_or_update);
    if (!std::ranges::equal(out.read_all(), content)) {
      out.write_at(0, content);
      out.resize(content.size());
    }
    out.sync();
  }
  storage::sync_folder(file.parent_path());
}

// Two hosts with one name could each pass for the only copy.
void refuse_copy(const fs::path& folder, bool was_moved) {
  const fs::path file = folder / "identity";
  const std::string identity = identity_of(folder);
  const auto is_own = [&](const fs::path& path) {
    return fs::exists(path) && read_text_file(path) == identity;
  };
  if (!was_moved && fs::exists(file) && !is_own(file) && !is_own(twin_of(file))) {
    throw UserError(
        fmt::format("the spool {} is a copy. If its gateway has stopped for good and this is its latest "
                    "state, start once "
                    "with --moved-spool. For a second gateway, start with an empty folder",
                    folder.string()));
  }
  replace_with_twin(file, identity);
}

}  // namespace

SpoolFolder::SpoolFolder(const fs::path& folder, bool was_moved, const journal::HostName& new_name)
    : folder_(fs::absolute(folder)), lock_(locked(folder_)), record_{new_name} {
  refuse_copy(folder_, was_moved);
  const fs::path file = folder_ / "host";
  if (!fs::exists(file) && !fs::exists(folder_ / "journal")) return;
  try {
    read_record(file);
  } catch (const MalformedInput&) {
    if (!fs::exists(twin_of(file))) throw;
    read_record(twin_of(file));
  }
  // This also keeps an earlier release out, which would misread what is added from now on.
  write_record();
}

void SpoolFolder::save_address(const std::string& address) {
  if (std::exchange(address_, address) != address) save(record_);
}

void SpoolFolder::save_gained_segments(const std::set<std::string>& names) {
  if (gained_segments() == names) return;
  gained_segments_.emplace(names);
  write_record();
}

void SpoolFolder::save(const HostRecord& record) {
  if (record.journal != record_.journal && fs::exists(folder_ / "journal")) {
    if (record_.journal != 0) write_label({folder_ / "journal", record_.journal});
    // So no crash leaves either journal's id beside a copy that is not its own.
    record_ = {record_.name};
    write_record();
    put_copy_aside();
  }
  if (record.journal != record_.journal) gained_segments_.emplace();
  record_ = record;
  write_record();
}

// It may be the last copy of what a retirement has given up, and so may those before it.
void SpoolFolder::put_copy_aside() {
  copy_.reset();
  fs::path aside = folder_ / "former-journal";
  for (unsigned number = 2; fs::exists(aside); ++number)
    aside = folder_ / fmt::format("former-journal-{}", number);
  fs::rename(folder_ / "journal", aside);
  storage::sync_folder(folder_);
}

void SpoolFolder::read_record(const fs::path& path) {
  require_format(fs::exists(path), "its file `host` is missing");
  const std::string stored = read_text_file(path);
  ByteReader file(as_bytes(stored));
  const std::uint64_t format = file.number();
  require_format(format <= spool_format, "it was written by a newer release of Grove");
  const ByteView content = file.blob();
  require_format(format >= first_journal_format && file.number() == checksum_of(content),
                 "its file `host` has a wrong checksum");
  ByteReader in(content);
  decode_all(in, record_, address_, gained_segments_);
}

void SpoolFolder::write_record() {
  Bytes content;
  ByteWriter out(content);
  encode_all(out, record_, address_, gained_segments_);
  Bytes stored;
  ByteWriter file(stored);
  encode_all(file, spool_format, content, checksum_of(content));
  overwrite_with_twin(folder_ / "host", stored);
}

journal::JournalDisk& SpoolFolder::copy() { return copy_ ? *copy_ : copy_.emplace(folder_ / "journal"); }

bool SpoolFolder::skip_damage(const std::function<bool(const journal::Copy&)>& suffices) {
  const bool is_done = copy_->skip_damage(suffices);
  copy_.reset();
  return is_done;
}

bool SpoolFolder::has_room_for(const UndeliveredReadings& readings, const Campus& campus) {
  const std::scoped_lock lock(undelivered_mutex_);
  const std::uint64_t bytes = slack_bytes + bytes_to_add_undelivered(folder_, readings, campus);
  if (!std::exchange(lacked_room_, fs::space(folder_).available < bytes) && lacked_room_) {
    spdlog::error(
        "{} acknowledged readings can no longer be delivered, and stay in the journal: {} needs {} MiB free "
        "to list them",
        readings.size(), folder_.string(), (bytes >> 20) + 1);
  }
  return !lacked_room_;
}

bool SpoolFolder::has_room_for_journal() {
  if (!std::exchange(lacked_room_for_journal_, fs::space(folder_).available < slack_bytes) &&
      lacked_room_for_journal_)
    spdlog::error("{} is full, so this host begins its next journal once there is room", folder_.string());
  return !lacked_room_for_journal_;
}

bool SpoolFolder::has_kept() { return exists(undelivered_file(folder_)); }

// The file is in the copy's folder, so it is put aside with that.
LogIndex SpoolFolder::listed_through() {
  LogIndex index = 0;
  return std::ifstream(folder_ / "journal/listed") >> index ? index : 0;
}

// If this fails, a restart only lists the same readings again.
void SpoolFolder::save_listed_through(LogIndex index) {
  std::ofstream(folder_ / "journal/listed") << index << '\n';
}

// So a copy takes at most half of the room that other programs leave.
bool SpoolFolder::is_crowded() {
  return copy_ && fs::space(folder_).available < copy_->rough_bytes() + others_bytes;
}

void SpoolFolder::keep(const UndeliveredReadings& readings, const Campus& campus) {
  const std::scoped_lock lock(undelivered_mutex_);
  if (const std::size_t added = add_undelivered(folder_, readings, campus); added > 0) {
    spdlog::error("{} acknowledged readings can no longer be delivered, and are kept in {}", added,
                  undelivered_file(folder_).string());
  }
}

}  // namespace grove::gateway
