#pragma once

#include "io/http/prometheus_text.h"
#include "nodes/api/health.h"

namespace grove {

// A replica or a relay that is far slower than its peers. A gateway reports its own hosts.
struct SlowPart {
  std::string kind;  // "replica" or "relay".
  std::string name;
  std::string cause;  // "disk", "processor" or "network".
  bool is_passed_over = false;
  std::string sentence;
};

std::vector<SlowPart> slow_parts(const Health& health);
bool is_passed_over(const Health& health, NodeId relay);
// Nothing unless a leader has said.
std::optional<Micros> lag_of(const Health& health, ReplicaId replica);

// These two also cover the replicas' lags.
std::vector<std::string> slowness_problems(const Health& health);
void add_slowness_metrics(const Health& health, PrometheusText& out);

}  // namespace grove
