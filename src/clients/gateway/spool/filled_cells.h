#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <map>
#include <utility>

#include "clients/gateway/spool/spool_disk.h"
#include "model/moments/round_set.h"

namespace grove::gateway {

// Which sensors have a reading in which rounds, by pages of rounds. A page is plain bits in memory, and a
// compressed bitmap on disk. Only pages that were used since the checkpoint before last are in memory, so
// days of lateness cost disk and not memory.
class FilledCells {
 public:
  static constexpr Round rounds_per_page = 1024;

  // Keeps the reference.
  FilledCells(SpoolDisk& disk, std::uint64_t key) : disk_(&disk), key_(key) {}

  // False if the cell was filled already.
  bool fill(Round round, SensorId sensor);
  // False, with nothing changed, if one was.
  bool fill(RoundRange rounds, SensorId sensor);
  bool any_filled(RoundRange rounds, SensorId sensor);
  // The first round from this one on that the sensor has not filled.
  Round first_empty(Round round, SensorId sensor);
  bool is_filled(Round round, SensorId sensor) { return (word_of(round, sensor) & bit_of(round)) != 0; }
  // A page as it is stored. Adding one throws MalformedInput if it is damaged.
  Bytes page(std::uint64_t number) { return stored_form(page_of(number * rounds_per_page)); }
  void add_page(std::uint64_t number, ByteView bytes);
  // The number of the last page before this one that may have a filled cell, if any.
  std::optional<std::uint64_t> page_before(std::uint64_t number) const;
  // One sensor's cells of such a page, as another's.
  static Bytes renumbered(ByteView page, SensorId from, SensorId to);
  // The cells of such a page that lie in each sensor's rounds. It has none of other sensors.
  static Bytes cut_to(std::uint64_t number, ByteView page, const std::map<SensorId, RoundSet>& rounds);
  // Those that have a cell in such a page.
  static std::vector<SensorId> sensors_in(ByteView page);
  // Cells before this round may count as empty from now on.
  void forget_below(Round round);
  // Earlier rounds can be filled again. What was forgotten may stay so.
  void stop_forgetting() { first_kept_ = 0; }

  // Adds the changed pages, and drops unused ones from memory. The last checkpoint must be on disk.
  void add_to(Checkpoint& checkpoint);
  // Roughly, the memory that pages have taken since the last call or checkpoint.
  std::size_t take_opened_bytes() { return std::exchange(opened_bytes_, 0); }

 private:
  using Word = std::uint64_t;
  static constexpr Round rounds_per_word = 64;

  struct Page {
    // By rounds and then by the sensor's place, so that neighbours share lines of the cache. Missing ones are
    // 0.
    std::array<std::vector<Word>, rounds_per_page / rounds_per_word> words;
    bool changed = false;  // Since the last checkpoint, like the next.
    bool is_used = true;
  };

  static Word bit_of(Round round) { return Word{1} << round % rounds_per_word; }
  Bytes stored_form(const Page& page) const;
  void add_stored(Page& page, ByteView stored);
  Page& open_page(std::uint64_t number);
  Page& page_of(Round round);
  std::size_t place_of(SensorId sensor);
  Word& word_in(Page& page, Round round, SensorId sensor);
  Word& word_to_change(Round round, SensorId sensor);
  Word word_of(Round round, SensorId sensor);

  SpoolDisk* disk_;
  std::uint64_t key_;
  std::map<std::uint64_t, Page> pages_;
  std::vector<SensorId> sensors_;  // By place, in the order in which they came up.
  absl::flat_hash_map<SensorId, std::size_t> places_;
  std::size_t last_place_ = 0;
  std::uint64_t first_kept_ = 0;
  std::size_t opened_bytes_ = 0;
};

}  // namespace grove::gateway
