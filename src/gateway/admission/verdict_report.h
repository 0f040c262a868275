#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/round_clock.h"
#include "gateway/payloads/batch.h"
#include "gateway/spool/spooled_lease.h"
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

  VerdictReport(Reported reported, Output output) : reported_(reported), output_(std::move(output)) {}

  // Gives the sensors their names.
  void set_campus(std::shared_ptr<const Campus> campus);
  void add(std::optional<Round> round, SensorId sensor, Verdict verdict, std::string_view cause = {});
  void add(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict);
  void add(const SpooledLease& lease, std::span<const Addition> additions, Verdict verdict);
  // What was refused while the batch was read.
  void add_refusals(const Batch& batch, RoundClock clock);
  void flush();

  const VerdictCounts& counts() const { return counts_; }
  // For each kind of refusal, the first since the last call, with its sensor and its cause.
  using Examples = std::map<std::string_view, std::string>;
  Examples take_examples() { return std::exchange(examples_, {}); }

 private:
  bool lists_saved() const { return reported_ == Reported::all; }
  void note_example(std::string_view verdict, std::string_view name, std::string_view cause);
  void write_line(std::optional<Round> round, std::string_view quoted_sensor, std::string_view verdict,
                  std::string_view cause = {});

  std::shared_ptr<const Campus> campus_;
  IdTable<std::string> quoted_names_;  // By sensor. Empty until first used.
  Reported reported_;
  Output output_;
  std::string lines_;
  VerdictCounts counts_;
  Examples examples_;
};

}  // namespace grove::gateway
