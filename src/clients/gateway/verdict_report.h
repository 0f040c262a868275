#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/round_clock.h"
#include "clients/gateway/batch.h"
#include "grove/verdict.h"

namespace grove::gateway {

enum class Reported : std::uint8_t { all, refused, none };

struct VerdictCounts {
  std::array<std::uint64_t, verdict_kinds> by_verdict{};
  std::uint64_t malformed = 0;

  std::uint64_t& operator[](Verdict verdict) { return by_verdict[static_cast<std::size_t>(verdict)]; }
};

// Counts verdicts, and words them as JSON lines. Not thread-safe.
class VerdictReport {
 public:
  using Output = std::function<void(std::string_view lines)>;

  VerdictReport(const std::vector<GatewaySensor>& sensors, Reported reported, Output output);

  void add(std::optional<Round> round, Slot sensor, Verdict verdict);
  void add_former_sensor(Round round, std::string_view sensor, Verdict verdict);
  // What was refused while the batch was read.
  void add_refusals(const Batch& batch, RoundClock clock);
  void flush();

  const VerdictCounts& counts() const { return counts_; }

 private:
  void write_line(std::optional<Round> round, std::string_view quoted_sensor, std::string_view verdict,
                  std::string_view cause = {});

  std::vector<std::string> quoted_names_;
  Reported reported_;
  Output output_;
  std::string lines_;
  VerdictCounts counts_;
};

}  // namespace grove::gateway
