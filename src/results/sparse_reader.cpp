#include "results/sparse_reader.h"

#include "protocol/collector/previews.h"
#include "results/cell_reader.h"
#include "results/repeat_sums.h"

namespace grove {

SparseReader::SparseReader(const View& view, RoundRange rounds) : view_(view) {
  for (const store::Block* block : view.snapshot->blocks_in(0, rounds)) cursors_.emplace_back(*block);
  if (!view.previews) return;
  const auto is_meter = [&](SeriesId series) {
    return view.campus().metrics[view.campus().series[series].metric].kind != MetricKind::plain;
  };
  const auto add = [&](bool is_withdrawn, SeriesId series, std::span<const Repeat> repeats) {
    for_each_stretch(repeats, view.campus().metric_of(repeats.front().sensor),
                     [&](RoundRange stretch, const store::Cell& cell) {
                       // Sums wrap around, so adding the opposite takes them out.
                       const store::Sums opposite{.sum = -cell.sums.sum, .count = -cell.sums.count};
                       previewed_[series].emplace_back(stretch, is_withdrawn ? opposite : cell.sums);
                     });
  };
  view.previews->for_each(rounds, is_meter, std::bind_front(add, false));
  view.previews->withdrawn().for_each(rounds, is_meter, std::bind_front(add, true));
}

void SparseReader::add(SeriesId series, RoundRange rounds, std::vector<Cell>& out) {
  const auto add_cell = [&](Round round, const store::Sums& sums) {
    out.push_back({round, series, sums.count, sums.sum});
  };
  for (store::BlockCursor& cursor : cursors_) {
    for (RoundRange rest = intersection(rounds, cursor.block().info().slots); cursor.seek(series, rest);
         rest = intersection(rest, {cursor.slots().end, no_round})) {
      cursor.read(rest, chunk_);
      for (std::size_t i = 0; i < chunk_.size(); ++i) add_cell(chunk_.slots[i], chunk_.cells.sums[i]);
    }
  }
  for (const store::Tail& tail : view_.snapshot->tails())
    tail.for_each(series, rounds, [&](Round round, const store::Cell& cell) { add_cell(round, cell.sums); });
  if (const auto found = previewed_.find(series); found != previewed_.end()) {
    for (const auto& [stretch, sums] : found->second) {
      for (RoundRange rest = intersection(stretch, rounds); !rest.empty(); ++rest.first)
        add_cell(rest.first, sums);
    }
  }
}

void SparseReader::read(std::span<const SeriesId> series, RoundRange rounds, std::vector<Cell>& out) {
  view_.step();
  out.clear();
  for (const SeriesId id : series) add(id, rounds, out);
  const auto key_of = [](const Cell& cell) { return std::pair(cell.round, cell.series); };
  if (!std::ranges::is_sorted(out, {}, key_of)) std::ranges::sort(out, {}, key_of);
  std::size_t kept = 0;
  for (const Cell& cell : out) {
    if (kept != 0 && key_of(out[kept - 1]) == key_of(cell)) {
      out[kept - 1].count += cell.count;
      out[kept - 1].sum += cell.sum;
    } else {
      out[kept++] = cell;
    }
  }
  out.resize(kept);
  std::erase_if(out, [](const Cell& cell) { return cell.count == 0; });
}

RoundRange first_busy_rounds(const View& view, RoundRange rounds, std::size_t most) {
  if (rounds.size() <= most) return rounds;
  const RoundSet busy = occupied(view, rounds, most);
  return {rounds.first, busy.size() < most ? rounds.end : busy.end()};
}

View whole_view(const View& view) {
  View whole = view;
  whole.visible = nullptr;
  whole.hidden = nullptr;
  whole.first_round = 0;
  return whole;
}

}  // namespace grove
