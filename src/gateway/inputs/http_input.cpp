#include "gateway/inputs/http_input.h"

#include <fmt/format.h>

#include "gateway/inputs/retry_guard.h"
#include "gateway/payloads/text.h"
#include "io/http/header_values.h"
#include "io/http/http_server.h"
#include "io/http/prometheus_text.h"
#include "io/http/quota.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_body_bytes = std::size_t{16} << 20;  // Both before and after decompression.
// A batch takes up to ten times the memory of its lines, so large bodies wait for their turns.
constexpr std::size_t small_body_bytes = std::size_t{64} << 10;
constexpr std::size_t max_bytes_in_batches = 2 * max_body_bytes;

// The release that has both the v1 and the v2 write path: clients choose their protocol by it.
constexpr const char* influx_version = "1.8.10";
constexpr std::string_view json_type = "application/json";

bool is_v3(const HttpRequest& request) { return request.path.starts_with("/api/v3/"); }

// The lines that are known for the present table.
class LineMemory {
 public:
  struct Edition {
    explicit Edition(const std::shared_ptr<const SensorTable>& given) : table(given), lines(*given) {}

    std::shared_ptr<const SensorTable> table;
    KnownLines lines;
  };

  std::shared_ptr<Edition> present(const InputContext& context) {
    const std::scoped_lock lock(mutex_);
    const std::shared_ptr<const SensorTable> table = context.table();
    if (!edition_ || edition_->table != table) edition_ = std::make_shared<Edition>(table);
    return edition_;
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<Edition> edition_;
};

void write_lines(const std::optional<DevicePattern>& pattern, const std::shared_ptr<LineMemory>& memory,
                 const std::shared_ptr<Quota>& batch_bytes, RetryGuard& retries, const InputContext& context,
                 const HttpRequest& request, HttpResponse& response) {
  if (starts_in_any_case(request.header("Content-Type"), "multipart/")) {
    throw HttpError(415, "send the lines as the body itself, plain or in gzip");
  }
  const std::string_view precision = request.param("precision");
  const std::optional<std::int64_t> unit_ns =
      precision_ns(precision.empty() && is_v3(request) ? "auto" : precision);
  if (!unit_ns) throw HttpError(400, "precision must be ns, us, ms, s, m, h or auto");
  Quota::Share turn(*batch_bytes);
  if (request.body.size() > small_body_bytes) turn.take(request.body.size(), {});
  if (!context.intake.has_room()) {
    response.set_header("Retry-After", "1");
    throw HttpError(
        503, "the spool is full, or this gateway holds no lease: it is new, a standby, or handing over");
  }
  const Micros now = unix_now();
  const std::shared_ptr<LineMemory::Edition> edition = memory->present(context);
  Batch batch(*edition->table, now);
  parse_lines(request.body, *unit_ns, pattern, batch, &edition->lines);
  batch.order_hold_ends_by_time();
  batch.can_be_resent = true;
  const bool has_broken_value = batch.refused_counts[static_cast<std::size_t>(Verdict::not_a_number)] > 0;
  if ((batch.malformed_count > 0 || has_broken_value) && is_v3(request) &&
      request.param("accept_partial") == "false") {
    throw HttpError(400, fmt::format("nothing was written: {}",
                                     batch.loss_count > 0 ? batch.first_loss : "a value is not a number"));
  }
  std::optional<Refusals> refusals;
  try {
    refusals = retries.take(batch, response);
  } catch (const std::exception& error) {
    context.fail(std::current_exception());
    throw HttpError(503, error.what());
  }
  if (!refusals) {
    response.set_header("Retry-After", "1");
    throw HttpError(503,
                    "a line has no timestamp, and may be the retry of a write that still awaits its answer");
  }
  response.status = 204;
  if (batch.loss_count + refusals->count == 0) return;
  // These words tell Telegraf that the rest was taken and that a retry would not help.
  throw HttpError(400, fmt::format("partial write: {} dropped={}",
                                   batch.loss_count > 0 ? batch.first_loss : refusals->first,
                                   batch.loss_count + refusals->count - refusals->kept_count));
}

// Clients create or list their database before they write.
void answer_query(const HttpRequest& request, HttpResponse& response) {
  if (starts_like(request.param("q"), "select")) {
    throw HttpError(400, "this gateway only takes writes: read results from Grove's API");
  }
  response.set_content(R"({"results":[{"statement_id":0}]})", json_type);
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

void answer_ready(const InputContext& context, const HttpRequest&, HttpResponse& response) {
  if (!context.intake.has_room()) throw HttpError(503, "this gateway takes no writes at present");
  response.set_content(R"({"status":"ready"})", json_type);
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

HttpService make_service(const HttpSettings& settings, RetryGuard& retries, const InputContext& context,
                         std::function<std::string()> metrics) {
  HttpService service;
  const auto scrape = [metrics = std::move(metrics)](const HttpRequest&, HttpResponse& response) {
    response.set_content(metrics(), PrometheusText::content_type);
  };
  service.routes.push_back({"GET", "/metrics", scrape});
  if (!settings.takes_writes) return service;
  const auto memory = std::make_shared<LineMemory>();
  const auto batch_bytes = std::make_shared<Quota>(max_bytes_in_batches);
  for (const char* path : {"/write", "/api/v2/write", "/api/v3/write_lp"}) {
    service.routes.push_back({"POST", path,
                              std::bind_front(write_lines, settings.device_pattern, memory, batch_bytes,
                                              std::ref(retries), context),
                              Access::token, max_body_bytes});
  }
  service.routes.push_back({"GET", "/query", answer_query});
  service.routes.push_back({"POST", "/query", answer_query, Access::token, max_body_bytes});
  service.routes.push_back({"GET", "/ping", answer_ping, Access::open});
  service.routes.push_back({"GET", "/health", answer_health, Access::open});
  service.routes.push_back({"GET", "/ready", std::bind_front(answer_ready, context), Access::open});
  service.headers = {{"X-Influxdb-Version", influx_version}, {"X-Influxdb-Build", "Grove"}};
  service.find_login = find_password;
  service.write_error = write_error;
  return service;
}

}  // namespace

HttpInput::HttpInput(const HttpSettings& settings, const InputContext& context,
                     std::function<std::string()> metrics)
    : retries_(std::make_unique<RetryGuard>(context.intake)),
      server_(std::make_unique<HttpServer>(settings.server,
                                           make_service(settings, *retries_, context, std::move(metrics)))),
      url_(fmt::format("{}://{}:{}", settings.server.certificate.empty() ? "http" : "https",
                       settings.server.host, server_->port())) {}

HttpInput::~HttpInput() = default;

}  // namespace grove::gateway
