#include <fmt/format.h>

#include "model/campus/json_value.h"
#include "model/campus/lookup.h"
#include "nodes/api/query.h"
#include "nodes/api/routes.h"

namespace grove::routes {
namespace {

constexpr std::size_t default_page_rows = 10'000;
constexpr std::size_t max_page_rows = 100'000;
// Bounds the time of a page whose filter or roll-up reads many results for each row.
constexpr std::size_t max_page_cells = 32'000'000;
constexpr const char* csv_type = "text/csv; charset=utf-8";

class Page {
 public:
  Page(const Query& query, const View& view, std::size_t limit)
      : query_(query), view_(view), writer_(query.writer(view)), limit_(limit) {
    if (query.as_array) body_ = R"({"results": [)";
    if (!writer_.header().empty()) body_ = writer_.header() + '\n';
  }

  bool has_room() const { return row_count_ < limit_ && cell_count_ < max_page_cells; }

  bool add(const Item& item) {
    row_count_ +=
        query_.as_array ? writer_.write(item, "\n", ",", body_) : writer_.write(item, "", "\n", body_);
    // A window that cuts through summaries has its ends read from the log, round by round.
    const Micros shortest = Summaries::lengths.front();
    const Round ends = std::min<Round>(item.rounds.size(), 1 + shortest / view_.timeline->period);
    cell_count_ += item.totals.size() * (query_.window % shortest == 0 ? 1 : ends);
    return has_room();
  }

  void send(std::optional<Round> next_from, Response& response) {
    if (next_from) response.set_header("Grove-Next-From", std::to_string(*next_from));
    const char* type = "application/x-ndjson";
    if (query_.format == Format::csv) type = csv_type;
    if (query_.format == Format::table) type = "text/plain; charset=utf-8";
    if (query_.as_array) {
      type = json_type;
      if (row_count_ != 0) body_.pop_back();
      body_ += fmt::format("\n], \"final_below\": {}, \"next_from\": {}}}\n", view_.final_below,
                           next_from ? std::to_string(*next_from) : "null");
    }
    response.set_header("Content-Type", type);
    response.body = std::move(body_);
  }

 private:
  const Query& query_;
  const View& view_;
  RowWriter writer_;
  std::size_t limit_;
  std::size_t row_count_ = 0;
  std::size_t cell_count_ = 0;
  std::string body_;
};

std::vector<SensorId> missing_sensors(const Backend& backend, const View& view, Round round,
                                      const Filter& filter) {
  const Campus& campus = view.campus();
  filter.check_metrics(campus);
  std::vector<SensorId> sensors = backend.store.reader().missing(view, {round, round + 1});
  std::erase_if(sensors, [&](SensorId sensor) {
    return !filter.admits(campus.metric_of(sensor).name, sensor_tags(campus, sensor));
  });
  return sensors;
}

}  // namespace

void results(const Backend& backend, const Request& request, Response& response) {
  const View view = backend.current_view();
  const Query query(request, view, {"limit"});
  const std::size_t limit = number_parameter(request, "limit").value_or(default_page_rows);
  if (limit == 0 || limit > max_page_rows) {
    throw UserError(fmt::format("limit must be from 1 to {}", max_page_rows));
  }
  Page page(query, view, limit);
  const auto add = [&](const Item& item) { return page.add(item); };
  Listing listing = backend.listing(query.window);
  RoundRange rest = query.rounds;
  rest.first = listing.list_final(view, rest, add);
  if (page.has_room() && !query.only_final) rest.first = listing.list_provisional(view, rest, add);
  const Round listed_end = query.only_final || query.window != 0 ? view.final_below : view.open_rounds().end;
  const bool has_more = !page.has_room() && rest.first < std::min(rest.end, listed_end);
  page.send(has_more ? std::optional(rest.first) : std::nullopt, response);
}

void latest(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"metric", "tag", "group_by", "format"});
  const View view = backend.current_view();
  const Query query(request, view, {});
  Page page(query, view, max_page_rows);
  const RoundReader& reader = backend.store.reader();
  const auto add_last = [&](RoundRange rounds, bool final) {
    const std::optional<Round> round = reader.last_with_reading(view, rounds);
    if (!round) return;
    RoundTable table;
    reader.read_some(view, {*round, *round + 1}, table);
    page.add({table.rounds, final, table.cells});
  };
  add_last(view.final_rounds(), true);
  add_last(overlap(view.open_rounds(), {0, backend.store.overdue_below()}), false);
  page.send(std::nullopt, response);
}

void missing(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"metric", "tag", "format"});
  const bool as_csv = choice_parameter(request, "format", {"json", "csv"}) == "csv";
  const Round round = parse_round(request.wildcards.front(), "the round");
  const View view = backend.current_view();
  const Campus& campus = view.campus();
  const char* status = round < view.final_below ? "final" : "provisional";
  std::vector<std::string> rows;
  for (const SensorId id : missing_sensors(backend, view, round, filter_of(request))) {
    const std::string& sensor = campus.sensors[id].name;
    const std::string& segment = campus.segments[campus.sensors[id].segment].name;
    const std::string& metric = campus.metric_of(id).name;
    rows.push_back(as_csv ? fmt::format("{},{},{},{},{}\n", round, status, csv_text(sensor),
                                        csv_text(segment), csv_text(metric))
                          : fmt::format("\n{{\"sensor\": {}, \"segment\": {}, \"metric\": {}}}",
                                        json_string(sensor), json_string(segment), json_string(metric)));
  }
  if (as_csv) {
    response.set_content(fmt::format("round,status,sensor,segment,metric\n{}", fmt::join(rows, "")),
                         csv_type);
  } else {
    response.set_content(fmt::format("{{\"round\": {}, \"status\": \"{}\", \"missing\": [{}\n]}}\n", round,
                                     status, fmt::join(rows, ",")),
                         json_type);
  }
}

}  // namespace grove::routes
