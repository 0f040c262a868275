#include "io/storage/slot_file.h"

#include "base/assert.h"
#include "io/storage/format.h"

namespace grove::storage {
namespace {

constexpr std::size_t slot_bytes = 4096;
constexpr std::size_t slot_count = 2;

}  // namespace

SlotFile::SlotFile(const std::filesystem::path& path) : file_(path, File::Mode::create_or_update) {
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
    const ByteView rest = reader.rest();
    found_.emplace(rest.begin(), rest.end());
  }
}

void SlotFile::save(ByteView content) {
  const std::uint64_t sequence = sequence_ + 1;
  Bytes numbered;
  ByteWriter out(numbered);
  out.number(sequence);
  out.raw(content);
  const Bytes slot = seal(numbered);
  GROVE_ASSERT(slot.size() <= slot_bytes);
  file_.write_at(sequence % slot_count * slot_bytes, slot);
  file_.sync();
  sequence_ = sequence;
}

}  // namespace grove::storage
