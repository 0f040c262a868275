#include "admin/provision/gateway_uptake.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>
#include <unordered_set>

#include "gateway/admission/scales.h"
#include "io/net/event_loop.h"
#include "model/campus/patterns.h"
#include "nodes/api/phrases.h"

namespace grove::admin {
namespace {

using nlohmann::json;

// A gateway hears of an edit within 3 s, and may try the API for 2 s before it asks its relays.
constexpr Micros patience = 20 * second;
constexpr std::chrono::milliseconds shortest_pause{25};
constexpr std::chrono::milliseconds longest_pause{200};

// Asks until no running gateway is behind, and returns the last answer.
template <class IsBehind>
json await_running(ApiClient& api, const SegmentIds& segments, const IsBehind& is_behind) {
  const Micros deadline = EventLoop::now() + patience;
  const auto is_awaited = [&](const json& gateway) { return gateway.at("running") && is_behind(gateway); };
  for (auto pause = shortest_pause;; pause = std::min(2 * pause, longest_pause)) {
    json gateways = api.edit_progress(segments);
    if (std::none_of(gateways.begin(), gateways.end(), is_awaited) || EventLoop::now() >= deadline)
      return gateways;
    std::this_thread::sleep_for(pause);
  }
}

bool reads_alike(SensorId id, const Campus& current, const Campus& next) {
  const Sensor& before = current.sensors[id];
  const Sensor& after = next.sensors[id];
  if (before.retired() || after.retired()) return before.retired() == after.retired();
  const auto calibration_of = [](const Sensor& sensor) {
    return sensor.calibration ? *sensor.calibration : Calibration();
  };
  return before.name == after.name && before.hold == after.hold &&
         calibration_of(before) == calibration_of(after) &&
         current.metric_of(id).error_codes == next.metric_of(id).error_codes;
}

// A gateway can tell nothing through a segment that has been removed.
SegmentIds segments_changed_by(const Campus& current, const Campus& next) {
  SegmentIds segments;
  for (SensorId id = 0; id < next.sensors.size(); ++id) {
    const SegmentId segment = next.sensors[id].segment;
    if ((id >= current.sensors.size() || !reads_alike(id, current, next)) &&
        !next.segments[segment].relays.empty())
      segments.insert(segment);
  }
  return segments;
}

// The ids in service that the edit replaces. Those of the sensors that it removes are left out.
std::set<SensorId> ids_replaced_by(const Campus& current, const Campus& next) {
  std::unordered_set<std::string_view> renewed;
  for (SensorId id = current.sensors.size(); id < next.sensors.size(); ++id)
    renewed.insert(next.lasting_name(id));
  std::set<SensorId> ids;
  for (SensorId id = 0; id < current.sensors.size(); ++id) {
    if (!current.sensors[id].retired() && next.sensors[id].retired() &&
        renewed.contains(next.lasting_name(id)))
      ids.insert(ids.end(), id);
  }
  return ids;
}

std::string segment_name_of(const json& gateway, const Campus& campus) {
  return campus.segments[gateway.at("segments").at(0).get<SegmentId>()].name;
}

}  // namespace

std::optional<std::string> readings_given_up_by(ApiClient& api, const Campus& current, const Campus& next) {
  const std::set<SensorId> replaced = ids_replaced_by(current, next);
  if (replaced.empty()) return std::nullopt;
  SegmentIds segments;
  for (const SensorId id : replaced) segments.insert(current.sensors[id].segment);

  // No seat is offered for an id that has been replaced. Its rounds go to the seat of an earlier id, if the
  // sensor has one, and a gateway that has missed the edit between them reads them in that id's unit.
  const auto sensors_at_risk = [&](const json& gateway) {
    std::vector<std::string> names;
    for (const json& unseated : gateway.at("unseated")) {
      const auto id = unseated.at("sensor").get<SensorId>();
      const json& seated_as = unseated.at("seated_as");
      if (replaced.contains(id) &&
          (seated_as.is_null() || !gateway::mean_alike(current, id, seated_as.get<SensorId>())))
        names.push_back(current.sensors[id].name);
    }
    return names;
  };
  const auto is_behind = [&](const json& gateway) { return !sensors_at_risk(gateway).empty(); };
  for (const json& gateway : await_running(api, segments, is_behind)) {
    if (!is_behind(gateway)) continue;
    return fmt::format(
        "the gateway of {} has yet to take up the last edit of {}. To change that again now would give up "
        "the "
        "readings since that edit, or read them in the wrong unit",
        segment_name_of(gateway, current), some_of(sensors_at_risk(gateway)));
  }
  return std::nullopt;
}

std::vector<std::string> await_gateways(ApiClient& api, const Campus& current, const Campus& next) try {
  const SegmentIds segments = segments_changed_by(current, next);
  if (segments.empty()) return {};
  const auto is_behind = [&](const json& gateway) { return gateway.at("campus_version") < next.version; };
  std::vector<std::string> away;
  std::vector<std::string> slow;
  for (const json& gateway : await_running(api, segments, is_behind)) {
    if (is_behind(gateway)) (gateway.at("running") ? slow : away).push_back(segment_name_of(gateway, next));
  }
  std::vector<std::string> sentences;
  if (!away.empty()) {
    sentences.push_back(fmt::format(
        "The gateway of {} is stopped or cut off. It takes up the edit once it is back.", some_of(away)));
  }
  if (!slow.empty()) {
    sentences.push_back(fmt::format(
        "The gateway of {} is running, but has not taken up the edit in {} s. Its log has the cause.",
        some_of(slow), patience / second));
  }
  return sentences;
} catch (const UserError& error) {
  return {fmt::format("The collector could not say whether the gateways have the edit: {}.", error.what())};
}

}  // namespace grove::admin
