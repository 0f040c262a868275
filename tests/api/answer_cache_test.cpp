#include "io/http/url.h"
#include "nodes/api/routes.h"
#include "results/two_floors.h"

namespace grove {
namespace {

struct KeptAnswers : testing::Test, ApiHost {
  KeptAnswers() {
    logged.attach_all();
    report_all(logged, {0, 100});
    logged.report(0, {100, 110}, mixed_value);
  }

  bool read_barrier(Micros /*timeout*/) override { return true; }
  void post(std::function<void(Collector&, const ReplicaStatus&)> /*work*/) override {}

  static HttpRequest request_for(const std::string& parameters, HttpHeaders headers = {}) {
    HttpRequest request{.headers = std::move(headers)};
    parse_target("/v1/results?" + parameters, request);
    return request;
  }
  std::string made(const HttpRequest& request) {
    HttpResponse response;
    routes::results_page(backend, request, response);
    return response.body;
  }
  std::optional<std::string> kept(const HttpRequest& request) {
    HttpResponse response;
    if (!routes::give_kept_page(backend, logged.view(), request, response)) return std::nullopt;
    return response.shared_body ? *response.shared_body : response.body;
  }

  LoggedCampus logged{two_floors(plain_metric, 2, R"("retention_s": 8,)"), scratch_folder()};
  const Backend backend{logged.store(), *this};
};

TEST_F(KeptAnswers, AreWhatWouldBeMadeNowAlsoOnceMoreRoundsAreFinal) {
  for (Round end = 110; const std::string format : {"json", "jsonl", "csv", "table", "packed"}) {
    const HttpRequest request = request_for("from=3&to=100&tag=floor=1&format=" + format);
    made(request);
    logged.report(1, {end - 10, end}, mixed_value);
    logged.report(0, {end, end + 10}, mixed_value);
    end += 10;
    const std::optional<std::string> answer = kept(request);
    EXPECT_EQ(answer, made(request)) << format;
  }
}

TEST_F(KeptAnswers, HaveOnlyFinalRoundsWithAFixedEndOnOnePage) {
  for (const char* parameters : {"to=101", "status=final", "window=all&status=final", "last=1s&to=100",
                                 "until=2100-01-01&window=all", "to=100&limit=10"}) {
    made(request_for(parameters));
    EXPECT_EQ(kept(request_for(parameters)), std::nullopt) << parameters;
  }
}

TEST_F(KeptAnswers, GoOnlyToTheSameRequestWithTheSameRights) {
  const auto of_floor = [](const char* floor) {
    HttpRequest request = request_for("to=100");
    request.limit = std::make_shared<const TagChoice>(TagChoice{{"floor", {floor}}});
    return request;
  };
  made(request_for("to=100"));
  EXPECT_EQ(kept(of_floor("1")), std::nullopt);
  const std::string own = made(of_floor("1"));
  EXPECT_EQ(kept(of_floor("1")), own);
  EXPECT_EQ(kept(of_floor("2")), std::nullopt);
  EXPECT_NE(kept(request_for("to=100")).value_or(own), own);
  EXPECT_EQ(kept(request_for("to=100", {{"Last-Event-ID", "50"}})), std::nullopt);
  EXPECT_EQ(kept(request_for("to=100", {{"Cache-Control", "no-cache"}})), std::nullopt);
}

TEST_F(KeptAnswers, EndWithAnEdit) {
  made(request_for("to=100"));
  ASSERT_NE(kept(request_for("to=100")), std::nullopt);
  logged.commit({SetCampus{
      std::make_shared<Campus>(apply_edit(*logged.ledger().campus(), two_floors(plain_metric, 3)))}});
  ASSERT_EQ(logged.view().campus().version, 2);
  EXPECT_EQ(kept(request_for("to=100")), std::nullopt);
}

TEST_F(KeptAnswers, EndOnceRetentionDropsRounds) {
  made(request_for("to=100"));
  logged.store().set_expiry({});
  logged.store().keep_up();
  ASSERT_NE(kept(request_for("to=100")), std::nullopt);
  logged.unix_time += 10 * second;
  logged.start_chapter();
  report_all(logged, {110, 120});
  logged.store().set_expiry({logged.unix_time});
  logged.store().keep_up();
  ASSERT_GT(logged.view().first_round, 0);
  EXPECT_EQ(kept(request_for("to=100")), std::nullopt);
}

TEST_F(KeptAnswers, MakeRoomByDroppingThoseThatWereUsedLongestAgo) {
  AnswerCache cache(35'000);
  const View view = logged.view();
  for (const char* parameters : {"to=1", "to=2", "to=3", "to=4"}) {
    cache.keep(request_for(parameters), view, {}, std::string(10'000, 'x'));
    EXPECT_NE(cache.find(request_for("to=1"), view), nullptr);
  }
  EXPECT_EQ(cache.find(request_for("to=2"), view), nullptr);
  EXPECT_NE(cache.find(request_for("to=3"), view), nullptr);
}

}  // namespace
}  // namespace grove
