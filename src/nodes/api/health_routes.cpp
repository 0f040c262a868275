#include "nodes/api/health_routes.h"

#include <fmt/format.h>

#include "io/net/event_loop.h"
#include "nodes/api/limited_status.h"
#include "nodes/api/metrics.h"
#include "nodes/api/query.h"
#include "nodes/api/reading.h"
#include "nodes/api/routes.h"
#include "nodes/api/sensor_list.h"
#include "nodes/api/status_json.h"
#include "protocol/collector/collector.h"

namespace grove {
namespace {

std::vector<SensorId> search_silent(const Health& health, const SensorSearch& search,
                                    const TagChoice* limit) {
  const Campus& campus = health.view.campus();
  const VisibleSeries visible(*health.view.timeline, limit);
  std::vector<SensorId> found;
  std::ranges::copy_if(health.sensors.silent, std::back_inserter(found), [&](SensorId id) {
    return visible.has_now(campus.sensors[id].series) && search.finds(campus, id);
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
  // An edit may have taken sensors from a limited token.
  if (const View now = backend.store.view();
      health->view.timeline && now.timeline && &now.campus() != &health->view.campus())
    health = monitor_.current(backend, now.applied);
  if (!health->view.timeline) throw HttpError(503, "this replica does not know the campus yet; try again");
  return health;
}

void HealthRoutes::status(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"map"});
  const bool with_map = flag_parameter(request, "map", false);
  const std::shared_ptr<const Health> health =
      request.limit ? with_campus(backend) : monitor_.current(backend);
  Pace pace(backend.store.turns(), request.cancellation);
  pace.step();
  response.set_content(
      request.limit ? limited_status_json(*health, *request.limit) : status_json(*health, with_map),
      routes::json_type);
}

void HealthRoutes::silent(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"search", "limit", "format"});
  const bool as_csv = choice_parameter(request, "format", {"json", "csv"}) == "csv";
  const std::shared_ptr<const Health> health = with_campus(backend);
  const std::size_t most = number_parameter(request, "limit").value_or(max_sensor_ids);
  const Reading reading(backend, request, {.sensor_rows = most});
  const std::vector<SensorId> found =
      search_silent(*health, SensorSearch(request.param("search")), request.limit.get());
  const std::size_t limit = std::min(most, found.size());
  if (as_csv) {
    response.set_content(silent_csv(*health, std::span(found).first(limit)), "text/csv; charset=utf-8");
  } else {
    response.set_content(silent_json(*health, found, limit), routes::json_type);
  }
}

void HealthRoutes::sensors(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"metric", "tag", "search", "outliers", "limit", "format"});
  const std::string format = choice_parameter(request, "format", {"json", "csv", "table"});
  const std::shared_ptr<const Health> health = with_campus(backend);
  const SensorList::Choice choice{filter_of(request, health->view.campus()),
                                  SensorSearch(request.param("search")),
                                  flag_parameter(request, "outliers", false),
                                  number_parameter(request, "limit").value_or(max_sensor_ids)};
  const Reading reading(backend, request, {.sensor_rows = choice.limit});
  const SampleBoard board =
      backend.on_loop([](Collector& collector, const ReplicaStatus&) { return collector.samples(); });
  const SensorList list(*health, board, EventLoop::now(), choice);
  if (format == "json") response.set_content(list.json(), routes::json_type);
  if (format == "csv") response.set_content(list.csv(), "text/csv; charset=utf-8");
  if (format == "table") response.set_content(list.table(), "text/plain; charset=utf-8");
}

void HealthRoutes::ages(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  allow_only(request, {"metric", "tag", "group_by"});
  const std::shared_ptr<const Health> health = with_campus(backend);
  const Reading reading(backend, request, {});
  response.set_content(ages_json(*health, filter_of(request, health->view.campus())), routes::json_type);
}

void HealthRoutes::metrics(const Backend& backend, const HttpRequest& /*request*/, HttpResponse& response) {
  response.shared_body = metrics_.get([&] { return backend.unsent.keep(metrics_text(backend)); });
  response.set_header("Content-Type", PrometheusText::content_type);
}

std::string HealthRoutes::metrics_text(const Backend& backend) {
  PrometheusText out;
  const bool is_current = backend.host.read_barrier(Backend::barrier_timeout);
  out.single("grove_serving", "1 if this replica can answer about results.", is_current ? 1 : 0);
  const std::shared_ptr<const Health> health =
      monitor_.current(backend, is_current ? backend.store.view().applied : 0);
  Pace pace(backend.store.turns(), {});
  pace.step();
  add_health_metrics(*health, out);
  if (is_current && health->view.timeline) add_result_metrics(*health, backend.store.view(), pace, out);
  return std::move(out).text();
}

}  // namespace grove
