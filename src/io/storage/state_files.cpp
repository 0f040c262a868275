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
  if (!reader.done()) state_->once_reached = {reader.number(), reader.number()};
  if (!reader.done()) decode(reader, state_->membership);
  require_format(state_->membership.is_valid(), "a replica's state has an impossible membership");
}

Term StateFile::term_in(const std::filesystem::path& folder) {
  return exists(folder / name) ? StateFile(folder).state().value_or(State()).term : 0;
}

void StateFile::save(const State& state) {
  Bytes content;
  ByteWriter out(content);
  encode_all(out, state.term, state.base, state.once_reached, state.membership);
  file_.save(content);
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

void FoundingFile::set(bool is_set) {
  if (is_set == is_set_) return;
  if (is_set) {
    File(path_, File::Mode::create_or_update).sync();
  } else {
    remove(path_);
  }
  sync_folder(path_.parent_path());
  is_set_ = is_set;
}

}  // namespace grove::storage
