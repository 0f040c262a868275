#include "nodes/replica/campus_chores.h"

#include <algorithm>

namespace grove {

std::optional<std::shared_ptr<const PreparedCampus>> CampusChores::prepared(std::string_view stored) {
  if (is_preparing_) return std::nullopt;
  // A checkpoint from the leader may have taken the replica past the edit that it had asked for.
  if (preparation_.valid() && stored == stored_) return preparation_.get();
  stored_ = stored;
  is_preparing_ = true;
  preparation_ = std::async(std::launch::async, [this] {
    std::shared_ptr<const PreparedCampus> campus;
    try {
      campus = PreparedCampus::from(stored_);
    } catch (const std::exception&) {
      campus = nullptr;  // The loop meets the same error, and deals with it as with that of any entry.
    }
    is_preparing_ = false;
    wake_();
    return campus;
  });
  return std::nullopt;
}

void CampusChores::adopt(const std::shared_ptr<const Campus>& campus) {
  if (campus && std::ranges::find(adopted_, campus) == adopted_.end()) {
    free_unused();
    adopted_.push_back(campus);
  }
}

void CampusChores::free_unused() {
  const auto unused = std::ranges::partition(adopted_, [](const auto& one) { return one.use_count() > 1; });
  if (unused.empty()) return;
  std::vector last_shares(std::make_move_iterator(unused.begin()), std::make_move_iterator(unused.end()));
  adopted_.erase(unused.begin(), unused.end());
  // This waits for the last freeing, so a replay of many edits cannot pile them up.
  freeing_ = std::async(std::launch::async, [shares = std::move(last_shares)]() mutable { shares.clear(); });
}

}  // namespace grove
