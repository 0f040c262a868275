#include <nlohmann/json.hpp>

#include "io/http/http_client.h"
#include "nodes/api/api_server.h"
#include "results/aged_campus.h"

namespace grove {
namespace {

struct CurrentHost : ApiHost {
  bool read_barrier(Micros /*timeout*/) override { return true; }
  void post(std::function<void(Collector&, const ReplicaStatus&)> /*work*/) override {}
};

TEST(CopyingHistory, AWipedReplicaSendsReadersOfOldRoundsToAnotherUntilItHasThem) {
  AgedCampus whole("-whole");
  AgedCampus wiped("-wiped");
  lose_archive(wiped, wiped.base);
  CurrentHost host;
  const ApiServer server({}, wiped.store(), host);
  const auto ask = [&](const std::string& query) {
    HttpCall call({fmt::format("http://127.0.0.1:{}", server.port()), "/v1/results?" + query});
    return std::pair(call.status(), call.read_all());
  };

  for (const char* query : {"window=all", "window=1m", "window=1d&from=0", "window=all&last=1w"})
    EXPECT_THAT(ask(query), testing::Pair(503, testing::HasSubstr("copying older results"))) << query;
  EXPECT_EQ(ask("limit=2").first, 200);
  EXPECT_EQ(ask(fmt::format("window=all&from={}", dropped_end)).first, 200);

  deliver(wiped, whole);
  deliver(whole, wiped);
  const auto [status, body] = ask("window=all&tag=floor=1");
  ASSERT_EQ(status, 200) << body;
  EXPECT_EQ(nlohmann::json::parse(body)["results"][0]["count"], true_totals({0, aged_end})[0].count);
}

}  // namespace
}  // namespace grove
