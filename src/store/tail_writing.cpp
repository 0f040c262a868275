#include "base/assert.h"
#include "model/moments/partial.h"
#include "store/tail_layout.h"

namespace grove::store {
namespace {

constexpr std::uint32_t min_subtotal_cells = 16;
constexpr std::uint32_t max_subtotal_cells = 256;
// So many empty rounds in a row take more room than the label of another run.
constexpr Round min_gap_between_runs = 4;

static_assert(Partial::padding_bytes >= packing_slack);

// It goes up to `packing_slack` bytes too far, which is much quicker for short runs than an exact copy.
void copy_roughly(const std::uint8_t* from, std::size_t bytes, std::uint8_t* to) {
  for (std::size_t done = 0; done < bytes; done += packing_slack)
    std::memcpy(to + done, from + done, packing_slack);
}

// Runs are read and written in order, but the processor's own fetching ahead stops at each page and
// is late for so short a loop.
template <bool Writes>
void fetch_ahead(const std::uint8_t* place, std::size_t bytes) {
  constexpr std::size_t lead_bytes = 2048;
  constexpr std::size_t line_bytes = 64;
  for (std::size_t done = 0; done < bytes; done += line_bytes)
    __builtin_prefetch(place + lead_bytes + done, Writes ? 1 : 0);
}

// A faulty sender's record may have bits above its fields. They are no part of it, and a tail reads whole
// bytes.
Bytes without_excess_bits(const std::uint8_t* records, std::size_t count, RecordShape shape) {
  Bytes clean(count * shape.bytes + Partial::padding_bytes);
  for (std::size_t start = 0; start < count * shape.bytes; start += shape.bytes)
    store_record(&clean[start], shape, load_record<Uint128>(records + start, shape));
  return clean;
}

}  // namespace

// For each series, by number: the runs since its last subtotal.
struct Tail::OpenSubtotals {
  struct Span {
    RoundRange rounds;
    Round latest_end = 0;  // Of all runs of the series. The last label has it too, but is seldom in a cache.
    Link before = 0;
    std::uint32_t cell_count = 0;
  };

