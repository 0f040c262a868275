#include "nodes/api/query.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "io/tabular/time_zone.h"
#include "model/campus/decimal.h"
#include "results/kept_rounds.h"

namespace grove {
namespace {

constexpr Micros longest_duration = Micros{100} * 366 * 86400 * second;
constexpr std::string_view month_unit = "mo";
constexpr std::int64_t most_months = 1200;
constexpr Micros usual_month = second * 30 * 86400;

// The number times `unit`, rounded down, or nothing if it is negative, too large or no number.
std::optional<Micros> scaled(std::string_view text, Micros unit, Micros most) {
  constexpr std::uint32_t digits = 6;
  const auto number = NumberText::scan(text);
  const auto millionths = number ? number->floor_at(digits) : std::nullopt;
  if (!millionths || millionths->units < 0 || millionths->units > Int128{most} * second / unit) return {};
  return static_cast<Micros>(millionths->units * unit / second);
}

std::optional<std::string> start_given(const HttpRequest& request) {
  if (!request.body.empty()) return request.body;
  const auto id = find_header(request.headers, "Last-Event-ID");
  return id ? std::string(*id) : text_parameter(request, "from");
}

std::optional<Round> first_round_given(const HttpRequest& request) {
  const std::optional<std::string> start = start_given(request);
  if (!start) return std::nullopt;
  return parse_round(start->substr(0, start->find_first_of(follows_complete_rows(request) ? ".:" : ":")),
                     find_header(request.headers, "Last-Event-ID") ? "Last-Event-ID" : "from", no_round);
}

// A + that was not escaped in the URL arrives as a space.
std::string with_plus_signs(std::string text) {
  std::ranges::replace(text, ' ', '+');
  return text;
}

std::int64_t parse_months(std::string_view text) {
  std::int64_t months = 0;
  const char* const unit = text.end() - month_unit.size();
  if (std::from_chars(text.begin(), unit, months).ptr != unit || months < 1 || months > most_months)
    throw UserError(
        fmt::format("window must be from 1mo to {}mo in whole months, not '{}'", most_months, text));
  return months;
}

// Such as 2030, 203001, 20300131 or 203001310800. As Unix seconds they would be in 1970 or millennia ahead.
bool looks_like_date(const std::string& text) {
  if (!std::set<std::size_t>{4, 6, 8, 12, 14}.contains(text.size()) || !text.starts_with("20")) return false;
  return text.find_first_not_of("0123456789") == std::string::npos;
}

// Inputs take Unix times in seconds, milliseconds, microseconds and nanoseconds. Each has its own number of
// digits from 2001 to 2286, and a number between those could be a mistake for either.
std::optional<Micros> unix_time_of(const std::string& text, std::string_view what) {
  constexpr std::uint32_t digits = 6;
  const auto number = NumberText::scan(text);
  const auto millionths = number ? number->floor_at(digits) : std::nullopt;
  if (!millionths || millionths->units < 0) return std::nullopt;
  const Int128 units = millionths->units;
  if (units < power_of_ten(11 + digits)) return static_cast<Micros>(units);
  for (const std::uint32_t fraction : {3U, 6U, 9U}) {
    const Int128 time = units / power_of_ten(fraction);
    if (time >= power_of_ten(9 + digits) && time < power_of_ten(10 + digits))
      return static_cast<Micros>(time);
  }
  throw UserError(
      fmt::format("{} is not a Unix time of this age in seconds, milliseconds, microseconds or nanoseconds: "
                  "write '{}' like "
                  "2030-01-31T08:00:00Z",
                  what, text));
}

// The first round from this one on that starts a minute.
Round next_minute(const Timeline& timeline, Round round) {
  const RoundRange minute = timeline.window_of(round, store::minute);
  return minute.first == round ? round : minute.end;
}

// A gateway seals rounds in which its devices were silent, so the newest final round may be long after it.
Round end_of_readings(const View& view, bool only_final) {
  const auto newest = only_final ? last_occupied(view, view.final_rounds()) : newest_round(view);
  return newest ? *newest + 1 : only_final ? view.final_below : view.final_rounds().end;
}

std::set<std::string> tag_names_of(const Campus& campus, bool is_limited) {
  std::set<std::string> names(campus.group_by.begin(), campus.group_by.end());
  if (is_limited) return names;
  const auto add = [&](const Tags& tags) {
    for (const auto& [name, value] : tags) names.insert(name);
  };
  for (const Tags& tags : campus.tag_sets) add(tags);
  for (const Segment& segment : campus.segments) add(segment.tags);
  for (const Series& series : campus.series) add(series.group);
  return names;
}

// Most queries need none, and no query may cost more for naming a tag often.
class TagNames {
 public:
  TagNames(const Campus& campus, bool is_limited) : campus_(campus), is_limited_(is_limited) {}

