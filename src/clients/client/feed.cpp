#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <set>

#include "clients/client/client_state.h"
#include "clients/client/leap.h"
#include "clients/client/lease_search.h"
#include "clients/client/segment_feed.h"
#include "clients/client/segment_token.h"
#include "model/campus/names.h"
#include "model/moments/lease.h"

namespace grove {
namespace {

using SystemTime = std::chrono::system_clock::time_point;

constexpr Micros search_patience = 30 * second;

// Small enough for a program to store as a signed number.
std::uint64_t fresh_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 62)(device);
}

Micros unix_time_of(SystemTime time) {
  return std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count();
}

std::vector<std::optional<SensorId>> ids_for(Client& client, const std::vector<std::string>& names,
                                             const FeedOptions& options, LeaseKind lease) {
  LeaseSearch search(client, options.token, options.token_was_granted, lease);
  try {
    return search.ids_of(names, search_patience);
  } catch (const CollectorSilent&) {
    // A wrong guess has the feed refused, which must not befall readings that were acknowledged or saved.
    if (options.token_was_granted) throw;
    return search.newest_ids_of(names);
  }
}

}  // namespace

class Feed::State {
 public:
  State(Client::State& client, const std::vector<std::string>& names,
        const std::vector<std::optional<SensorId>>& ids, FeedOptions given, LeaseKind lease)
      : client(client),
        options(std::move(given)),
        lease(lease),
        passed(options.first_round),
        leaps(client.campus.round_period),
        open_row(names.size(), skip) {
    if (names.empty()) throw UserError("a feed needs at least one sensor");
    const bool knows_token = options.token != 0;
    if (!knows_token) {
      options.token = fresh_token();
      options.token_was_granted = false;
      client.drawn_token = options.token;
    }
    on_verdicts = [this](Round round, std::span<const std::size_t> sensors, Verdict verdict) {
      if (!options.on_verdict) return;
      for (const std::size_t sensor : sensors) options.on_verdict(round, sensor, verdict);
    };
    for (std::size_t place = 0; place < names.size(); ++place) add_sensor(names[place], ids[place]);
    // By name, which is the order of the Python client's feeds too.
    std::map<std::string_view, std::vector<SensorId>> by_segment;
    for (const auto& [sensor, place] : places)
      by_segment[client.campus.segments[client.campus.sensors[sensor].segment].name].push_back(sensor);
    for (const auto& [name, sensors] : by_segment)
      open_segment(client.campus.sensors[sensors.front()].segment, sensors);
    if (knows_token) keep_sent_rows();
    client.sent_rows.on_feed(options.token);
    for (SegmentFeed& segment : segments)
      client.refusals.add_feed(sensor_at(segment.places().front()).segment, segment);
  }
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    std::vector<std::filesystem::path> files;
    for (SegmentFeed& segment : segments) {
      client.refusals.remove_feed(segment);
      // A token that was refused may have a lease of other sensors, whose file has the same name.
      if (segment.stop_reason() != Verdict::not_allowed) segment.sent_rows().list_files(files);
    }
    client.sent_rows.on_feed_gone(options.token, files, is_leaving && all_sources(&Source::stopped));
  }

  // A program that does not know its token cannot restart under it.
  void keep_sent_rows() {
    if (refusals != nullptr) return;
    client.allow_connections(segments.size());
    client.sent_rows.remove_old();
    refusals = &client.sent_rows.refusals_of(options.token);
    for (SegmentFeed& segment : segments) segment.sent_rows().keep(*refusals);
  }

  void sync_refusals() const {
    if (refusals != nullptr) refusals->sync();
  }

  const Sensor& sensor_at(std::size_t place) const { return client.campus.sensors[sensor_ids[place]]; }

  void say_goodbye() {
    is_leaving = true;
    for (SegmentFeed& segment : segments) segment.say_goodbye();
  }

  Reading parse(std::size_t sensor, auto value) const {
    if (sensor >= parsers.size()) return {.refusal = Verdict::unknown_sensor};
    const ParsedValue parsed = parsers[sensor]->load(std::memory_order_acquire)->parse(value);
    return {parsed.steps, parsed.refusal};
  }

  void submit(Round round, std::span<const std::uint64_t> row) {
    const bool is_refused = is_beyond_own_horizon(round) || is_stray(round);
    if (!is_refused) come_to(round);
    bool is_overloaded = false;
    for (SegmentFeed& segment : segments) {
      if (is_refused) {
        segment.refuse_part(round, row, Verdict::beyond_horizon);
      } else if (segment.submit(round, row)) {
        passed = round + 1;
      } else {
        is_overloaded |= segment.owes_refusal();
      }
    }
    if (!is_overloaded) return;
    sync_refusals();
    for (SegmentFeed& segment : segments) segment.tell_refusal(round);
  }

  // Judges the gap before `round`, and with it the leaps that are still in doubt.
  void come_to(Round round) {
    const Round from = std::max(passed, skipped_to);
    if (round < from) return;
    if (is_replay) return vouch_for_earlier_runs(round);
    if (!is_live && leaps.is_sure_of_replay()) return vouch_for_earlier_runs(round);
    Round present = 0;
    if (round > from || leaps.in_doubt()) {
      for (const SegmentFeed& segment : segments)
        present = std::max(present, segment.source().collector_present());
    }
    if (leaps.is_leap({from, round}, present) && !segments.front().source().is_beyond_horizon(round)) {
      leaps.doubt({from, round}, present);
      for (SegmentFeed& segment : segments) segment.leap_to(round);
    }
    const bool seems_replay =
        !is_live && leaps.shows_replay(round, round_at(std::chrono::system_clock::now()).value_or(0));
    vouch_for(seems_replay ? round : present);
    if (seems_replay) vouch_for_earlier_runs(round);
  }

  void vouch_for_earlier_runs(Round round) {
    const auto has_gone_past = [&](const Source& source) {
      return source.passed_before() != nullptr ? round >= source.passed_before()->end() : source.stopped();
    };
    if (!doubts_earlier_runs || leaps.in_doubt() || !all_sources(has_gone_past)) return;
    doubts_earlier_runs = false;
    for (SegmentFeed& segment : segments) segment.vouch();
  }

  void vouch_for(Round round) {
    if (!leaps.in_doubt() || round < leaps.doubted_end()) return;
    leaps.dispel();
    doubts_earlier_runs = false;
    for (SegmentFeed& segment : segments) segment.vouch();
  }

  void set_dated(bool dated) {
    is_dated = dated;
    for (SegmentFeed& segment : segments) segment.date_by_clock(dated ? EventLoop::unix_time() : 0);
  }

  bool is_near_own_clock(Round round) const {
    const auto lead = std::chrono::microseconds(max_credible_lead);
    return round <= round_at(std::chrono::system_clock::now() + lead).value_or(0) + 1;
  }

  // To skip to the present by its own clock is no sign of a replay, however wrong that clock is.
  bool is_own_present(Round round) const { return is_live && !is_replay && is_near_own_clock(round); }

  bool campus_goes_by_clock() const {
    return std::ranges::any_of(segments, &Source::campus_goes_by_clock, &SegmentFeed::source);
  }

  // A program that skips most of the campus far ahead says that it is a replay. Only a campus that goes by
  // the clock needs to be told.
  void state_replay_by_skip(Round round) {
    if (!(is_dated.has_value() || campus_goes_by_clock()) || is_near_own_clock(round) ||
        !feeds_most_sensors())
      return;
    for (SegmentFeed& segment : segments) segment.state_replay();
  }

  void skip_to(Round round) {
    if (!segments.front().source().is_beyond_horizon(round)) skipped_to = std::max(skipped_to, round);
    for (SegmentFeed& segment : segments) segment.skip_to(round);
  }

  // A binding source leaves this check to its user, and a wild round would cost it all the rounds before.
  bool is_beyond_own_horizon(Round round) const {
    if (lease != LeaseKind::binding || round <= passed || round - passed <= horizon_rounds) return false;
    const std::optional<Round> open = first_open_round();
    return open &&
           round > std::max(*open, round_at(std::chrono::system_clock::now()).value_or(0)) + horizon_rounds;
  }

  // A feed cannot go back, so such a round would make its next ones late. A program that speaks for most of
  // the campus may be a replay, whose gaps are of any length.
  bool is_stray(Round round) {
    const Round own = std::max({passed, skipped_to, open_round.value_or(0)});
    if (round <= own || is_replay) return false;
    const Micros period = client.campus.round_period;
    const Round allowed = is_live ? max_time_ahead / period + 1 : longest_leap(period);
    if (round <= own + allowed) return false;
    // An earlier run may have taken it by a clock that has since been corrected.
    const auto was_near = [&](SegmentFeed& segment) {
      return round <=
             std::max(segment.source().settled_below(), segment.sent_rows().last_earlier_round()) + allowed;
    };
    if (options.token_was_granted && std::ranges::any_of(segments, was_near)) return false;
    const std::optional<Round> present = present_round();
    if (present && round > *present + allowed && (is_live || !feeds_most_sensors())) return true;
    for (SegmentFeed& segment : segments) {
      if (lease == LeaseKind::binding && present && round > segment.source().collector_present() + allowed)
        segment.sent_rows().note_leap(round);
    }
    return false;
  }

  bool feeds_most_sensors() const {
    const auto& sensors = client.campus.sensors;
    return client.fed_sensors.size() >
           (sensors.size() - std::ranges::count_if(sensors, &Sensor::retired)) / 2;
  }

  std::optional<Round> present_round() const {
    const std::optional<RoundClock> known = clock();
    if (!known) return std::nullopt;
    Round present = known->round_at(EventLoop::unix_time());
    for (const SegmentFeed& segment : segments)
      present = std::max(present, segment.source().granted_present());
    return present;
  }

  std::optional<Round> first_open_round() const {
    if (lease != LeaseKind::binding || !attached()) return std::nullopt;
    Round first = 0;
    for (const SegmentFeed& segment : segments) {
      first = std::max(first, segment.source().settled_below());
      if (segment.has_ended()) continue;
      first = std::max(first, segment.source().passed_before()->end());
      for (std::uint32_t position = 0; position < segment.places().size(); ++position)
        first = std::max(first, segment.source().start_of(position));
    }
    return first;
  }

  // Past the rounds that an earlier source took by a leap, unless they are so far ahead that is_stray()
  // holds.
  Round past_taken_rounds(Round first) const {
    const Round own =
        std::max({first, passed, skipped_to, open_round.value_or(0), present_round().value_or(0)});
    const Round reach = is_live ? own + max_time_ahead / client.campus.round_period + 1 : no_round;
    for (const SegmentFeed& segment : segments) {
      if (segment.has_ended()) continue;
      for (const LeaseRun& run : segment.source().runs()) {
        for (const RoundRange taken : run.taken.ranges()) {
          if (taken.first <= reach) first = std::max(first, taken.end);
        }
      }
    }
    return first;
  }

  std::optional<Round> round_at(SystemTime time) const {
    const std::optional<RoundClock> known = clock();
    const Micros unix_time = unix_time_of(time);
    if (!known || unix_time < known->origin_unix) return std::nullopt;
    return known->round_at(unix_time);
  }

  // Of those that still have work to do, if any has.
  template <class Holds>
  bool all_remaining_sources(Holds holds) const {
    const bool delivers_rest = lease == LeaseKind::binding || options.token_was_granted;
    const auto is_left_out = [&](const SegmentFeed& segment) { return delivers_rest && segment.has_ended(); };
    return std::ranges::all_of(segments,
                               [&](const SegmentFeed& segment) {
                                 return std::invoke(holds, segment.source()) || is_left_out(segment);
                               }) &&
           !std::ranges::all_of(segments, is_left_out);
  }

  bool attached() const { return all_remaining_sources(&Source::attached); }

  template <class Holds>
  bool all_sources(Holds holds) const {
    return std::ranges::all_of(segments, holds, &SegmentFeed::source);
  }

  std::optional<RoundClock> clock() const {
    for (const SegmentFeed& segment : segments) {
      if (segment.source().clock()) return segment.source().clock();
    }
    return std::nullopt;
  }

  Client::State& client;
  FeedOptions options;
  LeaseKind lease;
  RunId run = fresh_token();
  OnVerdicts on_verdicts;  // The program's.
  const OnVerdicts report = [this](Round round, std::span<const std::size_t> sensors, Verdict verdict) {
    if (verdict != Verdict::saved && verdict != Verdict::unknown_sensor && !sensors.empty())
      client.refusals.note(sensor_at(sensors.front()), verdict, sensors.size());
    on_verdicts(round, sensors, verdict);
  };
  std::vector<SensorId> sensor_ids;  // By place.
  std::map<SensorId, std::size_t> places;
  std::map<std::string, std::size_t> retired_places;            // By normalized name.
  std::vector<const std::atomic<const FloatParser*>*> parsers;  // By place.
  std::deque<SegmentFeed> segments;
  RefusalLog* refusals = nullptr;  // Once its sent rows are kept.
  Round passed;                    // Every earlier round has been submitted or skipped.
  Round skipped_to = 0;            // By skip_to() or pass_to().
  LeapJudge leaps;
  bool doubts_earlier_runs = options.token_was_granted;
  bool is_live = false;
  bool is_replay = false;        // Its program has said so.
  std::optional<bool> is_dated;  // From the first round_at(), until a skip_to() far ahead.
  bool is_leaving = false;
  std::optional<Round> open_round;
  std::vector<std::uint64_t> open_row;

 private:
  void add_sensor(const std::string& name, std::optional<SensorId> sensor) {
    const Campus& campus = client.campus;
    if (!sensor) throw UserError(fmt::format("the campus has no sensor \"{}\"", name));
    if (!places.emplace(*sensor, places.size()).second) {
      throw UserError(fmt::format("the sensor \"{}\" is listed twice", name));
    }
    if (campus.sensors[*sensor].retired()) retired_places[normalized(name)] = places.size() - 1;
    sensor_ids.push_back(*sensor);
    client.fed_sensors.insert(*sensor);
    parsers.push_back(&client.parsers[campus.series[campus.sensors[*sensor].series].metric]);
  }

  void note_former_codes(SegmentFeed& segment, const std::vector<SensorId>& sensors) const {
    const Campus& campus = client.campus;
    std::map<MetricId, std::set<std::uint64_t>> steps_by_metric;
    for (const auto& [metric, formers] : campus.former_error_codes) {
      for (const auto& [until, codes] : formers) {
        for (const Decimal code : codes) {
          const ParsedValue value = client.parsers[metric].load()->parse(to_string(code));
          if (!value.refusal) steps_by_metric[metric].insert(value.steps);
        }
      }
    }
    for (std::size_t position = 0; !steps_by_metric.empty() && position < sensors.size(); ++position) {
      for (const std::uint64_t steps :
           steps_by_metric[campus.series[campus.sensors[sensors[position]].series].metric])
        segment.note_former_code(position, steps);
    }
  }

  void open_segment(SegmentId segment, const std::vector<SensorId>& sensors) {
    client.allow_connections(1);
    SourceConfig config = source_config(client.campus, sensors, segment_token(options.token, segment));
    if (options.token != client.drawn_token)
      config.former_token = former_segment_token(options.token, segment);
    config.token_was_granted = options.token_was_granted;
    config.may_restart = true;
    config.run = run;
    if (lease == LeaseKind::binding) config.binding.emplace();
    config.first_round = options.first_round;
    config.max_buffer_bytes = options.max_buffer_bytes;
    std::vector<std::size_t> own_places(sensors.size());
    std::ranges::transform(sensors, own_places.begin(), [&](SensorId sensor) { return places.at(sensor); });
    SegmentFeed& opened =
        segments.emplace_back(client.loop, client.campus.segments[segment].name, client.routes,
                              client.routes.first_route(client.campus, segment), std::move(config),
                              std::move(own_places), report, client.sent_rows.path());
    if (options.token_was_granted) {
      opened.keep_doubts();
      note_former_codes(opened, sensors);
    }
    if (std::ranges::any_of(sensors, [&](SensorId id) { return client.campus.sensors[id].retired(); }))
      opened.note_retired_ids();
    if (lease != LeaseKind::binding || options.token_was_granted) return;
    std::erase_if(client.lines, [](const auto& each) { return each.second.expired(); });
    opened.join(client.lines[options.token]);
    // It was never attached, so nothing is acknowledged, and the other segments would only hold up the
    // campus.
    opened.on_refusal([this] { say_goodbye(); });
  }
};

