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

  // A relay that has yet to tell may have a source.
  bool may_be_attended(SegmentId segment, const Campus& campus, const RoundSet& reached) const {
    return std::ranges::any_of(campus.segments[segment].relays, [&](NodeId relay) {
      const auto found = news_.find(relay);
      return reached.contains(relay) &&
             (found == news_.end() || std::ranges::count(found->second.attended, segment) > 0);
    });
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
