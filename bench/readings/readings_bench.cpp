// The bits and nanoseconds that a reading takes from a source's backlog to its relay's sums, on one core.

#include <fmt/core.h>

#include <chrono>

#include "lab/load/readings.h"
#include "lab/load/recording.h"
#include "protocol/relay/edge_adder.h"
#include "protocol/source/backlog.h"

namespace grove {
namespace {

constexpr Round round_count = 2048;

struct Costs {
  double cells = 0;
  double bytes = 0;
  double push_ns = 0;
  double encode_ns = 0;
  double decode_ns = 0;
  double add_ns = 0;
};

template <class Work>
void add_time(double& total_ns, Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  total_ns += std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count();
}

EdgeAdder adder_of(std::span<const SourceSensor> sensors) {
  SensorSet ids;
  Grant grant;
  for (const SourceSensor& sensor : sensors) {
    ids.append(sensor.id);
    if (grant.runs.empty() || grant.runs.back().series != sensor.series)
      grant.runs.push_back({0, sensor.series, sensor.steps});
    ++grant.runs.back().count;
  }
  return {ids, grant};
}

void send_lane(const Campus& campus, const load::Lane& lane, const load::LoadOptions& options,
               const RowKernels& kernels, Round frame_rounds, Costs& costs) {
  std::vector<SourceSensor> sensors;
  sensors.reserve(lane.sensors.size());
  for (const load::LoadSensor& sensor : lane.sensors)
    sensors.push_back({sensor.id, campus.sensors[sensor.id].series, sensor.steps});
  load::Readings generator(lane.sensors, options, 0);
  std::vector<std::uint64_t> values;
  Backlog backlog(sensors);
  EdgeAdder adder = adder_of(sensors);
  RowCoder encoder(backlog.layout(), kernels);
  RowCoder decoder(backlog.layout(), kernels);
  // Reading the clock takes as long as coding a row, so each step takes many frames at once.
  constexpr Round turn = 128;
  std::vector<Bytes> frames(turn / frame_rounds);
  std::vector<Readings> decoded(frames.size());
  Partial partial;
  for (Round first = 0; first < round_count; first += turn) {
    values.clear();
    for (Round round = first; round < first + turn; ++round) {
      generator.make(round);
      values.insert(values.end(), generator.values().begin(), generator.values().end());
    }
    add_time(costs.push_ns, [&] {
      backlog.drop_before(first);
      for (Round row = 0; row < turn; ++row)
        backlog.push(first + row, std::span(values).subspan(row * sensors.size(), sensors.size()));
    });
    add_time(costs.encode_ns, [&] {
      Round next = first;
      for (Bytes& frame : frames) {
        frame.clear();
        ByteWriter out(frame);
        next =
            encode_coded_readings(out, 1, next, backlog.rows({next, next + frame_rounds}), 1 << 30, encoder)
                .end;
        costs.bytes += static_cast<double>(frame.size());
      }
    });
    add_time(costs.decode_ns, [&] {
      for (std::size_t index = 0; index < frames.size(); ++index) {
        ByteReader in{ByteView(frames[index]).subspan(1)};
        decode_coded_readings(in, decoder, decoded[index]);
      }
    });
    add_time(costs.add_ns, [&] {
      for (const Readings& readings : decoded) adder.add_up(readings, readings.rounds, partial);
    });
    for (const Readings& readings : decoded)
      costs.cells += static_cast<double>(readings.rounds.size() * sensors.size());
  }
}

void report(std::string_view name, const std::string& campus_text, const load::LoadOptions& options,
            Round frame_rounds = 128, const RowKernels& kernels = row_kernels()) {
  const Campus campus = parse_campus(campus_text);
  const check::Census census = check::take_census(campus_text);
  Costs costs;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    for (const load::Lane& lane : load::lanes_of(campus, census, segment, options))
      send_lane(campus, lane, options, kernels, frame_rounds, costs);
  }
  fmt::print("| {} | {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |\n", name, frame_rounds,
             kernels.instruction_set, 8 * costs.bytes / costs.cells, costs.push_ns / costs.cells,
             costs.encode_ns / costs.cells, costs.decode_ns / costs.cells, costs.add_ns / costs.cells);
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) try {
  using namespace grove;
  using enum check::Values;
  if (argc < 2) throw UserError("usage: readings_bench CAMPUS [VALUES_FILE]");
  const std::string campus = read_campus_text(argv[1]);
  fmt::print(
      "| values | rounds a frame | coder's vectors | bits | ns to keep | to encode | to decode | to add |\n");
  for (const RowKernels& kernels : supported_row_kernels())
    report("room", campus, {.values = room}, 128, kernels);
  report("room", campus, {.values = room}, 1);
  report("uniform", campus, {});
  for (const int percent : {1, 5, 50, 95})
    report(fmt::format("uniform, {}% skipped", percent), campus, {.skip_share = percent / 100.0});
  if (argc > 2)
    report("file", campus, {.values = file, .recording = std::make_shared<load::Recording>(argv[2])});
} catch (const std::exception& error) {
  std::fprintf(stderr, "readings_bench: %s\n", error.what());
  return 1;
}
