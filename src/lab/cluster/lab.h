#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/deploy/deployment.h"
#include "lab/cluster/fault.h"

namespace grove::lab {

enum class Links : std::uint8_t { paced, kernel };

// A link between two nodes of the campus that is to act as a long and lossy one.
struct LongLink {
  NodeId a = no_node;
  NodeId b = no_node;
  Micros round_trip = 0;
  double loss = 0;  // The share of packets that are lost, each way.
};

// What is left out keeps its value from the last start, or takes its default.
struct UpOptions {
  std::filesystem::path campus_file;
  std::filesystem::path dir;
  std::optional<unsigned> replicas;  // 1, 3, 4 or 5.
  std::optional<Links> links;
  std::vector<std::string> hosts;  // See read_hosts. Empty for one machine.
  std::optional<unsigned> host_index;
  std::optional<std::uint16_t> first_port;  // Nodes listen on the ports from here on.
  std::optional<std::filesystem::path> data_root;
  Micros ready_timeout = 120 * second;  // 0 returns as soon as the processes are started.
  bool starts_relays_singly = false;    // As the package does. Together they share memory.
  std::function<bool()> interrupted;    // Polled. If it says yes, all that was started is stopped.
  std::vector<unsigned> replica_cores;  // If any, the replicas that this object starts run only on these.
  std::vector<LongLink> wide_links;
};

struct NodeProcess {
  std::string name;  // A relay's name, or the collector's with "-1", "-2" and so on.
  Peer peer;
  pid_t pid = 0;  // The last that it had: see Lab::running.
  std::filesystem::path data_dir;
};

// Bytes since the lab came up, headers included, in one direction of a link or a segment.
struct Traffic {
  std::string from;  // A node of the campus file, or a segment.
  std::string to;    // A segment's far end is its home relay.
  bool segment = false;
  double mbps = 0;  // As the campus file states it.
  std::uint64_t bytes = 0;
};

// The processes and links of a deployment on this machine. They outlive the object, which only remembers
// where they are. Not thread-safe. Every call throws UserError.
class Lab {
 public:
  // Creates or resumes a deployment, and returns once a leader has every relay in its plan.
  // If it fails, nothing that it started is left. The exception is a host of many whose wait runs out: the
  // fault may lie with another, so its nodes stay up.
  static Lab up(const UpOptions& options);
  // Stops every node, paused ones too, and removes the links. Data stays.
  static void down(const std::filesystem::path& dir);

  explicit Lab(const std::filesystem::path& dir);  // Of an earlier `up`.
  Lab(Lab&&) noexcept;
  ~Lab();

  const Deployment& deployment() const;
  const Campus& campus() const;
  Links links() const;
  const std::vector<NodeProcess>& nodes() const;  // Those on this host, replicas first.
  bool running(const NodeProcess& node) const;    // A paused node is running.
  std::vector<SegmentId> local_segments() const;  // Those whose load belongs on this host.

  // Starts a node that is down. Does not wait for it to join.
  void start(const std::string& name);
  // Gives a node that was just started a moment to fail, and throws with its reason if it does.
  void confirm_start(const std::string& name) const;
  // Has taken effect when it returns.
  void inject(const Fault& fault);
  // Those on links take effect at one stroke, after the others.
  void inject_together(const std::vector<Fault>& faults);

  // Kernel links are counted by their queues. Paced ones are counted by the connections that are open now.
  // That takes seconds in a large lab, so another thread does it. The future must not outlive the lab.
  std::future<std::vector<Traffic>> traffic() const;

 private:
  friend class LabSite;
  struct State;
  class Starter;
  explicit Lab(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// `list` is a file with a host on each line, or names with commas between them.
std::vector<std::string> read_hosts(const std::string& list);

}  // namespace grove::lab
