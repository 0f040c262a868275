#pragma once

#include <map>
#include <string>
#include <vector>

#include "clients/client/awaited_readings.h"
#include "clients/client/coded_row.h"
#include "clients/client/lease_end.h"
#include "clients/client/route_finder.h"
#include "clients/client/sent_rows.h"
#include "clients/client/turn.h"
#include "grove/client.h"
#include "io/net/tls_transport.h"
#include "protocol/source/source.h"

namespace grove {

// The part of a feed that lies on one segment: a source and its connection.
class SegmentFeed final : private Machine {
 public:
  // `places` has the feed's index of each of config.sensors. It keeps `routes` and `report`.
  SegmentFeed(EventLoop& loop, std::string name, RouteFinder& routes, RouteFinder::Route route,
              SourceConfig config, std::vector<std::size_t> places, const OnVerdicts& report,
              const std::filesystem::path& sent_rows_folder);

  // These come before its first poll. It asks for its lease only once those before it in the line have
  // theirs.
  void join(Turn::Line& line) {
    turn_.emplace(line, [this] { transport_.wake(); });
  }
  void note_retired_ids() { has_retired_ids_ = true; }
  // It is called once, if the segment is refused a lease.
  void on_refusal(std::function<void()> callback) { on_refusal_ = std::move(callback); }
  void keep_doubts() { source_.keep_doubts(); }
  // An edit has taken this value off the error codes of the sensor at this position. In order of positions.
  void note_former_code(std::size_t position, std::uint64_t steps) {
    former_codes_.emplace_back(position, steps);
  }

  // Takes this segment's part of the feed's row. Returns false if it refused all of it, unless an earlier run
  // did.
  bool submit(Round round, std::span<const std::uint64_t> feed_row);
  // submit() leaves the verdict `overloaded` to the second, for after the sync that its feed's segments
  // share.
  bool owes_refusal() const { return !overloaded_.empty(); }
  void tell_refusal(Round round);
  bool is_repeat(Round round) const;
  // The same, or it cannot tell yet.
  bool may_be_repeat(Round round) const;
  // If so, an earlier run's row may be on its way in any round.
  bool lacks_record() const { return is_restart_ && !sent_rows_.knows_earlier_runs(); }
  // Refuses all of it.
  void refuse_part(Round round, std::span<const std::uint64_t> feed_row, Verdict verdict);
  // An error code of this round was refused before it came into a row.
  void note_code(Round round);
  void skip_to(Round round);
  void leap_to(Round round);
  void decline(Round round);
  void vouch();
  void date_by_clock(Micros unix_time) { source_.date_by_clock(unix_time); }
  void state_replay() { source_.state_replay(); }
  void ask_for_history(Micros first, Micros last) { source_.ask_for_history(first, last); }
  void say_goodbye();
  // False if it has no way to the collector now.
  bool tell_troubles(const std::vector<Trouble>& troubles);

  std::span<const std::size_t> places() const { return awaited_.places(); }
  const Source& source() const { return source_; }
  SentRows& sent_rows() { return sent_rows_; }
  std::optional<Verdict> stop_reason() const;
  bool has_ended() const { return source_.stopped() && is_end_of_lease(stop_reason()); }
  const std::string& last_problem() const { return last_problem_; }

 private:
  // Of consecutive sensors, in steps.
  struct Limit {
    std::size_t end_sensor = 0;
    std::uint64_t highest = 0;
  };

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    source_.on_connected(connection, peer, now);
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    source_.on_bytes(connection, bytes, now);
  }
  void on_closed(ConnectionId connection, Micros now) override { source_.on_closed(connection, now); }
  Micros poll(Micros now) override;

  void look_for_new_route(Micros now);
  Round clock_round() const;
  void leave_if_outdated(Round round);
  static std::vector<Limit> limits_of(const SourceConfig& config);
  std::span<const std::uint64_t> own_part(std::span<const std::uint64_t> feed_row);
  bool is_full(std::span<const std::uint64_t> row) const;
  std::span<const std::uint64_t> without_bad_values(Round round, std::span<const std::uint64_t> row);
  std::optional<CodedRow> take_codes(Round round, std::span<const std::uint64_t> row, bool is_full);
  void record_coded_rounds(Round below);
  void refuse(Round round, std::span<const std::uint64_t> row, Verdict verdict);
  void note_refusal(Round round);
  void report(const VerdictRun& run);
  void report(Round round, std::span<const std::size_t> answered, Verdict verdict);

  // A round visits every segment, so what a full row needs is kept small.
  std::optional<std::size_t> first_place_;  // If the places are consecutive.
  std::vector<Limit> limits_;
  const OnVerdicts& report_;
  std::vector<std::uint64_t> row_;
  AwaitedReadings awaited_;
  SentRows sent_rows_;
  std::vector<std::uint64_t> overloaded_;  // Its part of that row.
  std::map<Round, CodedRow> coded_rows_;
  std::vector<std::pair<std::size_t, std::uint64_t>> former_codes_;
  RoundSet coded_rounds_;  // By note_code(), until they are passed.
  bool is_restart_;
  std::string last_problem_;
  std::string name_;
  RouteFinder& routes_;
  RouteFinder::Route route_;
  Micros next_look_ = never;  // For a new route.
  bool has_retired_ids_ = false;
  Round outdated_from_ = no_round;  // Its program had heard of an edit before the clock came to this round.
  bool leaves_for_edit_ = false;
  TlsTransport transport_;
  Source source_;
  std::optional<Turn> turn_;
  std::function<void()> on_refusal_;
};

}  // namespace grove
