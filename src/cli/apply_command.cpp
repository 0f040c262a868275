#include <fmt/format.h>

#include <csignal>

#include "cli/command.h"
#include "io/deploy/deployment.h"
#include "lab/cluster/apply.h"

namespace grove::cli {
namespace {

void run_apply(const std::string& campus, const std::string& dir) {
  // Half an edit would leave the collector and the relays at odds.
  for (const int signal : {SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
  const lab::Applied applied = lab::apply_campus(campus, dir);
  fmt::print("{} version {}.\n", applied.changed ? "The campus is now at" : "Nothing differs from",
             applied.version);
  if (applied.to_copy.empty()) return;
  fmt::print(
      "Copy these to their machines, with the folder if the node is new, then reload or start the node:\n");
  const Deployment deployment(dir);
  for (const Peer& peer : applied.to_copy) fmt::print("  {}\n", deployment.settings_file(peer).string());
}

void add_apply(CLI::App& grove) {
  const auto campus = std::make_shared<std::string>();
  const auto dir = std::make_shared<std::string>();
  CLI::App* apply = grove.add_subcommand("apply", "Move a running deployment to an edited campus file");
  apply->add_option("campus", *campus, "The edited campus file")->required();
  apply->add_option("--dir", *dir, "The directory of `grove up` or `grove init`")->required();
  apply->footer("Example:\n  grove apply campus.json --dir run");
  apply->callback([campus, dir] { run_apply(*campus, *dir); });
}

const Command apply_command(add_apply);

}  // namespace
}  // namespace grove::cli
