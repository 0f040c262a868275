#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "io/net/event_loop.h"
#include "model/campus/json_value.h"
#include "model/moments/sensor_set.h"
#include "nodes/api/query.h"
#include "nodes/api/reading.h"
#include "nodes/api/routes.h"
#include "results/missing.h"
#include "results/zone_list.h"

namespace grove::routes {
namespace {

constexpr std::size_t default_page_rows = 10'000;
constexpr std::size_t max_page_rows = 100'000;
// Bounds the time of a page whose filter or roll-up reads many results for each row.
constexpr std::size_t max_page_cells = 32'000'000;
// The readings of one round reach the collector over about this long.
constexpr Micros arrival_spread = 100 * millisecond;
constexpr const char* csv_type = "text/csv; charset=utf-8";

std::string json_round(Round round) { return round != no_round ? std::to_string(round) : "null"; }

// About how many cells of each series a round or a window is added up from.
std::size_t cells_per_item(const Query& query, const View& view) {
  constexpr Micros shortest_slot = 5 * second;
  constexpr Micros in_ragged_ends = 64;
  return query.window % shortest_slot == 0
             ? 1
             : std::min(1 + query.window / view.timeline->period, in_ragged_ends);
}

// At most how many rounds or windows the query has, on all of its pages.
Round item_count(const Query& query, const View& view) {
  if (query.window == Listing::whole_range) return 1;
  const Round rounds =
      intersection(query.rounds, {0, std::min(query.horizon, view.open_rounds().end)}).size();
  return std::min(rounds, 2 + rounds / std::max<Round>(1, query.window / view.timeline->period));
}

struct Question {
  Question(const Request& request, const View& view, std::initializer_list<std::string_view> more_names)
      : query(request, view, more_names), selection(view.timeline, query.filter) {}

  Query query;
  Selection selection;
};

// Returns the question once there is room for its answer. One that must wait takes no memory meanwhile.
Question with_room(Reading& reading, absl::FunctionRef<Question()> ask,
                   absl::FunctionRef<Reading::Size(const Question&)> size_of) {
  std::optional<Question> question = ask();
  if (reading.try_room(size_of(*question))) return std::move(*question);
  question.reset();
  reading.wait_for_room();
  return ask();
}

Reading::Size page_size(const Query& query, const Selection& selection, const View& view, std::size_t limit) {
  const std::size_t items = std::min<Round>(item_count(query, view), max_page_cells);
  const std::size_t groups = selection.groups().size();
  // These two formats have the labels of all groups, whichever rank first.
  const bool is_ranked =
      query.choice.top != 0 && query.format != Format::table && query.format != Format::packed;
  const std::size_t round_rows =
      is_ranked ? std::min(groups, std::min(groups, query.choice.top) * view.campus().metrics.size())
                : groups;
  return {.series = selection.series(),
          .page_rows = std::min(limit, items * round_rows),
          .cells_per_series = items * cells_per_item(query, view),
          .groups = groups,
          .round_rows = round_rows};
}

// What follows the rows of a page in JSON. `rest` is what further pages would list.
std::string json_ending(const View& view, RoundRange rest, std::string_view hint) {
  const std::optional<Round> newest = newest_round(view);
  return fmt::format(
      "\n], \"final_below\": {}, \"newest_round\": {}, \"newest_time\": {}, \"next_from\": {}, "
      "\"next_to\": {}{}}}\n",
      view.final_below, json_round(newest.value_or(no_round)),
      newest ? json_string(time_text(view.timeline->start_of(*newest))) : "null",
      json_round(rest.empty() ? no_round : rest.first), json_round(rest.empty() ? no_round : rest.end),
      hint.empty() ? "" : ", \"hint\": " + json_string(hint));
}

std::string_view hint_of(const Response& response) {
  return find_header(response.headers, "Grove-Hint").value_or("");
}

// Whether the request names an end, and the same rounds, whenever it is made.
bool has_fixed_rounds(const Request& request, const View& view) {
  const auto until = text_parameter(request, "until");
  const Round end = std::min(
      number_parameter(request, "to").value_or(no_round),
      until ? view.timeline->first_round_at(parse_time(*until, "until", zone_of(request))) : no_round);
  return end <= view.final_below && !request.params.contains("last");
}

class Page {
 public:
  Page(const Query& query, Selection selection, const Reading& reading, std::size_t limit,
       std::size_t likely_rows = 0)
      : query_(query),
        view_(reading.view()),
        writer_(query.writer(std::move(selection))),
        limit_(limit),
        likely_rows_(likely_rows) {
    if (query.as_array) body_ = R"({"results": [)";
    if (!writer_.header().empty()) body_ = writer_.header() + '\n';
    max_bytes_ = body_.size() + reading.page_bytes();
  }

