#include "store/compaction.h"

#include <numeric>

#include "store/block_cursor.h"
#include "store/block_writer.h"
#include "store/chunk_merge.h"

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
  BlockScope scope = blocks.front()->info().scope;
  scope.through = blocks.back()->info().scope.through;
  Draft draft(folder);
  BlockWriter writer(scope, tuning, [&](ByteView bytes) { draft.append(bytes); });
  merge_chunks(blocks, tuning, step, writer);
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
  Run kept;
  SeriesId series = 0;
  bool has_cells = false;
  const auto write_kept = [&] {
    CodedChunks chunks;
    chunks.encode(series, kept, 0, kept.size(), tuning.chunk_cells);
    writer.add(chunks);
    has_cells |= !kept.empty();
    kept.clear();
  };
  for (bool has_chunk = cursor.seek({}); has_chunk; has_chunk = cursor.next()) {
    step();
    if (!slots.overlaps(cursor.slots())) continue;
    if (cursor.series() != series || kept.size() >= tuning.chunk_cells) write_kept();
    series = cursor.series();
    cursor.read(cursor.slots(), run);
    for (const SlotRange range : slots.ranges())
      kept.append(run, run.count_before(range.first), run.count_before(range.end));
  }
  write_kept();
  if (!has_cells) return std::nullopt;
  const BlockInfo trimmed = writer.finish();
  draft.publish(trimmed.name());
  return trimmed;
}

}  // namespace grove::store
