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

void VerdictReport::add_strays(const Batch& batch) {
  counts_[Verdict::unknown_sensor] += batch.unknown_count;
  counts_.malformed += batch.malformed_count;
  for (const Batch::Stray& stray : batch.strays) {
    write_line(std::nullopt, json_string(stray.name),
               stray.malformed_because.empty() ? to_string(Verdict::unknown_sensor) : malformed_verdict);
  }
}

void VerdictReport::write_line(std::optional<Round> round, std::string_view quoted_sensor,
                               std::string_view verdict) {
  if (reported_ == Reported::none) return;
  lines_.append(R"({"round":)").append(round ? fmt::format_int(*round).c_str() : "null");
  lines_.append(R"(,"sensor":)").append(quoted_sensor);
  lines_.append(R"(,"verdict":")").append(verdict).append("\"}\n");
  if (lines_.size() >= max_unflushed_bytes) flush();
}

void VerdictReport::flush() {
  if (lines_.empty()) return;
  output_(lines_);
  lines_.clear();
}

}  // namespace grove::gateway
