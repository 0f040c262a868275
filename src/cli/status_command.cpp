#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "admin/provision/gateway_plan.h"
#include "admin/upkeep/founding.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "io/keys/limited_token.h"
#include "nodes/api/phrases.h"
#include "nodes/api/status_text.h"

namespace grove::cli {
namespace {

struct Options {
  ClusterOption cluster;
  bool json = false;
  bool map = false;
  bool away = false;
};

void print_limited_status(const Options& options) {
  const nlohmann::json status = ApiClient(options.cluster.addresses()).status();
  if (options.json) return fmt::print("{}\n", status.dump());
  const nlohmann::json& sensors = status.at("sensors");
  fmt::print("This token reads {}. Silent: {}.\n", counted(sensors.at("total"), "sensor"),
             sensors.at("silent").at("count").dump());
}

// Only the directory that the bundles are made from knows how they run.
std::vector<std::string> tied_gateways(const Options& options) {
  if (options.cluster.dir().empty()) return {};
  const Deployment deployment(options.cluster.dir());
  if (!exists(deployment.bundles_folder())) return {};
  const Campus campus = deployment.campus();
  const std::string note = admin::GatewayPlan(campus).note(false);
  return note.empty() ? std::vector<std::string>() : std::vector{note};
}

void print_status(const Options& options) {
  if (!options.cluster.dir().empty()) {
    const std::string line = admin::review_founding(Deployment(options.cluster.dir()), admin::MayFound::no);
    if (!line.empty()) fmt::print(stderr, "{}\n", line);
  }
  if (looks_like_limited_token(options.cluster.addresses().token)) return print_limited_status(options);
  const std::vector<ReplicaReport> reports = ask_each_replica(options.cluster.addresses(), options.map);
  if (options.json) {
    fmt::print("{}\n", best_status(reports).dump());
  } else {
    fmt::print("{}", options.away ? away_text(reports) : status_text(reports, tied_gateways(options)));
  }
}

const Command status([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      grove.add_subcommand("status", "Show the cluster's health, and why a round is not final");
  options->cluster.add_to(*command);
  CLI::Option* json = command->add_flag("--json", options->json, "Print the leader's /v1/status");
  command->add_flag("--map", options->map, "With --json: add every relay, link and tree")->needs(json);
  command->add_flag("--away", options->away, "List every site that is away, and since when")->excludes(json);
  command->footer("Example:\n  grove status --dir run");
  command->callback([options] { print_status(*options); });
});

}  // namespace
}  // namespace grove::cli
