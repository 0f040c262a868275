#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "base/units.h"
#include "grove/verdict.h"

namespace grove::send {

// The output of `grove send`: verdicts on standard output, and notes on standard error.
class Report {
 public:
  Report();

  // A sensor's name as it stands between the round and the verdict.
  static std::string label(std::string_view sensor);

  void print(std::int64_t round, std::string_view label, Verdict verdict);
  // Of a held value's verdicts only that of its first round is printed, which must be announced.
  void expect_held(Round round, SensorId sensor) { first_rounds_.emplace(round, sensor); }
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
  std::set<std::pair<Round, SensorId>> first_rounds_;
  std::uint64_t repeats_ = 0;
  std::uint64_t saved_repeats_ = 0;
  std::array<std::uint64_t, verdict_kinds> counts_{};
};

}  // namespace grove::send
