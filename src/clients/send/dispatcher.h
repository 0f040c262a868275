#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "clients/send/batch.h"
#include "clients/send/lane.h"
#include "clients/send/timeline.h"

namespace grove::send {

// Deals readings, which come in order of rounds, to one lane for each segment, and keeps the lanes in step.
// When a stream brings new sensors, or pauses within a round, a segment gets more lanes.
class Dispatcher {
 public:
  // The rows that wait for credit, in values: on lanes that are moving, and on all.
  static constexpr std::int64_t max_moving_backlog = std::int64_t{1} << 20;
  static constexpr std::int64_t max_backlog = std::int64_t{1} << 24;

  Dispatcher(Client& client, const Campus& campus, Report& report);

  void enlist(SensorId sensor) {
    if (places_[sensor].lane == nullptr) place(sensor, new_lane_of(ids_.segment_of(sensor)));
  }
  bool is_enlisted(SensorId sensor) const { return places_[sensor].lane != nullptr; }
  // Starts the lanes of the sensors enlisted since the last call. No lane submits until they are attached,
  // or it would make rounds final without them.
  void start_lanes(Round first_round);
  // Before any sensor is enlisted. Sensors to which an edit gives new ids then go on in new lanes.
  void follow_edits() { follows_edits_ = true; }
  // Before any lane starts: the times that an unused deployment is to make room for.
  void ask_for(Span history) { history_ = history; }
  // Before any lane starts. The rounds are those of the rows' own times.
  void date_by_clock() { is_dated_ = true; }
  // Before any lane starts. All gaps are a replay's, and the collector is told so.
  void state_replay() {
    is_replay_ = true;
    vouched_ = no_round;
  }
  // The deployment's clock, once any lane has heard it.
  std::optional<Timeline> clock() const;

  Round open_round() const { return open_round_; }
  // Closes the open round, and opens a later one.
  void open(Round round);
  // The gaps up to this round are a replay's, and may become final ahead of the clock.
  void vouch_for(Round round) { vouched_ = round; }
  // Adds an enlisted sensor's reading to the open round. False if it already has one.
  bool add(SensorId sensor, std::uint64_t steps) {
    const Place place = places_[sensor];
    if (place.lane->open_readings() == 0) touched_.push_back(place.lane);
    return place.lane->set(open_round_, place.index, steps);
  }
  // The same for a held value. Its repeats get no line of their own.
  bool add(SensorId sensor, std::uint64_t steps, bool is_repeat) {
    if (!add(sensor, steps)) return false;
    if (!is_repeat) report_.expect_held(open_round_, sensor);
    return true;
  }
  // Takes back a reading whose lane has not been attached at any pump(). False if it is not there.
  bool withdraw(SensorId sensor, Round round) {
    return places_[sensor].lane->withdraw(round, open_round_, places_[sensor].index);
  }
  // Of the lanes that have been attached since the last call, each sensor's Feed::closed_rounds().
  std::vector<std::pair<SensorId, Feed::ClosedRounds>> take_grants();
  // The collector has all that the lanes have for the rounds before this.
  Round settled_below() const;
  // Whether a lane is not attached yet, and may still be soon.
  bool awaiting_attachments(Clock::time_point now);
  // Whether to open another round before the next pump().
  bool has_room() const { return room_ > 0; }

  // `input` is what the input is doing, now that all of it so far has been added.
  void pump(Batch::Then input);

  bool drained() const;
  bool stopped() const;
  const std::list<Lane>& lanes() const { return lanes_; }

 private:
  struct Place {
    Lane* lane = nullptr;
    std::uint32_t index = 0;
  };

  Lane& new_lane_of(SegmentId segment);
  void place(SensorId sensor, Lane& lane) { places_[sensor] = {&lane, lane.add_sensor(sensor)}; }
  void close_rows();
  void release_open_rows(bool split_partial_rows);
  void split(Lane& lane);
  void merge_crowded_segments();
  void remove(Lane& lane);
  void follow_edit(Clock::time_point now);
  void succeed(Lane& lane);

  NewIds ids_;
  const Campus& campus_;
  Report& report_;
  std::list<Lane> lanes_;
  std::vector<Place> places_;  // By sensor.
  std::map<SegmentId, Lane*> new_lanes_;
  std::vector<std::uint32_t> lane_counts_;  // By segment.
  std::vector<std::size_t> lane_limits_;    // Likewise. With more, it is crowded.
  std::set<SegmentId> crowded_;
  std::set<SegmentId> merged_;  // And not split since.
  std::vector<Lane*> touched_;  // Every lane with a reading in its open row, and perhaps others.
  std::vector<Lane*> attaching_;
  std::vector<Lane*> ungranted_;  // For take_grants().
  Clock::time_point last_attachment_;
  std::optional<Span> history_;
  bool follows_edits_ = false;
  bool is_dated_ = false;
  bool is_replay_ = false;
  Round open_round_ = 0;
  Round vouched_ = 0;
  std::int64_t room_ = max_moving_backlog;
  bool ended_ = false;
};

}  // namespace grove::send
