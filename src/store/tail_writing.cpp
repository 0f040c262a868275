#include "base/assert.h"
#include "base/crew.h"
#include "model/moments/partial.h"
#include "store/tail_layout.h"

namespace grove::store {
namespace {

constexpr std::uint32_t min_subtotal_cells = 16;
constexpr std::uint32_t max_subtotal_cells = 256;
// So many empty rounds in a row take more room than the label of another run.
constexpr Round min_gap_between_runs = 4;

// Threads share a partial by stripes of so many series. Each stripe leaves part of its last region empty, so
// short ones do not pay.
constexpr std::size_t stripe_series = 1024;
constexpr std::size_t least_stripes = 4;
constexpr Round least_rounds_of_stripes = 6;
constexpr std::size_t fetching_lead_bytes = 1024;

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
  constexpr std::size_t line_bytes = 64;
  for (std::size_t done = 0; done < bytes; done += line_bytes)
    __builtin_prefetch(place + fetching_lead_bytes + done, Writes ? 1 : 0);
}

// A faulty sender's record may have bits above its fields. They are no part of it, and a tail reads whole
// bytes.
Bytes without_excess_bits(const std::uint8_t* records, std::size_t count, RecordShape shape) {
  Bytes clean(count * shape.bytes + Partial::padding_bytes);
  for (std::size_t start = 0; start < count * shape.bytes; start += shape.bytes)
    store_record(&clean[start], shape, load_record<Uint128>(records + start, shape));
  return clean;
}

// What a partial holds of one series, from the round `first` on.
struct SeriesPart {
  SeriesId series;
  Round first;
  const RecordShape* shape;
  Packing packing;  // It has no widths for extremes and bands, which each run chooses.
  const std::uint8_t* sums;
  const Extremes* extremes;  // Null if the series has none.
  const std::uint32_t* bands;
};

// Neighbouring series of a partial, and where the first one's extremes and bands would begin.
struct SeriesRange {
  std::size_t first = 0;  // Into the cover's series.
  std::size_t end = 0;
  const Extremes* extremes = nullptr;
  const std::uint32_t* bands = nullptr;
};

// A region ends with room for half a run, and a stripe with half a region. Together they are least if a
// region has as many runs as a stripe has regions. Any run or subtotal must fit.
std::size_t region_bytes(const Partial& partial, RoundRange rounds, std::size_t most_bands) {
  constexpr std::size_t usual_runs = 32;
  static_assert(usual_runs * usual_runs == stripe_series);
  const std::size_t usual_cell =
      partial.unpacked_bytes() / partial.round_count() / partial.cover->series.size();
  const std::size_t widest_cell = 3 * sizeof(Uint128) + sizeof(Extremes) + most_bands * sizeof(std::uint64_t);
  const std::size_t usual =
      std::min(usual_runs * (rounds.size() * usual_cell + packing_slack), PiecePool::piece_bytes / 16);
  return std::max(usual, (rounds.size() + 1) * widest_cell) / TailMemory::alignment * TailMemory::alignment;
}

// Lets several writers share the end of a tail. All their regions have one size, so where the last one ends
// does not depend on who took which.
class Regions {
 public:
  Regions(TailMemory& memory, std::size_t& end, std::size_t bytes)
      : memory_(memory), end_(end), bytes_(bytes) {}

  std::size_t bytes() const { return bytes_; }
  std::size_t take() {
    const std::lock_guard lock(mutex_);
    end_ = memory_.room_from(end_, bytes_) + bytes_;
    return end_ - bytes_;
  }

 private:
  std::mutex mutex_;
  TailMemory& memory_;
  std::size_t& end_;
  std::size_t bytes_;
};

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

// Appends runs, and tells the tail of them when it finishes. Writers that share regions may work at the same
// time, on different series.
class Tail::Writer {
 public:
  explicit Writer(Tail& tail, Regions* regions = nullptr)
      : tail_(tail), regions_(regions), next_(regions == nullptr ? tail.size_ : 0), rounds_(tail.rounds_) {}

  // The rounds lie in the tail's slot_ if the series has subtotals.
  void add(SeriesId series, RoundRange rounds, const Cell& cell);
  // The rounds lie in the tail's slot_. `counts` begins with the partial's first round.
  void add(const Partial& partial, SeriesRange range, RoundRange rounds, std::uint64_t* counts);
  // On the tail's own thread.
  void finish();

 private:
  std::size_t room_for(std::size_t bytes);
  template <class Fill>
  void put(SeriesId series, RoundRange rounds, Packing packing, bool is_subtotal, Fill fill);
  void put_subtotal(SeriesId series);
  Cells& subtotals_with(SeriesId series, RoundRange rounds);
  Sums& add_run(const SeriesPart& part, RoundRange rounds);
  void add_part(const SeriesPart& part, RoundRange rounds, std::uint64_t* counts);

