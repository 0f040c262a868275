#include "gateway/admission/recent_refusals.h"

#include <fmt/format.h>

namespace grove::gateway {

std::vector<Trouble> RecentRefusals::troubles(VerdictReport& report, Micros now) {
  for (auto& [verdict, example] : report.take_examples()) examples_[verdict] = std::move(example);
  const VerdictCounts& counts = report.counts();
  earlier_.emplace_back(now, counts);
  for (; now - earlier_.front().first > window; earlier_.pop_front())
    before_window_ = earlier_.front().second;

  std::vector<Trouble> troubles;
  const auto add = [&](std::string_view verdict, std::uint64_t count, bool is_problem) {
    if (count == 0) return;
    const std::string& example = examples_[verdict];
    troubles.push_back({std::string(verdict), count,
                        fmt::format("gave {} {} in the last {} min{}{}", count, verdict, window / second / 60,
                                    example.empty() ? "" : ", as for ", example),
                        is_problem});
  };
  for (std::size_t kind = 0; kind < verdict_kinds; ++kind) {
    const auto verdict = static_cast<Verdict>(kind);
    // Devices send more fields than a campus wants, and senders retry.
    const bool is_usual = verdict == Verdict::unknown_sensor || verdict == Verdict::duplicate;
    if (to_string(verdict).starts_with("refused:"))
      add(to_string(verdict), counts.by_verdict[kind] - before_window_.by_verdict[kind], !is_usual);
  }
  add(malformed_verdict, counts.malformed - before_window_.malformed, true);
  return troubles;
}

}  // namespace grove::gateway
