#include "clients/gateway/batch.h"

namespace grove::gateway {

void Batch::add(const Sample& sample) {
  if (const std::optional<Slot> sensor = table_.find(sample.device, sample.field)) {
    offers.push_back({*sensor, table_.parse(*sensor, sample.value), sample.unix_time.value_or(arrival_)});
    return;
  }
  ++unknown_count;
  add_stray(SensorTable::full_name(sample.device, sample.field), {});
}

void Batch::add_malformed(std::string_view where, std::string_view cause) {
  ++malformed_count;
  add_stray(where, cause);
}

void Batch::add_stray(std::string_view name, std::string_view malformed_because) {
  if (strays.size() == max_strays) return;
  strays.push_back({std::string(name.substr(0, max_stray_name_bytes)), malformed_because});
}

}  // namespace grove::gateway
