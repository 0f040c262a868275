#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "grove/verdict.h"

namespace grove {

using Round = std::uint64_t;

class Feed;

// A deployment, as a program that sends readings sees it. A client has no thread of its own: the network
// moves and callbacks run inside poll() and run_until(), so wait in those. Only post() is thread-safe.
// Mistakes in setting up throw std::runtime_error, with a message for the user.
class Client {
 public:
  // `directory` was made by `grove up` or `grove init`.
  explicit Client(const std::filesystem::path& directory);
  ~Client();

  std::vector<std::string> segments() const;
  std::vector<std::string> sensors(std::string_view segment) const;
  std::optional<std::string> segment_of(std::string_view sensor) const;
  // The edges of the bands in which results count its readings, as decimals in its metric's unit.
  std::vector<std::string> bands(std::string_view sensor) const;

  // Sends what was submitted, waits up to `timeout` for something to happen, and handles it.
  void poll(std::chrono::microseconds timeout = {});
  // Polls until `done` holds or the time is up, and returns whether it holds.
  bool run_until(const std::function<bool()>& done,
                 std::chrono::microseconds timeout = std::chrono::microseconds::max());
  // Has `work` run inside poll(), and wakes it.
  void post(std::function<void()> work);

  // Has the collector's status show readings that the program has refused itself, as it shows those that a
  // feed refuses. It needs a feed on the sensor's segment. An unknown sensor is ignored.
  void note_refusals(std::string_view sensor, Verdict verdict, std::uint64_t count = 1);

 private:
  friend class Feed;
  friend class LeaseSearch;
  friend class NewIds;
  struct State;
  std::unique_ptr<State> state_;
};

// A value as a whole number of resolution steps above its metric's minimum, or the reason why it is none.
struct Reading {
  std::uint64_t steps = 0;
  std::optional<Verdict> refusal;
};

// Programs linked to earlier releases lay this out themselves, so it can gain no field.
struct FeedOptions {
  // Called exactly once for each reading given to add() or submit(), perhaps before that call returns.
  // `sensor` is an index into the feed's sensors. It must not call or destroy the feed.
  std::function<void(Round round, std::size_t sensor, Verdict verdict)> on_verdict;

  // The feed has nothing to offer before this round.
  Round first_round = 0;

  // 0 picks a fresh token, which fences every earlier feed of these sensors. A program that kept its
  // unanswered readings across a restart may give its old token() to hear their true verdicts. In a round
  // that it had passed, only the same row as before is `saved`, by a record in the client's directory.
  std::uint64_t token = 0;
  bool token_was_granted = false;  // Whether the earlier run got as far as attached().

  // For each segment: readings without a verdict beyond this are refused as `overloaded`.
  std::size_t max_buffer_bytes = std::size_t{256} << 20;
};

// How a feed holds its sensors.
enum class LeaseKind : std::uint8_t {
  // Rounds wait for the feed for a limited time, and a newer feed fences it.
  ordinary,
  // For a program that acknowledges readings to others. Once attached(), rounds wait for the feed however
  // long it is away, and no other can fence it, until it says goodbye or the operator retires it: so keep its
  // token. While another binding feed has the sensors, this one waits unattached.
  binding,
};

// The verdict of some readings of one round. `sensors` are indexes into the feed's, valid during the call.
using OnVerdicts = std::function<void(Round round, std::span<const std::size_t> sensors, Verdict verdict)>;

// Sends the readings of a fixed list of sensors, round by round, over one connection for each of their
// segments. Feeds are independent, so use one for each segment if none should wait for another's credit.
class Feed {
 public:
  // Stands in a row for a sensor that skips the round.
  static constexpr std::uint64_t skip = ~std::uint64_t{0};

  // The client must outlive the feed. Throws if a sensor is unknown or is listed twice. If an edit has ever
  // changed its sensors, a feed whose token may have a lease waits here for the collector. After 30 s it
  // throws if the token was granted.
  Feed(Client& client, const std::vector<std::string>& sensors, FeedOptions options);
  Feed(Client& client, const std::vector<std::string>& sensors, FeedOptions options, LeaseKind lease);
  // Says no goodbye, as suits a restart: it keeps its lease until its grace is over.
  ~Feed();

  // Replaces options.on_verdict, under the same rules, and is much faster: a segment's readings of one round
  // that share a verdict come in one call.
  void on_verdicts(OnVerdicts callback);

  std::size_t size() const;
  std::optional<std::size_t> find(std::string_view sensor) const;

  // Rounds to the nearest step, ties to even. A double counts as its shortest decimal form.
  Reading parse(std::size_t sensor, std::string_view decimal) const;
  Reading parse(std::size_t sensor, double value) const;
  // Likewise for a float: 22.1f is 22.1, though as a double it would be 22.100000381469727.
  Reading parse_float(std::size_t sensor, float value) const;

