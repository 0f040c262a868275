#pragma once

#include <cstdint>
#include <memory>

namespace grove {

// The writer raises it whenever it has handed out a copy.
using Edition = std::uint64_t;

// A value whose copies are cheap, and may be read on other threads while the original changes.
template <class Value>
class CopyOnWrite {
 public:
  const Value& operator*() const { return *value_; }
  const Value* operator->() const { return value_.get(); }

  Value& edit(Edition edition) {
    if (edition_ != edition) value_ = std::make_shared<Value>(*value_);
    edition_ = edition;
    return *value_;
  }

 private:
  std::shared_ptr<Value> value_ = std::make_shared<Value>();
  Edition edition_ = 0;
};

}  // namespace grove