  const std::set<std::string>& all() {
    return names_ ? *names_ : names_.emplace(tag_names_of(campus_, is_limited_));
  }

 private:
  const Campus& campus_;
  bool is_limited_;
  std::optional<std::set<std::string>> names_;
};

// The length of the longest of `names` with which `text` begins, and which `separator` follows.
std::optional<std::size_t> leading_name(std::string_view text, char separator,
                                        const std::set<std::string>& names) {
  // Of the names that begin one text, the longer sort later.
  for (const std::string& name : std::views::reverse(names)) {
    if (text.size() > name.size() && text[name.size()] == separator && text.starts_with(name))
      return name.size();
  }
  return std::nullopt;
}

// A name may hold an equals sign, so only the campus can tell where it ends.
std::pair<std::string, std::string> parse_condition(const std::string& text, TagNames& known) {
  std::size_t equals = text.find('=');
  if (equals == std::string::npos) throw UserError(fmt::format("tag must be NAME=VALUE, not '{}'", text));
  if (equals != text.rfind('=')) equals = leading_name(text, '=', known.all()).value_or(equals);
  return {text.substr(0, equals), text.substr(equals + 1)};
}

// Likewise for commas.
std::vector<std::string> parse_tag_names(const std::string& text, TagNames& known) {
  if (text.empty()) return {};
  if (text.find(',') == std::string::npos) return {text};
  const std::string ended = text + ',';
  std::vector<std::string> names;
  std::set<std::string_view> seen;
  for (std::string_view rest = ended; !rest.empty();) {
    const std::string_view name =
        rest.substr(0, leading_name(rest, ',', known.all()).value_or(rest.find(',')));
    if (seen.insert(name).second) names.emplace_back(name);
    rest.remove_prefix(name.size() + 1);
  }
  return names;
}

std::optional<Decimal> quantile_of(const HttpRequest& request) {
  const auto text = text_parameter(request, "quantile");
  if (!text) return std::nullopt;
  const std::optional<Decimal> share = parse_decimal(*text);
  if (!share || share->units < 0 || share->units > power_of_ten(share->scale))
    throw UserError(fmt::format("quantile must be from 0 to 1, such as 0.95, not '{}'", *text));
  return share;
}

RowChoice choice_of(const HttpRequest& request) {
  const std::optional<std::uint64_t> top = number_parameter(request, "top");
  if (top == 0U) throw UserError("top must be at least 1");
  if (!top && (request.params.contains("by") || request.params.contains("order")))
    throw UserError("by and order say how to rank rows, so give top too");
  // In the order of RowChoice::By.
  const std::initializer_list<std::string_view> ranks{"mean", "variance", "total",
                                                      "peak", "integral", "increase"};
  const auto demand = text_parameter(request, "demand");
  const RowChoice choice{
      .only_complete = flag_parameter(request, "complete", false),
      .top = top.value_or(0),
      .by = static_cast<RowChoice::By>(std::ranges::find(ranks, choice_parameter(request, "by", ranks)) -
                                       ranks.begin()),
      .lowest_first = choice_parameter(request, "order", {"highest", "lowest"}) == "lowest",
      .quantile = quantile_of(request),
      .with_meters = flag_parameter(request, "meters", true),
      .demand = demand ? parse_duration(*demand, "demand") : 0,
      .demand_counts_from_monday = demand && demand->ends_with('w')};
  if (demand && !top && !request.params.contains("window"))
    throw UserError(
        "a demand is the highest of a window's intervals, so give a window too, such as 1mo or all");
  if (!choice.with_meters && (demand || choice.ranks_meters()))
    throw UserError("meters=false leaves out the figures that demand and by ask for");
  return choice;
}

}  // namespace

std::optional<std::string> text_parameter(const HttpRequest& request, const char* name) {
  if (request.params.count(name) > 1) throw UserError(fmt::format("{} is given twice", name));
  return request.params.contains(name) ? std::optional<std::string>(request.param(name)) : std::nullopt;
}

void allow_only(const HttpRequest& request, std::initializer_list<std::string_view> names,
                std::initializer_list<std::string_view> more_names) {
  for (const auto& [name, value] : request.params) {
    if (std::ranges::count(names, name) + std::ranges::count(more_names, name) == 0) {
      throw UserError(fmt::format("{} has no parameter '{}'", request.path, name));
    }
  }
}

Round parse_round(std::string_view text, std::string_view what, Round most) {
  Round round = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), round);
  if (error != std::errc() || end != text.end() || round > most) {
    throw UserError(fmt::format("{} must be a whole number from 0 to {}, not '{:.80}'", what, most, text));
  }
  return round;
}

std::optional<std::uint64_t> number_parameter(const HttpRequest& request, const char* name) {
  const auto text = text_parameter(request, name);
  return text ? std::optional(parse_round(*text, name, no_round)) : std::nullopt;
}

