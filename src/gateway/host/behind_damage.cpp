#include "gateway/host/behind_damage.h"

#include "gateway/host/passages.h"
#include "gateway/host/snapshots.h"

namespace grove::gateway {
namespace {

class Gleaner {
 public:
  // Before the damage, it notes only what gives later readings their meaning.
  void begin_gleaning() { gleans_ = true; }
  // It may be cut short.
  void read(const Passage& passage) try {
    if (passage.is_snapshot) return read_snapshot(passage.content);
    for_each_change(passage.content, [&](Change kind, ByteReader& in) { read_change(kind, in); });
  } catch (const MalformedInput&) {
    return;
  }
  Salvage take();

 private:
  struct Lease {
    std::vector<SensorId> sensors;
    Round rows_end = no_round;
    CargoMark answered;
    std::vector<std::pair<Round, Bytes>> strips;
    std::map<std::uint64_t, Addition> additions;
  };

  void read_snapshot(ByteView content);
  void read_change(Change kind, ByteReader& in);
  void note_terms(const LeaseTerms& terms);
  void add_cargo(const Lease& lease, UndeliveredReadings& readings);
  void add_held_values(UndeliveredReadings& readings) const;
  Undelivered reading(Round round, SensorId sensor, std::uint64_t steps) const {
    return {round, sensor, steps, names_.collector()->clock.start_of(round)};
  }

  bool gleans_ = false;
  Spool names_;  // Only its campus and its collector are of use.
  std::map<std::uint64_t, Lease> leases_;
  std::map<std::pair<SensorNumber, Round>, HeldSensor::Value> held_;  // Those that no cargo has.
};

void Gleaner::read_snapshot(ByteView content) {
  ByteReader in(content);
  decoded<Snapshots>(in);
  Spool spool;
  spool.load(in);
  spool.for_each_lease([&](const SpooledLease& lease) {
    note_terms(lease.terms());
    leases_[lease.token()].answered = lease.progress().answered;
  });
  names_ = std::move(spool);
}

void Gleaner::note_terms(const LeaseTerms& terms) {
  Lease& lease = leases_[terms.lease.token];
  lease.rows_end = terms.lease.rows_end;
  lease.sensors.clear();
  terms.lease.seats.for_each([&](SensorId sensor, const Seat&) { lease.sensors.push_back(sensor); });
}

void Gleaner::read_change(Change kind, ByteReader& in) {
  if (kind == Change::campus || kind == Change::collector) {
    Bytes change;
    write_change(change, kind, RawBytes{in.rest()});
    return names_.replay(change);
  }
  if (kind == Change::note) return;
  const std::uint64_t key = in.number();
  if (kind == Change::terms) note_terms(decoded<LeaseTerms>(in));
  if (kind == Change::progress) leases_[key].answered = decoded<LeaseProgress>(in).answered;
  if (!gleans_) return;
  if (kind == Change::strips) {
    const Round start = in.number();
    const ByteView strips = in.rest();
    leases_[key].strips.emplace_back(start, Bytes(strips.begin(), strips.end()));
  } else if (kind == Change::additions) {
    std::uint64_t place = in.number();
    for_each_addition(in, UINT32_MAX, [&](const Addition& each) { leases_[key].additions[place++] = each; });
  } else if (kind == Change::hold) {
    const auto event = decoded<HeldSensor::Event>(in);
    if (const auto* const value = std::get_if<HeldSensor::Value>(&event))
      held_[{static_cast<SensorNumber>(key), value->value.at.round}] = *value;
  }
}

void Gleaner::add_cargo(const Lease& lease, UndeliveredReadings& readings) {
  const auto note_cell = [&](std::uint32_t position, Round round) {
    held_.erase({names_.number_of(lease.sensors[position]), round});
  };
  RowStore rows;
  for (const auto& [start, strips] : lease.strips) {
    rows.add_stored(start, strips, lease.sensors.size(), [&](const RowStore::Slice& slice) {
      slice.for_each_reading([&](const Addition& each) { note_cell(each.position, each.rounds.first); });
    });
  }
  rows.take_from(lease.rows_end, [](const RowStore::Slice& /*among_additions*/) {});
  rows.drop_before(lease.answered.row);
  readings.add(std::move(rows), lease.sensors, names_.collector()->clock);
  for (const auto& [place, each] : lease.additions) {
    if (!each.has_verdict() || each.position >= lease.sensors.size()) continue;
    note_cell(each.position, each.rounds.first);
    if (place >= lease.answered.addition)
      readings.add(reading(each.rounds.first, lease.sensors[each.position], each.steps));
  }
}

void Gleaner::add_held_values(UndeliveredReadings& readings) const {
  const Campus& campus = *names_.campus();
  std::map<std::pair<SensorNumber, MetricId>, SensorId> ids;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    ids[{names_.number_of(id), campus.series[sensor.series].metric}] = id;
  });
  for (const auto& [cell, held] : held_) {
    if (const auto id = ids.find({cell.first, held.metric}); id != ids.end())
      readings.add(reading(cell.second, id->second, held.value.steps));
  }
}

Salvage Gleaner::take() {
  Salvage found{.campus = names_.campus()};
  if (!found.campus || !names_.collector()) return found;
  const auto is_known = [&](SensorId sensor) { return found.campus->sensors.stores(sensor); };
  for (const auto& [token, lease] : leases_) {
    if (!lease.sensors.empty() && std::ranges::all_of(lease.sensors, is_known))
      add_cargo(lease, found.readings);
  }
  add_held_values(found.readings);
  return found;
}

}  // namespace

Salvage readings_behind_damage(const journal::Copy& copy, journal::JournalDisk& disk) {
  Gleaner gleaner;
  PassageReader reader(last_snapshot_index(copy));
  while (!reader.is_at_end(copy)) {
    if (const std::optional<Passage> passage = reader.read(copy)) gleaner.read(*passage);
  }
  gleaner.begin_gleaning();
  const auto end_passage = [&] {
    if (const std::optional<Passage> part = reader.take_unfinished()) gleaner.read(*part);
  };
  LogIndex next = copy.last().index + 1;
  disk.for_each_set_aside(copy.last(), [&](LogIndex index, const journal::Record& record) {
    if (std::exchange(next, index + 1) != index) end_passage();
    if (const std::optional<Passage> passage = reader.take(record.content)) gleaner.read(*passage);
  });
  end_passage();
  return gleaner.take();
}

}  // namespace grove::gateway
