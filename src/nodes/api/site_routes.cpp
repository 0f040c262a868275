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

// A reset or an election drops the answer.
constexpr std::chrono::seconds answer_patience{2};

SegmentId segment_of(const HttpRequest& request) {
  allow_only(request, {"segment", "protocol"});
  SegmentId segment = 0;
  if (!absl::SimpleAtoi(std::string(request.param("segment")), &segment))
    throw UserError("segment must be an id");
  return segment;
}

nlohmann::json describe(const Journals::Entry& journal) {
  nlohmann::json hosts = nlohmann::json::array();
  for (const journal::HostEntry& host : journal.hosts) {
    hosts.push_back({{"name", host.name},
                     {"address", host.address},
                     {"machine", host.machine},
                     {"member", journal.keeper.roster().has(host.name)}});
  }
  return {{"gateway", journal.gateway}, {"hosts", std::move(hosts)}};
}

// The leader must learn that it lives, and it asks the next replica only after a 503.
[[noreturn]] void refuse_other_release(const Backend& backend, SegmentId segment, JournalId journal) {
  const bool leads = backend.on_loop([segment, journal](Collector& collector, const ReplicaStatus&) {
    return collector.note_other_release(segment, journal, EventLoop::now());
  });
  if (!leads) throw HttpError(503, "this replica is not the leader");
  throw UserError("this gateway is of another release than the collector");
}

}  // namespace

void SiteRoutes::campus(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  const std::shared_ptr<const Timeline> timeline = backend.current_view().timeline;
  const std::shared_ptr<const Campus>& whole = timeline->campus;
  // After a restore, an equal version may be another campus.
  const bool has_it =
      timeline->history == 0 && request.param("unless_version") == std::to_string(whole->version);
  const std::optional<SiteScope> scope = scope_of_site_token(token_of(request));
  const std::shared_ptr<const Edition> edition = scope ? edition_of(whole) : nullptr;
  std::optional<SegmentIds> segments;
  if (scope) {
    segments = scope->segments(edition->slicer, backend.host.installed_campus());
    const bool is_known = !scope->keys.empty() && scope->keys.begin()->first < whole->segments.size();
    if (!segments || (is_known && segments->empty()))
      throw HttpError(403, "this machine's keys have been replaced: install its new bundle");
  }
  if (has_it) return response.set_content("", routes::binary_type);
  Pace pace(backend.store.turns(), request.cancellation);
  pace.step();
  response.set_content(
      segments ? encode_numbered(edition->slicer.slice(*segments)) : encode_numbered_for_sources(*whole),
      routes::binary_type);
}

void SiteRoutes::hosts(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  GatewayReport report{segment_of(request)};
  if (const std::optional<SiteScope> scope = scope_of_site_token(token_of(request))) {
    const std::optional<SegmentIds> own = scope->segments(
        edition_of(backend.current_view().timeline->campus)->slicer, backend.host.installed_campus());
    if (!own || !own->contains(report.segment)) throw HttpError(403, "this token is not for that segment");
  }
  try {
    ByteReader in(as_bytes(request.body));
    // Every release begins its report with the journal.
    if (request.param("protocol") != std::to_string(gateway_protocol_version))
      refuse_other_release(backend, report.segment, decoded<JournalId>(in));
    report.content = decoded<HostReport>(in);
  } catch (const MalformedInput& error) {
    throw UserError(error.what());
  }
  const auto answered = std::make_shared<std::promise<GatewayAnswer>>();
  std::future<GatewayAnswer> answer = answered->get_future();
  const bool leads = backend.on_loop([report, answered](Collector& collector, const ReplicaStatus&) {
    return collector.answer(report,
                            [answered](GatewayAnswer given) { answered->set_value(std::move(given)); });
  });
  if (!leads || answer.wait_for(answer_patience) != std::future_status::ready)
    throw HttpError(503, "this replica is not the leader");
  Bytes body;
  ByteWriter out(body);
  encode(out, answer.get());
  response.set_content(std::string(as_text(body)), routes::binary_type);
}

void SiteRoutes::list_hosts(const Backend& backend, const HttpRequest& request, HttpResponse& response) {
  const auto segment = request.params.empty() ? std::nullopt : std::optional(segment_of(request));
  backend.require_current();
  const nlohmann::json answer = backend.on_loop([segment](Collector& collector, const ReplicaStatus&) {
    const Ledger& ledger = collector.ledger();
    nlohmann::json journals = nlohmann::json::array();
    const auto add = [&](SegmentId own, const Journals::Entry& journal) {
      if (segment.value_or(own) == own) journals.emplace_back(describe(journal))["segment"] = own;
    };
    for (const auto& [key, account] : ledger.seats().accounts()) {
      if (account.holds_rounds()) add(key.segment, ledger.journals().all().at(key.journal));
    }
    // A gateway of an earlier release has no journal yet.
    for (const auto& [token, lease] : ledger.leases().active()) {
      if (!lease.seating && lease.seal.trails) add(lease.segment, Journals::Entry());
    }
    return nlohmann::json{{"journals", std::move(journals)}};
  });
  response.set_content(answer.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                       routes::json_type);
}

auto SiteRoutes::edition_of(const std::shared_ptr<const Campus>& campus) -> std::shared_ptr<const Edition> {
  const std::scoped_lock lock(edition_mutex_);
  if (!edition_ || edition_->campus != campus) edition_ = std::make_shared<const Edition>(campus);
  return edition_;
}

}  // namespace grove
