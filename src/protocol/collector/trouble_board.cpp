#include "protocol/collector/trouble_board.h"

#include <algorithm>

namespace grove {
namespace {

constexpr std::size_t max_worded_of_a_kind = 10;

void add_up(std::vector<Trouble>& sums, const std::vector<Trouble>& troubles) {
  for (const Trouble& trouble : troubles) {
    const auto same = std::ranges::find(sums, trouble.kind, &Trouble::kind);
    if (same != sums.end()) {
      same->amount += trouble.amount;
    } else if (sums.size() < Trouble::max_in_news) {
      sums.push_back(trouble);
    }
  }
}

}  // namespace

bool TroubleBoard::has_trouble(SegmentId segment, std::uint64_t token, std::string_view kind) const {
  const auto post = posts_.find({segment, token});
  return post != posts_.end() && std::ranges::count(post->second.news.troubles, kind, &Trouble::kind) > 0;
}

std::vector<TroubleNews> TroubleBoard::all() const {
  std::vector<TroubleNews> all;
  std::map<SegmentId, std::vector<Trouble>> of_senders;
  for (const auto& [source, post] : posts_) {
    if (std::ranges::any_of(post.news.troubles, &Trouble::is_of_sender)) {
      add_up(of_senders[post.news.segment], post.news.troubles);
    } else {
      all.push_back({post.news.troubles, post.news.segment});
    }
  }
  for (auto& [segment, troubles] : of_senders) all.push_back({std::move(troubles), segment});
  std::map<std::string_view, std::size_t> counts;
  for (TroubleNews& news : all) {
    for (Trouble& trouble : news.troubles) {
      if (++counts[trouble.kind] > max_worded_of_a_kind) trouble.text.clear();
    }
  }
  return all;
}

}  // namespace grove
