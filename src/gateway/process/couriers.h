#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "gateway/process/former_copies.h"
#include "gateway/process/spool_folder.h"
#include "io/deploy/deployment.h"

namespace grove::gateway {

// After a restore, a thread for each journal that the host has put aside delivers what the log lacks.
class Couriers {
 public:
  using NewestCampus = std::function<std::shared_ptr<const Campus>()>;

  // Keeps the reference. `around` is the host's, for its random numbers and its keys.
  Couriers(Deployment deployment, SpoolFolder& folder, NewestCampus campus, Surroundings around)
      : deployment_(std::move(deployment)),
        folder_(folder),
        campus_(std::move(campus)),
        around_(std::move(around)) {}

  // Call it with each history that the host hears of.
  void follow(HistoryId history);
  // One that gets no answers is not waited for.
  bool are_busy() const { return busy_ > 0; }

 private:
  void deliver(FormerCopy former, const std::stop_token& stop,
               const std::function<void(bool)>& set_busy) const;

  const Deployment deployment_;
  SpoolFolder& folder_;
  const NewestCampus campus_;
  const Surroundings around_;
  HistoryId history_ = 0;
  std::atomic<int> busy_ = 0;
  std::list<std::jthread> threads_;
};

}  // namespace grove::gateway
