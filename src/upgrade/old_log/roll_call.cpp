#include "upgrade/old_log/roll_call.h"

#include <algorithm>
#include <cstdlib>
#include <tuple>
#include <utility>

namespace grove::old {
namespace {

// The next leader's clock may be far behind.
bool has_passed(Micros time, Micros since, Micros unix_time) { return std::abs(unix_time - since) >= time; }

constexpr std::size_t max_heard_leases = 16'384;

bool succeeds(const FormerLease& later, const FormerLease& earlier) {
  return std::tie(later.history, later.incarnation) > std::tie(earlier.history, earlier.incarnation) &&
         later.sensors.overlaps(earlier.sensors);
}

}  // namespace

void RollCall::begin(HistoryId history, Micros unix_time) {
  if (history != history_) heard_leases_.clear();
  if (history != history_) former_history_ = std::exchange(history_, history);
  is_open_ = true;
  began_unix_ = unix_time;
}

void RollCall::note_holder(const Claim& claim) {
  if (!is_open_ || claim.aim != Claim::Aim::go_on || claim.history == history_ ||
      claim.pedigree.leases.empty())
    return;
  const FormerLease& last = claim.pedigree.leases.back();
  if (heard_leases_.size() < max_heard_leases && std::ranges::count(heard_leases_, last) == 0)
    heard_leases_.push_back(last);
}

bool RollCall::has_heard_successor_of(const Pedigree& pedigree) const {
  return !pedigree.leases.empty() && std::ranges::any_of(heard_leases_, [&](const FormerLease& heard) {
    return succeeds(heard, pedigree.leases.back());
  });
}

void RollCall::hear(const Claim& claim, std::size_t known_ids, Round present, Micros unix_time) {
  if ((!is_open_ && !holds_rounds()) || claim.ids_end == 0) return;
  const bool is_behind = claim.history != history_;
  if (is_behind) hold_rounds(present);
  if (is_behind && claim.aim == Claim::Aim::go_on) asked_unix_ = unix_time;
  awaits_edit_ |= claim.ids_end > known_ids;
}

// Relays let a new segment's gateway in only now.
void RollCall::stop_awaiting_edit(Micros unix_time) {
  if (std::exchange(awaits_edit_, false)) begin(history_, unix_time);
}

bool RollCall::is_due(Micros unix_time) const {
  if (awaits_edit_) return false;
  return is_open_ ? has_passed(duration, began_unix_, unix_time)
                  : holds_rounds() && has_passed(patience, asked_unix_, unix_time);
}

void RollCall::advance(Micros unix_time) {
  if (is_due(unix_time)) is_open_ = false;
  if (!is_open_) heard_leases_.clear();
  if (is_due(unix_time)) held_present_ = no_round;
}

bool RollCall::admits(const Claim& claim, Micros unix_time) const {
  // A lost lease of a moved sensor waits until its gateway has told of the old segment's.
  const bool may_have_readings =
      (claim.aim == Claim::Aim::go_on && !has_heard_successor_of(claim.pedigree)) ||
      claim.aim == Claim::Aim::tell;
  return !is_open_ || claim.is_sure || (may_have_readings && has_passed(head_start, began_unix_, unix_time));
}

}  // namespace grove::old
