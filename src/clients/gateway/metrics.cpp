#include "clients/gateway/metrics.h"

#include "io/http/prometheus_text.h"

namespace grove::gateway {

std::string format_metrics(const std::string& segment, const GatewayHealth& health) {
  PrometheusText text;
  const auto add = [&](const std::string& name, std::uint64_t value, std::string_view help) {
    text.metric("grove_gateway_" + name, help);
    text.sample(static_cast<double>(value), {{"segment", segment}});
  };
  const auto add_verdict = [&](std::string_view verdict, std::uint64_t count) {
    text.sample(static_cast<double>(count), {{"segment", segment}, {"verdict", std::string(verdict)}});
  };

  text.metric("grove_gateway_verdicts_total", "Readings that have their verdict.");
  for (std::size_t kind = 0; kind < verdict_kinds; ++kind) {
    add_verdict(to_string(static_cast<Verdict>(kind)), health.intake.verdicts.by_verdict[kind]);
  }
  add_verdict(malformed_verdict, health.intake.verdicts.malformed);
  add("spooled_readings", health.intake.spooled_readings, "Readings on disk that wait for a verdict.");
  add("max_spooled_readings", health.intake.max_spooled_readings, "At this many, senders are turned away.");
  add("sealed_below", health.intake.sealed_below, "Earlier rounds take no more readings.");
  add("attached", health.attached, "1 once the collector has granted the sensors.");
  add("broker_connected", health.broker_connected, "1 while subscribed at an MQTT broker.");
  add("redelivered_total", health.redelivered, "Messages that the broker sent again and that were left out.");
  add("unpublished_verdicts_total", health.unpublished_verdicts,
      "Verdicts that the broker was too slow for.");
  return text.text();
}

}  // namespace grove::gateway
