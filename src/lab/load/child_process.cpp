#include "lab/load/child_process.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <system_error>

#include "base/assert.h"

namespace grove::load {
namespace {

template <class Result>
Result checked(Result result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

[[noreturn]] void exit_with(int output, ByteView bytes, int code) {
  const bool written = write(output, bytes.data(), bytes.size()) == static_cast<ssize_t>(bytes.size());
  _exit(written ? code : 1);
}

}  // namespace

ChildProcess::ChildProcess(const std::function<Bytes()>& work)
    : output_(checked(memfd_create("grove-load", MFD_CLOEXEC), "cannot make room for a worker's record")) {
  const pid_t parent = getpid();
  pid_ = checked(fork(), "cannot start a worker of the load");
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  // Linux shares the cores equally between sessions, and each node of a lab has its own.
  setsid();
  for (const int signal : {SIGTERM, SIGPIPE}) std::signal(signal, SIG_IGN);
  try {
    exit_with(output_.get(), work(), 0);
  } catch (const std::exception& error) {
    exit_with(output_.get(), as_bytes(error.what()), 1);
  }
}

ChildProcess::~ChildProcess() {
  if (status_) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool ChildProcess::finished() {
  if (int status = 0; !status_ && checked(waitpid(pid_, &status, WNOHANG), "lost a worker of the load") > 0) {
    status_ = status;
  }
  if (status_.value_or(0) == 0) return status_.has_value();
  throw UserError(WIFSIGNALED(*status_)
                      ? fmt::format("a worker of the load died: {}", strsignal(WTERMSIG(*status_)))
                      : std::string(as_text(result())));
}

Bytes ChildProcess::result() const {
  GROVE_ASSERT(status_);
  Bytes bytes(checked(lseek(output_.get(), 0, SEEK_END), "cannot read a worker's record"));
  checked(pread(output_.get(), bytes.data(), bytes.size(), 0), "cannot read a worker's record");
  return bytes;
}

}  // namespace grove::load
