#include "protocol/wire/channel.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr std::size_t min_window_packets = 6;
constexpr std::size_t max_window_bytes = std::size_t{4} << 20;
constexpr std::size_t max_queued_bytes = std::size_t{64} << 20;
constexpr std::size_t min_piggybacked_report_bytes = 256;
constexpr std::size_t max_length_bytes = 5;

}  // namespace

Channel::Channel(Transport& transport, ConnectionId connection, double mbps, std::size_t max_frame_bytes,
                 Micros now, Vigilance vigilance)
    : transport_(transport),
      connection_(connection),
      pacer_(mbps),
      max_frame_bytes_(max_frame_bytes),
      last_report_(now),
      reported_at_(now),
      liveness_(vigilance, now) {
  measure_round_trip(now);
}

void Channel::measure_round_trip(Micros now) {
  measured_at_ = now;
  liveness_.set_distance(transit().round_trip);
  size_window();
}

void Channel::set_rate(double mbps) {
  pacer_.set_rate(mbps);
  size_window();
}

void Channel::size_window() {
  window_bytes_ = std::clamp(pacer_.bytes_in(link_window_time + 2 * round_trip()),
                             min_window_packets * Pacer::packet_bytes, max_window_bytes);
}

// The length was given one byte, which is enough for most frames.
void Channel::finish_frame(std::size_t start) {
  const std::size_t length = outbox_.size() - start - 1;
  if (length < 0x80) {
    outbox_[start] = static_cast<std::uint8_t>(length);
    return;
  }
  Bytes prefix;
  ByteWriter(prefix).number(length);
  outbox_[start] = prefix.front();
  outbox_.insert(outbox_.begin() + static_cast<std::ptrdiff_t>(start) + 1, prefix.begin() + 1, prefix.end());
}

ByteView Channel::begin_input(ByteView bytes, Micros now) {
  liveness_.on_heard(pacer_, now);
  pacer_.on_read(bytes.size(), now);
  unreported_bytes_ += bytes.size();
  read_bytes_ += bytes.size();
  // In convoys a report rides with the answer to a frame, unless the sender's window needs it sooner.
  const Micros quiet_time = liveness_.quiet_time();
  const bool report_is_stale =
      unreported_bytes_ > Pacer::packet_bytes && now - reported_at_ >= report_gap + 2 * quiet_time;
  report_wanted_ |= report_is_stale || unreported_bytes_ >= window_bytes_ / (quiet_time > 0 ? 2 : 4);
  if (inbox_.empty()) return bytes;
  inbox_.insert(inbox_.end(), bytes.begin(), bytes.end());
  return inbox_;
}

std::optional<ByteView> Channel::next_frame(ByteView& input) const {
  const bool length_is_whole = input.size() >= max_length_bytes ||
                               std::ranges::any_of(input, [](std::uint8_t byte) { return byte < 0x80; });
  if (!length_is_whole) return std::nullopt;
  ByteReader in(input);
  const auto length = in.number<std::size_t>(max_frame_bytes_);
  if (length > in.remaining()) return std::nullopt;
  const ByteView frame = in.raw(length);
  input = in.rest();
  return frame;
}

void Channel::end_input(ByteView rest) {
  if (inbox_.empty()) {
    inbox_.assign(rest.begin(), rest.end());
  } else {
    inbox_.erase(inbox_.begin(), inbox_.end() - static_cast<std::ptrdiff_t>(rest.size()));
  }
}

bool Channel::handle_own(MessageType type, ByteReader& in, Micros now) {
  if (type == MessageType::ping) report_wanted_ = true;
  if (type == MessageType::received) {
    delivered_bytes_ += in.number(written_bytes_ - delivered_bytes_);
    last_report_ = now;
  }
  return type <= MessageType::padding;
}

std::size_t Channel::room(Micros now) const {
  if (now < next_room()) return 0;
  return pacer_.writable(now) - std::min(pacer_.writable(now), queued_bytes());
}

bool Channel::dead(Micros now) const {
  return now >= liveness_.dead_at() || queued_bytes() > max_queued_bytes;
}

// A peer that believes in a faster link reports too rarely to keep our window open unasked.
Micros Channel::probe_time(Micros now) const {
  return window_is_full() && !liveness_.awaits_answer() ? last_report_ + liveness_.probe_gap(pacer_, now)
                                                        : liveness_.next_probe(pacer_, now);
}

void Channel::probe(bool is_suspect, Micros now) {
  const std::size_t ahead = std::min<std::uint64_t>(written_bytes_ - delivered_bytes_, window_bytes_ / 4);
  liveness_.on_probe(is_suspect, now + pacer_.time_for(queued_bytes() + ahead) + 4 * pacer_.packet_time(),
                     pacer_, now);
  last_report_ = now;
  send(Ping{});
}

Micros Channel::flush(Micros now) {
  if (now - measured_at_ >= round_trip_gap) measure_round_trip(now);
  pacer_.set_lag(own_lag());
  liveness_.set_lag(std::max(campus_lag_, lags_per_path * own_lag()));
  if (now >= probe_time(now)) probe(false, now);
  while ((has_queued() || report_wanted_) && now >= pacer_.next_write()) write(now);
  if (now >= liveness_.next_look()) liveness_.look(!has_queued() && transit().undelivered_bytes == 0, now);

  const Micros wake = silent(now) ? std::min(liveness_.dead_at(), liveness_.next_look())
                                  : std::min(liveness_.silent_at(), probe_time(now));
  return has_queued() || report_wanted_ ? std::min(wake, pacer_.next_write()) : wake;
}

void Channel::write(Micros now) {
  if (report_wanted_ || unreported_bytes_ >= min_piggybacked_report_bytes) {
    send(Received{std::exchange(unreported_bytes_, 0)});
    report_wanted_ = false;
    reported_at_ = now;
  }
  const std::size_t size = std::min(queued_bytes(), pacer_.quantum());
  transport_.send(connection_, ByteView(outbox_).subspan(outbox_written_, size));
  pacer_.on_write(size, now);
  written_bytes_ += size;
  outbox_written_ += size;
  if (outbox_written_ >= queued_bytes()) {
    outbox_.erase(outbox_.begin(), outbox_.begin() + static_cast<std::ptrdiff_t>(outbox_written_));
    outbox_written_ = 0;
  }
}

PacketCounts Channel::take_packets(Micros now) {
  const PacketCounts all = transit().packets;
  const PacketCounts before = std::exchange(taken_packets_, all);
  packets_taken_at_ = now;
  // The kernel's counts wrap around, and are gone with the socket.
  return all.sent < before.sent ? PacketCounts()
                                : PacketCounts{all.sent - before.sent, all.lost - before.lost};
}

}  // namespace grove
