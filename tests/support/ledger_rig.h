#pragma once

#include "protocol/ledger/ledger.h"
#include "protocol/seats/sensors_digest.h"
#include "support/collector_rig.h"
#include "support/partials.h"

namespace grove::testing {

// A source, as the ledger sees it.
struct Holder {
  AttachSource request;
  Grant grant;
};

// Moves it into a new series. Its new id is the campus's last.
inline void renumber(Campus& campus, SensorId sensor, SegmentId segment) {
  std::erase(campus.segments[campus.sensors[sensor].segment].sensors, sensor);
  campus.segments[segment].sensors.push_back(static_cast<SensorId>(campus.sensors.size()));
  campus.series.push_back(campus.series[campus.sensors[sensor].series]);
  campus.sensors.push_back(campus.sensors[sensor]);
  campus.sensors.back().series = static_cast<SeriesId>(campus.series.size() - 1);
  campus.sensors.back().segment = segment;
  campus.sensors.back().added_in = campus.sensors[sensor].retired_in = campus.version;
}

// A ledger with one command in each entry.
struct LedgerRig {
  explicit LedgerRig(std::shared_ptr<const Campus> campus = six_sensors()) {
    commit(SetCampus{std::move(campus)});
  }

  Ledger::Outcome commit(const Command& command) {
    Ledger::Outcome outcome = ledger.apply(command, now);
    ledger.finish_entry(true, now);
    if (on_commit) on_commit(command);
    return outcome;
  }
  void pass(Micros time) { ledger.finish_entry(true, now += time); }

  Holder holder_of(std::uint64_t token, const SensorSet& sensors, bool binding) const {
    const Campus& campus = *ledger.campus();
    return {{campus.sensors[sensors.ranges().front().first].segment,
             {token, false, false, sensors, sensors_digest(campus, sensors)},
             binding}};
  }
  const Grant& ask(Holder& holder, RoundRange offered = {}) {
    holder.request.attach.offered = offered;
    holder.grant = std::get<Grant>(commit(holder.request));
    holder.request.attach.resuming |= !holder.grant.runs.empty();
    return holder.grant;
  }
  Holder claim(std::uint64_t token, SensorId first, SensorId end, bool binding = false) {
    Holder holder = holder_of(token, sensor_range(first, end), binding);
    ask(holder);
    return holder;
  }
  void say_goodbye(Holder holder) {
    holder.request.attach.goodbye = true;
    ask(holder);
  }
  bool report(const Holder& holder, RoundRange rounds) {
    return std::get<bool>(
        commit(uniform_partial(holder.request.attach.sensors, rounds, holder.grant.incarnation)));
  }
  bool supplement(const Holder& holder, std::uint64_t first, Seal seal, std::vector<Partial> partials = {}) {
    Supplement made{holder.request.segment, holder.request.attach.token, first, first, seal,
                    std::move(partials)};
    made.end += made.reading_count();
    return std::get<bool>(commit(made));
  }

  template <class Change>
  void edit(Change change, SensorId lost_ids_end = 0) {
    Campus next = *ledger.campus();
    ++next.version;
    change(next);
    commit(SetCampus{std::make_shared<const Campus>(std::move(next)), lost_ids_end});
  }
  void move(SensorId sensor, SegmentId segment) {
    edit([&](Campus& next) { renumber(next, sensor, segment); });
  }

  Bytes checkpoint() const {
    Bytes bytes;
    ByteWriter out(bytes);
    ledger.save(out);
    return bytes;
  }
  void load(const Bytes& bytes) {
    ByteReader in(bytes);
    ledger.load(in);
  }
  void reload() { load(checkpoint()); }
  void retire_unheard() { commit(Expire::of_unheard(ledger.seats().unheard_sensors(ledger.seat_view()))); }
  void restore_on_same_disks(const Bytes& backup) {
    const LostLog lost = ledger.as_lost();
    restore(backup);
    commit(lost);
    reload();
  }
  void restore(const Bytes& backup) {
    const HistoryId history = std::max<HistoryId>(ledger.roll_call().history() + 1, now / second);
    load(backup);
    ledger.enter_term(first_term_of(history), now);
    reload();
  }

