#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>

#include <list>

#include "base/cancellation.h"
#include "http/test_server.h"

namespace grove {
namespace {

using testing::StartsWith;

// GET /query works until it is cancelled or let go. GET /stream sends until it cannot.
class Crowds : public ServerTest {
 protected:
  static constexpr std::string_view get_query = "GET /query HTTP/1.1\r\nHost: localhost\r\n\r\n";
  static constexpr std::string_view get_stream = "GET /stream HTTP/1.1\r\nHost: localhost\r\n\r\n";

  Crowds() {
    const auto query = [this](const HttpRequest& asked, HttpResponse&) {
      ++working;
      eventually([&] { return is_let_go || asked.cancellation.stop_requested(); });
      --working;
      throw_if_cancelled(asked.cancellation);
    };
    const auto stream = [this](const HttpRequest&, HttpResponse& response) {
      response.stream = [this](const HttpResponse::Sink& send) {
        while (send(std::string(1 << 16, 'x'))) {
        }
        ++streams_ended;
      };
    };
    service.routes.push_back({"GET", "/query", query, Access::token, 0, /*is_query=*/true});
    service.routes.push_back({"GET", "/stream", stream});
  }
  ~Crowds() override { server.reset(); }

  std::list<RawClient> crowd(std::size_t size, std::string_view bytes) const {
    std::list<RawClient> clients;
    while (clients.size() < size) clients.emplace_back(server->port()).send(bytes);
    return clients;
  }

  std::atomic<std::size_t> working = 0;
  std::atomic<int> streams_ended = 0;
  std::atomic<bool> is_let_go = false;
};

TEST_F(Crowds, QueriesHoldUpNoStatusAndStopWhenTheirReadersLeave) {
  start();
  std::list<RawClient> readers = crowd(64, get_query);
  ASSERT_TRUE(eventually([&] { return working == readers.size(); }));
  EXPECT_EQ(HttpCall(request("/status")).read_all(), "fine");
  EXPECT_EQ(working, readers.size());
  const Micros left = EventLoop::now();
  readers.clear();
  EXPECT_TRUE(eventually([&] { return working == 0; }));
  EXPECT_LT(EventLoop::now() - left, test_patience / 2) << "they ran to their end";
}

TEST_F(Crowds, TooManyQueriesAreRefused) {
  service.limits.queries = 2;
  start();
  std::atomic<int> refused = 0;
  std::atomic<int> answered = 0;
  std::vector<std::jthread> readers(5);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] { ++(HttpCall(request("/query")).status() == 503 ? refused : answered); });
  }
  EXPECT_TRUE(eventually([&] { return refused == 3 && working == 2; }));
  is_let_go = true;
  readers.clear();
  EXPECT_EQ(answered, 2);
}

TEST_F(Crowds, IdleAndSlowConnectionsGiveWayButBusyOnesDoNot) {
  service.limits.connections = 8;
  service.limits.stall = 10 * test_patience;
  start();
  RawClient reader = connect();
  reader.send(get_query);
  ASSERT_TRUE(eventually([&] { return working == 1; }));
  const auto idle = crowd(10, get_status);
  const auto slow = crowd(10, "GET /sta");
  EXPECT_EQ(HttpCall(request("/status")).read_all(), "fine");
  is_let_go = true;
  EXPECT_EQ(reader.status(), 200);
}

TEST_F(Crowds, StalledConnectionsAreClosed) {
  service.limits.stall = service.limits.idle = 200 * millisecond;
  start();
  EXPECT_THAT(connect().send(get_status).read(), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(connect().send("GET /status HTTP/1.1\r\nHo").read(), StartsWith("HTTP/1.1 408"));
  EXPECT_THAT(connect().send(post("Content-Length: 4") + "21").read(), StartsWith("HTTP/1.1 408"));
  const auto deaf = crowd(1, get_stream);
  EXPECT_TRUE(eventually([&] { return streams_ended == 1; }));
  EXPECT_EQ(bodies_taken, 0);
}

TEST_F(Crowds, ATrickleKeepsNoConnectionOpen) {
  service.limits.stall = 200 * millisecond;
  start();
  for (const std::string& opening :
       {std::string("GET /status HTTP/1.1\r\nX: "), post("Content-Length: 1000")}) {
    RawClient client = connect();
    const auto trickle = [&] {
      client.send(opening);
      for (int sent = 0; sent < 999; ++sent) {
        client.send("x");
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
      }
    };
    EXPECT_THROW(trickle(), ConnectionLost);
  }
}

TEST_F(Crowds, LargeBodiesShareABudgetAndShutOutNoSmallOnes) {
  service.limits.body_bytes = max_body;
  const auto hold = [this](const HttpRequest&, HttpResponse&) {
    ++working;
    eventually([&] { return is_let_go.load(); });
  };
  service.routes.push_back({"POST", "/hold", hold, Access::token, max_body});
  start();
  const std::string large(max_body, 'x');
  std::jthread holder([&] { HttpCall(request("/hold", {}, large)); });
  ASSERT_TRUE(eventually([&] { return working == 1; }));
  EXPECT_EQ(HttpCall(request("/echo", {}, large)).status(), 503);
  EXPECT_EQ(HttpCall(request("/echo", {}, "small")).status(), 200);
  is_let_go = true;
  holder.join();
  EXPECT_EQ(HttpCall(request("/echo", {}, large)).status(), 200);
}

TEST_F(Crowds, StoppingEndsEveryConnectionButAnswersFinishedWork) {
  const auto finish_late = [this](const HttpRequest& asked, HttpResponse& response) {
    ++working;
    eventually([&] { return asked.cancellation.stop_requested(); });
    response.status = 204;
  };
  service.routes.push_back({"GET", "/late", finish_late});
  start();
  auto late = crowd(1, "GET /late HTTP/1.1\r\nHost: localhost\r\n\r\n");
  auto deaf = crowd(1, get_stream);
  const auto reader = crowd(1, get_query);
  const auto idle = crowd(1, get_status);
  const auto sender = crowd(1, post("Content-Length: 1"));
  ASSERT_EQ(deaf.front().status(), 200);
  ASSERT_TRUE(eventually([&] { return working == 2; }));
  const Micros asked = EventLoop::now();
  server.reset();
  EXPECT_LT(EventLoop::now() - asked, test_patience / 2) << "a connection ran into its timeout";
  EXPECT_EQ(late.front().status(), 204);
}

TEST_F(Crowds, EndlessQueriesGiveWayWhenTheProcessNeedsTheirDescriptors) {
  constexpr int limit = 512;
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit tight{limit, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &tight), 0);
  const absl::Cleanup restore = [&] { setrlimit(RLIMIT_NOFILE, &usual); };
  service.limits.stall = second;
  start();
  const std::list<RawClient> readers = crowd(100, get_query);
  ASSERT_TRUE(eventually([&] { return working == readers.size(); }));

  const Micros began = EventLoop::now();
  std::vector<Descriptor> files;
  while (files.emplace_back(dup(STDERR_FILENO)).get() < limit - 8) ASSERT_TRUE(files.back());
  EXPECT_TRUE(eventually([&] { return working < readers.size() - 20; }));
  EXPECT_LT(EventLoop::now() - began, test_patience / 2) << "they ran to their end";
  EXPECT_GT(working, 20);
}

}  // namespace
}  // namespace grove
