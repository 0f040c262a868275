#include "clients/gateway/lease_witness.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <nlohmann/json.hpp>

#include "nodes/api/api_client.h"

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds api_patience{0};  // Each replica is asked once.
constexpr std::chrono::milliseconds retry_pause{500};

// Nothing unless the leader answers.
std::optional<LeaseWitness::Answer> ask_leader(const Deployment& deployment,
                                               std::set<SegmentId> segments) try {
  const nlohmann::json answer =
      ApiClient(api_addresses(deployment), api_patience).leases({segments.begin(), segments.end()});
  LeaseWitness::Leases leases;
  for (const nlohmann::json& lease : answer.at("leases"))
    leases.emplace(lease.at("segment"), lease.at("number"));
  return LeaseWitness::Answer{std::move(segments), std::move(leases), answer.at("unix_us")};
} catch (const std::exception& error) {
  spdlog::debug("the collector's API does not say whether the leases stand: {}", error.what());
  return std::nullopt;
}

}  // namespace

LeaseWitness::LeaseWitness(Deployment deployment, std::function<std::set<SegmentId>()> segments,
                           std::function<void(const Answer&)> on_answer)
    : thread_([deployment = std::move(deployment), segments = std::move(segments),
               on_answer = std::move(on_answer)](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        // A relay that is in reach answers within the first pause.
        while (!std::condition_variable_any().wait_for(lock, stop, retry_pause,
                                                       [&] { return stop.stop_requested(); })) {
          if (const std::optional<Answer> answer = ask_leader(deployment, segments())) on_answer(*answer);
        }
      }) {}

}  // namespace grove::gateway