  Tail& tail_;
  Regions* regions_;
  std::size_t next_;
  std::size_t room_end_ = 0;  // Nobody else writes from next_ to here.
  RoundRange rounds_;
  std::uint64_t cell_count_ = 0;
  std::uint64_t most_cells_of_a_series_ = 0;
  std::array<SeriesId, family_count> series_ends_{};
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

inline std::size_t Tail::Writer::room_for(std::size_t bytes) {
  if (next_ + bytes <= room_end_) [[likely]]
    return next_;
  if (regions_ == nullptr) {
    next_ = tail_.memory_->room_from(next_, bytes);
    room_end_ = (next_ / PiecePool::piece_bytes + 1) * PiecePool::piece_bytes;
  } else {
    GROVE_ASSERT(bytes <= regions_->bytes());
    next_ = regions_->take();
    room_end_ = next_ + regions_->bytes();
  }
  return next_;
}

// fill(place, the place of the label) writes all that comes before the label.
template <class Fill>
void Tail::Writer::put(SeriesId series, RoundRange rounds, Packing packing, bool is_subtotal, Fill fill) {
  Family& family = tail_.families_[family_of(series)];
  std::atomic<Link>& newest = (*family.newest)[number_of(series)];
  const Link previous = newest.load(std::memory_order_relaxed);
  Round earlier_end = 0;
  if (family.open) {
    earlier_end = family.open->spans[number_of(series)].latest_end;
  } else if (previous != 0) {
    earlier_end = Label::at(*tail_.memory_, previous).latest_end(rounds_.end);
  }
  const Round lead = std::max(earlier_end, rounds.end) - rounds.end;
  const auto round_count = static_cast<std::uint16_t>(is_subtotal ? 0 : rounds.size());
  const std::size_t bytes = Label::bytes_before(packing, round_count);
  const std::size_t start = room_for(bytes + sizeof(Label));
  std::uint8_t* const place = tail_.memory_->at(start);
  if (start + bytes + fetching_lead_bytes < room_end_)
    fetch_ahead</*Writes=*/true>(place, bytes + sizeof(Label));
  fill(place, place + bytes);
  new (place + bytes) Label{rounds.end, previous, packing, round_count,
                            static_cast<std::uint16_t>(std::min<Round>(lead, Label::unknown_lead))};
  newest.store(static_cast<Link>((start + bytes) / TailMemory::alignment), std::memory_order_release);
  next_ = start + bytes + sizeof(Label);
  if (is_subtotal) return;
  cell_count_ += rounds.size();
  series_ends_[family_of(series)] = std::max(series_ends_[family_of(series)], number_of(series) + 1);
  rounds_ = hull(rounds_, rounds);
}

void Tail::Writer::put_subtotal(SeriesId series) {
  const Family& family = tail_.families_[family_of(series)];
  OpenSubtotals& open = *family.open;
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
  span = {.latest_end = span.latest_end, .before = (*family.newest)[number].load(std::memory_order_relaxed)};
  open.cells.sums[number] = {};
  if (!cell.extremes.empty()) open.cells.extremes[number] = {};
  std::ranges::fill(std::span(open.cells.bands).subspan(number * open.cells.band_count, cell.bands.size()),
                    0);
}

// Counts a run that is about to be put, and that lies in slot_, towards the series' open subtotal. The caller
// adds its cells to that.
inline Cells& Tail::Writer::subtotals_with(SeriesId series, RoundRange rounds) {
  OpenSubtotals& open = *tail_.families_[family_of(series)].open;
  OpenSubtotals::Span& span = open.spans[number_of(series)];
  if (span.cell_count >= (tail_.slot_.first >= span.rounds.end ? min_subtotal_cells : max_subtotal_cells))
    put_subtotal(series);
  span.rounds = hull(span.rounds, rounds);
  span.latest_end = std::max(span.latest_end, rounds.end);
  span.cell_count += rounds.size();
  return open.cells;
}

// Returns the sums of the open subtotal, to which the caller adds the run's. As a call of its own it would
// read its arguments back as a vector, and so wait for all earlier stores to the tail.
[[gnu::always_inline]] inline Sums& Tail::Writer::add_run(const SeriesPart& part, RoundRange rounds) {
  const std::size_t first = rounds.first - part.first;
  const std::size_t band_count = part.packing.band_count;
  const auto extremes = part.extremes == nullptr ? std::span<const Extremes>()
                                                 : std::span(part.extremes + first, rounds.size());
  const std::span bands(part.bands + first * band_count, rounds.size() * band_count);
  Packing packing = part.packing;
  Cells& subtotals = subtotals_with(part.series, rounds);

  if (!extremes.empty()) {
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

void Tail::Writer::add_part(const SeriesPart& part, RoundRange rounds, std::uint64_t* counts) {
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

void Tail::Writer::add(SeriesId series, RoundRange rounds, const Cell& cell) {
  if (tail_.families_[family_of(series)].open) {
    Cells& subtotals = subtotals_with(series, rounds);
    for (Round round = rounds.first; round < rounds.end; ++round) subtotals.add(number_of(series), cell);
  }
  const Packing packing = Packing::of(cell);
  put(series, rounds, packing, /*is_subtotal=*/false,
      [&](std::uint8_t* place, std::uint8_t*) { put_repeated(place, cell, rounds.size(), packing); });
}

void Tail::Writer::add(const Partial& partial, SeriesRange range, RoundRange rounds, std::uint64_t* counts) {
  const Cover& cover = *partial.cover;
  const std::size_t round_count = partial.round_count();
  for (std::size_t index = range.first; index < range.end; ++index) {
    const CoverSeries& series = cover.series[index];
    const RecordShape& shape = cover.shapes[index];
    Packing packing;
    packing.count_bytes = shape.sum_at;
    packing.sum_bytes = shape.squares_at - shape.sum_at;
    packing.squares_bytes = shape.bytes - shape.squares_at;
    packing.band_count = series.band_count;
    add_part({series.series, partial.rounds.first, &shape, packing, &partial.records[partial.start_of(shape)],
              series.has_extremes ? range.extremes : nullptr, range.bands},
             rounds, counts);
    if (series.has_extremes) range.extremes += round_count;
    range.bands += round_count * series.band_count;
  }
}

void Tail::Writer::finish() {
  if (regions_ == nullptr) tail_.size_ = next_;
  if (cell_count_ == 0) return;
  tail_.cell_count_ += cell_count_;
  tail_.most_cells_of_a_series_ = std::max(tail_.most_cells_of_a_series_, most_cells_of_a_series_);
  tail_.rounds_ = hull(tail_.rounds_, rounds_);
  for (std::size_t family = 0; family < family_count; ++family)
    tail_.families_[family].end = std::max(tail_.families_[family].end, series_ends_[family]);
}

void Tail::add(SeriesId series, RoundRange rounds, const Cell& cell) {
  GROVE_ASSERT(rounds.end <= no_round && cell.sums.count != 0 && cell.bands.size() <= max_bands);
  make_room_for(series);
  const bool has_subtotals = families_[family_of(series)].open != nullptr;
  Writer writer(*this);
  for (RoundRange run; !rounds.empty(); rounds.first = run.end) {
    run = {rounds.first, std::min(rounds.end, has_subtotals ? end_of_run_from(rounds.first)
                                                            : rounds.first + max_run_rounds)};
    writer.add(series, run, cell);
  }
  writer.finish();
}

void Tail::add(const Partial& partial, std::span<std::uint64_t> counts) {
  const Cover& cover = *partial.cover;
  if (cover.series.empty()) return;
  GROVE_ASSERT(partial.rounds.end <= no_round && family_of(cover.series.back().series) == 0);
  make_room_for(cover.series.back().series);
  Cells& subtotals = families_[0].open->cells;
  if (!cover.with_extremes.empty()) subtotals.extremes.resize(subtotals.size());
  for (const std::uint32_t index : cover.with_bands)
    subtotals.make_room_for_bands(cover.series[index].band_count);

  for (RoundRange rounds{0, partial.rounds.first}; rounds.end < partial.rounds.end;) {
    rounds = {rounds.end, std::min(partial.rounds.end, end_of_run_from(rounds.end))};
    if (cover.series.size() >= least_stripes * stripe_series && rounds.size() >= least_rounds_of_stripes) {
      add_in_stripes(partial, rounds, counts);
      continue;
    }
    Writer writer(*this);
    writer.add(partial, {0, cover.series.size(), partial.extremes.data(), partial.band_counts.data()}, rounds,
               counts.data());
    writer.finish();
  }
}

void Tail::add_in_stripes(const Partial& partial, RoundRange rounds, std::span<std::uint64_t> counts) {
  const Cover& cover = *partial.cover;
  std::vector<SeriesRange> stripes;
  auto with_bands = cover.with_bands.begin();
  std::size_t bands = 0;
  for (std::size_t first = 0; first < cover.series.size(); first += stripe_series) {
    const std::size_t extremes =
        std::ranges::lower_bound(cover.with_extremes, first) - cover.with_extremes.begin();
    for (; with_bands != cover.with_bands.end() && *with_bands < first; ++with_bands)
      bands += cover.series[*with_bands].band_count;
    stripes.push_back({first, std::min(cover.series.size(), first + stripe_series),
                       partial.extremes.data() + extremes * partial.round_count(),
                       partial.band_counts.data() + bands * partial.round_count()});
  }

  Regions regions(*memory_, size_, region_bytes(partial, rounds, families_[0].open->cells.band_count));
  std::vector<std::optional<Writer>> writers(stripes.size());
  std::mutex counts_mutex;
  Crew::share(stripes.size(), [&](std::size_t index) {
    // Neighbours in one array would share lines of the cache.
    Writer writer(*this, &regions);
    std::vector<std::uint64_t> own_counts(counts.size());
    writer.add(partial, stripes[index], rounds, own_counts.data());
    writers[index].emplace(writer);
    const std::lock_guard lock(counts_mutex);
    std::ranges::transform(counts, own_counts, counts.begin(), std::plus());
  });
  for (std::optional<Writer>& writer : writers) writer->finish();
}

}  // namespace grove::store
