#include "gateway/journal_files/set_aside.h"

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "gateway/journal_files/record_file.h"
#include "io/storage/segment_scan.h"

namespace grove::journal {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view prefix = "damaged-";
constexpr std::size_t index_offset = 8;  // In a record's header.

unsigned last_number(const fs::path& folder) {
  unsigned last = 0;
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.filename();
    unsigned number = 0;
    if (name.starts_with(prefix))
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    last = std::max(last, number);
  }
  return last;
}

fs::path numbered(const fs::path& folder, unsigned number) {
  return folder / (std::string(prefix) + std::to_string(number));
}

// Damage may hide where the record with this index starts, but its header has the index.
std::vector<Record> sound_records_from(LogIndex index, const fs::path& file) {
  const Bytes bytes = storage::File(file, storage::File::Mode::read).read_all();
  std::array<std::uint8_t, sizeof index> field{};
  boost::endian::store_little_u64(field.data(), index);
  std::vector<Record> records;
  const auto take = [&](const storage::Record& stored, std::uint64_t /*offset*/) {
    ByteReader in(stored.content);
    records.push_back(decoded<Record>(in));
    return true;
  };
  for (std::size_t offset = 0; records.empty() && offset + storage::record_header_bytes <= bytes.size();
       ++offset) {
    if (std::ranges::equal(field, ByteView(bytes).subspan(offset + index_offset, field.size())))
      storage::scan_segment(file, {index, offset}, no_round, take);
  }
  return records;
}

}  // namespace

fs::path make_aside_folder(const fs::path& folder) {
  fs::path aside = numbered(folder, last_number(folder) + 1);
  create_directory(aside);
  return aside;
}

fs::path last_aside_folder(const fs::path& folder) {
  const unsigned last = last_number(folder);
  return last == 0 ? fs::path() : numbered(folder, last);
}

std::vector<Record> records_after(const Position& position, const fs::path& aside) {
  const storage::NumberedFiles files{aside, ".records"};
  const auto firsts = files.list();
  const auto later = std::ranges::upper_bound(firsts, position.index);
  if (later == firsts.begin()) return {};
  std::vector<Record> records = sound_records_from(position.index, files.path(*std::prev(later)));
  if (records.empty() || records.front().term != position.term) return {};
  records.erase(records.begin());
  const bool ends_file = later != firsts.end() && *later == position.index + 1;
  return ends_file ? sound_records_from(*later, files.path(*later)) : records;
}

// A later folder has only what the copy had kept, so it has the earlier records.
void for_each_record_after(Position position, const fs::path& folder, const JournalDisk::Visitor& visit) {
  const auto take = [&](const storage::Record& stored, std::uint64_t /*offset*/) {
    ByteReader in(stored.content);
    const auto record = decoded<Record>(in);
    if (record.term < position.term || stored.position.index <= position.index) return true;
    position = {record.term, stored.position.index};
    visit(position.index, record);
    return true;
  };
  for (unsigned number = last_number(folder); number > 0; --number) {
    const storage::NumberedFiles files{numbered(folder, number), ".records"};
    if (!exists(files.folder)) continue;
    for (const LogIndex first : files.list()) {
      const fs::path path = files.path(first);
      for (std::optional mark = storage::Mark{first, 0}; mark;)
        mark = storage::next_sound_record(path, storage::scan_segment(path, *mark, no_round, take));
    }
  }
}

std::vector<LogIndex> files_past_damage(const fs::path& aside) {
  const storage::NumberedFiles files{aside, ".records"};
  std::vector<LogIndex> firsts;
  LogIndex next = 0;
  for (const LogIndex first : files.list()) {
    if (first != next) firsts.clear();
    firsts.push_back(first);
    next = RecordFile(files.path(first), first).end();
  }
  return firsts;
}

}  // namespace grove::journal
