#include "gateway/host/former_journal.h"

namespace grove::gateway {

FormerJournal::FormerJournal(const journal::Copy& copy) : copy_(copy), fold_(copy) {
  while (!fold_.cargo || !fold_.reader->is_at_end(copy_)) fold_.read(copy_);
  fold_.folded->take_cargo(*std::exchange(fold_.cargo, std::nullopt));
  fold_.snapshots.note_start(copy_.outline().first_index(), *fold_.folded);
}

bool FormerJournal::has_ended() const {
  bool all_are_closed = true;
  fold_.folded->for_each_lease([&](const SpooledLease& lease) { all_are_closed &= lease.terms().is_closed; });
  return all_are_closed && fold_.folded->collector();
}

void FormerJournal::lend_to(Host& host, Instant now) {
  host.set_role({.roster = former_copys_roster, .members = 1, .is_member = true, .can_write = true},
                now.steady);
  host.lead(*std::exchange(fold_.folded, std::nullopt), now);
}

UndeliveredReadings FormerJournal::tend(Host& host) {
  Spool& spool = host.admission().spool;
  Spool::Write write = spool.begin_write();
  if (spool.lacks_cargo()) {
    fold_.begin_reading_cargo(spool, copy_);
    while (!fold_.reader->is_at_end(copy_)) fold_.read(copy_);
    spool.take_cargo(*std::exchange(fold_.cargo, std::nullopt));
    std::ranges::for_each(host.segments(), host.around.wake_uplink);
  }
  std::ranges::for_each(spool.end_write(), host.around.wake_uplink);
  return std::move(write.undelivered);
}

bool is_making_way(const Host& host, Micros now) {
  constexpr Micros longest_silence = 30 * second;
  return std::ranges::any_of(host.admission().seats.all_heard(), [&](const auto& each) {
    return now - each.second.in_touch_at < longest_silence;
  });
}

JournalId made_up_id(const Spool& spool) {
  const SpooledLease* newest = nullptr;
  spool.for_each_lease([&](const SpooledLease& lease) {
    if (newest == nullptr || lease.terms().lease.order > newest->terms().lease.order) newest = &lease;
  });
  return newest != nullptr ? ~newest->token() : 0;
}

bool has_redelivered(Host& host) {
  Admission& admission = host.admission();
  const auto is_done = [&](const auto& each) {
    const auto& [segment, account] = each;
    const auto is_due = std::bind_front(&SeatKeeper::is_undelivered, &admission.seats);
    return std::ranges::none_of(account.leases, is_due) &&
           (!host.segments().contains(segment) || admission.seats.heard(segment).serial == account.serial);
  };
  return admission.seats.history() && std::ranges::all_of(admission.spool.accounts(), is_done);
}

}  // namespace grove::gateway
