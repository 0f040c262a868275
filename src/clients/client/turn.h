#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace grove {

// A place in a line. Binding feeds ask for their segments one after another, and all in the same order:
// otherwise twins could each win some, and wait for the rest for ever.
class Turn {
 public:
  struct Baton {
    bool is_passed = false;
    std::function<void()> wake_next;
  };
  using Line = std::weak_ptr<Baton>;  // Its end.

  Turn(Line& line, std::function<void()> wake) : before_(line.lock()) {
    if (before_) before_->wake_next = std::move(wake);
    line = own_;
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    if (before_) before_->wake_next = nullptr;
    own_->is_passed = true;
    if (own_->wake_next) own_->wake_next();
  }

  bool has_come() const { return !before_ || before_->is_passed; }

 private:
  std::shared_ptr<Baton> before_;
  std::shared_ptr<Baton> own_ = std::make_shared<Baton>();
};

}  // namespace grove
