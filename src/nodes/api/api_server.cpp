#include "nodes/api/api_server.h"

#include "io/http/access_check.h"
#include "io/http/http_server.h"
#include "nodes/api/health_routes.h"
#include "nodes/api/query_api.h"
#include "nodes/api/routes.h"
#include "nodes/api/site_routes.h"
#include "nodes/api/streams.h"
#include "nodes/api/token_routes.h"
#include "nodes/remote_read/read_request.h"
#include "nodes/web/embedded_files.h"
#include "protocol/consensus/replicated_log.h"
#include "results/complete_cursor.h"
#include "results/visible_series.h"
#include "store/query.h"

namespace grove {

class ApiServer::Routes {
 public:
  Routes(const ApiSettings& settings, ResultStore& store, ApiHost& host)
      : backend_{store, host},
        server_(settings, {.routes = with_query_api(all_routes()),
                           .find_login = QueryApi::find_login,
                           .write_error = QueryApi::write_error,
                           .limits = {.connections = HttpLimits().connections + Streams::max_narrow_streams},
                           .run_large_write = std::bind_front(&Turns::run_soon, &store.turns())}) {}

  int port() const { return server_.port(); }
  void reload(const ApiSettings& settings) { server_.reload(settings); }

 private:
  static constexpr std::size_t max_names_bytes = 16 << 20;
  static constexpr std::size_t max_wish_bytes = 16 << 10;

  std::vector<HttpRoute> all_routes() {
    return {
        open_to_limited({"GET", "/v1/results", handler(std::bind_front(&Streams::results, &streams_)),
                         Access::token, 0, /*is_query=*/true}),
        open_to_limited({"GET", "/v1/latest", handler(routes::latest), Access::token, 0, /*is_query=*/true}),
        open_to_limited(
            {"GET", "/v1/rounds/*/missing", handler(routes::missing), Access::token, 0, /*is_query=*/true}),
        open_to_limited({"GET", "/v1/events", handler(std::bind_front(&Streams::events, &streams_))}),
        open_to_limited({"POST", "/v1/events", handler(std::bind_front(&Streams::events, &streams_)),
                         Access::token, CompleteCursor::max_text_bytes}),
        open_to_limited({"GET", "/v1/status", handler(std::bind_front(&HealthRoutes::status, &health_))}),
        open_to_limited({"GET", "/v1/silent", handler(std::bind_front(&HealthRoutes::silent, &health_))}),
        open_to_limited({"GET", "/v1/sensors", handler(std::bind_front(&HealthRoutes::sensors, &health_)),
                         Access::token, 0, /*is_query=*/true}),
        open_to_limited({"GET", "/v1/ages", handler(std::bind_front(&HealthRoutes::ages, &health_))}),
        open_to_limited({"GET", "/v1/zone", handler(routes::zone)}),
        open_to_limited({"GET", "/v1/zones", handler(routes::zones)}),
        open_to_limited({"POST", "/api/v1/read", handler(routes::prometheus_read), Access::token,
                         remote_read::max_request_bytes, /*is_query=*/true, "snappy"}),
        {"GET", "/v1/sums", handler(std::bind_front(&Streams::sums, &streams_))},
        {"GET", "/metrics", handler(std::bind_front(&HealthRoutes::metrics, &health_))},
        {"GET", "/v1/tokens", handler(routes::list_tokens), Access::admin},
        {"POST", "/v1/tokens", handler(routes::change_tokens), Access::admin},
        {"GET", "/v1/campus", handler(std::bind_front(&SiteRoutes::campus, &sites_)), Access::site},
        {"GET", "/v1/hosts", handler(SiteRoutes::list_hosts), Access::admin},
        {"POST", "/v1/hosts", handler(std::bind_front(&SiteRoutes::hosts, &sites_)), Access::gateway,
         SiteRoutes::max_report_bytes},
        {"POST", "/v1/campus", handler(routes::apply), Access::admin, max_entry_bytes},
        {"POST", "/v1/edit-progress", handler(routes::edit_progress), Access::admin, max_names_bytes},
        {"POST", "/v1/found", handler(routes::found), Access::admin},
        {"POST", "/v1/lead", handler(routes::move_lead), Access::admin},
        {"POST", "/v1/override", handler(routes::override_wait), Access::admin},
        {"POST", "/v1/replicas", handler(routes::change_replicas), Access::admin, max_wish_bytes},
        {"POST", "/v1/retire", handler(routes::retire), Access::admin, max_names_bytes},
        // The page holds no data, and asks for the token itself.
        {"GET", "*", page, Access::open},
    };
  }

  std::vector<HttpRoute> with_query_api(std::vector<HttpRoute> routes) {
    const std::array paths{std::pair{"query", &QueryApi::query},
                           std::pair{"query_range", &QueryApi::query_range},
                           std::pair{"series", &QueryApi::series},
                           std::pair{"labels", &QueryApi::labels},
                           std::pair{"label/*/values", &QueryApi::label_values},
                           std::pair{"metadata", &QueryApi::metadata},
                           std::pair{"status/buildinfo", &QueryApi::build_info},
                           std::pair{"rules", &QueryApi::rules},
                           std::pair{"query_exemplars", &QueryApi::exemplars}};
    for (const auto& [path, answer] : paths) {
      for (const std::string method : {"GET", "POST"}) {
        // Before the page, which takes any path.
        routes.insert(routes.end() - 1,
                      open_to_limited({method, std::string(QueryApi::prefix) + path,
                                       handler(std::bind_front(answer, &query_api_)), Access::token,
                                       method == "POST" ? QueryApi::max_body_bytes : 0, /*is_query=*/true}));
      }
    }
    return routes;
  }

  // For a route that keeps to HttpRequest::limit in all that it says, errors too.
  HttpRoute open_to_limited(HttpRoute route) {
    route.access = Access::limited;
    route.admit_body = [this](const HttpRequest& request) { routes::check_limited_token(backend_, request); };
    route.handler = [this, handler = route.handler](const HttpRequest& request, HttpResponse& response) {
      routes::with_limit(backend_, request, response, handler);
    };
    return route;
  }

  template <class Route>
  HttpRoute::Handler handler(Route route) {
    return [this, route](const HttpRequest& request, HttpResponse& response) {
      try {
        route(backend_, request, response);
      } catch (const store::RoundsDropped& dropped) {
        throw HttpError(410, dropped.what());
      } catch (const SplitSeries& split) {
        throw HttpError(403, split.what());
      } catch (const store::DamagedBlock& damage) {
        throw HttpError(503, damage.what());
      }
      if (!response.body.empty())
        response.shared_body = backend_.unsent.keep(std::move(response.body), limited_token_of(request));
    };
  }

  static void page(const HttpRequest& request, HttpResponse& response) {
    const std::optional<web::EmbeddedFile> file = web::find_file(request.path);
    if (!file) throw HttpError(404, "no such path");
    response.set_header("Content-Security-Policy", std::string(web::content_security_policy));
    response.set_content(std::string(file->content), file->content_type);
  }

  Backend backend_;
  HealthRoutes health_;
  SiteRoutes sites_;
  Streams streams_;
  QueryApi query_api_;
  HttpServer server_;  // Last, so that its threads end first.
};

ApiServer::ApiServer(const ApiSettings& settings, ResultStore& store, ApiHost& host)
    : routes_(std::make_unique<Routes>(settings, store, host)) {}

ApiServer::~ApiServer() = default;

void ApiServer::reload(const ApiSettings& settings) { routes_->reload(settings); }

int ApiServer::port() const { return routes_->port(); }

}  // namespace grove
