#include "io/process/tool.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/errors.h"
#include "io/deploy/files.h"

namespace grove {
namespace {

constexpr std::size_t max_quoted_bytes = 500;

Descriptor memory_file(const std::string& content) {
  Descriptor file(::memfd_create("grove-tool", MFD_CLOEXEC));
  if (::pwrite(file.get(), content.data(), content.size(), 0) != std::ssize(content)) {
    throw UserError(fmt::format("cannot make a file in memory: {}", std::strerror(errno)));
  }
  return file;
}

}  // namespace

std::filesystem::path program_path(const char* program) {
  static const std::filesystem::path folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  return folder / program;
}

pid_t spawn(const std::vector<std::string>& arguments, const Descriptor& input, const Descriptor& output) {
  std::vector<char*> words;
  words.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) words.push_back(const_cast<char*>(argument.c_str()));
  words.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);

  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, words[0], &actions, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw UserError(fmt::format("cannot start {}: {}", arguments[0], std::strerror(error)));
  return pid;
}

bool wait_for_success(pid_t child) {
  int status = 0;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  return status == 0;
}

std::vector<std::string> run_tools(const std::vector<ToolCall>& calls) {
  std::vector<std::pair<pid_t, Descriptor>> started;
  for (const ToolCall& call : calls) {
    Descriptor output = memory_file("");
    const pid_t pid = spawn(call.arguments, memory_file(call.input), output);
    started.emplace_back(pid, std::move(output));
  }
  std::vector<std::string> outputs;
  std::string failure;
  for (const auto& [pid, output] : started) {
    const bool succeeded = wait_for_success(pid);
    outputs.push_back(read_text_file(fmt::format("/proc/self/fd/{}", output.get())));
    if (succeeded) continue;
    failure = fmt::format("`{}` failed: {}", fmt::join(calls[outputs.size() - 1].arguments, " "),
                          outputs.back().substr(0, max_quoted_bytes));
  }
  if (!failure.empty()) throw UserError(failure);
  return outputs;
}

}  // namespace grove
