#include "sim_journal/journal_scenario.h"

#include <fmt/format.h>

#include "sim_journal/site.h"

namespace grove::sim {
namespace {

constexpr Micros max_pause_of_intake = 10 * second;
constexpr Micros max_time_to_heal = 60 * second;
constexpr Micros time_to_leave_out = 15 * second;
constexpr Micros step = 100 * millisecond;

class JournalScenario : public Surroundings {
 public:
  JournalScenario(std::uint64_t seed, bool verbose)
      : Surroundings(seed), verbose_(verbose), has_slow_disks_(seed % 4 == 0) {
    sites_.emplace_back(*this, 0, random.pick({2, 3, 3, 4}));
    sites_.emplace_back(*this, 1, random.pick({1, 2}));
    for (Site& site : sites_) site.hosts.front().is_reserve = seed % 3 == 0;
  }

  std::uint64_t run() {
    backups_.push_back(collector.log());
    begin_round();
    heal();
    if (random.one_in(2)) ride_out_one_fault();
    if (has_slow_disks_) ride_out_slow_disks();
    storm();
    heal();
    await_intake();
    ride_out_one_fault();
    is_sending_ = false;
    const Round end = present() + 12;
    await("rounds do not become final", max_time_to_heal, [&] { return collector.log().final_below >= end; });
    contract.finish();
    return contract.success_count();
  }

 private:
  void say(std::string_view who, std::string_view what) {
    if (!verbose_) return;
    fmt::print("{:8.3f} {} {} |", static_cast<double>(network.now()) / second, who, what);
    for (Site& site : sites_) {
      for (SiteHost& one : site.hosts) {
        if (one.journal() == nullptr) continue;
        const journal::Copy& copy = one.journal()->copy();
        fmt::print(" {}{} {}.{}[{}] {}/{}", one.name(), one.journal()->is_serving() ? "*" : "",
                   copy.roster().revision.history, copy.roster().revision.number,
                   fmt::join(copy.roster().names(), ","), copy.committed().index, copy.last().index);
      }
    }
    fmt::print("\n");
  }

  void pass(Micros time) { network.run_until(network.now() + time); }

  void await(const char* failure, Micros limit, const std::function<bool()>& is_done) {
    for (const Micros end = network.now() + limit; !is_done(); pass(step)) {
      if (network.now() < end) continue;
      say("at", "the end");
      throw Violation(failure);
    }
  }

  // Readings are punctual, late or early, and some cells get a second value.
  void begin_round() {
    for (SensorId sensor = 0; sensor < PlainCollector::sensor_count && is_sending_; ++sensor) {
      const auto send_soon = [&](Round round) {
        const contract::Reading reading{sensor, static_cast<contract::Time>(round),
                                        random.below(std::uint64_t{1} << 40)};
        network.after(random.between(0, step), [this, reading] { send(reading, 4); });
      };
      send_soon(present());
      if (random.one_in(3)) send_soon(std::max<std::int64_t>(0, present() + random.between(-8, 0)));
      if (is_stormy && random.one_in(3)) send_soon(present() + random.below(5));
    }
    network.after(round_period, [this] { begin_round(); });
  }

  // A sender tries every machine of its site, and may do so again whatever it has heard.
  void send(const contract::Reading& reading, unsigned tries) {
    Site& site = sites_[PlainCollector::journal_of(reading.sensor)];
    for (SiteHost& one : site.hosts)
      one.take(reading, [&site, sent_at = network.now()] {
        site.last_success = std::max(site.last_success, sent_at);
      });
    if (tries > 1 && random.one_in(2))
      network.after(random.between(0, 2 * second), [=, this] { send(reading, tries - 1); });
  }

  void set_cut(SiteHost& from, SiteHost& to, bool is_cut) {
    network.path(from.host.identity(), to.host.identity()).cut = is_cut;
    network.release_held();
  }

  void set_cut_off(Site& site, SiteHost& victim, bool is_cut) {
    victim.is_uplink_cut = is_cut;
    for (SiteHost& other : site.hosts) {
      set_cut(victim, other, is_cut);
      set_cut(other, victim, is_cut);
    }
  }

  void lose_disk(Site& site, SiteHost& victim) {
    victim.cut_power();
    if (!site.can_lose_disk_of(victim)) return;
    victim.disk.max_records = std::exchange(victim.disk, random.among(victim.old_disks)).max_records;
    victim.disk.sync_time = 0;
    victim.disk.lose_unsynced(random);
    site.recovering = &victim;
    say(victim.name(), "has an old disk");
  }

