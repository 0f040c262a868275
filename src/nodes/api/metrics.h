#pragma once

#include "io/http/prometheus_text.h"
#include "nodes/api/health.h"

// The metrics of docs/monitoring.md.
namespace grove {

void add_health_metrics(const Health& health, PrometheusText& out);

// The newest final round that has a reading.
void add_result_metrics(const RoundReader& reader, const View& view, PrometheusText& out);

}  // namespace grove
