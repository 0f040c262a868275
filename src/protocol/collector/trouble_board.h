#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

// The latest news of each source's lease. News that is not repeated is over. Even without troubles it shows
// that the gateway is alive.
class TroubleBoard {
 public:
  void note_alive(std::uint64_t token, Micros now) { heard_at_[token] = now; }
  void post(TroubleNews news, Micros now) {
    note_alive(news.token, now);
    Post& post = posts_[{news.segment, news.token}];
    post = {std::move(news), now};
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

  bool has_trouble(SegmentId segment, std::uint64_t token, std::string_view kind) const;

  // One for each gateway's lease that is heard from, with troubles or without, and then one for each
  // segment's other sources. The other replicas get it twice a second, so only the first of a kind keep their
  // words.
  std::vector<TroubleNews> all() const;

 private:
  static constexpr Micros lifetime = 4 * Trouble::repeat_period;

  struct Post {
    TroubleNews news;
    Micros at = 0;
  };

  std::map<std::pair<SegmentId, std::uint64_t>, Post> posts_;
  std::map<std::uint64_t, Micros> heard_at_;  // By token.
};

}  // namespace grove
