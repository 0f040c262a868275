#include "upgrade/old_spool/rows.h"

#include "model/moments/bits.h"

namespace grove::old {
namespace {

constexpr Round block_rows = 64;

// A bit for each row of the block: a run of them, or else any mask.
std::uint64_t read_rows(ByteReader& in) {
  const std::uint64_t first = in.number(block_rows);
  if (first == block_rows) return in.number();
  return static_cast<std::uint64_t>(((Uint128{1} << in.number(block_rows - first)) - 1) << first);
}

// One sensor's readings in some rows, as their distances from the least of them.
void read_whole_strip(ByteReader& in, Round start, const Rows::Visit& visit) {
  const auto position = in.number<std::uint32_t>();
  const std::uint64_t travel = in.number(no_round);
  const Round shift = travel / 2;
  std::uint64_t rows = read_rows(in);
  require_format(rows != 0 && shift <= start + std::countr_zero(rows), "a strip has no rounds");
  const std::uint64_t least = in.number();
  const unsigned width = std::has_single_bit(rows) ? 0 : in.number<unsigned>(max_field_bits);
  BitReader fields(in.raw(whole_bytes(std::size_t{width} * std::popcount(rows))), 0);
  for (; rows != 0; rows &= rows - 1) {
    const Round row = start + std::countr_zero(rows);
    visit(row, {row - shift, position, least + fields.get(width), travel % 2 == 1});
  }
}

}  // namespace

void Rows::Piece::read_strip(ByteReader& in, Round start, const Visit& visit) const {
  read_whole_strip(in, start, [&](Round row, const Reading& reading) {
    if (row >= first_row &&
        (row == reading.round || (row < wave_rows_end && reading.round >= first_wave_round)))
      visit(row, reading);
  });
}

void Rows::Piece::for_each(Round start, const Visit& visit) const {
  for (ByteReader in(strips); !in.done();) read_strip(in, start, visit);
}

void Rows::add(Round start, ByteView strips, const Visit& visit) {
  require_format(start % block_rows == 0 && start < no_round, "a block of rows is impossible");
  blocks_[start].emplace_back(Piece{{strips.begin(), strips.end()}}).for_each(start, visit);
}

void Rows::add_to_own_row(const Reading& reading) {
  const Round offset = reading.round % block_rows;
  ByteWriter strip(blocks_[reading.round - offset].emplace_back(Piece{}).strips);
  for (const std::uint64_t field : std::initializer_list<std::uint64_t>{
           reading.position, reading.is_repeat ? 1U : 0U, offset, 1, reading.steps})
    strip.number(field);
}

void Rows::drop_before(Round row) {
  blocks_.erase(blocks_.begin(), blocks_.lower_bound(row - row % block_rows));
  if (blocks_.empty()) return;
  for (Piece& piece : blocks_.begin()->second) piece.first_row = std::max(piece.first_row, row);
}

void Rows::drop_waves_from_row(Round row) {
  for (auto& [start, pieces] : blocks_) {
    for (Piece& piece : pieces) piece.wave_rows_end = std::min(piece.wave_rows_end, row);
  }
}

void Rows::drop_waves_before_round(Round round) {
  for (auto& [start, pieces] : blocks_) {
    for (Piece& piece : pieces) piece.first_wave_round = std::max(piece.first_wave_round, round);
  }
}

void Rows::for_each_strip(const std::function<void(Round, std::span<const RowReading>)>& visit) const {
  std::vector<RowReading> strip;
  for (const auto& [start, pieces] : blocks_) {
    for (const Piece& piece : pieces) {
      for (ByteReader in(piece.strips); !in.done(); strip.clear()) {
        piece.read_strip(in, start,
                         [&](Round row, const Reading& reading) { strip.push_back({row, reading}); });
        if (!strip.empty()) visit(start, strip);
      }
    }
  }
}

void Rows::for_each(const Visit& visit) const {
  for (const auto& [start, pieces] : blocks_) {
    for (const Piece& piece : pieces) piece.for_each(start, visit);
  }
}

void Rows::for_each(RoundRange rows, const Visit& visit) const {
  if (rows.empty()) return;
  const auto visit_inside = [&](Round row, const Reading& reading) {
    if (row >= rows.first && row < rows.end) visit(row, reading);
  };
  for (auto block = blocks_.begin(); block != blocks_.end() && block->first < rows.end; ++block) {
    for (const Piece& piece : block->second) piece.for_each(block->first, visit_inside);
  }
}

}  // namespace grove::old
