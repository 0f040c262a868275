#include "clients/client/refusal_reporter.h"

#include "clients/client/segment_feed.h"

namespace grove {

void RefusalReporter::note(const Sensor& sensor, Verdict verdict, std::uint64_t count) {
  // A source tells of overload by itself, for just as long as it lasts.
  if (verdict == Verdict::saved || verdict == Verdict::expired || verdict == Verdict::overloaded) return;
  if (tallies_.empty()) timer_.set(EventLoop::now() + Trouble::repeat_period);
  tallies_[sensor.segment].add(verdict, count, sensor.name);
}

void RefusalReporter::tell() {
  std::map<SegmentId, std::vector<Trouble>> untold;
  for (auto& [segment, tally] : tallies_) untold[segment] = tally.troubles(EventLoop::now());
  std::erase_if(untold, [](const auto& each) { return each.second.empty(); });
  std::erase_if(tallies_, [&](const auto& each) { return !untold.contains(each.first); });
  for (const auto& [feed, segment] : feeds_) {
    const auto found = untold.find(segment);
    if (found != untold.end() && feed->tell_troubles(found->second)) untold.erase(found);
  }
  if (!tallies_.empty()) timer_.set(EventLoop::now() + Trouble::repeat_period);
}

}  // namespace grove
