#include "nodes/api/replica_caller.h"

#include "http/test_server.h"

namespace grove {
namespace {

class ReplicaCallerTest : public ServerTest {
 protected:
  // Each connection has a thread of its own, so the answer is how many requests it has carried.
  ReplicaCallerTest() {
    service.routes.push_back(
        {"GET", "/count", [this](const HttpRequest& /*request*/, HttpResponse& response) {
           thread_local int requests = 0;
           response.body = std::to_string(++requests);
           if (is_unable) throw HttpError(503, "not the leader");
         }});
    start();
    settings.port = server->port();
    caller.emplace(ApiAddresses{{request("").url}}, std::chrono::milliseconds(0));
  }

  std::string count(bool is_routine) {
    return caller->fetch({.path = "/count", .silence = std::chrono::minutes(1), .is_routine = is_routine});
  }

  std::atomic<bool> is_unable = false;
  std::optional<ReplicaCaller> caller;
};

TEST_F(ReplicaCallerTest, OnlyRoutineRequestsShareAConnection) {
  EXPECT_EQ(count(true), "1");
  EXPECT_EQ(count(true), "2");
  EXPECT_EQ(count(false), "1");
  EXPECT_EQ(count(false), "1");
  EXPECT_EQ(count(true), "3");
}

TEST_F(ReplicaCallerTest, AReplicaThatCannotAnswerYetKeepsItsConnection) {
  is_unable = true;
  EXPECT_THROW(count(true), ApiUnavailable);
  is_unable = false;
  EXPECT_EQ(count(true), "2");
}

TEST_F(ReplicaCallerTest, AConnectionThatTheReplicaHasClosedCostsNoRequest) {
  EXPECT_EQ(count(true), "1");
  start();
  EXPECT_EQ(count(true), "1");
}

}  // namespace
}  // namespace grove
