// The operator's commands to the replicas themselves.

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "nodes/api/commit_wait.h"
#include "nodes/api/query.h"
#include "nodes/api/routes.h"
#include "protocol/consensus/replica_status.h"

namespace grove::routes {
namespace {

using nlohmann::json;

// For an heir to catch up, and again for it to win. Both together stay within a client's patience.
constexpr std::chrono::seconds lead_patience{5};

ReplicaId replica_named(const std::string& name, const Campus& campus) {
  const std::string prefix = campus.nodes[collector_node].name + '-';
  ReplicaId id = 0;
  if (!name.starts_with(prefix) || !absl::SimpleAtoi(name.substr(prefix.size()), &id))
    throw UserError(fmt::format(R"(no replica is named "{}": the first is "{}1")", name, prefix));
  return id;
}

MembershipWish wish_in(const std::string& body, const Campus& campus) try {
  MembershipWish wish;
  for (const auto& [field, value] : json::parse(body).get<json::object_t>()) {
    if (field == "count" && value.is_number_unsigned() && value <= UINT32_MAX) {
      wish.count = value.get<std::uint32_t>();
    } else if (field == "never_lead") {
      wish.kept_from_leading.emplace();
      for (const std::string& name : value.get<std::vector<std::string>>())
        wish.kept_from_leading->push_back(replica_named(name, campus));
    } else {
      throw UserError(R"(the body can have only a whole number "count" and a list "never_lead")");
    }
  }
  return wish;
} catch (const json::exception&) {
  throw UserError(R"(the body must be like {"count": 5} or {"never_lead": ["collector-3"]})");
}

ReplicaStatus status_of(const Backend& backend) {
  return backend.on_loop([](Collector&, const ReplicaStatus& replica) { return replica; });
}

template <class Condition>
bool comes_true(const Request& request, Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + lead_patience;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline || request.cancellation.stop_requested()) return false;
    std::this_thread::sleep_for(commit_poll);
  }
  return true;
}

}  // namespace

void change_replicas(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {});
  const MembershipWish wish = wish_in(request.body, backend.current_view().campus());
  const bool is_logged = backend.on_loop(
      [wish, &host = backend.host](Collector&, const ReplicaStatus&) { return host.ask_for(wish); });
  if (!is_logged) throw HttpError(503, "this replica is not the leader, or too few can store the change");
  const Term term = status_of(backend).term;
  ReplicaStatus status;
  wait_for_commit(request, [&] {
    status = status_of(backend);
    require_leading(status.leader == status.id && status.term == term);
    return status.membership_is_committed;
  });
  const json answer = {
      {"count", status.membership.last_voter()},
      {"changing", status.membership.is_changing()},
      {"waits_for", status.awaited_by_change == 0 ? json() : json(status.awaited_by_change)}};
  response.set_content(answer.dump(), json_type);
}

void move_lead(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"to"});
  const std::string name = text_parameter(request, "to").value_or("");
  const ReplicaId heir = replica_named(name, backend.current_view().campus());
  const auto begin = [heir, &host = backend.host](Collector&, const ReplicaStatus& replica) {
    require_leading(replica.leader == replica.id);
    return host.pass_lead_to(heir);
  };
  if (!comes_true(request, [&] { return backend.on_loop(begin); })) {
    throw HttpError(409, fmt::format("{} cannot lead now: it is away, behind, short of room or reaches fewer "
                                     "relays than another replica",
                                     name));
  }
  if (!comes_true(request, [&] { return status_of(backend).leader == heir; }))
    throw HttpError(409, fmt::format("{} has not taken over; it is safe to ask again", name));
  response.set_content(json{{"leader", heir}}.dump(), json_type);
}

void override_wait(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {});
  const bool has_waited = backend.on_loop(
      [&host = backend.host](Collector&, const ReplicaStatus&) { return host.override_wait(); });
  response.set_content(json{{"overridden", has_waited}}.dump(), json_type);
}

}  // namespace grove::routes
