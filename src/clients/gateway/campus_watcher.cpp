#include "clients/gateway/campus_watcher.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <utility>

#include "base/errors.h"
#include "model/campus/restored_ids.h"
#include "nodes/api/api_client.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds look_period{1};
constexpr std::chrono::seconds api_patience{2};

// A restore takes the collector's version back, and edits from an old directory count up from there.
bool follows_restore(const Campus& next, const Campus& own) {
  return keeps_ids(own, next) && encode_numbered(next) != encode_numbered(own);
}

// An id is never dropped or brought back, so such a campus cannot be the backup's.
bool adds_or_retires_ids(const Campus& next, const Campus& own) {
  bool retires = false;
  own.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    retires |= !sensor.retired() && next.sensors.stores(id) && next.sensors[id].retired();
  });
  return retires || !keeps_ids(next, own);
}

}  // namespace

CampusWatcher::CampusWatcher(Deployment deployment, StoredCampus stored, const Campus& campus,
                             IdsInUse ids_in_use, OnCampus on_campus)
    : deployment_(std::move(deployment)),
      stored_(std::move(stored)),
      campus_(std::make_shared<const Campus>(stored_.start(campus, ids_in_use()))),
      ids_in_use_(std::move(ids_in_use)),
      on_campus_(std::move(on_campus)),
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void CampusWatcher::watch(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::string last_error;
  while (!std::condition_variable_any().wait_for(lock, stop, look_period,
                                                 [&] { return stop.stop_requested(); })) {
    try {
      look();
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::warn("cannot get the newest campus, and goes on with version {}: {}", campus_->version,
                     error.what());
    }
  }
}

void CampusWatcher::look() {
  bool is_requested = is_requested_.exchange(false);
  const fs::file_time_type written_at = fs::last_write_time(deployment_.numbered_campus_file());
  if (std::exchange(written_at_, written_at) != written_at) {
    Campus written = stored_.cut(deployment_.campus());
    ::malloc_trim(0);  // A lab's directory has the whole campus.
    if (written.version > campus_->version) {
      require_same_ids(written);
      return offer(std::move(written));
    }
    // Only the collector can tell a restore from a directory that is behind.
    const bool is_news = !stored_.was_fetched_since(written_at);
    installed_ = is_news && follows_restore(written, *campus_) ? encode_numbered(written) : "";
    is_requested |= !installed_.empty();
  }
  if (!is_requested) return;
  Campus campus = stored_.cut(ApiClient(api_addresses(deployment_), api_patience).campus());
  if (campus.version <= campus_->version && !is_edit_after_restore(campus)) return;
  require_same_ids(campus);
  // A restart needs it to make sense of the leases that follow.
  stored_.note_fetched(campus);
  offer(std::move(campus));
}

// The backup's own campus would bring back scales that have been corrected since.
bool CampusWatcher::is_edit_after_restore(const Campus& next) const {
  return follows_restore(next, *campus_) &&
         (adds_or_retires_ids(next, *campus_) || encode_numbered(next) == installed_);
}

// The spool has its readings by id. After a restore, an edit from an old directory gives lost ids anew.
void CampusWatcher::require_same_ids(const Campus& next) const {
  for (const SensorId sensor : ids_in_use_()) {
    if (keeps_id(*campus_, next, sensor)) continue;
    throw UserError(fmt::format(
        "version {} numbers the sensor '{}' differently, since an old directory was applied after a restore. "
        "Restore again and apply from the newest one. Or give up this spool: `grove retire` its segments, "
        "and start with an empty one and the newest bundle",
        next.version, campus_->sensors[sensor].name));
  }
}

void CampusWatcher::offer(Campus campus) {
  stored_.note_served(campus);
  installed_.clear();
  campus_ = std::make_shared<const Campus>(std::move(campus));
  on_campus_(campus_);
}

}  // namespace grove::gateway
