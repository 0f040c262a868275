#include "clients/gateway/metrics.h"

#include <fmt/format.h>

#include "io/http/prometheus_text.h"

namespace grove::gateway {
namespace {

template <class Visit>
void for_each_verdict(Visit visit) {
  for (std::size_t kind = 0; kind < verdict_kinds; ++kind) {
    visit(to_string(static_cast<Verdict>(kind)),
          [kind](const VerdictCounts& counts) { return counts.by_verdict[kind]; });
  }
  visit(malformed_verdict, [](const VerdictCounts& counts) { return counts.malformed; });
}

// In readings of the size that the spool now holds.
std::size_t capacity_of(const Admission& admission) {
  const double bytes_each = static_cast<double>(admission.spool.size_bytes() + 1) /
                            static_cast<double>(admission.spool.reading_count() + 1);
  return std::min(
      admission.settings.max_spooled_readings,
      static_cast<std::size_t>(static_cast<double>(admission.settings.max_spooled_bytes) / bytes_each));
}

}  // namespace

std::string format_metrics(const std::string& name, const Admission& admission, const InputHealth& inputs,
                           Instant now) {
  PrometheusText text;
  const auto add = [&](const std::string& metric, std::uint64_t value, std::string_view help) {
    text.metric("grove_gateway_" + metric, help);
    text.sample(static_cast<double>(value), {{"segment", name}});
  };
  const auto add_by_segment = [&](const std::string& metric, std::string_view help, const auto& value_of) {
    text.metric("grove_gateway_" + metric, help);
    for (const auto& [segment, lease] : admission.spool.leases()) {
      text.sample(static_cast<double>(value_of(lease, admission.ownership.titles().at(segment))),
                  {{"segment", admission.campus().segments[segment].name}});
    }
  };

  text.metric("grove_gateway_verdicts_total", "Readings that have their verdict.");
  for_each_verdict([&](std::string_view verdict, const auto& count_in) {
    text.sample(static_cast<double>(count_in(admission.report.counts())),
                {{"segment", name}, {"verdict", std::string(verdict)}});
  });
  add_by_segment("spooled_readings", "Readings on disk that wait for a verdict.",
                 [](const SpooledLease& lease, const Ownership::Title&) { return lease.load(); });
  add_by_segment(
      "sealed_below", "Earlier rounds take no more readings.",
      [](const SpooledLease& lease, const Ownership::Title&) { return lease.progress().sealed_below; });
  add_by_segment("attached", "1 while the lease is granted and the collector answers.",
                 [&](const SpooledLease& lease, const Ownership::Title& title) {
                   return lease.terms().binds() && title.answer == Ownership::Answer::granted &&
                          !title.is_silent(now.steady);
                 });
  add_by_segment("standby", "1 while another gateway holds the sensors.",
                 [](const SpooledLease&, const Ownership::Title& title) {
                   return title.answer == Ownership::Answer::rival;
                 });
  text.metric("grove_gateway_phase",
              "1 for the phase that the gateway is in. It takes readings only while serving.");
  text.sample(1, {{"segment", name}, {"phase", std::string(to_string(admission.ownership.phase()))}});
  add("max_spooled_readings", capacity_of(admission), "At this many, senders are turned away.");
  add("undelivered_total", admission.spool.undelivered_count(),
      "Acknowledged readings that went to undelivered.csv.");
  add("broker_connected", inputs.broker_connected, "1 while subscribed at every MQTT broker.");
  add("dead_modbus_devices", inputs.dead_modbus_devices, "Modbus devices that do not answer.");
  add("dead_bacnet_devices", inputs.dead_bacnet_devices, "BACnet devices that do not answer.");
  add("redelivered_total", inputs.redelivered, "Messages that the broker sent again and that were left out.");
  add("unpublished_verdicts_total", inputs.unpublished_verdicts,
      "Verdicts that the broker was too slow for.");
  return text.text();
}

std::string format_summary(const Admission& admission, const VerdictCounts& before) {
  std::string text;
  for_each_verdict([&](std::string_view verdict, const auto& count_in) {
    if (const std::uint64_t count = count_in(admission.report.counts()) - count_in(before); count > 0)
      text += fmt::format("{} {}, ", count, verdict);
  });
  const std::size_t waiting = admission.spool.reading_count();
  return text.empty() && waiting == 0 ? text : fmt::format("{}{} in the spool", text, waiting);
}

}  // namespace grove::gateway
