#include "io/storage/checkpoint_files.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "io/storage/format.h"

namespace grove::storage {

CheckpointFiles::CheckpointFiles(const std::filesystem::path& data_dir)
    : files_{data_dir / "checkpoints", ".checkpoint"} {
  create_directories(files_.folder);
}

void CheckpointFiles::save(const Checkpoint& checkpoint) const {
  Bytes content;
  ByteWriter writer(content);
  writer.number(checkpoint.position.term);
  writer.number(checkpoint.position.index);
  writer.raw(checkpoint.state);
  const std::filesystem::path unfinished = files_.folder / "unfinished";
  File file(unfinished, File::Mode::create_or_update);
  file.resize(0);
  file.write_at(0, seal(content));
  file.sync();
  rename(unfinished, files_.path(checkpoint.position.index));
  sync_folder(files_.folder);
}

std::optional<Checkpoint> CheckpointFiles::load(LogIndex index) const try {
  const Bytes bytes = File(files_.path(index), File::Mode::read).read_all();
  const auto content = unseal(bytes);
  if (!content) throw UserError("its checksum is wrong");
  ByteReader reader(*content);
  const LogPosition position{reader.number(), reader.number()};
  if (position.index != index) throw UserError("it is of another entry");
  const ByteView state = reader.rest();
  return Checkpoint{position, Bytes(state.begin(), state.end())};
} catch (const UserError& error) {
  // Retention asks twice a second.
  if (last_unusable_.exchange(index) != index)
    spdlog::warn("passed over the checkpoint at entry {}: {}", index, error.what());
  return std::nullopt;
}

std::optional<Checkpoint> CheckpointFiles::newest(LogIndex first, LogIndex last) const {
  const std::vector<LogIndex> indexes = files_.list();
  for (const LogIndex index : indexes | std::views::reverse) {
    if (index < first || index > last) continue;
    if (auto checkpoint = load(index)) return checkpoint;
  }
  return std::nullopt;
}

std::optional<Checkpoint> CheckpointFiles::oldest(LogIndex first) const {
  for (const LogIndex index : files_.list()) {
    if (index < first) continue;
    if (auto checkpoint = load(index)) return checkpoint;
  }
  return std::nullopt;
}

LogIndex CheckpointFiles::newest_index() const {
  const std::vector<LogIndex> indexes = files_.list();
  return indexes.empty() ? 0 : indexes.back();
}

void CheckpointFiles::keep_only(LogIndex first, LogIndex last) const {
  for (const LogIndex index : files_.list()) {
    if (index < first || index > last) remove(files_.path(index));
  }
  sync_folder(files_.folder);
}

}  // namespace grove::storage
