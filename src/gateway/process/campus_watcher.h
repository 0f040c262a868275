#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <thread>

#include "io/deploy/deployment.h"
#include "model/campus/slice.h"

namespace grove::gateway {

// Finds later versions of the campus, on a thread of its own: in the deployment's directory, where
// `grove apply` writes them, on request at the collector's API, and in what the relays bring when that is out
// of reach. It offers the gateway's slice of each.
class CampusWatcher {
 public:
  // All are called on the watcher's thread. The second may throw UserError.
  struct Gateway {
    std::function<std::shared_ptr<const Campus>()> campus;
    std::function<void(std::shared_ptr<const Campus>)> follow;
    std::function<void()> miss_campus;  // A request has failed, or must wait.
  };

  // `segments` are names and patterns.
  CampusWatcher(Deployment deployment, const std::filesystem::path& spool_folder,
                std::vector<std::string> segments);

  // The deployment's campus, or a newer one that an earlier run has fetched. It is not cut.
  Campus newest() const;
  // It also keeps the segments of `earlier`, since the journal may have leases there.
  Campus cut(const Campus& campus, const Campus* earlier = nullptr) const;

  void start(Gateway gateway);
  void stop() { thread_ = {}; }
  // Thread-safe.
  void request();
  // The same, for a gateway that has all of its own version, and only suspects that there is another.
  void request_other_version();
  // Thread-safe. They are of one version, and there is one for each of the gateway's segments.
  void offer(std::vector<std::string> coded_slices);

 private:
  bool await_turn(bool may_hurry, const std::stop_token& stop);
  void watch(const std::stop_token& stop);
  void look();
  void take_offered();
  void follow_fetched(const std::shared_ptr<const Campus>& next);

  Deployment deployment_;
  std::filesystem::path fetched_file_;
  std::filesystem::path host_file_;
  std::vector<std::string> segments_;
  Gateway gateway_;
  std::filesystem::file_time_type written_at_;
  std::string
      installed_;  // The directory's campus, if it came after the one in use and has no higher version.
  std::atomic<bool> is_requested_ = false;
  std::atomic<bool> wants_own_version_ = false;
  std::mutex mutex_;
  std::condition_variable_any requested_;
  std::vector<std::string> offered_;  // Under the mutex.
  bool is_owed_ = false;
  bool owes_own_version_ = false;
  std::jthread thread_;
};

}  // namespace grove::gateway
