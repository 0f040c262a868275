#include "io/storage/state_files.h"

#include "io/storage/format.h"

namespace grove::storage {
namespace {

Bytes bytes_of(std::initializer_list<std::uint64_t> numbers) {
  Bytes content;
  for (const std::uint64_t number : numbers) ByteWriter(content).number(number);
  return content;
}

}  // namespace

StateFile::StateFile(const std::filesystem::path& folder) : file_(folder / name) {
  if (!file_.found()) return;
  ByteReader reader(*file_.found());
  state_ = State{reader.number(), {reader.number(), reader.number()}};
}

void StateFile::save(const State& state) {
  file_.save(bytes_of({state.term, state.base.term, state.base.index}));
  state_ = state;
}

SyncedFile::SyncedFile(const std::filesystem::path& folder)
    : file_(folder / name, File::Mode::create_or_update) {}

LogPosition SyncedFile::load(const std::filesystem::path& folder) {
  if (!exists(folder / name)) return {};
  const Bytes bytes = File(folder / name, File::Mode::read).read_all();
  const auto content = unseal(bytes);
  if (!content) return {};
  ByteReader reader(*content);
  return {reader.number(), reader.number()};
}

void SyncedFile::raise(LogPosition synced) { file_.write_at(0, seal(bytes_of({synced.term, synced.index}))); }

void SyncedFile::lower(LogPosition synced) {
  raise(synced);
  file_.sync();
}

}  // namespace grove::storage