  const Selection& selection() const { return writer_.selection(); }
  bool has_room() const {
    return row_count_ < limit_ && body_.size() <= max_bytes_ && cell_count_ < max_page_cells;
  }

  bool add(const Item& item) {
    view_.step();
    row_count_ += query_.as_array ? writer_.write(view_, item, "\n", ",", body_)
                                  : writer_.write(view_, item, "", "\n", body_);
    // A text that grows by doubling is copied as often as it is written.
    if (std::exchange(is_first_item_, false) && row_count_ != 0)
      body_.reserve(std::min(max_bytes_, body_.size() / row_count_ * likely_rows_ / 8 * 9));
    cell_count_ += selection().series().size() * cells_per_item(query_, view_);
    return has_room();
  }

  const std::string& header() const { return writer_.header(); }

  // In JSON it still lacks its ending.
  void send(Response& response) {
    const std::string hint =
        selection().hint().empty() ? std::string(writer_.hint()) : printable(selection().hint());
    if (!hint.empty()) response.set_header("Grove-Hint", hint);
    const char* type = "application/x-ndjson";
    if (query_.format == Format::csv) type = csv_type;
    if (query_.format == Format::table) type = "text/plain; charset=utf-8";
    if (query_.format == Format::packed) type = binary_type;
    if (query_.as_array) {
      type = json_type;
      if (row_count_ != 0) body_.pop_back();
    }
    response.set_header("Content-Type", type);
    response.body = std::move(body_);
  }

