#include "admin/provision/replica_change.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "nodes/api/api_client.h"

namespace grove::admin {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds patience{60};
constexpr std::chrono::milliseconds poll_interval{50};

// Any leader's answer counts, since it has then committed the wish in its own term.
json ask_for(ApiClient& api, unsigned count) { return api.change_replicas({{"count", count}}); }

template <class Condition>
void ask_until(ApiClient& api, unsigned count, Condition is_met) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (json answer; !is_met(answer = ask_for(api, count)); std::this_thread::sleep_for(poll_interval)) {
    if (std::chrono::steady_clock::now() < deadline) continue;
    const json& awaited = answer.at("waits_for");
    throw UserError(fmt::format(
        "the collector still has {} replicas, since {}. The change goes on by itself: repeat this command to "
        "finish it",
        answer.at("count").get<unsigned>(),
        awaited.is_null() ? "no replica that stays can take the lead"
                          : fmt::format("replica {} is away or has yet to catch up, as its log will show",
                                        awaited.get<unsigned>())));
  }
}

}  // namespace

unsigned replica_count_after(const Deployment& deployment, std::optional<unsigned> asked) {
  const unsigned present = deployment.replica_count();
  if (asked && *asked != present && std::min(*asked, present) == 1)
    throw UserError("a running deployment can change only between 3, 4 and 5 replicas");
  return asked.value_or(present);
}

void begin_replica_change(ApiClient& api, unsigned count) {
  ask_until(api, count, [&](const json& answer) { return answer.at("count") <= count; });
}

void await_replica_change(ApiClient& api, unsigned count) {
  ask_until(api, count, [](const json& answer) { return !answer.at("changing").get<bool>(); });
}

bool replicas_are_changing(ApiClient& api, unsigned count) { return ask_for(api, count).at("changing"); }

}  // namespace grove::admin
