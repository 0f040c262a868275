#pragma once

#include "gateway/admission/round_feed.h"
#include "io/net/tls_transport.h"
#include "lab/load/cable.h"
#include "lab/load/load_seats.h"
#include "lab/load/load_spool.h"
#include "lab/load/logger.h"

namespace grove::load {

// A segment behind a gateway. Its loggers put their readings into the gateway's spool, and the gateway's feed
// takes them from there. Only the parsing is left out, and the run's clock stands in for the cluster's.
class LoggedSegment final : public Offerer, private gateway::FeedListener {
 public:
  // Keeps the references.
  LoggedSegment(Workbench& bench, const Lane& lane, NetworkSettings network, LoadSpool& spool);

  // It goes on from the spool, as a gateway does after a crash.
  std::unique_ptr<Offerer> make_successor(FaultNotice::SourceFault fault) override;
  void wake() override { transport_.wake(); }
  void report() override;
  void close() override;
  bool finished() override { return senders_->seats.has_left(); }
  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  // What outlasts a crash.
  struct Senders {
    LoadSeats seats;
    std::deque<Logger> loggers;
    Round ended = 0;  // The sensors have had the rounds before this.
    bool has_started = false;
    bool has_stopped = false;
    // At full speed: how fast rows were answered, as last measured, and where they stood then.
    double rows_per_s = 0;
    Round measured_row = 0;
    Micros measured_at = 0;
  };

  LoggedSegment(Workbench& bench, const Lane& lane, NetworkSettings network, LoadSpool& spool,
                std::unique_ptr<Senders> senders);

  Source& source() override { return feed_->source(); }
  void on_answered(const gateway::SpooledLease& lease, const gateway::RowStore::Slice& readings,
                   Verdict verdict) override;
  void on_answered(const gateway::SpooledLease& lease, std::span<const Addition> readings,
                   Verdict verdict) override;
  void score(std::uint32_t position, Round round, std::uint64_t readings, Verdict verdict);
  void score_saved();

  void follow_absence();
  Micros longest_flush() const { return std::ranges::max(lane_.loggers); }
  double rounds_per_s() const;
  Micros feed(Micros now);
  void start();
  // These return when to call them again, from the run's start.
  Micros run(Micros now);
  Micros deliver(Logger& logger, Micros now);
  void advance_clock(Micros now);
  Round sealable_below(Micros now) const;

  Workbench& bench_;
  const Lane& lane_;
  const NetworkSettings network_;
  LoadSpool& spool_;
  gateway::SpooledLease* lease_ = nullptr;
  const bool is_first_life_;
  std::unique_ptr<Senders> senders_;
  TlsTransport transport_;
  Cable cable_{transport_};
  ReportLine line_;
  std::optional<gateway::RoundFeed> feed_;  // Once it has its lease.
  Scorer scorer_;
  // Saved readings that came together are scored together.
  Micros saved_arrival_ = 0;
  std::uint64_t saved_readings_ = 0;
};

}  // namespace grove::load