  void heal(Site& site) {
    for (SiteHost& one : site.hosts) {
      set_cut_off(site, one, false);
      one.install_key(0);
      if (one.is_leaving || one.is_stopping()) one.kill();
      one.disk.fail_after(std::numeric_limits<unsigned>::max());
      one.disk.max_records = MemoryDisk().max_records;
      one.disk.sync_time = 0;
      one.start();
    }
  }

  void heal() {
    say("all", "heals");
    for (Site& site : sites_) heal(site);
  }

  void await_wholeness() {
    await("a site does not heal", max_time_to_heal,
          [&] { return std::ranges::all_of(sites_, &Site::is_whole); });
  }

  void await_intake() {
    const Micros since = network.now();
    for (const Site& site : sites_)
      await("intake does not resume", max_time_to_heal, [&] { return site.last_success > since; });
  }

  struct Event {
    const char* name;
    std::function<void()> happen;
  };

  void cause_one_of(const SiteHost& victim, const std::vector<Event>& events) {
    const Event& event =
        is_stormy ? events[random.among(storms_kinds_) % events.size()] : random.among(events);
    say(victim.name(), event.name);
    event.happen();
  }

  void ride_out_one_fault() {
    Site& site = sites_.front();
    await_intake();
    await_wholeness();
    SiteHost& victim = random.one_in(2) ? *site.serving() : random.among(site.hosts);
    const auto restart_in_outage = [&] {
      for (SiteHost& one : site.hosts) one.is_uplink_cut = true;
      lose_disk(site, victim);
      victim.start();
    };
    cause_one_of(victim, {{"stops in an outage", [&] { stop_in_outage(site, victim, second); }},
                          {"is killed", [&] { victim.kill(); }},
                          {"loses power", [&] { victim.cut_power(); }},
                          {"freezes", [&] { victim.host.set_paused(true); }},
                          {"is cut off", [&] { set_cut_off(site, victim, true); }},
                          {"leaves", [&] { leave(victim); }},
                          {"restarts", [&] { lose_disk(site, victim), victim.start(); }},
                          {"gets a new key", [&] { victim.install_key(1); }},
                          {"restarts in an outage", restart_in_outage}});
    const Micros since = network.now();
    await("intake does not resume", max_pause_of_intake, [&] { return site.last_success > since; });
    pass(random.between(0, 3 * second));
    heal();
    await_wholeness();
  }

  // Without a delay, a last answer of the keeper may still arrive, and the partner then waits for the uplink.
  void stop_in_outage(Site& site, SiteHost& victim, Micros delay) {
    for (SiteHost& one : site.hosts) one.is_uplink_cut = true;
    pass(delay);
    victim.stop_in_order();
  }

  // One slow disk is left out, but only through the collector. If all are slow, nothing changes.
  void ride_out_slow_disks() {
    Site& site = sites_.front();
    await_intake();
    await_wholeness();
    pass(3 * second);  // A host that has just joined may yet have to change its term.
    SiteHost& primary = *site.serving();
    const journal::Roster roster = primary.journal()->copy().roster();
    SiteHost& victim = *std::ranges::find(site.hosts, random.among(roster.members).host, &SiteHost::name);
    const Micros sync_time = random.between(300, 2000) * millisecond;
    const bool all_are_slow = random.one_in(4);
    const bool is_cut_off = !all_are_slow && random.one_in(3);
    for (SiteHost& one : site.hosts) {
      one.is_uplink_cut = is_cut_off;
      if (&one == &victim || all_are_slow) one.disk.sync_time = all_are_slow ? sync_time / 2 : sync_time;
    }
    say(all_are_slow ? "every host" : victim.name(), is_cut_off ? "is slow in an outage" : "is slow");
    for (const Micros end = network.now() + time_to_leave_out; network.now() < end; pass(step)) {
      if (all_are_slow && !primary.journal()->slow_hosts().empty())
        throw Violation("one of equals is called slow");
    }
    // A reserve may lack a way to the senders, so it takes no slow host's place as the primary.
    const bool needs_victim =
        &victim == &primary && std::ranges::any_of(site.hosts, [&](const SiteHost& one) {
          return one.is_reserve && roster.has(one.name());
        });
    for (int looks = 0; looks < 20; ++looks, pass(second)) {
      say("all", "are looked at");
      if (all_are_slow || is_cut_off || needs_victim) {
        if (primary.journal()->copy().roster().revision != roster.revision)
          throw Violation("a slow host that cannot be spared is left out");
      } else if (site.serving() == nullptr || site.serving()->journal()->copy().roster().has(victim.name()) ||
                 site.last_success < network.now() - 2 * round_period) {
        throw Violation("a slow host still holds up the intake");
      }
    }
    await_intake();
    heal();
    await_wholeness();
  }

