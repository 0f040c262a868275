#include "clients/gateway/verdict_printer.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <utility>

#include "io/net/event_loop.h"

namespace grove::gateway {
namespace {

// A pipe that has any room takes this much without blocking. Whole lines, where they fit.
std::string_view first_piece(std::string_view lines) {
  const std::string_view piece = lines.substr(0, PIPE_BUF);
  const std::size_t last_end = piece.rfind('\n');
  return last_end == std::string_view::npos ? piece : piece.substr(0, last_end + 1);
}

}  // namespace

VerdictPrinter::~VerdictPrinter() { write_until(EventLoop::now() + patience); }

void VerdictPrinter::print(std::string_view lines) {
  const std::scoped_lock lock(mutex_);
  const bool has_kept_up = unwritten_.empty();
  if (has_kept_up || unwritten_.size() + lines.size() <= max_bytes) {
    unwritten_ += lines;
  } else {
    dropped_ += std::ranges::count(lines, '\n');
  }
  write_until(has_kept_up ? EventLoop::now() + patience : 0);
}

void VerdictPrinter::catch_up() {
  const std::scoped_lock lock(mutex_);
  write_until(0);
}

void VerdictPrinter::write_until(Micros deadline) {
  std::string_view rest = unwritten_;
  while (!rest.empty()) {
    pollfd output{STDOUT_FILENO, POLLOUT, 0};
    const Micros wait = std::max<Micros>(deadline - EventLoop::now(), 0);
    const int ready = poll(&output, 1, static_cast<int>(wait / millisecond));
    if (ready < 0 && errno == EINTR) continue;
    if (ready <= 0) break;
    const std::string_view piece = first_piece(rest);
    if (const ssize_t written = write(STDOUT_FILENO, piece.data(), piece.size()); written >= 0) {
      rest.remove_prefix(static_cast<std::size_t>(written));
    } else if (errno == EAGAIN) {
      break;
    } else if (errno != EINTR) {
      rest = {};  // The reader has gone.
    }
  }
  unwritten_.erase(0, unwritten_.size() - rest.size());
  if (unwritten_.empty() && dropped_ > 0)
    spdlog::warn("{} verdicts were not printed, since their reader fell behind", std::exchange(dropped_, 0));
}

}  // namespace grove::gateway