Feed::Feed(Client& client, const std::vector<std::string>& sensors, FeedOptions options)
    : Feed(client, sensors, std::move(options), LeaseKind::ordinary) {}

Feed::Feed(Client& client, const std::vector<std::string>& sensors, FeedOptions options, LeaseKind lease) {
  const std::vector<std::optional<SensorId>> ids = ids_for(client, sensors, options, lease);
  state_ = std::make_unique<State>(*client.state_, sensors, ids, std::move(options), lease);
}

Feed::Feed(Client& client, std::span<const SensorId> ids, FeedOptions options) {
  std::vector<std::string> names;
  for (const SensorId id : ids) names.push_back(client.state_->campus.sensors[id].name);
  state_ = std::make_unique<State>(*client.state_, names,
                                   std::vector<std::optional<SensorId>>(ids.begin(), ids.end()),
                                   std::move(options), LeaseKind::ordinary);
}

Feed::~Feed() = default;

void Feed::on_verdicts(OnVerdicts callback) {
  if (!callback) throw UserError("on_verdicts() needs a callback");
  state_->on_verdicts = std::move(callback);
}

std::size_t Feed::size() const { return state_->places.size(); }

std::optional<std::size_t> Feed::find(std::string_view sensor) const {
  if (const auto& retired = state_->retired_places; !retired.empty()) {
    if (const auto found = retired.find(normalized(sensor)); found != retired.end()) return found->second;
  }
  const std::optional<SensorId> id = state_->client.sensors.find(sensor);
  const auto found = id ? state_->places.find(*id) : state_->places.end();
  if (found == state_->places.end()) return std::nullopt;
  return found->second;
}

