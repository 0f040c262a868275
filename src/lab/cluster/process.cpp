#include "lab/cluster/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <chrono>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

#include "io/net/descriptor.h"
#include "io/process/tool.h"

namespace grove::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* relay_program = "grove-relay";
constexpr const char* forking_program = "grove-lab-relays";
constexpr const char* replica_program = "grove-collector";
constexpr Micros stop_patience = 5 * second;
constexpr Micros kill_patience = 30 * second;  // A process in fsync cannot die before the disk answers.
constexpr std::chrono::microseconds brief_pause{100};

Descriptor open_process(pid_t pid) { return Descriptor(::syscall(SYS_pidfd_open, pid, 0)); }

// The settings file of the node with this pid. Empty for any other process.
fs::path settings_of(pid_t pid) {
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  std::string program;
  std::string settings;
  std::getline(std::getline(command_line, program, '\0'), settings, '\0');
  const fs::path name = fs::path(program).filename();
  return name == relay_program || name == replica_program ? settings : "";
}

bool every_thread_stopped(pid_t pid) {
  std::error_code gone;
  for (const auto& thread : fs::directory_iterator(fmt::format("/proc/{}/task", pid), gone)) {
    std::string line;
    std::getline(std::ifstream(thread.path() / "stat"), line);
    if (!line.empty() && line.find(") T ") == std::string::npos) return false;
  }
  return true;
}

// A process gets its command line a moment after it starts.
NodeHandle once_named(NodeHandle node) {
  while (!node.running() && !node.wait_for_exit(0)) std::this_thread::sleep_for(brief_pause);
  return node;
}

}  // namespace

Micros monotonic_now() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

bool NodeHandle::running() const { return pid > 0 && settings_of(pid) == settings; }

bool NodeHandle::signal(int number) const {
  // The descriptor is taken first, so the process that is checked is the one that is signalled.
  const Descriptor process = open_process(pid);
  if (!process || !running()) return false;
  if (::syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0) == 0) return true;
  if (errno == ESRCH) return false;
  throw UserError(fmt::format("cannot signal process {}: {}", pid, std::strerror(errno)));
}

bool NodeHandle::paused() const { return running() && every_thread_stopped(pid); }

bool NodeHandle::pause() const {
  if (!signal(SIGSTOP)) return false;
  const Micros deadline = monotonic_now() + kill_patience;
  while (running() && !every_thread_stopped(pid) && monotonic_now() < deadline) {
    std::this_thread::sleep_for(brief_pause);
  }
  return true;
}

bool NodeHandle::wait_for_exit(Micros patience) const {
  const Descriptor process = open_process(pid);
  if (!process) return true;
  const Micros deadline = monotonic_now() + patience;
  pollfd exited{.fd = process.get(), .events = POLLIN};
  while (::poll(&exited, 1, std::max<Micros>(deadline - monotonic_now(), 0) / millisecond) < 0) continue;
  if (exited.revents == 0) return false;
  siginfo_t status;
  ::waitid(P_PIDFD, process.get(), &status, WEXITED | WNOHANG);  // In case it is our own child.
  return true;
}

NodeHandle start_node(Peer::Role role, const NodeFiles& files) {
  const Descriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor output(::open(files.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!output) throw UserError(fmt::format("cannot write {}: {}", files.log.string(), std::strerror(errno)));
  const char* program = role == Peer::Role::relay ? relay_program : replica_program;
  return once_named({spawn({program_path(program), files.settings}, input, output), files.settings});
}

bool can_start_relays_together() { return fs::exists(program_path(forking_program)); }

std::vector<NodeHandle> start_relays(std::span<const NodeFiles> relays) {
  ToolCall call{{program_path(forking_program)}};
  for (const NodeFiles& files : relays)
    call.arguments.insert(call.arguments.end(), {files.settings, files.log});
  std::istringstream pids(run_tools({call})[0]);
  std::vector<NodeHandle> nodes;
  for (const NodeFiles& files : relays) {
    NodeHandle node{0, files.settings};
    pids >> node.pid;
    nodes.push_back(once_named(std::move(node)));
  }
  return nodes;
}

std::vector<NodeHandle> find_nodes(const Deployment& deployment) {
  std::vector<NodeHandle> nodes;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    const pid_t pid = std::strtol(entry.path().filename().c_str(), nullptr, 10);
    if (pid <= 0) continue;
    const fs::path settings = settings_of(pid);
    if (settings.parent_path().parent_path().parent_path() == deployment.dir())
      nodes.push_back({pid, settings});
  }
  return nodes;
}

void stop_nodes(std::span<const NodeHandle> nodes) {
  // All stand still first, so that none spends its last moments routing around the others.
  std::vector<NodeHandle> stopping;
  for (const NodeHandle& node : nodes) {
    if (node.signal(SIGSTOP)) stopping.push_back(node);
  }
  for (const NodeHandle& node : stopping) node.signal(SIGTERM);
  for (const NodeHandle& node : stopping) node.signal(SIGCONT);
  const Micros deadline = monotonic_now() + stop_patience;
  for (const NodeHandle& node : stopping) {
    if (!node.wait_for_exit(deadline - monotonic_now())) kill_node(node);
  }
}

bool kill_node(const NodeHandle& node) {
  if (!node.signal(SIGKILL)) return false;
  if (node.wait_for_exit(kill_patience)) return true;
  throw UserError(fmt::format("process {} was killed and has not gone", node.pid));
}

}  // namespace grove::lab
