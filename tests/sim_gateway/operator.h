#pragma once

#include <list>

#include "sim_gateway/apply_command.h"
#include "sim_gateway/backups.h"
#include "sim_gateway/consent.h"
#include "sim_gateway/direct_sender.h"
#include "sim_gateway/retire_command.h"
#include "sim_gateway/site_plan.h"

namespace grove::sim {

// The person, and the service manager that starts processes again. The person steps in only after a restore,
// or when a gateway waits for a machine that is lost.
class Operator {
 public:
  // Keeps the references.
  Operator(Scene& scene, Reader& reader, std::deque<Gateway>& gateways, const SitePlan& plan,
           const CampusFile& file);
  Operator(const Operator&) = delete;

  void edit();
  // Gives the second gateway's segments to the first, or back.
  void merge_or_split();
  // For a while a program sends some of a gateway's sensors by itself.
  void start_rival(Micros duration);
  void back_up() { backups_.take(); }
  void restore();
  // All of its machines seem lost. They return once it is retired, all but one with empty disks.
  void retire(Gateway& gateway);
  void expect_calm(Micros since) { calm_since_ = since; }
  // Sends all gateways and senders away.
  void close_down();

  bool is_idle() const;

 private:
  void tend();
  void supervise(GatewayMachine& machine);
  void serve_direct_segments();
  CampusFile edited_file();
  void interrupt_apply();
  void retire_unheard(ReplicaNode& leader);
  void accept_loss(ReplicaNode& leader);
  void apply_again(ReplicaNode& leader);
  void retire_the_lost(ReplicaNode& leader);
  bool is_retiring() const { return std::ranges::any_of(gateways_, &Gateway::seems_lost); }
  bool finish_retiring(Gateway& gateway, ReplicaNode& leader);
  // True if the journal holds no round.
  bool try_to_retire(JournalId journal, ReplicaNode& leader);
  void run_retire(std::string_view whom, SegmentId segment, const std::function<bool(SensorId)>& has,
                  ReplicaNode& leader);
  void give_up_lost_machine(Gateway& gateway, ReplicaNode& leader);
  bool is_calm() const;

  Scene& scene_;
  World& world_ = scene_.world;
  Random& random_ = scene_.random;
  std::deque<Gateway>& gateways_;
  const SitePlan& plan_;
  std::map<std::string, CampusFile> files_;  // By the campus name, which each edit changes.
  EditRecords records_;
  std::optional<ApplyCommand> apply_;
  Backups backups_;
  Consent consent_;
  std::optional<Micros> applies_again_at_;
  std::optional<CampusFile> file_to_apply_again_;
  std::set<JournalId> wiped_;          // A report of these may still be on its way, and earn an offer.
  const Gateway* retiring_ = nullptr;  // The one that the running command is for.
  std::optional<RetireCommand> command_;
  bool names_segment_ = false;
  Micros calm_since_ = never;
  std::list<DirectSender> senders_;
  std::map<SegmentId, DirectSender*> own_senders_;
  bool is_closing_ = false;
};

}  // namespace grove::sim
