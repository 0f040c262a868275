#include "nodes/api/token_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "io/http/access_check.h"
#include "io/keys/limited_token.h"
#include "nodes/api/commit_wait.h"
#include "nodes/api/query.h"
#include "nodes/api/status_json.h"
#include "protocol/collector/collector.h"
#include "protocol/consensus/replica_status.h"
#include "results/visible_series.h"

namespace grove::routes {
namespace {

using Json = nlohmann::ordered_json;
using Kind = ChangeToken::Kind;

constexpr std::size_t max_name_bytes = 64;
constexpr std::chrono::seconds proof_lifetime{1};

// The answer of work(const TokenList&). A new history suspends them with its first entry, which an idle
// campus may not have yet.
template <class Work>
auto ask_tokens(const Backend& backend, const Work& work) {
  return backend.on_loop([work](Collector& collector, const ReplicaStatus& replica) {
    if (collector.tokens().history() == history_of(replica.term)) return work(collector.tokens());
    TokenList suspended = collector.tokens();
    suspended.enter_history(history_of(replica.term));
    return work(suspended);
  });
}

std::optional<LimitedToken> token_with(const Backend& backend, const std::string& digest) {
  return ask_tokens(backend, [digest](const TokenList& tokens) {
    const LimitedToken* token = tokens.find(digest);
    return token == nullptr ? std::nullopt : std::optional(*token);
  });
}

// Nothing if the request bears no limited token.
std::optional<LimitedToken> token_in_force(const Backend& backend, const Request& request) {
  const std::optional<std::string> text = limited_token_of(request);
  if (!text) return std::nullopt;
  backend.require_current();  // Or a replica that is cut off would honour a revoked one.
  std::optional<LimitedToken> token = token_with(backend, digest_of_token(*text));
  if (!token) throw HttpError(401, "the token is wrong, revoked or suspended");
  return token;
}

// Throws UserError unless the limit takes whole series, and at least one.
std::size_t sensors_within(const Timeline& timeline, const TagChoice& limit) {
  const Campus& campus = *timeline.campus;
  if (limit.empty()) throw UserError("a token needs at least one tag");
  const VisiblePart part(campus, *timeline.tag_history, limit);
  if (part.intruder) {
    throw UserError(
        fmt::format("that would split a series: {} lacks these tags, and is added up with sensors that have "
                    "them. Add the "
                    "tags to the campus's group_by, which is [{}]",
                    campus.sensors[*part.intruder].name, fmt::join(campus.group_by, ", ")));
  }
  const VisibleSeries visible(timeline, &limit);
  std::size_t sensors = 0;
  for (SeriesId id = 0; id < part.series.size(); ++id)
    sensors += visible.has_now(id) ? campus.series[id].sensor_count : 0;
  if (sensors == 0) throw UserError("no sensor has these tags");
  return sensors;
}

ChangeToken change_in(const Request& request, const TagChoice& limit) {
  const std::string action = choice_parameter(request, "action", {"add", "revoke", "resume", "vouch"});
  const std::optional<Round> first = number_parameter(request, "from");
  const std::optional<Round> end = number_parameter(request, "to");
  if (action == "vouch") {
    if (end.value_or(no_round) <= first.value_or(0)) throw UserError("to must be later than from");
    return {.kind = Kind::vouch, .rounds = {first.value_or(0), end.value_or(no_round)}};
  }
  if (first || end) throw UserError("from and to are only for vouching");
  if (action == "resume") return {Kind::resume};
  ChangeToken change{action == "add" ? Kind::add : Kind::revoke, std::string(request.param("name")),
                     std::string(request.param("sha256"))};
  if (change.name.empty() || change.name.size() > max_name_bytes || printable(change.name) != change.name)
    throw UserError(fmt::format("a token's name must be a line of 1 to {} bytes", max_name_bytes));
  if (change.kind == Kind::revoke) return change;
  if (change.digest.size() != digest_of_token("").size() ||
      change.digest.find_first_not_of("0123456789abcdef") != std::string::npos)
    throw UserError("sha256 must be the token's digest in lower-case hex");
  for (const auto& [name, values] : limit) {
    for (const std::string& value : values) change.tags.push_back({name, value});
  }
  return change;
}

RoundSet all_of(UnknownRounds unknown) {
  unknown.after_losses.add_all(unknown.before_tag_history);
  return unknown.after_losses;
}

Json unknown_rounds_json(const Timeline& timeline) {
  Json list = Json::array();
  const auto add = [&](const RoundSet& set, const char* cause) {
    for (const auto [first, end] : set.ranges()) {
      const bool has_end = end != unsettled_end;
      list.push_back({{"from", first},
                      {"to", has_end ? Json(end) : Json()},
                      {"since", time_text(timeline.start_of(first))},
                      {"until", has_end ? Json(time_text(timeline.start_of(end))) : Json()},
                      {"cause", cause}});
    }
  };
  add(timeline.unknown.before_tag_history, "upgrade");
  add(timeline.unknown.after_losses, "restore");
  return list;
}

void commit(const Backend& backend, const Request& request, const ChangeToken& change) {
  const auto is_vouched = [change](Collector& collector, const ReplicaStatus& replica) {
    return collector.tokens().history() == history_of(replica.term) &&
           !all_of(collector.unknown_owners().rounds()).overlaps(change.rounds);
  };
  const auto is_made = [&] {
    if (change.kind == Kind::vouch) return backend.on_loop(is_vouched);
    return ask_tokens(backend, [change](const TokenList& tokens) { return tokens.has_applied(change); });
  };
  // A replica that has converted an earlier release's data may doubt rounds that this one does not.
  if (change.kind != Kind::vouch && is_made()) return;
  require_leading(backend.on_loop(
      [change](Collector& collector, const ReplicaStatus&) { return collector.propose_token(change); }));
  wait_for_commit(request, is_made);
}

}  // namespace

void list_tokens(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {});
  const View view = backend.current_view();
  const auto tokens = ask_tokens(backend, [](const TokenList& all) { return all.by_name(); });
  Json list = Json::array();
  for (const auto& [name, token] : tokens)
    list.push_back({{"name", name}, {"tags", token.tags}, {"suspended", token.is_suspended}});
  response.set_content(
      answer_text({{"tokens", std::move(list)}, {"unknown_rounds", unknown_rounds_json(*view.timeline)}}),
      json_type);
}

