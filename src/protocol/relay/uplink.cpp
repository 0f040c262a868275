#include "protocol/relay/uplink.h"

#include "protocol/tuning.h"
#include "protocol/wire/readings.h"

namespace grove {
namespace {

// Of a partial that awaits its ack. More are not worth their memory, which serves only a resend.
constexpr std::size_t max_kept_skips = 256;
// Bands and extremes take more in memory than they count for in a frame.
constexpr std::size_t most_memory_per_plain_byte = 4;
// One link can stand full in a campus that has room. Nothing is left over on it then, and a single round that
// is aside holds up all later verdicts of its sources. So after this long, what is aside gets half of the
// link.
constexpr Micros longest_aside_wait = second;
constexpr std::int64_t starved_aside_sixteenths = 16;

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

void Uplink::on_ack(const Ack& ack, const std::function<void(Outgoing, const RoundSet&)>& on_answer) {
  std::map<std::uint64_t, RoundSet> refusals;
  for (const Refusal& refusal : ack.refusals.value_or(std::vector<Refusal>()))
    refusals[refusal.partial].add_all(refusal.rounds);
  for (const RoundRange numbers : ack.partials.ranges()) {
    require_format(numbers.first >= first_unacked_ && numbers.end <= first_unacked_ + unacked_.size(),
                   "an ack for a partial that was not sent");
    for (std::uint64_t number = numbers.first; number < numbers.end; ++number) {
      std::optional<Outgoing> sent = std::exchange(unacked_[number - first_unacked_], std::nullopt);
      require_format(sent.has_value(), "a second ack for one partial");
      const RoundSet refused = refusals.contains(number)
                                   ? intersection(RoundSet(sent->partial.rounds), refusals[number])
                                   : RoundSet();
      unacked_bytes_ -= sent->partial.size_bytes();
      on_answer(std::move(*sent), refused);
    }
  }
  for (; !unacked_.empty() && !unacked_.front(); unacked_.pop_front()) ++first_unacked_;
}

void Uplink::send_merged(MeshLink& link, Branch& branch, bool aside, std::size_t max_bytes, bool is_loaded,
                         Micros now) {
  Outgoing outgoing{{branch.leads_into, aside}};
  const std::size_t plain_bytes =
      std::min(link.encoder.record_bytes_for(max_bytes), parents_room() / most_memory_per_plain_byte);
  if (branch.merger.take(plain_bytes, outgoing, now))
    return send_partial(link, std::move(outgoing), is_loaded, now);
  std::ranges::copy(outgoing.shares, std::back_inserter(spoiled_));
}

void Uplink::send_partial(MeshLink& link, Outgoing outgoing, bool is_loaded, Micros now) {
  Channel& channel = *link.channel;
  const std::size_t room_for_skips =
      spare_.measure(channel.pacer(), channel.accepted_bytes() - channel.written_bytes(), is_loaded, now);
  channel.send(MessageType::partial, [&](ByteWriter& out) {
    encode(out, outgoing.route);
    const PartialEncoder::Written written = link.encoder.encode(out, outgoing.partial, room_for_skips);
    link.records_sent.bytes += written.record_bytes;
    if (written.dropped_skips || outgoing.partial.skips.size() > max_kept_skips)
      outgoing.partial.drop_skips();
  });
  link.records_sent.items += outgoing.partial.rounds.size() * outgoing.partial.cover->series.size();
  unacked_bytes_ += outgoing.partial.size_bytes();
  unacked_.emplace_back(std::move(outgoing));
}

void Uplink::measure_queues(bool was_idle, Micros now) {
  Micros wait = 0;
  for (Branch* branch : branches) wait = std::max(wait, branch->merger.ready_wait(now));
  // Rounds that waited beside an idle link waited for something else.
  queue_.observe(was_idle ? 0 : wait, now);
  aside_waits_since_ = oldest_ready(true) == nullptr ? never : std::min(aside_waits_since_, now);
}

void Uplink::send_marks(MeshLink& link, const Credit& credit, const MarkOf& mark_of, Micros now) {
  Channel& channel = *link.channel;
  const Micros queue = std::max(queue_.time(), link.meter.network_queue());
  for (Branch* branch : branches) {
    const std::optional<Round> mark = mark_of(*branch);
    if (!mark || mark == branch->told_mark) continue;
    branch->told_mark = mark;
    const Strain below = branch->merger.strain_below(credit, now);
    const Strain strain{
        add_ms(below.worst_queue_ms, queue), add_ms(below.usual_queue_ms, queue),
        add_ms(below.lag_ms, channel.own_lag()),
        below.has_any_queue || queue >= full_queue || aside_waits_since_ <= now - standing_time,
        below.wants_credit};
    channel.send(Mark{branch->leads_into, *mark, strain == Strain{} ? Trailing<Strain>() : strain});
  }
}

// Rounds stay in the merger until the link can take them, so they keep merging while they wait.
Micros Uplink::send(MeshLink& link, const Credit& credit, const MarkOf& mark_of, Micros now) {
  Channel& channel = *link.channel;
  const auto has_news = [&](const Branch* branch) {
    const std::optional<Round> mark = mark_of(*branch);
    return (mark && mark != branch->told_mark) || branch->merger.ready_round(false) != no_round ||
           branch->merger.ready_round(true) != no_round || !branch->alone.empty();
  };
  if (std::ranges::none_of(branches, has_news)) return never;
  // A gap from a wrongly stated rate could outlast its correction by hours.
  next_batch_ = std::min(next_batch_, now + std::max(channel.pacer().packet_time(), longest_batch_interval));
  if (now < next_batch_) return next_batch_;
  if (channel.room(now) == 0) return channel.next_room();
  if (parents_room() == 0) return never;

  const Micros gap = std::max(channel.pacer().write_gap(credit.is_loaded, now),
                              credit.is_loaded ? longest_batch_interval : shortest_batch_interval);
  const Micros aside_until = now + std::max(gap, channel.pacer().packet_time() / least_aside_write);
  send_alone(link, credit.is_loaded, now);
  send_in_step(link, credit, now);
  const bool is_full =
      oldest_ready(false) != nullptr ||
      std::ranges::any_of(branches, [](const Branch* branch) { return !branch->alone.empty(); });
  if (!is_full) send_aside(link, credit.is_loaded, aside_until, now);
  measure_queues(channel.pacer().has_run_dry(now) && !channel.window_is_full() && parents_room() > 0, now);
  send_marks(link, credit, mark_of, now);
  if (parents_room() == 0) return never;
  if (is_full) return channel.next_room();
  if (oldest_ready(true) != nullptr) return next_batch_ = aside_until;
  next_batch_ = now + gap;
  return never;
}

void Uplink::send_alone(MeshLink& link, bool is_loaded, Micros now) {
  for (Branch* branch : branches) {
    while (!branch->alone.empty() && can_send(*link.channel, now)) {
      Outgoing outgoing{{.tree = branch->leads_into, .alone = true}};
      branch->alone.take(link.encoder.record_bytes_for(link.channel->room(now)), outgoing);
      send_partial(link, std::move(outgoing), is_loaded, now);
    }
  }
}

// What is aside gets its share too.
void Uplink::send_in_step(MeshLink& link, const Credit& credit, Micros now) {
  const Channel& channel = *link.channel;
  const bool is_loaded = credit.is_loaded;
  const bool starves_aside = queue_.time() >= full_queue && aside_waits_since_ <= now - longest_aside_wait;
  const std::int64_t light_share = starves_aside ? starved_aside_sixteenths : light_aside_sixteenths;
  const std::int64_t aside_sixteenths = is_loaded ? loaded_aside_sixteenths : light_share;
  const std::size_t least_room =
      std::min(channel.pacer().bytes_in(credit.framing.quiet_time() / partials_per_quiet_time),
               channel.window_bytes() / 2);
  for (Branch* main = nullptr; can_send(channel, now) && (main = oldest_ready(false)) != nullptr;) {
    Branch* aside = oldest_ready(true);
    if (aside == nullptr) owed_aside_ = 0;
    const bool pays = owed_aside_ >= std::int64_t{Pacer::packet_header_bytes};
    const std::size_t room = std::min(std::max(channel.room(now), least_room),
                                      pays ? static_cast<std::size_t>(owed_aside_) : SIZE_MAX);
    const std::uint64_t before = channel.accepted_bytes();
    send_merged(link, pays ? *aside : *main, pays, room, is_loaded, now);
    const auto size = static_cast<std::int64_t>(channel.accepted_bytes() - before);
    owed_aside_ += pays ? -size : size * aside_sixteenths / 16;
  }
}

// It tops the write up with what will be off the wire before the next.
void Uplink::send_aside(MeshLink& link, bool is_loaded, Micros until, Micros now) {
  while (Branch* aside = oldest_ready(true)) {
    const std::size_t room = link.channel->spare_room(now, until);
    if (room == 0 || parents_room() == 0) break;
    send_merged(link, *aside, true, room, is_loaded, now);
  }
}

std::vector<Outgoing> Uplink::end_session() {
  std::vector<Outgoing> in_doubt;
  for (std::optional<Outgoing>& sent : std::exchange(unacked_, {})) {
    if (sent) in_doubt.push_back(std::move(*sent));
  }
  first_unacked_ = unacked_bytes_ = 0;
  spare_ = {};
  queue_ = {};
  for (Branch* branch : branches) branch->told_mark.reset();
  return in_doubt;
}

}  // namespace grove
