#include <fmt/format.h>

#include <memory>

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/query_option.h"

namespace grove::cli {
namespace {

struct Options {
  ClusterOption cluster;
  QueryParameters query;
  std::string format = "table";
};

const Command sensors([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = grove.add_subcommand(
      "sensors", "List sensors with a recent value and its age, the farthest from their peers first");
  options->cluster.add_to(*command);
  command->add_option("--format", options->format, "table, json or csv")
      ->check(CLI::IsMember({"table", "json", "csv"}))
      ->capture_default_str();
  QueryOptions query(*command, options->query);
  query.add_filters();
  query.add("--search", "search", "WORDS", "Only sensors whose name or segment has these words");
  query.add("--limit", "limit", "COUNT", "Only the first so many");
  command->add_flag_callback(
      "--outliers", [options] { options->query.emplace_back("outliers", "true"); },
      "Only those that have been far from their peers for minutes");
  command->footer("Example:\n  grove sensors --dir run --metric temperature --tag floor=2");
  command->callback([options] {
    options->query.emplace_back("format", options->format);
    fmt::print("{}", ApiClient(options->cluster.addresses()).sensors(options->query));
    options->cluster.note_log();
  });
});

}  // namespace
}  // namespace grove::cli