void change_tokens(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"action", "name", "sha256", "tag", "from", "to"});
  const View view = backend.current_view();
  const TagChoice limit = filter_of(request, view.campus()).tags;
  const ChangeToken change = change_in(request, limit);
  Json answer = Json::object();
  if (change.kind == Kind::add) answer["sensors"] = sensors_within(*view.timeline, limit);
  commit(backend, request, change);
  if (change.kind == Kind::add) {
    const std::optional<LimitedToken> token = token_with(backend, change.digest);
    if (!token || token->tags != limit)
      throw HttpError(409, fmt::format("there is a token '{}' already: revoke it first", change.name));
    answer["unknown_rounds"] = unknown_rounds_json(*backend.current_view().timeline);
  }
  response.set_content(answer_text(answer), json_type);
}

void check_limited_token(const Backend& backend, const Request& request) { token_in_force(backend, request); }

void with_limit(const Backend& backend, const Request& request, Response& response,
                const std::function<void(const Request&, Response&)>& handler) {
  const std::optional<LimitedToken> token = token_in_force(backend, request);
  if (!token) return handler(request, response);
  Request limited = request;
  limited.limit = std::make_shared<const TagChoice>(token->tags);
  handler(limited, response);
  if (!response.stream) return;
  response.stream = [&backend, stream = std::move(response.stream),
                     withdrawal = token->withdrawal.get_token()](const Response::Sink& sink) {
    auto proved_at = std::chrono::steady_clock::now();
    stream([&](std::string_view bytes) {
      // A replica that is cut off hears of no revocation.
      if (const auto now = std::chrono::steady_clock::now(); now - proved_at >= proof_lifetime) {
        if (!backend.host.read_barrier(Backend::barrier_timeout)) return false;
        proved_at = now;
      }
      return !withdrawal.stop_requested() && sink(bytes);
    });
  };
}

}  // namespace grove::routes
