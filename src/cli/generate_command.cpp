#include <memory>

#include "cli/campus_output.h"
#include "cli/choice.h"
#include "lab/generate/generator.h"
#include "lab/generate/scale_to_bound.h"
#include "model/campus/limits.h"

namespace grove::cli {
namespace {

constexpr std::uint32_t usual_sensors_per_relay = 48;

struct Arguments {
  CampusShape shape;
  std::optional<std::uint32_t> sensors;
  std::optional<std::uint32_t> relays;
  std::optional<double> bound;
  CampusOutput output;
};

void run(const Arguments& arguments) {
  CampusShape shape = arguments.shape;
  shape.sensors = arguments.sensors.value_or(std::min<std::uint64_t>(
      std::uint64_t{arguments.relays.value_or(shape.relays)} * usual_sensors_per_relay, max_sensors));
  shape.relays = arguments.relays.value_or(std::max(shape.sensors / usual_sensors_per_relay, 3U));
  CampusFile file = generate_campus(shape);
  if (arguments.bound) scale_to_bound(file, *arguments.bound);
  arguments.output.write(arguments.output.text_of(std::move(file)));
}

const Command command([](CLI::App& grove) {
  const auto arguments = std::make_shared<Arguments>();
  CampusShape& shape = arguments->shape;
  CLI::App& app = *grove.add_subcommand("generate", "Write a made-up campus file of a given size and shape");
  app.add_option("--sensors", arguments->sensors, "24000 if left out, or 48 for each of --relays");
  app.add_option("--relays", arguments->relays, "One for each 48 sensors if left out");
  app.add_option("--seed", shape.seed, "The same seed gives the same campus")->capture_default_str();
  add_choice<Layout>(app, "--layout", shape.layout,
                     {{"campus", Layout::campus},
                      {"ring", Layout::ring},
                      {"chain", Layout::chain},
                      {"grid", Layout::grid},
                      {"mesh", Layout::mesh}},
                     "How the relays are linked (campus if left out)");
  add_choice<Grouping>(app, "--group-by", shape.grouping,
                       {{"none", Grouping::none},
                        {"building", Grouping::building},
                        {"floor", Grouping::floor},
                        {"tenant", Grouping::tenant}},
                       "What divides a metric into series (none if left out); tenants cut across buildings");
  app.add_option("--metrics", shape.metrics, "From 1 to 6")->capture_default_str();
  app.add_option("--tenants", shape.tenants, "How many tenants share the campus")->capture_default_str();
  app.add_option("--link-scale", shape.link_scale, "Multiplies the links' rates of 10, 100 and 1000 Mbit/s")
      ->capture_default_str();
  app.add_option("--segment-mbps", shape.segment_mbps, "The rate of each segment")->capture_default_str();
  app.add_option("--bound", arguments->bound, "Scale the links so that they allow this many rounds a second")
      ->check(CLI::Range(0.01, 1e6))
      ->excludes("--link-scale");
  arguments->output.add_options(app);
  app.footer(
      "Example:\n  grove generate --sensors 24000 --relays 500 --group-by floor --seed 7 -o campus.json");
  app.callback([arguments] { run(*arguments); });
});

}  // namespace
}  // namespace grove::cli
