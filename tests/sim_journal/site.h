#pragma once

#include <deque>

#include "sim_journal/memory_disk.h"
#include "sim_journal/plain_gateway.h"

namespace grove::sim {

inline constexpr Micros round_period = second;

// What all sites share.
struct Surroundings {
  explicit Surroundings(std::uint64_t seed) : random(seed) {}

  Round present() const { return network.now() / round_period; }

  Random random;
  Network network{random};
  contract::Contract contract;
  PlainCollector collector{contract};
  bool is_stormy = false;  // Messages to and from the collector are then lost, or late for many seconds.
};

struct Site;

// One machine of a site, with the gateway's process on it.
class SiteHost final : public Machine {
 public:
  SiteHost(Surroundings& around, Site& site, const std::string& name);

  const std::string& name() const { return host.identity().name; }
  // Null while the process is down.
  journal::Journal* journal() { return journal_ ? &*journal_ : nullptr; }

  bool has_signed_over_to(const SiteHost& heir) const {
    return disk.promises().signature && disk.promises().signature->heir == heir.name();
  }

  void start();
  void kill();
  // As at SIGTERM.
  void stop_in_order();
  bool is_stopping() const { return stops_by_ != never; }
  void cut_power();
  // Only hosts with the same key share their copies.
  void install_key(unsigned key);
  void take(const contract::Reading& reading, std::function<void()> on_success);

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

  Host& host;
  MemoryDisk disk;
  std::vector<MemoryDisk> old_disks{1};
  bool is_uplink_cut = false;
  bool is_leaving = false;
  bool is_reserve = false;
  bool has_chores = true;  // It seals, delivers, and forgets old records.

 private:
  void stop(bool peers_notice);
  void unless_power_fails(const std::function<void()>& work);
  void cross_uplink(std::function<void()> arrive);
  void answer_process(std::function<void()> arrive);
  void ask_keeper(const journal::RosterRequest& request);
  void do_chores();
  void check_commit();

  Surroundings& around_;
  Site& site_;
  std::optional<journal::Journal> journal_;
  std::optional<PlainGateway> gateway_;
  unsigned key_ = 0;
  std::map<ConnectionId, const SiteHost*> connections_;
  Micros chores_at_ = 0;
  Micros syncs_until_ = 0;  // Readings wait for a slow disk.
  Micros stops_by_ = never;
  std::string heir_;          // Whom a signature on any of its disks has named since it was last current.
  LogIndex most_synced_ = 0;  // On any of its disks.
};

struct Site {
  Site(Surroundings& around, JournalId journal, std::size_t host_count);

  SiteHost* serving();
  // One host serves, and all others stand by.
  bool is_whole();
  // The promises cover one lost disk at a time, and not the only copy's.
  bool can_lose_disk_of(const SiteHost& host) const {
    return hosts.size() > 1 && recovering == nullptr && !asked_to_be_alone.contains(host.name()) &&
           std::ranges::none_of(hosts, [&](const SiteHost& other) {
             return other.has_signed_over_to(host) || other.is_stopping();
           });
  }
  void note_recovery();

  JournalId id;
  Micros uplink_delay;
  std::deque<SiteHost> hosts;
  Micros last_success = 0;
  SiteHost* recovering = nullptr;
  std::map<std::string, Revision> asked_to_be_alone;  // Until a later roster has two copies.
};

}  // namespace grove::sim
