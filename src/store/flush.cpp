#include "store/flush.h"

#include <deque>
#include <map>

#include "store/block_writer.h"
#include "store/marks.h"
#include "store/tasks.h"

namespace grove::store {
namespace {

// Retention frees whole partitions, so space comes back at most this share of its period late.
constexpr Micros partitions_per_retention = 8;
// Rounds that the campus has leapt over do not count beyond this.
constexpr Round max_stretched_tails = 256;

// An import or a replay passes rounds far faster than the clock, and retention keeps all of them for its
// time. Partitions that were cut by the clock would make thousands of files of one tail.
Retention stretched(Retention retention, const Tail& tail, const Manifest& manifest) {
  const Round present = manifest.present_before(never);
  const auto stretch = [&](Micros& time) {
    const Round horizon = manifest.present_before(manifest.flushed_unix - time);
    const Round of_tail = intersection(tail.rounds(), {horizon, present}).size();
    const Round kept = std::min(present - horizon, of_tail * max_stretched_tails);
    // Halved, so that a live campus's backlog gets the partitions of its other readings.
    time = static_cast<Micros>(std::clamp<Uint128>(Uint128{kept} * manifest.clock.period / 2, time, never));
  };
  stretch(retention.rounds);
  stretch(retention.minutes);
  stretch(retention.hours);
  return retention;
}

void roll_up(const Levels& levels, std::size_t level, const Run& finer, Run& out) {
  out.clear();
  for (std::size_t first = 0, end = 0; first < finer.size(); first = end) {
    const Slot slot = levels.slot_of(level, levels.first_round(level - 1, finer.slots[first]));
    end = finer.count_before(levels.slot_of(level - 1, levels.first_round(level, slot + 1) - 1) + 1);
    out.add(slot, {});
    out.cells.add(out.size() - 1, finer.cells, first, end);
  }
}

// One level's new blocks. They are made in memory, as a backlog may touch more than can be open at once.
class LevelWriter {
 public:
  LevelWriter(const Manifest& manifest, BlockScope scope, Slot partition_slots, const Tuning& tuning)
      : manifest_(manifest), scope_(scope), partition_slots_(partition_slots), tuning_(tuning) {}

  // For any thread.
  void encode(SeriesId series, const Run& run, CodedChunks& out) const {
    for (std::size_t first = 0, end = 0; first < run.size(); first = end) {
      const BlockScope scope = scope_at(run.slots[first]);
      end = run.count_before(scope.partition.end);
      if (!manifest_.has_dropped(scope)) out.encode(series, run, first, end, tuning_.chunk_cells);
    }
  }

  void add(const CodedChunks& chunks) {
    for (std::size_t index = 0; index < chunks.size(); ++index) {
      const BlockScope scope = scope_at(chunks[index].slots.first);
      blocks_.try_emplace(scope.partition.first, scope, tuning_).first->second.writer.add(chunks[index]);
    }
  }

  void publish(Folder& folder, std::vector<BlockInfo>& published) {
    for (; !blocks_.empty(); blocks_.erase(blocks_.begin())) {
      NewBlock& block = blocks_.begin()->second;
      published.push_back(block.writer.finish());
      Draft draft(folder);
      for (const Bytes& piece : block.pieces) draft.append(piece);
      draft.publish(published.back().name());
    }
  }

 private:
  struct NewBlock {
    NewBlock(const BlockScope& scope, const Tuning& tuning)
        : writer(scope, tuning, [this](ByteView more) { add(more); }) {}
    NewBlock(const NewBlock&) = delete;

    // One buffer would be copied to fresh pages each time that it grew.
    void add(ByteView more) {
      constexpr std::size_t piece_bytes = 256 << 10;
      if (pieces.back().size() + more.size() > piece_bytes) pieces.emplace_back().reserve(piece_bytes);
      ByteWriter(pieces.back()).raw(more);
    }

    std::vector<Bytes> pieces{1};
    BlockWriter writer;
  };

