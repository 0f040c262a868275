#pragma once

#include "results/chore.h"
#include "results/expiry.h"
#include "store/store.h"

namespace grove {

// Flushes, expires, merges and checks a store's blocks, on threads of its own. Any thread may call it.
class BlockUpkeep {
 public:
  // Keeps the reference. Calls `on_change` when it may have changed the store. `seams` gives those
  // of Store::expire().
  BlockUpkeep(store::Store& store, Micros period, std::function<void()> on_change,
              std::function<std::vector<Round>()> seams);

  void flush_soon() { flushing_.wake(); }
  void set_expiry(const Expiry& expiry);
  // Does all that is due but the check, on the caller's thread.
  void catch_up();
  std::string trouble() const;

 private:
  void flush_and_expire(const std::stop_token& stop);
  void expire();
  void merge(const std::stop_token& stop);
  void scrub(const std::stop_token& stop);

  store::Store& store_;
  const std::function<void()> on_change_;
  const std::function<std::vector<Round>()> seams_;
  std::mutex mutex_;
  Expiry expiry_;
  Chore flushing_;
  Chore merging_;
  Chore scrubbing_;
};

}  // namespace grove
