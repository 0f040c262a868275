#include "gateway/admission/verdict_report.h"

#include <fmt/format.h>

#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_unflushed_bytes = std::size_t{64} << 10;

}  // namespace

void VerdictReport::set_campus(std::shared_ptr<const Campus> campus) {
  campus_ = std::move(campus);
  quoted_names_ = campus_->sensors.alike<std::string>();
}

void VerdictReport::add(std::optional<Round> round, SensorId sensor, Verdict verdict,
                        std::string_view cause) {
  ++counts_[verdict];
  if (verdict == Verdict::saved && !lists_saved()) return;
  if (verdict != Verdict::saved) note_example(to_string(verdict), campus_->sensors[sensor].name, cause);
  std::string& name = quoted_names_[sensor];
  if (name.empty()) name = json_string(campus_->sensors[sensor].name);
  write_line(round, name, to_string(verdict), cause);
}

void VerdictReport::add(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict) {
  if (verdict == Verdict::saved && !lists_saved()) {
    counts_[verdict] += readings.size();
    return;
  }
  readings.for_each_reading(
      [&](const Addition& each) { add(each.rounds.first, lease.sensors()[each.position], verdict); });
}

void VerdictReport::add(const SpooledLease& lease, std::span<const Addition> additions, Verdict verdict) {
  for (const Addition& each : additions) {
    if (each.has_verdict()) add(each.rounds.first, lease.sensors()[each.position], verdict);
  }
}

void VerdictReport::add_refusals(const Batch& batch, RoundClock clock) {
  for (std::size_t kind = 0; kind < verdict_kinds; ++kind)
    counts_.by_verdict[kind] += batch.refused_counts[kind];
  counts_.malformed += batch.malformed_count;
  for (const Batch::Refusal& refusal : batch.refusals)
    note_example(refusal.verdict, refusal.name, refusal.cause);
  if (reported_ == Reported::none) return;
  for (const auto& [name, verdict, cause, time] : batch.refusals) {
    const bool has_round = time && *time >= clock.origin_unix;
    write_line(has_round ? std::optional(clock.round_at(*time)) : std::nullopt, json_string(name), verdict,
               cause);
  }
}

void VerdictReport::note_example(std::string_view verdict, std::string_view name, std::string_view cause) {
  const auto [example, is_first] = examples_.try_emplace(verdict);
  if (is_first) example->second = fmt::format("{}{}{}", shown(name), cause.empty() ? "" : ": ", cause);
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
