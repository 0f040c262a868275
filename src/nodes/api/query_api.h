#pragma once

#include "nodes/api/routes.h"
#include "nodes/samples/catalogs.h"

namespace grove {

// Prometheus's query API. Each function answers one path below /api/v1/, by GET and by POST. For any thread.
class QueryApi {
 public:
  using Request = routes::Request;
  using Response = routes::Response;

  static constexpr std::string_view prefix = "/api/v1/";
  static constexpr std::size_t max_body_bytes = std::size_t{1} << 20;

  void query(const Backend& backend, const Request& request, Response& response);
  void query_range(const Backend& backend, const Request& request, Response& response);
  void series(const Backend& backend, const Request& request, Response& response);
  void labels(const Backend& backend, const Request& request, Response& response);
  void label_values(const Backend& backend, const Request& request, Response& response);
  void metadata(const Backend& backend, const Request& request, Response& response);
  void build_info(const Backend& backend, const Request& request, Response& response);
  // Grafana asks every data source for these. Grove has none.
  void rules(const Backend& backend, const Request& request, Response& response);
  void exemplars(const Backend& backend, const Request& request, Response& response);

  // For an HttpService. On these paths an error is written as Prometheus does it, and the token may be the
  // password of a login, for which every client of Prometheus has a setting.
  static void write_error(const Request& request, std::string_view message, Response& response);
  static std::optional<std::string> find_login(const Request& request);

 private:
  Catalogs catalogs_;
};

}  // namespace grove
