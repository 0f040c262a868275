#include "io/net/line_printer.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <utility>

#include "io/net/event_loop.h"

namespace grove {
namespace {

// A pipe that has any room takes this much without blocking. Whole lines, where they fit.
std::string_view first_piece(std::string_view lines) {
  const std::string_view piece = lines.substr(0, PIPE_BUF);
  const std::size_t last_end = piece.rfind('\n');
  return last_end == std::string_view::npos ? piece : piece.substr(0, last_end + 1);
}

}  // namespace

LinePrinter::~LinePrinter() { write_until(EventLoop::now() + patience); }

void LinePrinter::print(std::string_view lines) {
  const std::scoped_lock lock(mutex_);
  const bool has_kept_up = unwritten_.empty();
  if (has_kept_up || unwritten_.size() + lines.size() <= max_bytes) {
    unwritten_ += lines;
  } else {
    dropped_ += std::ranges::count(lines, '\n');
  }
  write_until(has_kept_up ? EventLoop::now() + patience : 0);
}

bool LinePrinter::catch_up() {
  const std::scoped_lock lock(mutex_);
  write_until(0);
  return unwritten_.empty();
}

void LinePrinter::write_until(Micros deadline) {
  std::string_view rest = unwritten_;
  while (!rest.empty()) {
    pollfd output{descriptor_, POLLOUT, 0};
    const Micros wait = std::max<Micros>(deadline - EventLoop::now(), 0);
    const int ready = poll(&output, 1, static_cast<int>(wait / millisecond));
    if (ready < 0 && errno == EINTR) continue;
    if (ready <= 0) break;
    // Two printers may share a pipe, and both have seen its last room.
    static std::mutex turn_mutex;
    const std::scoped_lock turn(turn_mutex);
    if (poll(&output, 1, 0) <= 0) continue;
    const std::string_view piece = first_piece(rest);
    if (const ssize_t written = write(descriptor_, piece.data(), piece.size()); written >= 0) {
      rest.remove_prefix(static_cast<std::size_t>(written));
    } else if (errno == EAGAIN) {
      break;
    } else if (errno != EINTR) {
      rest = {};  // The reader has gone.
    }
  }
  unwritten_.erase(0, unwritten_.size() - rest.size());
  if (unwritten_.empty() && dropped_ > 0) unwritten_ = on_dropped_(std::exchange(dropped_, 0));
}

std::string tell_of_unprinted_lines(std::uint64_t count) {
  return std::to_string(count) + " lines of the log were not printed, since their reader fell behind\n";
}

}  // namespace grove
