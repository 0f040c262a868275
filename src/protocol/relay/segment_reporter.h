#pragma once

#include <map>

#include "protocol/mesh/mesh.h"
#include "protocol/tuning.h"

namespace grove {

// Keeps the leader's SegmentNews of this relay up to date.
class SegmentReporter {
 public:
  void on_refusing(SegmentId segment, Micros now) { refusing_until_[segment] = now + refusing_memory; }
  void on_attendance_changed() { may_have_news_ = true; }
  // What it has told may have been lost, or gone to an earlier leader.
  void on_surveyed(Micros now) {
    told_.reset();
    next_look_ = now + segment_news_pause;
  }

  // `attended()` gives those segments in order. Returns when it is next due.
  template <class Attended>
  Micros poll(NodeId relay, Mesh& mesh, Attended attended, Micros now) {
    // With long rounds these looks would be much of a relay's waking.
    if (mesh.round_patience() > 0 && told_ && !may_have_news_ && refusing_until_.empty()) return never;
    if (now < next_look_) return next_look_;
    if (!mesh.surveyed() || mesh.channel_up() == nullptr) return never;
    next_look_ = now + segment_news_gap;
    std::erase_if(refusing_until_, [&](const auto& entry) { return entry.second <= now; });
    SegmentNews news{relay, attended()};
    for (const auto& [segment, until] : refusing_until_) news.refusing.push_back(segment);
    if (news != told_) mesh.channel_up()->send(news);
    told_ = std::move(news);
    may_have_news_ = false;
    return refusing_until_.empty() ? never : next_look_;
  }

 private:
  std::map<SegmentId, Micros> refusing_until_;
  std::optional<SegmentNews> told_;
  bool may_have_news_ = false;
  Micros next_look_ = 0;
};

}  // namespace grove
