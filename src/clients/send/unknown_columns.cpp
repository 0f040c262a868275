#include "clients/send/unknown_columns.h"

#include <fmt/format.h>

#include <array>
#include <map>

#include "io/tabular/cell_text.h"
#include "model/readings/quality.h"
#include "model/readings/recall.h"

namespace grove::send {
namespace {

constexpr std::size_t max_codes = 16;

constexpr std::string_view harmless_words =
    " id uid uuid guid index idx row line number num no nr n seq sequence serial count key entity friendly"
    " label description title address mac ip host topic table result domain class model"
    " vendor manufacturer version firmware category kind group system equipment asset meter gateway relay"
    " segment bus station site campus building floor level storey room zone area wing location place city"
    " country region latitude longitude lat lon year month week weekday weekend day holiday season hour"
    " minute second start stop end begin period interval duration created updated changed last at of the and"
    " per temp temperature dew setpoint humidity rh power energy voltage volt current pressure speed distance"
    " flow frequency illuminance light lighting occupancy motion battery rssi linkquality load demand usage"
    " consumption wind rain weather air water gas indoor outdoor inside outside supply return phase fan pump"
    " valve damper door window hvac action target heating cooling mode high low min max mean avg average "
    "total sum ack lc from ";

bool is_blank(std::string_view text) { return is_among({"", "-", "--", "na", "n/a", "nan"}, text); }

bool is_letter(char byte) { return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte); }

// Those of OPC, OPC UA and HTTP, and the highest numbers of a register or a display.
bool is_long_code(Int128 number) {
  constexpr std::array codes = {192, 200, 216, 255,  404,    408,    500,
                                503, 504, 999, 9999, 32'767, 32'768, 65'535};
  const Int128 size = number < 0 ? -number : number;
  return std::ranges::count(codes, size) > 0 ||
         (size >= 0x4000'0000 && size <= 0xFFFF'0000 && size % 0x1'0000 == 0);
}

// Or a date, or a number with thousands. Unlike "E12" and "3 (chyba)".
bool may_be_time(std::string_view text) {
  const auto digits = std::ranges::count_if(text, absl::ascii_isdigit);
  return digits >= 3 &&
         (std::ranges::none_of(text, is_letter) || (digits >= 6 && text.find(':') != text.npos));
}

}  // namespace

bool is_harmless_word(std::string_view word) {
  const std::string lower = absl::AsciiStrToLower(std::string(word));
  const auto is_listed = [](const std::string& one) {
    return harmless_words.find(" " + one + " ") != std::string_view::npos;
  };
  return is_listed(lower) || (lower.ends_with('s') && is_listed(lower.substr(0, lower.size() - 1)));
}

UnknownColumns::UnknownColumns(const Campus& campus, const Columns& columns) {
  if (std::ranges::none_of(columns.strays, &Columns::Stray::is_unknown)) return;
  std::map<std::string, std::set<std::string>> values_by_tag;
  const auto note = [&](const Tags& tags) {
    for (const auto& [tag, value] : tags) values_by_tag[folded(tag)].insert(folded(value));
  };
  for (const Tags& tags : campus.tag_sets) note(tags);
  for (const Segment& segment : campus.segments) note(segment.tags);
  for (const Columns::Stray& stray : columns.strays) {
    if (!stray.is_unknown) continue;
    const std::string& title = columns.titles[stray.column];
    suspects_.push_back(
        {stray.column, title, stray.may_hold_letters_for_units, values_by_tag[folded(title)]});
  }
}

std::string UnknownColumns::check(Cells row) {
  std::string cause;
  for (Suspect& suspect : suspects_) {
    if (suspect.holds_measurements || suspect.column >= row.size()) continue;
    const std::string_view text = row[suspect.column];
    if (text == suspect.harmless_cell) continue;
    if (!suspect.may_be_status(text)) {
      suspect.harmless_cell = text;
    } else if (cause.empty()) {
      cause = fmt::format(
          "{} in column {} ({}) may be the status of a value, under a title that is not understood. If it "
          "is, name the column with --status-column, or give it a title such as hall_status. If not, give "
          "--ignore-column, or --status-column none if the file has no statuses",
          shown(text), suspect.column + 1, shown(suspect.title));
    }
  }
  return cause;
}

bool UnknownColumns::Suspect::may_be_status(std::string_view text) {
  // HOBOware marks events such as "Stopped" so.
  if (text == "Logged") return false;
  if (is_blank(text) || (!tag_values.empty() && tag_values.contains(folded(text)))) return false;
  std::optional<Decimal> number = parse_decimal(text);
  if (!number) number = parse_decimal(text, ',');
  if (number) {
    whole_numbers.insert(number->units);
    holds_measurements = number->scale > 0 || whole_numbers.size() > max_codes;
    // 6.000 is more likely a measurement, and a column of codes also has its good ones.
    const std::size_t mark = text.find_first_of(".,");
    const int highest_code = mark != text.npos && text.size() - mark > 3 ? 1 : 9;
    return !holds_measurements &&
           ((number->units >= -highest_code && number->units <= highest_code) || is_long_code(number->units));
  }
  if (const std::string_view unit = split_off_unit(text).unit;
      !unit.empty() && recall<find_unit>(unit) != nullptr)
    return false;
  const bool is_unit = (text.size() > 1 || may_hold_letters_for_units) && recall<find_unit>(text) != nullptr;
  const bool is_good =
      std::ranges::any_of(text, is_letter) && quality_of(text, Role::status) == Quality::good;
  return !is_unit && !is_good && !may_be_time(text);
}

}  // namespace grove::send
