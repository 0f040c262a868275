#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "model/moments/round_set.h"

namespace grove::gateway {

// Which of a lease's sensors have a reading in which rounds, by pages of rounds. A page is plain bits while
// it is in use, and otherwise a compressed bitmap, so days of lateness cost little.
class FilledCells {
 public:
  static constexpr Round rounds_per_page = 1024;

  explicit FilledCells(std::size_t sensor_count = 0) : ends_(sensor_count) {}

  // False if the cell was filled already.
  bool fill(Round round, std::uint32_t position);
  void fill_all(RoundRange rounds, std::uint32_t position) { fill_all(rounds, {&position, 1}); }
  void fill_all(RoundRange rounds, std::span<const std::uint32_t> positions);
  void empty_all(RoundRange rounds, std::uint32_t position);
  bool is_filled(Round round, std::uint32_t position) {
    return (word_of(round, position) & bit_of(round)) != 0;
  }
  bool any_filled(RoundRange rounds, std::uint32_t position) {
    return rounds.first < ends_[position] && finds_filled(rounds, position);
  }
  // The first round from this one on that the sensor has not filled.
  Round first_empty(Round round, std::uint32_t position);
  RoundSet filled_from(Round round, std::uint32_t position);
  // The round after the last that it has ever filled, or 0.
  Round end_of(std::uint32_t position) const { return ends_[position]; }

  // Cells before this round may count as empty from now on.
  void forget_below(Round round);
  // Compresses the pages that have not been used since the last call.
  void pack_unused();
  std::size_t packed_bytes() const { return packed_bytes_; }

  void save(ByteWriter& out) const;
  // Throws MalformedInput.
  void load(ByteReader& in);

 private:
  using Word = std::uint64_t;
  static constexpr Round rounds_per_word = 64;

  struct Page {
    // By rounds and then by position, so that neighbours share lines of the cache. Missing ones are 0.
    std::array<std::vector<Word>, rounds_per_page / rounds_per_word> words;
    bool is_used = true;
  };

  static Word bit_of(Round round) { return Word{1} << round % rounds_per_word; }
  bool finds_filled(RoundRange rounds, std::uint32_t position);
  Bytes packed_form(const Page& page) const;
  Page& unpack(std::uint64_t number);
  Page& page_of(Round round);
  Word& word_in(Page& page, Round round, std::uint32_t position) const;
  Word word_of(Round round, std::uint32_t position);

  std::map<std::uint64_t, Page> pages_;
  std::map<std::uint64_t, Bytes> packed_;  // The other pages.
  std::size_t packed_bytes_ = 0;
  std::vector<Round> ends_;  // By position.
};

}  // namespace grove::gateway
