#pragma once

#include "gateway/host/scribe.h"
#include "gateway/mqtt/broker_reader.h"
#include "sim_gateway/broker_node.h"
#include "sim_journal/memory_disk.h"

namespace grove::sim {

class GatewayProcess;
struct Gateway;

// A spool's folder. Copy it to have an old disk later.
struct SpoolDisk final : gateway::HostDisk {
  struct FormerCopy {
    JournalId journal = 0;
    MemoryDisk disk;
    bool was_member = false;
    HistoryId compared_with = 0;
  };

  void save(const gateway::HostRecord& next) override;
  journal::JournalDisk& copy() override { return journal; }
  void keep(const gateway::UndeliveredReadings& readings, const Campus&) override;
  const grove::journal::Roster& roster() const { return journal.promises().roster; }
  Micros absence(Micros unix_time) const {
    return served_at && served_at <= unix_time ? unix_time - *served_at : never;
  }

  gateway::HostRecord record;
  MemoryDisk journal;
  std::deque<FormerCopy> former_copies;
  std::shared_ptr<const Campus> fetched_campus;
  std::optional<Micros> served_at;  // By the machine's clock.
};

// One host of a gateway: what outlasts the processes on it.
class GatewayMachine {
 public:
  // Keeps the references.
  GatewayMachine(Scene& scene, Gateway& gateway);

  const std::string& name() const { return disk.record.name; }
  // Null while it is down.
  GatewayProcess* process() const { return process_.get(); }
  bool runs() const;
  gateway::Instant now() const;
  // The roster on its disk makes it the partner of a machine that is lost.
  bool has_lost_partner() const;
  void log(std::string_view text) const { scene.world.log(name(), text); }

  // Starts or thaws the process.
  void start();
  void kill() { end(true); }
  void cut_power();
  // It gets an empty disk, and so a new name.
  void replace();
  void set_uplink_cut(bool is_cut);
  bool is_uplink_cut() const { return is_uplink_cut_; }

  Scene& scene;
  Gateway& gateway;
  const bool sees_directory = scene.random.one_in(2);  // It then hears of an edit without asking.
  const bool asks_api = !scene.random.one_in(3);
  bool is_reserve = false;
  bool has_inputs = true;
  Host* among_hosts = nullptr;
  SpoolDisk disk;
  Micros clock_error = 0;
  Micros away_until = 0;  // It is not started or thawed before this.
  bool has_left = false;  // Its last process has handed over, and had heard of the last restore.

 private:
  void end(bool peers_notice);

  std::shared_ptr<GatewayProcess> process_;
  std::shared_ptr<GatewayProcess> ended_;  // It may have ended itself, and still be on the stack.
  bool is_uplink_cut_ = false;
};

// The machines that run one `grove gateway` command, and their broker.
struct Gateway {
  enum class Mending : std::uint8_t { nothing, old_disk, lost_machine, needs_person };

  // Null if none runs as that.
  GatewayMachine* primary();
  GatewayMachine* find(std::string_view name);
  // A spare's copy counts only until all of its members have gone to other journals.
  bool keeps(JournalId journal) const;
  // A member has left it for another journal, and still has its copy.
  bool has_put_aside(JournalId journal) const;
  // All machines run, and two are current members of a roster that the keeper could change.
  bool has_two_copies(HistoryId history);
  // If not, there is nothing to copy, and its hosts need not share a journal.
  bool has_sensors() const;
  // Some running member neither writes nor follows.
  bool has_waiting_member() const;
  // Since a restore no member is current, and a host that is gone for good may have had a later roster.
  bool awaits_former_host(HistoryId history);

  gateway::HostSettings settings;
  gateway::JournalLimits limits;
  gateway::MqttSettings mqtt;
  gateway::Mappings mappings;
  std::unique_ptr<BrokerNode> broker;  // May be null.
  std::deque<GatewayMachine> machines;
  std::set<std::string> used_names;
  Mending mending = Mending::nothing;
  bool seems_lost = false;    // The person is retiring it.
  bool is_dismissed = false;  // Another gateway has its segments.
  // The rosters under which a member has asked to leave one copy, and until when that may reach the keeper.
  std::map<std::pair<JournalId, Revision>, Micros> shrinking;
};

}  // namespace grove::sim
