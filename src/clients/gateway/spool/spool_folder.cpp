#include "clients/gateway/spool/spool_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <limits>

#include "io/deploy/files.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/time_parser.h"
#include "io/tabular/title.h"
#include "model/campus/value_parser.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;
using storage::File;

constexpr const char* damage_remedy = "move the folder away, and give up its segments with `grove retire`";
constexpr std::size_t max_record_bytes = std::numeric_limits<int>::max();
constexpr unsigned first_stamped_format = 5;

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

// Two gateways with one token would each take the other's verdicts for their own.
void refuse_copy(const fs::path& folder, bool was_moved) {
  const fs::path file = folder / "identity";
  const std::string identity = identity_of(folder);
  if (!was_moved && fs::exists(file) && read_text_file(file) != identity) {
    throw UserError(
        fmt::format("the spool {} is a copy. If its gateway has stopped for good and this is its latest "
                    "state, start once "
                    "with --moved-spool. For a second gateway, start with an empty folder",
                    folder.string()));
  }
  replace_file(file, identity, Sync::yes);
}

// Tells one snapshot from another.
std::uint64_t stamp_of(ByteView snapshot) { return snapshot.size() << 32 | sqlite::checksum_of(snapshot); }

}  // namespace

template <class Work>
auto SpoolFolder::with_pages(Work work) try {
  const std::scoped_lock lock(pages_mutex_);
  return work();
} catch (const sqlite::Failure& error) {
  throw UserError(fmt::format("cannot use the spool {}: {}", folder_.string(), error.what()));
}

SpoolFolder::SpoolFolder(const fs::path& folder, bool was_moved, CurrentCampus campus)
    : folder_(fs::absolute(folder)),
      campus_(std::move(campus)),
      lock_(locked(folder_)),
      log_(folder_ / "spool"),
      pages_(folder_ / "cells", damage_remedy) {
  refuse_copy(folder_, was_moved);
  with_pages([&] {
    // The table is made before the first record. Without it every cell would pass for empty.
    if (log_.stored_format() > 1U &&
        pages_.number("SELECT COUNT(*) FROM sqlite_master WHERE name = 'pages'") == 0)
      refuse_damaged_spool(folder_, "has lost the content of its file `cells`");
    pages_.run("PRAGMA journal_mode = TRUNCATE");
    pages_.run("PRAGMA synchronous = FULL");
    pages_.run(
        "CREATE TABLE IF NOT EXISTS pages (token, number, cells, checksum, PRIMARY KEY (token, number))");
    pages_.run("CREATE TABLE IF NOT EXISTS snapshots (stamp)");
    for (sqlite::Rows rows = pages_.query("SELECT token, MAX(number) FROM pages GROUP BY token");
         rows.next();)
      note_stored({rows.number(0), rows.number(1)});
  });
}

void SpoolFolder::note_stored(PageKey key) {
  const std::scoped_lock lock(last_stored_mutex_);
  std::uint64_t& last = last_stored_pages_[key.token];
  last = std::max(last, key.number);
}

bool SpoolFolder::may_be_stored(PageKey key) {
  const std::scoped_lock lock(last_stored_mutex_);
  const auto last = last_stored_pages_.find(key.token);
  return last != last_stored_pages_.end() && key.number <= last->second;
}

void SpoolFolder::replay(const std::function<void(unsigned, ByteView)>& visit) {
  log_.recover([&](unsigned format, ByteView record) {
    if (!stamp_) {
      stamp_ = stamp_of(record);
      if (format >= first_stamped_format) refuse_other_cells();
    }
    visit(format, record);
  });
}

// With older cells a retry would count twice, and with an older log acknowledged readings would be missing.
void SpoolFolder::refuse_other_cells() {
  if (with_pages([&] { return pages_.number("SELECT COUNT(*) FROM snapshots WHERE stamp = ?", {*stamp_}); }))
    return;
  refuse_damaged_spool(folder_, "has files `spool` and `cells` from different times. Put back the newer one");
}

Bytes SpoolFolder::read_page(PageKey key) {
  if (!may_be_stored(key)) return {};
  return with_pages([&] {
    sqlite::Rows rows = pages_.query("SELECT cells, checksum FROM pages WHERE token = ? AND number = ?",
                                     {key.token, key.number});
    const ByteView cells = rows.next() ? rows.checked_body() : ByteView();
    return Bytes(cells.begin(), cells.end());
  });
}

