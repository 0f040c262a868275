#pragma once

#include <functional>
#include <optional>
#include <span>

#include "protocol/source/backlog.h"
#include "protocol/source/doubted_leaps.h"
#include "protocol/source/relay_connection.h"
#include "protocol/source/round_sender.h"
#include "protocol/source/shedder.h"
#include "protocol/source/source_config.h"
#include "protocol/source/supplement_queue.h"
#include "protocol/source/verdicts.h"
#include "protocol/wire/readings.h"

namespace grove {

// Keeps each round until it has a verdict, resends it when told to, and moves between its segment's relays.
// Poll it after any call that changes it. The callback must not call back into it.
class Source final : public Machine {
 public:
  // The verdict of the supplements with the numbers from `first` to before `end`. They come in order.
  using OnSupplementVerdicts = std::function<void(std::uint64_t first, std::uint64_t end, Verdict verdict)>;

  // Without `on_supplement_verdicts` there can be no supplements, so each round is sealed as it is passed.
  Source(SourceConfig config, Transport& transport, OnVerdictRun on_verdicts,
         OnSupplementVerdicts on_supplement_verdicts = {});

  enum class IfFull : std::uint8_t { refuse, take };
  // Takes one value in steps, or no_reading, for each sensor. Rounds that are left out are skipped.
  // Returns a refusal of the whole row, or nothing if it took the row.
  std::optional<Verdict> submit(Round round, std::span<const std::uint64_t> steps,
                                IfFull if_full = IfFull::refuse);
  // For a binding source. Adds readings of the round `shift` before it to the row that it has just submitted.
  // They share that row's verdict. Their cells must be empty, and no seal may pass them until then.
  void add_wave(Round shift, std::span<const std::uint64_t> steps) { backlog_.push_wave(shift, steps); }
  // There will be nothing to offer before this round. Ignored past the horizon.
  void skip_to(Round round);
  // The same, but no round is to become final on account of this gap, until vouch() or the clock confirms it.
  void leap_to(Round round);
  // Its program has refused readings for this round, which it has just skipped. A later run hears `late`.
  void decline(Round round);
  void vouch() { leaps_.vouch(next_round_); }
  // Before its first poll. The leaps that an earlier run has not vouched for stay in doubt.
  void keep_doubts() { leaps_.doubt(); }
  // Before its first poll. See Dating.
  void ask_for_history(Micros first, Micros last) {
    std::tie(dating_.history_first, dating_.history_last) = std::pair(first, last);
  }
  // See Dating.
  void state_replay() { dating_.is_replay = true; }
  // The clock numbers its rounds, and has shown this time. With 0 it no longer does.
  void date_by_clock(Micros unix_time) {
    if (dating_.history_first == 0) dating_.history_last = unix_time;
  }
  // Once all is settled, gives up its lease and stops.
  void say_goodbye() { leaving_ = true; }

  // After an edit of its segment.
  void set_relays(const std::vector<Peer>& relays, Micros now) { connection_.set_relays(relays, now); }
  // For a binding source: an edit has retired some of its ids.
  bool is_outdated() const { return is_outdated_; }
  // An earlier run has had this round answered. That stands, though the buffer is full or the lease is over.
  bool knows_verdict(Round round) const {
    return (stop_reason_ || (config_.token_was_granted && !leaving_ && backlog_.empty())) && grant_ &&
           round >= next_round_ && round < grant_->frontier;
  }
  // Instead of submit(), for such a round. Gives its verdicts at once.
  void repeat_verdict(Round round);

