#include "protocol/rows/presence.h"

#include "model/moments/bits.h"

namespace grove {
namespace {

// Calls visit(first cell, its bit and up to 55 more).
template <class Visit>
void for_each_word(const std::uint8_t* bitmap, std::size_t cells, bool inverted, Visit visit) {
  BitReader in({bitmap, whole_bytes(cells)});
  for (std::size_t first = 0; first < cells; first += max_field_bits) {
    const auto bits = static_cast<unsigned>(std::min<std::size_t>(max_field_bits, cells - first));
    visit(first, in.get(bits) ^ (inverted ? (std::uint64_t{1} << bits) - 1 : 0));
  }
}

}  // namespace

PresenceForm encode_presence(Bytes& out, const std::uint8_t* bitmap, std::size_t cells, std::size_t present) {
  if (present == cells) return PresenceForm::all;
  const std::size_t start = out.size();
  const bool lists_skips = cells - present < present;
  const std::size_t listed = std::min(present, cells - present);
  ByteWriter writer(out);
  if (listed < whole_bytes(cells)) {
    writer.number(listed);
    std::size_t next = 0;
    for_each_word(bitmap, cells, lists_skips, [&](std::size_t first, std::uint64_t word) {
      for (; word != 0; word &= word - 1) {
        const std::size_t cell = first + std::countr_zero(word);
        writer.number(cell - next);
        next = cell + 1;
      }
    });
    if (out.size() - start < whole_bytes(cells))
      return lists_skips ? PresenceForm::skips : PresenceForm::reports;
    out.resize(start);
  }
  writer.raw({bitmap, whole_bytes(cells)});
  return PresenceForm::bitmap;
}

std::size_t decode_presence(ByteReader& in, PresenceForm form, std::size_t cells, std::uint8_t* bitmap) {
  const std::size_t size = whole_bytes(cells);
  const auto last_byte_full = static_cast<std::uint8_t>(0xff >> (size * 8 - cells));
  if (form == PresenceForm::bitmap) {
    std::ranges::copy(in.raw(size), bitmap);
    require_format(bitmap[size - 1] <= last_byte_full, "a bitmap is longer than its block");
    std::size_t present = 0;
    for_each_word(bitmap, cells, false,
                  [&](std::size_t, std::uint64_t word) { present += std::popcount(word); });
    return present;
  }
  std::fill_n(bitmap, size, form == PresenceForm::reports ? 0 : 0xff);
  bitmap[size - 1] &= last_byte_full;
  const std::size_t listed = form == PresenceForm::all ? 0 : in.count();
  for (std::size_t left = listed, cell = 0; left > 0; --left, ++cell) {
    cell += in.number(cells);
    require_format(cell < cells, "a list names a cell outside its block");
    bitmap[cell / 8] ^= 1U << cell % 8;
  }
  return form == PresenceForm::reports ? listed : cells - listed;
}

}  // namespace grove
