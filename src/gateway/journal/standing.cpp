#include "gateway/journal/standing.h"

namespace grove::journal {

void Standing::on_roster(const Roster& later) {
  const Roster::Member* const own = later.find(self_);
  is_current_ &= own != nullptr && own->since <= copy_.roster().revision;
}

void Standing::review() {
  const Roster& roster = copy_.roster();
  knows_roster_ |=
      std::ranges::all_of(others_, [](const auto& other) { return other.second.status().has_value(); });
  const bool has_never_served = !roster.allows_service() && roster.given_up_before == Revision{};
  if (!is_current_ && knows_roster_ && roster.has(self_)) is_current_ = has_never_served || is_furthest();
  is_current_ &= copy_.last() >= copy_.committed();
}

// Some member's disk is sound, so the furthest copy has all. Each must have spoken since the last of them
// connected, or records could pass from one that is asked late to one that was asked early.
bool Standing::is_furthest() const {
  return std::ranges::all_of(copy_.roster().members, [&](const Roster::Member& member) {
    // Only the keeper can tell an only copy that it is old.
    if (member.host == self_) return copy_.roster().members.size() > 1 || has_heard_keeper_;
    const auto other = others_.find(member.host);
    if (other == others_.end() || !other->second.status()) return false;
    const Status& status = *other->second.status();
    return status.answers == question_ && status.roster.revision == copy_.roster().revision &&
           status.last <= copy_.last();
  });
}

}  // namespace grove::journal
