#include "protocol/relay/uplink.h"

#include "protocol/tuning.h"
#include "protocol/wire/readings.h"

namespace grove {
namespace {

// Of a partial that awaits its ack. More are not worth their memory, which serves only a resend.
constexpr std::size_t max_kept_skips = 256;

}  // namespace

Branch* Uplink::oldest_ready(bool aside) const {
  Branch* oldest = nullptr;
  Round oldest_round = no_round;
  for (Branch* branch : branches) {
    const Round round = branch->merger.ready_round(aside);
    if (round < oldest_round) std::tie(oldest, oldest_round) = std::pair(branch, round);
  }
  return oldest;
}

std::size_t Uplink::send_partial(MeshLink& link, Branch& branch, bool aside, std::size_t max_bytes,
                                 Micros now) {
  Outgoing outgoing{{branch.leads_into, aside}};
  if (!branch.merger.take(link.encoder.record_bytes_for(max_bytes), outgoing, now)) return 0;
  Channel& channel = *link.channel;
  const std::uint64_t before = channel.accepted_bytes();
  const std::size_t room_for_skips =
      spare_.measure(channel.pacer(), before - channel.written_bytes(), branch.merger.is_loaded(), now);
  channel.send(MessageType::partial, [&](ByteWriter& out) {
    encode(out, outgoing.route);
    const PartialEncoder::Written written = link.encoder.encode(out, outgoing.partial, room_for_skips);
    link.records_sent.bytes += written.record_bytes;
    if (written.dropped_skips || outgoing.partial.skips.size() > max_kept_skips)
      outgoing.partial.drop_skips();
  });
  link.records_sent.items += outgoing.partial.rounds.size() * outgoing.partial.cover->series.size();
  unacked_.emplace_back(std::move(outgoing));
  return channel.accepted_bytes() - before;
}

void Uplink::send_marks(Channel& channel, Round window, const MarkOf& mark_of) {
  for (Branch* branch : branches) {
    const std::optional<Round> mark = mark_of(*branch);
    if (!mark || std::exchange(branch->told_mark, mark) == mark) continue;
    const Round backlog = branch->merger.backlog();
    channel.send(
        Mark{branch->leads_into, *mark, backlog > window / 16 ? Trailing<Round>(backlog) : std::nullopt});
  }
}

std::optional<Micros> Uplink::send(MeshLink& link, Round window, const MarkOf& mark_of, Micros now) {
  const std::optional<Micros> batch_due = send_batch(link, window, mark_of, now);
  if (!batch_due || oldest_ready(true) == nullptr) return batch_due;
  if (oldest_ready(false) != nullptr && now >= next_batch_) return batch_due;
  const std::optional<Micros> spare_due = fill_spare_time(link, now);
  return spare_due ? std::optional(std::min(*batch_due, *spare_due)) : std::nullopt;
}

// Rounds stay in the merger until the link can take them, so they keep merging while they wait.
std::optional<Micros> Uplink::send_batch(MeshLink& link, Round window, const MarkOf& mark_of, Micros now) {
  Channel& channel = *link.channel;
  const auto has_new_mark = [&](const Branch* branch) {
    const std::optional<Round> mark = mark_of(*branch);
    return mark && mark != branch->told_mark;
  };
  if (oldest_ready(false) == nullptr && std::ranges::none_of(branches, has_new_mark)) return never;
  if (now < next_batch_) return next_batch_;
  if (channel.room(now) == 0) return channel.next_room();

  Round backlog = 0;
  bool is_loaded = false;
  for (Branch* branch : branches) {
    backlog = std::max(backlog, branch->merger.backlog());
    is_loaded |= branch->merger.is_loaded();
  }
  for (Branch* main = nullptr; channel.room(now) > 0 && (main = oldest_ready(false)) != nullptr;) {
    Branch* aside = oldest_ready(true);
    if (aside == nullptr) owed_aside_ = 0;
    const bool pays = owed_aside_ >= std::int64_t{Pacer::packet_header_bytes};
    const std::size_t room =
        std::min(channel.room(now), pays ? static_cast<std::size_t>(owed_aside_) : SIZE_MAX);
    const auto size = static_cast<std::int64_t>(send_partial(link, pays ? *aside : *main, pays, room, now));
    if (size == 0) return std::nullopt;
    owed_aside_ += pays ? -size : size * (is_loaded ? loaded_aside_sixteenths : light_aside_sixteenths) / 16;
  }
  send_marks(channel, window, mark_of);
  if (oldest_ready(false) != nullptr) return channel.next_room();
  next_batch_ = now + std::max(batch_interval(backlog, window), channel.pacer().packet_time() / 3);
  return never;
}

// In writes of their own, which end before the next batch, since a write arrives only as a whole.
std::optional<Micros> Uplink::fill_spare_time(MeshLink& link, Micros now) {
  Channel& channel = *link.channel;
  channel.flush(now);
  const Micros until = now < next_batch_
                           ? next_batch_
                           : now + std::max(shortest_batch_interval, channel.pacer().packet_time() / 3);
  while (Branch* aside = oldest_ready(true)) {
    const std::size_t room = channel.spare_room(now, until);
    if (room < Pacer::packet_header_bytes)
      return now < channel.next_room() ? std::min(until, channel.next_room()) : until;
    if (send_partial(link, *aside, true, room, now) == 0) return std::nullopt;
  }
  return never;
}

std::vector<Outgoing> Uplink::end_session() {
  std::vector<Outgoing> in_doubt;
  for (std::optional<Outgoing>& sent : std::exchange(unacked_, {})) {
    if (sent) in_doubt.push_back(std::move(*sent));
  }
  first_unacked_ = 0;
  spare_ = {};
  for (Branch* branch : branches) branch->told_mark.reset();
  return in_doubt;
}

}  // namespace grove