  std::function<void(const Command&)> on_commit;
  Micros now = 1'800'000'000 * second;
  Ledger ledger;
};

// A gateway's journal in one segment, which does just what the test says.
class PlainJournal {
 public:
  PlainJournal(LedgerRig& rig, JournalId id, SegmentId segment) : rig_(rig), segment_(segment) {
    told.journal = id;
    told.origin_unix = rig.ledger.clock().origin_unix;
    greet(0);
  }

  GatewayReport report() const { return {segment_, told}; }
  const SeatAnswer& tell() {
    const HistoryId history = rig_.ledger.roll_call().history();
    if (std::exchange(told.pass.history, history) != history) greet(told.journal);
    return answer = std::get<SeatAnswer>(std::get<GatewayAnswer>(rig_.commit(report())).content);
  }

  // The collector hears of these only at the next tell().
  PlainJournal& want(const SensorSet& sensors) {
    told.wanted = sensors;
    told.wanted_digest = sensors_digest(*rig_.ledger.campus(), sensors);
    return changed();
  }
  // The last answer's offer, with no seat before `first`.
  PlainJournal& adopt(std::uint64_t token, Round first = 0) {
    const SeatOffer& offer = answer.offer.value();
    told.handovers[token] = answer.handovers;
    told.leases.push_back({token, offer.order, sensors_digest(*rig_.ledger.campus(), offer.seats.sensors())});
    offer.seats.for_each([&](SensorId id, Seat seat) {
      seat.rounds.first = std::max(seat.rounds.first, first);
      told.leases.back().seats.append(id, seat);
    });
    return changed();
  }
  PlainJournal& end_seats(std::uint64_t token, Round end, std::optional<SensorId> only = {}) {
    Seats& seats = lease(token).seats;
    std::exchange(seats, {}).for_each([&](SensorId id, Seat seat) {
      if (seat.is_open() && id == only.value_or(id)) seat.rounds.end = std::max(seat.rounds.first, end);
      seats.append(id, seat);
    });
    return changed();
  }
  PlainJournal& end_rows(std::uint64_t token, Round end) {
    lease(token).rows_end = std::min(lease(token).rows_end, end);
    return changed();
  }
  PlainJournal& end(std::uint64_t token, Round end) { return end_seats(token, end).end_rows(token, end); }
  PlainJournal& mark_delivered(std::uint64_t token) {
    std::erase_if(told.leases, [&](const SeatedLease& each) { return each.token == token; });
    return changed();
  }

  Holder attach(std::uint64_t token, Round skip_to = 0) {
    Holder holder = rig_.holder_of(token, lease(token).seats.sensors(), true);
    holder.request.pass = told.pass;
    rig_.ask(holder, {skip_to, skip_to});
    return holder;
  }
  // All the steps up to a lease that can deliver.
  Holder serve(std::uint64_t token, const SensorSet& sensors, Round first = 0) {
    want(sensors).tell();
    adopt(token, first).tell();
    return attach(token);
  }

  SeatedLease& lease(std::uint64_t token) {
    return *std::ranges::find(told.leases, token, &SeatedLease::token);
  }
  // By the last answer, or no_round.
  Round offered_from(SensorId sensor) const {
    const Seat* const seat = answer.offer ? answer.offer->seats.find(sensor) : nullptr;
    return seat != nullptr ? seat->rounds.first : no_round;
  }

  SeatReport told;
  SeatAnswer answer;

 private:
  void greet(JournalId known) {
    rig_.commit(GatewayReport{segment_, HostReport{known, told.journal, "", told.journal, {"host"}}});
  }
  PlainJournal& changed() {
    ++told.serial;
    return *this;
  }

  LedgerRig& rig_;
  SegmentId segment_;
};

inline Partial reading_of(SensorId sensor, Round round) {
  return uniform_partial(sensor_range(sensor, sensor + 1), {round, round + 1});
}

}  // namespace grove::testing
