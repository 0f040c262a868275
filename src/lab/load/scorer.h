#pragma once

#include <optional>
#include <utility>

#include "lab/load/board.h"
#include "lab/load/lane.h"

namespace grove::load {

// What the sources of a segment share. Only the end of the run shows whether they were victims.
struct SegmentTally {
  check::Exposure exposure;
  std::optional<std::uint32_t> last_fault;
};

// Enters one source's readings and waits in the record. Times count from the run's start.
class Scorer {
 public:
  // Keeps the references. record.terms must be set before the first reading.
  Scorer(const Lane& lane, const Board& board, check::LoadRecord& record, SegmentTally& tally)
      : lane_(lane), board_(board), record_(record), share_(record.buildings[lane.building]), tally_(tally) {}

  void add_to_fingerprints(Round round, const check::Fingerprint& fingerprint, Micros due = never);
  void count_offered(Micros due, std::uint64_t readings);
  void count_saved(Micros due, std::uint64_t readings, Micros now);
  void count_refused(Micros due, std::uint64_t readings, Verdict verdict);
  void count_wait(Micros due, std::uint64_t readings, Micros wait);
  // `rounds` is the source's total so far.
  void note_resent(std::uint64_t rounds, Micros now);

  // Hands the board the counts since the last call.
  void report(Board& board) {
    if (saved_ > 0) board.saved += std::exchange(saved_, 0);
    if (refused_ > 0) board.refused += std::exchange(refused_, 0);
  }

 private:
  // Whether the segment has been away since then.
  bool is_backlog(Micros due) const;
  Micros trouble_from() const;
  void note_catching_up(Micros due, Micros now);

  const Lane& lane_;
  const Board& board_;
  check::LoadRecord& record_;
  check::Share& share_;
  SegmentTally& tally_;
  std::uint64_t resent_rounds_ = 0;
  std::uint64_t saved_ = 0;
  std::uint64_t refused_ = 0;
};

}  // namespace grove::load
