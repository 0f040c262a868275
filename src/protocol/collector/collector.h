#pragma once

#include <optional>

#include "protocol/collector/collector_state.h"
#include "protocol/collector/detours.h"
#include "protocol/collector/leader.h"
#include "protocol/collector/outlier_watch.h"

namespace grove {

// One replica's share of the collector. It applies the log, keeps its links to relays ready, and leads
// when the log says so. Poll it after the consensus machine, and that again if this one proposed.
class Collector final : public Machine, public LogApplication, public CollectorState, private MeshListener {
 public:
  // `first_campus` is used until the log has one, and shows whether a restore has undone edits. The
  // constructor calls nothing that it is given.
  Collector(std::shared_ptr<const Campus> first_campus, Transport& transport, ReplicatedLog& log,
            CollectorHost& host);

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

  void apply(LogIndex index, ByteView bytes) override;
  Bytes checkpoint() const override { return save(); }
  std::function<Bytes()> draft_checkpoint() const override;
  void restore(LogIndex index, ByteView checkpoint) override;
  bool is_whole() const override { return host_.is_whole(); }
  bool can_apply() const override { return host_.can_apply(); }
  bool is_ready_for(ByteView entry) override;
  bool has_time_left() const override { return host_.has_time_left(); }

  // These are false unless this replica leads. The change is made when ledger() shows it.
  // It is not made if it is withdrawn while it waits to go into the log.
  // Throws UserError for a campus that cannot follow the present one.
  bool propose_campus(std::shared_ptr<const Campus> next_version, std::stop_token withdrawal = {},
                      SensorId lost_ids_end = 0, std::optional<Round> lost_round = {},
                      std::shared_ptr<const PreparedCampus> prepared = nullptr);
  bool propose_expiry(Expire command, std::stop_token withdrawal = {});
  bool propose_copy(KeepCopy command, std::stop_token withdrawal);
  bool propose_loss(AcceptLoss command, std::stop_token withdrawal = {});

  // Likewise, when tokens() or unknown_owners() shows it. Throws UserError if it comes too early.
  bool propose_token(ChangeToken change);
  // For a report that has not come through a relay. False unless this replica leads. The answer may never
  // come.
  bool answer(GatewayReport report, std::function<void(GatewayAnswer)> on_answer);
  // A host of that journal has called, and cannot be understood. False unless this replica leads.
  bool note_other_release(SegmentId segment, JournalId journal, Micros now);

  std::vector<SignOfLife> signs_of_life(const SensorSet& sensors, const NamedGateway& named = {}) const;
  // Nothing unless this replica leads.
  std::optional<std::vector<EditProgress>> edit_progress(const SegmentIds& segments, Micros now) const;

  LeaderStatus leader_status() const;
  // One that a relay or a gateway knows, and after which this leader must begin another.
  std::optional<HistoryId> history_to_outrank() const;
  // Each node's UseNews, coded one after the other. Empty unless this replica leads.
  std::string link_use() const;
  std::vector<NodeId> linked_relays(Micros now) { return mesh_.responsive_neighbours(now); }
  // By any path. Empty unless this replica leads.
  RoundSet reached_relays() const { return leads() ? mesh_.findings().members : RoundSet(); }
  SelfCheck& self_check() { return mesh_.self_check(); }
  const Detours& detours() const { return detours_; }
  SampleBoard& samples() { return samples_; }
  OutlierWatch& outlier_watch() { return outlier_watch_; }

 private:
  void on_restart(Micros /*now*/) override { ++restarts_; }
  void on_link_live(MeshLink& link) override;
  void on_session_end(MeshLink& link, Micros now) override;
  void on_surveyed(Micros /*now*/) override { ++epochs_started_; }
  void on_complaint(const Complaint& complaint, Micros now) override {
    if (leader_) leader_->on_complaint(complaint, now);
  }
  void on_partial(MeshLink& link, Route route, const Partial& partial, Micros now) override;
  void on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) override;
  void follow_campus(Micros now);
  bool leads() const { return leader_ && leader_->term() == log_.leading_term(); }

  std::shared_ptr<const Campus> first_campus_;
  std::shared_ptr<const Campus> linked_campus_;
  std::shared_ptr<const PreparedCampus> next_campus_;  // That of the entry that is applied next.
  ReplicatedLog& log_;
  CollectorHost& host_;
  Detours detours_;
  SampleBoard samples_;
  OutlierWatch outlier_watch_;
  Mesh mesh_;
  PlanBook plans_;
  std::optional<Leader> leader_;
  Micros started_ = never;  // At its first poll.
  std::uint64_t epochs_started_ = 0;
  std::uint64_t restarts_ = 0;
};

}  // namespace grove
