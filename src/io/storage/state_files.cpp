#include "io/storage/state_files.h"

#include "io/storage/format.h"

namespace grove::storage {
namespace {

constexpr std::size_t slot_bytes = 4096;
constexpr std::size_t slot_count = 2;

Bytes seal_numbers(std::initializer_list<std::uint64_t> numbers) {
  Bytes content;
  for (const std::uint64_t number : numbers) ByteWriter(content).number(number);
  return seal(content);
}

}  // namespace

StateFile::StateFile(const std::filesystem::path& folder)
    : file_(folder / name, File::Mode::create_or_update) {
  Bytes slots = file_.read_all();
  if (slots.size() < slot_count * slot_bytes) {
    slots.resize(slot_count * slot_bytes);
    file_.write_at(0, slots);
  }
  for (std::size_t slot = 0; slot < slot_count; ++slot) {
    const auto content = unseal(ByteView(slots).subspan(slot * slot_bytes, slot_bytes));
    if (!content) continue;
    ByteReader reader(*content);
    const std::uint64_t sequence = reader.number();
    if (sequence < sequence_) continue;
    sequence_ = sequence;
    state_ = State{reader.number(), {reader.number(), reader.number()}};
  }
}

void StateFile::save(const State& state) {
  const std::uint64_t sequence = sequence_ + 1;
  file_.write_at(sequence % slot_count * slot_bytes,
                 seal_numbers({sequence, state.term, state.base.term, state.base.index}));
  file_.sync();
  sequence_ = sequence;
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

void SyncedFile::raise(LogPosition synced) { file_.write_at(0, seal_numbers({synced.term, synced.index})); }

void SyncedFile::lower(LogPosition synced) {
  raise(synced);
  file_.sync();
}

}  // namespace grove::storage
