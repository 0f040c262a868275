#include "lab/forked_relays/fork_relays.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/errors.h"
#include "io/net/descriptor.h"
#include "lab/forked_relays/huge_heap.h"
#include "lab/forked_relays/own_code.h"

namespace grove::lab {
namespace {

// Moving a page that fewer share takes only a moment, and their functions keep their names in a profile.
constexpr std::size_t least_relays_with_own_code = 1000;

// The kernel shows the arguments' own memory as the command line.
void take_a_relays_name(const std::string& settings, std::span<char*> arguments) {
  const std::string program = std::filesystem::path(arguments.front()).replace_filename("grove-relay");
  char* const end = arguments.back() + std::strlen(arguments.back());
  std::fill(std::ranges::copy(program + '\0' + settings, arguments.front()).out, end, '\0');
  prctl(PR_SET_NAME, "grove-relay");
}

[[noreturn]] void give_up(const std::string& action, const std::vector<pid_t>& children) {
  const std::string reason = std::strerror(errno);
  for (const pid_t child : children) kill(child, SIGKILL);
  throw UserError(fmt::format("cannot {}: {}", action, reason));
}

}  // namespace

std::optional<std::filesystem::path> fork_relays(std::span<char*> arguments) {
  if (arguments.size() / 2 >= least_relays_with_own_code) run_from_own_copy_of_code();
  std::vector<pid_t> children;
  for (std::size_t pair = 1; pair + 1 < arguments.size(); pair += 2) {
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
      take_a_relays_name(settings, arguments);
      start_heap_in_a_huge_page();
      return settings;
    }
    children.push_back(child);
  }
  fmt::print("{}\n", fmt::join(children, "\n"));
  return std::nullopt;
}

}  // namespace grove::lab
