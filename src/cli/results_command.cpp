#include <fmt/format.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <system_error>

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/query_option.h"
#include "nodes/api/replica_caller.h"

namespace grove::cli {
namespace {

struct Options {
  ClusterOption cluster;
  QueryParameters query;
  std::string format = "table";
  bool follow = false;
};

// False once nobody reads the output, as after `| head`.
bool is_written(bool succeeded) {
  if (!succeeded && errno != EPIPE)
    throw std::system_error(errno, std::generic_category(), "writing results");
  return succeeded;
}

// With --time-zone local there is one for each zone. Otherwise it is the one that was given.
std::vector<QueryParameters> by_zone(const Options& options, std::chrono::milliseconds patience) {
  QueryParameters rest = options.query;
  if (std::erase(rest, QueryParameters::value_type{"time_zone", "local"}) == 0) return {rest};
  if (options.follow) throw UserError("--follow needs one zone, so name it");
  QueryParameters filters;
  for (auto& [name, value] : rest) {
    if (name == "top") throw UserError("--top ranks the rows of one window, so name a zone");
    if (name == "metric" || name == "tag") filters.emplace_back(name, value);
    if (name == "group_by") value += value.empty() ? "time_zone" : ",time_zone";
  }
  const std::vector<std::string> zones =
      nlohmann::json::parse(
          ReplicaCaller(options.cluster.addresses(), patience).fetch({"/v1/zones", filters}))
          .at("zones");
  if (zones.empty()) return {rest};
  std::erase_if(
      rest, [](const auto& given) { return given.first == "tag" && given.second.starts_with("time_zone="); });
  std::vector<QueryParameters> queries;
  for (const std::string& zone : zones) {
    QueryParameters& query = queries.emplace_back(rest);
    query.insert(query.end(), {{"time_zone", zone}, {"tag", "time_zone=" + zone}});
  }
  return queries;
}

void print_results(Options options) {
  std::signal(SIGPIPE, SIG_IGN);
  options.query.emplace_back("format", options.format);
  options.query.emplace_back("follow", options.follow ? "true" : "false");
  std::chrono::milliseconds patience = std::chrono::seconds(10);
  if (options.follow) {
    // A cluster that is down now is an error. One that goes down later is waited for.
    ApiClient(options.cluster.addresses(), patience).status();
    patience = std::chrono::years(100);
  }
  static std::array<char, 1 << 18> buffer;
  std::setvbuf(stdout, buffer.data(), _IOFBF, buffer.size());
  const auto print_rows = [](std::string_view rows) {
    return is_written(rows.empty() ? std::fflush(stdout) == 0
                                   : std::fwrite(rows.data(), rows.size(), 1, stdout) == 1);
  };
  const auto print_hint = [](std::string_view line) { fmt::print(stderr, "grove: {}", line); };
  ApiClient api(options.cluster.addresses(), patience);
  std::string header;
  for (const QueryParameters& query : by_zone(options, patience)) {
    bool is_header = options.format != "jsonl";
    const auto print_new = [&](std::string_view rows) {
      return (!rows.empty() && std::exchange(is_header, false) && std::exchange(header, rows) == rows) ||
             print_rows(rows);
    };
    api.stream_rows(query, print_new, print_hint);
  }
  options.cluster.note_log();
  is_written(std::fflush(stdout) == 0);
}

const Command results([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = grove.add_subcommand("results", "Print results, one line for each round and series");
  options->cluster.add_to(*command);
  command->add_option("--format", options->format, "table, jsonl or csv")
      ->check(CLI::IsMember({"table", "jsonl", "csv"}))
      ->capture_default_str();
  command->add_flag("--follow", options->follow, "Keep printing results as they come");
  QueryOptions query(*command, options->query);
  query.add("--from", "from", "ROUND", "The first round");
  query.add("--to", "to", "ROUND", "The round after the last");
  query.add("--since", "since", "TIME",
            "From this time, such as 2030-01-31T08:00:00Z, or with --time-zone 2030-01-31T08:00");
  query.add("--until", "until", "TIME", "Up to this time");
  query.add("--last", "last", "LENGTH", "The newest rounds, such as 90s, 15m, 1h or 7d")->excludes("--from");
  query.add_filters();
  query
      .add("--sensor", "sensor", "NAME",
           "Only this sensor, if it has a series of its own; repeat it for each")
      ->take_all();
  query.add("--group-by", "group_by", "TAGS",
            "Keep these tags, comma-separated, and add up over the rest; '' for none");
  query.add("--window", "window", "LENGTH", "Add up over windows such as 1h, 1d, 1w or 1mo, or over `all`");
  query.add("--time-zone", "time_zone", "ZONE",
            "Days, weeks, dates and times follow this zone, such as Europe/Brussels; `local` is each series' "
            "tag time_zone");
  query.add("--hours", "hours", "TIMES",
            "Only such as 'mon-fri 08:00-18:00', in each series' tag time_zone, or else in --time-zone");
  query.add("--quantile", "quantile", "SHARE", "Name the band that holds this quantile, such as 0.95");
  query.add("--demand", "demand", "LENGTH",
            "An additive metric's peak is the highest total of intervals such as 15m");
  command->add_flag_callback(
      "--no-meters", [options] { options->query.emplace_back("meters", "false"); },
      "Leave out total, peak, integral and increase");
  command->add_flag_callback(
      "--final", [options] { options->query.emplace_back("status", "final"); },
      "Leave out provisional rounds, from windows and --last too");
  command->add_flag_callback(
      "--complete", [options] { options->query.emplace_back("complete", "true"); },
      "Only rows that can gain no reading; with --follow each once, whatever other series wait for");
  CLI::Option* top =
      query.add("--top", "top", "N",
                "Only the N highest rows of each metric, over the whole range or in each --window");
  query
      .add("--by", "by", "FIGURE",
           "What --top ranks by: mean (the default), variance, total, peak, integral or increase")
      ->needs(top);
  command
      ->add_flag_callback(
          "--lowest", [options] { options->query.emplace_back("order", "lowest"); },
          "Give the lowest rows instead")
      ->needs(top);
  command->footer(
      "Examples:\n"
      "  grove results --dir run --format jsonl --from 100 --follow\n"
      "  grove results --dir run --last 1h --window 1m --metric temperature --group-by building\n"
      "  grove results --dir run --window 1mo --hours 'mon-fri 08:00-18:00' --time-zone Europe/Brussels\n"
      "  grove results --dir run --metric power --window 1mo --demand 15m --group-by building\n"
      "  grove results --dir run --last 7d --metric temperature --top 10 --by variance");
  command->callback([options] { print_results(*options); });
});

}  // namespace
}  // namespace grove::cli
