#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "io/net/descriptor.h"

namespace grove::load {

// A function that runs in a fork of this process, which must have no other threads yet.
// Ctrl-C does not reach the child, which is killed with this object or with this process.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<Bytes()>& work);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  // Does not wait. Throws UserError if the function threw or the child died.
  bool finished();
  // Only once it has finished.
  Bytes result() const;

 private:
  Descriptor output_;
  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace grove::load
