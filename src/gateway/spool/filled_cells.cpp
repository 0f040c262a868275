#include "gateway/spool/filled_cells.h"

#include <roaring/roaring.h>

#include <bit>
#include <memory>
#include <utility>

#include "gateway/spool/strip.h"
#include "model/campus/limits.h"

namespace grove::gateway {
namespace {

// In a bitmap a sensor's rounds are neighbours, so a steady or a dead sensor is one run.
using Bitmap = std::unique_ptr<roaring_bitmap_t, decltype(&roaring_bitmap_free)>;
static_assert(max_sensors * FilledCells::rounds_per_page <= std::uint64_t{1} << 32);

}  // namespace

Bytes FilledCells::packed_form(const Page& page) const {
  const Bitmap cells(roaring_bitmap_create(), roaring_bitmap_free);
  RoundRange run;
  for (std::uint32_t position = 0; position < ends_.size(); ++position) {
    for (std::uint64_t start = position * rounds_per_page; const std::vector<Word>& words : page.words) {
      for (Word word = words.empty() ? 0 : words[position]; word != 0;) {
        const int first = std::countr_zero(word);
        if (start + first != run.end) {
          roaring_bitmap_add_range(cells.get(), run.first, run.end);
          run.first = start + first;
        }
        run.end = start + first + std::countr_one(word >> first);
        word &= ~mask_of(run, start);
      }
      start += rounds_per_word;
    }
  }
  roaring_bitmap_add_range(cells.get(), run.first, run.end);
  // Adding many short ranges can leave a sparse bitset, which would be read back as an array.
  roaring_bitmap_repair_after_lazy(cells.get());
  roaring_bitmap_run_optimize(cells.get());
  Bytes bytes(roaring_bitmap_portable_size_in_bytes(cells.get()));
  roaring_bitmap_portable_serialize(cells.get(), reinterpret_cast<char*>(bytes.data()));
  return bytes;
}

[[gnu::noinline]] FilledCells::Page& FilledCells::unpack(std::uint64_t number) {
  const auto packed = packed_.extract(number);
  // Snapshots pack too, but in an outage they grow ever rarer.
  if (!packed && pages_.upper_bound(number) == pages_.end()) pack_unused();
  Page& page = pages_[number];
  if (!packed) return page;
  packed_bytes_ -= packed.mapped().size();
  const std::string_view bytes = as_text(packed.mapped());
  const Bitmap cells(roaring_bitmap_portable_deserialize_safe(bytes.data(), bytes.size()),
                     roaring_bitmap_free);
  require_format(cells != nullptr, "a page of filled cells is damaged");
  roaring_uint32_iterator_t next;
  for (roaring_init_iterator(cells.get(), &next); next.has_value; roaring_advance_uint32_iterator(&next)) {
    const std::uint32_t cell = next.current_value;
    require_format(cell / rounds_per_page < ends_.size(), "a filled cell has no sensor");
    if (cell % rounds_per_page == 0 &&
        roaring_bitmap_contains_range(cells.get(), cell, cell + rounds_per_page)) {
      for (Round round = 0; round < rounds_per_page; round += rounds_per_word)
        word_in(page, round, cell / rounds_per_page) = ~Word{0};
      roaring_move_uint32_iterator_equalorlarger(&next, cell | (rounds_per_page - 1));
      continue;
    }
    Word& word = word_in(page, cell, cell / rounds_per_page);
    if (!roaring_bitmap_contains_range(cells.get(), cell, (cell | (rounds_per_word - 1)) + 1)) {
      word |= bit_of(cell);
    } else {
      word |= ~(bit_of(cell) - 1);
      roaring_move_uint32_iterator_equalorlarger(&next, cell | (rounds_per_word - 1));
    }
  }
  return page;
}

FilledCells::Page& FilledCells::page_of(Round round) {
  const auto found = pages_.find(round / rounds_per_page);
  if (found == pages_.end()) return unpack(round / rounds_per_page);
  found->second.is_used = true;
  return found->second;
}

FilledCells::Word& FilledCells::word_in(Page& page, Round round, std::uint32_t position) const {
  std::vector<Word>& words = page.words[round % rounds_per_page / rounds_per_word];
  if (words.empty()) words.resize(ends_.size());
  return words[position];
}

FilledCells::Word FilledCells::word_of(Round round, std::uint32_t position) {
  if (round - round % rounds_per_word >= ends_[position]) return 0;
  const std::vector<Word>& words = page_of(round).words[round % rounds_per_page / rounds_per_word];
  return words.empty() ? 0 : words[position];
}

[[gnu::flatten]] bool FilledCells::fill(Round round, std::uint32_t position) {
  ends_[position] = std::max(ends_[position], round + 1);
  Word& word = word_in(page_of(round), round, position);
  return (std::exchange(word, word | bit_of(round)) & bit_of(round)) == 0;
}

bool FilledCells::finds_filled(RoundRange rounds, std::uint32_t position) {
  static_assert(rounds_per_word == block_rows);
  for (Round start = rounds.first - rounds.first % rounds_per_word; start < rounds.end;
       start += rounds_per_word) {
    if ((word_of(start, position) & mask_of(rounds, start)) != 0) return true;
  }
  return false;
}

void FilledCells::fill_all(RoundRange rounds, std::span<const std::uint32_t> positions) {
  for (const std::uint32_t position : positions) ends_[position] = std::max(ends_[position], rounds.end);
  for (Round start = rounds.first - rounds.first % rounds_per_word; start < rounds.end;
       start += rounds_per_word) {
    Word* const words = &word_in(page_of(start), start, 0);
    const Word bits = mask_of(rounds, start);
    for (const std::uint32_t position : positions) words[position] |= bits;
  }
}

void FilledCells::empty_all(RoundRange rounds, std::uint32_t position) {
  for (Round start = rounds.first - rounds.first % rounds_per_word; start < rounds.end;
       start += rounds_per_word)
    word_in(page_of(start), start, position) &= ~mask_of(rounds, start);
}

Round FilledCells::first_empty(Round round, std::uint32_t position) {
  while (true) {
    const int filled = std::countr_one(word_of(round, position) >> round % rounds_per_word);
    round += filled;
    if (filled == 0 || round % rounds_per_word != 0) return round;
  }
}

RoundSet FilledCells::filled_from(Round round, std::uint32_t position) {
  RoundSet rounds;
  for (; round < ends_[position]; ++round) {
    const auto next_in = [&](const auto& pages) {
      const auto page = pages.lower_bound(round / rounds_per_page);
      return page == pages.end() ? no_round : page->first * rounds_per_page;
    };
    round = std::max(round, std::min(next_in(pages_), next_in(packed_)));
    if (is_filled(round, position)) rounds.add({round, round + 1});
  }
  return rounds;
}

void FilledCells::forget_below(Round round) {
  pages_.erase(pages_.begin(), pages_.lower_bound(round / rounds_per_page));
  while (!packed_.empty() && packed_.begin()->first < round / rounds_per_page)
    packed_bytes_ -= packed_.extract(packed_.begin()).mapped().size();
}

void FilledCells::pack_unused() {
  for (auto next = pages_.begin(); next != pages_.end();) {
    auto& [number, page] = *next;
    if (!page.is_used) packed_bytes_ += (packed_[number] = packed_form(page)).size();
    next = std::exchange(page.is_used, false) ? std::next(next) : pages_.erase(next);
  }
}

void FilledCells::save(ByteWriter& out) const {
  std::map<std::uint64_t, Bytes> others;
  for (const auto& [number, page] : pages_) others[number] = packed_form(page);
  encode_all(out, ends_, packed_, others);
}

void FilledCells::load(ByteReader& in) {
  const std::size_t sensor_count = ends_.size();
  std::map<std::uint64_t, Bytes> others;
  decode_all(in, ends_, packed_, others);
  packed_.merge(others);
  packed_bytes_ = 0;
  for (const auto& [number, bytes] : packed_) packed_bytes_ += bytes.size();
  require_format(ends_.size() == sensor_count, "filled cells are of other sensors");
}

}  // namespace grove::gateway
