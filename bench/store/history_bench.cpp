// Writes a long history of room values straight into the blocks of a stopped replica that has no reading yet.
// Where retention has left only minutes or hours, one draw stands for all of their rounds.
#include <fmt/compile.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <map>

#include "base/assert.h"
#include "model/campus/campus.h"
#include "store/block_writer.h"
#include "store/flush.h"
#include "store/room_values.h"

namespace grove::store {
namespace {

// Each partition gets one block, as compaction leaves it.
class History {
 public:
  History(Folder& folder, const Manifest& manifest) : folder_(folder), manifest_(manifest) {}

  void add(SeriesId series, const Run& rounds) {
    for (std::size_t level = 0; level < levels_.count(); ++level) {
      slots_.clear();
      for (std::size_t first = rounds.count_before(manifest_.kept_from[level]); first < rounds.size();) {
        const Slot slot = levels_.slot_of(level, rounds.slots[first]);
        for (const Round end = levels_.first_round(level, slot + 1);
             first < rounds.size() && rounds.slots[first] < end; ++first)
          slots_.add(slot, rounds.cells[first]);
      }
      write_slots(series, level);
    }
  }

  void publish() {
    for (auto& [key, block] : blocks_)
      block.draft.publish(manifest_.blocks.emplace_back(block.writer.finish()).name());
    write_manifest(folder_, manifest_);
  }

 private:
  struct NewBlock {
    NewBlock(Folder& folder, const BlockScope& scope)
        : draft(folder), writer(scope, {}, [this](ByteView bytes) { draft.append(bytes); }) {}

    Draft draft;
    BlockWriter writer;
  };

  void write_slots(SeriesId series, std::size_t level) {
    const Slot length = partition_slots(manifest_, level, {});
    for (std::size_t first = 0, end = 0; first < slots_.size(); first = end) {
      const Slot start = slots_.slots[first] / length * length;
      const BlockScope scope{static_cast<std::uint8_t>(level), {start, start + length}, 0, manifest_.flushed};
      end = slots_.count_before(start + length);
      CodedChunks chunks;
      chunks.encode(series, slots_, first, end, Tuning().chunk_cells);
      blocks_.try_emplace({level, start}, folder_, scope).first->second.writer.add(chunks);
    }
  }

  Folder& folder_;
  Manifest manifest_;
  Levels levels_{manifest_.clock};
  Run slots_;
  std::map<std::pair<std::size_t, Slot>, NewBlock> blocks_;
};

// The first round of each cell that is kept, and then the end.
std::vector<Round> cell_edges(const Manifest& manifest, Round end) {
  const Levels levels(manifest.clock);
  std::vector<Round> edges{0};
  for (std::size_t level = levels.count(); level-- > 0;) {
    while (edges.back() < (level == 0 ? end : manifest.kept_from[level - 1]))
      edges.push_back(levels.first_round(level, levels.slot_of(level, edges.back()) + 1));
  }
  return edges;
}

void draw(const RoomSeries& series, std::mt19937_64& random, std::span<const Round> edges, Run& out) {
  out.clear();
  for (; edges.size() > 1; edges = edges.subspan(1)) {
    Cell cell = series.draw(random, edges[0]);
    const Round rounds = edges[1] - edges[0];
    cell.sums = {cell.sums.sum * rounds, cell.sums.sum_squares * rounds, 0, cell.sums.count * rounds};
    out.add(edges[0], cell);
  }
}

void write_csv(SeriesId series, const Run& run, std::ostream& out) {
  for (std::size_t i = 0; i < run.size(); ++i) {
    const Sums& sums = run.cells.sums[i];
    std::array<char, 160> line;
    const char* const end =
        fmt::format_to(line.data(), FMT_COMPILE("{},{},{},{},{}\n"), run.slots[i], series, sums.count,
                       static_cast<std::uint64_t>(sums.sum), static_cast<std::uint64_t>(sums.sum_squares));
    GROVE_ASSERT(out.write(line.data(), end - line.data()));
  }
}

int run(int argc, char** argv) {
  CLI::App app("Writes a history into a replica's blocks.");
  std::string path;
  std::string campus_file;
  std::string csv_path;
  Round end = 0;
  Horizon horizon;
  std::uint64_t seed = 1;
  app.add_option("--dir", path)->required();
  app.add_option("--campus", campus_file)->required();
  app.add_option("--end", end)->required();
  app.add_option("--rounds-from", horizon.rounds);
  app.add_option("--minutes-from", horizon.minutes);
  app.add_option("--seed", seed);
  app.add_option("--csv", csv_path, "Where to write the same cells, for the peers");
  CLI11_PARSE(app, argc, argv);

  const Campus campus = load_campus(campus_file);
  const auto folder = disk_folder(path);
  Manifest manifest = read_manifest(*folder);
  if (manifest.flushed == 0 || !manifest.blocks.empty()) throw UserError("the replica must be new");
  manifest.clock = {campus.origin.value_or(0), campus.round_period};
  manifest.series_end = campus.series.size();
  manifest.families = 1 | 1 << family_of(all_series);
  manifest.horizon = horizon;
  const Levels levels(manifest.clock);
  for (std::size_t level = 0; level < levels.count(); ++level)
    manifest.kept_from[level] = levels.kept_from(level, horizon);

  const std::vector<Round> edges = cell_edges(manifest, end);
  std::mt19937_64 random(seed);
  std::ofstream csv(csv_path);
  History history(*folder, manifest);
  Run cells;
  Run counts;
  for (std::size_t i = 0; i + 1 < edges.size(); ++i) counts.add(edges[i], {});
  for (SeriesId id = 0; id < campus.series.size(); ++id) {
    const Series& series = campus.series[id];
    draw({random, campus.metrics[series.metric].steps, 0, series.sensor_count, false}, random, edges, cells);
    history.add(id, cells);
    for (std::size_t i = 0; i < cells.size(); ++i) counts.cells.sums[i].count += cells.cells.sums[i].count;
    if (csv.is_open()) write_csv(id, cells, csv);
  }
  history.add(all_series, counts);
  history.publish();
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
