#pragma once

#include "nodes/api/health_monitor.h"

namespace grove {

// The paths of docs/openapi.yaml that describe health. They answer even while results cannot be read.
class HealthRoutes {
 public:
  void status(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void silent(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void sensors(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void ages(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void metrics(const Backend& backend, const HttpRequest& request, HttpResponse& response);

 private:
  // Throws a 503 until the replica knows the campus.
  std::shared_ptr<const Health> with_campus(const Backend& backend);
  std::string metrics_text(const Backend& backend);

  HealthMonitor monitor_;
  CommonAnswer metrics_;
};

}  // namespace grove
