#include "gateway/journal_files/record_file.h"

#include <fmt/format.h>

#include <cerrno>

#include "io/storage/segment_scan.h"

namespace grove::journal {
namespace {

[[noreturn]] void refuse_damaged(const std::filesystem::path& path) {
  throw UserError(
      fmt::format("{} is damaged; at its next start the gateway takes the other copy", path.string()));
}

}  // namespace

RecordFile::RecordFile(std::filesystem::path path, LogIndex first,
                       const std::function<bool(const Position&)>& takes)
    : path_(std::move(path)), file_(path_, storage::File::Mode::create_or_update), first_(first) {
  const auto visit = [&](const storage::Record& stored, std::uint64_t offset) {
    ByteReader in(stored.content);
    if (takes && !takes({decoded<Term>(in), stored.position.index})) return false;
    offsets_.push_back(offset);
    return true;
  };
  const storage::Mark end = storage::scan_segment(path_, {first, 0}, no_round, visit);
  offsets_.push_back(end.offset);
}

Record RecordFile::read(LogIndex index) const {
  if (!holds(index)) refuse_damaged(path_);
  const std::uint32_t offset = offsets_[index - first_];
  Bytes bytes(offsets_[index - first_ + 1] - offset);
  file_.read_at(offset, bytes);
  const std::optional<storage::Record> stored = storage::parse_record(bytes);
  if (!stored || stored->position.index != index) refuse_damaged(path_);
  ByteReader in(stored->content);
  return decoded<Record>(in);
}

bool RecordFile::append(const Record& record) {
  Bytes content;
  ByteWriter out(content);
  encode(out, record);
  Bytes bytes;
  storage::append_record({.position = {.index = end()}, .content = content}, bytes);
  try {
    file_.write_at(size_bytes(), bytes);
  } catch (const UserError&) {
    if (errno != ENOSPC) throw;
    file_.resize(size_bytes());
    if (space(path_).available <= bytes.size() + max_record_bytes) return false;
    // The room may be back by now. If it only seems so, no other host would be asked to take over.
    file_.write_at(size_bytes(), bytes);
  }
  offsets_.push_back(size_bytes() + bytes.size());
  return true;
}

void RecordFile::drop_from(LogIndex index) {
  if (index > end()) refuse_damaged(path_);
  offsets_.resize(index - first_ + 1);
  file_.resize(size_bytes());
  file_.sync();
}

void RecordFile::write_again() {
  file_.write_at(0, file_.read_all());
  file_.sync();
}

}  // namespace grove::journal
