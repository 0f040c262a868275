// Runs one campus under load in virtual time, with the product's design or another, and prints JSON.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "study/design.h"
#include "study/experiment.h"

namespace grove::study {
namespace {

void add_load_options(CLI::App& app, Options& options) {
  app.add_option("--rate", options.rounds_per_s, "Rounds a second; as many as credit allows if left out");
  app.add_flag("--untidy", options.untidy, "Dead, skipping and late sensors, as in grove bench");
  app.add_flag("--source-per-sensor", options.source_per_sensor);
  app.add_option("--spread-ms", options.spread_ms, "How far apart sources offer the same round");
  app.add_option("--warm-up", options.warm_up_s);
  app.add_option("--seconds", options.measured_s);
  app.add_option("--link-delay-us", options.link_delay);
  app.add_flag("--stall-a-source", options.stall_a_source, "One source offers nothing after the warm-up");
  app.add_flag("--kill-busiest", options.kill_busiest, "A relay loses power after the warm-up")
      ->needs("--rate");
  app.add_option("--seed", options.seed);
  app.add_flag("--verbose", options.verbose, "Print the leader's log");
}

void add_encoding_options(CLI::App& app) {
  const std::map<std::string, SetCode> codes{{"named", SetCode::named},
                                             {"ranges", SetCode::ranges},
                                             {"bitmap", SetCode::bitmap},
                                             {"roaring", SetCode::roaring}};
  app.add_option("--sets", design.sets)->transform(CLI::CheckedTransformer(codes));
  app.add_flag("--model-records", design.model_records, "Send the flow model's fixed-width records");
}

int run(int argc, char** argv) {
  CLI::App app("Simulate a campus under load");
  std::string campus_file;
  Options options;
  app.add_option("campus", campus_file)->required();
  add_load_options(app, options);
  add_design_options(app);
  add_encoding_options(app);
  CLI11_PARSE(app, argc, argv);

  const auto campus = std::make_shared<const Campus>(load_campus(campus_file));
  design.campus = campus.get();
  Experiment experiment(options, campus);
  const Figures figures = experiment.run();
  std::vector<std::string> members;
  for (const auto& [name, value] : figures) members.push_back(fmt::format("\"{}\": {:.6g}", name, value));
  fmt::print("{{{}}}\n", fmt::join(members, ", "));
  return figures.at("wrong_rounds") == 0 ? 0 : 1;
}

}  // namespace
}  // namespace grove::study

int main(int argc, char** argv) {
  try {
    return grove::study::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
