#include "io/net/wide_links.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"

namespace grove {
namespace {

constexpr std::size_t packet_bytes = 1448;
// Linux resends a packet this long after its acknowledgment was due, and doubles the whole wait each time.
constexpr Micros least_timeout = 200 * millisecond;
constexpr unsigned most_resends = 8;

std::uint64_t seed_of(const std::string& from, const std::string& to) {
  return std::hash<std::string>()(from + '\0' + to);
}

bool is_lost(std::uint64_t seed, std::uint64_t offset, unsigned resends, double loss) {
  const std::array words{seed, offset, std::uint64_t{resends}};
  const std::size_t draw =
      std::hash<std::string_view>()({reinterpret_cast<const char*>(words.data()), sizeof words});
  return static_cast<double>(draw) < loss * static_cast<double>(SIZE_MAX);
}

}  // namespace

WideLinks::Packet& WideLinks::Stream::add(std::size_t size, Micros round_trip, Micros now) {
  Packet packet{.due = now + delay, .size = size};
  for (unsigned resends = 0; resends < most_resends && is_lost(seed, offset, resends, loss); ++resends)
    packet.due += (round_trip + least_timeout) << resends;
  offset += size;
  return packets.emplace_back(std::move(packet));
}

bool WideLinks::Stream::is_mending(Micros now) const {
  const auto has_come = [&](const Packet& packet) { return packet.due <= now; };
  const auto gap = std::ranges::find_if_not(packets, has_come);
  return std::any_of(gap, packets.end(), has_come);
}

Micros WideLinks::Line::next_event() const {
  return connects_at.value_or(in.packets.empty() ? closes_at : in.packets.front().due);
}

ConnectionId WideLinks::dial(const Peer& peer) { return *dialling_.insert(network_.dial(peer)).first; }

void WideLinks::send(ConnectionId connection, ByteView bytes) {
  if (const auto line = lines_.find(connection); line != lines_.end()) line->second.unwritten += bytes.size();
  network_.send(connection, bytes);
}

void WideLinks::close(ConnectionId connection) {
  dialling_.erase(connection);
  lines_.erase(connection);
  network_.close(connection);
}

Transit WideLinks::transit(ConnectionId connection) const {
  Transit transit = network_.transit(connection);
  const auto found = lines_.find(connection);
  if (found == lines_.end()) return transit;
  const Line& line = found->second;
  const auto is_acknowledged = [&](const Packet& packet) { return packet.due <= now_; };
  for (auto packet = std::ranges::find_if_not(line.out.packets, is_acknowledged);
       packet != line.out.packets.end(); ++packet)
    transit.undelivered_bytes += packet->size;
  transit.is_mending = line.in.is_mending(now_) || line.out.is_mending(now_);
  transit.round_trip += line.round_trip;
  return transit;
}

void WideLinks::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  now_ = now;
  const bool is_dialled = dialling_.erase(connection) > 0;
  const auto found = paths_.find(peer);
  if (found == paths_.end()) return machine_->on_connected(connection, peer, now);
  const auto [round_trip, loss] = found->second;
  const bool holds_both_ways = peer.role == Peer::Role::replica;
  // TCP and TLS take a round trip each, and the listener then waits for the dialler's last word.
  lines_[connection] = {
      .peer = peer,
      .round_trip = round_trip,
      .connects_at = now + 2 * round_trip + (is_dialled ? 0 : round_trip / 2),
      .in = {.seed = seed_of(peer.name, own_name_),
             .delay = holds_both_ways ? round_trip : round_trip / 2,
             .loss = holds_both_ways ? 1 - (1 - loss) * (1 - loss) : loss},
      .out = {
          .seed = seed_of(own_name_, peer.name), .delay = round_trip, .loss = holds_both_ways ? 0 : loss}};
}

void WideLinks::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  now_ = now;
  const auto found = lines_.find(connection);
  if (found == lines_.end()) return machine_->on_bytes(connection, bytes, now);
  Line& line = found->second;
  while (!bytes.empty()) {
    const ByteView piece = bytes.first(std::min(bytes.size(), packet_bytes));
    line.in.add(piece.size(), line.round_trip, now).bytes.assign(piece.begin(), piece.end());
    bytes = bytes.subspan(piece.size());
  }
}

void WideLinks::on_closed(ConnectionId connection, Micros now) {
  now_ = now;
  dialling_.erase(connection);
  const auto found = lines_.find(connection);
  if (found == lines_.end()) return machine_->on_closed(connection, now);
  found->second.closes_at = now + found->second.in.delay;
}

// The machine may close the connection, so nothing of the line is used after a call.
void WideLinks::deliver_next(ConnectionId connection, Line& line, Micros now) {
  if (std::exchange(line.connects_at, std::nullopt))
    return machine_->on_connected(connection, Peer(line.peer), now);
  if (!line.in.packets.empty()) {
    const Bytes bytes = std::move(line.in.packets.front().bytes);
    line.in.packets.pop_front();
    try {
      return machine_->on_bytes(connection, bytes, now);
    } catch (const MalformedInput& error) {
      network_.note_protocol_error(connection, error.what());
    }
  }
  close(connection);
  machine_->on_closed(connection, now);
}

void WideLinks::note_writes(Micros now) {
  for (auto& [connection, line] : lines_) {
    std::deque<Packet>& sent = line.out.packets;
    while (!sent.empty() && sent.front().due <= now) sent.pop_front();
    while (line.unwritten > 0)
      line.unwritten -= line.out.add(std::min(line.unwritten, packet_bytes), line.round_trip, now).size;
  }
}

Micros WideLinks::poll(Micros now) {
  now_ = now;
  for (auto line = lines_.begin(); line != lines_.end();) {
    const ConnectionId connection = line->first;
    if (line->second.next_event() > now) {
      ++line;
      continue;
    }
    deliver_next(connection, line->second, now);
    line = lines_.lower_bound(connection);
  }
  Micros next = machine_->poll(now);
  note_writes(now);
  for (const auto& [connection, line] : lines_) next = std::min(next, line.next_event());
  return next;
}

}  // namespace grove
