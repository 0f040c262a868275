#pragma once

#include <absl/time/civil_time.h>

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace grove {

// Learns from a source's dates whether 24/02/05 has its year first or last. Days vary more than years do,
// and readings are not from the future.
class ShortDates {
 public:
  enum class Year : std::uint8_t { last, probably_last, first, unknown };

  ShortDates(std::optional<Year> stated, absl::CivilDay today) : stated_(stated), last_real_day_(today + 2) {}

  // If the text starts with such a date: learns from it, and gives the text with a year of four digits.
  std::optional<std::string> with_full_year(std::string_view text);

  // By all the dates so far.
  Year year() const { return stated_.value_or(found_.value_or(Year::last)); }
  // Whether earlier dates were read by another finding.
  bool has_second_thoughts() const { return has_second_thoughts_; }

 private:
  void learn(int first, int middle, int last);
  Year weigh() const;

  std::optional<Year> stated_;
  std::optional<Year> found_;
  bool has_second_thoughts_ = false;
  absl::CivilDay last_real_day_;

  bool cannot_be_first_ = false;
  bool cannot_be_last_ = false;
  bool is_future_if_last_ = false;
  // Of the dates that can be read both ways.
  std::bitset<100> first_numbers_;
  std::bitset<100> last_numbers_;
  std::optional<absl::CivilDay> latest_if_first_;
  std::optional<absl::CivilDay> latest_if_last_;
};

}  // namespace grove