std::optional<std::uint64_t> SpoolFolder::page_before(PageKey key) {
  if (!may_be_stored({key.token, 0})) return std::nullopt;
  return with_pages([&] {
    sqlite::Rows rows =
        pages_.query("SELECT number FROM pages WHERE token = ? AND number < ? ORDER BY number DESC LIMIT 1",
                     {key.token, key.number});
    return rows.next() ? std::optional(rows.number(0)) : std::nullopt;
  });
}

void SpoolFolder::write(const SpoolWrite& write) {
  // A record's length and checksum would overflow, and the next start would find the file damaged.
  if (std::max(write.changes.size(), write.checkpoint ? write.checkpoint->snapshot.size() : 0) >
      max_record_bytes)
    throw UserError(fmt::format("cannot write over 2 GiB at once to the spool {}", folder_.string()));
  if (write.undelivered.size() > 0) keep(write.undelivered);
  if (!write.changes.empty()) log_.append(write.changes);
  if (!write.checkpoint) return;
  const std::uint64_t stamp = stamp_of(write.checkpoint->snapshot);
  with_pages([&] {
    pages_.transaction([&] {
      store_pages(*write.checkpoint);
      // A crash may leave the present log in place.
      pages_.run("DELETE FROM snapshots");
      pages_.run("INSERT INTO snapshots VALUES (?), (?)", {stamp_.value_or(stamp), stamp});
    });
  });
  log_.replace(write.checkpoint->snapshot);
  stamp_ = stamp;
}

void SpoolFolder::store_pages(const Checkpoint& checkpoint) {
  std::vector<PageKey> kept = checkpoint.first_kept;
  std::ranges::sort(kept);
  std::uint64_t first_unused = 0;
  for (const auto& [token, number] : kept) {
    pages_.run("DELETE FROM pages WHERE (token, number) >= (?, 0) AND (token, number) < (?, ?)",
               {first_unused, token, number});
    first_unused = token + 1;
  }
  pages_.run("DELETE FROM pages WHERE token >= ?", {first_unused});
  for (const auto& [key, cells] : checkpoint.pages) {
    note_stored(key);
    pages_.run("REPLACE INTO pages VALUES (?, ?, ?, ?)",
               {key.token, key.number, ByteView(cells), sqlite::checksum_of(cells)});
  }
}

// In pieces, since the file may be far larger than the memory.
void SpoolFolder::keep(const UndeliveredReadings& readings) const {
  constexpr std::size_t piece_bytes = std::size_t{1} << 20;
  const std::shared_ptr<const Campus> campus = campus_();
  const fs::path file = folder_ / "undelivered.csv";
  const fs::path draft = folder_ / "undelivered.csv.new";
  File out(draft, File::Mode::create_or_update);
  out.resize(0);
  std::string text;
  const auto flush = [&] { out.write_at(out.size(), as_bytes(std::exchange(text, {}))); };
  // The fourth title keeps `grove send` from calibrating again. A file of an earlier release lacks it.
  const std::string title = fmt::format("round,sensor,value,{}", calibrated_unit_title);
  bool has_times = true;  // A file of an earlier release goes on without.
  if (fs::exists(file)) {
    constexpr std::string_view former_title = "round,sensor,value\n";
    const File earlier(file, File::Mode::read);
    Bytes piece(piece_bytes);
    for (std::uint64_t offset = 0; offset < earlier.size(); offset += piece_bytes) {
      text = as_text(ByteView(piece).first(earlier.read_at(offset, piece)));
      if (offset == 0 && text.starts_with(former_title)) text.replace(0, former_title.size(), title + '\n');
      if (offset == 0) has_times = text.starts_with(title + ",time");
      flush();
    }
  }
  if (out.size() == 0) text = title + ",time\n";
  readings.for_each([&](const Undelivered& reading) {
    const Metric& metric = campus->metric_of(reading.sensor);
    text += fmt::format("{},{},{},{}{}\n", reading.round, csv_cell(campus->sensors[reading.sensor].name),
                        to_string(value_of(metric, reading.steps)), csv_cell(metric.unit),
                        has_times ? "," + format_time(reading.unix_time) : "");
    if (text.size() >= piece_bytes) flush();
  });
  flush();
  out.sync();
  fs::rename(draft, file);
  storage::sync_folder(folder_);
  spdlog::error("{} acknowledged readings can no longer be delivered, and are kept in {}", readings.size(),
                file.string());
}

}  // namespace grove::gateway
