#include "protocol/wire/channel.h"

namespace grove {
namespace {

constexpr Micros hot_probe_gap = 60 * millisecond;
constexpr Micros warm_probe_gap = 800 * millisecond;
constexpr Micros idle_probe_gap = 4 * second;
constexpr Micros answer_time = 160 * millisecond;
// TCP resends a lone lost packet only after 200 ms, but at once when a later one arrives.
constexpr Micros probes_per_wait = 3;
constexpr Micros suspect_answer_time = 30 * millisecond;
constexpr Micros silence_before_closing = 3 * second;
constexpr Micros wary_time = 30 * second;
constexpr Micros wary_packets = 40;
constexpr Micros report_gap = 50 * millisecond;
constexpr Micros window_time = 150 * millisecond;
constexpr std::size_t min_window_packets = 6;
constexpr std::size_t max_window_bytes = std::size_t{4} << 20;
constexpr std::size_t max_queued_bytes = std::size_t{64} << 20;
constexpr std::size_t min_piggybacked_report_bytes = 256;
constexpr std::size_t max_length_bytes = 5;

}  // namespace

Channel::Channel(Transport& transport, ConnectionId connection, double mbps, std::size_t max_frame_bytes,
                 Micros now)
    : transport_(transport),
      connection_(connection),
      pacer_(mbps),
      max_frame_bytes_(max_frame_bytes),
      last_heard_(now),
      last_report_(now),
      reported_at_(now) {
  set_rate(mbps);
}

void Channel::set_rate(double mbps) {
  pacer_.set_rate(mbps);
  window_bytes_ =
      std::clamp(pacer_.bytes_in(window_time), min_window_packets * Pacer::packet_bytes, max_window_bytes);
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
  // An answer that comes after all may have crossed a link far slower than stated. Without more patience it
  // would keep passing for dead, and never stay up long enough to be measured.
  if (answer_due_ != never && now + extra_patience(now) >= answer_due_) wary_until_ = now + wary_time;
  if (answer_due_ != never) patience_.on_delay(now - answer_possible_, now);
  last_heard_ = now;
  answer_due_ = answer_possible_ = never;
  pacer_.on_read(bytes.size(), now);
  unreported_bytes_ += bytes.size();
  const bool report_is_stale = unreported_bytes_ > Pacer::packet_bytes && now - reported_at_ >= report_gap;
  report_wanted_ |= report_is_stale || unreported_bytes_ >= window_bytes_ / 4;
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

void Channel::suspect(Micros now) { probe(now, suspect_answer_time); }

bool Channel::dead(Micros now) const {
  return (silent(now) && now - answer_due_ >= silence_before_closing) || queued_bytes() > max_queued_bytes;
}

Micros Channel::probe_time(Micros now) const {
  // Probes are work too, so a slow peer gets fewer.
  const Micros hot_gap =
      hot_probe_gap * patience_.wait(answer_time, now) / answer_time + 3 * pacer_.packet_time();
  // A peer that believes in a faster link reports too rarely to keep our window open unasked.
  if (window_is_full()) return last_report_ + hot_gap;
  if (now < hot_until_) return last_heard_ + hot_gap;
  return last_heard_ + std::max(now < warm_until_ ? warm_probe_gap : idle_probe_gap, hot_gap);
}

Micros Channel::extra_patience(Micros now) const {
  return now < wary_until_ ? std::min(wary_packets * pacer_.packet_time(), silence_before_closing) : 0;
}

void Channel::probe(Micros now, Micros usual_wait) {
  const std::size_t ahead = std::min<std::uint64_t>(written_bytes_ - delivered_bytes_, window_bytes_ / 4);
  const Micros possible = now + pacer_.time_for(queued_bytes() + ahead) + 4 * pacer_.packet_time();
  answer_possible_ = std::min(answer_possible_, possible);
  answer_due_ = std::min(answer_due_, possible + patience_.wait(usual_wait, now) + extra_patience(now));
  last_report_ = now;
  repeat_probe_at_ = possible + patience_.wait(answer_time, now) / probes_per_wait;
  send(Ping{});
}

Micros Channel::flush(Micros now) {
  if (!silent(now) && now >= (answer_due_ == never ? probe_time(now) : repeat_probe_at_))
    probe(now, answer_time);
  while ((has_queued() || report_wanted_) && now >= pacer_.next_write()) write(now);

  Micros wake = answer_due_ == never ? probe_time(now)
                : silent(now)        ? answer_due_ + silence_before_closing
                                     : std::min(answer_due_, repeat_probe_at_);
  if (has_queued() || report_wanted_) wake = std::min(wake, pacer_.next_write());
  return wake;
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

}  // namespace grove
