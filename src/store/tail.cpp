#include "store/tail.h"

#include <sys/mman.h>

#include <cstring>

#include "base/assert.h"

namespace grove::store {
namespace {

constexpr std::uint32_t min_subtotal_cells = 16;
constexpr std::uint32_t max_subtotal_cells = 256;

struct HighWords {
  std::uint64_t sum;
  std::uint64_t squares;
  std::uint64_t carry;
};

// Within its family, in which all_series is alone.
SeriesId number_of(SeriesId series) { return series == all_series ? 0 : series % in_family(1, 0); }

// Most tails use a part of their room. On the heap, the pages that each had touched would stay with the
// process, and other data would wander through the rest: see journal/level-memory.md.
std::shared_ptr<std::uint64_t[]> map_words(std::size_t count) {
  const std::size_t bytes = count * sizeof(std::uint64_t);
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<std::uint64_t*>(start), [bytes](std::uint64_t* words) { munmap(words, bytes); }};
}

template <class Part>
void put(std::uint64_t*& place, const Part& part) {
  std::memcpy(place, &part, sizeof part);
  place += sizeof part / sizeof *place;
}

template <class Part>
Part take(const std::uint64_t*& place) {
  Part part;
  std::memcpy(static_cast<void*>(&part), place, sizeof part);
  place += sizeof part / sizeof *place;
  return part;
}

}  // namespace

// A Span, HighWords, Extremes and the bands follow it, if it has them.
struct Tail::Record {
  Link previous;
  std::uint16_t band_count;
  bool is_subtotal;
  bool is_wide : 1;
  bool has_extremes : 1;
  Round round;
  Round highest;  // Of this and all previous records, so that a reader of new rounds can stop early.
  Word count;
  Word sum;
  Word squares;
};

// The cells that a subtotal stands for.
struct Tail::Span {
  RoundRange rounds;
  Link before = 0;  // The record before the first.
  std::uint32_t cell_count = 0;
};

// By number.
struct Tail::OpenSubtotals {
  void start(std::size_t number, Link before) {
    spans[number] = {.before = before};
    slot_ends[number] = 0;
    cells.sums[number] = {};
    if (!cells.extremes.empty()) cells.extremes[number] = {};
    std::ranges::fill(std::span(cells.bands).subspan(number * cells.band_count, cells.band_count), 0);
  }

  std::vector<Span> spans;
  std::vector<Round> slot_ends;  // Of the slot of each span's last round.
  Cells cells;
};

void Tail::Family::renew(std::size_t least_size) {
  const std::size_t size = newest ? newest->size() : 0;
  auto fresh = std::make_shared<std::vector<std::atomic<Link>>>(std::max(size, least_size));
  for (std::size_t i = 0; i < size; ++i) (*fresh)[i].store((*newest)[i], std::memory_order_relaxed);
  newest = std::move(fresh);
}

// Copies keep the arrays that they have. New words need new links too, or those would lead a copy past its
// words.
void Tail::make_room(SeriesId series, std::size_t words) {
  if (size_ + words > capacity_) {
    capacity_ = std::max(expected_words_ + expected_words_ / 8, 2 * (size_ + words));
    GROVE_ASSERT(capacity_ < std::numeric_limits<Link>::max());
    auto larger = map_words(capacity_);
    std::copy_n(words_.get(), size_, larger.get());
    words_ = std::move(larger);
    for (Family& family : families_) family.renew(0);
  }
  Family& family = families_[family_of(series)];
  if (number_of(series) >= family.newest->size()) family.renew(2 * std::size_t{number_of(series)} + 1);
}

void Tail::add(SeriesId series, Round round, const Cell& cell) {
  GROVE_ASSERT(round < no_round && cell.bands.size() <= max_bands);
  if (family_of(series) == 0 || series == all_series) add_to_subtotal(series, round, cell);
  put_record(series, round, cell, nullptr);
}

void Tail::add_to_subtotal(SeriesId series, Round round, const Cell& cell) {
  std::shared_ptr<OpenSubtotals>& open = families_[family_of(series)].open;
  const SeriesId number = number_of(series);
  if (!open) open = std::make_shared<OpenSubtotals>();
  if (number >= open->spans.size()) {
    open->spans.resize(number + 1);
    open->slot_ends.resize(number + 1);
    open->cells.resize(number + 1);
  }
  Span& span = open->spans[number];
  Round& slot_end = open->slot_ends[number];
  if (span.cell_count >= (round >= slot_end ? min_subtotal_cells : max_subtotal_cells)) {
    put_record(series, span.rounds.end - 1, open->cells[number], &span);
    open->start(number, newest(series));
  }
  if (round >= slot_end) {
    const Levels levels(clock_);
    const std::size_t level = std::min<std::size_t>(1, levels.count() - 1);
    slot_end = levels.first_round(level, levels.slot_of(level, round) + 1);
  }
  span.rounds = hull(span.rounds, {round, round + 1});
  ++span.cell_count;
  open->cells.add(number, cell);
}

