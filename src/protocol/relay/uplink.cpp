#include "protocol/relay/uplink.h"

#include "protocol/wire/readings.h"

namespace grove {
namespace {

// What is set aside has a small share, and what is left over. Under load nothing is left over, and as
// finality waits for the last source anyway, it then has most of the link.
constexpr std::int64_t light_aside_sixteenths = 1;
constexpr std::int64_t loaded_aside_sixteenths = 112;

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
    if (written.dropped_skips) outgoing.partial.drop_skips();
  });
  link.records_sent.items += outgoing.partial.rounds.size() * outgoing.partial.cover->series.size();
  channel.expect_traffic(now);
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

// Rounds stay in the merger until the link can take them, so they keep merging while they wait.
std::optional<Micros> Uplink::send(MeshLink& link, Round window, const MarkOf& mark_of, Micros now) {
  Channel& channel = *link.channel;
  const auto has_new_mark = [&](const Branch* branch) {
    const std::optional<Round> mark = mark_of(*branch);
    return mark && mark != branch->told_mark;
  };
  const bool has_aside = oldest_ready(true) != nullptr;
  if (!has_aside && oldest_ready(false) == nullptr && std::ranges::none_of(branches, has_new_mark))
    return never;
  if (now < next_batch_) return next_batch_;
  if (channel.room(now) == 0) return channel.next_room();

  Round backlog = 0;
  bool is_loaded = false;
  for (Branch* branch : branches) {
    backlog = std::max(backlog, branch->merger.backlog());
    is_loaded |= branch->merger.is_loaded();
  }
  const Micros next_batch =
      now + std::max(batch_interval(backlog, window), channel.pacer().packet_time() / 3);
  if (!has_aside) owed_aside_ = 0;
  while (channel.room(now) > 0) {
    Branch* main = oldest_ready(false);
    Branch* aside = has_aside ? oldest_ready(true) : nullptr;
    const auto owed = static_cast<std::size_t>(std::max<std::int64_t>(owed_aside_, 0));
    const std::size_t aside_room = std::max(std::min(owed, channel.room(now)),
                                            main == nullptr ? channel.spare_room(now, next_batch) : 0);
    const bool takes_aside = aside != nullptr && aside_room >= Pacer::packet_header_bytes;
    if (!takes_aside && main == nullptr) break;
    const auto size = static_cast<std::int64_t>(send_partial(
        link, takes_aside ? *aside : *main, takes_aside, takes_aside ? aside_room : channel.room(now), now));
    if (size == 0) return std::nullopt;
    if (!takes_aside)
      owed_aside_ += size * (is_loaded ? loaded_aside_sixteenths : light_aside_sixteenths) / 16;
    if (takes_aside && owed > 0) owed_aside_ -= size;
  }
  send_marks(channel, window, mark_of);
  if (oldest_ready(false) != nullptr) return channel.next_room();
  next_batch_ = next_batch;
  return oldest_ready(true) != nullptr ? next_batch : never;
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
