#pragma once

#include <map>

#include "clients/client/refusal_tally.h"
#include "io/net/event_loop.h"
#include "model/campus/campus.h"

namespace grove {

class SegmentFeed;

// Tells the collector's status of a client's refused readings, which never reach it otherwise.
class RefusalReporter {
 public:
  explicit RefusalReporter(EventLoop& loop) : timer_(loop, [this] { tell(); }) {}

  // The feeds through which it may speak.
  void add_feed(SegmentId segment, SegmentFeed& feed) { feeds_[&feed] = segment; }
  void remove_feed(SegmentFeed& feed) { feeds_.erase(&feed); }

  // `sensor` stands for `count` readings of its segment.
  void note(const Sensor& sensor, Verdict verdict, std::uint64_t count);

 private:
  void tell();

  std::map<SegmentFeed*, SegmentId> feeds_;
  std::map<SegmentId, RefusalTally> tallies_;
  Timer timer_;
};

}  // namespace grove