  // The rounds that the lease had reported or skipped at this run's first grant. Null before that.
  const RoundSet* passed_before() const { return grant_ ? &passed_before_ : nullptr; }
  // For a round that has its verdict just now: the other run with this token that passed it, if one did.
  // `saved` is then about that run's row.
  std::optional<RunId> other_run_in(Round round) const {
    const std::optional<RunId> run = run_that_passed(stints_, round);
    return run == config_.run ? std::nullopt : run;
  }
  // Only for a token's first run, and only if the collector has told it.
  std::optional<EarlierLeases> earlier_leases() const {
    return config_.token_was_granted ? std::nullopt : EarlierLeases::among(stints_);
  }
  bool has_former_lease() const { return grant_ && config_.former_token != 0; }
  Round next_round() const { return next_round_; }
  // A Hello may skip what the lease lacks before this round.
  Round first_unanswered() const { return std::min(backlog_.next_row(0), next_round_); }

  // Stops at once, and gives no more verdicts. Another source may go on with the token.
  void abandon(Micros now);

  // For a gateway. Adds to rounds that it has not sealed, from start_of(position) on. A reading's cell must
  // be empty. A run that follows another gives the same additions the same numbers.
  void supplement(const Addition& addition);
  // For a binding source: nothing more will come before this round, so it may become final.
  void seal(Round round, Round repeated_below = 0);
  // The same, but waves in the rows that it has submitted may still reach before this round. So this seal
  // takes effect only with those rows. It may come to nothing: call seal() too once they have their verdicts.
  void seal_with_rows(Round round);
  // For a gateway: it has no row from this round on, not even an empty one.
  void end_rows(Round round) {
    rows_end_ = round;
    supplements_->keep_trailing();
  }
  // A binding lease has these sensors. If this source is binding too, it asks until that one has ended.
  bool held() const { return held_; }
  // These need an attached binding source. The first round that it may fill for this sensor:
  Round start_of(std::uint32_t position) const;

  // It must not supplement the rounds that these list as taken, or put them into a wave.
  std::span<const LeaseRun> runs() const { return grant_->runs; }
  // As in a Grant.
  RoundSet reported_by_others() const { return grant_->reported.value_or(RoundSet()); }
  std::uint64_t incarnation() const { return grant_->incarnation; }
  // The leader's Unix time and campus, as it said within the last seconds unless it is out of reach.
  Micros collector_time(Micros now) const { return supplements_->collector_time(now); }
  Micros heard_at() const { return supplements_->heard_at(); }
  std::uint32_t campus_version() const { return supplements_->committed().campus_version; }
  // How far the log is known to have got with this token, in this run or any other.
  Round settled_below() const { return sender_.settled_below(); }
  std::uint64_t committed_supplements() const { return supplements_->committed().supplements; }

  // For the collector's status. False if it has no way there now.
  bool tell_troubles(const std::vector<Trouble>& troubles) {
    if (state_ != State::sending || !connection_.has_route()) return false;
    connection_.channel()->send(TroubleNews{troubles});
    return true;
  }

  // Whether a replay should submit this round now.
  bool has_credit(Round round) const {
    return round < credit_end() || (attached() && backlog_.empty() && is_far(round));
  }
  Round credit_end() const;
  Round window() const { return sender_.window(); }
  // How long a round may wait for its frame. It grows with the campus's wait for processors.
  Micros linger() const { return sender_.framing().linger(); }
  bool is_beyond_horizon(Round round) const;
  bool attached() const { return grant_.has_value() && !stopped(); }
  bool settled() const { return backlog_.empty() && (!supplements_ || supplements_->empty()); }
  // How many rounds it has sent more than once.
  std::uint64_t resent_rounds() const { return sender_.resent_rounds(); }
  bool stopped() const { return state_ == State::stopped; }
  // Nothing after a goodbye.
  std::optional<Verdict> stop_reason() const { return stop_reason_; }
  // The furthest that the campus or any of its sensors had got at the last grant, or 0.
  Round granted_present() const {
    return grant_
               ? std::max(grant_->present_round, std::ranges::max(grant_->runs, {}, &LeaseRun::start).start)
               : 0;
  }
  // The collector's present at the last grant, and the time since then. It needs no clock of this machine.
  Round collector_present() const;
  // The one that it is connected to now.
  std::optional<std::string> relay() const { return connection_.relay(); }
  bool has_route() const { return connection_.has_route(); }
  // A relay that turns it away lets it connect first, but never answers.
  bool is_served() const { return has_route() && state_ != State::asking; }
  // These two are as in a Grant.
  Round history_end() const { return grant_ ? grant_->history_end : 0; }
  bool campus_goes_by_clock() const { return grant_ && grant_->goes_by_clock; }
  std::optional<RoundClock> clock() const { return grant_ ? std::optional(grant_->clock) : std::nullopt; }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  enum class State : std::uint8_t {
    asking,       // The last Hello has no Welcome yet. No readings go out, and only a Welcome settles any.
    sending,      // The lease is active. Its relay knows what the log holds, and what has been sent since.
    lapsed,       // Nobody waits for it. It asks again once it has a round past those that are settled.
    standing_by,  // It cannot have its sensors yet. It has sent nothing, and asks again and again.
    stopped,      // For good. Every reading has its verdict.
  };

