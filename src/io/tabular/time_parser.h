#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace grove {

enum class DateOrder : std::uint8_t { day_first, month_first };

// Reads the times of one file, and learns from them whether 01/02/2024 has the day or the month first.
class TimeParser {
 public:
  // `zone` is for times that name no offset: UTC, or a name like Europe/Brussels. Throws UserError.
  TimeParser(const std::string& zone, std::optional<DateOrder> order);

  struct Time {
    Micros unix_time = 0;
    bool in_doubt = false;  // Day and month could be either way round, with nothing yet to tell.
  };
  // Nothing unless it is a time from 1970 on, in one of the forms that docs/csv.md lists.
  std::optional<Time> parse(std::string_view text);

 private:
  // Formats to try, the last one that fitted first.
  class Formats {
   public:
    explicit Formats(std::initializer_list<std::string_view> dates);
    std::optional<Micros> parse(const std::string& text, absl::TimeZone zone);

   private:
    std::vector<std::string> formats_;
  };

  absl::TimeZone zone_;
  std::optional<DateOrder> order_;
  Formats unambiguous_;
  Formats day_first_;
  Formats month_first_;
};

// ISO 8601 in UTC.
std::string format_time(Micros unix_time);

}  // namespace grove
