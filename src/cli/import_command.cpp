#include <memory>

#include "admin/import/import.h"
#include "cli/campus_output.h"
#include "cli/choice.h"
#include "model/campus/json_value.h"

namespace grove::cli {
namespace {

const Command command([](CLI::App& grove) {
  const auto options = std::make_shared<ImportOptions>();
  const auto output = std::make_shared<CampusOutput>();
  CLI::App& app =
      *grove.add_subcommand("import", "Make a campus file from a point list and a link list in CSV");
  app.add_option("points,--points", options->points_file,
                 "A row for each sensor: sensor, metric, relay, and for each metric min, max, resolution. "
                 "Optional: unit, error_codes, count, segment, backup, mbps. Other columns become tags")
      ->required();
  app.add_option("links,--links", options->links_file, "A row for each link: a, b, mbps")->required();
  app.add_option("--collector", options->collector, "The collector's name in the link list")
      ->capture_default_str();
  app.add_option("--group-by", options->group_by, "The tag columns that divide a metric into series")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--segment-mbps", options->segment_mbps, "For segments whose rows give no rate")
      ->capture_default_str();
  add_decimal_mark(app, options->decimal_mark);
  output->add_options(app);
  app.footer("Example:\n  grove import points.csv links.csv --group-by building,floor -o campus.json");
  app.callback([options, output] {
    const CampusFile file = import_campus(*options);
    output->write(file);
    for (const std::string& relay : dead_end_relays(file)) {
      fmt::print(stderr, "grove: the relay {} has one link and no sensors: is its name misspelt?\n",
                 shown(relay));
    }
    for (const auto& [rarer, commoner] : lookalike_metrics(file)) {
      fmt::print(stderr, "grove: {} became a metric of its own: is it {} misspelt?\n", shown(rarer),
                 shown(commoner));
    }
  });
});

}  // namespace
}  // namespace grove::cli
