#include <fmt/format.h>

#include "admin/provision/gateway_plan.h"
#include "admin/provision/real_deployment.h"
#include "cli/command.h"
#include "protocol/consensus/quorum.h"

namespace grove::cli {
namespace {

struct InitArguments {
  std::string campus;
  std::string dir;
  std::optional<unsigned> replicas;
};

void run_init(const InitArguments& arguments) {
  const admin::InitOutcome outcome =
      admin::init_deployment(arguments.campus, arguments.dir, arguments.replicas);
  if (outcome == admin::InitOutcome::moved_replicas) {
    fmt::print(
        "Replicas have moved. Install the bundles in {0}/bundles, then "
        "`grove restore` a backup.\n"
        "If a replica has survived, run `grove override --all --dir {0}` instead.\n"
        "If this deployment has never run, run `grove found --dir {0}` instead of the restore.\n",
        arguments.dir);
  } else if (outcome == admin::InitOutcome::bundles) {
    const Campus campus = Deployment(arguments.dir).campus();
    for (const std::string& note : admin::GatewayPlan(campus).notes()) fmt::print("The {}.\n", note);
    fmt::print(
        "Next, run `grove install --dir {0}`, which installs each machine's bundle over ssh.\n"
        "If you install the files of {0}/bundles in another way, run `grove found --dir {0}` afterwards.\n"
        "Keep {0}/keys to yourself.\n",
        arguments.dir);
  } else {
    fmt::print(
        "The campus has no \"addresses\", so {} has keys and no settings.\n"
        "Copy it to every host and run `grove up --hosts` there.\n",
        arguments.dir);
  }
}

void add_init(CLI::App& grove) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App* init =
      grove.add_subcommand("init", "Write a bundle of keys and settings for each machine, and start nothing");
  init->add_option("campus", arguments->campus, "The campus file")->required();
  init->add_option("--dir", arguments->dir, "Where to write them")->required();
  init->add_option("--replicas", arguments->replicas, "Of the collector; 3 unless given")
      ->check(CLI::IsMember(replica_counts));
  init->add_flag("--new")->group("");  // No longer needed.
  init->footer(R"(Settings come from the campus file's "addresses", which names every relay and replica:
  "addresses": {"f1": "10.0.1.5", "f2": "10.0.2.5:7500", "collector-1": "db1.example.org", ...}

Example:
  grove init campus.json --dir site)");
  init->callback([arguments] { run_init(*arguments); });
}

const Command init_command(add_init);

}  // namespace
}  // namespace grove::cli
