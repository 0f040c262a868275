#include "campuses.h"

#include <fmt/core.h>

#include <array>

#include "lab/generate/generator.h"

namespace grove::plan_bench {
namespace {

void for_each_shape(CampusShape shape, const std::function<void(const Campus&)>& measure) {
  constexpr std::array layouts{"campus", "ring", "chain", "grid", "mesh"};
  constexpr std::array groupings{"none", "building", "floor", "tenant"};
  shape.sensors = 48 * shape.relays;
  shape.link_scale = 0.01;
  shape.segment_mbps = 1000;
  for (std::size_t layout = 0; layout < layouts.size(); ++layout) {
    for (std::size_t grouping = 0; grouping < groupings.size(); ++grouping) {
      shape.layout = static_cast<Layout>(layout);
      shape.grouping = static_cast<Grouping>(grouping);
      CampusFile file = generate_campus(shape);
      file.name = fmt::format("{}/{}/{}:{}", layouts[layout], groupings[grouping], shape.relays, shape.seed);
      measure(build_campus(file));
    }
  }
}

}  // namespace

int for_each_campus(int argc, char** argv, const std::function<void(const Campus&)>& measure) try {
  for (const std::string& argument : std::vector<std::string>(argv + 1, argv + argc)) {
    if (const std::size_t colon = argument.find(':'); colon != std::string::npos) {
      for_each_shape({.relays = static_cast<std::uint32_t>(std::stoul(argument)),
                      .seed = std::stoull(argument.substr(colon + 1))},
                     measure);
    } else {
      measure(load_campus(argument));
    }
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

}  // namespace grove::plan_bench
