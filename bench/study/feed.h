#pragma once

#include <deque>
#include <vector>

#include "protocol/source/source.h"
#include "study/stage.h"

namespace grove::study {

// One source and its load, as `grove bench` makes them. It cycles through a few random rows.
class Feed final : private Machine {
 public:
  Feed(Stage& stage, const std::vector<SensorId>& sensors, Micros lateness);

  // At full speed a late feed trails an on-time one of its segment.
  void add_trailer(Feed& trailer) { trailers_.push_back(&trailer); }
  // It stays connected and offers nothing more.
  void stall() { stalled_ = true; }
  bool attached() const { return source_.attached(); }

  sim::Host& host;

 private:
  struct Row {
    std::vector<std::uint64_t> values;
    std::uint64_t checksum = 0;
  };
  struct Batch {
    Round end = 0;
    Micros due = 0;
  };

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    source_.on_connected(connection, peer, now);
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    source_.on_bytes(connection, bytes, now);
  }
  void on_closed(ConnectionId connection, Micros now) override { source_.on_closed(connection, now); }
  Micros poll(Micros now) override;

  Micros offer_on_schedule(Micros now);
  Micros offer_on_credit(Micros now);
  Micros offer_behind_leader(Micros now);
  void offer_next(Micros due);
  void on_verdicts(const VerdictRun& run);
  std::uint64_t checksum_of(std::size_t position, std::uint64_t value) const;
  std::uint64_t cells_to_next_skip();

  Stage& stage_;
  SourceConfig config_;
  Source source_;
  Micros lateness_;
  Micros phase_;
  std::vector<Row> rows_;
  Row row_;
  std::uint64_t next_skip_;  // In cells from the start of the next row.
  Round next_round_ = 0;
  Round saved_below_ = 0;
  bool stalled_ = false;
  std::deque<Batch> unanswered_;
  std::deque<Batch> admitted_;  // By the feed that this one trails.
  std::vector<Feed*> trailers_;
};

}  // namespace grove::study