 private:
  const Query& query_;
  const View& view_;
  RowWriter writer_;
  std::size_t limit_;
  std::size_t likely_rows_;
  bool is_first_item_ = true;
  std::size_t max_bytes_ = 0;
  std::size_t row_count_ = 0;
  std::size_t cell_count_ = 0;
  std::string body_;
};

// A sensor without a name counts if any of its series passes the filter.
Missing missing_sensors(const View& view, Round round, const Filter& filter) {
  const Campus& campus = view.campus();
  const VisibleSeries visible(*view.timeline, filter.limit.get());
  visible.require({round, round + 1});
  filter.check_metrics(campus, visible);
  std::map<std::string, TagRounds> named;
  for (const auto& [name, values] : filter.tags) named.try_emplace(name, *view.timeline, name, visible);
  const auto tags_of = [&](SensorId sensor) {
    Tags tags;
    for (const auto& [name, tag] : named) {
      if (const std::string_view value = tag.label_in(round, sensor); !value.empty())
        tags.emplace(name, value);
    }
    return tags;
  };
  const auto admits = [&](SensorId sensor) {
    return visible.has_in(round, campus.sensors[sensor].series) &&
           filter.admits(campus.metric_of(sensor).name, tags_of(sensor));
  };
  Missing all = missing_in(view, round);
  Missing admitted{.unnamed = std::vector<std::uint64_t>(all.unnamed.size())};
  std::ranges::copy_if(all.named, std::back_inserter(admitted.named), admits);
  for (SensorId sensor = 0; sensor < campus.sensors.size(); ++sensor) {
    const SeriesId series = campus.sensors[sensor].series;
    if (all.unnamed[series] != 0 && admits(sensor)) std::swap(admitted.unnamed[series], all.unnamed[series]);
  }
  return admitted;
}

// While the newest rounds are still arriving, the fullest of them: otherwise the answer would flicker.
Round steadiest_round(const View& view, Round newest) {
  const Timeline& timeline = *view.timeline;
  const Micros now = EventLoop::unix_time();
  // Sources send a round as it starts or as it ends.
  const auto was_just_now = [&](Micros time) { return time <= now && now - time < arrival_spread; };
  if (!was_just_now(timeline.start_of(newest)) && !was_just_now(timeline.start_of(newest + 1))) return newest;
  const Round settled = timeline.first_round_at(now - arrival_spread - 2 * timeline.period);
  store::Table counts;
  read_rounds(view, store::Columns::sum_of(occupying_series(view)),
              RoundSet(intersection(view.open_rounds(), {settled, newest + 1})), counts);
  Round fullest = newest;
  std::uint64_t most = 0;
  for (std::size_t row = 0; row < counts.rows.size(); ++row) {
    const std::uint64_t count = counts.at(row, 0).sums.count;
    if (count >= most) fullest = counts.rows[row].first;
    most = std::max(most, count);
  }
  return fullest;
}

}  // namespace

bool give_kept_page(const Backend& backend, const View& view, const Request& request, Response& response) {
  const std::shared_ptr<const AnswerCache::Answer> kept = backend.answers.find(request, view);
  if (!kept) return false;
  response.headers = kept->headers;
  if (find_header(kept->headers, "Content-Type") == json_type) {
    const Reading reading(backend, request);
    response.body = kept->text + json_ending(reading.view(), {}, hint_of(response));
  } else {
    response.shared_body = {kept, &kept->text};
  }
  return true;
}

ResultsPage results_page(const Backend& backend, const Request& request, Response& response) {
  const std::size_t limit = number_parameter(request, "limit").value_or(default_page_rows);
  if (limit == 0 || limit > max_page_rows) {
    throw UserError(fmt::format("limit must be from 1 to {}", max_page_rows));
  }
  Reading reading(backend, request);
  const View& view = reading.view();
  auto [query, selection] = with_room(
      reading, [&] { return Question(request, view, {"limit"}); },
      [&](const Question& question) { return page_size(question.query, question.selection, view, limit); });
  selection.require_exact_from(query.rounds.first, query.rounds.end);
  selection.require_whole(view, query.rounds);
  Listing listing = query.listing(&backend.room.spare_bytes);
  listing.choose(selection, selection.places(),
                 1 + (limit - 1) / std::max<std::size_t>(1, selection.groups().size()));
  const std::size_t likely_rows = page_size(query, selection, view, limit).page_rows;
  Page page(query, std::move(selection), reading, limit, likely_rows);
  const auto add = [&](const Item& item) { return page.add(item); };
  RoundRange rest = query.rounds;
  rest.first = listing.list_final(view, rest, add);
  if (page.has_room() && !query.only_final)
    rest.first = listing.list_provisional(view, rest, add, query.horizon);
  const Round listed_end =
      std::min(query.horizon, query.only_final ? view.final_below : view.open_rounds().end);
  rest.end = page.has_room() || rest.first >= listed_end ? rest.first : query.pinned_end(view);
  page.send(response);
  const bool is_settled =
      rest.empty() && query.rounds.end <= view.final_below && has_fixed_rounds(request, view);
  if (is_settled) backend.answers.keep(request, view, response.headers, response.body);
  if (query.as_array) response.body += json_ending(view, rest, hint_of(response));
  return {rest, page.header()};
}

void latest(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"metric", "tag", "sensor", "group_by", "format"});
  backend.require_current();
  Reading reading(backend, request);
  const View& view = reading.view();
  auto [query, selection] = with_room(
      reading, [&] { return Question(request, view, {}); },
      [](const Question& question) { return Reading::Size{.series = question.selection.series()}; });
  Page page(query, std::move(selection), reading, max_page_rows);
  const ChosenColumns columns = page.selection().columns();
  const auto add = [&](Round round) {
    if (round < page.selection().first_visible()) return;
    page.selection().require_exact_from(round, round + 1);
    page.selection().require_whole(view, {round, round + 1});
    store::Table table;
    read_rounds(view, columns, RoundSet({round, round + 1}), table);
    page.add({&table, 0, round < view.final_below});
  };
  if (const auto last_final = last_occupied(view, view.final_rounds())) add(*last_final);
  const std::optional<Round> newest = newest_round(view);
  if (newest >= view.final_below) add(steadiest_round(view, *newest));
  page.send(response);
  if (query.as_array) response.body += json_ending(view, {}, hint_of(response));
}

