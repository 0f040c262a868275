#pragma once

#include <span>

#include "grove/client.h"
#include "io/deploy/campus_watch.h"

namespace grove {

// Lets a program go on with the sensors to which an edit has given new ids. It knows each sensor by the id
// that the client read at its start, and follows only those whose values keep their steps.
class NewIds {
 public:
  // Keeps the client, which has just read this campus. Use it on the thread that polls the client.
  NewIds(Client& client, const Campus& first);

  // Takes up any edit that has reached the directory.
  void refresh();
  // It keeps its first if it has moved to a new segment, or to one whose key is not here.
  SensorId present_id(SensorId sensor) const { return sensor < ids_.size() ? ids_[sensor] : sensor; }
  bool is_retired(SensorId id) const;
  SegmentId segment_of(SensorId sensor) const;

  // An ordinary feed of these ids.
  std::unique_ptr<Feed> open(std::span<const SensorId> ids, FeedOptions options);

 private:
  Client& client_;
  const Campus& first_;
  CampusWatch watch_;
  std::vector<SensorId> ids_;  // Empty until there has been an edit.
};

}  // namespace grove
