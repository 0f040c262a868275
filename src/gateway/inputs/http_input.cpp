#include "gateway/inputs/http_input.h"

#include <fmt/format.h>

#include <thread>

#include "gateway/hosts/forwarder.h"
#include "gateway/inputs/influx_query.h"
#include "gateway/inputs/line_writer.h"
#include "io/http/header_values.h"
#include "io/http/http_server.h"
#include "io/http/prometheus_text.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

using forwarding::max_body_bytes;

// The release that has both the v1 and the v2 write path: clients choose their protocol by it.
constexpr const char* influx_version = "1.8.10";
constexpr std::array write_paths{"/write", "/api/v2/write", "/api/v3/write_lp"};
constexpr std::string_view json_type = "application/json";

// Here or at the primary.
void answer_for_gateway(LineWriter& writer, Forwarder& forwarder, const HttpRequest& request,
                        HttpResponse& response) {
  std::optional<SegmentNames> segments;
  const auto must_keep_from_primary = [&] {
    const SegmentNames unproved = forwarder.unproved_segments();
    if (!unproved.empty() && !segments) segments = writer.segments_in(request);
    return std::ranges::any_of(unproved, [&](const std::string& name) { return segments->contains(name); });
  };
  // Senders wait through a change of the roster, as they do at the primary.
  for (const Micros deadline = Intake::now().steady + Forwarder::time_to_take_over;;
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    const bool has_waited = Intake::now().steady >= deadline;
    if (!forwarder.has_primary()) {
      if (has_waited || !forwarder.expects_primary() || writer.has_room())
        return writer.answer(request, response, {});
    } else if (!must_keep_from_primary()) {
      return forwarder.forward(request, response);
    } else if (has_waited) {
      throw HttpError(503, "the host that serves this gateway lacks the key of these sensors' segment");
    }
  }
}

void refuse_multipart(const HttpRoute::Handler& write, const HttpRequest& request, HttpResponse& response) {
  if (starts_in_any_case(request.header("Content-Type"), "multipart/"))
    throw HttpError(415, "send the lines as the body itself, plain or in gzip");
  write(request, response);
}

void answer_ping(const HttpRequest& request, HttpResponse& response) {
  const std::string_view verbose = request.param("verbose");
  if (verbose.empty() || verbose == "0" || verbose == "false") {
    response.status = 204;
  } else {
    response.set_content(fmt::format(R"({{"version":"{}"}})", influx_version), json_type);
  }
}

void answer_health(const HttpRequest&, HttpResponse& response) {
  response.set_content(
      fmt::format(R"({{"name":"grove","message":"alive","status":"pass","checks":[],"version":"{}"}})",
                  influx_version),
      json_type);
}

// InfluxDB 1 takes a password in three places. The user's name does not matter here.
std::optional<std::string> find_password(const HttpRequest& request) {
  if (!request.param("p").empty()) return std::string(request.param("p"));
  const std::string_view login = credentials_in(request.header("Authorization"), "Token");
  const std::size_t colon = login.find(':');
  if (colon != std::string_view::npos) return std::string(login.substr(colon + 1));
  return request.basic_password();
}

void write_error(const HttpRequest& request, std::string_view message, HttpResponse& response) {
  if (!request.path.starts_with("/api/v2/")) return write_json_error(request, message, response);
  static const std::map<int, std::string_view> codes = {
      {401, "unauthorized"},       {403, "forbidden"},         {404, "not found"},
      {405, "method not allowed"}, {413, "request too large"}, {415, "unsupported media type"},
      {429, "too many requests"},  {500, "internal error"},    {503, "unavailable"}};
  const auto code = codes.find(response.status);
  response.set_content(fmt::format(R"({{"code":"{}","message":{}}})",
                                   code == codes.end() ? "invalid" : code->second, json_string(message)),
                       json_type);
}

HttpService make_service(const HttpSettings& settings, LineWriter& writer, Forwarder& forwarder,
                         std::function<std::string()> metrics) {
  HttpService service;
  const auto scrape = [metrics = std::move(metrics)](const HttpRequest&, HttpResponse& response) {
    response.set_content(metrics(), PrometheusText::content_type);
  };
  service.routes.push_back({"GET", "/metrics", scrape});
  if (!settings.takes_writes) return service;
  const HttpRoute::Handler for_gateway =
      std::bind_front(answer_for_gateway, std::ref(writer), std::ref(forwarder));
  for (const char* path : write_paths) {
    service.routes.push_back(
        {"POST", path, std::bind_front(refuse_multipart, for_gateway), Access::token, max_body_bytes});
  }
  service.routes.push_back({"GET", "/query", answer_influx_query});
  service.routes.push_back({"POST", "/query", answer_influx_query, Access::token, max_body_bytes});
  service.routes.push_back({"GET", "/ping", answer_ping, Access::open});
  service.routes.push_back({"GET", "/health", answer_health, Access::open});
  service.routes.push_back({"GET", "/ready", for_gateway, Access::open});
  service.headers = {{"X-Influxdb-Version", influx_version}, {"X-Influxdb-Build", "Grove"}};
  service.find_login = find_password;
  // This sees every 503, also those of the server itself.
  service.write_error = [&writer](const HttpRequest& request, std::string_view message,
                                  HttpResponse& response) {
    if (response.status == 503 && std::ranges::count(write_paths, request.path) > 0)
      writer.note_refusal(request, response);
    write_error(request, message, response);
  };
  return service;
}

}  // namespace

HttpInput::HttpInput(const HttpSettings& settings, LineWriter& writer, Forwarder& forwarder,
                     std::function<std::string()> metrics)
    : server_(std::make_unique<HttpServer>(settings.server,
                                           make_service(settings, writer, forwarder, std::move(metrics)))),
      url_(fmt::format("{}://{}:{}", settings.server.certificate.empty() ? "http" : "https",
                       settings.server.host, server_->port())) {}

HttpInput::~HttpInput() = default;

}  // namespace grove::gateway
