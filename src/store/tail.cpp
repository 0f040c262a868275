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

// Within its family, in which all_series is alone.
SeriesId number_of(SeriesId series) { return series == all_series ? 0 : series % in_family(1, 0); }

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
    auto larger = std::make_unique_for_overwrite<Word[]>(capacity_);
    std::copy_n(words_.get(), size_, larger.get());
    words_ = std::move(larger);
    for (Family& family : families_) family.renew(0);
  }
  Family& family = families_[family_of(series)];
  if (number_of(series) >= family.newest->size()) family.renew(2 * std::size_t{number_of(series)} + 1);
}

void Tail::add(SeriesId series, Round round, const Cell& cell) {
  GROVE_ASSERT(round < no_round && cell.bands.size() <= max_bands);
  constexpr std::size_t most_words = (sizeof(Record) + sizeof(HighWords) + sizeof(Extremes)) / sizeof(Word);
  make_room(series, most_words + cell.bands.size());
  Family& family = families_[family_of(series)];
  std::atomic<Link>& newest = (*family.newest)[number_of(series)];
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
