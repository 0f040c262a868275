#pragma once

#include "nodes/api/backend.h"

// One function for each path of docs/openapi.yaml.
namespace grove::routes {

using Request = HttpRequest;
using Response = HttpResponse;

inline constexpr const char* json_type = "application/json";
inline constexpr const char* binary_type = "application/octet-stream";

struct ResultsPage {
  RoundRange rest;     // What further pages would list.
  std::string header;  // The line with which the page begins, if its format has one.
};

// Returns false if the cache lacks the answer. The view must be current.
bool give_kept_page(const Backend& backend, const View& view, const Request& request, Response& response);
// Streams::results answers with one or all of these. The replica must be current.
ResultsPage results_page(const Backend& backend, const Request& request, Response& response);
void latest(const Backend& backend, const Request& request, Response& response);
void missing(const Backend& backend, const Request& request, Response& response);
void prometheus_read(const Backend& backend, const Request& request, Response& response);
void zone(const Backend& backend, const Request& request, Response& response);
void zones(const Backend& backend, const Request& request, Response& response);

void found(const Backend& backend, const Request& request, Response& response);
void apply(const Backend& backend, const Request& request, Response& response);
void change_replicas(const Backend& backend, const Request& request, Response& response);
void move_lead(const Backend& backend, const Request& request, Response& response);
void override_wait(const Backend& backend, const Request& request, Response& response);
void edit_progress(const Backend& backend, const Request& request, Response& response);
void retire(const Backend& backend, const Request& request, Response& response);

}  // namespace grove::routes
