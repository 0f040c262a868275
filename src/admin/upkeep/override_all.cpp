#include "admin/upkeep/override_all.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "nodes/api/status_text.h"
#include "protocol/consensus/log_position.h"
#include "protocol/consensus/quorum.h"

namespace grove::admin {
namespace {

using nlohmann::json;
using Reports = std::vector<ReplicaReport>;

constexpr std::chrono::seconds patience{20};
// Replicas that have just started may need no override, and must have heard each other's answers.
constexpr std::chrono::seconds time_to_settle{3};
constexpr std::chrono::milliseconds poll_interval{100};

const json& replica_in(const ReplicaReport& report) { return report.status.at("replica"); }

Reports ask_those_that_answer(const ApiAddresses& addresses) {
  Reports reports = ask_each_replica(addresses, false);
  std::erase_if(reports, [](const ReplicaReport& report) { return report.status.is_null(); });
  return reports;
}

bool has_leader(const Reports& reports) {
  return std::ranges::any_of(reports,
                             [](const auto& each) { return replica_in(each).at("role") == "leader"; });
}

// An overridden replica takes the best log among those that it has heard, so each must have heard all.
std::string obstacle_in(const Reports& reports) {
  const auto votes = [](const json& entry) { return entry.at("votes").get<bool>(); };
  for (const ReplicaReport& report : reports) {
    const json& replica = replica_in(report);
    unsigned present = 0;
    for (const json& entry : replica.at("replicas")) {
      const auto is_it = [&](const auto& other) {
        return replica_in(other).at("number") == entry.at("number");
      };
      if (!votes(entry) || std::ranges::none_of(reports, is_it)) continue;
      ++present;
      if (entry.at("connected")) continue;
      return fmt::format("replica {} cannot reach replica {}, which may have a newer log. Mend that first",
                         replica.at("number").dump(), entry.at("number").dump());
    }
    const auto count = static_cast<unsigned>(std::ranges::count_if(replica.at("replicas"), votes));
    if (present >= majority_of(count)) continue;
    return fmt::format(
        "only {} of {} replicas run, and {} must. Start the others, on new machines if need be", present,
        count, majority_of(count));
  }
  const auto has_log = [](const auto& each) { return replica_in(each).at("last_index") > log_origin.index; };
  return std::ranges::any_of(reports, has_log) ? "" : "no replica that answers holds a log. Restore a backup";
}

Reports await_settled(const ApiAddresses& addresses) {
  const auto began = std::chrono::steady_clock::now();
  for (auto hindered_at = began;; std::this_thread::sleep_for(poll_interval)) {
    Reports reports = ask_those_that_answer(addresses);
    if (has_leader(reports)) throw UserError("nothing was overridden, since the collector has a leader");
    const auto now = std::chrono::steady_clock::now();
    if (const std::string obstacle = obstacle_in(reports); !obstacle.empty()) {
      if (now - began >= time_to_settle) throw UserError("nothing was overridden: " + obstacle);
      hindered_at = now;
    }
    if (now - hindered_at >= time_to_settle) return reports;
  }
}

}  // namespace

std::string override_all(const Deployment& deployment) {
  const ApiAddresses addresses = api_addresses(deployment);
  if (addresses.urls.size() == 1) throw UserError("a lone replica waits for no other: stop it, and name it");
  std::vector<unsigned> overridden;
  for (const ReplicaReport& report : await_settled(addresses)) {
    if (ApiClient({{report.url}, addresses.token, addresses.authority}).override_wait())
      overridden.push_back(replica_in(report).at("number"));
  }
  if (overridden.empty()) throw UserError("no replica is waiting for a peer, so nothing was overridden");
  const std::string done =
      fmt::format("Overrode replica{} {}", overridden.size() == 1 ? "" : "s", fmt::join(overridden, ", "));
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(poll_interval)) {
    if (has_leader(ask_those_that_answer(addresses)))
      return done + ", and the collector has a leader. `grove status` says what rounds still wait for.";
  }
  return done +
         ". There is no leader yet, and `grove status` says why: empty replicas must copy the results first.";
}

}  // namespace grove::admin
