#include "sim_gateway/scribe_thread.h"

#include "sim_gateway/gateway_process.h"

namespace grove::sim {

ScribeThread::ScribeThread(GatewayMachine& machine, gateway::Host& host, std::function<void()> on_written)
    : machine_(machine),
      host_(host),
      on_written_(std::move(on_written)),
      scribe_(
          machine.disk.record, machine.scene.random.bits() | 1, machine.gateway.limits, *machine.among_hosts,
          machine.disk, [](const gateway::HostRecord&) {}, machine.is_reserve) {}

void ScribeThread::knock() {
  Network& network = machine_.scene.world.network;
  const Peer& self = machine_.among_hosts->identity();
  for (const journal::HostName& name : host_.role().absent) {
    GatewayMachine* const other = machine_.gateway.find(name);
    if (name > self.name || !shares_journal(other) || !other->runs()) continue;
    const Peer& peer = other->among_hosts->identity();
    if (!network.path(self, peer).cut && !network.path(peer, self).cut)
      other->process()->host().membership.ask_again();
  }
}

void ScribeThread::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (!shares_journal(machine_.gateway.find(peer.name))) {
    machine_.among_hosts->close(connection);
    return scribe_.on_closed(connection, now);
  }
  if (std::ranges::count(machine_.disk.record.others, peer.name, &journal::HostEntry::name) == 0)
    host_.membership.ask_again();
  scribe_.on_connected(connection, peer, now);
}

void ScribeThread::on_bytes(ConnectionId connection, ByteView bytes, Micros now) try {
  scribe_.on_bytes(connection, bytes, now);
} catch (const PowerCut&) {
  machine_.cut_power();
}

void ScribeThread::note_shrinking(Micros now) {
  if (!host_.membership.question()) return;
  const HostReport& report = host_.membership.question()->report;
  if (report.roster.wanted.size() == 1)
    machine_.gateway.shrinking[{report.journal, report.roster.roster.revision}] = now + 20 * second;
}

Micros ScribeThread::poll(Micros now) try {
  if (now < busy_until_) return busy_until_;
  const gateway::Instant instant = machine_.process()->now();
  const std::uint64_t writes_ended = host_.admission().spool.writes_ended();
  scribe_.exchange(host_, instant);
  const Micros wake = scribe_.work(now);
  const bool has_more = scribe_.exchange(host_, instant);
  note_shrinking(now);
  if (host_.admission().spool.writes_ended() != writes_ended) on_written_();
  // A sync takes time, in which all else goes on.
  if (wake == now) busy_until_ = now + machine_.scene.random.between(1, machine_.scene.world.max_sync_time);
  return has_more ? now : wake;
} catch (const PowerCut&) {
  machine_.cut_power();
  return never;
}

}  // namespace grove::sim
