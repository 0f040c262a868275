#include "gateway/journal/follower.h"

namespace grove::journal {

// It drops nothing yet. The sender may be gone, and its old disk have let an earlier term commit more.
Follower::Follower(Copy& copy, OtherHost& primary, const Invite& invite, Micros now)
    : copy_(copy),
      primary_(primary),
      term_(invite.term),
      invited_at_(invite.outline.last().index),
      next_(copy.outline().last_shared_with(invite.outline) + 1),
      is_primary_alone_(invite.is_alone) {
  copy_.promise(term_);
  primary_.send(Follow{term_, next_ - 1}, now);
}

bool Follower::has_primary() const {
  const std::optional<Status>& status = primary_.status();
  return status && status->stance.is_primary && status->stance.promised == term_;
}

void Follower::hear(const OtherHost& sender, const Append& append) {
  if (&sender != &primary_ || append.term != term_) return;
  require_format(append.first_index >= next_ && append.first_index < no_round, "a primary repeats records");
  // After a gap, which the primary has forgotten, the copy starts anew.
  append.first_index == next_ ? copy_.overrule_from(next_) : copy_.drop_from(1);
  has_begun_ = true;
  next_ = append.first_index;
  for (const Record& record : append.records) {
    require_format(record.term <= term_ && copy_.outline().can_add({record.term, next_}),
                   "a record is out of order");
    copy_.append(next_++, record);
  }
  copy_.note_committed(append.committed);
  copy_.forget_before(append.first_kept);
}

void Follower::advance(Micros now) {
  if (!has_begun_ || told_ == copy_.last().index) return;
  copy_.sync();
  if (copy_.awaits_room()) return;
  told_ = copy_.last().index;
  primary_.send(Synced{term_, *told_}, now);
}

}  // namespace grove::journal
