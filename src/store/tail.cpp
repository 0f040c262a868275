#include "store/tail.h"

#include <cstring>

#include "base/assert.h"

namespace grove::store {
namespace {

struct HighWords {
  std::uint64_t sum;
  std::uint64_t squares;
  std::uint64_t carry;
};

// That of all_series is 0.
std::size_t list_of(SeriesId series) { return SeriesId{series + 1}; }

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

// HighWords, Extremes and the bands follow it, if it has them.
struct Tail::Record {
  Link previous;
  std::uint16_t band_count;
  bool is_wide;
  bool has_extremes;
  Round round;
  Round highest;  // Of this and all previous records, so that a reader of new rounds can stop early.
  Word count;
  Word sum;
  Word squares;
};

// Copies keep the arrays that they have. New words need new links too, or those would lead a copy past its
// words.
void Tail::make_room(std::size_t list, std::size_t words) {
  const bool is_full = size_ + words > capacity_;
  if (is_full) {
    capacity_ = std::max(expected_words_ + expected_words_ / 8, 2 * (size_ + words));
    GROVE_ASSERT(capacity_ < std::numeric_limits<Link>::max());
    auto larger = std::make_unique_for_overwrite<Word[]>(capacity_);
    std::copy_n(words_.get(), size_, larger.get());
    words_ = std::move(larger);
  }
  if (const std::size_t lists = newest_ ? newest_->size() : 0; is_full || list >= lists) {
    auto larger = std::make_shared<std::vector<std::atomic<Link>>>(std::max(lists, 2 * list + 1));
    for (std::size_t i = 0; i < lists; ++i) (*larger)[i].store((*newest_)[i], std::memory_order_relaxed);
    newest_ = std::move(larger);
  }
}

void Tail::add(SeriesId series, Round round, const Cell& cell) {
  GROVE_ASSERT(round < no_round && cell.bands.size() <= max_bands);
  constexpr std::size_t most_words = (sizeof(Record) + sizeof(HighWords) + sizeof(Extremes)) / sizeof(Word);
  make_room(list_of(series), most_words + cell.bands.size());
  std::atomic<Link>& newest = (*newest_)[list_of(series)];
  const Link previous = newest.load(std::memory_order_relaxed);
  const Sums& sums = cell.sums;
  const HighWords high{static_cast<Word>(sums.sum >> 64), static_cast<Word>(sums.sum_squares >> 64),
                       sums.sum_squares_carry};
  const Record record{.previous = previous,
                      .band_count = static_cast<std::uint16_t>(cell.bands.size()),
                      .is_wide = (high.sum | high.squares | high.carry) != 0,
                      .has_extremes = !cell.extremes.empty(),
                      .round = round,
                      .highest = previous == 0 ? round : std::max(round, record_at(previous).highest),
                      .count = sums.count,
                      .sum = static_cast<Word>(sums.sum),
                      .squares = static_cast<Word>(sums.sum_squares)};
  Word* place = words_.get() + size_;
  put(place, record);
  if (record.is_wide) put(place, high);
  if (record.has_extremes) put(place, cell.extremes);
  place = std::ranges::copy(cell.bands, place).out;
  newest.store(static_cast<Link>(size_ + 1), std::memory_order_release);
  size_ = place - words_.get();
  series_end_ = std::max<SeriesId>(series_end_, list_of(series));
  rounds_ = hull(rounds_, {round, round + 1});
}

Tail::Record Tail::record_at(Link link) const {
  const Word* place = words_.get() + link - 1;
  return take<Record>(place);
}

Cell Tail::cell_at(Link link) const {
  const Word* place = words_.get() + link - 1;
  const auto record = take<Record>(place);
  const HighWords high = record.is_wide ? take<HighWords>(place) : HighWords{};
  const Extremes extremes = record.has_extremes ? take<Extremes>(place) : Extremes{};
  const Sums sums{Uint128{high.sum} << 64 | record.sum, Uint128{high.squares} << 64 | record.squares,
                  high.carry, record.count};
  return {sums, extremes, {place, record.band_count}};
}

Tail::Link Tail::newest(SeriesId series) const {
  if (size_ == 0 || list_of(series) > series_end_) return 0;
  Link link = (*newest_)[list_of(series)].load(std::memory_order_acquire);
  while (link > size_) link = record_at(link).previous;
  return link;
}

void Tail::for_each(SeriesId series, RoundRange rounds,
                    absl::FunctionRef<void(Round, const Cell&)> visit) const {
  if (intersection(rounds, rounds_).empty()) return;
  for (Link link = newest(series); link != 0;) {
    const Record record = record_at(link);
    if (record.highest < rounds.first) return;
    if (record.round >= rounds.first && record.round < rounds.end) visit(record.round, cell_at(link));
    link = record.previous;
  }
}

std::optional<Round> Tail::last_round(SeriesId series, RoundRange rounds) const {
  std::optional<Round> last;
  rounds = intersection(rounds, rounds_);
  for (Link link = newest(series); link != 0 && !rounds.empty();) {
    const Record record = record_at(link);
    if (record.highest < rounds.first) break;
    if (record.round >= rounds.first && record.round < rounds.end)
      rounds.first = last.emplace(record.round) + 1;
    link = record.previous;
  }
  return last;
}

void Tail::read(SeriesId series, Run& out) const {
  std::vector<std::pair<Round, Link>> records;
  for (Link link = newest(series); link != 0; link = record_at(link).previous)
    records.emplace_back(record_at(link).round, link);
  std::ranges::reverse(records);
  if (!std::ranges::is_sorted(records)) std::ranges::sort(records);
  out.clear();
  for (const auto& [round, link] : records) out.add(round, cell_at(link));
}

}  // namespace grove::store
