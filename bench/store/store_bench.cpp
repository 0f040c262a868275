// Fills a block store with room values, and times its upkeep.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <nlohmann/json.hpp>

#include "base/assert.h"
#include "model/campus/campus.h"
#include "store/copy.h"
#include "store/room_values.h"

namespace grove::store {
namespace {

using Json = nlohmann::ordered_json;

struct Stopwatch {
  void time(const std::function<void()>& work) {
    const auto wall = std::chrono::steady_clock::now();
    const std::clock_t cpu = std::clock();
    work();
    cpu_ms += 1e3 * (std::clock() - cpu) / CLOCKS_PER_SEC;
    wall_ms += std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - wall).count();
  }
  Json json() const { return {{"wall_ms", wall_ms}, {"cpu_ms", cpu_ms}}; }

  double wall_ms = 0;
  double cpu_ms = 0;
};

struct Load {
  SeriesId series = 1000;
  Round rounds = 10'000;
  Micros round_ms = 1000;
  std::size_t sensors = 24;
  std::size_t loggers = 1;
  std::string campus;
  std::uint64_t seed = 1;
};

std::vector<RoomSeries> make_series(const Load& load, std::mt19937_64& random) {
  std::vector<RoomSeries> series;
  if (load.campus.empty()) {
    while (series.size() < load.series) series.emplace_back(random, 16'500, 0, load.sensors, false);
    return series;
  }
  const Campus campus = load_campus(load.campus);
  SensorId first = 0;
  for (const Series& one : campus.series) {
    const Metric& metric = campus.metrics[one.metric];
    series.emplace_back(random, metric.steps, first, one.sensor_count, metric.has_extremes);
    first += one.sensor_count;
  }
  return series;
}

Json sizes_of(const Snapshot& snapshot) {
  Json levels;
  for (std::size_t level = 0; level < snapshot.levels().count(); ++level) {
    const std::vector<const Block*> blocks = snapshot.blocks_in(level, {0, no_round});
    std::uint64_t bytes = 0;
    for (const Block* block : blocks) bytes += block->info().bytes;
    levels.push_back({{"slot_ms", snapshot.levels().length(level) / millisecond},
                      {"blocks", blocks.size()},
                      {"bytes", bytes}});
  }
  return levels;
}

// Each logger is 10 rounds later than the one before.
Json write(Folder& folder, const Load& load, const Tuning& tuning) {
  std::mt19937_64 random(load.seed);
  const std::vector<RoomSeries> series = make_series(load, random);
  Store store(folder, tuning);
  Entry entry{.clock = {0, load.round_ms * millisecond}};
  Stopwatch appending;
  Stopwatch flushing;
  Stopwatch compacting;
  const auto append = [&](Round round, std::span<const Cell> cells) {
    ++entry.index;
    appending.time([&] {
      GROVE_ASSERT(store.append(entry, [&](Batch& batch) {
        for (SeriesId id = 0; id < cells.size(); ++id) batch.add(id, round, cells[id]);
      }));
    });
    for (bool more = store.snapshot().tails().size() > 1; more;) {
      flushing.time([&] { store.flush(); });
      compacting.time([&] { more = store.compact(); });
    }
  };
  std::vector<Cell> cells(series.size());
  for (Round now = 0; now < load.rounds + 10 * load.loggers; ++now) {
    entry.unix_time = entry.clock.start_of(now);
    for (std::size_t logger = 0; logger < load.loggers; ++logger) {
      const Round round = now - 10 * logger;
      if (round >= load.rounds) continue;
      for (SeriesId id = 0; id < series.size(); ++id) {
        cells[id] = series[id].draw(random, round, logger, load.loggers);
      }
      append(round, cells);
    }
  }
  // The first flushes the tail, and the second finds its partitions quiet.
  for (int i = 0; i < 2; ++i) {
    entry.unix_time += day;
    append(0, {});
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto ns_per_cell = [&](const Stopwatch& watch) {
    return std::lround(1e6 * watch.cpu_ms / series.size() / load.rounds);
  };
  return {{"series", series.size()},
          {"levels", sizes_of(store.snapshot())},
          {"append_cpu_ns", ns_per_cell(appending)},
          {"flush_cpu_ns", ns_per_cell(flushing)},
          {"compact_cpu_ns", ns_per_cell(compacting)},
          {"peak_mb", usage.ru_maxrss / 1024}};
}

Json copy(Folder& folder, Folder& to) {
  Stopwatch opening;
  opening.time([&] { const Store store(folder); });
  Stopwatch copying;
  std::uint64_t bytes = 0;
  copying.time([&] { bytes = copy_store(folder, to); });
  return {{"open", opening.json()}, {"copy", copying.json()}, {"bytes", bytes}};
}

std::unique_ptr<Folder> made_folder(const std::string& path) {
  std::filesystem::create_directories(path);
  return disk_folder(path);
}

int run(int argc, char** argv) {
  CLI::App app("Times the block store. Prints JSON.");
  std::string path;
  app.require_subcommand(1)->fallthrough();
  app.add_option("--dir", path)->required();

  Load load;
  Tuning tuning;
  CLI::App& writing = *app.add_subcommand("write", "Fill an empty folder");
  writing.add_option("--series", load.series);
  writing.add_option("--rounds", load.rounds);
  writing.add_option("--round-ms", load.round_ms);
  writing.add_option("--sensors", load.sensors, "In each series");
  writing.add_option("--loggers", load.loggers);
  writing.add_option("--campus", load.campus, "Take the series and sensors of this file instead");
  writing.add_option("--seed", load.seed);
  writing.add_option("--chunk-cells", tuning.chunk_cells);
  writing.add_option("--partition-cells", tuning.partition_cells);

  std::string to;
  app.add_subcommand("copy", "Time opening and copying")->add_option("to", to)->required();

  CLI11_PARSE(app, argc, argv);
  const auto folder = made_folder(path);
  const Json result = writing ? write(*folder, load, tuning) : copy(*folder, *made_folder(to));
  fmt::print("{}\n", result.dump());
  return 0;
}

}  // namespace
}  // namespace grove::store

int main(int argc, char** argv) try {
  return grove::store::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
