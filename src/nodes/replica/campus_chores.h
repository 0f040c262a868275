#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <optional>

#include "protocol/ledger/prepared_campus.h"

namespace grove {

// Makes and frees the versions of a large campus on other threads, since both take a look at every sensor.
// Use it on the loop only.
class CampusChores {
 public:
  // Calls `wake` on any thread when is_preparing() has become false.
  explicit CampusChores(std::function<void()> wake) : wake_(std::move(wake)) {}

  // As in CollectorHost.
  std::optional<std::shared_ptr<const PreparedCampus>> prepared(std::string_view stored);
  bool is_preparing() const { return is_preparing_; }

  // Keeps a share of it, so that no other owner has to free it.
  void adopt(const std::shared_ptr<const Campus>& campus);
  // Frees those that have no other owner.
  void free_unused();

 private:
  std::function<void()> wake_;
  std::string stored_;  // Of the one that is being prepared.
  std::atomic<bool> is_preparing_ = false;
  std::future<std::shared_ptr<const PreparedCampus>> preparation_;
  std::vector<std::shared_ptr<const Campus>> adopted_;
  std::future<void> freeing_;
};

}  // namespace grove
