#pragma once

#include <unordered_map>

#include "model/campus/patterns.h"

// A slice is what one site knows of the campus. It has the campus's version, settings, metrics and ids, but
// its tables are sparse, and it names nothing of any other site. It stores:
// - its segments, with all the sensors that they have had, their series, and the gateways that ask for them;
// - their relays, each with one link to the collector at the rate of the relay's best path;
// - the ids that those sensors have had elsewhere, since a moved sensor must not count twice. Such a segment
// is
//   foreign, its series have no tags, and its first sensor is there without a name, to tell its age.
namespace grove {

// Cuts any number of slices, each in a time that grows only with its own size. The campus, which may be a
// slice itself, must outlive it.
class Slicer {
 public:
  explicit Slicer(const Campus& campus);

  const Campus& campus() const { return campus_; }
  const SegmentIndex& segments() const { return index_; }
  // Those that the gateways of one machine ask for.
  SegmentIds segments_at(const std::string& host) const;

  // Ids that the campus lacks are passed over.
  Campus slice(const SegmentIds& segments) const;
  // The same, with those that it lacks taken from an earlier version. They get no gateways, since a leaving
  // one would wait for ever for a successor that is named no more.
  Campus slice(const SegmentIds& segments, const Slicer& earlier) const;

 private:
  class Builder;

  const Campus& campus_;
  SegmentIndex index_;
  IdTable<std::vector<SensorId>> sensors_by_segment_;  // Retired ones too.
  IdTable<std::vector<const GatewayEntry*>> gateways_by_segment_;
  std::unordered_map<std::string_view, SegmentIds> segments_by_host_;
  std::unordered_map<std::string_view, std::vector<SensorId>> ids_by_lasting_name_;  // If one is retired.
  IdTable<double> path_mbps_;                                                        // By node.
};

// Those that are not foreign to it.
SegmentIds own_segments(const Campus& campus);

}  // namespace grove
