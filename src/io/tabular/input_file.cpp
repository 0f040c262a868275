#include "io/tabular/input_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <utility>

#include "base/errors.h"

namespace grove {

InputFile::InputFile(const std::string& path)
    : name_(path == "-" ? "standard input" : path),
      descriptor_(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (descriptor_ < 0) throw UserError(fmt::format("cannot read {}: {}", name_, std::strerror(errno)));
  struct stat status{};
  if (::fstat(descriptor_, &status) == 0 && S_ISREG(status.st_mode))
    start_ = ::lseek(descriptor_, 0, SEEK_CUR);
}

InputFile::~InputFile() { ::close(descriptor_); }

void InputFile::fail() const { throw UserError(fmt::format("cannot read it: {}", std::strerror(errno))); }

std::size_t InputFile::read_descriptor(std::span<char> into) {
  const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor_, into.data(), into.size()));
  if (size < 0) fail();
  return size;
}

bool InputFile::is_readable_within(std::chrono::milliseconds timeout) const {
  pollfd wanted{descriptor_, POLLIN, 0};
  return TEMP_FAILURE_RETRY(::poll(&wanted, 1, static_cast<int>(timeout.count()))) != 0;
}

void InputFile::await_end(std::chrono::milliseconds patience, std::size_t max_bytes) {
  using Clock = std::chrono::steady_clock;
  std::array<char, 1 << 16> part;
  for (Clock::time_point deadline; !can_rewind() && ahead_.size() < max_bytes;) {
    const auto rest = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (!ahead_.empty() && (rest.count() <= 0 || !is_readable_within(rest))) return;
    const std::size_t size = read_descriptor(part);
    if (ahead_.empty()) deadline = Clock::now() + patience;
    ahead_.append(part.data(), size);
    is_all_ahead_ = size == 0;
  }
}

std::size_t InputFile::read(std::span<char> into) {
  into = into.first(std::min<std::uint64_t>(into.size(), length_ - bytes_read_));
  const std::size_t size =
      has_bytes_ahead() ? ahead_.copy(into.data(), into.size(), bytes_read_) : read_descriptor(into);
  bytes_read_ += size;
  if (!has_bytes_ahead()) std::string().swap(ahead_);
  ended_ = size == 0;
  return size;
}

bool InputFile::ready_within(std::chrono::milliseconds timeout) const {
  return ended_ || has_bytes_ahead() || is_readable_within(timeout);
}

void InputFile::rewind() {
  if (!is_all_ahead_ && ::lseek(descriptor_, start_, SEEK_SET) < 0) fail();
  length_ = std::exchange(bytes_read_, 0);
  ended_ = false;
}

}  // namespace grove
