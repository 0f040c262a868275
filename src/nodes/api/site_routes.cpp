#include "nodes/api/site_routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "io/http/access_check.h"
#include "io/keys/site_token.h"
#include "io/net/event_loop.h"
#include "nodes/api/query.h"
#include "nodes/api/routes.h"
#include "protocol/collector/collector.h"
#include "protocol/consensus/replica_status.h"

namespace grove {
namespace {

// However many gateways ask, the event loop lists the leases no more often.
constexpr Micros max_age_of_leases = 100 * millisecond;

SegmentIds asked_segments(const HttpRequest& request) {
  allow_only(request, {"segments"});
  const std::optional<SiteScope> scope = scope_of_site_token(token_of(request));
  const std::string list(request.param("segments"));
  SegmentIds ids;
  for (const auto word : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    SegmentId id = 0;
    if (!absl::SimpleAtoi(word, &id)) throw UserError("segments must be ids with commas between them");
    if (scope && !scope->keys.contains(id)) throw HttpError(403, "this token is for another site's segments");
    ids.insert(id);
  }
  return ids;
}

}  // namespace

void SiteRoutes::campus(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  const std::shared_ptr<const Campus> whole = backend.current_view().timeline->campus;
  const std::optional<SiteScope> scope = scope_of_site_token(token_of(request));
  const std::shared_ptr<const Edition> edition = scope ? edition_of(whole) : nullptr;
  Pace pace(backend.store.turns(), request.cancellation);
  pace.step();
  if (!scope) return response.set_content(encode_numbered_for_sources(*whole), routes::binary_type);
  const std::optional<SegmentIds> segments = scope->segments(edition->slicer);
  if (!segments) throw HttpError(403, "this machine's keys have been replaced: install its new bundle");
  response.set_content(encode_numbered(edition->slicer.slice(*segments)), routes::binary_type);
}

void SiteRoutes::leases(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  const SegmentIds segments = asked_segments(request);
  const std::shared_ptr<const Leases> all = recent_leases(backend);
  if (!all->are_the_leaders) throw HttpError(503, "this replica is not the leader");
  nlohmann::json list = nlohmann::json::array();
  for (const SegmentId id : segments) {
    for (auto [next, end] = all->numbers.equal_range(id); next != end; ++next)
      list.push_back({{"segment", id}, {"number", next->second}});
  }
  const nlohmann::json answer{{"unix_us", EventLoop::unix_time()}, {"leases", std::move(list)}};
  response.set_content(answer.dump(), routes::json_type);
}

auto SiteRoutes::edition_of(const std::shared_ptr<const Campus>& campus) -> std::shared_ptr<const Edition> {
  const std::scoped_lock lock(edition_mutex_);
  if (!edition_ || edition_->campus != campus) edition_ = std::make_shared<const Edition>(campus);
  return edition_;
}

auto SiteRoutes::recent_leases(const Backend& backend) -> std::shared_ptr<const Leases> {
  const std::scoped_lock lock(leases_mutex_);
  if (leases_ && EventLoop::now() - leases_->gathered_at < max_age_of_leases) return leases_;
  leases_ = backend.on_loop([](Collector& collector, const ReplicaStatus& replica) {
    const Ledger& ledger = collector.ledger();
    auto found = std::make_shared<Leases>();
    found->are_the_leaders = replica.role == "leader" && ledger.campus() != nullptr;
    found->gathered_at = EventLoop::now();
    if (!found->are_the_leaders) return found;
    for (const auto& [token, lease] : ledger.leases().active()) {
      if (!lease.binding || lease.sensors.empty()) continue;
      const SegmentId segment = ledger.campus()->sensors[lease.sensors.ranges().front().first].segment;
      found->numbers.emplace(segment, lease.public_number(ledger.roll_call()));
    }
    return found;
  });
  return leases_;
}

}  // namespace grove
