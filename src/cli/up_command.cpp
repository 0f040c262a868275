#include <fmt/format.h>

#include <csignal>

#include "cli/command.h"
#include "lab/cluster/lab.h"
#include "protocol/consensus/quorum.h"

namespace grove::cli {
namespace {

volatile std::sig_atomic_t interrupted = 0;

struct UpArguments {
  lab::UpOptions options;
  std::string links;
  std::string hosts;
  unsigned timeout_s = options.ready_timeout / second;
};

void run_up(UpArguments& arguments) {
  lab::UpOptions& options = arguments.options;
  if (!arguments.links.empty())
    options.links = arguments.links == "kernel" ? lab::Links::kernel : lab::Links::paced;
  if (!arguments.hosts.empty()) options.hosts = lab::read_hosts(arguments.hosts);
  options.ready_timeout = arguments.timeout_s * second;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, [](int) { interrupted = 1; });
  options.interrupted = [] { return interrupted != 0; };

  const lab::Lab lab = lab::Lab::up(options);
  const auto relays =
      std::ranges::count(lab.nodes(), Peer::Role::relay, [](auto& node) { return node.peer.role; });
  fmt::print("Running {} relays and {} of the collector's replicas, with links limited by the {}.\n", relays,
             lab.nodes().size() - relays, lab.links() == lab::Links::kernel ? "kernel" : "nodes");
  const ApiAddress page = lab.deployment().api_addresses().front();
  fmt::print("Page: {}/\n", page.url());
  if (page.tls) fmt::print("Its token is in {}\n", lab.deployment().api_token_file().string());
}

void add_up(CLI::App& grove) {
  const auto arguments = std::make_shared<UpArguments>();
  lab::UpOptions& options = arguments->options;
  CLI::App* up = grove.add_subcommand("up", "Start every node of a campus as a process, or resume them");
  up->add_option("campus", options.campus_file, "The campus file")->required();
  up->add_option("--dir", options.dir, "Where keys, settings, logs and data are kept")->required();
  up->add_option("--replicas", options.replicas, "Of the collector; 3 unless given")
      ->check(CLI::IsMember(replica_counts));
  up->add_option(
        "--links", arguments->links,
        "paced (the default): nodes keep to the links' rates; kernel: the kernel enforces them, as root")
      ->check(CLI::IsMember({"paced", "kernel"}));
  up->add_option("--hosts", arguments->hosts,
                 "All hosts: a file with one on each line, or a list with commas");
  up->add_option("--host-index", options.host_index, "This host's place among them, from 0");
  up->add_option("--first-port", options.first_port,
                 "Ports run up from here. By default they are free ones, or from 10000 with --hosts")
      ->check(CLI::Range(1024, 65000));
  up->add_option("--data-root", options.data_root, "Where the nodes' data goes, if not in DIR/data");
  up->add_option("--timeout", arguments->timeout_s,
                 "Seconds to wait until the nodes are ready; 0 does not wait")
      ->capture_default_str();
  up->footer(
      "With an existing DIR it resumes, and options that are left out keep their earlier values.\n\n"
      "Examples:\n  grove up campus.json --dir run\n"
      "  grove up campus.json --dir run --hosts hosts.txt --host-index 7   (after `grove init`)");
  up->callback([arguments] { run_up(*arguments); });
}

void add_start(CLI::App& grove) {
  const auto node = std::make_shared<std::string>();
  const auto dir = std::make_shared<std::string>();
  CLI::App* start =
      grove.add_subcommand("start", "Start a node that is down, with what its data_dir now holds");
  start->add_option("node", *node, "A name from DIR/nodes.json")->required();
  start->add_option("--dir", *dir, "The directory of `grove up`")->required();
  start->footer("Example:\n  grove start collector-2 --dir run");
  start->callback([node, dir] {
    lab::Lab lab(*dir);
    lab.start(*node);
    lab.confirm_start(*node);
  });
}

void add_down(CLI::App& grove) {
  const auto dir = std::make_shared<std::string>();
  CLI::App* down = grove.add_subcommand("down", "Stop every node and remove the links; data stays");
  down->add_option("--dir", *dir, "The directory of `grove up`")->required();
  down->footer("Example:\n  grove down --dir run");
  down->callback([dir] {
    // Half a stop would leave nodes paused.
    for (const int signal : {SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
    lab::Lab::down(*dir);
  });
}

const Command up_command(add_up);
const Command start_command(add_start);
const Command down_command(add_down);

}  // namespace
}  // namespace grove::cli
