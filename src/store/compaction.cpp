#include "store/compaction.h"

#include <list>
#include <numeric>

#include "store/block_cursor.h"
#include "store/block_writer.h"

namespace grove::store {
namespace {

using Blocks = std::span<const BlockInfo>;

// Blocks are merged once there are so many, and the oldest is at most so many times the others together.
struct Rule {
  std::size_t min_blocks;
  std::uint64_t max_ratio;
};
// While flushes keep adding to a partition, a cell is rewritten only as its block doubles.
constexpr Rule while_growing{4, 1};
// After that it is tidied, but a large block is not rewritten for each small backlog.
constexpr Rule once_quiet{2, 32};

Blocks merge_of_newest(Blocks blocks, Rule rule, std::uint64_t max_bytes) {
  Blocks merge;
  std::uint64_t newer_bytes = 0;
  for (std::size_t count = 1; count <= blocks.size(); ++count) {
    const Blocks newest = blocks.last(count);
    if (newest.front().bytes > max_bytes - newer_bytes) break;
    if (count >= rule.min_blocks && newest.front().bytes <= rule.max_ratio * newer_bytes) merge = newest;
    newer_bytes += newest.front().bytes;
  }
  return merge;
}

Blocks first_merge(Blocks partition, LogIndex flushed, std::uint64_t max_bytes) {
  for (std::size_t count = 2; count <= partition.size(); ++count) {
    const LogIndex untouched_through = count < partition.size() ? partition[count].scope.after : flushed;
    const bool fell_quiet = partition[count - 1].scope.through < untouched_through;
    Blocks merge = merge_of_newest(partition.first(count), while_growing, max_bytes);
    if (merge.empty() && fell_quiet) merge = merge_of_newest(partition.first(count), once_quiet, max_bytes);
    if (!merge.empty()) return merge;
  }
  return {};
}

std::uint64_t bytes_of(Blocks blocks) {
  return std::transform_reduce(blocks.begin(), blocks.end(), std::uint64_t{0}, std::plus(),
                               std::mem_fn(&BlockInfo::bytes));
}

// Replaces `out` with the sum of `other` and the cells of `one` from `first` on.
void add_runs(const Run& one, std::size_t first, const Run& other, Run& out) {
  out.clear();
  for (std::size_t i = 0; i < other.size(); ++i) {
    for (; first < one.size() && one.slots[first] <= other.slots[i]; ++first)
      out.add(one.slots[first], one.cells[first]);
    out.add(other.slots[i], other.cells[i]);
  }
  out.append(one, first, one.size());
}

// Takes the chunks in order of their first cells. What lies before the next one's can gain no more.
void merge_chunks(std::list<BlockCursor>& cursors, BlockWriter& writer, Step step) {
  const auto lowest = [&] {
    return std::ranges::min_element(cursors, {}, [](const BlockCursor& cursor) {
      return CellKey{cursor.series(), cursor.slots().first};
    });
  };
  Run open;
  Run chunk;
  Run sum;
  std::size_t written = 0;  // Of `open`.
  for (auto cursor = lowest(); cursor != cursors.end();) {
    step();
    const SeriesId series = cursor->series();
    cursor->read(cursor->slots(), chunk);
    if (written < open.size()) add_runs(open, written, chunk, sum);
    std::swap(open, written < open.size() ? sum : chunk);
    if (!cursor->next()) cursors.erase(cursor);
    cursor = lowest();
    const bool goes_on = cursor != cursors.end() && cursor->series() == series;
    written = goes_on ? open.count_before(cursor->slots().first) : open.size();
    writer.add(series, open, 0, written);
  }
}

}  // namespace

std::vector<Blocks> due_merges(const Manifest& manifest, const Tuning& tuning, std::uint64_t free_bytes) {
  const auto partition_of = [](const BlockInfo& block) { return block.scope.partition_key(); };
  std::vector<Blocks> merges;
  for (Blocks rest = manifest.blocks; !rest.empty();) {
    const Blocks partition(rest.begin(),
                           std::ranges::upper_bound(rest, partition_of(rest[0]), {}, partition_of));
    const Blocks merge = first_merge(partition, manifest.flushed, tuning.max_merge_bytes);
    if (!merge.empty() && bytes_of(merge) <= free_bytes) merges.push_back(merge);
    rest = rest.subspan(partition.size());
  }
  std::ranges::sort(merges, {}, bytes_of);
  return merges;
}

BlockInfo merge_blocks(Folder& folder, std::span<const std::shared_ptr<const Block>> blocks,
                       const Tuning& tuning, Step step) {
  std::list<BlockCursor> cursors;
  for (const auto& block : blocks) {
    if (!cursors.emplace_back(*block).seek({})) block->fail("it has no cell");
  }
  BlockScope scope = blocks.front()->info().scope;
  scope.through = blocks.back()->info().scope.through;
  Draft draft(folder);
  BlockWriter writer(scope, tuning, [&](ByteView bytes) { draft.append(bytes); });
  merge_chunks(cursors, writer, step);
  const BlockInfo merged = writer.finish();
  draft.publish(merged.name());
  return merged;
}

std::optional<BlockInfo> trim_block(Folder& folder, const Block& block, const RoundSet& slots,
                                    const Tuning& tuning, Step step) {
  if (slots.empty()) return std::nullopt;
  Draft draft(folder);
  BlockWriter writer(block.info().scope, tuning, [&](ByteView bytes) { draft.append(bytes); });
  BlockCursor cursor(block);
  Run run;
  bool has_cells = false;
  for (bool has_chunk = cursor.seek({}); has_chunk; has_chunk = cursor.next()) {
    step();
    if (!slots.overlaps(cursor.slots())) continue;
    cursor.read(cursor.slots(), run);
    for (const SlotRange kept : slots.ranges()) {
      const std::size_t first = run.count_before(kept.first);
      const std::size_t end = run.count_before(kept.end);
      writer.add(cursor.series(), run, first, end);
      has_cells |= first < end;
    }
  }
  if (!has_cells) return std::nullopt;
  const BlockInfo trimmed = writer.finish();
  draft.publish(trimmed.name());
  return trimmed;
}

}  // namespace grove::store