std::string choice_parameter(const HttpRequest& request, const char* name,
                             std::initializer_list<std::string_view> choices) {
  std::string choice = text_parameter(request, name).value_or(std::string(*choices.begin()));
  if (std::ranges::count(choices, choice) == 0) {
    throw UserError(fmt::format("{} must be one of {}, not '{}'", name, fmt::join(choices, ", "), choice));
  }
  return choice;
}

bool flag_parameter(const HttpRequest& request, const char* name, bool otherwise) {
  return request.params.contains(name) ? choice_parameter(request, name, {"true", "false"}) == "true"
                                       : otherwise;
}

Micros parse_duration(std::string_view text, std::string_view what) {
  constexpr std::pair<std::string_view, Micros> units[] = {{"ms", millisecond},   {"s", second},
                                                           {"m", 60 * second},    {"h", 3600 * second},
                                                           {"d", 86400 * second}, {"w", second * 7 * 86400}};
  for (const auto& [suffix, unit] : units) {
    if (!text.ends_with(suffix)) continue;
    const auto length = scaled(text.substr(0, text.size() - suffix.size()), unit, longest_duration);
    if (length > 0) return *length;
  }
  throw UserError(
      fmt::format("{} must be a length of time such as 90s, 15m, 1h or 7d, not '{}'", what, text));
}

Micros parse_time(const std::string& text, std::string_view what, std::optional<absl::TimeZone> zone) {
  if (looks_like_date(text)) {
    throw UserError(fmt::format(
        "{0} could be a date or Unix seconds: write it like 2030-01-31, or as {1}.0, not '{1}'", what, text));
  }
  if (const auto unix_time = unix_time_of(text, what)) return *unix_time;
  std::string stamp = text;
  constexpr std::size_t date_size = std::string_view("2030-01-31").size();
  if (stamp.size() > date_size && stamp[date_size] == ' ') stamp[date_size] = 'T';
  stamp = with_plus_signs(stamp);
  absl::Time time;
  const auto fits = [&](const std::string& form) {
    return absl::ParseTime(form, stamp, zone.value_or(absl::UTCTimeZone()), &time, nullptr);
  };
  if (fits("%Y-%m-%d")) return absl::ToUnixMicros(time);
  for (const std::string form : {"%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M"}) {
    if (fits(form + "%Ez") || (zone && fits(form))) return absl::ToUnixMicros(time);
    if (fits(form))
      throw UserError(
          fmt::format("{} has no zone: end '{}' with Z or an offset, or give a time zone", what, text));
  }
  throw UserError(fmt::format(
      "{} must be a Unix time, a date, or a time such as 2030-01-31T08:00:00Z, not '{}'", what, text));
}

std::optional<absl::TimeZone> zone_of(const HttpRequest& request) {
  const auto name = text_parameter(request, "time_zone");
  if (!name) return std::nullopt;
  if (const auto zone = find_zone(with_plus_signs(*name))) return zone;
  throw UserError(fmt::format(
      "time_zone must be a name such as Europe/Brussels or an offset such as +01:00, not '{}'", *name));
}

Filter filter_of(const HttpRequest& request, const Campus& campus) {
  Filter filter{.limit = request.limit};
  TagNames known(campus, request.limit != nullptr);
  for (const auto& [name, value] : request.params) {
    if (name == "metric") filter.metrics.insert(value);
    if (name == "sensor") filter.sensors.insert(value);
    if (name != "tag") continue;
    const auto [tag, wanted] = parse_condition(value, known);
    filter.tags[tag].insert(wanted);
  }
  if (const auto names = text_parameter(request, "group_by"))
    filter.group_by = parse_tag_names(*names, known);
  return filter;
}

bool follows_complete_rows(const HttpRequest& request) {
  return request.path == "/v1/events" && flag_parameter(request, "complete", false) &&
         flag_parameter(request, "follow", true) && request.param("status") != "final";
}

RoundRange rounds_of(const HttpRequest& request, Round oldest) {
  const Round first = first_round_given(request).value_or(oldest);
  return {first, std::max(first, number_parameter(request, "to").value_or(no_round))};
}

