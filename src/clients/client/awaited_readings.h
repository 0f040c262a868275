#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <deque>
#include <span>

#include "base/units.h"
#include "model/moments/source_sensor.h"

namespace grove {

// Which readings of one source still lack a verdict, at a bit each. A source answers for rectangles of
// rounds and sensors, which include skips; this turns them into single readings. The source's own buffer
// limit bounds it.
class AwaitedReadings {
 public:
  explicit AwaitedReadings(std::size_t sensor_count) : words_per_row_((sensor_count + 63) / 64) {}

  bool empty() const { return rows_.empty(); }

  // Rounds must increase.
  void add(Round round, std::span<const std::uint64_t> steps) {
    Row& row = rows_.emplace_back(Row{round});
    for (std::size_t first = 0; first < steps.size(); first += 64) {
      std::uint64_t word = 0;
      for (std::size_t sensor = first; sensor < std::min(steps.size(), first + 64); ++sensor) {
        word |= std::uint64_t{steps[sensor] != no_reading} << (sensor - first);
      }
      words_.push_back(word);
      row.awaited += std::popcount(word);
    }
    if (row.awaited == 0) {
      rows_.pop_back();
      words_.resize(rows_.size() * words_per_row_);
    }
  }

  // Calls visit(round, sensor) for each awaited reading in the rectangle, and forgets it.
  template <class Visit>
  void answer(RoundRange rounds, std::size_t first_sensor, std::size_t end_sensor, Visit visit) {
    auto row = std::ranges::lower_bound(rows_, rounds.first, {}, &Row::round);
    for (; row != rows_.end() && row->round < rounds.end; ++row) {
      const auto row_start = static_cast<std::size_t>(row - rows_.begin()) * words_per_row_;
      for (std::size_t first = first_sensor / 64 * 64; first < end_sensor; first += 64) {
        std::uint64_t& word = words_[row_start + first / 64];
        std::uint64_t answered = word & bits_from(first_sensor, first) & ~bits_from(end_sensor, first);
        word ^= answered;
        row->awaited -= std::popcount(answered);
        for (; answered != 0; answered &= answered - 1) visit(row->round, first + std::countr_zero(answered));
      }
    }
    while (!rows_.empty() && rows_.front().awaited == 0) {
      rows_.pop_front();
      words_.erase(words_.begin(), words_.begin() + static_cast<std::ptrdiff_t>(words_per_row_));
    }
  }

 private:
  struct Row {
    Round round = 0;
    std::size_t awaited = 0;
  };

  // In the word that starts at sensor `first`, the bits of `sensor` and all later ones.
  static std::uint64_t bits_from(std::size_t sensor, std::size_t first) {
    if (sensor >= first + 64) return 0;
    return ~std::uint64_t{0} << (sensor > first ? sensor - first : 0);
  }

  std::size_t words_per_row_;
  std::deque<Row> rows_;
  std::deque<std::uint64_t> words_;
};

}  // namespace grove
