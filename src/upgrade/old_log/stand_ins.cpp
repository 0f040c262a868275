#include "upgrade/old_log/stand_ins.h"

namespace grove::old {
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

void StandIns::follow_readings(SensorId sensor, RoundRange rounds, RoundRange service,
                               const Namesakes& namesakes) {
  namesakes.for_each(sensor, [&](SensorId other) { remove(other, rounds); });
  RoundSet(service).for_each_gap_in(rounds, [&](RoundRange outside) { add(sensor, outside); });
}

void StandIns::add_unless_taken(SensorId sensor, RoundSet rounds, const Namesakes& namesakes) {
  namesakes.for_each(sensor, [&](SensorId other) {
    const auto taken = rounds_.find(other);
    if (taken == rounds_.end()) return;
    for (const RoundRange range : taken->second.ranges()) rounds.remove(range);
  });
  for (const RoundRange range : rounds.ranges()) add(sensor, range);
}

void StandIns::remove(SensorId sensor, RoundRange rounds) {
  const auto own = rounds_.find(sensor);
  if (own == rounds_.end() || !own->second.overlaps(rounds)) return;
  own->second.remove(rounds);
  if (own->second.empty()) rounds_.erase(own);
}

void StandIns::load(ByteReader& in, std::size_t sensor_count) {
  const auto checked = [&](SensorId sensor) {
    require_format(sensor < sensor_count, "a checkpoint has a stand-in outside its campus");
    return sensor;
  };
  for (std::size_t left = in.count(); left > 0; --left) decode(in, rounds_[checked(decoded<SensorId>(in))]);
  for (const SensorId sensor : decoded<std::vector<SensorId>>(in)) going_on_.insert(checked(sensor));
}

}  // namespace grove::old
