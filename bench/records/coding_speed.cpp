// Processor time and bits for each record of a stream of partials, for many shapes of partial and for each
// way of coding that this processor can run. Usage: coding_speed_bench [WORD]    Only the loads whose names
// contain the word are run.
#include <fmt/core.h>

#include <chrono>
#include <random>

#include "model/moments/partial_codec.h"
#include "model/moments/record_lanes.h"
#include "model/moments/running_record.h"

namespace grove {
namespace {

struct Load {
  std::string_view name;
  SeriesId series = 0;
  std::uint32_t rounds = 0;
  std::uint32_t sensors = 24;  // Of each series.
  std::uint64_t steps = 16'500;
  std::uint64_t noise = 15;
  unsigned skipped_of_1000 = 0;
  Round trees = 1;  // With more than one, no partial follows the last.
  bool has_extremes = false;
  bool has_wave = false;
  bool has_new_covers = false;  // No two partials have the same.
};

constexpr std::array loads{
    Load{"room", 2, 1},
    Load{"room", 2, 64},
    Load{"room", 8, 1},
    Load{"room", 8, 16},
    Load{"room", 10, 1},
    Load{"room", 10, 8},
    Load{"room", 20, 1},
    Load{"room", 40, 8},
    Load{"room", 840, 1},
    Load{"room", 840, 8},
    Load{"room", 840, 64},
    Load{"room", 50'000, 1, 5},
    Load{"room", 50'000, 8, 5},
    Load{.name = "four trees", .series = 840, .rounds = 1, .trees = 4},
    Load{.name = "uniform", .series = 840, .rounds = 8, .noise = 9000},
    Load{.name = "lone sensors", .series = 840, .rounds = 8, .sensors = 1},
    Load{.name = "28-bit steps", .series = 840, .rounds = 8, .steps = 1 << 28},
    Load{.name = "1% skipped", .series = 10, .rounds = 1, .skipped_of_1000 = 10},
    Load{.name = "1% skipped", .series = 840, .rounds = 8, .skipped_of_1000 = 10},
    Load{.name = "half skipped", .series = 840, .rounds = 8, .skipped_of_1000 = 500},
    Load{.name = "a wave", .series = 840, .rounds = 8, .skipped_of_1000 = 1, .has_wave = true},
    Load{.name = "a sparse wave",
         .series = 840,
         .rounds = 8,
         .sensors = 2,
         .skipped_of_1000 = 950,
         .has_wave = true},
    Load{.name = "new covers", .series = 10, .rounds = 1, .has_new_covers = true},
    Load{.name = "new covers", .series = 840, .rounds = 1, .has_new_covers = true},
    Load{.name = "extremes", .series = 10, .rounds = 1, .has_extremes = true},
    Load{.name = "extremes", .series = 840, .rounds = 1, .has_extremes = true},
    Load{.name = "extremes", .series = 840, .rounds = 8, .has_extremes = true},
    Load{.name = "extremes of 5", .series = 10'000, .rounds = 8, .sensors = 5, .has_extremes = true},
};

std::vector<Partial> partials_of(const Load& load) {
  std::mt19937_64 random(1);
  std::vector<CoverSeries> series;
  series.reserve(load.series);
  for (SeriesId id = 0; id < load.series; ++id)
    series.push_back({id, load.sensors, load.steps, load.has_extremes});
  const SensorId sensors = load.series * load.sensors;
  const CoverRef cover = make_cover(*SensorSet::from_disjoint({{0, sensors}}), 0, series);
  std::vector<std::uint64_t> levels(sensors);
  for (std::uint64_t& level : levels) level = load.steps * 36 / 100 + random() % (load.steps * 4 / 100);

  std::vector<RunningRecord> records;
  const auto partial_of = [&](RoundRange rounds) {
    records.assign(std::size_t{load.series} * load.rounds, {});
    for (SensorId sensor = 0; sensor < sensors; ++sensor) {
      for (std::uint32_t offset = 0; offset < load.rounds; ++offset) {
        if (random() % 1000 < load.skipped_of_1000) continue;
        records[sensor / load.sensors * load.rounds + offset].add(sensor,
                                                                  levels[sensor] + random() % load.noise, {});
      }
    }
    Partial partial{.rounds = rounds,
                    .cover = load.has_new_covers ? make_cover(cover->sensors, rounds.first, series) : cover};
    pack_running_records(partial, [&](std::size_t index, std::uint32_t offset) -> const RunningRecord& {
      return records[index * load.rounds + offset];
    });
    return partial;
  };
  std::vector<Partial> partials(std::clamp<std::size_t>(100'000 / (load.series * load.rounds), 6, 4000));
  Round first = 1000;
  for (Partial& partial : partials) {
    partial = partial_of({first, first + load.rounds});
    if (load.has_wave) partial.waves.emplace_back(partial_of(wave_rounds(partial.rounds, 100))).shift = 100;
    first += load.rounds * load.trees;
  }
  return partials;
}

template <class Work>
double nanoseconds(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count();
}

// The same partials pass through one stream several times, and the quickest pass counts.
void print_stream(const std::vector<Partial>& partials, RecordOrder order) {
  PartialEncoder encoder(order);
  PartialDecoder decoder(order);
  Partial decoded;
  Bytes bytes;
  double to_encode = std::numeric_limits<double>::max();
  double to_decode = to_encode;
  for (int pass = 0; pass < 10; ++pass) {
    bytes.clear();
    to_encode = std::min(to_encode, nanoseconds([&] {
                           ByteWriter out(bytes);
                           for (const Partial& partial : partials) encoder.encode(out, partial);
                         }));
    to_decode = std::min(to_decode, nanoseconds([&] {
                           for (ByteReader in(bytes); !in.done();) decoder.decode(in, decoded);
                         }));
  }
  const Partial& each = partials.front();
  const auto records = static_cast<double>(partials.size() * (1 + each.waves.size()) * each.round_count() *
                                           each.cover->series.size());
  fmt::print(" | {:.1f}, {:.1f} ({:.2f})", to_encode / records, to_decode / records,
             8 * static_cast<double>(bytes.size()) / records);
}

void print_table(std::string_view word) {
  fmt::print("ns to encode and to decode a record (its bits)\n| load | series x rounds | by series");
  for (const LaneCoder& coder : supported_lane_coders()) fmt::print(" | {}", coder.instruction_set);
  fmt::print(" |\n");
  for (const Load& load : loads) {
    const std::string name = fmt::format("{} | {} x {} ", load.name, load.series, load.rounds);
    if (name.find(word) == std::string::npos) continue;
    fmt::print("| {}", name.substr(0, name.size() - 1));
    const std::vector<Partial> partials = partials_of(load);
    print_stream(partials, RecordOrder::by_series);
    for (const LaneCoder& coder : supported_lane_coders()) {
      lane_coder() = coder;
      print_stream(partials, RecordOrder::lanes);
    }
    fmt::print(" |\n");
  }
}

}  // namespace
}  // namespace grove

int main(int count, char** arguments) try {
  grove::print_table(count > 1 ? arguments[1] : "");
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
