#include "gateway/journal/standing.h"

#include "gateway/journal/timing.h"

namespace grove::journal {

void Standing::on_roster(const Roster& later) {
  const Roster::Member* const own = later.find(self_);
  is_current_ &= own != nullptr && own->since <= copy_.roster().revision;
}

void Standing::review(Micros running_for, HistoryId history) {
  const Roster& roster = copy_.roster();
  // No later roster can be in use without its only member.
  const bool is_alone_and_sure = is_disk_trusted_ && roster.members.size() == 1 && roster.has(self_);
  knows_roster_ |= std::ranges::all_of(others_, [&](const auto& other) {
    return other.second.status() || !first_hosts_.contains(other.first);
  });
  knows_roster_ |= is_alone_and_sure;
  // Neither an old disk nor a restored keeper need list the host that has joined since.
  awaits_strangers_ = !is_current_ && !is_alone_and_sure && history > roster.revision.history &&
                      roster.names() == std::vector{self_} && running_for < max_time_to_join;
  const bool has_never_served = !roster.allows_service() && roster.given_up_before == Revision{};
  // Only the keeper or a spare can tell an only member that its disk is old, and only a person gives up a
  // spare that may know.
  const bool needs_no_spare = !must_hear_spares() && running_for >= max_time_to_join;
  const bool has_asked = is_alone_and_sure || roster.members.size() > 1 ||
                         (has_heard_keeper_ && (has_heard_all() || needs_no_spare));
  if (!is_current_ && knows_roster() && roster.has(self_))
    is_current_ = has_asked && (has_never_served || is_furthest());
  is_current_ &= copy_.last() >= copy_.committed() && copy_.promised().roster <= roster.revision;
  is_current_ &= !copy_.signature();
  was_current_ |= is_current_;
}

bool Standing::must_hear_spares() const {
  return copy_.roster().allows_service() && !was_current_ && !is_retired_;
}

bool Standing::awaits_spare() const {
  return copy_.roster().members.size() == 1 && copy_.roster().has(self_) && has_heard_keeper_ &&
         must_hear_spares() && !has_heard_all();
}

bool Standing::has_lost_only_copy() const {
  return has_heard_keeper_ && knows_roster_ && copy_.roster().names() == std::vector{self_} &&
         copy_.last() < copy_.committed() && !copy_.signature();
}

void Standing::note_first_hosts() {
  for (const auto& [host, other] : others_) first_hosts_.insert(host);
}

bool Standing::has_heard_all() const {
  return std::ranges::all_of(others_, [](const auto& other) { return other.second.status().has_value(); });
}

// Some member's disk is sound, so the furthest copy has all. Each must have spoken since the last of them
// connected, or records could pass from one that is asked late to one that was asked early.
bool Standing::is_furthest() const {
  return std::ranges::all_of(copy_.roster().members, [&](const Roster::Member& member) {
    if (member.host == self_) return true;
    const auto other = others_.find(member.host);
    if (other == others_.end() || !other->second.status()) return false;
    const Status& status = *other->second.status();
    // No record that a member has taken since it signed the journal over has been committed by its word.
    const Position last = status.stance.signature ? status.stance.signature->last : status.last;
    return status.answers == question_ && status.roster.revision == copy_.roster().revision &&
           last <= copy_.last() && !status.stance.goes_on_alone;
  });
}

}  // namespace grove::journal
