#include "protocol/ledger/roll_call.h"

#include <cstdlib>
#include <utility>

namespace grove {
namespace {

// The next leader's clock may be far behind.
bool has_passed(Micros time, Micros since, Micros unix_time) { return std::abs(unix_time - since) >= time; }

}  // namespace

void RollCall::begin(HistoryId history, Micros unix_time) {
  if (history != history_) former_history_ = std::exchange(history_, history);
  is_open_ = true;
  began_unix_ = unix_time;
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
  if (is_due(unix_time)) held_present_ = no_round;
}

bool RollCall::admits(const Claim& claim, Micros unix_time) const {
  // A lost lease of a moved sensor waits until its gateway has told of the old segment's.
  const bool may_have_readings = claim.aim == Claim::Aim::go_on || claim.aim == Claim::Aim::tell;
  return !is_open_ || claim.is_sure || (may_have_readings && has_passed(head_start, began_unix_, unix_time));
}

}  // namespace grove
