#include "cli/command.h"
#include "lab/cluster/lab.h"

namespace grove::cli {
namespace {

constexpr const char* faults_help = R"(Faults on a node, named as in DIR/nodes.json:
  kill NODE, start NODE, pause NODE, resume NODE
  wipe NODE           kill it and empty its data_dir
  save-disk NODE      copy its data_dir aside
  restore-disk NODE   kill it and put that copy back

Faults that need `grove up --links kernel`. A and B are nodes or segments:
  cut A [B]           silently drop all packets to and from A, or between A and B
  cut-from A [B]      only those that A sends, to anyone or to B
  cut-to A            only those sent to A
  rate A [B] MBPS     set the rate of the link between A and B, or of the segment A
  heal [A [B]]        end the cuts and rates made with just these names, or all of them

Examples:
  grove fault kill collector-1 --dir run
  grove fault cut-from f1 collector --dir run)";

void add_fault(CLI::App& grove) {
  const auto words = std::make_shared<std::vector<std::string>>();
  const auto dir = std::make_shared<std::string>();
  CLI::App* fault = grove.add_subcommand("fault", "Kill, pause, wipe or cut off a node, or slow a link");
  fault->add_option("fault", *words, "See below")->required();
  fault->add_option("--dir", *dir, "The directory of `grove up`")->required();
  fault->footer(faults_help);
  fault->callback([words, dir] {
    const lab::Fault parsed = lab::parse_fault(*words);
    lab::Lab(*dir).inject(parsed);
  });
}

const Command fault_command(add_fault);

}  // namespace
}  // namespace grove::cli
