#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "lab/load/readings.h"
#include "lab/load/scorer.h"

namespace grove::load {

// Some readings of a lane. Sensors are indexes into Lane::sensors.
struct Rectangle {
  RoundRange rounds;
  std::uint32_t first_sensor = 0;
  std::uint32_t end_sensor = 0;
};

// What one source sent and heard. A reading enters the record's fingerprints when it is sent, and is
// computed again and taken out if it is refused. Times count from the run's start.
class VerdictBook {
 public:
  // Keeps the references. record.terms must be set before the first reading.
  VerdictBook(const Lane& lane, const LoadOptions& options, unsigned life, const Board& board,
              check::LoadRecord& record, SegmentTally& tally);

  // The values to submit for `round`. Follow it with on_submitted.
  std::span<const std::uint64_t> prepare(Round round);
  // `lead` is how much sooner the round is due here than at other sources.
  void on_submitted(Round round, Micros due, std::optional<Verdict> refusal, Micros lead = 0);
  void on_verdicts(const Rectangle& readings, Verdict verdict, Micros now);

  // Refusals of the rounds that `predecessor` takes are expected.
  void take_over_from(const VerdictBook& predecessor);
  // From now on `fenced` is what this source should hear.
  void expect_fence() { fence_expected_ = true; }
  // For a source that crashed: its unanswered readings are counted, except where its successor's are.
  void on_successor_saved(const Rectangle& readings);
  // Notes the readings that never had a verdict.
  void close();

  std::optional<Round> oldest_unanswered() const;
  Scorer& scorer() { return scorer_; }

 private:
  struct Row {
    Round round = 0;
    Micros due = 0;
    std::uint32_t readings = 0;
    std::uint32_t unanswered = 0;
  };

  template <class Visit>
  void for_each_unanswered(const Rectangle& readings, Visit visit);
  check::Fingerprint recompute(Round round, std::uint32_t first_sensor, std::uint32_t end_sensor);
  void count_refused(Round round, Micros due, std::uint64_t readings, Verdict verdict);

  const Lane& lane_;
  Readings readings_;
  Readings recomputed_;  // A verdict can come while the source is taking the values of the other.
  check::LoadRecord& record_;
  Scorer scorer_;
  // The end of the rounds that the source took. Shared, since it goes on taking them until a twin fences it.
  const std::shared_ptr<Round> taken_below_ = std::make_shared<Round>(0);
  std::shared_ptr<const Round> contested_below_;  // The predecessor's.
  bool has_saved_ = false;
  bool fence_expected_ = false;

  check::Fingerprint prepared_;
  std::deque<Row> rows_;               // From the oldest unanswered on, so the source's buffer bounds it.
  std::vector<Round> answered_below_;  // By sensor.
};

}  // namespace grove::load
