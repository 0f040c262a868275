#pragma once

#include <optional>
#include <utility>

#include "base/machine.h"
#include "protocol/wire/liveness.h"
#include "protocol/wire/messages.h"
#include "protocol/wire/pacer.h"

namespace grove {

// One connection's frames: it paces them, bounds what is in flight, and notices when the peer goes quiet.
// Control is queued at any time. Bulk data is queued only into room(), so control never waits behind much.
class Channel {
 public:
  Channel(Transport& transport, ConnectionId connection, double mbps, std::size_t max_frame_bytes, Micros now,
          Vigilance vigilance = with_sources);

  template <class Message>
  void send(const Message& message) {
    send(Message::type, [&](ByteWriter& out) { encode(out, message); });
  }
  template <class WriteBody>
  void send(MessageType type, WriteBody write_body) {
    const std::size_t start = outbox_.size();
    outbox_.push_back(0);
    outbox_.push_back(static_cast<std::uint8_t>(type));
    ByteWriter out(outbox_);
    write_body(out);
    finish_frame(start);
    if (type == MessageType::partial) data_bytes_ += outbox_.size() - start;
  }

  // Calls handle(MessageType, ByteReader&) for each whole frame. Throws MalformedInput.
  template <class Handle>
  void receive(ByteView bytes, Micros now, Handle handle) {
    ByteView input = begin_input(bytes, now);
    while (const std::optional<ByteView> frame = next_frame(input)) {
      ByteReader in(*frame);
      const auto type = decoded<MessageType>(in);
      if (!handle_own(type, in, now)) handle(type, in);
    }
    end_input(input);
  }

  // How much bulk data can go out now. Go past it by at most one frame.
  std::size_t room(Micros now) const;
  // How much can go out now and be off the wire by `until`, so that it delays nothing that comes then.
  std::size_t spare_room(Micros now, Micros until) const {
    const std::size_t fits = pacer_.fits_before(until, now);
    return std::min(room(now), fits - std::min(fits, queued_bytes()));
  }
  // When room() can next be above 0 without any word from the peer.
  Micros next_room() const { return window_is_full() ? never : pacer_.next_write(); }
  bool has_queued() const { return queued_bytes() > 0; }
  // Writes what the pace allows, and probes a quiet peer. Returns when to call it next.
  Micros flush(Micros now);

  // As for Liveness.
  void set_owed(bool is_owed, Micros now) { liveness_.set_owed(is_owed, now); }
  // What others have measured. The channel knows its own machine's.
  void set_campus_lag(Micros lag) { campus_lag_ = lag; }
  void set_round_period(Micros period) { liveness_.set_round_period(period); }
  void set_quiet_time(Micros time) { liveness_.set_quiet_time(time); }
  void expect_traffic(Micros now) { liveness_.expect_traffic(now); }
  void expect_more(Micros now) { liveness_.expect_more(now); }
  Micros last_heard() const { return liveness_.last_heard(); }
  Micros answer_delay(Micros now) const { return liveness_.answer_delay(now); }
  Patience& patience() { return liveness_.patience(); }
  // Probes now, with little patience.
  void suspect(Micros now) { probe(true, now); }
  // The peer has left a probe unanswered. Any byte from it ends this.
  bool silent(Micros now) {
    // Behind a slow link's queue, TCP also resends what was not lost.
    if (liveness_.may_extend(now)) liveness_.extend(!is_at_stated_rate_ || transit().is_mending, now);
    return now >= liveness_.silent_at();
  }
  // It has been silent so long, or has read so little, that the connection should be closed.
  bool dead(Micros now) const;

  // For a link that carries less than it should.
  void set_rate(double mbps);
  // After an edit of the link.
  void restate(double mbps) {
    pacer_.forget_charges();
    set_rate(mbps);
  }
  // Whether nothing but the stated rate limits it.
  bool is_at_stated_rate() const { return is_at_stated_rate_; }
  void set_at_stated_rate(bool is_so) { is_at_stated_rate_ = is_so; }

  ConnectionId connection() const { return connection_; }
  Micros own_lag() const { return transport_.lag(); }
  Transit transit() const { return transport_.transit(connection_); }
  // Those since the last call.
  PacketCounts take_packets(Micros now);
  Micros packets_taken_at() const { return packets_taken_at_; }
  Micros round_trip() const { return liveness_.distance(); }
  const Pacer& pacer() const { return pacer_; }
  std::uint64_t delivered_bytes() const { return delivered_bytes_; }
  std::uint64_t written_bytes() const { return written_bytes_; }
  std::uint64_t read_bytes() const { return read_bytes_; }
  std::uint64_t data_bytes() const { return data_bytes_; }
  std::uint64_t accepted_bytes() const { return written_bytes_ + queued_bytes(); }
  std::size_t window_bytes() const { return window_bytes_; }
  bool window_is_full() const { return accepted_bytes() - delivered_bytes_ >= window_bytes_; }

 private:
  std::size_t queued_bytes() const { return outbox_.size() - outbox_written_; }
  void size_window();
  void measure_round_trip(Micros now);
  void finish_frame(std::size_t start);
  ByteView begin_input(ByteView bytes, Micros now);
  std::optional<ByteView> next_frame(ByteView& input) const;
  void end_input(ByteView rest);
  bool handle_own(MessageType type, ByteReader& in, Micros now);
  Micros probe_time(Micros now) const;
  void probe(bool is_suspect, Micros now);
  void write(Micros now);

  Transport& transport_;
  ConnectionId connection_;
  Pacer pacer_;
  std::size_t max_frame_bytes_;
  std::size_t window_bytes_ = 0;

  Bytes inbox_;  // The start of a frame whose end has not come.
  Bytes outbox_;
  std::size_t outbox_written_ = 0;

  std::uint64_t written_bytes_ = 0;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t data_bytes_ = 0;  // Of partials.
  std::uint64_t delivered_bytes_ = 0;
  std::uint64_t unreported_bytes_ = 0;
  bool report_wanted_ = false;
  bool is_at_stated_rate_ = true;

  PacketCounts taken_packets_;
  Micros packets_taken_at_ = 0;

  Micros last_report_;  // From the peer, or our last request for one.
  Micros reported_at_;
  Micros measured_at_ = 0;
  Micros campus_lag_ = 0;
  Liveness liveness_;
};

}  // namespace grove
