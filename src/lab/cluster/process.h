#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <vector>

#include "base/machine.h"
#include "io/deploy/deployment.h"

namespace grove::lab {

// A process counts as a node only while its command line is a node's program and this settings file, so a
// stale or reused pid is never signalled.
struct NodeHandle {
  pid_t pid = 0;
  std::filesystem::path settings;

  bool running() const;
  bool signal(int number) const;  // False if it is not running.
  bool paused() const;
  // Returns once every thread has stopped.
  bool pause() const;
  // Whether it has gone, with its sockets and locks, by then.
  bool wait_for_exit(Micros patience) const;
};

struct NodeFiles {
  std::filesystem::path settings;
  std::filesystem::path log;  // Its output is appended here.
};

// These start each node in a session of its own. Relays that start together take less processor time.
NodeHandle start_node(Peer::Role role, const NodeFiles& files);
std::vector<NodeHandle> start_relays(std::span<const NodeFiles> relays);
// Only a build folder has the program for that.
bool can_start_relays_together();

// Every running node of the deployment, whether or not nodes.json has it.
std::vector<NodeHandle> find_nodes(const Deployment& deployment);

// Asks them to stop, kills those that do not, and returns when all have gone.
void stop_nodes(std::span<const NodeHandle> nodes);
bool kill_node(const NodeHandle& node);  // False if it was not running.

Micros monotonic_now();

}  // namespace grove::lab
