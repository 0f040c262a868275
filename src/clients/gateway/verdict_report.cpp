#include "clients/gateway/verdict_report.h"

#include <fmt/format.h>

#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_unflushed_bytes = std::size_t{64} << 10;

}  // namespace

VerdictReport::VerdictReport(const std::vector<GatewaySensor>& sensors, Reported reported, Output output)
    : reported_(reported), output_(std::move(output)) {
  for (const GatewaySensor& sensor : sensors) quoted_names_.push_back(json_string(sensor.name));
}

void VerdictReport::add(std::optional<Round> round, Slot sensor, Verdict verdict) {
  ++counts_[verdict];
  if (verdict == Verdict::saved && reported_ != Reported::all) return;
  write_line(round, quoted_names_[sensor], to_string(verdict));
}

void VerdictReport::add_former_sensor(Round round, std::string_view sensor, Verdict verdict) {
  ++counts_[verdict];
  write_line(round, json_string(sensor), to_string(verdict));
}

void VerdictReport::add_refusals(const Batch& batch, RoundClock clock) {
  for (std::size_t kind = 0; kind < verdict_kinds; ++kind)
    counts_.by_verdict[kind] += batch.refused_counts[kind];
  counts_.malformed += batch.malformed_count;
  if (reported_ == Reported::none) return;
  for (const auto& [name, verdict, cause, time] : batch.refusals) {
    const bool has_round = time && *time >= clock.origin_unix;
    write_line(has_round ? std::optional(clock.round_at(*time)) : std::nullopt, json_string(name), verdict,
               cause);
  }
}

void VerdictReport::write_line(std::optional<Round> round, std::string_view quoted_sensor,
                               std::string_view verdict, std::string_view cause) {
  if (reported_ == Reported::none) return;
  lines_.append(R"({"round":)").append(round ? fmt::format_int(*round).c_str() : "null");
  lines_.append(R"(,"sensor":)").append(quoted_sensor);
  lines_.append(R"(,"verdict":")").append(verdict).append("\"");
  if (!cause.empty()) lines_.append(R"(,"cause":)").append(json_string(cause));
  lines_.append("}\n");
  if (lines_.size() >= max_unflushed_bytes) flush();
}

void VerdictReport::flush() {
  if (lines_.empty()) return;
  output_(lines_);
  lines_.clear();
}

}  // namespace grove::gateway
