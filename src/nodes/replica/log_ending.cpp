#include "nodes/replica/log_ending.h"

#include "io/deploy/files.h"
#include "io/storage/backup.h"
#include "io/storage/disk_log.h"
#include "results/entry_cells.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// A file in the ending, with the last entry of the blocks that it continues.
constexpr std::string_view base_name = "after";

fs::path draft_in(const fs::path& data_dir) { return data_dir / ending_name += unfinished_extension; }

// A store that goes on where `blocks` end, and so gets only the later cells.
std::unique_ptr<store::Folder> continuation_of(store::Manifest blocks, const fs::path& path) {
  blocks.blocks.clear();
  auto folder = store::make_disk_folder(path);
  write_manifest(*folder, blocks);
  return folder;
}

}  // namespace

void write_ending(const fs::path& data_dir, const store::Manifest& blocks, CollectorState& state,
                  const LogReader& log, LogIndex first, LogIndex last) {
  const fs::path draft = draft_in(data_dir);
  std::unique_ptr<store::Folder> folder;
  std::optional<store::Store> cells;
  LogPosition end;
  log.read(first, last + 1, [&](LogIndex index, ByteView bytes) {
    if (!cells) {
      create_directories(draft);
      folder = continuation_of(blocks, draft / store::folder_name);
      cells.emplace(*folder);
    }
    const Round final_below = state.ledger().final_below();
    const CollectorState::Step step = state.apply_entry(index, bytes);
    end = {step.entry.term, index};
    append_entry(*cells, step.applied, step.entry, state.ledger(), final_below);
    while (cells->flush()) continue;
  });
  if (!cells) return;
  cells->seal();
  cells->flush();
  storage::CheckpointFiles(draft).save({end, state.save()});
  replace_file(draft / base_name, std::to_string(blocks.flushed), Sync::yes);
  rename(draft, data_dir / ending_name);
  storage::sync_folder(data_dir);
}

void write_ending(const fs::path& copy, const store::Manifest& blocks) {
  DiskLog log(copy, storage::OnLoss::refuse);
  const std::optional<Checkpoint> start = log.load_checkpoint(std::max(blocks.flushed, log.base().index));
  const LogIndex first = start ? start->position.index + 1 : log.first_index();
  // Only a peer's blocks can fill that gap.
  if (start && start->position.index > blocks.flushed) return;
  CollectorState state;
  if (start) state.load(start->state);
  write_ending(copy, blocks, state, log, first, log.last().index);
}

void remove_ending(const fs::path& data_dir) {
  remove_all(draft_in(data_dir));
  if (!exists(data_dir / ending_name)) return;
  rename(data_dir / ending_name, draft_in(data_dir));
  storage::sync_folder(data_dir);
  remove_all(draft_in(data_dir));
}

void join_ending(const fs::path& from, const fs::path& data_dir) {
  const fs::path ending = from / ending_name;
  if (!exists(ending)) return;
  const auto folder = store::make_disk_folder(data_dir / store::folder_name);
  store::Store own(*folder);
  const std::optional<Checkpoint> checkpoint = storage::CheckpointFiles(ending).oldest(0);
  if (!checkpoint || read_first_line(ending / base_name) != std::to_string(own.flushed())) return;
  if (end_of_log(data_dir) < checkpoint->position) return;
  const auto later = store::Snapshot::of_folder(*store::disk_folder(ending / store::folder_name));
  if (later.applied() != checkpoint->position.index) return;
  for (const auto& block : later.flushed().blocks)
    own.receive(block->info(), [&](absl::FunctionRef<void(ByteView)> take) { block->read_all(take); });

  // Merges and retention may have gone on since the ending was written.
  const store::Manifest& end = later.manifest();
  store::Manifest joined = own.snapshot().manifest();
  std::tie(joined.clock, joined.flushed, joined.flushed_unix, joined.series_end, joined.families,
           joined.milestones) =
      std::tie(end.clock, end.flushed, end.flushed_unix, end.series_end, end.families, end.milestones);
  joined.blocks.insert(joined.blocks.end(), end.blocks.begin(), end.blocks.end());
  if (own.install(joined, own.damaged())) storage::CheckpointFiles(data_dir).save(*checkpoint);
}

}  // namespace grove
