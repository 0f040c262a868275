#include "clients/send/date_format.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <regex>

#include "base/errors.h"
#include "io/tabular/cell_text.h"

namespace grove::send {
namespace {

std::string upper_start(std::string_view text) {
  constexpr std::size_t max_text_bytes = 1024;
  return absl::AsciiStrToUpper(std::string(text.substr(0, max_text_bytes)));
}

}  // namespace

std::optional<DateFormat> date_format_above_header(std::string_view line) {
  static const std::regex date(R"(\d[./-]\d\d?[./-]\d)");
  const std::string upper = upper_start(line);
  if (std::regex_search(upper, date) && upper.find("FORMAT") == std::string::npos) return std::nullopt;
  return date_format_in(line);
}

bool speaks_only_of_dates(std::string_view line) {
  static const std::regex word("[A-Z]+");
  static const std::regex subject(
      "(DATE|DATUM|DATA|FECHA|TIME|TIMESTAMP|ZEIT|ZEITSTEMPEL)S?(FORMAT)?|FORMAT");
  static const std::regex filler(
      "FORMAT[OS]?|ALL|AND|ARE|AS|IN|IS|OF|THE|ORDER|DECIMAL|POINT|COMMA|DES?|UTC|LOCAL|"
      "[AP]M|[AGJ]+|[DFHMSTY]+");
  const std::string upper = upper_start(line);
  bool has_subject = false;
  for (std::sregex_iterator next(upper.begin(), upper.end(), word), end; next != end; ++next) {
    const bool is_subject = std::regex_match(next->str(), subject);
    if (!is_subject && !std::regex_match(next->str(), filler)) return false;
    has_subject |= is_subject;
  }
  return has_subject;
}

bool changes_unseen(const DateFormat& format, std::string_view time) {
  static const std::regex short_date(R"(^\d\d[./-]\d\d?[./-]\d\d(\D|$))");
  if (time.find(format.mark) > 2) return false;
  if (format.order == DateOrder::year_first) return std::regex_search(upper_start(time), short_date);
  return format.order == DateOrder::month_first && format.mark == '.';
}

std::optional<DateFormat> date_format_in(std::string_view text) {
  static const std::regex format(
      fmt::format("(?:^|[^A-Z]){0}([./-]){0}\\2{0}", "%?(DD?|TT|GG|MM?|YYYY|YY?|JJJJ|JJ|AAAA|AA)"));
  const std::string upper = upper_start(text);
  std::smatch parts;
  if (!std::regex_search(upper, parts, format)) return std::nullopt;
  const char first = *parts[1].first;
  const char mark = *parts[2].first;
  const char last = *parts[4].first;
  // Initials such as M.D.M. have no year.
  if ((parts.str(1) + parts.str(3) + parts.str(4)).find_first_of("YJA") == std::string::npos)
    return std::nullopt;
  if (first == 'M') return DateFormat{DateOrder::month_first, mark};
  if (last == 'M')
    throw UserError(fmt::format("the dates of {} end in the month, which Grove does not read", shown(text)));
  if (*parts[3].first != 'M') return std::nullopt;
  // A J is a French day, or a German year.
  if (first == 'J' && parts.str(1) == parts.str(4)) return std::nullopt;
  const bool ends_with_year = last == 'Y' || last == 'A' || last == 'J';
  const bool starts_with_year = first == 'Y' || first == 'A' || (first == 'J' && !ends_with_year);
  // A year of four digits shows by itself, and dates that begin otherwise were written anew.
  if (starts_with_year && parts[1].length() != 2 && text.find("%y") == std::string_view::npos)
    return std::nullopt;
  return DateFormat{starts_with_year ? DateOrder::year_first : DateOrder::day_first, mark};
}

}  // namespace grove::send
