#include "nodes/relay_process/fork_relays.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/errors.h"
#include "io/net/descriptor.h"
#include "nodes/relay_process/huge_heap.h"

namespace grove {
namespace {

constexpr std::size_t first_pair = 2;

// The kernel shows the arguments' own memory as the command line.
void keep_only(const std::string& argument, std::span<char*> arguments) {
  char* const end = arguments.back() + std::strlen(arguments.back());
  std::fill(std::ranges::copy(argument, arguments[1]).out, end, '\0');
}

[[noreturn]] void give_up(const std::string& action, const std::vector<pid_t>& children) {
  const std::string reason = std::strerror(errno);
  for (const pid_t child : children) kill(child, SIGKILL);
  throw UserError(fmt::format("cannot {}: {}", action, reason));
}

}  // namespace

std::optional<std::filesystem::path> fork_relays(std::span<char*> arguments) {
  std::vector<pid_t> children;
  for (std::size_t pair = first_pair; pair + 1 < arguments.size(); pair += 2) {
    std::string settings = arguments[pair];
    const Descriptor log(open(arguments[pair + 1], O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!log) give_up(fmt::format("write {}", arguments[pair + 1]), children);
    const pid_t child = fork();
    if (child < 0) give_up("start a relay", children);
    if (child == 0) {
      // Linux shares full cores between sessions first. In one between them, some relays starve.
      setsid();
      dup2(log.get(), STDOUT_FILENO);
      dup2(log.get(), STDERR_FILENO);
      keep_only(settings, arguments);
      start_heap_in_a_huge_page();
      return settings;
    }
    children.push_back(child);
  }
  fmt::print("{}\n", fmt::join(children, "\n"));
  return std::nullopt;
}

}  // namespace grove
