#include "upgrade/format_9/seats.h"

namespace grove::format_9 {

void Seats::append(SensorId sensor, const Seat& seat) {
  if (!runs_.empty() && runs_.back().end == sensor && runs_.back().seat == seat) {
    ++runs_.back().end;
  } else {
    runs_.push_back({sensor, sensor + 1, seat});
  }
}

const Seat* Seats::find(SensorId sensor) const {
  const auto run = std::ranges::upper_bound(runs_, sensor, {}, &Run::end);
  return run != runs_.end() && run->first <= sensor ? &run->seat : nullptr;
}

SensorSet Seats::sensors() const {
  SensorSet sensors;
  for (const Run& run : runs_) sensors.append({run.first, run.end});
  return sensors;
}

void encode(ByteWriter& out, const Seats& seats) { encode(out, seats.runs_); }

void decode(ByteReader& in, Seats& seats) {
  decode(in, seats.runs_);
  SensorId end = 0;
  for (const Seats::Run& run : seats.runs_) {
    require_format(end <= run.first && run.first < run.end && run.end <= max_sensor_ids,
                   "seats are out of order");
    end = run.end;
  }
}

}  // namespace grove::format_9
