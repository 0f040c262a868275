#include "gateway/process/api_asker.h"

#include <spdlog/spdlog.h>

#include "gateway/process/api_rest.h"
#include "io/net/event_loop.h"
#include "nodes/api/api_client.h"

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds api_patience{0};  // Each replica is asked once.
constexpr std::chrono::milliseconds look_period{250};
// A new client reads the authority's certificate again, and a host that asks no more frees its connections.
constexpr Micros client_lifetime = 30 * second;

}  // namespace

// A host that is cut off must go on asking twice a second, because `grove retire` counts on that. One client
// for all its questions remembers the leader and keeps the connection, so they cost no handshakes.
class ApiAsker::KeptClient {
 public:
  ApiClient& for_addresses(const ApiAddresses& addresses, Micros now) {
    if (!client_ || addresses.urls != addresses_.urls || addresses.token != addresses_.token) {
      client_.emplace(addresses, api_patience);
      addresses_ = addresses;
      made_at_ = now;
    }
    return *client_;
  }

  void end_if_old(Micros now) {
    if (now - made_at_ >= client_lifetime) client_.reset();
  }

 private:
  std::optional<ApiClient> client_;
  ApiAddresses addresses_;
  Micros made_at_ = 0;
};

ApiAsker::ApiAsker(Deployment deployment, Intake& intake, std::function<void(std::exception_ptr)> on_failure)
    : deployment_(std::move(deployment)),
      intake_(intake),
      on_failure_(std::move(on_failure)),
      thread_([this](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        ApiRest rest;
        KeptClient client;
        while (!std::condition_variable_any().wait_for(lock, stop, look_period,
                                                       [&] { return stop.stop_requested(); })) {
          const Micros began = EventLoop::now();
          client.end_if_old(began);
          try {
            if (!rest.lasts(began)) ask(client);
          } catch (const OldSpool&) {
            on_failure_(std::current_exception());
          } catch (const std::exception& error) {
            rest.on_failure(began, EventLoop::now());
            spdlog::debug("the collector's API does not answer: {}", error.what());
          }
        }
      }) {}

void ApiAsker::ask(KeptClient& client) {
  std::optional<Membership::Question> question;
  const SegmentId segment = intake_.with_host([&](const Host& host) {
    if (host.membership.needs_api(EventLoop::now())) question = host.membership.question();
    return host.asking_segment();
  });
  if (!question) return;
  const GatewayAnswer answer = client.for_addresses(api_addresses(deployment_), EventLoop::now())
                                   .report_host(segment, question->report);
  intake_.with_host([&](Host& host) { host.hear(question->number, answer, Intake::now()); });
}

}  // namespace grove::gateway