Query::Query(const HttpRequest& request, const View& view, std::initializer_list<std::string_view> more_names)
    : filter(filter_of(request, view.campus())),
      calendar{zone_of(request).value_or(absl::UTCTimeZone())},
      only_final(choice_parameter(request, "status", {"any", "final"}) == "final"),
      choice(choice_of(request)) {
  allow_only(request, {"from",     "to",     "since",     "until",    "last",   "metric",   "tag",
                       "group_by", "window", "time_zone", "status",   "format", "complete", "top",
                       "by",       "order",  "hours",     "quantile", "sensor", "demand",   "meters"},
             more_names);
  const std::string name = choice_parameter(request, "format", {"json", "jsonl", "csv", "table", "packed"});
  if (name == "csv") format = Format::csv;
  if (name == "table") format = Format::table;
  if (name == "packed") format = Format::packed;
  as_array = name == "json";
  zone_name = with_plus_signs(text_parameter(request, "time_zone").value_or(""));
  if (const auto length = text_parameter(request, "window"); length && length->ends_with(month_unit)) {
    calendar.months = parse_months(*length);
    window = calendar.months * usual_month;
  } else if (length) {
    window = *length == "all" ? Listing::whole_range : parse_duration(*length, "window");
    calendar.counts_from_monday = length->ends_with('w');
  } else if (choice.top != 0) {
    window = Listing::whole_range;
  }
  if (const auto hours = text_parameter(request, "hours")) {
    filter.hours.emplace(*hours);
    filter.zone = calendar.zone;
    calendar.grain_of_hours = Selection(view.timeline, filter).hours()->grain(*view.timeline);
  }
  if (const auto start = start_given(request)) {
    const std::size_t colon = start->find(':');
    if (colon != std::string::npos) record = start->substr(colon + 1);
    if (start->find('.') < colon) cursor = start->substr(0, colon);
  }
  choose_rounds(request, view);
}

void Query::move_start_to_kept(const View& view) {
  if (rounds.first == movable_start_)
    movable_start_ = rounds.first = std::min(listing().kept_start(view, rounds.first), rounds.end);
}

void Query::prepare_to_follow(const View& view) {
  const Micros retention = view.campus().retention;
  const bool is_in_minutes = window == Listing::whole_range || (window != 0 && window % store::minute == 0);
  if (retention == 0 || !is_in_minutes || rounds.first != movable_start_) return;
  const Round kept_rounds = retention / view.timeline->period;
  if (listing().window_of(view, rounds.first, rounds).end > view.final_below + kept_rounds)
    movable_start_ = rounds.first = std::min(next_minute(*view.timeline, rounds.first), rounds.end);
}

void Query::choose_rounds(const HttpRequest& request, const View& view) {
  const Timeline& timeline = *view.timeline;
  const bool is_whole = window == Listing::whole_range;
  const bool has_first = first_round_given(request).has_value();
  const VisibleSeries visible(timeline, filter.limit.get());
  const bool names_rounds =
      has_first || std::ranges::any_of(std::array{"to", "since", "until", "last"},
                                       [&](const char* name) { return request.params.contains(name); });
  rounds = rounds_of(request,
                     listing().kept_start(view, names_rounds ? visible.first : visible.first_unasked(view)));
  // A stream of complete rows passes over what was dropped while it waited.
  if (has_first && cursor.empty()) listing().require_start(view, {rounds.first, no_round});
  const auto start_at = [&](Round round) {
    rounds.first = std::max(rounds.first, listing().kept_start(view, round));
  };
  if (const auto since = text_parameter(request, "since")) {
    start_at(timeline.first_round_at(parse_time(*since, "since", zone_of(request))));
  }
  if (const auto until = text_parameter(request, "until")) {
    const Round end = timeline.first_round_at(parse_time(*until, "until", zone_of(request)));
    rounds.end = std::min(rounds.end, edge_until(view, end));
  }
  const Round asked_end = rounds.end;
  const auto last = text_parameter(request, "last");
  if (last) horizon = end_of_readings(view, only_final);
  if (is_whole && rounds.end == no_round) {
    if (!last) horizon = only_final ? view.final_below : newest_end(view);
    rounds.end = edge_until(view, horizon);
  }
  // A reader that goes on from a round must not lose what has aged since it began.
  if (last && !has_first) {
    const Round count = std::max<Micros>(1, parse_duration(*last, "last") / timeline.period);
    start_at(horizon - std::min(count, horizon));
  }
  rounds.end = std::max(rounds.first, rounds.end);
  // One window ends with the reader's newest reading, which may itself be in those rounds.
  if (is_whole) visible.require_known({rounds.first, std::max(rounds.first, asked_end)});
  if (!has_first) movable_start_ = rounds.first;
  // Said now, since a stream that fails later is tried again.
  if (request.params.contains("to") && !rounds.empty()) require_edge(view, rounds.end);
}

Round Query::pinned_end(const View& view) const {
  if (horizon >= rounds.end) return rounds.end;
  return horizon <= rounds.first ? rounds.first : listing().window_of(view, horizon - 1, rounds).end;
}

Selection Query::selection(const View& view) const {
  Selection selection(view.timeline, filter);
  selection.require_exact_from(rounds.first, rounds.end);
  selection.require_whole(view, rounds);
  return selection;
}

RowWriter Query::writer(Selection selection) const {
  return {std::move(selection), format, window != 0, calendar.zone, zone_name, choice};
}

}  // namespace grove
