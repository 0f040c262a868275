#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "results/index_file.h"
#include "results/sheet.h"
#include "results/view.h"

namespace grove {

// Where readings come in waves, the log has many records for each series and round. A fold has their sums for
// a run of rounds, as of some entry. Folds grow in memory while the summaries pass through the log, and go
// into the index once they are final or room is short. Any round may lack one, and is then read from the log.
class Folds {
 public:
  static constexpr std::size_t max_growing_bytes = std::size_t{64} << 20;

  explicit Folds(IndexFile& file) : file_(file) {}

  // For the summaries' thread. Nothing is found from here to the next begin_step, which says that the index
  // is of this log. Its entries will come in order, from the first that the summaries lack.
  void forget();
  void begin_step(const View& view, const SummaryMark& mark);
  void add(const DecodedEntry& entry);
  // Once the mark is stored.
  void end_step(const SummaryMark& mark);

  // For any thread. If it can, reads some of the first of `rounds`, with nothing that came after the view,
  // and returns the first entry that they may lack.
  std::optional<LogIndex> read_some(const View& view, RoundRange rounds, RoundTable& table) const;

 private:
  struct Growing {
    std::shared_ptr<Sheet> sheet;
    std::atomic<std::size_t> wave_records = 0;
  };

  Round block_length() const;
  std::size_t max_blocks() const;
  // Null if these rounds get no fold.
  Growing* block_at(Round first);
  // Returns whether it was worth storing.
  bool finish_oldest();

  IndexFile& file_;
  std::shared_ptr<const Campus> campus_;
  Sheet::Shape shape_;
  std::optional<Round> wanted_below_;  // Later rounds are tidy so far. Unset until the first entry.
  std::vector<RoundRange> passed_;     // Entries of these rounds may have gone by, so no block starts there.
  std::vector<StoredFold> unsaved_;

  // For changes to the rest, and for other threads.
  mutable std::mutex mutex_;
  bool is_trusted_ = false;
  LogIndex next_entry_ = 0;
  std::map<Round, Growing> growing_;
};

}  // namespace grove
