#include <numeric>

#include "store/tail_layout.h"

namespace grove::store {
namespace {

// A run is usually followed by one of the next series, and most readers go through the series in order. The
// processor cannot guess that, since they jump from one partial to another in between.
void prefetch_next_series(const std::uint8_t* run, const std::uint8_t* label) {
  constexpr std::size_t line_bytes = 64;
  constexpr std::size_t distance = 4 * line_bytes;
  const std::size_t bytes = std::min<std::size_t>(label - run + packing_slack, distance);
  for (std::size_t done = 0; done < bytes; done += line_bytes) __builtin_prefetch(label + distance + done);
}

void drop_empty_cells(Run& run) {
  Run kept;
  for (std::size_t first = 0, end = 0; first < run.size(); first = end + 1) {
    for (end = first; end < run.size() && run.cells.sums[end].count != 0;) ++end;
    if (end - first == run.size()) return;
    kept.append(run, first, end);
  }
  std::swap(run, kept);
}

}  // namespace

Tail::Link Tail::newest(SeriesId series) const {
  const Family& family = families_[family_of(series)];
  if (number_of(series) >= family.end) return 0;
  Link link = (*family.newest)[number_of(series)].load(std::memory_order_acquire);
  while (Label::offset_of(link) >= size_) link = Label::at(*memory_, link).previous;
  return link;
}

std::vector<SeriesId> Tail::series() const {
  std::vector<SeriesId> found;
  for (std::size_t family = 0; family < family_of(all_series); ++family) {
    for (SeriesId number = 0; number < series_end(family); ++number) {
      if (newest(in_family(family, number)) != 0) found.push_back(in_family(family, number));
    }
  }
  if (newest(all_series) != 0) found.push_back(all_series);
  return found;
}

// As for_each_run(), but `visit` may narrow `rounds`.
template <class Visit>
void Tail::walk(SeriesId series, const RoundRange& rounds, Visit visit) const {
  if (intersection(rounds, rounds_).empty()) return;
  for (Link link = newest(series); link != 0 && !rounds.empty();) {
    const Label& label = Label::at(*memory_, link);
    const PackedRun run = label.run();
    prefetch_next_series(run.bytes, label.place());
    if (label.latest_end(rounds_.end) <= rounds.first) return;
    const RoundRange wanted = intersection(run.rounds, rounds);
    const bool is_done = wanted.empty() || ((!run.is_subtotal || wanted == run.rounds) && visit(run, wanted));
    link = is_done && run.is_subtotal ? label.subtotal().before : label.previous;
  }
}

void Tail::for_each_run(SeriesId series, RoundRange rounds, VisitRun visit) const {
  walk(series, rounds, visit);
}

void Tail::for_each(SeriesId series, RoundRange rounds,
                    absl::FunctionRef<void(Round, const Cell&)> visit) const {
  Cells cells;
  walk(series, rounds, [&](const PackedRun& run, RoundRange found) {
    if (run.is_subtotal) return false;
    cells.clear();
    cells.resize(found.size());
    run.add_to(cells, found, 0, 1);
    for (std::size_t i = 0; i < cells.size(); ++i) {
      if (cells.sums[i].count != 0) visit(found.first + i, cells[i]);
    }
    return true;
  });
}

std::optional<Round> Tail::first_round(SeriesId series, RoundRange rounds) const {
  std::optional<Round> first;
  walk(series, rounds, [&](const PackedRun& run, RoundRange found) {
    while (!run.is_subtotal && !found.empty() && !run.has_reading(found.first)) ++found.first;
    if (!found.empty()) first = rounds.end = found.first;
    return true;
  });
  return first;
}

std::optional<Round> Tail::last_round(SeriesId series, RoundRange rounds) const {
  std::optional<Round> last;
  walk(series, rounds, [&](const PackedRun& run, RoundRange found) {
    while (!run.is_subtotal && !found.empty() && !run.has_reading(found.end - 1)) --found.end;
    if (!found.empty()) rounds.first = last.emplace(found.end - 1) + 1;
    return true;
  });
  return last;
}

void Tail::read(SeriesId series, Run& out) const {
  std::vector<const Label*> labels;
  labels.reserve(64);
  RoundRange all_rounds;
  std::size_t cell_count = 0;
  for (Link link = newest(series); link != 0;) {
    const Label& label = Label::at(*memory_, link);
    prefetch_next_series(label.run().bytes, label.place());
    link = label.previous;
    if (label.is_subtotal()) continue;
    labels.push_back(&label);
    all_rounds = hull(all_rounds, {label.first(), label.end});
    cell_count += label.round_count;
  }

  // Every round of a stretch gets a cell, so a run's cells lie side by side however the runs overlap.
  out.clear();
  const auto add_stretch = [&](RoundRange rounds, std::span<const Label* const> runs) {
    const std::size_t start = out.size();
    out.slots.resize(start + rounds.size());
    std::iota(out.slots.begin() + start, out.slots.end(), rounds.first);
    out.cells.resize(out.size());
    for (const Label* label : runs) {
      const PackedRun run = label->run();
      run.add_to(out.cells, run.rounds, start + (run.rounds.first - rounds.first), 1);
    }
  };
  std::ranges::reverse(labels);
  if (all_rounds.size() <= cell_count) {
    // Late readings make many short runs in no order, and one stretch for all of them saves sorting those.
    add_stretch(all_rounds, labels);
  } else {
    const auto first_of = [](const Label* label) { return label->first(); };
    if (!std::ranges::is_sorted(labels, {}, first_of)) std::ranges::sort(labels, {}, first_of);
    for (auto next = labels.begin(); next != labels.end();) {
      const auto first = next;
      RoundRange joined{(*first)->first(), (*first)->end};
      for (; next != labels.end() && (*next)->first() <= joined.end; ++next)
        joined.end = std::max(joined.end, Round{(*next)->end});
      add_stretch(joined, {first, next});
    }
  }
  drop_empty_cells(out);
}

}  // namespace grove::store