Reading Feed::parse(std::size_t sensor, std::string_view decimal) const {
  return state_->parse(sensor, decimal);
}

Reading Feed::parse(std::size_t sensor, double value) const { return state_->parse(sensor, value); }

Reading Feed::parse_float(std::size_t sensor, float value) const { return state_->parse(sensor, value); }

void Feed::add(Round round, std::size_t sensor, const Reading& reading) {
  State& state = *state_;
  const auto refuse = [&](Verdict verdict) { state.report(round, {&sensor, 1}, verdict); };
  if (sensor >= size()) return refuse(Verdict::unknown_sensor);
  const auto may_have_counted = [&](const SegmentFeed& segment) { return segment.may_be_repeat(round); };
  if (reading.refusal &&
      !(is_coded(reading.steps) && std::ranges::any_of(state.segments, may_have_counted))) {
    if (is_coded(reading.steps)) note_error_code(round);
    return refuse(*reading.refusal);
  }
  if (reading.steps == skip) return refuse(Verdict::out_of_range);
  if (round != state.open_round) {
    // Neither of these may close the open round on the other sensors.
    if (round < state.open_round.value_or(state.passed)) return refuse(Verdict::late);
    if (is_beyond_horizon(round)) return refuse(Verdict::beyond_horizon);
    flush();
    state.open_round = round;
  }
  if (state.open_row[sensor] != skip) return refuse(Verdict::duplicate);
  state.open_row[sensor] = reading.steps;
}

