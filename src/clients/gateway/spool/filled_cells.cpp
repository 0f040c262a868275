#include "clients/gateway/spool/filled_cells.h"

#include <roaring/roaring.h>

#include <memory>
#include <utility>

#include "base/assert.h"
#include "clients/gateway/spool/strip.h"
#include "model/moments/sensor_set.h"

namespace grove::gateway {
namespace {

constexpr std::size_t empty_page_bytes = 512;

// As stored, a sensor's rounds are neighbours, so a steady or a dead sensor is one run.
using Bitmap = std::unique_ptr<roaring_bitmap_t, decltype(&roaring_bitmap_free)>;
static_assert(max_sensor_ids * FilledCells::rounds_per_page <= std::uint64_t{1} << 32);

Bitmap bitmap_of(ByteView stored) {
  Bitmap cells(
      roaring_bitmap_portable_deserialize_safe(reinterpret_cast<const char*>(stored.data()), stored.size()),
      roaring_bitmap_free);
  require_format(cells != nullptr, "a page of the spool's filled cells is damaged");
  return cells;
}

Bytes bytes_of(const Bitmap& cells) {
  roaring_bitmap_run_optimize(cells.get());
  Bytes bytes(roaring_bitmap_portable_size_in_bytes(cells.get()));
  roaring_bitmap_portable_serialize(cells.get(), reinterpret_cast<char*>(bytes.data()));
  return bytes;
}

}  // namespace

Bytes FilledCells::renumbered(ByteView page, SensorId from, SensorId to) {
  const Bitmap cells = bitmap_of(page);
  const Bitmap copy(roaring_bitmap_create(), roaring_bitmap_free);
  for (Round round = 0; round < rounds_per_page; ++round) {
    if (roaring_bitmap_contains(cells.get(), from * rounds_per_page + round))
      roaring_bitmap_add(copy.get(), to * rounds_per_page + round);
  }
  return bytes_of(copy);
}

Bytes FilledCells::cut_to(std::uint64_t number, ByteView page, const std::map<SensorId, RoundSet>& rounds) {
  const Bitmap kept(roaring_bitmap_create(), roaring_bitmap_free);
  const Round first = number * rounds_per_page;
  for (const auto& [sensor, own] : rounds) {
    const auto cell_of = [&, id = sensor](Round round) {
      return id * rounds_per_page + std::clamp(round, first, first + rounds_per_page) - first;
    };
    for (const RoundRange range : own.ranges())
      roaring_bitmap_add_range(kept.get(), cell_of(range.first), cell_of(range.end));
  }
  roaring_bitmap_and_inplace(kept.get(), bitmap_of(page).get());
  return bytes_of(kept);
}

std::vector<SensorId> FilledCells::sensors_in(ByteView page) {
  std::vector<SensorId> sensors;
  const Bitmap cells = bitmap_of(page);
  roaring_uint32_iterator_t next;
  for (roaring_init_iterator(cells.get(), &next); next.has_value; roaring_advance_uint32_iterator(&next)) {
    const SensorId sensor = next.current_value / rounds_per_page;
    if (sensors.empty() || sensors.back() != sensor) sensors.push_back(sensor);
  }
  return sensors;
}

void FilledCells::add_stored(Page& page, ByteView stored) {
  if (stored.empty()) return;
  const Bitmap cells = bitmap_of(stored);
  roaring_uint32_iterator_t next;
  for (roaring_init_iterator(cells.get(), &next); next.has_value;) {
    const std::uint32_t cell = next.current_value;
    Word& word = word_in(page, cell, cell / rounds_per_page);
    if (!roaring_bitmap_contains_range(cells.get(), cell, (cell | (rounds_per_word - 1)) + 1)) {
      word |= bit_of(cell);
    } else {
      word |= ~(bit_of(cell) - 1);
      roaring_move_uint32_iterator_equalorlarger(&next, cell | (rounds_per_word - 1));
    }
    roaring_advance_uint32_iterator(&next);
  }
}

Bytes FilledCells::stored_form(const Page& page) const {
  std::vector<std::pair<SensorId, std::size_t>> places(places_.begin(), places_.end());
  std::ranges::sort(places);
  const Bitmap cells(roaring_bitmap_create(), roaring_bitmap_free);
  RoundRange run;
  for (const auto& [sensor, place] : places) {
    for (std::uint64_t start = sensor * rounds_per_page; const std::vector<Word>& words : page.words) {
      for (Word word = place < words.size() ? words[place] : 0; word != 0;) {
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
  return bytes_of(cells);
}

[[gnu::noinline]] FilledCells::Page& FilledCells::open_page(std::uint64_t number) {
  Page page;
  add_stored(page, disk_->read_page({key_, number}));
  opened_bytes_ += empty_page_bytes;
  return pages_[number] = std::move(page);
}

std::optional<std::uint64_t> FilledCells::page_before(std::uint64_t number) const {
  const std::optional<std::uint64_t> stored = disk_->page_before({key_, number});
  const auto next = pages_.lower_bound(number);
  return next == pages_.begin() ? stored : std::max(stored, std::optional(std::prev(next)->first));
}

FilledCells::Page& FilledCells::page_of(Round round) {
  const auto found = pages_.find(round / rounds_per_page);
  if (found == pages_.end()) return open_page(round / rounds_per_page);
  found->second.is_used = true;
  return found->second;
}

// Senders keep to one sensor, or to their order.
std::size_t FilledCells::place_of(SensorId sensor) {
  for (const std::size_t guess : {last_place_ + 1, last_place_, std::size_t{0}}) {
    if (guess < sensors_.size() && sensors_[guess] == sensor) return last_place_ = guess;
  }
  const auto [place, is_new] = places_.try_emplace(sensor, sensors_.size());
  if (is_new) sensors_.push_back(sensor);
  return last_place_ = place->second;
}

FilledCells::Word& FilledCells::word_in(Page& page, Round round, SensorId sensor) {
  const std::size_t place = place_of(sensor);
  std::vector<Word>& words = page.words[round % rounds_per_page / rounds_per_word];
  if (place >= words.size()) {
    opened_bytes_ += (sensors_.size() - words.size()) * sizeof(Word);
    words.resize(sensors_.size());
  }
  return words[place];
}

FilledCells::Word& FilledCells::word_to_change(Round round, SensorId sensor) {
  GROVE_ASSERT(round / rounds_per_page >= first_kept_);
  Page& page = page_of(round);
  page.changed = true;
  return word_in(page, round, sensor);
}

FilledCells::Word FilledCells::word_of(Round round, SensorId sensor) {
  if (round / rounds_per_page < first_kept_) return 0;
  const std::vector<Word>& words = page_of(round).words[round % rounds_per_page / rounds_per_word];
  const std::size_t place = place_of(sensor);
  return place < words.size() ? words[place] : 0;
}

[[gnu::flatten]] bool FilledCells::fill(Round round, SensorId sensor) {
  Word& word = word_to_change(round, sensor);
  return (std::exchange(word, word | bit_of(round)) & bit_of(round)) == 0;
}

bool FilledCells::any_filled(RoundRange rounds, SensorId sensor) {
  static_assert(rounds_per_word == block_rows);
  for (Round start = rounds.first - rounds.first % rounds_per_word; start < rounds.end;
       start += rounds_per_word) {
    if ((word_of(start, sensor) & mask_of(rounds, start)) != 0) return true;
  }
  return false;
}

bool FilledCells::fill(RoundRange rounds, SensorId sensor) {
  if (any_filled(rounds, sensor)) return false;
  const Round first = rounds.first - rounds.first % rounds_per_word;
  for (Round start = first; start < rounds.end; start += rounds_per_word)
    word_to_change(start, sensor) |= mask_of(rounds, start);
  return true;
}

Round FilledCells::first_empty(Round round, SensorId sensor) {
  while (true) {
    const int filled = std::countr_one(word_of(round, sensor) >> round % rounds_per_word);
    round += filled;
    if (filled == 0 || round % rounds_per_word != 0) return round;
  }
}

void FilledCells::add_page(std::uint64_t number, ByteView bytes) {
  Page& page = page_of(number * rounds_per_page);
  page.changed = true;
  add_stored(page, bytes);
}

void FilledCells::forget_below(Round round) {
  first_kept_ = std::max(first_kept_, round / rounds_per_page);
  pages_.erase(pages_.begin(), pages_.lower_bound(first_kept_));
}

void FilledCells::add_to(Checkpoint& checkpoint) {
  std::erase_if(pages_, [](const auto& entry) { return !entry.second.is_used; });
  for (auto& [number, page] : pages_) {
    if (page.changed) checkpoint.pages.push_back({{key_, number}, stored_form(page)});
    page.changed = page.is_used = false;
  }
  checkpoint.first_kept.push_back({key_, first_kept_});
  opened_bytes_ = 0;
}

}  // namespace grove::gateway
