#include "sim_journal/site.h"

#include <fmt/format.h>

#include "gateway/journal/timing.h"

namespace grove::sim {
namespace {

constexpr Round lateness = 6;
constexpr Micros chore_interval = 500 * millisecond;

}  // namespace

SiteHost::SiteHost(Surroundings& around, Site& site, const std::string& name)
    : host(around.network.add_host({Peer::Role::source, name})), around_(around), site_(site) {}

void SiteHost::start() {
  if (host.up()) return host.set_paused(false);
  journal::JournalConfig config{
      .self = host.identity(), .run = around_.random.bits(), .is_reserve = is_reserve};
  for (const SiteHost& other : site_.hosts) {
    if (&other != this) config.others.push_back(other.host.identity());
  }
  journal_.emplace(config, host, disk,
                   [this](const journal::RosterRequest& request) { ask_keeper(request); });
  gateway_.emplace(*journal_, around_.contract);
  is_leaving = false;
  host.start(*this);
}

void SiteHost::stop(bool peers_notice) {
  most_synced_ = std::max(most_synced_, disk.synced_index());
  host.crash(peers_notice);
  stops_by_ = never;
  connections_.clear();
  gateway_.reset();
  journal_.reset();
}

void SiteHost::kill() { stop(true); }

void SiteHost::stop_in_order() {
  if (!host.running() || stops_by_ != never) return;
  stops_by_ = around_.network.now() + journal::max_time_to_sign_over;
  journal_->stop();
  host.wake();
}

void SiteHost::cut_power() {
  stop(false);
  disk.lose_unsynced(around_.random);
}

// A connection ends when the outcome of its proofs changes.
void SiteHost::install_key(unsigned key) {
  if (std::exchange(key_, key) == key) return;
  for (SiteHost& one : site_.hosts) {
    std::erase_if(one.connections_, [&](const auto& each) {
      if (&one != this && each.second != this) return false;
      one.host.close(each.first);
      one.journal_->on_closed(each.first, around_.network.now());
      one.host.wake();
      return true;
    });
  }
}

void SiteHost::unless_power_fails(const std::function<void()>& work) {
  try {
    work();
  } catch (const PowerCut&) {
    cut_power();
  }
}

void SiteHost::take(const contract::Reading& reading, std::function<void()> on_success) {
  if (around_.network.now() < syncs_until_)
    return around_.network.at(syncs_until_, [this, reading, on_success] { take(reading, on_success); });
  if (!host.running() || !journal_->can_append() || stops_by_ != never) return;
  unless_power_fails([&] { gateway_->take(reading, std::move(on_success)); });
  host.wake();
}

void SiteHost::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  const SiteHost& other = *std::ranges::find(site_.hosts, peer.name, &SiteHost::name);
  connections_[connection] = &other;
  journal_->on_connected(connection, peer, other.key_ == key_, now);
}

void SiteHost::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  unless_power_fails([&] { journal_->on_bytes(connection, bytes, now); });
}

void SiteHost::on_closed(ConnectionId connection, Micros now) {
  connections_.erase(connection);
  journal_->on_closed(connection, now);
}

Micros SiteHost::poll(Micros now) {
  Micros due = never;
  unless_power_fails([&] {
    if (has_chores && now >= chores_at_ && stops_by_ == never) do_chores();
    due = journal_->poll(now);
    check_commit();
    gateway_->follow_journal();
    if (journal_->may_stop() || now >= stops_by_) kill();
  });
  site_.note_recovery();
  if (const Micros time = std::exchange(disk.time_owed, 0); time > 0 && host.up()) {
    host.set_paused(true);
    syncs_until_ = now + time;
    around_.network.after(time, [this] { host.set_paused(false); });
  }
  // A sync takes time, in which other hosts can get ahead.
  return due == now ? now + around_.random.between(0, 5 * millisecond) : due;
}

// A loss for lack of a sync needs two more faults at just that moment, so this looks at the disks.
void SiteHost::check_commit() {
  most_synced_ = std::max(most_synced_, disk.synced_index());
  if (journal_->is_current()) heir_.clear();
  if (disk.promises().signature) heir_ = disk.promises().signature->heir;
  const journal::Copy& copy = journal_->copy();
  for (const SiteHost& other : site_.hosts) {
    if (journal_->is_serving() && copy.roster().has(other.name()) && other.heir_ != name() &&
        other.most_synced_ < copy.committed_index())
      throw Violation("a record is committed before a member has synced it");
  }
}

void SiteHost::cross_uplink(std::function<void()> arrive) {
  Random& random = around_.random;
  if (is_uplink_cut || (around_.is_stormy && random.one_in(10))) return;
  const Micros extra = around_.is_stormy && random.one_in(8) ? random.between(0, 20 * second) : 0;
  around_.network.after(site_.uplink_delay + extra, std::move(arrive));
}

// It may reach a later run of the process than the one that asked.
void SiteHost::answer_process(std::function<void()> arrive) {
  cross_uplink([this, arrive = std::move(arrive)] {
    if (!host.running()) return;
    unless_power_fails(arrive);
    host.wake();
  });
}

void SiteHost::ask_keeper(const journal::RosterRequest& request) {
  if (request.wanted.size() == 1) site_.asked_to_be_alone[name()] = request.roster.revision;
  cross_uplink([this, request] {
    answer_process([this, answer = around_.collector.take(site_.id, request)] { journal_->hear(answer); });
  });
}

void SiteHost::do_chores() {
  chores_at_ = around_.network.now() + chore_interval;
  gateway_->seal(around_.present() - std::min(around_.present(), lateness));
  if (around_.random.one_in(30)) gateway_->write_snapshot();
  std::optional<Delivery> delivery = gateway_->delivery();
  if (!delivery) return;
  cross_uplink([this, delivery = std::move(*delivery)] {
    answer_process(
        [this, round = around_.collector.take(site_.id, delivery)] { gateway_->deliver_from(round); });
  });
}

Site::Site(Surroundings& around, JournalId journal, std::size_t host_count)
    : id(journal), uplink_delay(around.random.pick({6, 50, 300}) * millisecond) {
  for (std::size_t index = 0; index < host_count; ++index)
    hosts.emplace_back(around, *this, fmt::format("{}{:c}", journal, static_cast<char>('a' + index)));
  const Micros delay = around.random.pick({100, 2'000, 30'000});
  for (const SiteHost& from : hosts) {
    for (const SiteHost& to : hosts)
      around.network.path(from.host.identity(), to.host.identity()).delay = delay;
  }
}

SiteHost* Site::serving() {
  const auto found = std::ranges::find_if(
      hosts, [](SiteHost& one) { return one.host.running() && one.journal()->is_serving(); });
  return found == hosts.end() ? nullptr : &*found;
}

bool Site::is_whole() {
  SiteHost* const primary = serving();
  if (primary == nullptr) return false;
  const auto is_ready = [&](SiteHost& one) {
    return &one == primary || (one.host.running() && one.journal()->is_standing_by());
  };
  return std::ranges::all_of(hosts, is_ready) &&
         primary->journal()->copy().roster().members.size() == std::min<std::size_t>(hosts.size(), 2);
}

void Site::note_recovery() {
  for (SiteHost& one : hosts) {
    const journal::Journal* const journal = one.journal();
    if (journal == nullptr || !(journal->is_standing_by() || journal->is_serving())) continue;
    if (&one == recovering) recovering = nullptr;
    std::erase_if(asked_to_be_alone, [&](const auto& asked) {
      return asked.first != one.name() && journal->is_member() &&
             journal->copy().roster().revision > asked.second;
    });
  }
}

}  // namespace grove::sim
