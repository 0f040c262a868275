#include "sim_gateway/gateway_machine.h"

#include <fmt/core.h>

#include "sim_gateway/gateway_process.h"
#include "sim_gateway/tally.h"

namespace grove::sim {

void SpoolDisk::save(const gateway::HostRecord& next) {
  if (next.journal != record.journal) {
    const bool was_member = roster().has(record.name) && journal.synced_index() > 0;
    if (record.journal != 0) former_copies.push_back({record.journal, std::move(journal), was_member});
    journal = {};
  }
  record = next;
}

void SpoolDisk::keep(const gateway::UndeliveredReadings& readings, const Campus& /*campus*/) {
  tally(Sight::undelivered, readings.size());
}

GatewayMachine::GatewayMachine(Scene& scene, Gateway& gateway) : scene(scene), gateway(gateway) { replace(); }

bool GatewayMachine::runs() const { return process_ && !process_->is_frozen(); }

gateway::Instant GatewayMachine::now() const {
  const Micros steady = scene.world.network.now();
  return {steady, true_clock_offset + steady + clock_error};
}

bool GatewayMachine::has_lost_partner() const {
  const auto is_lost = [&](const journal::HostName& host) { return gateway.find(host) == nullptr; };
  return disk.roster().has(name()) && std::ranges::any_of(disk.roster().names(), is_lost);
}

void GatewayMachine::start() {
  if (process_) return process_->set_frozen(false);
  log("starts");
  has_left = false;
  process_ = std::make_shared<GatewayProcess>(*this);
  process_->start();
}

void GatewayMachine::end(bool peers_notice) {
  if (!process_) return;
  process_->hang_up(peers_notice);
  ended_ = std::exchange(process_, nullptr);
}

void GatewayMachine::cut_power() {
  end(false);
  disk.journal.lose_unsynced(scene.random);
  disk.served_at.reset();
}

void GatewayMachine::replace() {
  end(false);
  disk = {};
  do {
    disk.record.name = fmt::format("{}-{:07}", gateway.settings.gateway, scene.random.below(10'000'000));
  } while (!gateway.used_names.insert(name()).second);
  disk.fetched_campus = scene.world.campus;
  among_hosts = &scene.world.network.add_host({Peer::Role::source, name()});
}

void GatewayMachine::set_uplink_cut(bool is_cut) {
  is_uplink_cut_ = is_cut;
  if (process_) process_->follow_cut();
}

GatewayMachine* Gateway::primary() {
  const auto found = std::ranges::find_if(machines, [](const GatewayMachine& machine) {
    return machine.runs() && machine.process()->host().leads() && machine.process()->host().role().can_write;
  });
  return found == machines.end() ? nullptr : &*found;
}

GatewayMachine* Gateway::find(std::string_view name) {
  const auto found = std::ranges::find(machines, name, &GatewayMachine::name);
  return found == machines.end() ? nullptr : &*found;
}

bool Gateway::keeps(JournalId journal) const {
  const auto has_gone = [&](const journal::HostName& host) {
    const auto other = std::ranges::find(machines, host, &GatewayMachine::name);
    return other != machines.end() && other->disk.record.journal != journal;
  };
  const auto has_copy = [&](const GatewayMachine& machine) {
    return machine.disk.record.journal == journal && machine.disk.journal.synced_index() > 0 &&
           !std::ranges::all_of(machine.disk.roster().names(), has_gone);
  };
  return std::ranges::any_of(machines, has_copy) || has_put_aside(journal);
}

bool Gateway::has_put_aside(JournalId journal) const {
  return std::ranges::any_of(machines, [&](const GatewayMachine& machine) {
    return std::ranges::any_of(machine.disk.former_copies, [&](const SpoolDisk::FormerCopy& former) {
      return former.journal == journal && former.was_member;
    });
  });
}

bool Gateway::has_two_copies(HistoryId history) {
  const GatewayMachine* const first = primary();
  if (first == nullptr) return false;
  const gateway::Host::Role& role = first->process()->host().role();
  const JournalId journal = first->disk.record.journal;
  std::size_t members = 0;
  for (const GatewayMachine& machine : machines) {
    if (!machine.runs() || machine.away_until > machine.scene.world.network.now() ||
        machine.process()->is_ordered_away() || machine.disk.record.journal != journal)
      return false;
    const gateway::Host::Role& own = machine.process()->host().role();
    members += own.is_member && own.is_current && own.roster == role.roster;
  }
  return members == 2 && role.members == 2 && role.roster.history == history &&
         shrinking[{journal, role.roster}] < first->scene.world.network.now();
}

bool Gateway::has_sensors() const {
  return std::ranges::any_of(machines.front().scene.sensors, [&](const auto& each) {
    return std::ranges::count(settings.choice.segments, each.second.segment.substr(0, 1) + '*') > 0;
  });
}

bool Gateway::has_waiting_member() const {
  return std::ranges::any_of(machines, [](const GatewayMachine& machine) {
    if (!machine.runs()) return false;
    const gateway::Host::Role& role = machine.process()->host().role();
    return role.is_member && !role.can_write && !role.is_following;
  });
}

bool Gateway::awaits_former_host(HistoryId history) {
  return std::ranges::any_of(machines, [&](const GatewayMachine& machine) {
    const auto has_left = [&](const journal::HostEntry& host) {
      const GatewayMachine* const other = find(host.name);
      return other == nullptr || other->has_left;
    };
    const auto could_tell = [&](const GatewayMachine& other) {
      return other.runs() && other.disk.record.journal == machine.disk.record.journal &&
             other.process()->host().role().is_current;
    };
    if (!machine.runs()) return false;
    const gateway::Host::Role& role = machine.process()->host().role();
    // A restored keeper cannot tell that a lost member has not gone on alone.
    const auto is_lost = [&](const journal::HostName& host) { return find(host) == nullptr; };
    if (role.is_member && role.roster.history != history &&
        std::ranges::any_of(machine.disk.roster().names(), is_lost))
      return true;
    if (std::ranges::any_of(machines, could_tell)) return false;
    const bool has_restarted_alone =
        machine.disk.roster().names() == std::vector{machine.name()} && !machine.process()->has_served();
    return role.is_member && !role.is_current && (role.roster.history != history || has_restarted_alone) &&
           std::ranges::any_of(machine.disk.record.others, has_left);
  });
}

}  // namespace grove::sim