void missing(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"metric", "tag", "format"});
  const bool as_csv = choice_parameter(request, "format", {"json", "csv"}) == "csv";
  const Round round = parse_round(request.wildcards.front(), "the round");
  backend.require_current();
  const Reading reading(backend, request, {.sensor_rows = max_sensor_ids});
  const View& view = reading.view();
  const Campus& campus = view.campus();
  const char* status = round < view.final_below ? "final" : "provisional";
  std::vector<std::string> rows;
  const Missing found = missing_sensors(view, round, filter_of(request, campus));
  for (const SensorId id : found.named) {
    const std::string& sensor = campus.sensors[id].name;
    const std::string& segment = campus.segments[campus.sensors[id].segment].name;
    const std::string& metric = campus.metric_of(id).name;
    rows.push_back(as_csv ? fmt::format("{},{},{},{},{}\n", round, status, csv_text(sensor),
                                        csv_text(segment), csv_text(metric))
                          : fmt::format("\n{{\"sensor\": {}, \"segment\": {}, \"metric\": {}}}",
                                        json_string(sensor), json_string(segment), json_string(metric)));
  }
  if (as_csv) {
    for (SeriesId series = 0; series < found.unnamed.size(); ++series) {
      const std::string& metric = campus.metrics[campus.series[series].metric].name;
      rows.insert(rows.end(), found.unnamed[series],
                  fmt::format("{},{},,,{}\n", round, status, csv_text(metric)));
    }
    response.set_content(fmt::format("round,status,sensor,segment,metric\n{}", fmt::join(rows, "")),
                         csv_type);
  } else {
    const std::uint64_t unnamed = std::reduce(found.unnamed.begin(), found.unnamed.end());
    response.set_content(
        fmt::format("{{\"round\": {}, \"status\": \"{}\", {}\"missing\": [{}\n]}}\n", round, status,
                    unnamed == 0 ? "" : fmt::format("\"unnamed\": {}, ", unnamed), fmt::join(rows, ",")),
        json_type);
  }
}

void zone(const Backend& /*backend*/, const Request& request, Response& response) {
  constexpr absl::CivilYear end_of_list(2200);
  allow_only(request, {"time_zone"});
  const absl::TimeZone zone = zone_of(request).value_or(absl::UTCTimeZone());
  std::vector<std::string> changes;
  absl::TimeZone::CivilTransition next;
  for (absl::Time time = absl::UnixEpoch();; time = zone.At(next.to).trans) {
    changes.push_back(fmt::format(R"({{"from_unix_s": {}, "offset_s": {}}})", absl::ToUnixSeconds(time),
                                  zone.At(time).offset));
    if (!zone.NextTransition(time, &next) || next.to >= end_of_list) break;
  }
  response.set_content(fmt::format("{{\"offsets\": [{}]}}\n", fmt::join(changes, ", ")), json_type);
}

void zones(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"metric", "tag"});
  backend.require_current();
  const Reading reading(backend, request, {.sensor_rows = max_sensor_ids});
  const View& view = reading.view();
  const std::set<std::string> found = zones_of(Selection(view.timeline, filter_of(request, view.campus())));
  std::vector<std::string> names;
  std::ranges::transform(found, std::back_inserter(names), json_string);
  response.set_content(fmt::format("{{\"zones\": [{}]}}\n", fmt::join(names, ", ")), json_type);
}

}  // namespace grove::routes