void Feed::add(Round round, std::size_t sensor, std::string_view decimal) {
  if (round != state_->open_round) state_->client.follow_edit();
  add(round, sensor, parse(sensor, decimal));
}

void Feed::add(Round round, std::size_t sensor, double value) {
  if (round != state_->open_round) state_->client.follow_edit();
  add(round, sensor, parse(sensor, value));
}

void Feed::flush() {
  if (!state_->open_round) return;
  state_->submit(*std::exchange(state_->open_round, std::nullopt), state_->open_row);
  std::ranges::fill(state_->open_row, skip);
}

void Feed::submit(Round round, std::span<const std::uint64_t> steps) {
  if (steps.size() != size()) {
    throw UserError(
        fmt::format("a row of {} values was given to a feed of {} sensors", steps.size(), size()));
  }
  if (state_->open_round <= round) flush();
  state_->submit(round, steps);
}

void Feed::skip_to(Round round) {
  if (state_->open_round < round) flush();
  if (state_->is_own_present(round)) return pass_to(round);
  if (state_->is_beyond_own_horizon(round)) return;
  if (state_->is_dated == true) state_->set_dated(false);
  state_->state_replay_by_skip(round);
  state_->skip_to(round);
  state_->vouch_for(std::min(round, state_->skipped_to));
  state_->vouch_for_earlier_runs(std::min(round, state_->skipped_to));
}

