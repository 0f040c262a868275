#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

// The latest news of each gateway's lease. News that is not repeated is over. Even without troubles it shows
// that the gateway is alive.
class TroubleBoard {
 public:
  void note_alive(std::uint64_t token, Micros now) { heard_at_[token] = now; }
  void post(TroubleNews news, Micros now) {
    note_alive(news.token, now);
    if (news.troubles.empty()) return;
    if (posts_.size() < max_posts || posts_.contains({news.segment, news.token})) {
      Post& post = posts_[{news.segment, news.token}];
      post = {std::move(news), now};
    }
  }

  void expire(Micros now) {
    std::erase_if(posts_, [&](const auto& entry) { return now - entry.second.at > lifetime; });
    std::erase_if(heard_at_, [&](const auto& entry) { return now - entry.second > lifetime; });
  }

  // When the lease's last news came, if it has come lately.
  std::optional<Micros> heard_at(std::uint64_t token) const {
    const auto found = heard_at_.find(token);
    return found == heard_at_.end() ? std::nullopt : std::optional(found->second);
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
  std::map<std::uint64_t, Micros> heard_at_;  // By token.
};

}  // namespace grove
