#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "clients/gateway/sample.h"
#include "clients/gateway/sensor_table.h"

namespace grove::gateway {

// The samples of one request or one burst of messages, matched to sensors and turned into steps.
// Building one needs no lock, so inputs do it side by side.
class Batch final : public SampleSink {
 public:
  // Past this, strays are counted and not described.
  static constexpr std::size_t max_strays = 10'000;
  static constexpr std::size_t max_stray_name_bytes = 256;

  struct Offer {
    Slot sensor = 0;
    ParsedValue value;
    Micros unix_time = 0;
  };

  // Input that belongs to no sensor.
  struct Stray {
    std::string name;
    std::string_view malformed_because;  // A literal. Empty for an unknown sensor.
  };

  // Keeps the reference. Samples without a time of their own get `arrival`.
  Batch(const SensorTable& table, Micros arrival) : table_(table), arrival_(arrival) {}

  void add(const Sample& sample) override;
  void add_malformed(std::string_view where, std::string_view cause) override;

  std::vector<Offer> offers;
  std::vector<Stray> strays;
  std::uint64_t unknown_count = 0;
  std::uint64_t malformed_count = 0;

 private:
  void add_stray(std::string_view name, std::string_view malformed_because);

  const SensorTable& table_;
  Micros arrival_;
};

}  // namespace grove::gateway
