#include <thread>

#include "gateway/hosts/forwarded_requests.h"
#include "gateway/hosts/forwarder.h"
#include "hosts/test_hosts.h"
#include "io/net/socket.h"

namespace grove::gateway {
namespace {

using Outcome = AnswerWatch::Outcome;
using testing::ElementsAre;
using testing::Pair;

// The primary's handler echoes. A request's path says what else it does.
class ForwardingTest : public HostsTest {
 protected:
  void SetUp() override {
    backup.network.set_hosts(7, {primary.entry});
    primary.network.set_hosts(7, {backup.entry});
    backup.network.drive_requests(forwarder, backup);
    primary.network.drive_requests(primary, requests);
    connect_journal();
  }

  void connect_journal() {
    const ConnectionId connection = backup.network.dial({Peer::Role::source, "primary"});
    ASSERT_TRUE(run_until([&] { return backup.peers.contains(connection) && forwarder.has_primary(); }));
  }

  void lose_journal_at(RecordingHost& one) {
    one.network.close(one.peers.extract(one.peers.begin()).key());
    ASSERT_TRUE(run_until([&] { return !forwarder.has_primary(); }));
  }

  void handle(const HttpRequest& request, HttpResponse& response, const RemoteClient& client) {
    ++begun;
    while (request.path == "/hangs" && !client.is_gone.stop_requested()) std::this_thread::yield();
    response.set_header("Precision", std::string(request.param("precision")));
    response.body = request.body;
    if (request.path == "/") return;
    if (request.path != "/hangs") last_client = client;
    response.watch = std::make_shared<AnswerWatch>();
    response.watch->on_end = [this](Outcome outcome) { outcomes.push_back(outcome); };
    if (request.path == "/fails") throw HttpError(400, "partial write");
  }

  std::future<HttpResponse> ask(const std::string& path, const std::string& body = "") {
    return std::async(std::launch::async, [=, this] {
      HttpResponse response;
      try {
        forwarder.forward(
            {.path = path, .params = {{"precision", "ms"}}, .body = body, .cancellation = hangup.get_token()},
            response);
      } catch (const HttpError& error) {
        response.status = error.status;
        response.body = error.what();
      }
      return response;
    });
  }

  HttpResponse await(std::future<HttpResponse> asked) {
    if (!run_until([&] { return asked.wait_for(std::chrono::seconds(0)) == std::future_status::ready; })) {
      ADD_FAILURE() << "no answer";
      forwarder.give_up_at(0);
    }
    return asked.get();
  }

  std::function<void()> waker(RecordingHost& one) {
    return [&] { loop.post([&] { one.network.wake(); }); };
  }