  static void leave(SiteHost& victim) {
    if (!victim.host.running()) return;
    victim.journal()->leave();
    victim.is_leaving = true;
  }

  void trouble_a_host() {
    Site& site = sites_[random.one_in(5) ? 1 : 0];
    SiteHost& victim =
        site.serving() != nullptr && random.one_in(3) ? *site.serving() : random.among(site.hosts);
    for (SiteHost& one : site.hosts) one.old_disks.push_back(one.disk);
    if (has_slow_disks_ && random.one_in(4))
      victim.disk.sync_time = random.pick({0, 300, 1500}) * millisecond;
    const auto cut_sites_power = [&] { std::ranges::for_each(site.hosts, &SiteHost::cut_power); };
    cause_one_of(
        victim,
        {{"is killed", [&] { victim.kill(); }},
         {"loses power", [&] { victim.cut_power(); }},
         {"will lose power in a write", [&] { victim.disk.fail_after(random.below(6)); }},
         {"loses power with its site", cut_sites_power},
         {"restarts with its site", [&] { cut_sites_power(), lose_disk(site, victim), heal(site); }},
         {"freezes", [&] { victim.host.set_paused(true); }},
         {"is cut off", [&] { set_cut_off(site, victim, true); }},
         {"is not heard by another", [&] { set_cut(victim, random.among(site.hosts), true); }},
         {"has a full disk", [&] { victim.disk.max_records = random.below(40); }},
         {"gets a new key", [&] { victim.install_key(random.below(3)); }},
         {"loses its uplink", [&] { victim.is_uplink_cut = true; }},
         {"leaves", [&] { leave(victim); }},
         {"stops", [&] { victim.stop_in_order(); }},
         {"stops in an outage", [&] { stop_in_outage(site, victim, 0); }},
         {"restarts", [&] { lose_disk(site, victim), victim.start(); }},
         {"is the only one down", [&] { heal(site), victim.cut_power(); }},
         {"is the only one cut off", [&] { heal(site), set_cut_off(site, victim, true); }},
         {"restarts, and another is cut off",
          [&] { lose_disk(site, victim), heal(site), set_cut_off(site, random.among(site.hosts), true); }},
         {"runs", [&] { victim.start(); }},
         {"runs in reach", [&] { set_cut_off(site, victim, false), victim.start(); }},
         {"heals with its site", [&] { heal(site); }}});
  }

  void operate() {
    const bool restores = has_restores_ && random.one_in(3);
    say("the operator", restores ? "restores" : "backs up");
    restores ? collector.restore(random.among(backups_)) : backups_.push_back(collector.log());
  }

  void storm() {
    is_stormy = true;
    // A storm of few kinds repeats each, and so reaches what an even mix seldom does.
    storms_kinds_.resize(random.pick({3, 4, 6, 40}));
    for (std::uint64_t& kind : storms_kinds_) kind = random.bits();
    for (auto left = random.between(5, 50); left > 0; --left) {
      random.one_in(3) ? operate() : trouble_a_host();
      pass(random.between(0, random.pick({5 * millisecond, 200 * millisecond, 2 * second, 8 * second})));
    }
    is_stormy = false;
    heal();
    pass(20 * second);  // For the last late messages.
  }

  const bool verbose_;
  const bool has_slow_disks_;
  const bool has_restores_ = random.one_in(2);
  std::vector<std::uint64_t> storms_kinds_;
  bool is_sending_ = true;
  std::deque<Site> sites_;
  std::vector<PlainCollector::Log> backups_;
};

}  // namespace

std::uint64_t run_journal_scenario(std::uint64_t seed, bool verbose) {
  return JournalScenario(seed, verbose).run();
}

}  // namespace grove::sim
