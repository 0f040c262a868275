#pragma once

#include "io/http/prometheus_text.h"
#include "nodes/api/health.h"

// docs/monitoring.md lists these metrics.
namespace grove {

void add_health_metrics(const Health& health, PrometheusText& out);
// Each series over its last minute, or longer if its sensors are slow. `health` must have a campus.
void add_result_metrics(const Health& health, View view, Pace& pace, PrometheusText& out);

}  // namespace grove
