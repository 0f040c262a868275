#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/units.h"
#include "clients/send/held_verdicts.h"
#include "grove/verdict.h"

namespace grove::send {

// The output of `grove send`: verdicts on standard output, and notes on standard error.
class Report {
 public:
  Report();

  // A sensor's name as it stands between the round and the verdict.
  static std::string label(std::string_view sensor);

  void print(std::int64_t round, std::string_view label, Verdict verdict);
  // A held value gets one line for all its rounds, each of which must be announced. See HeldVerdicts.
  void expect_held(Round round, SensorId sensor) { held_.expect_value(round, sensor); }
  void expect_repeat(SensorId sensor) { held_.expect_repeat(sensor); }
  bool has_refused_held(SensorId sensor) { return held_.is_refused(sensor); }
  void print_held(Round round, SensorId sensor, std::string_view label, Verdict verdict);
  // Throws UserError if standard output cannot be written.
  void flush();

  static void note(std::string_view text);
  void note_summary() const;

 private:
  void write_out();

  std::string buffer_;
  std::size_t used_ = 0;
  int write_error_ = 0;
  std::int64_t round_ = 0;
  std::string round_text_ = "0";
  std::uint64_t printed_ = 0;
  HeldVerdicts held_;
  std::array<std::uint64_t, verdict_kinds> counts_{};
};

}  // namespace grove::send
