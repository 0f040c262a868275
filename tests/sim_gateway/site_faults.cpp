#include "sim_gateway/site_faults.h"

#include <fmt/core.h>

#include "sim_gateway/gateway_process.h"
#include "sim_gateway/tally.h"

namespace grove::sim {

SiteFaults::SiteFaults(Scene& scene, Operator& person, std::deque<Gateway>& gateways)
    : scene_(scene), operator_(person), gateways_(gateways) {
  // A run with few kinds repeats each, and so reaches what an even mix seldom does.
  const std::uint64_t rarity = random_.pick({1, 2, 4});
  for (const std::vector<Fault>& kinds : {faults_of_machines(), faults_of_campus()})
    std::ranges::copy_if(kinds, std::back_inserter(faults_),
                         [&](const Fault&) { return random_.one_in(rarity); });
  const std::vector<Fault> own = deeds();
  for (std::uint64_t left = 4 / rarity; left > 0; --left)
    faults_.insert(faults_.end(), own.begin(), own.end());
}

std::vector<SiteFaults::Fault> SiteFaults::faults_of_machines() {
  return {[this](GatewayMachine& machine, Micros duration) {
            if (keep_away(machine, duration, "is killed")) machine.kill();
          },
          [this](GatewayMachine& machine, Micros duration) {
            if (keep_away(machine, duration, "loses power")) machine.cut_power();
          },
          [this](GatewayMachine& machine, Micros duration) {
            if (keep_away(machine, duration, "freezes", false)) machine.process()->set_frozen(true);
          },
          [this](GatewayMachine& machine, Micros duration) {
            if (keep_away(machine, duration, "is told to stop")) machine.process()->stop();
          },
          [this](GatewayMachine& machine, Micros duration) {
            // A primary hands over even to a member that has just gone, whose copy is then the only one.
            if (machine.gateway.mending == Gateway::Mending::nothing &&
                keep_away(machine, duration, "is told to hand over"))
              machine.process()->hand_over();
          },
          [this](GatewayMachine& machine, Micros duration) {
            cut_uplink(machine, duration);
            cut_from_hosts(machine, duration, true);
          },
          std::bind_front(&SiteFaults::lose_disk, this)};
}

std::vector<SiteFaults::Fault> SiteFaults::faults_of_campus() {
  std::vector<Fault> faults{
      [this](GatewayMachine& machine, Micros duration) {
        if (keep_away(machine, duration, "will lose power in a write"))
          machine.disk.journal.fail_after(random_.below(6));
        later(duration,
              [&machine] { machine.disk.journal.fail_after(std::numeric_limits<unsigned>::max()); });
      },
      [this](GatewayMachine& machine, Micros duration) {
        for (GatewayMachine& each : machine.gateway.machines) {
          if (keep_away(each, duration, "loses power with its site")) each.cut_power();
        }
      },
      std::bind_front(&SiteFaults::cut_uplink, this),
      [this](GatewayMachine& machine, Micros duration) {
        for (GatewayMachine& each : machine.gateway.machines) cut_uplink(each, duration);
      },
      [this](GatewayMachine& machine, Micros duration) {
        for (GatewayMachine& each : machine.gateway.machines)
          cut_uplink(each, duration + random_.between(0, 3 * second));
        if (keep_away(machine, duration, "is told to stop")) machine.process()->stop();
      },
      [this](GatewayMachine& machine, Micros duration) {
        cut_from_hosts(machine, duration, random_.one_in(2));
      },
      [this](GatewayMachine& machine, Micros duration) {
        machine.clock_error =
            random_.pick({-3600 * second, -slow_clock_error, slow_clock_error, 3600 * second});
        machine.log(fmt::format("has a clock that is off by {} s for {} ms", machine.clock_error / second,
                                duration / millisecond));
        later(duration, [&machine] { machine.clock_error = 0; });
      },
      [this](GatewayMachine& machine, Micros duration) {
        if (BrokerNode* const broker = machine.gateway.broker.get())
          random_.one_in(3) ? broker->go_out_of_reach(duration) : broker->lose_pubacks(duration);
        later(duration, [] {});
      },
      [this](GatewayMachine&, Micros duration) { crash(random_.among(world_.relays), duration); },
      [this](GatewayMachine&, Micros duration) { crash(random_.among(world_.replicas), duration); },
      [this](GatewayMachine&, Micros duration) {
        auto& [ends, path] = *std::next(world_.network.paths().begin(),
                                        random_.between(0, std::ssize(world_.network.paths()) - 1));
        world_.log(ends.first.name + " to " + ends.second.name,
                   fmt::format("is cut for {} ms", duration / millisecond));
        cut({&path}, duration);
      }};
  if (scene_.is_plain) return faults;
  // It only seems slow, and so much that three syncs have the host left out.
  faults.emplace_back([this](GatewayMachine& machine, Micros duration) {
    machine.log(fmt::format("has a slow disk for {} ms", duration / millisecond));
    machine.disk.journal.sync_time = 4 * second;
    later(duration, [&machine] { machine.disk.journal.sync_time = 0; });
  });
  faults.insert(faults.begin() + 2, {std::bind_front(&SiteFaults::fill_disk, this),
                                     [this](GatewayMachine& machine, Micros duration) {
                                       for (GatewayMachine& each : machine.gateway.machines)
                                         fill_disk(each, duration);
                                     }});
  return faults;
}

std::vector<SiteFaults::Fault> SiteFaults::deeds() {
  std::vector<Fault> deeds(random_.between(1, 3), [this](GatewayMachine&, Micros) { operator_.edit(); });
  const auto add_to_one_in = [&](std::uint64_t runs, Fault deed) {
    if (random_.one_in(runs) || scene_.always_restores) deeds.push_back(std::move(deed));
  };
  add_to_one_in(3, [this](GatewayMachine&, Micros) { operator_.merge_or_split(); });
  add_to_one_in(3, [this](GatewayMachine&, Micros) { operator_.restore(); });
  add_to_one_in(6, [this](GatewayMachine& machine, Micros) { operator_.retire(machine.gateway); });
  add_to_one_in(4, [this](GatewayMachine&, Micros duration) {
    operator_.start_rival(duration);
    later(duration, [] {});
  });
  return deeds;
}

void SiteFaults::strike() {
  Gateway& gateway = random_.among(gateways_);
  GatewayMachine& machine = gateway.primary() != nullptr && random_.one_in(3)
                                ? *gateway.primary()
                                : random_.among(gateway.machines);
  if (random_.one_in(4)) operator_.back_up();
  if (random_.one_in(4)) random_.among(world_.replicas).request_checkpoint();
  // These outlast the timers of 30 and 60 s.
  const bool is_long = has_long_faults_ && random_.one_in(5);
  tally(Sight::long_fault, is_long);
  random_.among(faults_)(
      machine, is_long ? random_.between(30 * second, 90 * second)
                       : random_.between(1, random_.pick({20, 500, 500, 3000, 6000, 15'000})) * millisecond);
  if (const GatewayMachine& other = random_.among(gateway.machines);
      !old_disks_.contains(other.name()) || random_.one_in(8)) {
    MemoryDisk& old = (old_disks_[other.name()] = other.disk).journal;
    old.max_records = MemoryDisk().max_records;
    old.sync_time = 0;
  }
}

void SiteFaults::strike_down(GatewayMachine& machine, Micros duration) {
  const std::vector<Fault> kinds = faults_of_machines();
  random_.among(kinds)(machine, duration);
}

void SiteFaults::later(Micros delay, std::function<void()> action) {
  over_at_ = std::max(over_at_, world_.network.now() + delay);
  world_.network.after(delay, std::move(action));
}

bool SiteFaults::keep_away(GatewayMachine& machine, Micros duration, std::string_view why,
                           bool ends_process) {
  if (!machine.runs()) return false;
  if (ends_process && machine.gateway.mending == Gateway::Mending::lost_machine && machine.has_lost_partner())
    machine.gateway.mending = Gateway::Mending::needs_person;
  machine.log(fmt::format("{} for {} ms", why, duration / millisecond));
  machine.away_until = world_.network.now() + duration;
  later(duration, [] {});
  return true;
}

void SiteFaults::cut(std::vector<Network::Path*> paths, Micros duration) {
  for (Network::Path* const path : paths) path->cut = true;
  later(duration, [this, paths = std::move(paths)] {
    for (Network::Path* const path : paths) path->cut = false;
    world_.network.release_held();
  });
}

void SiteFaults::cut_uplink(GatewayMachine& machine, Micros duration) {
  machine.log(fmt::format("loses its uplink for {} ms", duration / millisecond));
  machine.set_uplink_cut(true);
  later(duration, [&machine] { machine.set_uplink_cut(false); });
}

void SiteFaults::cut_from_hosts(GatewayMachine& machine, Micros duration, bool both_ways) {
  machine.log(fmt::format("is {} the other hosts for {} ms", both_ways ? "cut off from" : "not heard by",
                          duration / millisecond));
  std::vector<Network::Path*> paths;
  const Peer& self = machine.among_hosts->identity();
  for (const GatewayMachine& other : machine.gateway.machines) {
    paths.push_back(&world_.network.path(self, other.among_hosts->identity()));
    if (both_ways) paths.push_back(&world_.network.path(other.among_hosts->identity(), self));
  }
  cut(paths, duration);
}

void SiteFaults::lose_disk(GatewayMachine& machine, Micros duration) {
  const auto old = old_disks_.find(machine.name());
  const bool gets_old = old != old_disks_.end() &&
                        old->second.record.journal == machine.disk.record.journal && !random_.one_in(3);
  if (!machine.gateway.has_two_copies(scene_.history) ||
      !keep_away(machine, duration, gets_old ? "gets an old disk" : "is lost"))
    return;
  tally(gets_old ? Sight::old_disk : Sight::lost_machine);
  machine.gateway.mending = gets_old ? Gateway::Mending::old_disk : Gateway::Mending::lost_machine;
  if (!gets_old) return machine.replace();
  machine.cut_power();
  machine.disk = old->second;
  machine.cut_power();
}

void SiteFaults::fill_disk(GatewayMachine& machine, Micros duration) {
  machine.log(fmt::format("has a full disk for {} ms", duration / millisecond));
  tally(Sight::full_disk);
  machine.disk.journal.max_records = 0;
  later(duration, [&machine] { machine.disk.journal.max_records = MemoryDisk().max_records; });
}

template <class Node>
void SiteFaults::crash(Node& node, Micros duration) {
  if (!node.host.up()) return;
  world_.log(node.host.identity().name, fmt::format("crashes for {} ms", duration / millisecond));
  node.crash(random_.one_in(2));
  later(duration, [&node] {
    if (!node.host.up()) node.start();
  });
}

}  // namespace grove::sim
