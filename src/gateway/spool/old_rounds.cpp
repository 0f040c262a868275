// Releases up to 0.7.0 put repeats into the log at once. So in the rounds that such a gateway had reached, a
// converted lease changes a repeat by amendments: docs/dev/upgrade.md.
#include "gateway/spool/spool.h"
#include "model/moments/supplement.h"

namespace grove::gateway {
namespace {

std::string key_for(const SpooledLease& lease) { return "old rounds " + std::to_string(lease.token()); }

}  // namespace

void Spool::set_old_rounds_end(const SpooledLease& lease, Round end) {
  InputNote note{key_for(lease)};
  ByteWriter(note.bytes).number(end);
  add_note(note);
  lease.old_rounds_end_ = end;
}

Round Spool::old_rounds_end(const SpooledLease& lease) const {
  if (!lease.old_rounds_end_) {
    const std::vector<Bytes> stored = notes(key_for(lease));
    lease.old_rounds_end_ = stored.empty() ? 0 : ByteReader(stored.back()).number();
  }
  return *lease.old_rounds_end_;
}

void Spool::amend(SeatRef seat, RoundRange rounds, std::uint64_t steps) {
  std::vector<Addition> amendments;
  const auto add_one = [&](RoundRange part, std::uint64_t value, std::uint64_t flag) {
    if (!part.empty() && value != no_reading)
      amendments.push_back({part, value + flag, seat.position, Addition::Kind::repeat});
  };
  Round next = rounds.first;
  seat.lease->repeats_of(seat.position).for_each(rounds, [&](RoundRange run, std::uint64_t former) {
    add_one({std::exchange(next, run.end), run.first}, steps, Repeat::revocable);
    if (former == steps) return;
    add_one(run, former, Repeat::withdrawn);
    add_one(run, steps, Repeat::revocable);
  });
  add_one({next, rounds.end}, steps, Repeat::revocable);
  for (const Addition& amendment : amendments) seat.lease->push(amendment);
}

void Spool::reopen(SeatRef seat, const RoundSet& rounds, RepeatRuns repeats) {
  for (const RoundRange range : rounds.ranges()) seat.lease->filled_.empty_all(range, seat.position);
  seat.lease->repeats_[seat.position] = std::move(repeats);
  seat.lease->repeats_end_ = no_round;
}

}  // namespace grove::gateway
