#include "clients/gateway/gateway.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "clients/gateway/aliases.h"
#include "clients/gateway/metrics.h"
#include "clients/gateway/uplink.h"
#include "io/deploy/deployment.h"
#include "model/campus/lookup.h"

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds tick{50};

std::vector<SensorId> choose_sensors(const Campus& campus, const GatewaySettings& settings) {
  const std::optional<SegmentId> segment = find_segment(campus, settings.segment);
  if (!segment) throw UserError(fmt::format("the campus has no segment '{}'", settings.segment));
  std::vector<SensorId> sensors = campus.segments[*segment].sensors;
  std::erase_if(sensors, [&](SensorId sensor) {
    return !settings.sensor_patterns.empty() &&
           std::ranges::none_of(settings.sensor_patterns, [&](const std::string& pattern) {
             return ::fnmatch(pattern.c_str(), campus.sensors[sensor].name.c_str(), 0) == 0;
           });
  });
  if (sensors.empty()) {
    throw UserError(fmt::format("the segment '{}' has no sensor for this gateway", settings.segment));
  }
  return sensors;
}

// The collector stops waiting for a source that is a whole grace behind the others.
Micros choose_lateness(const Campus& campus, const GatewaySettings& settings) {
  const Micros lateness = settings.lateness.value_or(std::min(settings.intake.lateness, campus.grace / 2));
  if (lateness > campus.grace / 2) {
    throw UserError(fmt::format("--lateness may be half of the campus's grace_s at most, which is {} s",
                                static_cast<double>(campus.grace) / (2 * second)));
  }
  return lateness;
}

}  // namespace

std::optional<Verdict> run_gateway(GatewaySettings settings, const std::atomic<bool>& stop) {
  const Campus campus = Deployment(settings.deployment).campus();
  const SensorTable table(
      campus, choose_sensors(campus, settings),
      settings.aliases_file.empty() ? Aliases{} : read_aliases(settings.aliases_file, campus),
      settings.mappings);
  settings.intake.lateness = choose_lateness(campus, settings);
  settings.intake.has_http_input = settings.http && settings.http->takes_writes;

  VerdictOutbox outbox;
  const bool publishes_verdicts = settings.mqtt && !settings.mqtt->verdict_topic.empty();
  const auto output = [&](std::string_view lines) {
    std::fwrite(lines.data(), 1, lines.size(), stdout);
    std::fflush(stdout);
    if (publishes_verdicts) outbox.put(lines);
  };
  Intake intake(settings.intake, table.sensors(), output, unix_now());
  Client client(settings.deployment);
  Uplink uplink(client, intake);

  std::exception_ptr failure;
  const InputContext context{table, intake, [&](const std::exception_ptr& error) {
                               client.post([&failure, error] { failure = failure ? failure : error; });
                             }};
  std::atomic<bool> attached = false;
  std::optional<MqttInput> mqtt;
  if (settings.mqtt) mqtt.emplace(*settings.mqtt, context, outbox);
  std::optional<HttpInput> http;
  if (settings.http) {
    http.emplace(*settings.http, context, [&] {
      return format_metrics(settings.segment, {.intake = intake.status(),
                                               .attached = attached,
                                               .broker_connected = mqtt && mqtt->connected(),
                                               .redelivered = mqtt ? mqtt->redelivered() : 0,
                                               .unpublished_verdicts = outbox.dropped()});
    });
    spdlog::info("listening on {}", http->url());
  }

  while (!stop && !uplink.stop_reason()) {
    client.poll(tick);
    if (failure) std::rethrow_exception(failure);
    if (mqtt && !mqtt->connected()) intake.await_backlog(unix_now(), Sealer::backlog_pause);
    uplink.advance(unix_now());
    attached = uplink.attached();
  }
  http.reset();
  mqtt.reset();
  intake.close(uplink.stop_reason().has_value());
  return uplink.stop_reason();
}

}  // namespace grove::gateway
