// Nanoseconds that the load spends on making a reading and adding it to its fingerprint.

#include <fmt/core.h>

#include <chrono>

#include "lab/load/readings.h"
#include "lab/load/recording.h"

namespace grove::load {
namespace {

constexpr Round rounds = 8192;
constexpr Round rounds_per_turn = 32;

void time_load(std::string_view name, const std::string& campus_text, const LoadOptions& options) {
  const Campus campus = parse_campus(campus_text);
  const check::Census census = check::take_census(campus_text);
  std::vector<Lane> lanes;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    std::ranges::move(lanes_of(campus, census, segment, options), std::back_inserter(lanes));
  }
  std::vector<Readings> sources;
  sources.reserve(lanes.size());
  for (const Lane& lane : lanes) sources.emplace_back(lane.sensors, options, 0);

  check::Fingerprint total;
  const auto start = std::chrono::steady_clock::now();
  for (Round first = 0; first < rounds; first += rounds_per_turn) {
    for (Readings& readings : sources) {
      for (Round round = first; round < first + rounds_per_turn; ++round) total += readings.make(round);
    }
  }
  const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
  fmt::print("{:<20} {:.2f} ns for each sensor and round, {} readings\n", name,
             taken.count() / static_cast<double>(rounds * campus.sensors.size()), total.readings);
}

}  // namespace
}  // namespace grove::load

int main(int argc, char** argv) try {
  using namespace grove;
  using enum check::Values;
  if (argc < 2) throw UserError("usage: generator_rate CAMPUS [VALUES_FILE]");
  const std::string campus = read_campus_text(argv[1]);
  load::time_load("uniform", campus, {});
  load::time_load("room", campus, {.values = room});
  load::time_load("room, 5% skipped", campus, {.values = room, .skip_share = 0.05});
  if (argc < 3) return 0;
  load::time_load("file", campus, {.values = file, .recording = std::make_shared<load::Recording>(argv[2])});
} catch (const std::exception& error) {
  std::fprintf(stderr, "generator_rate: %s\n", error.what());
  return 1;
}
