#pragma once

#include <deque>
#include <memory>
#include <span>

#include "io/deploy/deployment.h"
#include "lab/load/board.h"
#include "lab/load/child_process.h"
#include "lab/load/load_options.h"

namespace grove::load {

// The sources of some segments, in worker processes, since one process cannot open a connection for each
// of 24,000 sensors. Destroying it kills them. Calls throw UserError once a worker has failed.
class Load {
 public:
  // Forks, so call it before starting any thread. The sources begin to attach.
  Load(const Deployment& deployment, const Campus& campus, std::span<const SegmentId> segments,
       const LoadOptions& options);

  std::uint64_t source_count() const { return source_count_; }
  std::vector<pid_t> pids() const;
  const LoadOptions& options() const { return options_; }
  const Board& board() const { return *board_; }

  // Before start(). The times are from the run's start.
  void expect_trouble(Micros from, Micros until);
  // Fixes the run's terms and lets the sources offer. A live load needs an attached source first.
  void start();
  Micros run_time() const;
  void stop_offering();
  void give_up() { board_->give_up = true; }

  // Call it just before the fault strikes. Returns its number in LoadRecord::fault_waits.
  std::uint32_t announce_fault(std::span<const SegmentId> segments, FaultNotice::SourceFault source_fault,
                               std::optional<Micros> lasts);

  Absence& absence(SegmentId segment) { return board_->absences[segment]; }

  bool finished();
  // Only once every worker has finished.
  check::LoadRecord record() const;

 private:
  const LoadOptions options_;
  const std::shared_ptr<Board> board_;
  std::uint64_t source_count_ = 0;
  std::deque<ChildProcess> workers_;
};

}  // namespace grove::load
