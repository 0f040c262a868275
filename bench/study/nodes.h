#pragma once

#include <optional>

#include "nodes/replica/replica_machine.h"
#include "protocol/relay/relay.h"
#include "study/stage.h"
#include "study/tap.h"
#include "support/memory_storage.h"

namespace grove::study {

// A relay whose memory and frames are counted.
class RelayNode final : private Machine {
 public:
  RelayNode(Stage& stage, const RelayConfig& config, const std::string& name);

  sim::Host& host;
  Tap tap{host};
  Heap heap;

 private:
  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

  std::optional<Relay> relay_;
};

// A collector replica whose calls are timed on the real processor, since they take no virtual time.
class ReplicaNode final : private ReplicaMachine, private CollectorHost {
 public:
  static constexpr std::uint32_t count = 3;

  ReplicaNode(Stage& stage, ReplicaId id);

  const Collector& collector() const { return collector_; }

  sim::Host& host;
  Tap tap{host};
  Micros cpu_time = 0;
  Micros longest_call = 0;
  Micros longest_planning = 0;

 private:
  class Stopwatch;

  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  Micros poll(Micros now) override;
  Parts parts() override { return {consensus_, collector_, disk_}; }

  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) override;
  void on_restored(LogIndex /*index*/, const Ledger& /*ledger*/) override {}
  void start_planning(std::shared_ptr<const Campus> campus, LinkRates rates) override;
  Micros unix_time() override { return 1'800'000'000 * second + stage_.network.now(); }
  void note(std::string_view text) override;

  Stage& stage_;
  testing::MemoryStorage disk_ = testing::MemoryStorage::bootstrapped();
  Consensus consensus_;
  Collector collector_;
  bool syncing_ = false;
};

}  // namespace grove::study
