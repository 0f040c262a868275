#include "nodes/api/api_client.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "io/deploy/deployment.h"
#include "nodes/api/event_reader.h"
#include "nodes/api/replica_caller.h"
#include "nodes/api/sums_frame.h"
#include "protocol/brief_absence.h"
#include "protocol/wire/messages.h"

namespace grove {
namespace {

using nlohmann::json;

// Admin calls wait for a commit, and a window over rounds that have no summary yet takes a while.
constexpr std::chrono::seconds long_silence{15};

// A limited token is answered only by a replica that knows what the leader does.
bool is_from_leader(const json& status) {
  return status.contains("limited_to") || status.at("replica").at("role") == "leader";
}

void follow_sums(ReplicaCaller& caller, const QueryParameters& query, RoundRange rounds,
                 const std::function<void()>& choose_replica,
                 const std::function<bool(const SumsFrame&)>& on_table) {
  bool done = rounds.empty();
  bool flowed = true;
  caller.retry([&] {
    if (done) return true;
    if (std::exchange(flowed, false)) choose_replica();
    ReplicaCaller::Request request{"/v1/sums", query, {}, caller.brief_silence()};
    request.query.emplace_back("to", std::to_string(rounds.end));
    request.query.emplace_back("from", std::to_string(rounds.first));
    SumsFrameReader frames;
    caller.stream_once(request, [&](std::string_view bytes) {
      frames.feed(as_bytes(bytes));
      for (const SumsFrame* table = nullptr; !done && (table = frames.next()) != nullptr;) {
        rounds.first = table->rounds.end;
        done = !on_table(*table) || rounds.empty();
        flowed = true;
        caller.note_progress();
      }
      return !done;
    });
    return done;
  });
}

// The id of a stream whose series differ in progress may be too long for a URL.
ReplicaCaller::Request with_id_as_body(ReplicaCaller::Request request) {
  const auto from = std::ranges::find(request.query, "from", &QueryParameters::value_type::first);
  if (from == request.query.end() || from->second.find('.') == std::string::npos) return request;
  request.body = std::move(from->second);
  request.query.erase(from);
  return request;
}

// A stream outwaits replicas that are away, but not a failure that those which answer keep meeting.
class LastingFailure {
 public:
  // Throws UserError.
  void note(const std::string& reason, const std::string& position) {
    constexpr std::chrono::seconds patience{5};
    const auto now = ReplicaCaller::Clock::now();
    if (std::exchange(position_, position) != position) since_ = now;
    if (now - since_ >= patience) throw UserError(reason);
  }

