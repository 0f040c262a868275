#include "gateway/process/metrics.h"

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

struct SegmentFigures {
  std::size_t readings = 0;
  Round sealed_below = 0;
  bool is_attached = false;
  bool stands_by = false;
};

SegmentFigures figures_of(Host& host, SegmentId segment, Micros now) {
  Admission& admission = host.admission();
  if (!host.leads() || !admission.spool.accounts().contains(segment))
    return {.stands_by = host.role().is_following};
  SegmentFigures figures;
  bool has_seats = false;
  for (const SpooledLease& lease : admission.spool.leases_in(segment)) {
    figures.readings += lease.reading_count();
    figures.sealed_below = lease.progress().sealed_below;
    has_seats |= lease.span().end == no_round;
  }
  const SeatKeeper::Heard& heard = admission.seats.heard(segment);
  figures.is_attached = has_seats && heard.serial != 0 && now - heard.in_touch_at < Admission::stall_time;
  figures.stands_by = !has_seats && !heard.held.empty();
  return figures;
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

std::string format_metrics(const std::string& name, Host& host, const InputHealth& inputs, TimeSpent syncs,
                           Instant now) {
  Admission& admission = host.admission();
  PrometheusText text;
  const auto add = [&](const std::string& metric, std::uint64_t value, std::string_view help) {
    text.metric("grove_gateway_" + metric, help);
    text.sample(static_cast<double>(value), {{"segment", name}});
  };
  const auto add_by_segment = [&](const std::string& metric, std::string_view help, const auto& value_of) {
    text.metric("grove_gateway_" + metric, help);
    for (const SegmentId segment : host.segments()) {
      const Segment& entry = host.campus()->segments[segment];
      const SegmentFigures figures = figures_of(host, segment, now.steady);
      // An emptied segment has no lease, which must raise no alert.
      if (!entry.sensors.empty() || figures.readings > 0)
        text.sample(static_cast<double>(std::invoke(value_of, figures)), {{"segment", entry.name}});
    }
  };

  text.metric("grove_gateway_verdicts_total", "Readings that have their verdict.");
  for_each_verdict([&](std::string_view verdict, const auto& count_in) {
    text.sample(static_cast<double>(count_in(admission.report.counts())),
                {{"segment", name}, {"verdict", std::string(verdict)}});
  });
  add_by_segment("spooled_readings", "Readings on disk that wait for a verdict.", &SegmentFigures::readings);
  add_by_segment("sealed_below", "Earlier rounds take no more readings.", &SegmentFigures::sealed_below);
  add_by_segment("attached", "1 while the lease is granted and the collector answers.",
                 &SegmentFigures::is_attached);
  add_by_segment("standby", "1 while another gateway holds the sensors.", &SegmentFigures::stands_by);
  text.metric("grove_gateway_phase",
              "1 for the phase that the gateway is in. It takes readings only while serving.");
  text.sample(1, {{"segment", name}, {"phase", std::string(to_string(host.phase(now)))}});
  add("max_spooled_readings", capacity_of(admission), "At this many, senders are turned away.");
  add("undelivered_total", host.undelivered_count, "Acknowledged readings that went to undelivered.csv.");
  add("copies", host.role().copies(), "The machines that have each acknowledged reading.");
  add("syncs_total", syncs.count, "Syncs of this host's journal.");
  text.metric("grove_gateway_sync_seconds_total", "The time that they took.");
  text.sample(static_cast<double>(syncs.total) / second, {{"segment", name}});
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