void Feed::pass_to(Round round) {
  if (state_->open_round < round) flush();
  if (state_->is_beyond_own_horizon(round)) return;
  state_->come_to(round);
  state_->skip_to(round);
}

void Feed::decline(Round round) { decline(std::array{this}, round); }

void Feed::decline(std::span<Feed* const> feeds, Round round) {
  for (Feed* const feed : feeds) {
    if (feed->state_->open_round <= round) feed->flush();
    const bool is_open = round >= std::max(feed->state_->passed, feed->state_->skipped_to);
    feed->pass_to(round + 1);
    if (!is_open) continue;
    for (SegmentFeed& segment : feed->state_->segments) segment.decline(round);
  }
  for (const Feed* const feed : feeds) feed->state_->sync_refusals();
}

void Feed::note_error_code(Round round) {
  for (SegmentFeed& segment : state_->segments) segment.note_code(round);
}

bool Feed::is_repeat(Round round) const {
  return std::ranges::any_of(state_->segments,
                             [&](const SegmentFeed& segment) { return segment.is_repeat(round); });
}

Verdict Feed::overflow_verdict() const {
  return std::ranges::any_of(state_->segments, &SegmentFeed::lacks_record) ? Verdict::expired
                                                                           : Verdict::overloaded;
}

void Feed::set_live() { state_->is_live = true; }

