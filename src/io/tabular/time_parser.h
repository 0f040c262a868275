#pragma once

#include <absl/time/time.h>

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "io/tabular/same_day.h"
#include "io/tabular/short_dates.h"

namespace grove {

enum class DateOrder : std::uint8_t { day_first, month_first, year_first };

// Reads the times of one source, and learns from them the order of day, month and year.
class TimeParser {
 public:
  // `zone` is for times that name none: see find_zone(), or "localtime". Throws UserError.
  TimeParser(const std::string& zone, std::optional<DateOrder> order);

  struct Time {
    enum class Flaw : std::uint8_t {
      none,
      unset_clock,  // Before 1971, or a small number.
      skipped,      // In the hour that the zone's clocks leave out.
    };

    Micros unix_time = 0;
    bool in_doubt = false;  // The date could be in another order, with nothing yet to tell.
    Flaw flaw = Flaw::none;
    Micros repeats_after = 0;  // In the hour that clocks show twice, unix_time is the first time.
    bool zone_is_assumed = false;
    bool is_date_alone = false;
    bool may_be_interval = false;       // As 04:00-05:00 may, until -05:00 has followed another time of day.
    std::optional<Micros> time_of_day;  // As the clock showed it. A Unix time has none.

    // For a live source: of the two times in a repeated hour, the one nearer to `now`.
    Micros nearest_to(Micros now) const {
      return now > unix_time + repeats_after / 2 ? unix_time + repeats_after : unix_time;
    }
  };
  // Nothing unless it has one of the forms that docs/dev/inputs.md lists.
  std::optional<Time> parse(std::string_view text);
  // After parse() gave nothing, or a time with a flaw or in doubt: why, as words to follow the text.
  std::string_view problem() const { return problem_; }

  const ShortDates& short_dates() const { return short_dates_; }

  void set_zone(absl::TimeZone zone) {
    zone_ = zone;
    same_day_.forget();
  }
  // Unlike the constructor's, it also holds for 01.02.2024, which otherwise has the day first.
  void state_order(DateOrder order);

 private:
  // What a clock showed, in microseconds since it showed 1970.
  struct ClockReading {
    Micros time = 0;
    bool date_only = false;
    bool in_doubt = false;
  };

  // Formats to try, the last one that fitted first.
  class Formats {
   public:
    explicit Formats(std::initializer_list<std::string_view> dates);
    std::optional<ClockReading> parse(const std::string& text);

   private:
    // The marks that a text must share with its format.
    struct Shape {
      explicit Shape(std::string_view text);
      bool fits(const Shape& format) const;

      std::array<std::ptrdiff_t, 4> exact{};     // The numbers of colons, slashes, commas and underscores.
      std::array<std::ptrdiff_t, 3> at_least{};  // Of dashes, points and Ts.
      bool has_word = false;                     // A month, a weekday, AM or PM.
    };

    struct Format {
      explicit Format(std::string given);

      std::string text;
      Shape shape;
    };

    std::vector<Format> formats_;
  };

  // Of the time that `same_day_` remembers.
  struct Day {
    Micros start = 0;  // As the clock showed it.
    absl::TimeZone zone;
    Time time;
    std::optional<bool> has_one_offset;  // Found out when a second time of it comes.
  };

  std::optional<Time> parse_in_same_day(std::string_view text);
  bool may_be_interval(std::string_view start, std::string_view end);
  std::optional<Time> parse_number(std::string_view text);
  std::optional<ClockReading> parse_clock(const std::string& text);
  std::optional<ClockReading> parse_with_full_year(const std::string& text);
  std::optional<absl::TimeZone> zone_named(std::string_view name, Micros clock);
  std::optional<Time> in_zone(ClockReading clock, absl::TimeZone zone);
  Time unset_clock();

  absl::TimeZone zone_;
  std::optional<DateOrder> order_;
  bool order_holds_for_dots_ = false;
  ShortDates short_dates_;
  Formats unambiguous_;
  Formats day_first_;
  Formats month_first_;
  SameDay same_day_;
  Day day_;
  std::string_view problem_;
  std::map<std::string, std::string, std::less<>> starts_by_end_;  // Of what may be intervals.
  bool has_offsets_ = false;
  std::string last_zone_name_;
  std::optional<absl::TimeZone> last_zone_;
};

// ISO 8601 in UTC.
std::string format_time(Micros unix_time);

}  // namespace grove