  // Adds a reading to `round`, which stays open until flush() or a reading of a later round.
  // A sensor with no reading in a round skips it. A bad value is refused and harms no other.
  void add(Round round, std::size_t sensor, const Reading& reading);
  void add(Round round, std::size_t sensor, std::string_view decimal);
  void add(Round round, std::size_t sensor, double value);
  void flush();

  // The fast path: a whole round, with steps or `skip` for each sensor. Rounds must increase.
  void submit(Round round, std::span<const std::uint64_t> steps);
  // Promises that there is nothing more before `round`, which lets those rounds become final. It also
  // vouches for a round that is far ahead, but not for the present of a live feed's own clock.
  void skip_to(Round round);
  // The same promise, but it does not vouch: rounds far ahead of the clock stay open for later feeds.
  void pass_to(Round round);
  // Passes a round whose readings the program has refused itself, which the status shows as overload.
  // Offered after a restart, they are `late`.
  void decline(Round round);
  // The same for several feeds, with one wait for the disk if they have one token.
  static void decline(std::span<Feed* const> feeds, Round round);
  // Before a round is passed with no row, if the program has itself refused an error code in it. After a
  // restart, that value is then `error_code` again.
  void note_error_code(Round round);
  // Once attached: whether an earlier run has had this round. It may count, so submit it and do not decline
  // it.
  bool is_repeat(Round round) const;
  // What a full buffer answers: `overloaded`, or `expired` after a restart with no record of earlier runs.
  Verdict overflow_verdict() const;
  // Says that its rounds follow a clock, so that no leap passes for a replay's. round_at() says so too.
  void set_live();
  // Says that it is a replay: its rounds become final even ahead of the clock, so that live readings are late
  // until the clock has passed them. Call it before the first poll.
  void set_replay();
  // Before the first poll: the times of its first and last reading. If the campus has no origin, and the
  // deployment began after both and has had no source, round 0 moves back to the first.
  void ask_for_history(std::chrono::system_clock::time_point first,
                       std::chrono::system_clock::time_point last);

  // The collector has granted the sensors to this feed. A replay waits for this before it submits.
  bool attached() const;
  // Whether `round` could go out now. A replay submits only while it could; live readings need not ask.
  bool has_credit(Round round) const;
  // Whether readings of `round` would be refused as implausibly far ahead.
  bool is_beyond_horizon(Round round) const;
  // Once attached: the clock's round, or a later one that replays have brought the campus or its sensors to.
  std::optional<Round> present_round() const;
  // Once attached: the rounds before this are older than the deployment. They wait for every sensor's history
  // until a source gets past them.
  Round history_end() const;
  // Once attached: whether rounds that are ahead of the clock stay provisional, except in a stated replay.
  bool campus_goes_by_clock() const;
  // The rounds of a sensor that were closed to this feed when it began, since they were final or an earlier
  // feed had passed them.
  struct ClosedRounds {
    std::vector<Round> ends;  // The round after each stretch of them. In order, and never empty.
    // These are at most the first of those, and equal to it if nothing is known.
    Round passed_below = 0;        // No earlier feed has passed the rest of the first stretch.
    Round last_feed_begun_by = 0;  // The last feed began no later, unless this is `passed_below`.
  };
  // For each sensor, once attached.
  std::vector<ClosedRounds> closed_rounds() const;
  // The collector has all that this feed has for the rounds before this.
  Round settled_below() const;
  // Every reading has its verdict.
  bool settled() const;

  // A binding lease, such as a gateway's, has some of the sensors.
  bool held() const;
  // For a binding feed, once attached: earlier rounds were closed or reported before this run, so it may
  // acknowledge new readings only from this round on. Ask each time: it becomes 2^62 once an edit has
  // changed its sensors, or one of its segments has stopped.
  std::optional<Round> first_open_round() const;

  // The deployment's clock, known once attached. Times before its origin are in no round.
  std::optional<Round> round_at(std::chrono::system_clock::time_point time) const;
  std::optional<std::chrono::system_clock::time_point> start_of(Round round) const;

  // Flushes, and once settled gives up its sensors. Then stopped() holds. On a campus that goes by the clock,
  // rounds wait one grace for the next feed of these sensors, unless this one is a replay.
  void say_goodbye();
  // Every segment's connection has ended for good.
  bool stopped() const;
  // Why one of them ended without a goodbye, such as `fenced`.
  std::optional<Verdict> stop_reason() const;
  // The last thing that went wrong with a connection, or "". For a message when waiting times out.
  std::string connection_problem() const;
  // The relay that this sensor's segment is connected to now.
  std::optional<std::string> relay_of(std::size_t sensor) const;

  std::uint64_t token() const;

 private:
  friend class NewIds;
  Feed(Client& client, std::span<const std::uint32_t> ids, FeedOptions options);

  class State;
  std::unique_ptr<State> state_;
};

}  // namespace grove