void Feed::set_replay() {
  state_->is_replay = true;
  state_->vouch_for(no_round);
  for (SegmentFeed& segment : state_->segments) segment.state_replay();
}

void Feed::ask_for_history(SystemTime first, SystemTime last) {
  for (SegmentFeed& segment : state_->segments)
    segment.ask_for_history(unix_time_of(first), unix_time_of(last));
}

bool Feed::attached() const { return state_->attached(); }

bool Feed::has_credit(Round round) const {
  return state_->all_remaining_sources([&](const Source& source) { return source.has_credit(round); });
}

bool Feed::is_beyond_horizon(Round round) const {
  return state_->segments.front().source().is_beyond_horizon(round) || state_->is_beyond_own_horizon(round) ||
         state_->is_stray(round);
}

std::optional<Round> Feed::present_round() const { return state_->present_round(); }

Round Feed::history_end() const {
  Round end = 0;
  for (const SegmentFeed& segment : state_->segments) end = std::max(end, segment.source().history_end());
  return end;
}

bool Feed::campus_goes_by_clock() const { return state_->campus_goes_by_clock(); }

std::vector<Feed::ClosedRounds> Feed::closed_rounds() const {
  std::vector<ClosedRounds> all(size(), {{0}});
  for (const SegmentFeed& segment : state_->segments) {
    const Source& source = segment.source();
    if (!source.attached()) continue;
    const Round first_start = std::ranges::min(source.runs(), {}, &LeaseRun::start).start;
    const std::optional<EarlierLeases> earlier = source.earlier_leases();
    auto place = segment.places().begin();
    for (const LeaseRun& run : source.runs()) {
      RoundSet others = source.reported_by_others();
      for (const RoundRange taken : run.taken.ranges()) others.add(taken);
      ClosedRounds closed{{run.start}, run.start, run.start};
      for (const RoundRange rounds : others.ranges()) {
        if (rounds.end > run.start) closed.ends.push_back(rounds.end);
      }
      if (earlier && run.start == first_start && earlier->end <= first_start) {
        closed.passed_below = earlier->end;
        closed.last_feed_begun_by = earlier->begun_by;
      }
      for (std::uint32_t count = 0; count < run.count; ++count) all[*place++] = closed;
    }
  }
  return all;
}

