#include "protocol/relay/packed_join.h"

#include <array>

namespace grove {
namespace {

// It writes no byte of the next record, which may be filled already.
template <class Word>
void add_records(std::uint8_t* total, RecordShape shape, const std::uint8_t* part, RecordShape part_shape,
                 std::size_t count) {
  for (; count > 0; --count, total += shape.bytes, part += part_shape.bytes) {
    const auto before = load_record<Word>(total, shape);
    const auto more = load_record<Word>(part, part_shape);
    std::array<std::uint8_t, 3 * sizeof(Uint128)> packed;
    store_record<Word>(
        packed.data(), shape,
        {before.count + more.count, before.sum + more.sum, before.sum_squares + more.sum_squares});
    std::memcpy(total, packed.data(), shape.bytes);
  }
}

void join_records(Partial& total, const Partial& part, RoundRange rounds) {
  const Cover& cover = *total.cover;
  const std::size_t skipped_in_total = rounds.first - total.rounds.first;
  const std::size_t skipped_in_part = rounds.first - part.rounds.first;
  SeriesFinder finder(cover);
  for (const RecordShape* part_shape = part.cover->shapes.data();
       const CoverSeries& series : part.cover->series) {
    const std::size_t index = *finder.find(series.series);
    const RecordShape shape = cover.shapes[index];
    std::uint8_t* const to = &total.records[total.start_of(shape) + skipped_in_total * shape.bytes];
    const std::uint8_t* const from =
        &part.records[part.start_of(*part_shape) + skipped_in_part * part_shape->bytes];
    if (cover.series[index] == series) {
      std::memcpy(to, from, rounds.size() * shape.bytes);
    } else if (shape.fits_a_word() && part_shape->fits_a_word()) {
      add_records<std::uint64_t>(to, shape, from, *part_shape, rounds.size());
    } else {
      add_records<Uint128>(to, shape, from, *part_shape, rounds.size());
    }
    ++part_shape;
  }
}

// Extremes and bands each lie in an array that has only some of the series, with width(series) items for each
// round. Calls join(the total's items of a round, the part's). Only a faulty child can disagree with its
// siblings on a width, and those items are left out.
template <class Item, class Width, class Join>
void join_items(Partial& total, const Partial& part, RoundRange rounds, std::vector<Item> Partial::* items,
                std::vector<std::uint32_t> Cover::* indexes, Width width, Join join) {
  const Cover& cover = *total.cover;
  auto index = (cover.*indexes).begin();
  Item* to = (total.*items).data();
  const Item* from = (part.*items).data();
  for (const std::uint32_t part_index : *part.cover.*indexes) {
    const CoverSeries& series = part.cover->series[part_index];
    const std::size_t each = width(series);
    for (; index != (cover.*indexes).end() && cover.series[*index].series < series.series; ++index)
      to += width(cover.series[*index]) * total.round_count();
    if (index == (cover.*indexes).end()) return;
    if (const CoverSeries& own = cover.series[*index]; own.series == series.series && width(own) == each) {
      const std::span more(from + (rounds.first - part.rounds.first) * each, rounds.size() * each);
      Item* const first = to + (rounds.first - total.rounds.first) * each;
      if (own.count == series.count) {
        std::ranges::copy(more, first);
      } else {
        for (std::size_t item = 0; item < more.size(); ++item) join(first[item], more[item]);
      }
    }
    from += each * part.round_count();
  }
}

}  // namespace

void clear_sums(Partial& partial) {
  partial.records.clear();
  partial.size_records();
  partial.clear_extremes();
  partial.clear_bands();
}

void join_sums(Partial& total, const Partial& part, RoundRange rounds) {
  join_records(total, part, rounds);
  join_items(
      total, part, rounds, &Partial::extremes, &Cover::with_extremes, [](const CoverSeries&) { return 1U; },
      [](Extremes& extremes, const Extremes& more) { extremes.merge(more); });
  join_items(
      total, part, rounds, &Partial::band_counts, &Cover::with_bands,
      [](const CoverSeries& series) { return unsigned{series.band_count}; },
      [](std::uint32_t& count, std::uint32_t more) { count += more; });
}

}  // namespace grove
