#include "gateway/host/task.h"

namespace grove::gateway {
namespace {

std::optional<Task> task_in(ByteView coded) try {
  if (coded.empty()) return std::nullopt;
  ByteReader in(coded);
  return decoded<Task>(in);
} catch (const MalformedInput&) {
  return std::nullopt;
}

std::size_t shared_sensors(const Task& own, const Task& other, const Campus& campus) {
  if (own.choice.fields() == other.choice.fields()) return own.sensor_count;
  const std::vector<SensorId> theirs = other.choice.in(campus);
  return std::ranges::count_if(own.choice.in(campus),
                               [&](SensorId sensor) { return std::ranges::binary_search(theirs, sensor); });
}

}  // namespace

TaskFit::TaskFit(const Task& own, const OtherTasks& others, const Campus& campus) {
  ByteWriter out(coded);
  encode(out, own);
  for (const Bytes& each : others.of_staying) {
    const std::optional<Task> other = task_in(each);
    lacks_sensors |= other && other->campus_version == own.campus_version &&
                     other->sensor_count > own.sensor_count &&
                     shared_sensors(own, *other, campus) == own.sensor_count;
  }
  if (const std::optional<Task> primary = task_in(others.of_primary)) {
    const std::size_t shared = shared_sensors(own, *primary, campus);
    has_unserved_sensors = shared < own.sensor_count;
    is_of_other_gateway = has_unserved_sensors && shared == 0 && primary->gateway != own.gateway &&
                          primary->campus_version == own.campus_version;
    clashes_with_primary = has_unserved_sensors && !is_of_other_gateway && shared < primary->sensor_count &&
                           primary->campus_version == own.campus_version;
  }
}

}  // namespace grove::gateway
