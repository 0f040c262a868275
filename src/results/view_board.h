#pragma once

#include <condition_variable>
#include <mutex>

#include "results/view.h"
#include "store/store.h"

namespace grove {

// Shows readers the newest view in which the ledger and the store are at the same entry. After a start or a
// copy, the store is ahead until the log has been replayed. For any thread.
class ViewBoard {
 public:
  // Keeps the reference.
  explicit ViewBoard(const store::Store& store) : store_(store) {}

  // `change` gets the ledger's side of the view.
  void update(absl::FunctionRef<void(View&)> change);
  // After upkeep, so that the view keeps no removed file open.
  void renew() {
    update([](View&) {});
  }

  // Whether the view has all that the ledger has applied.
  bool is_current() const;
  View view() const;
  // Returns early once final_below has passed `round`.
  View wait_for_final(Round round, Micros timeout) const;

 private:
  const store::Store& store_;
  mutable std::mutex mutex_;
  mutable std::condition_variable advanced_;
  View next_;  // It has no snapshot.
  View shown_;
};

}  // namespace grove