  void handle(MessageType type, ByteReader& in, Micros now);
  void on_welcome(Welcome welcome, Micros now);
  Micros speak(Channel& channel, Micros now);
  enum class Purpose : std::uint8_t { greeting, request, goodbye };
  enum class Timing : std::uint8_t { unsaid, dated, replay };
  Timing timing() const {
    return dating_.is_replay ? Timing::replay : dating_.is_dated() ? Timing::dated : Timing::unsaid;
  }
  void tell_dating_before(Round round);
  void send_hello(Purpose purpose, RoundRange gap_ahead = {});
  void tell_of_refusals(Channel& channel, Micros now);
  Micros send_rows_and_supplements(Channel& channel, Micros now);
  // `ridden_end` is the end of the rows that have just left, if a supplement may ride with them.
  Micros send_supplements(Channel& channel, std::optional<Round> ridden_end, Micros now);
  Round skip_end() const {
    return std::min(
        {next_round_, rows_end_, leaps_.stop(), supplements_ ? supplements_->send_limit() : no_round});
  }
  // In a frame, a declined round would look like any other once the relays have added it up.
  Round send_end() const { return std::min(skip_end(), first_declined()); }
  Round first_declined() const { return declined_.empty() ? no_round : declined_.ranges().front().first; }
  void settle();
  void report(SupplementQueue::Numbers numbers, Verdict verdict) const;
  void stop(std::optional<Verdict> reason);
  bool is_far(Round round) const;
  bool is_resuming() const {
    return config_.token_was_granted || config_.former_token != 0 || grant_.has_value();
  }

  SourceConfig config_;
  Transport& transport_;
  OnVerdictRun on_verdicts_;
  OnSupplementVerdicts on_supplement_verdicts_;

  Backlog backlog_;
  RoundSender sender_;
  std::optional<SupplementQueue> supplements_;
  Shedder shedder_;
  Round next_round_;  // All before it is submitted or skipped.
  Round rows_end_ = no_round;
  DoubtedLeaps leaps_;
  RoundSet declined_;                 // Those that the log has yet to pass.
  std::optional<Micros> refused_at_;  // If the relay has yet to hear of it.
  Micros next_refusing_ = 0;
  Dating dating_;
  Timing told_timing_ = Timing::unsaid;  // By its last Hello, or by one that is due.
  RelayConnection connection_;

  State state_ = State::asking;
  std::uint64_t hello_serial_ = 0;
  Micros next_hello_ = 0;
  std::optional<Grant> grant_;
  RoundSet passed_before_;
  std::vector<Stint> stints_;
  std::vector<std::uint64_t> run_ends_;  // The position after each of its runs.
  Micros granted_at_ = 0;
  Micros now_ = 0;
  bool held_ = false;  // By the last Welcome.
  bool leaving_ = false;
  bool is_outdated_ = false;
  std::optional<Verdict> stop_reason_;
};

}  // namespace grove
