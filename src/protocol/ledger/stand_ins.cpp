#include "protocol/ledger/stand_ins.h"

namespace grove {
namespace {

// A lease that has said goodbye may outlast the start of the sensor's next id.
bool goes_on(SensorId sensor, const StandIns::Context& context) {
  bool has_successor = false;
  context.namesakes.for_each(
      sensor, [&](SensorId other) { has_successor |= other > sensor && context.frontiers.leased(other); });
  return !has_successor && context.leases.binder_of(sensor) != nullptr;
}

// The rounds from `first` on that its leases have spoken for. Past the present, only those that may have a
// reading: the next id can be brought back to the others.
RoundSet spoken_from(SensorId sensor, Round first, const StandIns::Context& context) {
  if (!context.leases.was_ever_leased(sensor)) return {};
  const Round end = context.leases.spoken_end(sensor, context.frontiers);
  RoundSet rounds = context.strays.may_have_readings(sensor, {std::max(first, context.present), end});
  rounds.add({first, std::min(end, context.present)});
  return rounds;
}

}  // namespace

void StandIns::follow_retired(SensorId sensor, Round first, const Context& context) {
  if (going_on_.contains(sensor)) return;
  if (!goes_on(sensor, context))
    return add_unless_taken(sensor, spoken_from(sensor, first, context), context.namesakes);
  going_on_.insert(sensor);
  add_unless_taken(sensor, RoundSet({first, no_round}), context.namesakes);
}

void StandIns::follow_leases(const Context& context) {
  std::erase_if(going_on_, [&](SensorId sensor) {
    if (goes_on(sensor, context)) return false;
    const Round first = context.frontiers.final_below();
    spoken_from(sensor, first, context).for_each_gap_in({first, no_round}, [&](RoundRange unused) {
      remove(sensor, unused);
    });
    return true;
  });
}

void StandIns::follow_seat(SensorId sensor, const Seat& seat, RoundRange service, Round final_below,
                           const Namesakes& namesakes) {
  const RoundRange rounds = seat.rounds;
  if (!namesakes.has_any(sensor) && service.first <= rounds.first && service.end == no_round) return;
  const bool is_open = rounds.end == no_round;
  // An earlier seat of the id may be heard of again, and says nothing of this one's rounds.
  if (const auto open = open_seats_.find(sensor);
      !is_open && open != open_seats_.end() && open->second == rounds.first) {
    seat.taken.for_each_gap_in({std::max(rounds.end, final_below), no_round},
                               [&](RoundRange own) { remove(sensor, own); });
    open_seats_.erase(open);
  }
  if (is_open) open_seats_[sensor] = rounds.first;
  RoundSet cells = seat.cells();
  // An edit that is applied again begins later. Until then the sensor must not go back to a former id, or to
  // having none.
  if (!rounds.empty() && rounds.end < service.first) {
    RoundSet rest = difference(RoundSet({rounds.end, service.first}), seat.taken);
    namesakes.for_each(sensor, [&](SensorId other) {
      if (other > sensor && rounds_.contains(other)) rest = difference(rest, rounds_.at(other).rounds);
    });
    cells.add_all(rest);
  }
  cells.drop_before(final_below);
  for (const RoundRange own : cells.ranges()) {
    namesakes.for_each(sensor, [&](SensorId other) { remove(other, own); });
    RoundSet(service).for_each_gap_in(own, [&](RoundRange outside) { add(sensor, outside); });
  }
}

void StandIns::add_unless_taken(SensorId sensor, RoundSet rounds, const Namesakes& namesakes) {
  namesakes.for_each(sensor, [&](SensorId other) {
    const auto taken = rounds_.find(other);
    if (taken == rounds_.end()) return;
    for (const RoundRange range : taken->second.rounds.ranges()) rounds.remove(range);
  });
  for (const RoundRange range : rounds.ranges()) add(sensor, range);
}

void StandIns::add(SensorId sensor, RoundRange rounds) {
  Own& own = rounds_[sensor];
  if (own.rounds.first_gap_in(rounds).empty()) return;
  own.rounds.add(rounds);
  own.copy.reset();
  ++revision_;
}

void StandIns::remove(SensorId sensor, RoundRange rounds) {
  const auto own = rounds_.find(sensor);
  if (own == rounds_.end() || !own->second.rounds.overlaps(rounds)) return;
  own->second.rounds.remove(rounds);
  own->second.copy.reset();
  if (own->second.rounds.empty()) rounds_.erase(own);
  ++revision_;
}

StandInsBySensor StandIns::rounds() const {
  StandInsBySensor copies;
  copies.reserve(rounds_.size());
  for (const auto& [sensor, own] : rounds_) {
    if (!own.copy) own.copy = std::make_shared<RoundSet>(own.rounds);
    copies.emplace_back(sensor, own.copy);
  }
  return copies;
}

void StandIns::save(ByteWriter& out) const {
  out.number(rounds_.size());
  for (const auto& [sensor, own] : rounds_) {
    encode(out, sensor);
    encode(out, own.rounds);
  }
  encode_all(out, going_on_, open_seats_);
}

void StandIns::load(ByteReader& in, std::size_t sensor_count) {
  const auto checked = [&](SensorId sensor) {
    require_format(sensor < sensor_count, "a checkpoint has a stand-in outside its campus");
    return sensor;
  };
  for (std::size_t left = in.count(); left > 0; --left)
    decode(in, rounds_[checked(decoded<SensorId>(in))].rounds);
  for (const SensorId sensor : decoded<std::vector<SensorId>>(in)) going_on_.insert(checked(sensor));
  decode(in, open_seats_);
}

}  // namespace grove
