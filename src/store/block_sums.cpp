#include "store/block_sums.h"

#include "store/block_cursor.h"
#include "store/decoded_chunk.h"
#include "store/shares.h"

namespace grove::store {
namespace {

// A sheet with more cells than this for each series saves little, unless the next page needs it.
constexpr std::size_t max_summary_cells = 4;
// While the disk has been asked for so many later series, it is asked for no more.
constexpr std::size_t series_ahead = 64;

void add_chunk(const DecodedChunk& chunk, Pieces pieces, const Share& share, std::size_t column) {
  if (chunk.size() == 0) return;
  for (const Piece& piece : ending_after(pieces, chunk.slot(0))) {
    const std::size_t first = chunk.count_before(piece.slots.first);
    if (first == chunk.size()) return;
    const std::size_t end = chunk.count_before(piece.slots.end);
    if (first == end) continue;
    if (piece.has_row_per_slot) {
      chunk.add_each(first, end, share.out, share.place(piece.row_of(chunk.slot(first)), column),
                     share.width);
    } else {
      chunk.add_total(first, end, share.out, share.place(piece.row, column));
    }
  }
}

// A disk gives many scattered pages far sooner together than one after another. Returns the members that it
// has left for later.
std::span<const Columns::Member> start_reading(BlockCursor& scout, Pieces pieces,
                                               std::span<const Columns::Member> members) {
  constexpr std::size_t most_lookups = 256;
  constexpr std::size_t most_pieces = 4;  // Of a series. With more, the system's own read-ahead does as well.
  pieces = pieces.first(std::min(pieces.size(), most_pieces));
  const std::size_t count = std::min(members.size(), most_lookups / pieces.size());
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  for (const Columns::Member member : members.first(count)) {
    for (const Piece& piece : pieces) {
      const std::optional<PagePlace> page = scout.page_of({member.series, piece.slots.first});
      if (!page) break;
      if (page->offset < first || page->offset > end) {
        scout.block().start_reading(first, end - first);
        first = page->offset;
      }
      end = page->offset + page->size;
    }
  }
  scout.block().start_reading(first, end - first);
  return members.subspan(count);
}

void read_share(const Block& block, Pieces pieces, const Share& share, Step step) {
  BlockCursor cursor(block);
  BlockCursor scout(block);
  DecodedChunk chunk;
  auto unannounced = share.members;
  for (auto left = share.members; !left.empty(); left = left.subspan(1)) {
    if (cursor.has_just_waited() && left.size() <= unannounced.size() + series_ahead)
      unannounced = start_reading(scout, pieces, left.last(std::min(left.size(), unannounced.size())));
    const auto [series, column] = left.front();
    SlotRange wanted{0, std::min(pieces.back().slots.end, block.info().slots.end)};
    for (Pieces rest = pieces; !rest.empty(); rest = ending_after(rest, wanted.first)) {
      wanted.first = std::max(wanted.first, rest.front().slots.first);
      if (wanted.empty()) break;
      step();
      if (!cursor.seek(series, wanted)) break;
      const auto starts_in_time = [&](const Piece& piece) { return piece.slots.first < cursor.slots().end; };
      cursor.read({wanted.first, std::prev(std::ranges::partition_point(rest, starts_in_time))->slots.end},
                  chunk);
      add_chunk(chunk, rest, share, column);
      wanted.first = cursor.slots().end;
    }
  }
}

}  // namespace

BlockSums::BlockSums(const Columns& columns, const Reuse& reuse, Step step)
    : columns_(columns), reuse_(reuse), step_(step) {
  if (columns.members().size() < min_cached_series) reuse_.cache = nullptr;
  if (reuse_.cache != nullptr) sheets_ = reuse_.cache->find(columns, reuse.forget_before);
}

void BlockSums::add(const Block& block, Pieces pieces, Cells& out) {
  const SlotRange held = block.info().slots;
  pieces = ending_after(pieces, held.first);
  if (pieces.empty() || pieces.front().slots.first >= held.end) return;
  if (reuse_.cache == nullptr || block.is_damaged()) return read(block, pieces, out);

  // Each has one row, and is cut to the block, so that it stays the same while a query's end moves on.
  std::vector<Piece> lacking;
  for (const Piece& piece : pieces) {
    for (SlotRange rest = intersection(piece.slots, held); !rest.empty();) {
      const Piece one{{rest.first, piece.has_row_per_slot ? rest.first + 1 : rest.end},
                      piece.row_of(rest.first)};
      if (!add_cached(block, one, out)) lacking.push_back(one);
      rest.first = one.slots.end;
    }
  }
  if (lacking.empty()) return;
  if (const std::shared_ptr<const Sheet> sheet = read_sheet(block, lacking)) {
    for (std::size_t row = 0; row < lacking.size(); ++row) add_row(*sheet, row, out, lacking[row].row);
    return;
  }
  std::vector<Piece> joined;
  for (const Piece& piece : lacking) append_piece(joined, piece);
  read(block, joined, out);
}

bool BlockSums::add_cached(const Block& block, const Piece& piece, Cells& out) const {
  for (const std::shared_ptr<const Sheet>& sheet : sheets_) {
    if (sheet->block != block.serial()) continue;
    const auto row = std::ranges::lower_bound(sheet->rows, piece.slots.first, {}, &SlotRange::first);
    if (row == sheet->rows.end() || *row != piece.slots) continue;
    sheet->used_at = reuse_.cache->clock();
    add_row(*sheet, row - sheet->rows.begin(), out, piece.row);
    return true;
  }
  return false;
}

void BlockSums::add_row(const Sheet& sheet, std::size_t row, Cells& out, std::size_t out_row) const {
  step_();
  const std::size_t width = columns_.count();
  for (std::size_t column = 0; column < width; ++column)
    out.add(out_row * width + column, sheet.cells[row * width + column]);
}

std::shared_ptr<const SumCache::Sheet> BlockSums::read_sheet(const Block& block, Pieces pieces) {
  SumCache& cache = *reuse_.cache;
  const std::size_t most_rows = cache.max_sheet_bytes() / (columns_.count() * reuse_.cell_bytes);
  std::vector<SlotRange> rows;
  for (const Piece& piece : pieces) rows.push_back(piece.slots);
  const Slot end = block.info().slots.end;
  while (rows.size() < std::min(most_rows, pieces.size() + reuse_.rows_ahead) && rows.back().end < end)
    rows.push_back({rows.back().end, std::min(end, rows.back().end + rows.back().size())});
  const bool is_summary = rows.size() * columns_.count() <= max_summary_cells * columns_.members().size();
  if (rows.size() > most_rows || (rows.size() == pieces.size() && !is_summary)) return nullptr;

  std::vector<Piece> in_sheet;
  for (std::size_t row = 0; row < rows.size(); ++row) append_piece(in_sheet, {rows[row], row});
  const Columns& shared = sheets_.empty() ? columns_ : sheets_.front()->columns;
  const std::shared_ptr<Sheet> sheet = cache.make(block.serial(), shared, std::move(rows), reuse_.cell_bytes);
  if (!sheet) return nullptr;
  sheet->cells.resize(sheet->rows.size() * columns_.count());
  read(block, in_sheet, sheet->cells);
  cache.keep(sheet);
  return sheet;
}

void BlockSums::read(const Block& block, Pieces pieces, Cells& out) {
  read_in_shares(columns_, out, reuse_.spare, step_,
                 [&](const Share& share, Step step) { read_share(block, pieces, share, step); });
}

}  // namespace grove::store
