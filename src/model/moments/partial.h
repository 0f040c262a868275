#pragma once

#include <vector>

#include "model/moments/cover.h"
#include "model/moments/round_set.h"
#include "model/moments/skips.h"

namespace grove {

inline constexpr std::uint32_t max_partial_rounds = 1024;

// The readings of one series in one round. Word is std::uint64_t for a shape that fits one.
template <class Word>
struct BasicRecord {
  std::uint32_t count = 0;
  Word sum = 0;
  Word sum_squares = 0;

  bool operator==(const BasicRecord&) const = default;
};
using Record = BasicRecord<Uint128>;

// What the sensors of a cover said in a run of rounds: each either skipped or is in the records. Results need
// only the records. The names of those that skipped serve the operator, and single ones may be dropped.
//
// A reading that missed its own round's row travels in a later row, in a wave. A wave is a partial within a
// partial: it holds the true rounds, which are `shift` before the rows that carry it. It is taken or refused
// with those rows, so it counts once because they do.
struct Partial {
  // Records are loaded and stored a whole word at a time.
  static constexpr std::size_t padding_bytes = sizeof(Uint128);

  RoundRange rounds;
  CoverRef cover;
  // They skip every round. Every other sensor of the cover had a reading here or in the second before.
  SensorSet silent;
  std::vector<Skip> skips;  // Of the others. Sorted, and joined where they touch.
  bool names_all = true;    // If not, there may be more skips than are named.
  Bytes records;            // For each series of the cover and then each round.
  // For each series that has them and then each round. Empty where the count is 0.
  std::vector<Extremes> extremes;
  // For each series that has bands, each round and then each band. A record's add up to its count.
  std::vector<std::uint32_t> band_counts;

  // In increasing order of shift. Each has wave_rounds(), and this cover narrowed to the series in which it
  // has readings. It names no skips and has no waves.
  std::vector<Partial> waves;
  Round shift = 0;

  std::uint32_t round_count() const { return static_cast<std::uint32_t>(rounds.size()); }
  std::uint64_t cell_count() const { return cover->sensors.size() * rounds.size(); }
  std::size_t size_bytes() const {
    std::size_t bytes = sizeof(Partial) + records.size() + skips.size() * sizeof(Skip) +
                        silent.ranges().size_bytes() + extremes_bytes() + band_bytes();
    for (const Partial& wave : waves) bytes += wave.size_bytes();
    return bytes;
  }

  void size_records() { records.resize(cover->bytes_per_round * round_count() + padding_bytes); }
  // Where the records of a series of the cover start.
  std::size_t start_of(const RecordShape& shape) const {
    return std::size_t{shape.bytes_before} * round_count();
  }

  std::size_t extremes_count() const { return cover->with_extremes.size() * round_count(); }
  std::size_t extremes_bytes() const { return extremes.size() * sizeof(Extremes); }
  std::size_t band_bytes() const { return band_counts.size() * sizeof(std::uint32_t); }
  // What the records, extremes and bands of these rounds and this cover take, whether or not they are there
  // yet.
  std::size_t unpacked_bytes() const {
    return (cover->bytes_per_round + cover->bands_per_round * sizeof(std::uint32_t)) * round_count() +
           extremes_count() * sizeof(Extremes);
  }
  void clear_extremes() { extremes.assign(extremes_count(), {}); }
  void clear_bands() { band_counts.assign(cover->bands_per_round * round_count(), 0); }

