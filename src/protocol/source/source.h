#pragma once

#include <functional>
#include <optional>
#include <span>

#include "grove/verdict.h"
#include "protocol/source/backlog.h"
#include "protocol/source/relay_picker.h"
#include "protocol/source/shedder.h"
#include "protocol/source/source_config.h"
#include "protocol/wire/channel.h"

namespace grove {

// The verdict of every reading that was taken in these rounds for these positions of config.sensors.
// It may span skips, and rounds that were never submitted. A sensor's verdicts come in order of rounds.
struct VerdictRun {
  RoundRange rounds;
  std::uint32_t first_sensor = 0;
  std::uint32_t end_sensor = 0;
  Verdict verdict = Verdict::saved;
};

// Keeps each round until it has a verdict, resends it when told to, and moves between its segment's relays.
// Poll it after any call that changes it. The callback must not call back into it.
class Source final : public Machine {
 public:
  Source(SourceConfig config, Transport& transport, std::function<void(const VerdictRun&)> on_verdicts);

  // Takes one value in steps, or no_reading, for each sensor. Rounds that are left out are skipped.
  // Returns a refusal of the whole row, or nothing if it took the row.
  std::optional<Verdict> submit(Round round, std::span<const std::uint64_t> steps);
  // There will be nothing to offer before this round. Ignored past the horizon.
  void skip_to(Round round);
  // Once all is settled, tells the collector not to wait for these sensors, and stops.
  void say_goodbye() { leaving_ = true; }

  // Whether a replay should submit this round now.
  bool has_credit(Round round) const {
    return round < credit_end() || (attached() && settled() && is_far(round));
  }
  Round credit_end() const;
  bool is_beyond_horizon(Round round) const;
  bool attached() const { return grant_.has_value() && !stopped_; }
  bool settled() const { return backlog_.empty(); }
  bool stopped() const { return stopped_; }
  // Nothing after a goodbye.
  std::optional<Verdict> stop_reason() const { return stop_reason_; }
  std::optional<RoundClock> clock() const { return grant_ ? std::optional(grant_->clock) : std::nullopt; }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  // A connection that is being made, or waits to take over from the present one.
  struct Dial {
    ConnectionId connection = 0;
    std::size_t relay = 0;
    Micros deadline = 0;
    bool connected = false;
  };

  Micros tend_connection(Micros now);
  void drop_connection(Micros now);
  void drop_dial(Micros now);
  void handle(MessageType type, ByteReader& in, Micros now);
  void on_welcome(Welcome welcome, Micros now);
  Micros speak(Micros now);
  void send_hello(bool goodbye, RoundRange gap_ahead = {});
  Micros send_readings(Micros now);
  void settle();
  void report(RoundRange rounds, Verdict verdict) const;
  void report_counted(RoundRange rounds) const;
  void stop(std::optional<Verdict> reason);
  bool is_far(Round round) const;
  bool may_have_lapsed(Micros now) const;

  SourceConfig config_;
  Transport& transport_;
  std::function<void(const VerdictRun&)> on_verdicts_;

  Backlog backlog_;
  Shedder shedder_;
  Readings frame_;
  Round next_round_;         // All before it is submitted or skipped.
  Round sent_below_ = 0;     // In this generation.
  Round settled_below_ = 0;  // Committed, by this source or before it.
  Round announced_gap_ = no_round;
  Round credit_end_ = 0;
  Round window_ = 1;
  std::optional<Grant> grant_;
  Micros granted_at_ = 0;
  Micros moved_at_ = 0;  // The last grant or verdict.
  Micros now_ = 0;
  Micros next_frame_ = 0;
  Micros next_hello_ = 0;
  Micros next_early_hello_ = 0;
  Round gap_end_asked_ = 0;

  RelayPicker picker_;
  std::optional<Dial> dial_;
  std::optional<Channel> channel_;
  Patience patience_;  // The last channel's.
  std::size_t relay_ = 0;
  std::uint64_t hello_serial_ = 0;
  std::uint64_t generation_ = 0;
  bool welcomed_ = false;
  bool has_route_ = true;

  bool leaving_ = false;
  bool stopped_ = false;
  std::optional<Verdict> stop_reason_;
};

}  // namespace grove
