#pragma once

#include <deque>
#include <memory>

#include "io/net/tls_transport.h"
#include "lab/load/offerer.h"
#include "lab/load/verdict_book.h"

namespace grove::load {

// One source with its connection, offering a lane's readings as they come due.
class Feeder final : public Offerer {
 public:
  // Keeps the references.
  Feeder(Workbench& bench, const Lane& lane, NetworkSettings network);

  // At full speed nothing has a time of its own, so a late lane trails this one.
  void lead(Feeder& late) { trailers_.push_back(&late); }

  // It has other values, from this one's oldest unanswered round.
  std::unique_ptr<Offerer> make_successor(FaultNotice::SourceFault fault) override;

  // For a load with a fixed rate.
  void run_ahead();
  void wake() override { transport_.wake(); }
  void report() override;
  void close() override;
  Micros poll(Micros now) override;

 private:
  struct Admission {
    Micros at = 0;
    Round end = 0;
  };

  Feeder(Workbench& bench, const Lane& lane, NetworkSettings network, unsigned life, Round first_round);

  void on_verdicts(const VerdictRun& run);
  Source& source() override { return source_; }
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
