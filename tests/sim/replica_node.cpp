#include "sim/replica_node.h"

#include <fmt/core.h>

namespace grove::sim {

void Stage::log(std::string_view who, std::string_view text) const {
  if (verbose) fmt::print("{:10.4f} {}: {}\n", static_cast<double>(network.now()) / second, who, text);
}

ReplicaNode::ReplicaNode(Stage& stage, ReplicaId id, std::uint32_t replica_count)
    : host(stage.network.add_host({Peer::Role::replica, std::to_string(id)})),
      stage_(stage),
      settings_{.id = id, .replica_count = replica_count, .checkpoints = {.interval_bytes = 100'000}},
      clock_offset_(1'800'000'000 * second + stage.random.between(0, 3600) * second) {}

void ReplicaNode::start() {
  if (destroyed_) return;
  planned_in_.reset();
  forget_vitals();
  syncs_ = {};
  settings_.seed = stage_.random.bits();
  must_reach_ = stage_.auditor.committed_index();
  consensus_.emplace(settings_, host, disk);
  collector_.emplace(stage_.campus, host, *consensus_, static_cast<CollectorHost&>(*this));
  consensus_->start(*collector_);
  host.start(*this);
}

void ReplicaNode::crash(bool power_loss) {
  host.crash(!power_loss || stage_.random.one_in(2));
  collector_.reset();
  consensus_.reset();
  if (!power_loss) disk.sync();
  disk.lose_unsynced();
  open_reads_.clear();
  ++life_;
}

void ReplicaNode::hand_over() {
  if (!host.running()) return;
  consensus_->hand_over({1, 2, 3, 4}, stage_.network.now());
  host.wake();
}

void ReplicaNode::compare_with(std::deque<ReplicaNode>& replicas) {
  if (!host.running()) return;
  const Micros now = stage_.network.now();
  std::vector<ReplicaCheck::Rival> rivals;
  for (ReplicaNode& other : replicas) {
    if (&other != this && other.host.running() &&
        !stage_.network.path(other.host.identity(), host.identity()).cut)
      rivals.push_back({other.settings_.id, other.vitals(), other.links_to_offer(now)});
  }
  const bool gave_way = gives_way();
  ReplicaMachine::compare_with(rivals, replicas.size(), syncs_, /*is_outdone=*/false, now);
  if (gives_way() != gave_way) note(gave_way ? "may lead again" : "gives way for being slow");
  host.wake();
}

void ReplicaNode::destroy() {
  crash(true);
  destroyed_ = true;
}

void ReplicaNode::override_if_empty() {
  if (destroyed_ || !is_empty(disk.last())) return;
  stage_.log("the operator", "overrides replica " + host.identity().name);
  consensus_->override_restart_rule(1000);
  host.wake();
}

void ReplicaNode::set_disk_full(bool full) {
  disk.set_full(full);
  host.wake();
}

void ReplicaNode::request_checkpoint() {
  if (host.running()) consensus_->request_checkpoint();
}

void ReplicaNode::cut_log() {
  if (host.running()) consensus_->drop_before(consensus_->applied_index() + 1);
  host.wake();
}

void ReplicaNode::propose_campus(Campus next_version, SensorId lost_ids_end) {
  collector_->propose_campus(std::make_shared<const Campus>(std::move(next_version)), {}, lost_ids_end);
  host.wake();
}

void ReplicaNode::propose_expiry(const SensorSet& sensors) {
  collector_->propose_expiry(collector_->ledger().retirement_of(sensors));
  host.wake();
}

void ReplicaNode::read() {
  if (!host.running()) return;
  open_reads_[consensus_->begin_read()] = stage_.auditor.committed_index();
  host.wake();
}

// Whatever else has failed, an election is no reason for a reset once its history has had a plan.
void ReplicaNode::check_first_survey(std::uint64_t restarts_before) {
  const LeaderStatus status = collector_->leader_status();
  if (status.epoch == 0) return;
  checked_term_ = leading_term();
  if (status.restarts != restarts_before && planned_in_ == history_of(checked_term_))
    throw Violation("an election resets the campus");
}

Micros ReplicaNode::poll(Micros now) {
  const bool may_begin_term = !leads() || leading_term() != checked_term_;
  const std::uint64_t restarts = may_begin_term ? collector_->leader_status().restarts : 0;
  const Micros wake = ReplicaMachine::poll(now);
  if (may_begin_term) check_first_survey(restarts);
  if (leads()) stage_.auditor.on_leading(consensus_->leading_term(), clock_offset_);
  if (disk.has_unsynced() && disk.has_room() && !std::exchange(syncing_, true)) {
    const Micros time = disk_delay_ + stage_.random.between(100, stage_.max_sync_time);
    // A slow sync covers only what was written before it began.
    const LogIndex entries = disk_delay_ > 0 ? disk.last().index - disk.synced_index() : no_round;
    stage_.network.after(time, [this, time, entries] {
      syncing_ = false;
      syncs_.add(time);
      disk.sync(entries);
      host.wake();
    });
  }
  while (!open_reads_.empty() && open_reads_.begin()->first <= consensus_->reads_passed()) {
    if (consensus_->applied_index() < open_reads_.begin()->second)
      throw Violation("a replica answers before it has caught up");
    open_reads_.erase(open_reads_.begin());
  }
  return wake;
}

void ReplicaNode::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  if (stage_.audited) stage_.auditor.on_applied(applied, entry, ledger);
  const auto is_plan = [](const Command& each) { return std::holds_alternative<SetPlan>(each); };
  if (std::ranges::any_of(entry.commands, is_plan)) planned_in_ = history_of(entry.term);
  if (stage_.on_applied) stage_.on_applied(applied, entry, ledger);
  if (ledger.campus()->version <= stage_.campus->version) return;
  stage_.campus = stage_.editions.emplace_back(ledger.campus());
  stage_.network.after(0, stage_.on_campus_changed);
}

void ReplicaNode::on_restored(LogIndex index, const Ledger& ledger) {
  if (stage_.audited) stage_.auditor.on_restored(index, ledger);
}

void ReplicaNode::start_planning(PlanJob job) {
  const Micros longest_ms = job.kind == PlanJob::Kind::study ? 300 : 50;
  stage_.network.after(stage_.random.between(1, longest_ms) * millisecond,
                       [this, job = std::move(job), life = life_] {
                         if (life != life_) return;
                         job.take(job.run());
                         host.wake();
                       });
}

}  // namespace grove::sim
