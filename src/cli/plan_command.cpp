#include <fmt/core.h>

#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

#include "admin/provision/gateway_plan.h"
#include "cli/command.h"
#include "cli/grouping_cost.h"
#include "nodes/api/phrases.h"
#include "planner/assessment.h"
#include "results/disk_estimate.h"

namespace grove::cli {
namespace {

using Json = nlohmann::json;
using WeakGateways = std::vector<admin::GatewayPlan::WeakPoint>;

constexpr std::size_t max_listed = 12;  // --json lists them all.

struct Options {
  std::string campus_file;
  bool json = false;
  bool what_if = false;
  std::vector<std::string> without;
  std::vector<std::tuple<std::string, std::string, double>> links;
};

struct Case {
  Campus campus;
  LinkRates rates;
  Assessment found;
  DiskEstimate disk = estimate_disk(campus);

  const std::string& name(NodeId node) const { return campus.nodes[node].name; }
  bool is_idle() const { return found.bound.links.empty() && found.bound.segments.empty(); }
};

Case assess_case(Campus campus, const WhatIf& changes) {
  LinkRates rates = suppose(campus, changes);
  Assessment found = assess(campus, rates);
  return {std::move(campus), std::move(rates), std::move(found)};
}

Json to_json(const Case& studied) {
  const Assessment& found = studied.found;
  const auto rate = [&](double rounds_per_s) { return studied.is_idle() ? 0 : rounds_per_s; };
  Json json{{"bound", rate(found.bound.rounds_per_s)},
            {"bound_at_least", rate(found.bound.proven_rounds_per_s)},
            {"planned", rate(found.plan.rounds_per_s)},
            {"single_tree", rate(found.single_tree_rounds_per_s)},
            {"disk_bytes_per_day", std::llround(studied.disk.tidy)},
            {"untidy_disk_bytes_per_day", std::llround(studied.disk.untidy)},
            {"archive_bytes_per_day", studied.campus.retention == 0 ? 0 : std::llround(studied.disk.minutes)},
            {"most_hops", found.most_hops},
            {"sensors_cut_off", found.sensors_cut_off},
            {"limiting_links", Json::array()},
            {"limiting_segments", Json::array()}};
  for (const LimitingLink& link : found.bound.links) {
    json["limiting_links"].push_back({{"from", studied.name(link.from)},
                                      {"to", studied.name(link.to)},
                                      {"mbps", studied.rates[link.link]}});
  }
  for (const SegmentId segment : found.bound.segments) {
    json["limiting_segments"].push_back(studied.campus.segments[segment].name);
  }
  for (const Tree& tree : found.plan.trees) {
    Json parent = Json::object();
    for (NodeId node = 0; node < tree.parent.size(); ++node) {
      if (tree.parent[node] != no_node) parent[studied.name(node)] = studied.name(tree.parent[node]);
    }
    json["trees"].push_back({{"share", tree.share}, {"parent", std::move(parent)}});
  }
  return json;
}

Json to_json(const GroupingCost& cost) {
  const auto json_of = [](const GroupingCost::Size& size) {
    return Json{{"series", size.series},
                {"disk_bytes_per_day", std::llround(size.disk_bytes_per_day)},
                {"mbps", size.mbps}};
  };
  return {{"sharing_sensors", cost.sharing_sensors},
          {"metrics", cost.metrics},
          {"mixed_tags", cost.mixed_tags},
          {"now", json_of(cost.now)},
          {"per_sensor", json_of(cost.per_sensor)}};
}

Json to_json(const Case& studied, const WeakPoint& point) {
  if (point.kind == WeakPoint::Kind::relay)
    return {{"relay", studied.name(point.id)}, {"sensors", point.sensors}};
  const Link& link = studied.campus.links[point.id];
  return {{"link", Json::array({studied.name(link.a), studied.name(link.b)})}, {"sensors", point.sensors}};
}

template <class Item, class Describe>
void print_list(const std::vector<Item>& items, Describe describe) {
  for (std::size_t i = 0; i < std::min(items.size(), max_listed); ++i)
    fmt::print("  {}\n", describe(items[i]));
  if (items.size() > max_listed) fmt::print("  and {} more (--json lists them)\n", items.size() - max_listed);
}

std::string rate_text(double rounds_per_s) {
  return fmt::format(fmt::runtime(rounds_per_s < 10 ? "{:.3g} rounds/s" : "{:.1f} rounds/s"), rounds_per_s);
}

void print_disk(const DiskEstimate& disk, const Campus& campus) {
  fmt::print(
      "Disk:     about {} a day on each replica at {}, with every sensor in every round; less if they are "
      "calm\n",
      size_text(disk.tidy),
      rate_text(static_cast<double>(second) / static_cast<double>(campus.round_period)));
  fmt::print("          up to about {} with gaps and late readings\n", size_text(disk.untidy));
  for (const auto& [after, bytes] :
       {std::pair(campus.retention, disk.minutes), {campus.minute_retention, disk.hours}}) {
    if (after != 0)
      fmt::print("          after {}, retention replaces that with {} a day\n", length_text(after),
                 size_text(bytes));
  }
  if (campus.hour_retention != 0)
    fmt::print("          after {}, it keeps nothing\n", length_text(campus.hour_retention));
}

void print(const Case& studied) {
  const auto& [plan, bound, single_tree, most_hops, sensors_cut_off] = studied.found;
  if (sensors_cut_off > 0) fmt::print("Cut off:  {} sensors, which the rates leave out\n", sensors_cut_off);
  if (studied.is_idle()) return fmt::print("No sensor has a path to the collector.\n");
  const double percent = 100 / bound.rounds_per_s;
  fmt::print("Bound:    {}{}, for fixed-width records; coded readings usually go faster\n",
             rate_text(bound.rounds_per_s),
             bound.tight() ? "" : " at most, and at least " + rate_text(bound.proven_rounds_per_s));
  fmt::print("Planned:  {} ({:.1f}%) on {} {}, at most {} hops deep\n", rate_text(plan.rounds_per_s),
             plan.rounds_per_s * percent, plan.trees.size(), plan.trees.size() == 1 ? "tree" : "trees",
             most_hops);
  fmt::print("One tree: {} ({:.1f}%)\n", rate_text(single_tree), single_tree * percent);
  print_disk(studied.disk, studied.campus);
  fmt::print("The bound is set by:\n");
  print_list(bound.links, [&](const LimitingLink& link) {
    return fmt::format("link {} -> {}, {} Mbit/s", studied.name(link.from), studied.name(link.to),
                       studied.rates[link.link]);
  });
  print_list(bound.segments, [&](SegmentId id) {
    const Segment& segment = studied.campus.segments[id];
    return fmt::format("segment {}, {} sensors on {} Mbit/s", segment.name, segment.sensors.size(),
                       segment.mbps);
  });
}

void print(const Case& studied, const std::vector<WeakPoint>& points, const WeakGateways& gateways) {
  fmt::print("Single points of failure:{}\n", points.empty() && gateways.empty() ? " none" : "");
  print_list(gateways, [](const auto& point) { return admin::describe(point); });
  print_list(points, [&](const WeakPoint& point) {
    if (point.kind == WeakPoint::Kind::relay) {
      return fmt::format("relay {} cuts off {} sensors", studied.name(point.id), point.sensors);
    }
    const Link& link = studied.campus.links[point.id];
    return fmt::format("link {} - {} cuts off {} sensors", studied.name(link.a), studied.name(link.b),
                       point.sensors);
  });
}

void run(const Options& options) {
  WhatIf changes{options.without};
  for (const auto& [a, b, mbps] : options.links) changes.links.push_back({a, b, mbps});
  Campus campus = load_campus(options.campus_file);
  const std::optional<Case> changed =
      changes.empty() ? std::nullopt : std::optional(assess_case(campus, changes));
  const Case stated = assess_case(std::move(campus), {});
  const Case& last = changed ? *changed : stated;
  const bool names_weak_points = options.what_if || changed;
  const auto points =
      names_weak_points ? single_points_of_failure(last.campus, last.rates) : std::vector<WeakPoint>();
  const auto gateways = names_weak_points ? admin::GatewayPlan(last.campus).weak_points() : WeakGateways();
  const GroupingCost grouping(stated.campus);

  if (options.json) {
    Json json = to_json(stated);
    json["grouping"] = to_json(grouping);
    if (changed) json["what_if"] = to_json(*changed);
    if (names_weak_points) json["single_points_of_failure"] = Json::array();
    for (const WeakPoint& point : points) json["single_points_of_failure"].push_back(to_json(last, point));
    if (names_weak_points) json["weak_gateways"] = Json::array();
    for (const auto& [gateway, host, has_one_copy, reason, keeps_some_inputs] : gateways) {
      json["weak_gateways"].push_back(
          {{"gateway", gateway}, {"host", host}, {"copies", has_one_copy ? 1 : 2}, {"reason", reason}});
    }
    return fmt::print("{}\n", json.dump());
  }
  print(stated);
  for (std::string_view title = "Grouping:"; const std::string& sentence : grouping.sentences())
    fmt::print("{:<10}{}\n", std::exchange(title, ""), sentence);
  if (changed) {
    fmt::print("\nWith the changes:\n");
    print(*changed);
  }
  if (names_weak_points) print(last, points, gateways);
}

const Command plan_command([](CLI::App& grove) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      grove.add_subcommand("plan", "Show how fast a campus can go, what limits it, and its trees");
  command->add_option("CAMPUS", options->campus_file, "The campus file")->required();
  command->add_flag("--json", options->json, "Print JSON, with the trees");
  command->add_flag("--what-if", options->what_if,
                    "Name single points of failure, and try the changes given by --without and --link");
  command->add_option("--without", options->without, "What if this relay were gone (repeatable)")
      ->type_name("RELAY")
      ->allow_extra_args(false);
  command
      ->add_option("--link", options->links,
                   "What if this link, old or new, had this rate; 0 cuts it (repeatable)")
      ->type_name("A B MBPS")
      ->allow_extra_args(false);
  command->footer(
      "Examples:\n"
      "  grove plan campus.json\n"
      "  grove plan campus.json --what-if --without core0 --link core1 collector 1000");
  command->callback([options] { run(*options); });
});

}  // namespace
}  // namespace grove::cli
