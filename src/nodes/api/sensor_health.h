#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "nodes/api/sensor_states.h"
#include "protocol/collector/activity.h"
#include "results/view.h"

namespace grove {

// How recent the readings of some sensors are.
struct Freshness {
  std::size_t sensors = 0;
  std::size_t silent = 0;
  std::optional<Micros> age;  // Since the last was saved.
  Micros span = 0;            // So long a time holds a reading of each sensor that is not silent.

  Freshness& operator+=(const Freshness& other);
};

// Sensors of one segment whose source has stopped, and for which rounds wait.
struct Absence {
  SegmentId segment = 0;
  std::size_t sensors = 0;
  bool bound = false;
  Micros since = 0;
  Round closed_below = no_round;
};

// A series whose means lean towards the sensors that report most often.
struct UnevenSeries {
  SeriesId series = 0;
  Micros shortest_gap = never;
  Micros longest_gap = 0;  // Of a sensor whose values are not held.
};

// A time in which the collector could save nothing, so that no source could move on.
struct Outage {
  Micros from = 0;
  Micros until = 0;
};

// Which sensors are silent and whom rounds wait for, by the clock.
struct SensorHealth {
  SensorHealth() = default;
  // `alike_ends` are the campus's ends_of_alike_sensors().
  SensorHealth(const View& view, std::span<const SensorId> alike_ends, const SensorStates& states,
               const Activity& activity, Micros now, Outage outage);

  // The sensors of a run also have one series and one state, and either all of them are silent or none is.
  SensorRuns<Activity::Record> records;
  std::vector<Freshness> series;
  Freshness campus;  // Of all sensors in service.
  std::size_t expected_count = 0;
  std::vector<SensorId> silent;
  // Those that keep the round final_below open, in the runs of their states.
  std::vector<SensorStates::Run> awaited;
  std::vector<UnevenSeries> uneven;
  std::vector<Absence> absences;  // The oldest first.
  Micros stalled_for = 0;  // How much longer the round final_below has been open than anything explains.
  // Likewise for the first open round of each gateway that still delivers, whatever others wait for.
  std::map<SegmentId, Micros> unsealed;
};

// How long a sensor may go without a reading, by its own habit.
Micros patience_with(const Activity::Record& record, bool leased, Micros round_period);
// Whether a sensor has gone for longer without a reading than its own habit explains.
bool is_silent(const Activity::Record& record, bool leased, Micros round_period, Micros now);

// A sentence on what is lost if rounds stop waiting for a segment from this round on.
std::string cost_of_retiring(const Timeline& timeline, SegmentId segment, bool bound, Round closed_below);

}  // namespace grove
