#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <thread>

#include "clients/gateway/stored_campus.h"

namespace grove::gateway {

// Finds later versions of the campus, on a thread of its own: in the deployment's directory, where
// `grove apply` writes them, and on request at the collector's API. It offers the gateway's slice of each.
class CampusWatcher {
 public:
  using OnCampus = std::function<void(std::shared_ptr<const Campus>)>;
  // The ids that the gateway uses. It is called on the watcher's thread.
  using IdsInUse = std::function<std::vector<SensorId>()>;

  CampusWatcher(Deployment deployment, StoredCampus stored, const Campus& campus, IdsInUse ids_in_use,
                OnCampus on_campus);

  // Thread-safe.
  void request() { is_requested_ = true; }

 private:
  void watch(const std::stop_token& stop);
  void look();
  bool is_edit_after_restore(const Campus& next) const;
  void require_same_ids(const Campus& next) const;
  void offer(Campus campus);

  Deployment deployment_;
  StoredCampus stored_;
  std::shared_ptr<const Campus> campus_;
  IdsInUse ids_in_use_;
  OnCampus on_campus_;
  std::filesystem::file_time_type written_at_;
  std::string
      installed_;  // The directory's campus, if it came after the one in use and has no higher version.
  std::atomic<bool> is_requested_ = false;
  std::jthread thread_;
};

}  // namespace grove::gateway
