#pragma once

#include "gateway/spool/spool.h"
#include "lab/load/lane.h"
#include "protocol/source/report_line.h"

namespace grove::load {

// Gets a lane's seats from the collector, and tells it when they have ended. A load meets no edit or restore,
// so it has one lease.
class LoadSeats {
 public:
  // Keeps the spool.
  LoadSeats(gateway::Spool& spool, const Lane& lane);

  // Null until the collector knows it.
  gateway::SpooledLease* lease() const { return is_known_ ? lease_ : nullptr; }
  Pass pass() const { return {history_}; }
  // The collector has heard that all is delivered.
  bool has_left() const;

  // Takes the line's replies, and gives it the report that is due.
  void tend(ReportLine& line);
  // Its line is a new one.
  void ask_again() { asked_ = 0; }
  // It takes no reading from this round on.
  void close(Round end);
  void mark_delivered();

 private:
  void hear(const GatewayAnswer& answer);
  const gateway::Spool::Account& account() const { return spool_.accounts().at(segment_); }

  gateway::Spool& spool_;
  SegmentId segment_;
  JournalId journal_;
  bool has_journal_ = false;
  HistoryId history_ = 0;
  gateway::SpooledLease* lease_ = nullptr;
  bool is_known_ = false;
  std::uint64_t asked_ = 0;  // These two are serials.
  std::uint64_t told_ = 0;
};

}  // namespace grove::load