  std::atomic<int> begun = 0;
  std::stop_source hangup;
  RemoteClient last_client;
  std::vector<Outcome> outcomes;
  RecordingHost backup = host("backup", "east");
  RecordingHost primary = host("primary", "east");
  Forwarder forwarder{backup.network.for_requests(), [] { return Forwarder::Primary{"primary"}; },
                      waker(backup)};
  ForwardedRequests requests{primary.network.for_requests(), std::bind_front(&ForwardingTest::handle, this),
                             waker(primary)};
};

TEST_F(ForwardingTest, EachOfManyRequestsGetsItsOwnAnswerHoweverLarge) {
  std::vector<std::pair<std::string, std::future<HttpResponse>>> asked;
  for (char index = 0; index < 100; ++index) {
    const std::string body(index < 6 ? forwarding::max_body_bytes : index, index);
    asked.emplace_back(body, ask("/", body));
  }
  for (auto& [body, answer] : asked) {
    const HttpResponse response = await(std::move(answer));
    EXPECT_EQ(response.status, 200);
    EXPECT_THAT(response.headers, ElementsAre(Pair("Precision", "ms")));
    EXPECT_TRUE(response.body == body);
  }
}

TEST_F(ForwardingTest, ThePrimaryHearsWhatBecameOfEachAnswerEvenOfAnError) {
  for (const Outcome outcome : {Outcome::read, Outcome::unknown}) {
    const HttpResponse response = await(ask("/fails"));
    EXPECT_EQ(response.status, 400);
    EXPECT_EQ(response.body, "partial write");
    response.watch->on_end(outcome);
  }
  ASSERT_TRUE(run_until([&] { return outcomes.size() == 2; }));
  EXPECT_THAT(outcomes, ElementsAre(Outcome::read, Outcome::unknown));
}

TEST_F(ForwardingTest, AnAnswerHasArrivedOnlyByALookAtTheClientSinceTheQuestion) {
  const HttpResponse response = await(ask("/watched"));
  const auto has_arrived = [&](int tries) {
    const Micros since = EventLoop::now();
    for (; tries > 0 && !last_client.has_answer_arrived(since); --tries) run_for(millisecond);
    return tries > 0;
  };
  EXPECT_FALSE(has_arrived(20));
  const Descriptor listener = start_listening({"127.0.0.1"});
  const Descriptor socket = start_connecting(resolve({"127.0.0.1", local_port(listener)}).get().front(), {});
  ASSERT_TRUE(run_until([&] { return ::send(socket.get(), "204", 3, MSG_NOSIGNAL) == 3; }));
  Descriptor client(::accept(listener.get(), nullptr, nullptr));
  WatchedAnswers answers(socket.get());
  answers.add(response.watch);
  answers.note_sent(EventLoop::now());
  EXPECT_FALSE(has_arrived(100)) << "it lies unread";
  std::array<char, 64> answer{};
  ASSERT_GE(::recv(client.get(), answer.data(), answer.size(), 0), 3);
  EXPECT_TRUE(has_arrived(30'000));
  client = {};
  ASSERT_TRUE(run_until([&] { return !response.watch->has_arrived(); }));
  EXPECT_FALSE(has_arrived(20));
}

TEST_F(ForwardingTest, ThePrimaryHearsThatAClientHasHungUp) {
  std::future<HttpResponse> waiting = ask("/hangs");
  ASSERT_TRUE(run_until([&] { return begun == 1; }));
  hangup.request_stop();
  EXPECT_EQ(await(std::move(waiting)).status, 200);
}

TEST_F(ForwardingTest, NothingPassesForReadOnceEitherHostHasLostTheOther) {
  for (RecordingHost* const one : {&backup, &primary}) {
    outcomes.clear();
    begun = 0;
    const HttpResponse answered = await(ask("/watched"));
    std::future<HttpResponse> waiting = ask("/hangs");
    ASSERT_TRUE(run_until([&] { return begun == 2; }));
    lose_journal_at(*one);
    answered.watch->on_end(Outcome::read);
    EXPECT_EQ(await(std::move(waiting)).status, 503);
    EXPECT_EQ(await(ask("/")).status, 503);
    ASSERT_TRUE(run_until([&] { return outcomes.size() == 2; }));
    EXPECT_THAT(outcomes, ElementsAre(Outcome::unknown, Outcome::unknown));

    connect_journal();
    EXPECT_EQ(await(ask("/")).status, 200);
    EXPECT_EQ(begun, 3) << "what got a 503 must not be sent later";
  }
}

TEST_F(ForwardingTest, NoRequestWaitsForAnothersThreadAndEachCountsUntilItsAnswerHasLeft) {
  std::vector<std::future<HttpResponse>> waiting;
  for (int count = 1; count <= 3; ++count) {
    // This leaves a thread idle, which only one of the next two can have.
    EXPECT_EQ(await(ask("/")).status, 200);
    EXPECT_EQ(requests.unanswered_count(), waiting.size());
    waiting.push_back(ask("/hangs"));
    waiting.push_back(ask("/hangs"));
    ASSERT_TRUE(run_until([&] { return begun == 3 * count; }));
  }
  lose_journal_at(primary);
  for (std::future<HttpResponse>& one : waiting) EXPECT_EQ(await(std::move(one)).status, 503);
  EXPECT_TRUE(run_until([&] { return requests.unanswered_count() == 0; }));
}

}  // namespace
}  // namespace grove::gateway
