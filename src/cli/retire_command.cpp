#include <fmt/format.h>

#include <memory>

#include "cli/cluster_option.h"
#include "cli/command.h"

namespace grove::cli {
namespace {

struct Options {
  ClusterOption cluster;
  std::vector<std::string> sensors;
  std::vector<std::string> segments;
};

const Command retire([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = grove.add_subcommand("retire", "Stop waiting for sensors that are gone");
  command->add_option("SENSOR", options->sensors, "Names of sensors");
  command->add_option("--segment", options->segments, "All the sensors of this segment; repeat it for each")
      ->allow_extra_args(false);
  options->cluster.add_to(*command);
  command->footer(
      "Rounds then become final without them, and their unsent readings of those rounds are refused as "
      "late.\n"
      "A sensor that returns is expected again. To remove one for good, edit the campus and `grove apply` "
      "it.\n\n"
      "Example:\n  grove retire --dir run lobby-rh --segment f2-bus");
  command->callback([options] {
    const std::size_t count =
        ApiClient(options->cluster.addresses()).retire(options->sensors, options->segments);
    fmt::print("No longer waiting for {} sensor{}.\n", count, count == 1 ? "" : "s");
  });
});

}  // namespace
}  // namespace grove::cli
