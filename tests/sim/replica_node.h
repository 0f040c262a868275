#pragma once

#include <optional>

#include "nodes/replica/replica_machine.h"
#include "sim/auditor.h"
#include "support/memory_storage.h"

namespace grove::sim {

// What the parts of one simulated deployment share.
struct Stage {
  Stage(std::uint64_t seed, Campus campus_file)
      : random(seed), campus(std::make_shared<const Campus>(std::move(campus_file))) {}

  void log(std::string_view who, std::string_view text) const;

  Random random;
  std::shared_ptr<const Campus> campus;                         // The latest that is committed.
  std::vector<std::shared_ptr<const Campus>> editions{campus};  // All of them, even after a restore.
  std::function<void()> on_campus_changed;
  std::function<void(const AppliedEntry&, const LogEntry&, const Ledger&)> on_applied;  // By any replica.
  Network network{random};
  Auditor auditor{network};
  bool audited = true;  // Not while frames are forged, since the promises assume honest nodes.
  bool verbose = false;
  Micros max_sync_time = 2 * millisecond;
};

// A collector process and its disk.
class ReplicaNode final : private ReplicaMachine, private CollectorHost {
 public:
  ReplicaNode(Stage& stage, ReplicaId id, std::uint32_t replica_count);

  void start();
  void crash(bool power_loss);
  // To any other replica, if it leads.
  void hand_over();
  bool is_handing_over() const { return consensus_->is_handing_over(); }
  // It never starts again, and nobody waits for it.
  void destroy();
  // Whether it holds all that was committed when it last started.
  bool caught_up() const {
    return destroyed_ || (has_heard_peers() && consensus_->applied_index() >= must_reach_);
  }
  bool has_heard_peers() const { return destroyed_ || (consensus_ && !consensus_->recovering()); }
  bool has_applied_its_log() const {
    return destroyed_ || (consensus_ && consensus_->applied_index() == disk.last().index);
  }
  bool is_up_to_date() const {
    return consensus_->applied_index() >= std::max<LogIndex>(stage_.auditor.committed_index(), 1);
  }
  std::vector<NodeId> linked_relays() { return collector_->linked_relays(stage_.network.now()); }
  LogIndex applied_index() const { return consensus_->applied_index(); }
  std::uint64_t leading_term() const { return host.running() ? consensus_->leading_term() : 0; }
  bool leads() const { return leading_term() != 0; }
  // What the status asks of the operator when an empty disk and a restart coincide.
  void override_if_empty();
  void set_disk_full(bool full);
  // Each sync takes this much longer.
  void set_disk_delay(Micros delay) { disk_delay_ = delay; }
  // What a real replica does with the others' bulletins.
  void compare_with(std::deque<ReplicaNode>& replicas);
  Ailment ailment() const { return vitals().ailment; }
  // Its Unix time is the network's plus this. Call it before it first leads.
  Micros clock() const { return clock_offset_ + stage_.network.now(); }
  void set_clock_offset(Micros offset) { clock_offset_ = offset; }
  // What retention does, in two steps: the log can be cut only at a checkpoint.
  void request_checkpoint();
  void cut_log();
  // Requires leads(). Throws UserError if another edit came first.
  void propose_campus(Campus next_version, SensorId lost_ids_end = 0);
  // Likewise. It retires the gateways that hold these sensors.
  void propose_expiry(const SensorSet& sensors);
  // Likewise. It stands for the API.
  void answer(GatewayReport report, std::function<void(GatewayAnswer)> on_answer) {
    collector_->answer(std::move(report), std::move(on_answer));
    host.wake();
  }
  void call(const std::function<void(Collector&)>& request) {
    request(*collector_);
    host.wake();
  }
  // Checks, once the replica answers, that it knew all that was committed when it was asked.
  void read();
  const Collector& collector() const { return *collector_; }

  Host& host;
  testing::MemoryStorage disk = testing::MemoryStorage::bootstrapped();
  LostLog restore_note;

 private:
  Micros poll(Micros now) override;
  void check_first_survey(std::uint64_t restarts_before);
  Parts parts() override { return {*consensus_, *collector_, disk}; }

  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) override;
  void on_restored(LogIndex index, const Ledger& ledger) override;
  void start_planning(PlanJob job) override;
  LostLog lost_log(HistoryId /*of_backup*/) override { return restore_note; }
  Micros unix_time() override { return clock(); }
  void note(std::string_view text) override { stage_.log("replica " + host.identity().name, text); }

  Stage& stage_;
  ConsensusSettings settings_;
  Micros clock_offset_;
  std::optional<Consensus> consensus_;
  std::optional<Collector> collector_;
  std::uint64_t life_ = 0;
  bool destroyed_ = false;
  bool syncing_ = false;
  Micros disk_delay_ = 0;
  TimeSpent syncs_;
  LogIndex must_reach_ = 0;
  std::optional<HistoryId> planned_in_;  // By the last plan that it has applied.
  std::uint64_t checked_term_ = 0;
  std::map<std::uint64_t, LogIndex> open_reads_;
};

}  // namespace grove::sim
