#include "admin/upkeep/collector_backup.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <functional>
#include <set>

#include "admin/upkeep/backup_folder.h"
#include "admin/upkeep/closed_seats.h"
#include "admin/upkeep/early_backup.h"
#include "admin/upkeep/replaced_log.h"
#include "admin/upkeep/stored_ledger.h"
#include "io/deploy/backup_note.h"
#include "io/deploy/daily_backup.h"
#include "io/deploy/deployment.h"
#include "io/deploy/files.h"
#include "io/net/event_loop.h"
#include "io/storage/backup.h"
#include "io/storage/disk_log.h"
#include "nodes/api/api_client.h"
#include "nodes/api/phrases.h"
#include "nodes/replica/override.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds catch_up_patience{3};

fs::path aside_folder(const ReplicaSettings& replica, Term term) {
  return replica.data_dir / fmt::format("{}{}", aside_prefix, term);
}

// Everything stays inside the data directory, which may be a mount point.
void move_contents(const fs::path& from, const fs::path& to, const fs::path& except) {
  const std::vector<fs::path> contents(fs::directory_iterator(from), {});
  for (const fs::path& path : contents) {
    const std::string name = path.filename();
    if (path == except || name.starts_with(aside_prefix) || name == DiskLog::lock_name) continue;
    create_directories(to);
    rename(path, to / name);
  }
}

// A deployment has no name that outlasts the loss of its directory. So this goes by what no edit can change,
// and by the sensors, which a campus remembers even when they are removed.
void require_own_backup(const Campus& ours, const fs::path& restored) {
  std::set<std::string_view> names;
  for (const Sensor& sensor : ours.sensors) names.insert(sensor.name);
  const auto is_ours = [&](const Sensor& sensor) { return names.contains(sensor.name); };
  const auto fits = [&](const Campus& campus) {
    return campus.round_period == ours.round_period && campus.origin == ours.origin &&
           campus.nodes[collector_node].name == ours.nodes[collector_node].name &&
           (campus.sensors.empty() || std::ranges::any_of(campus.sensors, is_ours));
  };
  std::shared_ptr<const Campus> tried;
  bool is_found = false;
  const auto has_fitted = [&](const Ledger& ledger) {
    if (std::exchange(tried, ledger.campus()) != ledger.campus()) is_found = fits(*tried);
    return is_found;
  };
  const std::shared_ptr<const Campus> theirs = stored_ledger(restored, has_fitted).campus();
  if (!theirs || fits(*theirs)) return;
  throw UserError(fmt::format(
      R"(this backup is of another deployment, "{}": its collector, round_ms, origin or all its sensors differ)",
      theirs->name));
}

// With those that earlier restores have put aside.
std::vector<fs::path> logs_of(std::span<const ReplicaSettings> replicas) {
  std::vector<fs::path> logs;
  for (const ReplicaSettings& replica : replicas) {
    if (!exists(replica.data_dir)) continue;
    logs.push_back(replica.data_dir);
    for (const fs::path& path : fs::directory_iterator(replica.data_dir)) {
      if (path.filename().native().starts_with(aside_prefix)) logs.push_back(path);
    }
  }
  return logs;
}

// Returns the names of the backup's damaged blocks.
std::vector<std::string> restore_replica(const ReplicaSettings& replica, const fs::path& backup, Term term,
                                         std::span<const fs::path> logs_to_respect,
                                         const ReplacedLog& replaced, bool accepts_loss) {
  const fs::path& data_dir = replica.data_dir;
  const storage::File lock = DiskLog::lock_directory(data_dir);
  const fs::path restored = data_dir / "restored";
  remove_all(restored);
  std::vector<std::string> damaged;
  try {
    damaged = unpack_backup(backup, restored, term + 1);  // The first of a history would found a log.
    const Campus installed = decode_numbered(read_text_file(replica.first_campus));
    require_own_backup(installed, restored);
    if (!accepts_loss) refuse_early_backup(backup, restored, installed);
    for (const fs::path& run : logs_to_respect) require_no_closed_seats(restored, run);
    replaced.leave_note_in(restored, installed);
  } catch (const std::runtime_error&) {
    remove_all(restored);
    throw;
  }
  move_contents(data_dir, aside_folder(replica, term), restored);
  move_contents(restored, data_dir, {});
  remove_all(restored);
  storage::sync_folder(data_dir);
  // This backup is still the newest, and lacks all that the gateways deliver from now on.
  BackupNote(replica).write(EventLoop::unix_time());
  return damaged;
}

