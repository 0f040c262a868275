#include "clients/gateway/http_input.h"

#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include "io/http/http_server.h"
#include "io/http/prometheus_text.h"

namespace grove::gateway {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::size_t max_body_bytes = std::size_t{16} << 20;  // Both before and after decompression.

[[noreturn]] void refuse_as_too_large() { throw HttpError(413, "a request may hold 16 MiB at most"); }

std::string gunzip(std::string zipped) {
  const auto text = std::make_unique_for_overwrite<char[]>(max_body_bytes);
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = reinterpret_cast<std::uint8_t*>(zipped.data());
  state->avail_in = static_cast<std::uint32_t>(zipped.size());
  state->next_out = reinterpret_cast<std::uint8_t*>(text.get());
  state->avail_out = max_body_bytes;
  const bool is_valid = isal_inflate(state.get()) == ISAL_DECOMP_OK;
  if (is_valid && state->block_state == ISAL_BLOCK_FINISH && state->avail_in == 0) {
    return {text.get(), state->total_out};
  }
  if (state->avail_out == 0) refuse_as_too_large();
  throw HttpError(400, "the body is not one whole gzip stream");
}

std::string read_body(const Request& request, const Response& response, const httplib::ContentReader& read) {
  const std::string encoding = request.get_header_value("Content-Encoding");
  if (request.is_multipart_form_data() ||
      !(encoding.empty() || encoding == "identity" || encoding == "gzip")) {
    throw HttpError(415, "send the lines as the body itself, plain or in gzip");
  }
  // The library would inflate a stream that is cut short without a word, and a cut number is a wrong reading.
  const_cast<Request&>(request).headers.erase("Content-Encoding");
  std::string body;
  const bool is_whole = read(
      [&](const char* bytes, std::size_t size) { return body.append(bytes, size).size() <= max_body_bytes; });
  if (body.size() > max_body_bytes || response.status == 413) refuse_as_too_large();
  if (!is_whole) throw HttpError(400, "the body ends early");
  return encoding == "gzip" ? gunzip(std::move(body)) : body;
}

void write_lines(const Request& request, std::string_view body, const DevicePattern& pattern,
                 const InputContext& context, Response& response) {
  const std::optional<std::int64_t> unit_ns = precision_ns(request.get_param_value("precision"));
  if (!unit_ns) throw HttpError(400, "precision must be ns, us, ms, s, m or h");
  if (!context.intake.has_room()) {
    response.set_header("Retry-After", "1");
    return set_error(response, 503,
                     "the spool is full, or this new gateway has not reached the collector yet");
  }
  const Micros now = unix_now();
  Batch batch(context.table, now);
  parse_lines(body, *unit_ns, pattern, batch);
  try {
    const Intake::Refusals refusals = context.intake.take(batch, now);
    response.status = 204;
    if (refusals.count == 0) return;
    // These words tell Telegraf that the rest was taken and that a retry would not help.
    set_error(response, 400, fmt::format("partial write: {} dropped={}", refusals.first, refusals.count));
  } catch (const std::exception& error) {
    set_error(response, 503, error.what());
    context.fail(std::current_exception());
  }
}

void route_writes(httplib::Server& routes, const DevicePattern& pattern, const InputContext& context) {
  routes.Post("/write|/api/v2/write", [pattern, context](const Request& request, Response& response,
                                                         const httplib::ContentReader& read) {
    write_lines(request, read_body(request, response, read), pattern, context, response);
  });
  routes.Get("/ping", [](const Request&, Response& response) { response.status = 204; });
  // Telegraf's InfluxDB 1 output starts with CREATE DATABASE.
  routes.Post("/query", [](const Request& request, Response& response, const httplib::ContentReader& read) {
    read_body(request, response, read);
    response.set_content(R"({"results":[{"statement_id":0}]})", "application/json");
  });
}

}  // namespace

HttpInput::HttpInput(const HttpSettings& settings, const InputContext& context,
                     std::function<std::string()> metrics)
    : server_(std::make_unique<HttpServer>(settings.server)),
      url_(fmt::format("{}://{}:{}", settings.server.certificate.empty() ? "http" : "https",
                       settings.server.host, server_->port())) {
  httplib::Server& routes = server_->routes();
  routes.set_payload_max_length(max_body_bytes);
  routes.Get("/metrics", [metrics = std::move(metrics)](const Request&, Response& response) {
    response.set_content(metrics(), PrometheusText::content_type);
  });
  if (settings.takes_writes) route_writes(routes, settings.device_pattern, context);
  server_->start([](const std::string& path) { return path == "/ping"; }, /*writes_need_admin=*/false);
}

HttpInput::~HttpInput() = default;

}  // namespace grove::gateway
