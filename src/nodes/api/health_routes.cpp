#include "nodes/api/health_routes.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "nodes/api/metrics.h"
#include "nodes/api/query.h"
#include "nodes/api/routes.h"
#include "nodes/api/status_json.h"

namespace grove {
namespace {

constexpr std::size_t max_search_bytes = 256;

// Those whose name or segment holds each word, in any case.
std::vector<SensorId> search_silent(const Health& health, std::string_view search) {
  if (search.size() > max_search_bytes)
    throw UserError(fmt::format("search is over {} bytes", max_search_bytes));
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(std::string(search)), boost::is_space(), boost::token_compress_on);
  const Campus& campus = health.view.campus();
  std::vector<SensorId> found;
  std::ranges::copy_if(health.sensors.silent, std::back_inserter(found), [&](SensorId id) {
    const Sensor& sensor = campus.sensors[id];
    const std::string names = boost::to_lower_copy(sensor.name + ' ' + campus.segments[sensor.segment].name);
    return std::ranges::all_of(words, [&](const std::string& word) { return boost::contains(names, word); });
  });
  return found;
}

std::string silent_csv(const Health& health, std::span<const SensorId> sensors) {
  const Campus& campus = health.view.campus();
  std::string text = "sensor,segment,metric,last_reading\n";
  for (const SensorId id : sensors) {
    const std::optional<Micros> heard_at = health.sensors.records[id].heard_at;
    text += fmt::format("{},{},{},{}\n", csv_text(campus.sensors[id].name),
                        csv_text(campus.segments[campus.sensors[id].segment].name),
                        csv_text(campus.metric_of(id).name), heard_at ? time_text(*heard_at) : "");
  }
  return text;
}

}  // namespace

std::shared_ptr<const Health> HealthRoutes::with_campus(const Backend& backend) {
  std::shared_ptr<const Health> health = monitor_.current(backend);
  if (!health->view.timeline) throw HttpError(503, "this replica does not know the campus yet; try again");
  return health;
}

void HealthRoutes::status(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"map"});
  const bool with_map = flag_parameter(request, "map", false);
  const std::shared_ptr<const Health> health = monitor_.current(backend);
  Pace pace(backend.store.turns(), request.cancellation);
  pace.step();
  response.set_content(status_json(*health, with_map), routes::json_type);
}

void HealthRoutes::silent(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"search", "limit", "format"});
  const bool as_csv = choice_parameter(request, "format", {"json", "csv"}) == "csv";
  const std::shared_ptr<const Health> health = with_campus(backend);
  Pace pace(backend.store.turns(), request.cancellation);
  pace.step();
  const std::vector<SensorId> found = search_silent(*health, request.param("search"));
  const std::size_t limit = std::min(number_parameter(request, "limit").value_or(found.size()), found.size());
  if (as_csv) {
    response.set_content(silent_csv(*health, std::span(found).first(limit)), "text/csv; charset=utf-8");
  } else {
    response.set_content(silent_json(*health, found, limit), routes::json_type);
  }
}

void HealthRoutes::ages(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"metric", "tag", "group_by"});
  const std::shared_ptr<const Health> health = with_campus(backend);
  Pace pace(backend.store.turns(), request.cancellation);
  pace.step();
  response.set_content(ages_json(*health, filter_of(request)), routes::json_type);
}

void HealthRoutes::metrics(const Backend& backend, const HttpRequest& /*request*/, HttpResponse& response) {
  response.shared_body = metrics_.get([&] { return backend.unsent.keep(metrics_text(backend)); });
  response.set_header("Content-Type", PrometheusText::content_type);
}

std::string HealthRoutes::metrics_text(const Backend& backend) {
  PrometheusText out;
  const bool is_current = backend.host.read_barrier(Backend::barrier_timeout);
  const bool serves = is_current && !backend.store.awaits_history(backend.catalog().view());
  out.single("grove_serving", "1 if this replica can answer about results.", serves ? 1 : 0);
  const std::shared_ptr<const Health> health =
      monitor_.current(backend, is_current ? backend.catalog().view().applied : 0);
  Pace pace(backend.store.turns(), {});
  pace.step();
  add_health_metrics(*health, out);
  if (is_current && health->view.timeline) add_result_metrics(*health, backend.store, pace, out);
  return std::move(out).text();
}

}  // namespace grove