// Why the replica may lack saved readings. It answers a read only once it holds all that was committed.
std::optional<std::string> why_it_may_be_behind(const ReplicaSettings& replica) {
  if (!DiskLog::is_in_use(replica.data_dir)) return "it is not running";
  const ApiAddress address{.host = replica.api.host, .port = replica.api.port, .tls = replica.api_tls};
  try {
    ApiClient(
        {{address.url()}, read_first_line(replica.api_read_token), replica.network.credentials.authority},
        catch_up_patience)
        .campus();
    return std::nullopt;
  } catch (const UserError& error) {
    return error.what();
  }
}

std::string back_up(std::span<const ReplicaSettings> replicas, const fs::path& backup) {
  raise_descriptor_limit();
  const Micros began_unix = EventLoop::unix_time();
  std::vector<fs::path> data_dirs;
  std::vector<LogPosition> ends;
  for (const ReplicaSettings& replica : replicas)
    ends.push_back(end_of_log(data_dirs.emplace_back(replica.data_dir)));
  const ReplicaSettings& source = replicas[std::ranges::max_element(ends) - ends.begin()];
  const bool may_miss_every_majority = replicas.size() == 1 && source.count > 1;
  const std::optional<std::string> doubt =
      may_miss_every_majority ? why_it_may_be_behind(source) : std::nullopt;
  BackupFolder folder(backup);
  const bool is_new = folder.is_new();
  // A first backup may take long, and journals must keep what it will lack from its start on.
  const BackupNote note(source);
  if (BackupNote::age_of(note.read(), began_unix) == 0) note.write(began_unix);
  const auto [last, new_bytes, damaged] = folder.update_from(source.data_dir, data_dirs);
  if (!doubt) {
    for (const ReplicaSettings& replica : replicas) BackupNote(replica).write(began_unix);
  }
  std::string done =
      fmt::format("Copied and checked the log and results of {}, up to entry {}.", source.name, last);
  if (!is_new)
    done +=
        fmt::format(" The earlier backup lacked {} of blocks.", size_text(static_cast<double>(new_bytes)));
  if (!damaged.empty() && !doubt) {
    throw UserError(fmt::format("{} But its {} is damaged, and the backup has only the sound parts of that",
                                done, damaged));
  }
  if (!doubt) return done;
  throw UserError(
      fmt::format("{} The copy may lack saved readings, so back up another replica too. This one could not "
                  "show that it has caught up: {}",
                  done, *doubt));
}

}  // namespace

std::string back_up_collector(std::span<const ReplicaSettings> replicas, const fs::path& backup) {
  const DailyBackup daily(replicas.front());
  if (!daily.goes_to(backup)) return back_up(replicas, backup);
  try {
    std::string done = back_up(replicas, backup);
    daily.note_outcome("");
    return done;
  } catch (const std::runtime_error& error) {
    daily.note_outcome(error.what());
    throw;
  }
}

std::string restore_collector(std::span<const ReplicaSettings> replicas, const fs::path& backup,
                              bool is_forced, bool accepts_loss) {
  raise_descriptor_limit();
  Term term = term_above_any_earlier(end_of_backup(backup).term);
  for (const ReplicaSettings& replica : replicas) {
    if (DiskLog::is_in_use(replica.data_dir)) {
      throw UserError(fmt::format("{} is running: stop every replica first", replica.name));
    }
    term = std::max(term, term_above_any_earlier(storage::SyncedFile::load(replica.data_dir).term));
  }
  // A restore of this very second has left no entry of its term.
  const auto has_used_term = [&](const ReplicaSettings& replica) {
    return exists(aside_folder(replica, term));
  };
  while (std::ranges::any_of(replicas, has_used_term)) term = term_above_any_earlier(term);
  std::vector<std::string> damaged;
  std::vector<fs::path> unchecked = is_forced ? std::vector<fs::path>() : logs_of(replicas);
  const ReplacedLog replaced(replicas);
  for (const ReplicaSettings& replica : replicas)
    damaged = restore_replica(replica, backup, term, std::exchange(unchecked, {}), replaced, accepts_loss);
  return fmt::format(
      "Restored {} of {} replicas. What each held is in the folder {}{} of its data directory. Once every "
      "replica is restored, start them and the gateways, follow `grove status`, and then restart every other "
      "source.{}",
      replicas.size(), replicas.front().count, aside_prefix, term,
      damaged.empty() ? ""
                      : fmt::format(" Warning: the backup's {} is damaged, so some queries will fail.",
                                    fmt::join(damaged, " and ")));
}

}  // namespace grove
