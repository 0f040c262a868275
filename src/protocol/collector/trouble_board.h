#pragma once

#include <map>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

// The latest news of each gateway that has trouble. News that is not repeated is over.
class TroubleBoard {
 public:
  void post(TroubleNews news, Micros now) {
    if (posts_.size() < max_posts || posts_.contains({news.segment, news.token})) {
      Post& post = posts_[{news.segment, news.token}];
      post = {std::move(news), now};
    }
  }

  void expire(Micros now) {
    std::erase_if(posts_, [&](const auto& entry) { return now - entry.second.at > lifetime; });
  }

  // In order of segments. The other replicas get it twice a second, so only the first keep their words.
  std::vector<TroubleNews> all() const {
    std::vector<TroubleNews> all;
    for (const auto& [source, post] : posts_) {
      all.push_back({post.news.troubles, post.news.segment});
      if (all.size() <= max_worded) continue;
      for (Trouble& trouble : all.back().troubles) trouble.text.clear();
    }
    return all;
  }

 private:
  static constexpr std::size_t max_posts = 2000;
  static constexpr std::size_t max_worded = 50;
  static constexpr Micros lifetime = 4 * Trouble::repeat_period;

  struct Post {
    TroubleNews news;
    Micros at = 0;
  };

  std::map<std::pair<SegmentId, std::uint64_t>, Post> posts_;
};

}  // namespace grove
