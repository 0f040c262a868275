#pragma once

#include <functional>
#include <optional>
#include <span>

#include "grove/verdict.h"
#include "protocol/source/backlog.h"
#include "protocol/source/relay_picker.h"
#include "protocol/source/shedder.h"
#include "protocol/source/source_config.h"
#include "protocol/source/supplement_queue.h"
#include "protocol/wire/channel.h"
#include "protocol/wire/readings.h"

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
  // The verdict of the supplements with the numbers from `first` to before `end`. They come in order.
  using OnSupplementVerdicts = std::function<void(std::uint64_t first, std::uint64_t end, Verdict verdict)>;

  // Without `on_supplement_verdicts` there can be no supplements, so each round is sealed as it is passed.
  Source(SourceConfig config, Transport& transport, std::function<void(const VerdictRun&)> on_verdicts,
         OnSupplementVerdicts on_supplement_verdicts = {});

  // Takes one value in steps, or no_reading, for each sensor. Rounds that are left out are skipped.
  // Returns a refusal of the whole row, or nothing if it took the row.
  std::optional<Verdict> submit(Round round, std::span<const std::uint64_t> steps);
  // There will be nothing to offer before this round. Ignored past the horizon.
  void skip_to(Round round);
  // Once all is settled, tells the collector not to wait for these sensors, and stops.
  void say_goodbye() { leaving_ = true; }
  // The same for a binding source. If another waits for its sensors, its unsealed rounds pass to that one.
  void say_goodbye(Bequest bequest) {
    bequest_ = std::move(bequest);
    say_goodbye();
  }

  // For a binding source. Adds a reading to a round that it has passed and not sealed, from
  // start_of(position) on. The cell must be empty. A run that follows another gives the same readings the
  // same numbers.
  void supplement(Round round, std::uint32_t position, std::uint64_t steps);
  // For a binding source: nothing more will come before this round, so it may become final.
  void seal(Round round);
  // A binding lease has these sensors. If this source is binding too, it asks until that one has ended.
  bool held() const { return held_; }
  // These need an attached binding source. The first round that it may fill for this sensor:
  Round start_of(std::uint32_t position) const;
  // The last holder's note, or nothing. Cells that it shows to be empty may be supplemented before their
  // start, from committed_seal() on.
  const Bytes& inheritance() const { return inheritance_; }
  Round committed_seal() const { return supplements_->committed().seal.below; }
  // The leader's Unix time and campus, as it said within the last seconds unless it is out of reach.
  Micros collector_time(Micros now) const { return supplements_->collector_time(now); }
  Micros heard_at() const { return supplements_->heard_at(); }
  std::uint32_t campus_version() const { return supplements_->committed().campus_version; }
  // How far the log is known to have got with this token, in this run or any other.
  Round settled_below() const { return settled_below_; }
  std::uint64_t committed_supplements() const { return supplements_->committed().supplements; }

  // Whether a replay should submit this round now.
  bool has_credit(Round round) const {
    return round < credit_end() || (attached() && backlog_.empty() && is_far(round));
  }
  Round credit_end() const;
  bool is_beyond_horizon(Round round) const;
  bool attached() const { return grant_.has_value() && !stopped_; }
  bool settled() const { return backlog_.empty() && (!supplements_ || supplements_->empty()); }
  // How many rounds it has sent more than once.
  std::uint64_t resent_rounds() const { return resent_rounds_; }
  bool stopped() const { return stopped_; }
  // Nothing after a goodbye.
  std::optional<Verdict> stop_reason() const { return stop_reason_; }
  // The one that it is connected to now.
  std::optional<std::string> relay() const {
    return channel_ ? std::optional(config_.relays[relay_].name) : std::nullopt;
  }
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
  void leap_if_behind();
  Round next_row(Round round) const { return std::min(backlog_.next_row(round), send_end()); }
  Round send_frame(RoundRange rounds, Micros now);
  Micros send_readings(Micros now);
  Micros send_supplements(Micros now);
  Round send_end() const {
    return supplements_ ? std::min(next_round_, supplements_->send_limit()) : next_round_;
  }
  void settle();
  void report_supplements(SupplementQueue::Numbers numbers, Verdict verdict) const;
  void report(RoundRange rounds, Verdict verdict) const;
  void report_counted(RoundRange rounds) const;
  void stop(std::optional<Verdict> reason);
  bool is_far(Round round) const;

  SourceConfig config_;
  Transport& transport_;
  std::function<void(const VerdictRun&)> on_verdicts_;
  OnSupplementVerdicts on_supplement_verdicts_;

  Backlog backlog_;
  std::optional<SupplementQueue> supplements_;
  Shedder shedder_;
  RowCoder coder_;           // Of this generation.
  Round next_round_;         // All before it is submitted or skipped.
  Round sent_below_ = 0;     // In this generation.
  Round settled_below_ = 0;  // Committed, by this source or before it.
  RoundRange leapt_over_;    // The part that has yet to be sent.
  Round leapt_to_ = 0;
  Round live_saved_below_ = 0;  // The rounds from leapt_to_ on are committed up to here.
  Round front_ = 0;             // Where most sources are, while this one lags.
  RoundSet ever_sent_;
  std::uint64_t resent_rounds_ = 0;
  Round credit_end_ = 0;
  Round window_ = 1;
  std::optional<Grant> grant_;
  Micros granted_at_ = 0;
  Micros now_ = 0;
  Micros next_frame_ = 0;
  Micros next_hello_ = 0;

  RelayPicker picker_;
  std::optional<Dial> dial_;
  std::optional<Channel> channel_;
  Patience patience_;  // The last channel's.
  std::size_t relay_ = 0;
  std::uint64_t hello_serial_ = 0;
  std::uint64_t generation_ = 0;
  bool welcomed_ = false;
  bool has_route_ = true;

  Bytes inheritance_;
  Trailing<Bequest> bequest_;
  bool held_ = false;
  bool leaving_ = false;
  bool stopped_ = false;
  std::optional<Verdict> stop_reason_;
};

}  // namespace grove
