#include "io/storage/segment_scan.h"

#include "protocol/consensus/replicated_log.h"

namespace grove::storage {
namespace {

constexpr std::uint64_t mark_spacing_bytes = std::uint64_t{32} << 10;
constexpr std::size_t first_read_bytes = 2 * mark_spacing_bytes;
constexpr std::size_t max_read_ahead_bytes = std::size_t{1} << 20;

// A file that is gone, or a bad sector, is damage. Being short of descriptors or rights is not.
bool is_damage(int error) { return error == ENOENT || error == EIO; }

// A window on a file that is read from front to back. It reads further ahead the longer it is used.
class ReadAhead {
 public:
  explicit ReadAhead(const std::filesystem::path& path)
      : file_(path, File::Mode::read), size_(file_.size()) {}

  // Empty if the file is too short.
  ByteView view(std::uint64_t offset, std::size_t bytes) {
    if (offset + bytes > size_) return {};
    if (offset + bytes > start_ + held_) {
      const std::size_t wanted = std::max(bytes + record_header_bytes, read_bytes_);
      if (wanted > capacity_) {
        buffer_ = std::make_unique_for_overwrite<std::uint8_t[]>(wanted);
        capacity_ = wanted;
      }
      start_ = offset;
      held_ = file_.read_at(offset, {buffer_.get(), wanted});
      read_bytes_ = std::min(2 * read_bytes_, max_read_ahead_bytes);
      if (held_ < bytes) return {};
    }
    return {&buffer_[offset - start_], bytes};
  }

  std::optional<Record> record_at(std::uint64_t offset) {
    const ByteView header = view(offset, record_header_bytes);
    if (header.empty()) return std::nullopt;
    const std::uint64_t bytes = claimed_record_bytes(header);
    if (bytes > record_header_bytes + max_entry_bytes) return std::nullopt;
    return parse_record(view(offset, bytes));
  }

 private:
  File file_;
  std::uint64_t size_;
  std::unique_ptr<std::uint8_t[]> buffer_;
  std::size_t capacity_ = 0;
  std::uint64_t start_ = 0;
  std::size_t held_ = 0;
  std::size_t read_bytes_ = first_read_bytes;
};

}  // namespace

std::optional<Marks> Marks::load(const std::filesystem::path& file, LogIndex first_index) {
  if (!exists(file)) return std::nullopt;
  const Bytes bytes = File(file, File::Mode::read).read_all();
  const auto content = unseal(bytes);
  if (!content) return std::nullopt;
  ByteReader reader(*content);
  if (reader.number() != first_index || reader.number() != 0) return std::nullopt;
  Marks marks(first_index);
  while (!reader.done()) marks.marks_.push_back({reader.number(), reader.number()});
  return marks;
}

void Marks::save(const std::filesystem::path& file) const {
  Bytes content;
  ByteWriter writer(content);
  for (const Mark& mark : marks_) {
    writer.number(mark.index);
    writer.number(mark.offset);
  }
  File(file, File::Mode::create_or_update).write_at(0, seal(content));
}

void Marks::offer(Mark mark) {
  if (mark.offset >= marks_.back().offset + mark_spacing_bytes) marks_.push_back(mark);
}

void Marks::cut_at(LogIndex index) {
  while (marks_.back().index > index) marks_.pop_back();
}

Mark Marks::at_or_before(LogIndex index) const {
  return *std::prev(std::ranges::upper_bound(marks_, index, {}, &Mark::index));
}

Mark scan_segment(const std::filesystem::path& path, Mark start, LogIndex end, const RecordVisitor& visit) {
  std::optional<ReadAhead> file;
  Mark at = start;
  while (at.index < end) {
    std::optional<Record> record;
    try {
      if (!file) file.emplace(path);
      record = file->record_at(at.offset);
    } catch (const UserError&) {
      if (!is_damage(errno)) throw;
    }
    if (!record || record->position.index != at.index || !visit(*record, at.offset)) break;
    at = {at.index + 1, at.offset + record_header_bytes + record->content.size()};
  }
  return at;
}

std::optional<Mark> next_sound_record(const std::filesystem::path& path, Mark damaged) {
  std::error_code is_gone;
  const std::uint64_t size = file_size(path, is_gone);
  if (is_gone) return std::nullopt;
  for (std::uint64_t start = damaged.offset + 1; start < size; start += first_read_bytes) {
    Bytes piece(first_read_bytes + record_header_bytes);
    try {
      piece.resize(File(path, File::Mode::read).read_at(start, piece));
    } catch (const UserError&) {
      if (!is_damage(errno)) throw;
    }
    for (std::size_t at = 0; at + record_header_bytes <= piece.size(); ++at) {
      const Mark mark{claimed_index(ByteView(piece).subspan(at)), start + at};
      const LogIndex most = damaged.index + (mark.offset - damaged.offset) / record_header_bytes;
      if (mark.index <= damaged.index || mark.index > most) continue;
      const auto take = [](const Record&, std::uint64_t) { return true; };
      if (scan_segment(path, mark, mark.index + 1, take).index > mark.index) return mark;
    }
  }
  return std::nullopt;
}

}  // namespace grove::storage