 private:
  std::optional<std::string> position_;
  ReplicaCaller::Clock::time_point since_;
};

}  // namespace

ApiAddresses api_addresses(const Deployment& deployment) {
  ApiAddresses addresses;
  for (const ApiAddress& address : deployment.api_addresses()) {
    addresses.urls.push_back(address.url());
    addresses.token = address.token;
    addresses.authority = address.authority;
  }
  return addresses;
}

ApiClient::ApiClient(ApiAddresses addresses, std::chrono::milliseconds patience)
    : caller_(std::make_unique<ReplicaCaller>(std::move(addresses), patience)) {}

ApiClient::~ApiClient() = default;

json ApiClient::status(bool with_map) {
  json best;
  std::size_t asked = 0;
  caller_->retry([&] {
    if (const auto body = caller_->fetch_once({"/v1/status", {{"map", with_map ? "true" : "false"}}})) {
      json answer = json::parse(*body);
      if (best.is_null() || is_from_leader(answer)) best = std::move(answer);
    }
    ++asked;
    return !best.is_null() && (is_from_leader(best) || asked >= caller_->replica_count());
  });
  return best;
}

void ApiClient::prefer_leader() {
  for (std::size_t asked = 0; caller_->replica_count() > 1 && asked < caller_->replica_count(); ++asked) {
    const auto body = caller_->fetch_once({"/v1/status", {}, {}, caller_->brief_silence()});
    if (body && is_from_leader(json::parse(*body))) return;
    caller_->turn_to_next();
  }
}

std::string ApiClient::sensors(const QueryParameters& query) {
  return caller_->fetch({"/v1/sensors", query, {}, long_silence});
}

Campus ApiClient::campus() { return decode_numbered(caller_->fetch({"/v1/campus"})); }

std::optional<Campus> ApiClient::campus_unless(std::uint32_t version) {
  const std::string coded = caller_->fetch({"/v1/campus", {{"unless_version", std::to_string(version)}}});
  return coded.empty() ? std::nullopt : std::optional(decode_numbered(coded));
}

void ApiClient::found_log() { caller_->fetch({"/v1/found", {}, ""}); }

json ApiClient::change_replicas(const json& wish) {
  prefer_leader();
  return json::parse(caller_->fetch(
      {"/v1/replicas", {}, wish.dump(-1, ' ', false, json::error_handler_t::replace), long_silence}));
}

void ApiClient::move_lead(const std::string& heir) {
  prefer_leader();
  caller_->fetch({"/v1/lead", {{"to", heir}}, "", long_silence});
}

bool ApiClient::override_wait() {
  return json::parse(caller_->fetch({"/v1/override", {}, ""})).at("overridden");
}

GatewayAnswer ApiClient::report_host(SegmentId segment, const HostReport& report) {
  Bytes body;
  ByteWriter out(body);
  encode(out, report);
  const std::string answer =
      caller_->fetch({.path = "/v1/hosts",
                      .query = {{"segment", std::to_string(segment)},
                                {"protocol", std::to_string(gateway_protocol_version)}},
                      .body = std::string(as_text(body)),
                      .is_routine = true});
  ByteReader in(as_bytes(answer));
  return decoded<GatewayAnswer>(in);
}

json ApiClient::try_edit(const Campus& next_version) {
  return json::parse(
      caller_->fetch({"/v1/campus", {{"dry_run", "true"}}, encode_numbered(next_version), long_silence}));
}

Round ApiClient::apply(const Campus& next_version, std::size_t lost_ids, std::optional<Round> lost_round) {
  QueryParameters query{{"lost_ids", std::to_string(lost_ids)}};
  if (lost_round) query.insert(query.end(), {"lost_round", std::to_string(*lost_round)});
  return json::parse(caller_->fetch({"/v1/campus", query, encode_numbered(next_version), long_silence}))
      .at("effective_round");
}

json ApiClient::edit_progress(const std::set<SegmentId>& segments) {
  const json body = {{"segments", segments}};
  return json::parse(caller_->fetch({"/v1/edit-progress", {}, body.dump()})).at("gateways");
}

json ApiClient::leases_of(const std::vector<std::string>& sensors, const std::vector<std::string>& segments) {
  const json body = {{"sensors", sensors}, {"segments", segments}};
  prefer_leader();
  return json::parse(caller_->fetch({"/v1/retire", {{"dry_run", "true"}}, body.dump(), long_silence}))
      .at("leases");
}

json ApiClient::retire(const std::vector<std::string>& sensors, const std::vector<std::string>& segments,
                       bool dry_run, bool force) {
  // The request may be sent twice, and must not hit a standby that has taken over in between.
  const json body = {{"sensors", sensors}, {"segments", segments}, {"leases", leases_of(sensors, segments)}};
  return call_retire({}, body.dump(), dry_run, force);
}

json ApiClient::retire_gateway(const std::string& id, bool dry_run, bool force) {
  prefer_leader();
  return call_retire({{"gateway", id}}, "{}", dry_run, force);
}

json ApiClient::call_retire(QueryParameters query, std::string body, bool dry_run, bool force) {
  ReplicaCaller::Request call{"/v1/retire", std::move(query), std::move(body), long_silence,
                              std::chrono::seconds(brief_absence / second)};
  if (force) call.query.emplace_back("force", "true");
  if (dry_run) call.query.insert(call.query.end(), {{"dry_run", "true"}, {"listen", "true"}});
  return json::parse(caller_->fetch(call));
}

json ApiClient::end_restore_wait(const std::string& kind, bool dry_run) {
  prefer_leader();
  return json::parse(caller_->fetch(
      {"/v1/retire", {{kind, "true"}, {"dry_run", dry_run ? "true" : "false"}}, "{}", long_silence}));
}

void ApiClient::follow_final_below(const std::function<bool(Round)>& on_notice) {
  follow_sums(
      *caller_, {{"notices", "true"}}, {0, no_round}, [&] { prefer_leader(); },
      [&](const SumsFrame& table) { return on_notice(table.rounds.end); });
}

void ApiClient::follow_final_rounds(RoundRange rounds,
                                    const std::function<bool(const SumsFrame&)>& on_table) {
  follow_sums(*caller_, {}, rounds, [&] { prefer_leader(); }, on_table);
}

void ApiClient::stream_rows(const QueryParameters& query,
                            const std::function<bool(std::string_view)>& on_rows,
                            const std::function<void(std::string_view)>& on_hint) {
  ReplicaCaller::Request request{"/v1/events", query};
  const bool follows = std::ranges::count(query, QueryParameters::value_type{"follow", "false"}) == 0;
  std::string header;
  std::string hint;
  std::string resume_from;
  std::string resume_to;
  bool done = false;
  LastingFailure lasting;
  const auto take = [&](const EventReader::Event& event) {
    if (event.name == "failure") {
      const std::string reason = event.data.substr(0, event.data.size() - 1);
      if (event.is_lasting) throw UserError(reason);
      lasting.note(reason, resume_from.substr(0, resume_from.find(':')));
      caller_->note_failure(reason);
      return false;
    }
    if (event.name == "final" || event.name == "provisional" || event.name == "complete" ||
        (event.name == "header" && std::exchange(header, event.data) != event.data)) {
      done = !on_rows(event.data);
    }
    if (event.name == "hint" && on_hint && std::exchange(hint, event.data) != event.data) on_hint(hint);
    if (event.name == "to") resume_to = event.data.substr(0, event.data.size() - 1);
    done |= event.name == "end";
    if (event.name != "header" && event.name != "to" && event.name != "hint") caller_->note_progress();
    if (!event.id.empty()) resume_from = event.id;
    return !done;
  };
  caller_->retry([&] {
    if (!resume_from.empty()) {
      std::erase_if(request.query,
                    [](const auto& given) { return given.first == "from" || given.first == "last"; });
      request.query.emplace_back("from", resume_from);
      if (!resume_to.empty()) {
        std::erase_if(request.query, [](const auto& given) { return given.first == "to"; });
        request.query.emplace_back("to", resume_to);
      }
    }
    if (follows) request.silence = caller_->brief_silence();
    EventReader events;
    caller_->stream_once(with_id_as_body(request), [&](std::string_view bytes) {
      if (!events.feed(bytes, take)) return false;
      done = bytes.ends_with("\n\n") && !on_rows({});
      return !done;
    });
    return done;
  });
}

}  // namespace grove
