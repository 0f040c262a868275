#include <absl/time/time.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "admin/import/import.h"
#include "admin/import/lists.h"
#include "admin/import/merge.h"
#include "cli/campus_output.h"
#include "cli/choice.h"
#include "cli/grouping_cost.h"
#include "io/deploy/files.h"
#include "model/campus/json_value.h"
#include "model/campus/limits.h"

namespace grove::cli {
namespace {

// The campus file that this import would replace, if there is one.
std::optional<std::string> earlier_text(const std::filesystem::path& path) {
  if (!is_regular_file(path) || is_empty(path)) return std::nullopt;
  return read_campus_text(path);
}

// Without its segments, which take much memory.
CampusFile read_earlier(const std::string& earlier, const std::string& path) try {
  CampusFile file = read_campus_file(earlier);
  file.segments.clear();
  return file;
} catch (const UserError& error) {
  throw UserError(fmt::format("{}: {}. An import keeps the rest of that file, so mend it or remove it", path,
                              error.what()));
}

Micros parse_origin(const std::string& text) {
  absl::Time time;
  for (const char* format : {"%Y-%m-%d", absl::RFC3339_full}) {
    if (absl::ParseTime(format, text, &time, nullptr)) return absl::ToUnixMicros(time);
  }
  throw UserError("--origin must be a date such as 2016-01-31, or a time such as 2016-01-31T00:00:00+01:00");
}

Micros parse_period_option(const std::string& text) {
  return parse_period(text, "s", [&](const std::string& part) {
    if (const std::optional<Decimal> number = parse_decimal(part)) return *number;
    throw UserError("--period must be a length of time such as 90, 15min or 0:15:00");
  });
}

void note_likely_typos(const CampusFile& file, std::vector<std::string>& notes) {
  for (const std::string& relay : dead_end_relays(file))
    notes.push_back(
        fmt::format("the relay {} has one link and no sensors: is its name misspelt?", shown(relay)));
  for (const auto& [rarer, commoner] : lookalike_metrics(file))
    notes.push_back(
        fmt::format("{} became a metric of its own: is it {} misspelt?", shown(rarer), shown(commoner)));
}

void run_import(const CLI::App& app, ImportOptions options, const CampusOutput& output) {
  Listed listed;
  for (const auto& [option, field] : {std::pair{"--name", "name"},
                                      {"--origin", "origin"},
                                      {"--round-ms", "round_ms"},
                                      {"--grace-s", "grace_s"},
                                      {"--collector", "collector"},
                                      {"--group-by", "group_by"},
                                      {"--segment-mbps", "segments.mbps"}}) {
    if (app.count(option) > 0) listed.fields.insert(field);
  }
  const std::optional<std::string> earlier = earlier_text(output.path());
  options.round_period = output.round_period();
  if (app.count("--period") > 0) options.period = parse_period_option(app["--period"]->as<std::string>());
  const CampusFile before = earlier ? read_earlier(*earlier, output.path()) : CampusFile();
  if (earlier) {
    if (!listed.fields.contains("collector")) options.collector = before.collector;
    // A deployment may be running with it.
    options.keeps_earlier_rounds = !options.round_period || options.round_period == before.round_period;
    if (!options.round_period) options.round_period = before.round_period.value_or(Campus().round_period);
  }
  for (const CampusFile::MetricEntry& metric : before.metrics) {
    options.earlier_units.emplace(folded(metric.name), metric.unit);
    if (metric.kind == MetricKind::counter) options.earlier_counters.insert(folded(metric.name));
  }
  options.earlier_relays = before.relays;
  options.earlier_links = before.links;
  for (CampusFile::LinkEntry& link : options.earlier_links) {
    for (std::string* end : {&link.a, &link.b}) *end = *end == before.collector ? options.collector : *end;
    if (app.count("--link-mbps") > 0 && (link.a == options.collector || link.b == options.collector))
      link.mbps = options.link_mbps;
  }
  options.origin = before.origin;
  if (app.count("--origin") > 0) options.origin = parse_origin(app["--origin"]->as<std::string>());
  if (app.count("--hold-amounts") > 0) options.holds_amounts = app["--hold-amounts"]->as<bool>();
  CampusFile file = import_campus(options, listed);
  // The merge would keep these too, but move them to the end of the file.
  if (before.round_period) file.round_period = before.round_period;
  if (before.grace) file.grace = before.grace;
  file.origin = options.origin;
  note_likely_typos(file, listed.notes);
  const std::string imported = output.text_of(std::move(file));
  if (earlier && !nlohmann::json::accept(*earlier)) {
    replace_file(output.path() + '~', *earlier);
    fmt::print(stderr, "grove: an import cannot keep comments, so the earlier file is now {}~\n",
               output.path());
  }
  const Campus campus = output.write(merge_campus_files(earlier, imported, listed));
  for (const std::string& note : listed.notes) fmt::print(stderr, "grove: {}\n", note);
  for (const std::string& sentence : GroupingCost(campus).sentences())
    fmt::print(output.path().empty() ? stderr : stdout, "{}\n", sentence);
}

const Command command([](CLI::App& grove) {
  const auto options = std::make_shared<ImportOptions>();
  const auto output = std::make_shared<CampusOutput>();
  CLI::App& app = *grove.add_subcommand(
      "import", "Make or update a campus file from lists of points, links and machines in CSV");
  app.add_option(
         "points,--points", options->points_file,
         "A row for each sensor: sensor, metric, relay or site, and for each metric min, max, resolution. "
         "Optional: period, hold_s, unit, scale, offset, error_codes, bands, kind, per_sensor, count, "
         "segment, backup, mbps. "
         "Other columns become tags")
      ->required();
  CLI::Option* links =
      app.add_option("links,--links", options->links_file,
                     "A row for each link: a, b, mbps. Optional: a_address, b_address. Without this list, "
                     "each site gets a relay with a link to the collector");
  app.add_option("--link-mbps", options->link_mbps,
                 "Without a list of links, the rate of each link to the collector")
      ->capture_default_str()
      ->check(CLI::Range(min_mbps, max_mbps))
      ->excludes(links);
  app.add_option(
      "machines,--machines", options->machines_file,
      "A row for each relay, replica and gateway: name, address, and a gateway's segments and options");
  app.add_option("--collector", options->collector, "The collector's name in the link list")
      ->capture_default_str();
  app.add_option("--group-by", options->group_by, "The tag columns that divide a metric into series")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--segment-mbps", options->segment_mbps, "For segments whose rows give no rate")
      ->capture_default_str();
  app.add_option("--period",
                 "How often sensors report, such as 60 or 15min, where the column period does not say. The "
                 "shortest period is the length of a round, unless --round-ms is given")
      ->type_name("TIME");
  app.add_option(
         "--hold-amounts",
         "Whether a value in a unit such as kWh or m3 stands until the next, as a meter's count does. "
         "Say no if it is the amount of one interval")
      ->check(CLI::IsMember({"yes", "no"}));
  app.add_option("--origin", "When round 0 starts, such as 2016-01-01. History from then on keeps its dates")
      ->type_name("DATE");
  add_decimal_mark(app, options->decimal_mark);
  output->add_options(app);
  app.footer(
      "Examples:\n  grove import points.csv --group-by site -o campus.json\n  grove import points.csv "
      "links.csv --group-by building,floor -o campus.json");
  app.callback([&app, options, output] { run_import(app, *options, *output); });
});

}  // namespace
}  // namespace grove::cli
