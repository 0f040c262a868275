#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "nodes/api/phrases.h"
#include "results/row_writer.h"

namespace grove::cli {
namespace {

struct Options {
  ClusterOption cluster;
  std::vector<std::string> sensors;
  std::vector<std::string> segments;
  std::optional<std::string> gateway;
  bool unheard = false;
  bool accepts_loss = false;
  bool dry_run = false;
  bool force = false;
};

void accept_loss(ApiClient& client, bool dry_run) {
  const std::vector<std::string> costs = client.end_restore_wait("accept_loss", dry_run).at("gives_up");
  for (const std::string& cost : costs) fmt::print("{}\n", printable(cost));
  fmt::print("{}\n", costs.empty() ? "No gateway has reported such a loss, so nothing is given up."
                     : dry_run     ? "Nothing has changed, since this is a dry run."
                                   : "Rounds become final without them.");
}

void run_retire(const Options& options) {
  ApiClient client(options.cluster.addresses());
  if (options.accepts_loss) return accept_loss(client, options.dry_run);
  const nlohmann::json answer =
      options.unheard   ? client.end_restore_wait("unheard", options.dry_run)
      : options.gateway ? client.retire_gateway(*options.gateway, options.dry_run, options.force)
                        : client.retire(options.sensors, options.segments, options.dry_run, options.force);
  for (const std::string cost : answer.at("gives_up")) fmt::print("{}\n", printable(cost));
  const std::vector<std::string> spared = answer.value("spared", std::vector<std::string>());
  for (const std::string& segment : spared)
    fmt::print("\"{}\" is served by a host that has taken over, which is left alone. Nothing is given up.\n",
               printable(segment));
  const std::vector<std::string> kept = answer.value("kept", std::vector<std::string>());
  for (const std::string& segment : kept)
    fmt::print(
        "The gateway of \"{}\" goes on from the copy that is left. What only the other had is given up.\n",
        printable(segment));
  if (!(spared.empty() && kept.empty()) && answer.at("retired") == 0) {
    if (options.dry_run) fmt::print("Nothing has changed, since this is a dry run.\n");
    return;
  }
  const std::string sensors = counted(answer.at("retired"), "sensor");
  if (options.dry_run) {
    fmt::print("Nothing has changed. Without --dry-run, rounds stop waiting for {}.\n", sensors);
  } else {
    fmt::print("No longer waiting for {}.\n", sensors);
  }
}

const Command retire([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = grove.add_subcommand("retire", "Stop waiting for sensors or a gateway that are gone");
  command->add_option("SENSOR", options->sensors, "Names of sensors");
  command->add_option("--segment", options->segments, "All the sensors of this segment; repeat it for each")
      ->allow_extra_args(false);
  command
      ->add_option("--gateway", options->gateway, "Just the gateway with this id, which `grove status` gives")
      ->type_name("ID")
      ->excludes("SENSOR", "--segment");
  command->add_flag("--dry-run", options->dry_run, "Only say what would be given up");
  command->add_flag("--force", options->force, "Retire a gateway even if it is running and in reach");
  command
      ->add_flag("--unheard", options->unheard,
                 "After a restore or an override: no gateway is missing that the status does not name")
      ->excludes("SENSOR", "--segment", "--gateway", "--force");
  command
      ->add_flag("--accept-loss", options->accepts_loss,
                 "After a restore: give up the readings that neither the backup nor the gateways still have")
      ->excludes("SENSOR", "--segment", "--gateway", "--force", "--unheard");
  options->cluster.add_to(*command);
  command->footer(
      "Rounds then become final without them, and their unsent readings of those rounds are refused as "
      "late.\n"
      "Retire a gateway by its segment, or by its id if it shares that. If no copy of its journal is left, "
      "that gives up what it has "
      "acknowledged and not delivered.\n"
      "A sensor that returns is expected again. To remove one for good, edit the campus and `grove apply` "
      "it.\n\n"
      "Example:\n  grove retire --dir run lobby-rh --segment f2-bus");
  command->callback([options] { run_retire(*options); });
});

}  // namespace
}  // namespace grove::cli
