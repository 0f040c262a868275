#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "model/moments/sensor_set.h"

namespace grove {

// A value for each sensor. Neighbours mostly have the same, so the table also marks where the value changes,
// and a walk costs by its runs of equal values and not by its sensors.
template <class Value>
class RunTable {
 public:
  SensorId size() const { return static_cast<SensorId>(values_.size()); }
  const Value& operator[](SensorId sensor) const { return values_[sensor]; }

  // New sensors get this value. The table never shrinks.
  void grow(std::size_t count, const Value& value) {
    const SensorId first_new = size();
    if (count <= first_new) return;
    values_.resize(count, value);
    changes_.resize(count / word_bits + 1);
    mark(first_new);
  }
  void set(SensorId sensor, const Value& value) {
    values_[sensor] = value;
    mark(sensor);
    if (sensor + 1 < size()) mark(sensor + 1);
  }

  // The first sensor after this one that has another value, or `limit` if that comes first.
  SensorId run_end(SensorId sensor, SensorId limit) const {
    for (SensorId next = sensor + 1; next < limit; next = (next / word_bits + 1) * word_bits) {
      if (const std::uint64_t later = changes_[next / word_bits] >> (next % word_bits); later != 0)
        return std::min(limit, next + static_cast<SensorId>(std::countr_zero(later)));
    }
    return limit;
  }
  // Calls visit(SensorRange, const Value&) for each run, cut to the given sensors.
  template <class Visit>
  void for_each_run(SensorRange within, Visit visit) const {
    while (within.first < within.end) {
      const SensorRange run{within.first, run_end(within.first, within.end)};
      visit(run, values_[run.first]);
      within.first = run.end;
    }
  }

 private:
  static constexpr SensorId word_bits = 64;

  void mark(SensorId sensor) {
    const std::uint64_t bit = std::uint64_t{1} << (sensor % word_bits);
    std::uint64_t& word = changes_[sensor / word_bits];
    word = sensor > 0 && values_[sensor] != values_[sensor - 1] ? word | bit : word & ~bit;
  }

  std::vector<Value> values_;
  std::vector<std::uint64_t> changes_;  // A bit for each sensor whose value differs from the one before.
};

}  // namespace grove
