#include "lab/forked_relays/starting_line.h"

#include <fcntl.h>
#include <poll.h>

#include <cerrno>
#include <system_error>

namespace grove::lab {
namespace {

constexpr int patience_ms = 5000;

}  // namespace

StartingLine::StartingLine() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe2");
  read_end_ = Descriptor(ends[0]);
  write_end_ = Descriptor(ends[1]);
}

// A pipe hangs up when its last writer has closed it.
void StartingLine::wait() {
  write_end_ = {};
  pollfd hang_up{.fd = read_end_.get()};
  poll(&hang_up, 1, patience_ms);
  read_end_ = {};
}

}  // namespace grove::lab
