#include "clients/gateway/spool_state.h"

#include <algorithm>

#include "base/codec.h"

namespace grove::gateway {
namespace {

enum class Change : std::uint8_t { lease, progress, reading, receipt, note };

constexpr std::size_t max_receipts = 1024;

ByteWriter begin_change(Bytes& changes, Change kind) {
  changes.push_back(static_cast<std::uint8_t>(kind));
  return ByteWriter(changes);
}

void write_lease(Bytes& changes, const Lease& lease) {
  ByteWriter out = begin_change(changes, Change::lease);
  out.number(lease.token);
  out.number(lease.granted);
  out.number(lease.doubtful_below);
  out.number(lease.calendar.value_or(Calendar{}).origin);
  out.number(lease.calendar.value_or(Calendar{}).period);
  out.number(lease.sensors.size());
  for (const GatewaySensor& sensor : lease.sensors) {
    out.text(sensor.name);
    out.text(sensor.metric);
    out.text(sensor.scale);
  }
}

Lease read_lease(ByteReader& in) {
  Lease lease{.token = in.number(), .granted = in.number<bool>(), .doubtful_below = in.number()};
  const Calendar calendar{in.number<Micros>(), in.number<Micros>()};
  if (calendar.period > 0) lease.calendar = calendar;
  lease.sensors.resize(in.count());
  for (GatewaySensor& sensor : lease.sensors) sensor = {in.text(), in.text(), in.text()};
  return lease;
}

auto place_of(std::vector<HeldReading>& readings, Slot sensor) {
  if (readings.empty() || readings.back().sensor < sensor) return readings.end();
  return std::ranges::lower_bound(readings, sensor, {}, &HeldReading::sensor);
}

}  // namespace

bool SpoolState::add(Round round, Slot sensor, std::uint64_t steps) {
  const bool is_newest = !rounds.empty() && rounds.rbegin()->first == round;
  std::vector<HeldReading>& readings = (is_newest ? rounds.rbegin()->second : rounds[round]).readings;
  const auto place = place_of(readings, sensor);
  if (place != readings.end() && place->sensor == sensor) return false;
  readings.insert(place, {.sensor = sensor, .steps = steps});
  ++reading_count;
  return true;
}

void SpoolState::add_receipt(std::uint64_t receipt) {
  if (receipts.size() == max_receipts) receipts.pop_front();
  receipts.push_back(receipt);
}

void SpoolState::add_note(InputNote note) {
  receipts.clear();
  if (note.replaces) notes.erase(note.input);
  notes[note.input].push_back(std::move(note.bytes));
}

void SpoolState::drop_below(Round round) {
  answered_below = round;
  while (!rounds.empty() && rounds.begin()->first < round) {
    reading_count -= rounds.begin()->second.readings.size();
    rounds.erase(rounds.begin());
  }
}

void SpoolState::replay(ByteView changes) {
  for (ByteReader in(changes); !in.done();) {
    switch (static_cast<Change>(in.number(static_cast<std::uint64_t>(Change::note)))) {
      case Change::lease:
        lease = read_lease(in);
        break;
      case Change::progress:
        drop_below(in.number(no_round));
        sealed_below = in.number(no_round);
        break;
      case Change::reading: {
        const Round round = in.number(no_round);
        const auto sensor = in.number<Slot>();
        require_format(sensor < lease.sensors.size(), "a reading in the spool has no sensor");
        add(round, sensor, in.number());
        break;
      }
      case Change::receipt:
        add_receipt(in.number());
        break;
      case Change::note:
        add_note({in.text(), in.number<bool>(), decoded<Bytes>(in)});
        break;
    }
  }
}

Bytes SpoolState::snapshot() const {
  Bytes changes;
  write_lease(changes, lease);
  write_progress(changes, *this);
  for (const auto& [round, held] : rounds) {
    for (const HeldReading& reading : held.readings) {
      write_reading(changes, round, reading.sensor, reading.steps);
    }
  }
  for (const std::uint64_t receipt : receipts) begin_change(changes, Change::receipt).number(receipt);
  for (const auto& [input, all] : notes) {
    for (const Bytes& bytes : all) write_note(changes, {input, false, bytes});
  }
  return changes;
}

void write_reading(Bytes& changes, Round round, Slot sensor, std::uint64_t steps) {
  ByteWriter out = begin_change(changes, Change::reading);
  out.number(round);
  out.number(sensor);
  out.number(steps);
}

void write_note(Bytes& changes, const InputNote& note) {
  ByteWriter out = begin_change(changes, Change::note);
  out.text(note.input);
  out.number(note.replaces);
  out.blob(note.bytes);
}

void write_progress(Bytes& changes, const SpoolState& state) {
  ByteWriter out = begin_change(changes, Change::progress);
  out.number(state.answered_below);
  out.number(state.sealed_below);
}

}  // namespace grove::gateway
