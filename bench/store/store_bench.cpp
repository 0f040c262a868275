// Fills a block store with room values, and times its upkeep.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <nlohmann/json.hpp>

#include "base/assert.h"
#include "model/campus/campus.h"
#include "model/moments/partial.h"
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
  Round partial_rounds = 1;
  bool is_replay = false;
  std::string campus;
  std::uint64_t seed = 1;
};

struct Sources {
  Sources(const Load& load, std::mt19937_64& random) {
    std::vector<CoverSeries> parts;
    if (load.campus.empty()) {
      for (SeriesId id = 0; id < load.series; ++id)
        parts.push_back({id, static_cast<std::uint32_t>(load.sensors), 16'500});
    } else {
      const Campus campus = load_campus(load.campus);
      for (const Series& one : campus.series) {
        const Metric& metric = campus.metrics[one.metric];
        parts.push_back(
            {static_cast<SeriesId>(parts.size()), one.sensor_count, metric.steps, metric.has_extremes});
      }
    }
    SensorId first = 0;
    for (const CoverSeries& part : parts) {
      series.emplace_back(random, part.steps, first, part.count, part.has_extremes);
      first += part.count;
    }
    cover = make_cover({}, 0, std::move(parts));
  }

  Partial draw(std::mt19937_64& random, RoundRange rounds, std::size_t logger, std::size_t loggers) const {
    Partial partial{rounds, cover};
    pack_records(partial, [&](std::size_t index, std::uint32_t offset) {
      const Cell cell = series[index].draw(random, rounds.first + offset, logger, loggers);
      if (cover->series[index].has_extremes) partial.extremes.push_back(cell.extremes);
      return Record{static_cast<std::uint32_t>(cell.sums.count), cell.sums.sum, cell.sums.sum_squares};
    });
    return partial;
  }

  std::vector<RoomSeries> series;
  CoverRef cover;
};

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

// Each logger is 10 partials later than the one before.
Json write(Folder& folder, const Load& load, const Tuning& tuning) {
  std::mt19937_64 random(load.seed);
  const Sources sources(load, random);
  const std::size_t series = sources.series.size();
  Store store(folder, tuning);
  Entry entry{.clock = {0, load.round_ms * millisecond}};
  Stopwatch appending;
  Stopwatch flushing;
  Stopwatch compacting;
  const auto append = [&](absl::FunctionRef<void(Batch&)> fill) {
    ++entry.index;
    appending.time([&] { GROVE_ASSERT(store.append(entry, fill)); });
    for (bool more = store.snapshot().tails().size() > 1; more;) {
      flushing.time([&] { store.flush(); });
      compacting.time([&] { more = store.compact(); });
    }
  };
  for (Round now = 0; now < load.rounds + 10 * load.loggers * load.partial_rounds;
       now += load.partial_rounds) {
    entry.unix_time = load.is_replay ? 0 : entry.clock.start_of(now);
    for (std::size_t logger = 0; logger < load.loggers; ++logger) {
      const Round round = now - 10 * logger * load.partial_rounds;
      if (round >= load.rounds) continue;
      const RoundRange rounds{round, std::min(load.rounds, round + load.partial_rounds)};
      const Partial partial = sources.draw(random, rounds, logger, load.loggers);
      append([&](Batch& batch) { batch.add(partial); });
    }
  }
  // The first flushes the tail, and the second finds its partitions quiet.
  for (int i = 0; i < 2; ++i) {
    entry.unix_time += day;
    append([](Batch&) {});
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto ns_per_cell = [&](const Stopwatch& watch) {
    return std::round(1e7 * watch.cpu_ms / series / load.rounds) / 10;
  };
  return {{"series", series},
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
  writing.add_option("--partial-rounds", load.partial_rounds)->check(CLI::Range(1U, max_partial_rounds));
  writing.add_flag("--replay", load.is_replay, "No time passes, so only its size seals a tail");
  writing.add_option("--threads", tuning.threads);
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
