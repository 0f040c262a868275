#include "upgrade/checkpoint.h"

namespace grove::upgrade {
namespace {

using format_9::Frontiers;
using format_9::Lease;
using format_9::Leases;
using format_9::LeaseState;
using format_9::Ledger;
using format_9::OldLease;
using format_9::RollCall;
using format_9::Seal;
using format_9::StandIns;
using format_9::Stints;
using format_9::Strays;

// The parts of the ledger have no other way in than their stored form.
template <class Part, class... More>
Part loaded(const std::function<void(ByteWriter&)>& save, const More&... more) {
  Bytes bytes;
  ByteWriter out(bytes);
  save(out);
  ByteReader in(bytes);
  Part part;
  if constexpr (HasFields<Part>) {
    decode(in, part);
  } else {
    part.load(in, more...);
  }
  GROVE_ASSERT(in.done());
  return part;
}

template <class Part, class... Fields>
Part with_fields(const Fields&... fields) {
  return loaded<Part>([&](ByteWriter& out) { encode_all(out, fields...); });
}

Lease converted(const old::Lease& former, const old::Ledger& ledger) {
  Lease lease{.token = former.token,
              .incarnation = former.incarnation,
              .segment = former.segment,
              .sensors = former.sensors,
              .first_starter = former.first_starter,
              .late = former.late,
              .state = static_cast<LeaseState>(former.state),
              .end_frontier = former.end_frontier,
              .changed_unix = former.changed_unix,
              .reported = former.reported,
              .is_end_known = former.is_end_known,
              .stints = with_fields<Stints>(former.stints),
              .binding = former.binding,
              .seal = with_fields<Seal>(former.seal),
              .supplements = former.supplements};
  for (const old::LeaseRun& run : former.runs)
    lease.runs.push_back({run.count, run.series, run.steps, run.start, run.has_extremes, run.taken});
  // That tells it from a binding sender's.
  if (former.binds() && former.is_gateways && !former.seal.trails)
    lease.seal = {ledger.closed_below(former), true, former.seal.lateness};
  return lease;
}

// A sensor that has yet to start has one of its own, with the rounds that its last lease has spoken for.
void add_records(const old::Lease& lease, const old::Ledger& ledger, std::vector<Lease>& all) {
  const old::RollCall& roll_call = ledger.roll_call();
  const bool has_left = lease.succession.is_bequeathed() && !lease.is_outlived;
  const bool is_as_restored = lease.is_outlived || lease.awaits_holder(roll_call);
  const OldLease common{.token = has_left ? lease.succession.bequest().heir : lease.token,
                        .history = is_as_restored ? roll_call.former_history() : roll_call.history(),
                        .incarnation = lease.incarnation,
                        .rows = ledger.frontiers().rounds_of(lease.first_starter),
                        .supplements = lease.supplements,
                        .closed_below = ledger.closed_below(lease)};
  std::map<Round, OldLease> by_frontier;
  lease.sensors.for_each([&](SensorId id) {
    by_frontier.try_emplace(ledger.frontier(id), common).first->second.sensors.append(id);
  });
  for (auto& [frontier, part] : by_frontier) {
    part.rows.add({0, frontier});
    all.push_back(Leases::record_of(part, lease.segment));
  }
}

void save_leases(const old::Ledger& ledger, ByteWriter& out) {
  const old::Leases& leases = ledger.leases();
  std::vector<Lease> all;
  for (const old::Leases::ByToken* const some : {&leases.active(), &leases.ended()}) {
    for (const auto& [token, lease] : *some) all.push_back(converted(lease, ledger));
  }
  for (const auto& [token, lease] : leases.active()) {
    if (lease.binds()) add_records(lease, ledger, all);
  }
  encode_all(out, all, leases.last_holders(), leases.last_incarnation());
}

RollCall converted(const old::RollCall& former) {
  RollCall roll_call(former.history());
  if (former.is_open() || former.holds_rounds()) roll_call.begin(former.history(), former.began_unix());
  roll_call.hold_rounds(former.held_present());
  if (former.awaits_edit()) roll_call.await_edit(former.held_present());
  return roll_call;
}

Ledger converted(const old::Ledger& former) {
  Ledger::Parts parts{.campus = former.campus(),
                      .effective_rounds = former.effective_rounds(),
                      .clock = former.clock(),
                      .founded_unix = former.founded_unix(),
                      .plan = {former.plan(), former.link_rates()},
                      .credible_round = former.credible_round(),
                      .readings_end = former.readings_end(),
                      .roll_call = converted(former.roll_call())};
  const old::Strays& strays = former.strays();
  parts.strays = with_fields<Strays>(strays.rounds(), strays.taken(), strays.doubted_leaps());
  parts.frontiers = loaded<Frontiers>([&](ByteWriter& out) { former.frontiers().save(out); });
  parts.leases = loaded<Leases>(std::bind_front(save_leases, std::cref(former)), parts.frontiers);
  const auto save_stand_ins = [&](ByteWriter& out) {
    const std::map<SensorId, Round> open_seats;
    encode_all(out, former.stand_ins().rounds(), former.stand_ins().going_on(), open_seats);
  };
  parts.stand_ins = loaded<StandIns>(save_stand_ins, parts.frontiers.size());
  return Ledger(std::move(parts));
}

}  // namespace

void recall_uploads(format_9::Replay& state) {
  for (SensorId id = 0; id < state.campus()->sensors.size(); ++id) {
    if (const std::optional<Micros> heard_at = state.activity.of(id, state.ledger.frontier(id)).heard_at)
      state.ledger.recall_upload(id, *heard_at);
  }
}

format_9::Replay as_format_9(const old::Ledger& ledger, const format_9::Activity& activity) {
  format_9::Replay state;
  ledger.provisional_repeats().for_each([&](SensorId sensor, Round round, std::uint64_t steps) {
    state.repeats.amend({sensor, {round, round + 1}, steps + format_9::Repeat::revocable}, *ledger.campus());
  });
  state.ledger = converted(ledger);
  state.activity = activity;
  recall_uploads(state);
  return state;
}

}  // namespace grove::upgrade
