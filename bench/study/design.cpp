#include "study/design.h"

#include <CLI/CLI.hpp>

namespace grove::study {

void add_design_options(CLI::App& app) {
  const std::map<std::string, Hold> holds{
      {"adaptive", Hold::adaptive}, {"none", Hold::none}, {"fixed", Hold::fixed}, {"all", Hold::all}};
  app.add_option("--hold", design.hold)->transform(CLI::CheckedTransformer(holds));
  app.add_option("--deadline-ms", design.deadline_ms, "Of --hold fixed");
  app.add_option("--load-hold-scale", design.load_hold_scale, "Scales what load adds to the adaptive hold");
  app.add_option("--window-scale", design.window_scale);
  app.add_option("--block-rounds", design.block_rounds);
  app.add_flag("--one-tree", design.one_tree);
}

}  // namespace grove::study
