#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/units.h"

namespace grove::gateway {

// The inputs that have yet to start. One that throws UserError stops no other, and is tried again.
class InputStarts {
 public:
  void add(std::function<void()> start) { waiting_.push_back(std::move(start)); }
  void try_all(Micros now) {
    if (waiting_.empty() || now < tries_at_) return;
    tries_at_ = now + second;
    failure_.clear();
    for (std::function<void()>& start : std::exchange(waiting_, {})) {
      try {
        start();
      } catch (const UserError& error) {
        if (failure_.empty()) failure_ = error.what();
        add(std::move(start));
      }
    }
  }
  // Of the first that waits, or empty.
  const std::string& failure() const { return failure_; }

 private:
  std::vector<std::function<void()>> waiting_;
  std::string failure_;
  Micros tries_at_ = 0;
};

}  // namespace grove::gateway