  BlockScope scope_at(Slot slot) const {
    BlockScope scope = scope_;
    scope.partition.first = slot & ~(partition_slots_ - 1);
    scope.partition.end = scope.partition.first + partition_slots_;
    return scope;
  }

  const Manifest& manifest_;
  BlockScope scope_;
  Slot partition_slots_;  // A power of 2.
  const Tuning& tuning_;
  std::map<Slot, NewBlock> blocks_;
};

// A range of series. No chunk has two series, so the blocks are the same however the series are shared out.
struct Task {
  std::span<const SeriesId> series;
  std::array<CodedChunks, max_levels> chunks;
};

void encode(SeriesId series, const Run& rounds, const Levels& levels, const std::deque<LevelWriter>& writers,
            std::array<Run, max_levels>& coarser, Task& task) {
  writers[0].encode(series, rounds, task.chunks[0]);
  for (std::size_t level = 1; level < levels.count() && !is_mark(series); ++level) {
    roll_up(levels, level, level == 1 ? rounds : coarser[level - 1], coarser[level]);
    writers[level].encode(series, coarser[level], task.chunks[level]);
  }
}

void encode(const Tail& tail, const Levels& levels, const std::deque<LevelWriter>& writers, Task& task) {
  std::array<Run, max_levels> runs;
  for (const SeriesId series : task.series) {
    tail.read(series, runs[0]);
    encode(series, runs[0], levels, writers, runs, task);
  }
}

}  // namespace

Slot partition_slots(const Manifest& manifest, std::size_t level, const Retention& retention,
                     const Tuning& tuning) {
  const Levels levels(manifest.clock);
  const Slot usual = std::max<Slot>(tuning.partition_cells / std::max<SeriesId>(manifest.series_end, 1),
                                    tuning.min_partition_time / levels.length(level));
  const Slot most = levels.kept_for(level, retention) / partitions_per_retention / levels.length(level);
  return std::bit_floor(std::max(std::min(usual, most), tuning.min_partition_slots));
}

std::vector<BlockInfo> write_blocks(Folder& folder, const Tail& tail, LogIndex after,
                                    const Manifest& manifest, const Retention& retention,
                                    const Tuning& tuning, Summarize summarize) {
  const Levels levels(manifest.clock);
  const Retention kept = stretched(retention, tail, manifest);
  std::deque<LevelWriter> writers;
  for (std::size_t level = 0; level < levels.count(); ++level) {
    const BlockScope scope{
        .level = static_cast<std::uint8_t>(level), .after = after, .through = manifest.flushed};
    writers.emplace_back(manifest, scope, partition_slots(manifest, level, kept, tuning), tuning);
  }
  const auto add = [&](const Task& task) {
    for (std::size_t level = 0; level < levels.count(); ++level) writers[level].add(task.chunks[level]);
  };
  std::vector<SeriesId> all = tail.series();
  std::erase(all, all_series);  // It comes after the summaries.
  const std::size_t series_per_task = 1 + all.size() * tuning.task_cells() / (tail.cell_count() + 1);
  for (std::span<const SeriesId> rest = all; !rest.empty();) {
    std::vector<Task> tasks;
    for (; !rest.empty() && tasks.size() < max_tasks_at_once; rest = rest.subspan(tasks.back().series.size()))
      tasks.push_back({rest.first(std::min(rest.size(), series_per_task))});
    do_tasks(tasks, tuning.threads, [&](Task& task) { encode(tail, levels, writers, task); });
    std::ranges::for_each(tasks, add);
  }
  std::array<Run, max_levels> runs;
  const auto add_series = [&](SeriesId series, const Run& rounds) {
    Task task;
    encode(series, rounds, levels, writers, runs, task);
    add(task);
  };
  summarize(add_series);
  tail.read(all_series, runs[0]);
  add_series(all_series, runs[0]);

  std::vector<BlockInfo> published;
  for (LevelWriter& writer : writers) writer.publish(folder, published);
  return published;
}

}  // namespace grove::store
