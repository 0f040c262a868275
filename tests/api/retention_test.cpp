// Queries that retention overtakes, and those that end at the newest reading.

#include <nlohmann/json.hpp>
#include <thread>

#include "io/http/http_client.h"
#include "nodes/api/api_server.h"
#include "nodes/api/event_reader.h"
#include "results/two_floors.h"

namespace grove {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

constexpr Round minute_rounds = 600;

class Queries : public testing::Test, ApiHost {
 protected:
  explicit Queries(std::string_view retention = "")
      : logged(two_floors(plain_metric, 2, fmt::format(R"("round_ms": 100, {})", retention)),
               scratch_folder()) {
    logged.store().set_expiry({});
    logged.attach_all();
    server_.emplace(ApiSettings{}, logged.store(), static_cast<ApiHost&>(*this));
  }

  std::unique_ptr<HttpCall> call(const std::string& target) {
    return std::make_unique<HttpCall>(HttpCall::Request{url(), target});
  }
  std::string url() { return fmt::format("http://127.0.0.1:{}", server_->port()); }
  json rows(const std::string& query) {
    return json::parse(call("/v1/results?" + query)->read_all())["results"];
  }

  // Reports these rounds, and has retention drop the earlier ones.
  void move_on(RoundRange rounds) {
    logged.store().keep_up();
    logged.unix_time += 10 * second;
    logged.start_chapter();
    for (Round first = rounds.first; first < rounds.end; first += 100)
      report_all(logged, intersection({first, first + 100}, rounds));
    logged.store().set_expiry({logged.unix_time});
    logged.store().keep_up();
  }

  LoggedCampus logged;

 private:
  bool read_barrier(Micros /*timeout*/) override { return true; }
  void post(std::function<void(Collector&, const ReplicaStatus&)> /*work*/) override {}

  std::optional<ApiServer> server_;
};

TEST_F(Queries, LastEndsAtTheNewestReadingThoughLaterRoundsAreFinal) {
  report_all(logged, {0, 10});
  logged.attach_all(5000);
  ASSERT_EQ(logged.view().final_below, 5000);
  for (const std::string status : {"any", "final"}) {
    const json found = rows("last=500ms&window=all&tag=floor=1&status=" + status);
    ASSERT_EQ(found.size(), 1) << status;
    EXPECT_EQ(found[0]["round"], 5);
    EXPECT_EQ(found[0]["end_round"], 10);
    EXPECT_EQ(found[0]["count"], true_totals({5, 10})[0].count);
  }
}

class QueriesUnderRetention : public Queries {
 protected:
  QueriesUnderRetention() : Queries(R"("retention_s": 3600,)") {}

  // The stream's text, if retention passes its start while the first window is open.
  std::string follow_while_dropping(const std::string& query) {
    move_on({0, 110});
    const Round end =
        logged.view().timeline->window_of(110 + minute_rounds, 60 * minute_rounds * 100 * millisecond).end;
    const auto stream = call(fmt::format("/v1/events?status=final&group_by=&to={}&{}", end, query));
    std::string text(stream->read_some());
    move_on({110, 3 * minute_rounds});
    move_on({3 * minute_rounds, 4 * minute_rounds});
    EXPECT_EQ(logged.view().first_round, 3 * minute_rounds);
    logged.attach_all(end);
    return text + stream->read_all();
  }
};

TEST_F(QueriesUnderRetention, AFollowersFirstWindowShrinksToWholeMinutes) {
  const std::string text = follow_while_dropping("last=1s&window=1h&format=jsonl");
  ASSERT_THAT(text, Not(HasSubstr("event: failure")));
  ASSERT_THAT(text, HasSubstr("event: end"));
  const json row =
      json::parse(text.substr(text.find("{\"round\""), text.find("true}") + 5 - text.find("{\"round\"")));
  const Round first = logged.view().timeline->window_of(100, 60 * second).end;
  EXPECT_EQ(row["round"], first);
  const std::vector<CellTotals> totals = true_totals({first, 4 * minute_rounds});
  EXPECT_EQ(row["count"], totals[0].count + totals[1].count);
}

TEST_F(QueriesUnderRetention, AStartThatWasNamedNeverMoves) {
  EXPECT_THAT(follow_while_dropping("from=100&window=1h"), HasSubstr("event: failure"));
  EXPECT_EQ(call("/v1/results?from=100&window=1h")->status(), 410);
}

TEST_F(QueriesUnderRetention, OneThatNamesNoRoundIsNeverGone) {
  move_on({0, 30});
  const std::jthread dropper([&](const std::stop_token& stop) {
    for (Round first = 30; !stop.stop_requested(); first += 30) move_on({first, first + 30});
  });
  while (logged.store().view().first_round < 200 * 30) {
    for (const char* target : {"/v1/results?window=5s", "/v1/results?status=final", "/v1/latest",
                               "/v1/results?last=7s&window=all"})
      ASSERT_THAT(call(target)->status(), testing::AnyOf(200, 503)) << target;
  }
}

}  // namespace
}  // namespace grove
