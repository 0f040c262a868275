#include "clients/gateway/http_input.h"

#include <fmt/format.h>

#include "io/http/http_server.h"
#include "io/http/prometheus_text.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_body_bytes = std::size_t{16} << 20;  // Both before and after decompression.

void write_lines(const DevicePattern& pattern, const InputContext& context, const HttpRequest& request,
                 HttpResponse& response) {
  if (request.header("Content-Type").starts_with("multipart/")) {
    throw HttpError(415, "send the lines as the body itself, plain or in gzip");
  }
  const std::optional<std::int64_t> unit_ns = precision_ns(request.param("precision"));
  if (!unit_ns) throw HttpError(400, "precision must be ns, us, ms, s, m or h");
  if (!context.intake.has_room()) {
    response.set_header("Retry-After", "1");
    throw HttpError(503, "the spool is full, or this new gateway has not reached the collector yet");
  }
  const Micros now = unix_now();
  Batch batch(context.table, now);
  parse_lines(request.body, *unit_ns, pattern, batch);
  Intake::Refusals refusals;
  try {
    refusals = context.intake.take(batch, now);
  } catch (const std::exception& error) {
    context.fail(std::current_exception());
    throw HttpError(503, error.what());
  }
  response.status = 204;
  if (refusals.count == 0) return;
  // These words tell Telegraf that the rest was taken and that a retry would not help.
  throw HttpError(400, fmt::format("partial write: {} dropped={}", refusals.first, refusals.count));
}

HttpService make_service(const HttpSettings& settings, const InputContext& context,
                         std::function<std::string()> metrics) {
  HttpService service;
  const auto scrape = [metrics = std::move(metrics)](const HttpRequest&, HttpResponse& response) {
    response.set_content(metrics(), PrometheusText::content_type);
  };
  service.routes.push_back({"GET", "/metrics", scrape});
  if (!settings.takes_writes) return service;
  for (const char* path : {"/write", "/api/v2/write"}) {
    service.routes.push_back({"POST", path, std::bind_front(write_lines, settings.device_pattern, context),
                              Access::token, max_body_bytes});
  }
  const auto ping = [](const HttpRequest&, HttpResponse& response) { response.status = 204; };
  service.routes.push_back({"GET", "/ping", ping, Access::open});
  // Telegraf's InfluxDB 1 output starts with CREATE DATABASE.
  const auto query = [](const HttpRequest&, HttpResponse& response) {
    response.set_content(R"({"results":[{"statement_id":0}]})", "application/json");
  };
  service.routes.push_back({"POST", "/query", query, Access::token, max_body_bytes});
  return service;
}

}  // namespace

HttpInput::HttpInput(const HttpSettings& settings, const InputContext& context,
                     std::function<std::string()> metrics)
    : server_(
          std::make_unique<HttpServer>(settings.server, make_service(settings, context, std::move(metrics)))),
      url_(fmt::format("{}://{}:{}", settings.server.certificate.empty() ? "http" : "https",
                       settings.server.host, server_->port())) {}

HttpInput::~HttpInput() = default;

}  // namespace grove::gateway
