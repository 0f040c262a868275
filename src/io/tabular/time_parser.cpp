#include "io/tabular/time_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/time_zone.h"
#include "model/campus/decimal.h"
#include "model/campus/names.h"
#include "model/readings/vocabulary.h"

namespace grove {
namespace {

constexpr std::size_t max_time_bytes = 80;
constexpr std::size_t npos = std::string_view::npos;
constexpr Micros day = 86'400 * second;
constexpr Micros year = 365 * day;

// From 2001 to 2286, seconds, milliseconds, microseconds and nanoseconds have 10, 13, 16 and 19 digits.
constexpr Micros earliest_fine_time = 1'000'000'000 * second;
constexpr Micros earliest_time_in_seconds = earliest_fine_time / 10;

struct UnixNumber {
  Micros time;
  std::int64_t lost_digits;
};

std::optional<UnixNumber> from_unix_number(NumberText number) {
  for (int finer = 0; finer <= 9; finer += 3, number.exponent -= 3) {
    const auto micros = number.floor_at(6);
    if (micros && micros->units >= (finer == 0 ? earliest_time_in_seconds : earliest_fine_time) &&
        micros->units < 10 * Int128{earliest_fine_time})
      return UnixNumber{static_cast<Micros>(micros->units), number.exponent - std::ssize(number.fraction)};
  }
  return std::nullopt;
}

// 20240131, 202401311730 or 20240131T173000, with the usual marks put in. Other text stays as it is.
std::string with_date_marks(std::string_view text) {
  std::string digits(text);
  if (digits.size() > 8 && std::string_view("T _-").find(digits[8]) != npos) digits.erase(8, 1);
  if (digits.size() < 8 || !std::ranges::all_of(digits.substr(0, 8), absl::ascii_isdigit))
    return std::string(text);
  const std::string date =
      fmt::format("{}-{}-{}", digits.substr(0, 4), digits.substr(4, 2), digits.substr(6, 2));
  std::string time = digits.substr(8);
  if (time.find(':') == npos && time.size() % 2 == 0 && !time.empty()) {
    if (time.size() < 6) time.resize(6, '0');
    time = fmt::format("{}:{}:{}", time.substr(0, 2), time.substr(2, 2), time.substr(4));
  }
  return time.empty() ? date : fmt::format("{} {}", date, time);
}

// Mends a decimal comma, and makes 24:00 the start of its day. Returns whether it was that day's end.
bool tidy_time_of_day(std::string& text) {
  const std::size_t colon = text.find(':');
  if (colon == npos || colon < 2) return false;
  if (const std::size_t comma = text.find(',', colon); comma != npos) text[comma] = '.';
  const bool ends_day = text.compare(colon - 2, 2, "24") == 0 && text.find_first_not_of("0:.", colon) == npos;
  if (ends_day) text.replace(colon - 2, 2, "00");
  return ends_day;
}

struct ClockAndZone {
  std::string_view clock;
  std::string_view zone;
};

// A zone is what follows the time of day and its AM or PM.
ClockAndZone split_off_zone(std::string_view text) {
  const std::size_t time_of_day = text.size() > 8 && text[8] == 'T' ? 9 : text.find(':');
  if (time_of_day == npos) return {text, {}};
  std::size_t end = std::min(text.find_first_not_of("0123456789:.,", time_of_day), text.size());
  const std::size_t word = text.substr(end).starts_with(' ') ? end + 1 : end;
  if (word + 2 <= text.size() && std::string_view("AaPp").find(text[word]) != npos &&
      absl::ascii_toupper(text[word + 1]) == 'M' &&
      (word + 2 == text.size() || !absl::ascii_isalpha(text[word + 2])))
    end = word + 2;
  const std::string_view zone = trimmed(text.substr(end));
  if (is_among({"AM", "PM"}, zone.substr(zone.rfind(' ') + 1))) return {text, {}};
  // After an offset, its name adds nothing: +01:00[Europe/Paris], +0100 CET.
  return {text.substr(0, end),
          zone.find_first_of("+-") == 0 ? zone.substr(0, zone.find_first_of(" [(")) : zone};
}

// The 08:00 of "1.7.2024 08:00-09:00", whose end reads like an offset. Empty for any other form.
std::string_view start_of_interval(ClockAndZone parts) {
  if (!parts.zone.starts_with('-') || parts.zone.data() != parts.clock.end()) return {};
  const std::string_view start = parts.clock.substr(parts.clock.rfind(' ') + 1);
  return start.size() <= 5 && parts.zone.find(':') != npos ? start : "";
}

// Of H:MM or HH:MM.
int minutes_of(std::string_view time) {
  int number = 0;
  for (const char digit : time.substr(0, 5))
    number = absl::ascii_isdigit(digit) ? 10 * number + digit - '0' : number;
  return number / 100 * 60 + number % 100;
}

absl::CivilSecond civil(Micros clock) {
  return absl::ToCivilSecond(absl::FromUnixMicros(clock), absl::UTCTimeZone());
}

std::optional<ShortDates::Year> stated_year(std::optional<DateOrder> order) {
  if (!order) return std::nullopt;
  return order == DateOrder::year_first ? ShortDates::Year::first : ShortDates::Year::last;
}

}  // namespace

TimeParser::Formats::Shape::Shape(std::string_view text) {
  for (const char letter : text) {
    if (absl::ascii_isdigit(letter)) continue;
    has_word = has_word || (absl::ascii_isalpha(letter) && letter != 'T');
    if (const std::size_t mark = std::string_view(":/,_").find(letter); mark != npos) ++exact.at(mark);
    if (const std::size_t mark = std::string_view("-.T").find(letter); mark != npos) ++at_least.at(mark);
  }
}

TimeParser::Formats::Format::Format(std::string given) : text(std::move(given)), shape(text) {
  shape.has_word = text.find_first_of("abp") != npos;
}

bool TimeParser::Formats::Shape::fits(const Shape& format) const {
  return has_word == format.has_word && exact == format.exact &&
         std::ranges::equal(at_least, format.at_least, std::greater_equal());
}

TimeParser::Formats::Formats(std::initializer_list<std::string_view> dates) {
  for (const std::string_view date : dates) {
    formats_.emplace_back(std::string(date));
    for (const char* between : {" ", "T", ", ", "_"}) {
      for (const char* time : {"%H:%M:%E*S", "%H:%M", "%I:%M:%E*S %p", "%I:%M %p"})
        formats_.emplace_back(fmt::format("{}{}{}", date, between, time));
    }
  }
}

std::optional<TimeParser::ClockReading> TimeParser::Formats::parse(const std::string& text) {
  // %Y takes any number, so these keep it from taking a year of two digits.
  constexpr absl::Time year_1601 = absl::FromUnixSeconds(-11'644'473'600);
  constexpr absl::Time year_10000 = absl::FromUnixSeconds(253'402'300'800);
  const Shape shape(text);
  for (auto format = formats_.begin(); format != formats_.end(); ++format) {
    // To try each of them would make a bad time cost a hundred good ones.
    if (!shape.fits(format->shape)) continue;
    absl::Time time;
    if (absl::ParseTime(format->text, text, &time, nullptr) && time >= year_1601 && time < year_10000) {
      std::rotate(formats_.begin(), format, format + 1);
      return ClockReading{absl::ToUnixMicros(time), formats_.front().text.find(':') == npos};
    }
  }
  return std::nullopt;
}

TimeParser::TimeParser(const std::string& zone, std::optional<DateOrder> order)
    : order_(order == DateOrder::year_first ? std::nullopt : order),
      short_dates_(stated_year(order), absl::ToCivilDay(absl::Now(), absl::UTCTimeZone())),
      unambiguous_{"%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d",  "%d.%m.%Y", "%d %b %Y",
                   "%d-%b-%Y", "%d-%b-%y", "%b %d, %Y", "%b %d %Y", "%a, %d %b %Y"},
      day_first_{"%d/%m/%Y", "%d-%m-%Y", "%d.%m.%Y"},
      month_first_{"%m/%d/%Y", "%m-%d-%Y", "%m.%d.%Y"} {
  const auto found = find_zone(zone);
  if (!found) {
    throw UserError(fmt::format(
        "unknown time zone {}: give UTC, an offset like +01:00 or a name like Europe/Brussels", shown(zone)));
  }
  zone_ = *found;
}

void TimeParser::state_order(DateOrder order) {
  same_day_.forget();
  order_holds_for_dots_ = order != DateOrder::year_first;
  order_ = order_holds_for_dots_ ? std::optional(order) : std::nullopt;
  short_dates_ = {stated_year(order), absl::ToCivilDay(absl::Now(), absl::UTCTimeZone())};
}

std::optional<TimeParser::Time> TimeParser::parse_in_same_day(std::string_view text) {
  const std::optional<Micros> time_of_day = same_day_.time_of_day_in(text);
  if (!time_of_day) return std::nullopt;
  const Micros start = day_.time.unix_time - *day_.time.time_of_day;
  if (!day_.has_one_offset) {
    day_.has_one_offset = std::ranges::all_of(std::array{Micros{0}, day - second}, [&](Micros since) {
      const absl::TimeZone::TimeInfo found = day_.zone.At(civil(day_.start + since));
      return found.kind == absl::TimeZone::TimeInfo::UNIQUE && absl::ToUnixMicros(found.pre) == start + since;
    });
  }
  if (!*day_.has_one_offset) return std::nullopt;
  Time time = day_.time;
  time.unix_time = start + *time_of_day;
  time.time_of_day = time_of_day;
  return time;
}

std::optional<TimeParser::Time> TimeParser::parse(std::string_view text) {
  if (std::optional<Time> time = parse_in_same_day(text)) return time;
  same_day_.forget();
  problem_ = "is not a time such as 2024-01-31 17:30:00, or seconds since 1970";
  if (text.size() > max_time_bytes) return std::nullopt;
  if (NumberText::scan(text)) return parse_number(text);
  if (text.starts_with("0000-00-00") || text.starts_with("0001-01-01") || text.starts_with("2000-00-00") ||
      text.starts_with("1/0/1900"))
    return unset_clock();
  std::string plain;
  if (!is_ascii(text) || text.ends_with("m.")) {
    text = plain = absl::StrReplaceAll(std::string(text),
                                       {{"\u00a0", " "}, {"\u202f", " "}, {"a.m.", "AM"}, {"p.m.", "PM"}});
  }
  const auto [clock_text, zone_name] = split_off_zone(text);
  std::string marked = with_date_marks(clock_text);
  const bool ends_day = tidy_time_of_day(marked);
  auto clock = parse_clock(marked);
  if (clock && ends_day) clock->time += day;
  if (!clock) return std::nullopt;
  const std::string_view start = start_of_interval({clock_text, zone_name});
  if (!start.empty() && (zone_name.size() < 6 || minutes_of(zone_name.substr(1)) > 12 * 60)) {
    problem_ = "is an interval; keep only its start or its end";
    return std::nullopt;
  }
  const auto zone = zone_name.empty() ? zone_ : zone_named(zone_name, clock->time);
  auto time = zone ? in_zone(*clock, *zone) : std::nullopt;
  if (time) time->zone_is_assumed = zone_name.empty();
  if (time && !start.empty()) time->may_be_interval = may_be_interval(start, zone_name.substr(1));
  // Only then would the day's other times teach it nothing, and have no problem to tell.
  if (time && time->flaw == Time::Flaw::none && !time->in_doubt && start.empty() && !ends_day) {
    day_ = {clock->time - clock->time % day, *zone, *time};
    if (same_day_.remember(text, clock_text) != time->time_of_day) same_day_.forget();
  }
  return time;
}

// A day of longer intervals has one that ends after noon, which no offset does.
bool TimeParser::may_be_interval(std::string_view start, std::string_view end) {
  constexpr int minutes_per_day = 24 * 60;
  constexpr int longest = 120;
  has_offsets_ = has_offsets_ || starts_by_end_.emplace(end, start).first->second != start;
  const int length = (minutes_of(end) - minutes_of(start) + minutes_per_day) % minutes_per_day;
  return !has_offsets_ && length > 0 && length <= longest;
}

std::optional<TimeParser::Time> TimeParser::parse_number(std::string_view text) {
  const NumberText number = *NumberText::scan(text);
  const auto since_1970 = from_unix_number(number);
  // 2024013117 is a date, unless it is also a time that has come.
  if (number.whole == text && (text.starts_with("19") || text.starts_with("20")) &&
      (!since_1970 || since_1970->time > absl::ToUnixMicros(absl::Now()) + year)) {
    if (const auto clock = unambiguous_.parse(with_date_marks(text))) {
      std::optional<Time> time = in_zone(*clock, zone_);
      if (time) time->zone_is_assumed = true;
      return time;
    }
  }
  if (since_1970 && since_1970->lost_digits <= 0) return Time{since_1970->time};
  if (since_1970) {
    problem_ = "has lost its last digits, as when a spreadsheet saves a long number";
    return std::nullopt;
  }
  if (const auto micros = number.floor_at(6); micros && micros->units < earliest_time_in_seconds) {
    problem_ =
        "is too small for seconds since 1970: an unset clock, an uptime or a spreadsheet's count of days";
    return Time{.flaw = Time::Flaw::unset_clock};
  }
  problem_ =
      "has the wrong precision: seconds, milliseconds, microseconds and nanoseconds since 1970 have 10, 13, "
      "16 and 19 digits";
  return std::nullopt;
}

std::optional<TimeParser::ClockReading> TimeParser::parse_clock(const std::string& text) {
  const std::optional<std::string> full = short_dates_.with_full_year(text);
  auto clock = parse_with_full_year(full ? *full : text);
  if (full && clock && short_dates_.year() == ShortDates::Year::unknown) {
    problem_ = "could have the year first or last";
    clock->in_doubt = true;
  }
  return clock;
}

std::optional<TimeParser::ClockReading> TimeParser::parse_with_full_year(const std::string& text) {
  const std::size_t mark = text.find_first_of(order_holds_for_dots_ ? "/-." : "/-");
  if (mark > 2 || !absl::ascii_isdigit(text[mark + 1])) return unambiguous_.parse(text);
  const auto day_first = order_ == DateOrder::month_first ? std::nullopt : day_first_.parse(text);
  const auto month_first = order_ == DateOrder::day_first ? std::nullopt : month_first_.parse(text);
  if (day_first && month_first) {
    problem_ = "could have the day or the month first";
    return ClockReading{day_first->time, day_first->date_only, day_first->time != month_first->time};
  }
  if (day_first || month_first) {
    order_ = day_first ? DateOrder::day_first : DateOrder::month_first;
  } else if (order_ == DateOrder::day_first && month_first_.parse(text)) {
    problem_ = "has the month first, but other dates or --dates put the day first";
  } else if (order_ == DateOrder::month_first && day_first_.parse(text)) {
    problem_ = "has the day first, but other dates or --dates put the month first";
  }
  return day_first ? day_first : month_first;
}

std::optional<absl::TimeZone> TimeParser::zone_named(std::string_view name, Micros clock) {
  if (name == last_zone_name_ && last_zone_) return last_zone_;
  last_zone_name_ = name;
  const bool abbreviated = is_zone_abbreviation(name) && name != "GMT";
  last_zone_ = abbreviated ? find_abbreviated_zone(name, zone_, civil(clock)) : find_zone(name);
  if (!last_zone_ && abbreviated)
    problem_ = "ends in an abbreviation that names no one zone; say which with --time-zone";
  return last_zone_;
}

std::optional<TimeParser::Time> TimeParser::in_zone(ClockReading clock, absl::TimeZone zone) {
  if (clock.time < year) return unset_clock();
  const absl::TimeZone::TimeInfo found = zone.At(civil(clock.time));
  Time time{absl::ToUnixMicros(found.pre) + clock.time % second, clock.in_doubt};
  time.is_date_alone = clock.date_only;
  time.time_of_day = clock.time % day;
  if (clock.date_only)
    return time;  // Some zones change their clocks at midnight, and the day still has a start.
  if (found.kind == absl::TimeZone::TimeInfo::REPEATED) {
    time.repeats_after = absl::ToInt64Microseconds(found.post - found.pre);
  } else if (found.kind == absl::TimeZone::TimeInfo::SKIPPED && !clock.in_doubt) {
    time.flaw = Time::Flaw::skipped;
    problem_ =
        "does not exist, since the clocks went forward; if the device keeps one offset all year, give that "
        "as its zone";
  }
  return time;
}

TimeParser::Time TimeParser::unset_clock() {
  problem_ = "is from a clock that was not set";
  return {.flaw = Time::Flaw::unset_clock};
}

std::string format_time(Micros unix_time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixMicros(unix_time), absl::UTCTimeZone());
}

}  // namespace grove