void Tail::put_record(SeriesId series, Round round, const Cell& cell, const Span* subtotal) {
  constexpr std::size_t most_words =
      (sizeof(Record) + sizeof(Span) + sizeof(HighWords) + sizeof(Extremes)) / sizeof(Word);
  make_room(series, most_words + cell.bands.size());
  Family& family = families_[family_of(series)];
  std::atomic<Link>& newest = (*family.newest)[number_of(series)];
  const Link previous = newest.load(std::memory_order_relaxed);
  const Sums& sums = cell.sums;
  const HighWords high{static_cast<Word>(sums.sum >> 64), static_cast<Word>(sums.sum_squares >> 64),
                       sums.sum_squares_carry};
  const Record record{.previous = previous,
                      .band_count = static_cast<std::uint16_t>(cell.bands.size()),
                      .is_subtotal = subtotal != nullptr,
                      .is_wide = (high.sum | high.squares | high.carry) != 0,
                      .has_extremes = !cell.extremes.empty(),
                      .round = round,
                      .highest = previous == 0 ? round : std::max(round, record_at(previous).highest),
                      .count = sums.count,
                      .sum = static_cast<Word>(sums.sum),
                      .squares = static_cast<Word>(sums.sum_squares)};
  Word* place = words_.get() + size_;
  put(place, record);
  if (record.is_subtotal) put(place, *subtotal);
  if (record.is_wide) put(place, high);
  if (record.has_extremes) put(place, cell.extremes);
  place = std::ranges::copy(cell.bands, place).out;
  newest.store(static_cast<Link>(size_ + 1), std::memory_order_release);
  size_ = place - words_.get();
  family.end = std::max(family.end, number_of(series) + 1);
  rounds_ = hull(rounds_, {round, round + 1});
}

Tail::Record Tail::record_at(Link link) const {
  const Word* place = words_.get() + link - 1;
  return take<Record>(place);
}

Cell Tail::cell_at(Link link) const {
  const Word* place = words_.get() + link - 1;
  const auto record = take<Record>(place);
  if (record.is_subtotal) take<Span>(place);
  const HighWords high = record.is_wide ? take<HighWords>(place) : HighWords{};
  const Extremes extremes = record.has_extremes ? take<Extremes>(place) : Extremes{};
  const Sums sums{Uint128{high.sum} << 64 | record.sum, Uint128{high.squares} << 64 | record.squares,
                  high.carry, record.count};
  return {sums, extremes, {place, record.band_count}};
}

Tail::Link Tail::newest(SeriesId series) const {
  const Family& family = families_[family_of(series)];
  if (number_of(series) >= family.end) return 0;
  Link link = (*family.newest)[number_of(series)].load(std::memory_order_acquire);
  while (link > size_) link = record_at(link).previous;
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

template <class Visit>
void Tail::walk(SeriesId series, const RoundRange& rounds, Visit visit) const {
  if (intersection(rounds, rounds_).empty()) return;
  for (Link link = newest(series); link != 0 && !rounds.empty();) {
    const Word* place = words_.get() + link - 1;
    const auto record = take<Record>(place);
    if (record.highest < rounds.first) return;
    const Span span =
        record.is_subtotal ? take<Span>(place) : Span{{record.round, record.round + 1}, record.previous};
    const RoundRange wanted = intersection(span.rounds, rounds);
    link = wanted.empty() || (wanted == span.rounds && visit(link, wanted)) ? span.before : record.previous;
  }
}

void Tail::for_each(SeriesId series, RoundRange rounds,
                    absl::FunctionRef<void(Round, const Cell&)> visit) const {
  for_each(series, rounds, visit, [](RoundRange, const Cell&) { return false; });
}

void Tail::for_each(SeriesId series, RoundRange rounds, absl::FunctionRef<void(Round, const Cell&)> visit,
                    TakeSubtotal take_subtotal) const {
  walk(series, rounds, [&](Link link, RoundRange found) {
    if (found.size() > 1) return take_subtotal(found, cell_at(link));
    visit(found.first, cell_at(link));
    return true;
  });
}

std::optional<Round> Tail::first_round(SeriesId series, RoundRange rounds) const {
  std::optional<Round> first;
  walk(series, rounds, [&](Link, RoundRange found) {
    first = rounds.end = found.first;
    return true;
  });
  return first;
}

std::optional<Round> Tail::last_round(SeriesId series, RoundRange rounds) const {
  std::optional<Round> last;
  walk(series, rounds, [&](Link, RoundRange found) {
    rounds.first = found.end;
    last = found.end - 1;
    return true;
  });
  return last;
}

void Tail::read(SeriesId series, Run& out) const {
  std::vector<std::pair<Round, Link>> records;
  for (Link link = newest(series); link != 0; link = record_at(link).previous) {
    if (!record_at(link).is_subtotal) records.emplace_back(record_at(link).round, link);
  }
  std::ranges::reverse(records);
  if (!std::ranges::is_sorted(records)) std::ranges::sort(records);
  out.clear();
  for (const auto& [round, link] : records) out.add(round, cell_at(link));
}

}  // namespace grove::store
