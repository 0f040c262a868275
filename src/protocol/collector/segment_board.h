#pragma once

#include <map>
#include <set>

#include "model/campus/campus.h"
#include "protocol/wire/messages.h"

namespace grove {

// The latest SegmentNews of each relay. Only those that the leader has `reached` count.
class SegmentBoard {
 public:
  void post(SegmentNews news, const Campus& campus) {
    if (news.relay < campus.nodes.size()) news_[news.relay] = std::move(news);
  }

  // How many of its sensors may have a source that answers. At a relay that has yet to tell, all may.
  std::size_t most_attended(SegmentId segment, const Campus& campus, const RoundSet& reached) const {
    std::size_t count = 0;
    for (const NodeId relay : campus.segments[segment].relays) {
      if (!reached.contains(relay)) continue;
      const auto found = news_.find(relay);
      if (found == news_.end()) return campus.sensors.size();
      for (const Attendance& part : found->second.attended)
        count += part.segment == segment ? part.sensors : 0;
    }
    return count;
  }

  std::vector<SegmentId> refusing(const RoundSet& reached) const {
    std::set<SegmentId> segments;
    for (const auto& [relay, news] : news_) {
      if (reached.contains(relay)) segments.insert(news.refusing.begin(), news.refusing.end());
    }
    return {segments.begin(), segments.end()};
  }

 private:
  std::map<NodeId, SegmentNews> news_;
};

}  // namespace grove
