#include "store/chunk_merge.h"

#include <list>

#include "store/block_cursor.h"
#include "store/chunk_codec.h"
#include "store/tasks.h"

namespace grove::store {
namespace {

// A task also ends at so many bytes for each cell that it could have, since cells with many bands are large.
constexpr std::size_t task_bytes_per_cell = 8;
// A chain of overlapping or short chunks is cut after about so many chunks' worth of cells.
constexpr std::size_t max_group_chunks = 16;

// Chunks of one series whose cells within `slots` are added up and coded together.
struct Group {
  std::size_t first = 0;  // Among its task's inputs.
  std::size_t end = 0;
  SlotRange slots;
};

struct Task {
  // For any thread.
  void code(std::size_t chunk_cells);
  // Calls use(bytes, slots), and blames the chunk's block if it is malformed.
  template <class Use>
  auto with_input(std::size_t input, Use use) const;
  void read(std::size_t input, SlotRange slots, Run& out) const;
  bool has_one_cell_in_each_slot(const Group& group) const;

  CodedChunks inputs;
  std::vector<const Block*> origins;  // Of each input.
  std::vector<Group> groups;
  std::size_t cell_count = 0;
  CodedChunks outputs;
};

template <class Use>
auto Task::with_input(std::size_t input, Use use) const try {
  return use(inputs[input].bytes, inputs[input].slots);
} catch (const MalformedInput& error) {
  origins[input]->fail(error.what());
}

void Task::read(std::size_t input, SlotRange slots, Run& out) const {
  with_input(input, [&](ByteView bytes, SlotRange own) { decode_chunk(bytes, own, slots, out); });
}

bool Task::has_one_cell_in_each_slot(const Group& group) const {
  Slot next = group.slots.first;
  for (std::size_t input = group.first; input < group.end; ++input) {
    if (inputs[input].slots.first != next || !with_input(input, ChunkSplice::is_gapless)) return false;
    next = inputs[input].slots.end;
  }
  return next == group.slots.end;
}

void Task::code(std::size_t chunk_cells) {
  Run sum;
  Run chunk;
  ChunkSplice splice;
  for (const Group& group : groups) {
    const CodedChunk first = inputs[group.first];
    if (group.end == group.first + 1 && group.slots == first.slots) {
      outputs.add(first);
      continue;
    }
    if (has_one_cell_in_each_slot(group)) {
      splice.begin(group.slots);
      for (std::size_t input = group.first; input < group.end; ++input)
        with_input(input, [&](ByteView bytes, SlotRange slots) { splice.add(bytes, slots); });
      outputs.encode(first.series, splice, chunk_cells);
      continue;
    }
    read(group.first, group.slots, sum);
    for (std::size_t input = group.first + 1; input < group.end; ++input) {
      read(input, group.slots, chunk);
      sum.add(chunk);
    }
    outputs.encode(first.series, sum, 0, sum.size(), chunk_cells);
  }
}

// Puts chunks into groups, and those into tasks. The groups depend on the chunks alone, and so does the
// block.
class Merge {
 public:
  Merge(const Tuning& tuning, BlockWriter& writer) : tuning_(tuning), writer_(writer) {}

  // Chunks come in order of their first cells.
  void take(const Block& block, const CodedChunk& chunk) try {
    const std::size_t cells = cell_count_of_chunk(chunk.bytes);
    if (!starts_apart(chunk, cells)) {
      if (group_cells_ >= max_group_chunks * tuning_.chunk_cells && chunk.slots.first > group_.slots.first)
        cut_group_at(chunk.slots.first);
    } else {
      close_group();
      group_.slots = chunk.slots;
    }
    add_to_group(&block, chunk, cells);
  } catch (const MalformedInput& error) {
    block.fail(error.what());
  }

  void finish() {
    close_group();
    write_tasks();
  }

 private:
  // A short chunk joins the next one. It also joins the one before, if that is to be coded anew anyway.
  bool starts_apart(const CodedChunk& chunk, std::size_t cells) const {
    if (group_.first == group_.end || chunk.series != series_) return true;
    const std::size_t full = least_cells_of_full_chunk(tuning_.chunk_cells);
    return chunk.slots.first >= group_.slots.end && group_cells_ >= full &&
           (group_.end == group_.first + 1 || cells >= full);
  }

  void add_to_group(const Block* block, const CodedChunk& chunk, std::size_t cells) {
    Task& task = tasks_.back();
    task.inputs.add(chunk);
    task.origins.push_back(block);
    task.cell_count += cells;
    series_ = chunk.series;
    group_.end = task.inputs.size();
    group_.slots.end = std::max(group_.slots.end, chunk.slots.end);
    group_cells_ += cells;
  }

  // The chunks that reach past the slot, of which each block has one at most, are in the next group too.
  void cut_group_at(Slot slot) {
    const Task& task = tasks_.back();
    Task carried;
    for (std::size_t input = group_.first; input < group_.end; ++input) {
      if (task.inputs[input].slots.end <= slot) continue;
      carried.inputs.add(task.inputs[input]);
      carried.origins.push_back(task.origins[input]);
    }
    group_.slots.end = std::min(group_.slots.end, slot);
    close_group();
    group_.slots = {slot, slot};
    for (std::size_t input = 0; input < carried.inputs.size(); ++input)
      add_to_group(carried.origins[input], carried.inputs[input], 0);
  }

  void close_group() {
    Task& task = tasks_.back();
    if (group_.first != group_.end) task.groups.push_back(group_);
    const std::size_t most = tuning_.task_cells();
    if (task.cell_count >= most || task.inputs.memory_bytes() >= most * task_bytes_per_cell) {
      if (tasks_.size() == max_tasks_at_once) write_tasks();
      tasks_.emplace_back();
    }
    group_ = {tasks_.back().inputs.size(), tasks_.back().inputs.size()};
    group_cells_ = 0;
  }

  void write_tasks() {
    do_tasks(tasks_, tuning_.threads, [&](Task& task) { task.code(tuning_.chunk_cells); });
    for (const Task& task : tasks_) writer_.add(task.outputs);
    tasks_.clear();
  }

  const Tuning& tuning_;
  BlockWriter& writer_;
  std::vector<Task> tasks_{1};
  // The open group, which is in the last task.
  Group group_;
  SeriesId series_ = 0;
  std::size_t group_cells_ = 0;
};

}  // namespace

void merge_chunks(std::span<const std::shared_ptr<const Block>> blocks, const Tuning& tuning, Step step,
                  BlockWriter& writer) {
  std::list<BlockCursor> cursors;
  for (const auto& block : blocks) {
    if (!cursors.emplace_back(*block).seek({})) block->fail("it has no cell");
  }
  Merge merge(tuning, writer);
  while (!cursors.empty()) {
    step();
    const auto lowest = std::ranges::min_element(cursors, {}, [](const BlockCursor& cursor) {
      return CellKey{cursor.series(), cursor.slots().first};
    });
    merge.take(lowest->block(), lowest->coded());
    if (!lowest->next()) cursors.erase(lowest);
  }
  merge.finish();
}

}  // namespace grove::store