  void drop_skips() {
    names_all &= skips.empty();
    skips = std::vector<Skip>();
  }
};

// The true rounds of the readings that these rows carry with this shift.
inline RoundRange wave_rounds(RoundRange rows, Round shift) {
  return {std::max(rows.first, shift) - shift, std::max(rows.end, shift) - shift};
}

template <class Word>
Word load_field(const std::uint8_t* place, unsigned bits) {
  Word word = 0;
  std::memcpy(&word, place, sizeof word);
  return word & ~Word{0} >> (8 * sizeof word - bits);
}

template <class Word>
BasicRecord<Word> load_record(const std::uint8_t* place, RecordShape shape) {
  return {load_field<std::uint32_t>(place, shape.count_bits),
          load_field<Word>(place + shape.sum_at, shape.sum_bits),
          load_field<Word>(place + shape.squares_at, shape.square_bits)};
}

// It overwrites some of what follows, so records are stored in order.
template <class Word>
void store_record(std::uint8_t* place, RecordShape shape, const BasicRecord<Word>& record) {
  std::memcpy(place, &record.count, sizeof record.count);
  std::memcpy(place + shape.sum_at, &record.sum, sizeof(Word));
  std::memcpy(place + shape.squares_at, &record.sum_squares, sizeof(Word));
}

// Calls visit(index into cover->series, round offset, const Record&), one series after another.
template <class Visit>
void for_each_record(const Partial& partial, RoundRange some_of_its_rounds, Visit visit) {
  const auto first = static_cast<std::uint32_t>(some_of_its_rounds.first - partial.rounds.first);
  const auto end = static_cast<std::uint32_t>(some_of_its_rounds.end - partial.rounds.first);
  std::size_t index = 0;
  for (const RecordShape shape : partial.cover->shapes) {
    const std::uint8_t* place = &partial.records[partial.start_of(shape) + std::size_t{first} * shape.bytes];
    for (std::uint32_t offset = first; offset < end; ++offset, place += shape.bytes) {
      if (shape.fits_a_word()) [[likely]] {
        const auto [count, sum, sum_squares] = load_record<std::uint64_t>(place, shape);
        visit(index, offset, Record{count, sum, sum_squares});
      } else {
        visit(index, offset, load_record<Uint128>(place, shape));
      }
    }
    ++index;
  }
}
template <class Visit>
void for_each_record(const Partial& partial, Visit visit) {
  for_each_record(partial, partial.rounds, visit);
}

// Fills partial.records from record_of(index into cover->series, round offset), in the same order.
template <class RecordOf>
void pack_records(Partial& partial, RecordOf record_of) {
  partial.size_records();
  std::uint8_t* place = partial.records.data();
  const std::uint32_t round_count = partial.round_count();
  std::size_t index = 0;
  for (const RecordShape shape : partial.cover->shapes) {
    for (std::uint32_t offset = 0; offset < round_count; ++offset, place += shape.bytes)
      store_record<Uint128>(place, shape, record_of(index, offset));
    ++index;
  }
}

// Calls visit(index into cover->series, round offset, the Extremes), for the series that have them.
template <class MaybeConstPartial, class Visit>
void for_each_extremes(MaybeConstPartial& partial, RoundRange some_of_its_rounds, Visit visit) {
  const auto first = static_cast<std::uint32_t>(some_of_its_rounds.first - partial.rounds.first);
  const auto end = static_cast<std::uint32_t>(some_of_its_rounds.end - partial.rounds.first);
  auto* of_series = partial.extremes.data();
  for (const std::uint32_t index : partial.cover->with_extremes) {
    for (std::uint32_t offset = first; offset < end; ++offset) visit(index, offset, of_series[offset]);
    of_series += partial.round_count();
  }
}

// Calls visit(index into cover->series, round offset, a span of the counts), for the series that have bands.
template <class MaybeConstPartial, class Visit>
void for_each_bands(MaybeConstPartial& partial, RoundRange some_of_its_rounds, Visit visit) {
  const auto first = static_cast<std::uint32_t>(some_of_its_rounds.first - partial.rounds.first);
  const auto end = static_cast<std::uint32_t>(some_of_its_rounds.end - partial.rounds.first);
  auto* of_series = partial.band_counts.data();
  for (const std::uint32_t index : partial.cover->with_bands) {
    const std::size_t bands = partial.cover->series[index].band_count;
    for (std::uint32_t offset = first; offset < end; ++offset)
      visit(index, offset, std::span(of_series + offset * bands, bands));
    of_series += partial.round_count() * bands;
  }
}

// Calls visit(const Skip&) for every skip that is named, those of silent sensors too.
template <class Visit>
void for_each_skip(const Partial& partial, Visit visit) {
  partial.silent.for_each([&](SensorId sensor) { visit(Skip{sensor, 0, partial.round_count()}); });
  for (const Skip& skip : partial.skips) visit(skip);
}

// These leave the waves out.
bool has_reading_before(const Partial& partial, Round end);
bool has_reading(const Partial& partial);
RoundSet rounds_with_readings(const Partial& partial);
std::uint64_t reading_count(const Partial& partial);

// What the partial says of some of its rounds, with the waves that those rows carry.
Partial slice(const Partial& partial, RoundRange rounds);

}  // namespace grove
