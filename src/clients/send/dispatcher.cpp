#include "clients/send/dispatcher.h"

#include <algorithm>
#include <utility>

namespace grove::send {
namespace {

using namespace std::chrono_literals;

// A segment that takes this much longer to attach than the one before it probably has no path.
constexpr auto attachment_patience = 2s;
// A lane with no verdict for this long no longer sets the pace of the others.
constexpr auto stall_time = 500ms;
// `grove apply` writes the campus to its directory just after the collector has taken it.
constexpr auto edit_patience = 5s;
constexpr std::uint32_t usual_lanes_per_segment = 8;
// Each is a connection.
constexpr std::size_t most_lanes_for_pauses = 4096;

Micros unix_time_of(std::chrono::system_clock::time_point time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
}

}  // namespace

Dispatcher::Dispatcher(Client& client, const Campus& campus, Report& report)
    : ids_(client, campus),
      campus_(campus),
      report_(report),
      places_(campus.sensors.size()),
      lane_counts_(campus.segments.size()),
      lane_limits_(campus.segments.size(), usual_lanes_per_segment) {}

Lane& Dispatcher::new_lane_of(SegmentId segment) {
  Lane*& lane = new_lanes_[segment];
  if (lane == nullptr) {
    lane = &lanes_.emplace_back(segment, follows_edits_);
    if (++lane_counts_[segment] > lane_limits_[segment]) crowded_.insert(segment);
  }
  return *lane;
}

void Dispatcher::start_lanes(Round first_round) {
  for (const auto& [segment, lane] : std::exchange(new_lanes_, {})) {
    lane->start(ids_, campus_, report_, std::min(first_round, vouched_), history_);
    if (is_dated_) lane->feed().round_at(std::chrono::system_clock::now());  // That is how a feed says so.
    if (is_replay_) lane->state_replay();
    attaching_.push_back(lane);
    ungranted_.push_back(lane);
    last_attachment_ = Clock::now();
  }
}

std::optional<Timeline> Dispatcher::clock() const {
  for (const Lane& lane : lanes_) {
    if (!lane.started() || !lane.feed().start_of(0)) continue;
    const Micros origin = unix_time_of(*lane.feed().start_of(0));
    return Timeline{origin, unix_time_of(*lane.feed().start_of(1)) - origin};
  }
  return std::nullopt;
}

void Dispatcher::close_rows() {
  start_lanes(open_round_);
  for (Lane* lane : touched_) {
    room_ -= std::ssize(lane->sensors()) + 1;
    lane->close_row(open_round_);
  }
  touched_.clear();
}

void Dispatcher::open(Round round) {
  close_rows();
  open_round_ = round;
  if (!crowded_.empty()) merge_crowded_segments();
}

// The writer may be waiting for verdicts, or may have more for this round. Submitting a partial row would
// make its other sensors skip the round, so they move to a lane of their own first.
void Dispatcher::release_open_rows(bool split_partial_rows) {
  if (!split_partial_rows && !new_lanes_.empty()) return;
  start_lanes(open_round_);
  // A split adds to touched_.
  for (std::size_t next = 0; next < touched_.size();) {
    Lane* const lane = touched_[next++];
    if (lane == nullptr || lane->open_readings() == 0) continue;
    if (lane->open_readings() == lane->sensors().size() || lane->has_stopped()) {
      lane->close_row(open_round_);
    } else if (split_partial_rows && lane->replaceable()) {
      split(*lane);
    }
  }
  std::erase_if(touched_, [](const Lane* lane) { return lane == nullptr || lane->open_readings() == 0; });
}

void Dispatcher::split(Lane& lane) {
  const SegmentId segment = lane.segment();
  const std::vector<SensorId> sensors = lane.sensors();
  const std::vector<std::uint64_t> row(lane.open_row().begin(), lane.open_row().end());
  remove(lane);
  // The collector remembers each lease, so merges and splits must not go on undoing each other.
  if (merged_.erase(segment) != 0 && lanes_.size() + 2 * lane_limits_[segment] <= most_lanes_for_pauses)
    lane_limits_[segment] *= 2;
  for (const bool with_reading : {false, true}) {
    for (std::size_t index = 0; index < sensors.size(); ++index) {
      if ((row[index] != Feed::skip) != with_reading) continue;
      place(sensors[index], new_lane_of(segment));
      if (with_reading) add(sensors[index], row[index]);
    }
    start_lanes(open_round_);
  }
}

void Dispatcher::merge_crowded_segments() {
  std::map<SegmentId, std::vector<Lane*>> lanes_by_segment;
  for (Lane& lane : lanes_) {
    if (crowded_.contains(lane.segment())) lanes_by_segment[lane.segment()].push_back(&lane);
  }
  for (const auto& [segment, lanes] : lanes_by_segment) {
    if (!std::ranges::all_of(lanes, &Lane::replaceable)) continue;
    for (Lane* lane : lanes) {
      for (const SensorId sensor : lane->sensors()) place(sensor, new_lane_of(segment));
      remove(*lane);
    }
    crowded_.erase(segment);
    merged_.insert(segment);
  }
  start_lanes(open_round_);
}

// It says no goodbye, so the collector goes on expecting its sensors from the lanes that follow it.
void Dispatcher::remove(Lane& lane) {
  --lane_counts_[lane.segment()];
  std::erase(attaching_, &lane);
  std::erase(ungranted_, &lane);
  std::ranges::replace(touched_, &lane, nullptr);
  lanes_.remove_if([&](const Lane& other) { return &other == &lane; });
}

void Dispatcher::follow_edit(Clock::time_point now) {
  std::vector<Lane*> outdated;
  for (Lane& lane : lanes_) {
    if (lane.is_outdated() && !lane.is_succeeded()) outdated.push_back(&lane);
  }
  if (outdated.empty()) return;
  ids_.refresh();
  for (Lane* const lane : outdated) {
    if (std::ranges::any_of(lane->ids(), [&](SensorId id) { return ids_.is_retired(id); })) {
      succeed(*lane);
    } else if (lane->holds_back() && now - lane->last_progress() > edit_patience) {
      lane->release(std::vector(lane->sensors().size(), false), open_round_);
    }
  }
}

// The lane stays only to refuse the readings of the sensors that cannot go on.
void Dispatcher::succeed(Lane& lane) {
  start_lanes(open_round_);
  std::vector<bool> go_on;
  for (const SensorId sensor : lane.sensors()) {
    go_on.push_back(!ids_.is_retired(ids_.present_id(sensor)));
    if (go_on.back()) place(sensor, new_lane_of(ids_.segment_of(sensor)));
  }
  const std::vector<Lane::Reading> readings = lane.release(go_on, open_round_);
  lane.note_succeeded();
  if (std::ranges::count(go_on, false) == 0) remove(lane);
  for (auto next = readings.begin(); next != readings.end();) {
    const auto [round, sensor, steps] = *next++;
    if (round == open_round_ && !ended_) {
      add(sensor, steps);
      continue;
    }
    places_[sensor].lane->set(round, places_[sensor].index, steps);
    if (next != readings.end() && next->round == round) continue;
    for (const auto& [segment, successor] : new_lanes_) successor->close_row(round);
  }
  start_lanes(readings.empty() ? open_round_ : readings.front().round);
}

std::vector<std::pair<SensorId, Feed::ClosedRounds>> Dispatcher::take_grants() {
  std::vector<std::pair<SensorId, Feed::ClosedRounds>> grants;
  std::erase_if(ungranted_, [&](const Lane* lane) {
    if (!lane->feed().attached()) return false;
    auto sensor = lane->sensors().begin();
    for (Feed::ClosedRounds& closed : lane->feed().closed_rounds())
      grants.emplace_back(*sensor++, std::move(closed));
    return true;
  });
  return grants;
}

Round Dispatcher::settled_below() const {
  Round below = open_round_ + 1;
  for (const Lane& lane : lanes_) below = std::min(below, lane.started() ? lane.feed().settled_below() : 0);
  return below;
}

bool Dispatcher::awaiting_attachments(Clock::time_point now) {
  const auto answered = [](const Lane* lane) { return lane->feed().attached() || lane->feed().stopped(); };
  if (std::erase_if(attaching_, answered) > 0) last_attachment_ = now;
  if (now - last_attachment_ > attachment_patience) attaching_.clear();
  return !attaching_.empty();
}

void Dispatcher::pump(Batch::Then input) {
  if (input == Batch::Then::end && !std::exchange(ended_, true)) {
    close_rows();
    // An input with nothing to send closes no round.
    if (std::ranges::any_of(lanes_, &Lane::had_rows)) ++open_round_;
  } else if (input != Batch::Then::more) {
    release_open_rows(input == Batch::Then::long_pause);
  }
  const Clock::time_point now = Clock::now();
  if (awaiting_attachments(now)) return;
  std::int64_t backlog = 0;
  std::int64_t moving_backlog = 0;
  for (Lane& lane : lanes_) {
    lane.pump(open_round_, vouched_, now);
    const auto queued = static_cast<std::int64_t>(lane.queued_values());
    backlog += queued;
    if (now - lane.last_progress() < stall_time) moving_backlog += queued;
    if (ended_ && queued == 0) lane.say_goodbye();
  }
  room_ = std::min(max_backlog - backlog, max_moving_backlog - moving_backlog);
  if (follows_edits_) follow_edit(now);
}

bool Dispatcher::drained() const { return ended_ && std::ranges::all_of(lanes_, &Lane::drained); }

bool Dispatcher::stopped() const {
  return std::ranges::all_of(lanes_,
                             [](const Lane& lane) { return lane.started() && lane.feed().stopped(); });
}

}  // namespace grove::send
