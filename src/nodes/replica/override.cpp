#include "nodes/replica/override.h"

#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "base/history_id.h"
#include "io/storage/backup.h"
#include "io/storage/disk_log.h"
#include "store/manifest.h"

namespace grove {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view request_name = "override";
constexpr auto patience = 3s;
constexpr auto check_interval = 20ms;

LogIndex flushed_in(const std::filesystem::path& data_dir) {
  const std::filesystem::path blocks = data_dir / store::folder_name;
  try {
    return exists(blocks) ? read_manifest(*store::make_disk_folder(blocks)).flushed : 0;
  } catch (const store::DamagedManifest& damage) {
    throw UserError(fmt::format("{}: {}. Restore a backup", blocks.string(), damage.what()));
  }
}

std::string cut_damaged_tail(const ReplicaSettings& replica) {
  const Term known =
      std::max(storage::StateFile::term_in(replica.data_dir), end_of_log(replica.data_dir).term);
  const storage::LoneReplica lone{flushed_in(replica.data_dir), term_above_any_earlier(known)};
  std::string loss;
  DiskLog log(replica.data_dir, storage::OnLoss::cut, {.note = [&](std::string_view line) { loss = line; }},
              lone);
  if (loss.empty()) throw UserError(fmt::format("{} has lost nothing, and needs no override", replica.name));
  return fmt::format("Cut the log there: {}. Start {} again, and restart every source.", loss, replica.name);
}

std::string waive_restart_rule(const ReplicaSettings& replica) {
  if (!DiskLog::is_in_use(replica.data_dir)) throw UserError(fmt::format("{} is not running", replica.name));
  const std::filesystem::path request = replica.data_dir / request_name;
  storage::File(request, storage::File::Mode::create_or_update).sync();
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (exists(request) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(check_interval);
  if (take_override_request(replica.data_dir)) {
    throw UserError(fmt::format("{} is not waiting for a peer, so nothing was overridden", replica.name));
  }
  return fmt::format(
      "{} goes on as soon as one other replica vouches for it. `grove status` says if others still wait.",
      replica.name);
}

}  // namespace

Term term_above_any_earlier(Term known) {
  const HistoryId by_clock = std::chrono::system_clock::now().time_since_epoch() / 1s;
  return first_term_of(std::max(by_clock, history_of(known) + 1));
}

std::optional<storage::LoneReplica> as_lone_replica(const ReplicaSettings& replica) {
  return replica.count == 1 ? std::optional(storage::LoneReplica{flushed_in(replica.data_dir)})
                            : std::nullopt;
}

std::string override_replica(const ReplicaSettings& replica) {
  return replica.count == 1 ? cut_damaged_tail(replica) : waive_restart_rule(replica);
}

bool take_override_request(const std::filesystem::path& data_dir) { return remove(data_dir / request_name); }

}  // namespace grove