Round Feed::settled_below() const {
  Round below = no_round;
  for (const SegmentFeed& segment : state_->segments)
    below = std::min(below, segment.source().settled_below());
  return below;
}

bool Feed::held() const { return std::ranges::any_of(state_->segments, &Source::held, &SegmentFeed::source); }

std::optional<Round> Feed::first_open_round() const {
  const std::optional<Round> first = state_->first_open_round();
  const auto goes_on = [](const Source& source) { return !source.is_outdated() && !source.stopped(); };
  const bool is_open = state_->retired_places.empty() && state_->all_sources(goes_on);
  if (!first) return std::nullopt;
  return is_open ? state_->past_taken_rounds(*first) : no_round;
}

bool Feed::settled() const { return !state_->open_round && state_->all_sources(&Source::settled); }

std::optional<Round> Feed::round_at(SystemTime time) const {
  state_->is_live = true;
  if (!state_->is_dated.has_value()) state_->set_dated(true);
  return state_->round_at(time);
}

std::optional<SystemTime> Feed::start_of(Round round) const {
  const std::optional<RoundClock> clock = state_->clock();
  if (!clock || round > state_->round_at(SystemTime::max())) return std::nullopt;
  return SystemTime(std::chrono::microseconds(clock->start_of(round)));
}

void Feed::say_goodbye() {
  flush();
  state_->say_goodbye();
}

bool Feed::stopped() const { return state_->all_sources(&Source::stopped); }

std::optional<Verdict> Feed::stop_reason() const {
  for (const SegmentFeed& segment : state_->segments) {
    if (segment.stop_reason()) return segment.stop_reason();
  }
  return std::nullopt;
}

std::string Feed::connection_problem() const {
  for (const SegmentFeed& segment : state_->segments) {
    if (!segment.last_problem().empty()) return segment.last_problem();
  }
  return {};
}

std::optional<std::string> Feed::relay_of(std::size_t sensor) const {
  for (const SegmentFeed& segment : state_->segments) {
    if (std::ranges::count(segment.places(), sensor) > 0) return segment.source().relay();
  }
  return std::nullopt;
}

std::uint64_t Feed::token() const {
  state_->keep_sent_rows();
  return state_->options.token;
}

}  // namespace grove
