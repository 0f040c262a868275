#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_option.h"
#include "cli/command.h"

namespace grove::cli {
namespace {

struct Options {
  ClusterOption cluster;
  std::string heir;
  std::vector<std::string> kept_from_leading;
  bool lets_any = false;
};

void run_lead(const Options& options) {
  const bool sets_rule = options.lets_any || !options.kept_from_leading.empty();
  if (!sets_rule && options.heir.empty())
    throw UserError("name the replica that is to lead, or give --never or --any");
  ApiClient client(options.cluster.addresses());
  if (sets_rule) client.change_replicas({{"never_lead", options.kept_from_leading}});
  if (options.lets_any) fmt::print("Any replica may lead.\n");
  if (!options.kept_from_leading.empty())
    fmt::print("Kept from leading: {}.\n", fmt::join(options.kept_from_leading, ", "));
  if (options.heir.empty()) return;
  client.move_lead(options.heir);
  fmt::print("{} leads.\n", options.heir);
}

const Command lead([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      grove.add_subcommand("lead", "Move the lead to a replica, or keep replicas from leading");
  command->add_option("REPLICA", options->heir, "The replica that is to lead now");
  command
      ->add_option("--never", options->kept_from_leading,
                   "Keep this replica from leading; repeat it for each. The list replaces any earlier one")
      ->type_name("REPLICA")
      ->allow_extra_args(false);
  command->add_flag("--any", options->lets_any, "Let every replica lead again")->excludes("--never");
  options->cluster.add_to(*command);
  command->footer(
      "A replica that is kept from leading still votes and answers. It leads only while no other can.\n\n"
      "Example:\n  grove lead collector-2 --dir run\n  grove lead --never collector-3 --dir run");
  command->callback([options] { run_lead(*options); });
});

}  // namespace
}  // namespace grove::cli
