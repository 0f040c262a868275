#pragma once

#include <deque>
#include <map>
#include <memory>

#include "io/net/tls_transport.h"
#include "lab/load/verdict_book.h"
#include "model/campus/campus.h"
#include "protocol/source/source.h"

namespace grove::load {

// What the feeders of one worker share.
struct Workbench {
  const Campus& campus;
  const LoadOptions& options;
  Board& board;
  EventLoop& loop;
  check::LoadRecord record;
  std::map<SegmentId, SegmentTally> tallies;
  bool started = false;  // record.terms is set.

  Micros run_time() const { return EventLoop::now() - board.start; }
};

// One source with its connection, offering a lane's readings as they come due.
class Feeder final : public Machine {
 public:
  // Keeps the references.
  Feeder(Workbench& bench, const Lane& lane, NetworkSettings network);

  // At full speed nothing has a time of its own, so a late lane trails this one.
  void lead(Feeder& late) { trailers_.push_back(&late); }

  // A new source for the same sensors, with other values, from this one's oldest unanswered round.
  // After a crash, destroy this one. Null unless this one is attached and has caught up.
  std::unique_ptr<Feeder> make_successor(FaultNotice::SourceFault fault);

  // For a load with a fixed rate.
  void run_ahead();
  void wake() { transport_.wake(); }
  // Hands the board this feeder's counts since the last call.
  void report();
  bool was_attached() const { return was_attached_; }
  bool finished() const { return source_.stopped(); }
  void close();

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  struct Admission {
    Micros at = 0;
    Round end = 0;
  };

  Feeder(Workbench& bench, const Lane& lane, NetworkSettings network, unsigned life, Round first_round);

  void on_verdicts(const VerdictRun& run);
  void note_attachment();
  // Each returns when to offer again, from the run's start, or nullopt once all is offered.
  std::optional<Micros> offer_on_schedule(Micros now);
  std::optional<Micros> offer_on_credit(Micros now);
  std::optional<Micros> offer_behind_leader(Micros now);
  void offer_next(Micros due, Micros lead = 0);

  Workbench& bench_;
  const Lane& lane_;
  const NetworkSettings network_;
  const unsigned life_;
  Round next_round_;
  TlsTransport transport_;
  Source source_;
  std::unique_ptr<VerdictBook> book_;

  bool was_attached_ = false;
  bool said_goodbye_ = false;
  bool has_twin_ = false;
  Micros lead_ = 0;
  Micros leads_since_ = 0;
  std::vector<Feeder*> trailers_;
  std::deque<Admission> admissions_;  // The leader's offers in the last `lateness`.

  // A crashed source's fate is known only from its successor's verdicts, up to this round.
  std::unique_ptr<VerdictBook> crashed_book_;
  Round predecessor_end_ = 0;
};

}  // namespace grove::load
