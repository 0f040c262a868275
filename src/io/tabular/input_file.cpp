#include "io/tabular/input_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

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

std::size_t InputFile::read(std::span<char> into) {
  const ssize_t size = TEMP_FAILURE_RETRY(
      ::read(descriptor_, into.data(), std::min<std::uint64_t>(into.size(), length_ - bytes_read_)));
  if (size < 0) fail();
  bytes_read_ += size;
  ended_ = size == 0;
  return size;
}

bool InputFile::ready_within(std::chrono::milliseconds timeout) const {
  pollfd wanted{descriptor_, POLLIN, 0};
  return ended_ || TEMP_FAILURE_RETRY(::poll(&wanted, 1, static_cast<int>(timeout.count()))) != 0;
}

void InputFile::rewind() {
  if (::lseek(descriptor_, start_, SEEK_SET) < 0) fail();
  length_ = std::exchange(bytes_read_, 0);
  ended_ = false;
}

}  // namespace grove
