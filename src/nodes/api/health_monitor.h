#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <mutex>
#include <optional>

#include "nodes/api/backend.h"
#include "nodes/api/health.h"

namespace grove {

// Gathers health for any number of readers, at a bounded cost to the event loop.
class HealthMonitor {
 public:
  static constexpr std::chrono::milliseconds max_age{100};

  // As of the entry `applied` or a later one. Throws a 503.
  std::shared_ptr<const Health> current(const Backend& backend, LogIndex applied = 0);

 private:
  // Nothing until the bound of this version of the campus has been computed.
  std::optional<Bound> bound_of(const LoopState& state);

  void outline_campus(LoopState& state) const;

  std::mutex mutex_;
  std::shared_ptr<const Health> health_;
  std::chrono::steady_clock::time_point gathered_;
  std::shared_ptr<const Campus> bound_campus_;
  std::shared_future<Bound> bound_;
};

}  // namespace grove