  std::vector<Span> spans;
  Cells cells;
  std::vector<std::uint64_t> earlier_cell_counts;  // Of the runs before those.
};

// What a partial holds of one series, from the round `first` on.
struct Tail::SeriesPart {
  SeriesId series;
  Round first;
  const RecordShape* shape;
  Packing packing;  // It has no widths for extremes and bands, which each run chooses.
  const std::uint8_t* sums;
  const Extremes* extremes;  // Null if the series has none.
  const std::uint32_t* bands;
};

// Copies keep the links that they have.
void Tail::make_room_for(SeriesId series) {
  if (!memory_) memory_ = std::make_shared<TailMemory>(pool_);
  Family& family = families_[family_of(series)];
  const std::size_t number = number_of(series);
  if (const std::size_t size = family.newest ? family.newest->size() : 0; number >= size) {
    auto larger = std::make_shared<std::vector<std::atomic<Link>>>(2 * number + 1);
    for (std::size_t i = 0; i < size; ++i) (*larger)[i].store((*family.newest)[i], std::memory_order_relaxed);
    family.newest = std::move(larger);
  }
  if (family_of(series) != 0 && series != all_series) return;
  if (!family.open) family.open = std::make_shared<OpenSubtotals>();
  if (number < family.open->spans.size()) return;
  family.open->spans.resize(number + 1);
  family.open->cells.resize(number + 1);
  family.open->earlier_cell_counts.resize(number + 1);
}

// Also moves slot_ there. No run crosses the end of a slot, so that subtotals need not.
Round Tail::end_of_run_from(Round round) {
  if (round < slot_.first || round >= slot_.end) {
    const Levels levels(clock_);
    if (levels.count() == 1) {
      slot_.first = round / min_subtotal_cells * min_subtotal_cells;
      slot_.end = slot_.first + min_subtotal_cells;
    } else {
      const Slot slot = levels.slot_of(1, round);
      slot_ = levels.rounds_of(1, {slot, slot + 1});
    }
  }
  return std::min(slot_.end, round + max_run_rounds);
}

// fill(place, the place of the label) writes all that comes before the label.
template <class Fill>
void Tail::put(SeriesId series, RoundRange rounds, Packing packing, bool is_subtotal, Fill fill) {
  Family& family = families_[family_of(series)];
  std::atomic<Link>& newest = (*family.newest)[number_of(series)];
  const Link previous = newest.load(std::memory_order_relaxed);
  Round earlier_end = 0;
  if (family.open) {
    earlier_end = family.open->spans[number_of(series)].latest_end;
  } else if (previous != 0) {
    earlier_end = Label::at(*memory_, previous).latest_end(rounds_.end);
  }
  const Round lead = std::max(earlier_end, rounds.end) - rounds.end;
  const auto round_count = static_cast<std::uint16_t>(is_subtotal ? 0 : rounds.size());
  const std::size_t bytes = Label::bytes_before(packing, round_count);
  const std::size_t start = memory_->room_from(size_, bytes + sizeof(Label));
  std::uint8_t* const place = memory_->at(start);
  fetch_ahead</*Writes=*/true>(place, bytes + sizeof(Label));
  fill(place, place + bytes);
  new (place + bytes) Label{rounds.end, previous, packing, round_count,
                            static_cast<std::uint16_t>(std::min<Round>(lead, Label::unknown_lead))};
  newest.store(static_cast<Link>((start + bytes) / TailMemory::alignment), std::memory_order_release);
  size_ = start + bytes + sizeof(Label);
  if (is_subtotal) return;
  cell_count_ += rounds.size();
  family.end = std::max(family.end, number_of(series) + 1);
  rounds_ = hull(rounds_, rounds);
}

void Tail::put_subtotal(SeriesId series) {
  OpenSubtotals& open = *families_[family_of(series)].open;
  const SeriesId number = number_of(series);
  OpenSubtotals::Span& span = open.spans[number];
  Cell cell = open.cells[number];
  // The array has room for the most bands of any series. A reading is in a band if its series has any.
  if (std::ranges::none_of(cell.bands, std::identity())) cell.bands = {};
  const Packing packing = Packing::of(cell);
  put(series, span.rounds, packing, /*is_subtotal=*/true, [&](std::uint8_t* place, std::uint8_t* label) {
    put_repeated(place, cell, 1, packing);
    new (label - sizeof(Label::Subtotal)) Label::Subtotal{span.rounds.first, span.before};
  });
  most_cells_of_a_series_ =
      std::max(most_cells_of_a_series_, open.earlier_cell_counts[number] += span.cell_count);
  span = {.latest_end = span.latest_end, .before = newest(series)};
  open.cells.sums[number] = {};
  if (!cell.extremes.empty()) open.cells.extremes[number] = {};
  std::ranges::fill(std::span(open.cells.bands).subspan(number * open.cells.band_count, cell.bands.size()),
                    0);
}

// Counts a run that is about to be put, and that lies in slot_, towards the series' open subtotal. The caller
// adds its cells to that.
inline Cells& Tail::subtotals_with(SeriesId series, RoundRange rounds) {
  OpenSubtotals& open = *families_[family_of(series)].open;
  OpenSubtotals::Span& span = open.spans[number_of(series)];
  if (span.cell_count >= (slot_.first >= span.rounds.end ? min_subtotal_cells : max_subtotal_cells))
    put_subtotal(series);
  span.rounds = hull(span.rounds, rounds);
  span.latest_end = std::max(span.latest_end, rounds.end);
  span.cell_count += rounds.size();
  return open.cells;
}

void Tail::add(SeriesId series, RoundRange rounds, const Cell& cell) {
  GROVE_ASSERT(rounds.end <= no_round && cell.sums.count != 0 && cell.bands.size() <= max_bands);
  make_room_for(series);
  const bool has_subtotals = families_[family_of(series)].open != nullptr;
  const Packing packing = Packing::of(cell);
  for (RoundRange run; !rounds.empty(); rounds.first = run.end) {
    run = {rounds.first, std::min(rounds.end, has_subtotals ? end_of_run_from(rounds.first)
                                                            : rounds.first + max_run_rounds)};
    if (has_subtotals) {
      Cells& subtotals = subtotals_with(series, run);
      for (Round round = run.first; round < run.end; ++round) subtotals.add(number_of(series), cell);
    }
    put(series, run, packing, /*is_subtotal=*/false,
        [&](std::uint8_t* place, std::uint8_t*) { put_repeated(place, cell, run.size(), packing); });
  }
}

// Returns the sums of the open subtotal, to which the caller adds the run's. As a call of its own it would
// read its arguments back as a vector, and so wait for all earlier stores to the tail.
[[gnu::always_inline]] inline Sums& Tail::add_run(const SeriesPart& part, RoundRange rounds) {
  const std::size_t first = rounds.first - part.first;
  const std::size_t band_count = part.packing.band_count;
  const auto extremes = part.extremes == nullptr ? std::span<const Extremes>()
                                                 : std::span(part.extremes + first, rounds.size());
  const std::span bands(part.bands + first * band_count, rounds.size() * band_count);
  Packing packing = part.packing;
  Cells& subtotals = subtotals_with(part.series, rounds);

  if (!extremes.empty()) {
    if (subtotals.extremes.empty()) subtotals.extremes.resize(subtotals.size());
    Extremes all = subtotals.extremes[part.series];
    std::uint64_t used_bits = 0;
    for (const Extremes& one : extremes) {
      if (one.empty()) continue;
      all.merge(one);
      used_bits |= one.min | one.max;
    }
    subtotals.extremes[part.series] = all;
    packing.extreme_bytes = bytes_to_hold(used_bits);
  }
  if (!bands.empty()) {
    subtotals.make_room_for_bands(band_count);
    std::uint64_t* const all = &subtotals.bands[part.series * subtotals.band_count];
    std::uint32_t used_bits = 0;
    for (std::size_t start = 0; start < bands.size(); start += band_count) {
      for (std::size_t band = 0; band < band_count; ++band) {
        all[band] += bands[start + band];
        used_bits |= bands[start + band];
      }
    }
    packing.band_bytes = bytes_to_hold(used_bits);
  }

  put(part.series, rounds, packing, /*is_subtotal=*/false, [&](std::uint8_t* place, std::uint8_t*) {
    const std::size_t bytes = packing.bytes_of_sums();
    copy_roughly(part.sums + first * bytes, rounds.size() * bytes, place);
    place += rounds.size() * bytes;
    for (const Extremes& one : extremes) put_extremes(place, one, packing);
    for (const std::uint32_t count : bands) put_number(place, count, packing.band_bytes);
  });
  return subtotals.sums[part.series];
}

void Tail::add(const Partial& partial, std::span<std::uint64_t> counts) {
  const Cover& cover = *partial.cover;
  if (cover.series.empty()) return;
  GROVE_ASSERT(partial.rounds.end <= no_round && family_of(cover.series.back().series) == 0);
  make_room_for(cover.series.back().series);
  const std::size_t round_count = partial.round_count();
  for (RoundRange rounds{0, partial.rounds.first}; rounds.end < partial.rounds.end;) {
    rounds = {rounds.end, std::min(partial.rounds.end, end_of_run_from(rounds.end))};
    const Extremes* extremes = partial.extremes.data();
    const std::uint32_t* bands = partial.band_counts.data();
    for (std::size_t index = 0; index < cover.series.size(); ++index) {
      const CoverSeries& series = cover.series[index];
      const RecordShape& shape = cover.shapes[index];
      Packing packing;
      packing.count_bytes = shape.sum_at;
      packing.sum_bytes = shape.squares_at - shape.sum_at;
      packing.squares_bytes = shape.bytes - shape.squares_at;
      packing.band_count = series.band_count;
      add_part({series.series, partial.rounds.first, &shape, packing,
                &partial.records[partial.start_of(shape)], series.has_extremes ? extremes : nullptr, bands},
               rounds, counts.data());
      if (series.has_extremes) extremes += round_count;
      bands += round_count * series.band_count;
    }
  }
}

void Tail::add_part(const SeriesPart& part, RoundRange rounds, std::uint64_t* counts) {
  const std::size_t bytes = part.packing.bytes_of_sums();
  const std::size_t first = rounds.first - part.first;
  const std::size_t end = rounds.end - part.first;
  const std::uint8_t* const records = part.sums;
  fetch_ahead</*Writes=*/false>(records + first * bytes, rounds.size() * bytes);
  with_sums_loader(part.packing, [&](auto load) {
    using Loaded = decltype(load(records));
    Loaded total;
    Loaded used_bits;
    bool is_full = true;
    for (std::size_t next = first; next < end; ++next) {
      const Loaded sums = load(records + next * bytes);
      total += sums;
      counts[next] += sums.count;
      is_full &= sums.count != 0;
      used_bits.sum |= sums.sum;
      used_bits.sum_squares |= sums.sum_squares;
    }
    if (bits_to_hold(used_bits.sum) > part.shape->sum_bits ||
        bits_to_hold(used_bits.sum_squares) > part.shape->square_bits) [[unlikely]] {
      const Bytes clean = without_excess_bits(records, end, *part.shape);
      SeriesPart clean_part = part;
      clean_part.sums = clean.data();
      std::vector<std::uint64_t> counted_already(end);
      return add_part(clean_part, rounds, counted_already.data());
    }
    if (is_full) [[likely]]
      return void(add_run(part, rounds) += total);

    // A run starts and ends with a reading. Sums of no reading count for nothing, so it must not hold any.
    for (std::size_t start = first, last = 0; start < end && total.count != 0; start = last + 1) {
      last = start;
      Loaded of_run = load(records + start * bytes);
      if (of_run.count == 0) continue;
      for (std::size_t next = start + 1; next < end && next <= last + min_gap_between_runs; ++next) {
        const Loaded sums = load(records + next * bytes);
        if (sums.count == 0 && sums != Loaded{}) break;
        if (sums.count != 0) last = next;
        of_run += sums;
      }
      add_run(part, {part.first + start, part.first + last + 1}) += of_run;
    }
  });
}

}  // namespace grove::store
