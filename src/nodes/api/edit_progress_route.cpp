#include <nlohmann/json.hpp>

#include "io/net/event_loop.h"
#include "nodes/api/commit_wait.h"
#include "nodes/api/query.h"
#include "nodes/api/routes.h"
#include "protocol/collector/collector.h"
#include "protocol/consensus/replica_status.h"

namespace grove::routes {
namespace {

using nlohmann::json;

SegmentIds segments_in(const std::string& body) try {
  return json::parse(body).at("segments").get<SegmentIds>();
} catch (const json::exception&) {
  throw UserError(R"(the body must be like {"segments": [0, 7]})");
}

json describe(const EditProgress& progress) {
  json unseated = json::array();
  for (const auto& [sensor, seated_as] : progress.unseated)
    unseated.push_back({{"sensor", sensor}, {"seated_as", seated_as ? json(*seated_as) : json()}});
  return {{"gateway", progress.gateway},
          {"segments", progress.segments},
          {"running", progress.is_running},
          {"campus_version", progress.campus_version},
          {"unseated", std::move(unseated)}};
}

}  // namespace

void edit_progress(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {});
  const auto found =
      backend.on_loop([segments = segments_in(request.body)](Collector& collector, const ReplicaStatus&) {
        return collector.edit_progress(segments, EventLoop::now());
      });
  require_leading(found.has_value());
  json gateways = json::array();
  for (const EditProgress& progress : *found) gateways.push_back(describe(progress));
  response.set_content(
      json{{"gateways", std::move(gateways)}}.dump(-1, ' ', false, json::error_handler_t::replace),
      json_type);
}

}  // namespace grove::routes
