#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include "http/test_server.h"
#include "io/http/url.h"
#include "io/keys/authority.h"

namespace grove {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

using Messages = ServerTest;

std::string gzip(std::string text) {
  std::string zipped(text.size() + 1024, '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->next_in = reinterpret_cast<std::uint8_t*>(text.data());
  stream->avail_in = text.size();
  stream->next_out = reinterpret_cast<std::uint8_t*>(zipped.data());
  stream->avail_out = zipped.size();
  EXPECT_EQ(isal_deflate_stateless(stream.get()), COMP_OK);
  return zipped.substr(0, stream->total_out);
}

TEST_F(Messages, ABodyCutAnywhereIsNotTaken) {
  start();
  const std::string zipped = gzip("t value=21.5");
  for (const std::string& whole :
       {post("Content-Length: 12") + "t value=21.5",
        post("Transfer-Encoding: chunked") + "9\r\nt value=2\r\n3;note=1\r\n1.5\r\n0\r\nTrailer: 1\r\n\r\n",
        post(fmt::format("Content-Encoding: gzip\r\nContent-Length: {}", zipped.size())) + zipped}) {
    for (std::size_t size = 1; size < whole.size(); ++size) {
      ASSERT_EQ(connect().send(whole.substr(0, size)).end_output().status(), 400) << whole.substr(0, size);
    }
    EXPECT_EQ(bodies_taken, 0);
    EXPECT_THAT(connect().send(whole).end_output().read(), EndsWith("\r\n\r\nt value=21.5"));
    bodies_taken = 0;
  }
}

TEST_F(Messages, ARequestMayComeInAnyPieces) {
  start();
  const std::string whole = post("Transfer-Encoding: chunked") + "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n";
  RawClient client = connect();
  for (std::size_t size = 1; size < whole.size(); ++size) {
    client.send(whole.substr(0, size));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ASSERT_THAT(client.send(whole.substr(size)).read("abc"), StartsWith("HTTP/1.1 200")) << size;
  }
}

TEST_F(Messages, DoubtfulFramingIsRefused) {
  start();
  for (const std::string& text :
       {post("Content-Length: 3\r\nTransfer-Encoding: chunked") + "0\r\n\r\n",
        post("Content-Length: 1\r\nContent-Length: 2") + "ab", post("Content-Length: -1"),
        post("Transfer-Encoding: gzip") + "ab", post("Transfer-Encoding: gzip, chunked") + "0\r\n\r\n",
        post("Transfer-Encoding: chunked") + "2\r\nabc\r\n0\r\n\r\n",
        post("Transfer-Encoding: chunked") + "x\r\n",
        post("Transfer-Encoding: chunked") + "1;" + std::string(100'000, 'x'),
        std::string("\x16\x03\x01 hello\r\n\r\n")}) {
    EXPECT_THAT(connect().send(text).read(), AllOf(StartsWith("HTTP/1.1 400"), HasSubstr(R"({"error": )")))
        << text.substr(0, 100);
  }
  EXPECT_EQ(connect().send(post("Accept: */*") + "t value=1").status(), 411);
  EXPECT_EQ(bodies_taken, 0);
}

TEST_F(Messages, HeadsAreBoundedBeforeTheToken) {
  require_token("0123456789abcdef");
  start();
  const auto repeated = [](const std::string& text, int times) {
    return fmt::to_string(fmt::join(std::vector(times, text), ""));
  };
  const std::string long_header = "X: " + std::string(4000, 'x') + "\r\n";
  for (const std::string& head :
       {"GET /" + std::string(1 << 20, 'x'), "GET / HTTP/1.1\r\nX: " + std::string(1 << 20, 'x'),
        "GET / HTTP/1.1\r\n" + repeated(long_header, 12'000),
        "GET / HTTP/1.1\r\n" + repeated("X:\r\n", 200)}) {
    EXPECT_EQ(connect().send(head).status(), 431);
  }
  EXPECT_EQ(connect().send("GET /status HTTP/1.1\r\n" + repeated(long_header, 8) + "\r\n").status(), 401);
  EXPECT_EQ(HttpCall(request("/status?" + repeated("a&", 2000))).status(), 414);
}

TEST_F(Messages, NoBodyIsReadWithoutTheTokenAndNonePassesForARequest) {
  require_token("0123456789abcdef");
  start();
  EXPECT_EQ(connect().send(post("Content-Length: 100\r\nExpect: 100-continue")).status(), 401);
  const std::string inner = post("Authorization: Bearer 0123456789abcdef\r\nContent-Length: 1") + "x";
  EXPECT_THAT(connect().send(post(fmt::format("Content-Length: {}", inner.size())) + inner).read(),
              AllOf(StartsWith("HTTP/1.1 401"), Not(HasSubstr("200 OK"))));
  EXPECT_EQ(bodies_taken, 0);

  RawClient client = connect();
  EXPECT_EQ(
      client.send(post("Authorization: Token 0123456789abcdef\r\nContent-Length: 1\r\nExpect: 100-continue"))
          .status(),
      100);
  EXPECT_EQ(client.send("x").status(), 200);
}

TEST_F(Messages, EachMemberOfAGzipBodyIsInflated) {
  start();
  const std::string first(max_body - 2, 'x');
  const std::string body = gzip(first) + gzip("y") + gzip("") + gzip("z");
  EXPECT_EQ(HttpCall(request("/echo", {{"Content-Encoding", "gzip"}}, body)).read_all(), first + "yz");
}

TEST_F(Messages, BodiesAreBoundedPlainChunkedAndInflated) {
  start();
  const auto status = [&](const std::string& zipped) {
    return HttpCall(request("/echo", {{"Content-Encoding", "gzip"}}, zipped)).status();
  };
  const std::string most(max_body, 'x');
  EXPECT_EQ(HttpCall(request("/echo", {}, most)).read_all(), most);
  EXPECT_EQ(HttpCall(request("/echo", {{"Content-Encoding", "GZIP"}}, gzip(most))).read_all(), most);
  EXPECT_EQ(HttpCall(request("/echo", {}, most + "x")).status(), 413);
  EXPECT_EQ(connect()
                .send(post("Transfer-Encoding: chunked") +
                      fmt::format("{0:x}\r\n{1}\r\n{0:x}\r\n{1}\r\n", max_body, most))
                .status(),
            413);
  EXPECT_EQ(status(gzip(most + "x")), 413);

  std::string understated = gzip(std::string(32 * max_body, 'x'));
  EXPECT_EQ(status(understated), 413);
  EXPECT_EQ(status(understated.replace(understated.size() - 4, 4, std::string("\1\0\0\0", 4))), 413);
  std::string misstated = gzip(most);
  EXPECT_EQ(status(misstated.replace(misstated.size() - 4, 4, std::string("\1\0\0\0", 4))), 400);
  const std::string zipped = gzip("t value=21.5");
  for (std::size_t size = 1; size < zipped.size(); ++size)
    EXPECT_EQ(status(zipped.substr(0, size)), 400) << size;
  for (std::size_t size = 1; size < zipped.size(); ++size)
    EXPECT_EQ(status(zipped + zipped.substr(0, size)), 400) << size;
  EXPECT_EQ(status(zipped + std::string(32, 'x')), 400);
  EXPECT_EQ(status(gzip(most) + zipped), 413);

  EXPECT_EQ(HttpCall(request("/echo", {{"Content-Encoding", "br"}}, "x")).status(), 415);
  EXPECT_EQ(connect().send("GET /status HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx").status(),
            413);
  EXPECT_EQ(bodies_taken, 2);
}

TEST_F(Messages, OneConnectionCarriesManyRequestsInOrder) {
  start();
  const std::string answers =
      connect()
          .send(post("Content-Length: 3") + "one" + "HEAD /status HTTP/1.1\r\nHost: localhost\r\n\r\n" +
                post("Content-Length: 3\r\nConnection: close") + "two")
          .read();
  EXPECT_THAT(answers, AllOf(ContainsRegex("\r\n\r\noneHTTP.*Content-Length: 4.*\r\n\r\nHTTP.*\r\n\r\ntwo$"),
                             Not(HasSubstr("fine"))));
}

TEST_F(Messages, PathsAndParametersArriveAsTheyWereMeant) {
  service.routes.push_back({"GET", "/rounds/*/missing", [](const HttpRequest& asked, HttpResponse& response) {
                              response.body = asked.wildcards.at(0);
                              for (const auto& [name, value] : asked.params)
                                response.body += fmt::format("[{}|{}]", name, value);
                            }});
  start();
  EXPECT_EQ(HttpCall(request("/rounds/7+%41/missing?tag=a=b+c&&tag=100%&z")).read_all(),
            "7+A[tag|a=b c][tag|100%][z|]");
  EXPECT_EQ(HttpCall(request(make_target("/rounds/1/missing", {{"a&", "Süd +%41=\r\n"}}))).read_all(),
            "1[a&|Süd +%41=\r\n]");
  EXPECT_EQ(HttpCall(request("/rounds/1/2/missing")).status(), 404);
  const HttpCall wrong_method(request("/echo"));
  EXPECT_EQ(wrong_method.status(), 405);
  EXPECT_EQ(find_header(wrong_method.headers(), "allow"), "POST");
}

TEST_F(Messages, AServiceHasItsOwnLoginsHeadersAndErrors) {
  require_token("0123456789abcdef");
  service.find_login = [](const HttpRequest& asked) { return asked.basic_password(); };
  service.headers = {{"X-Version", "1"}};
  service.write_error = [](const HttpRequest&, std::string_view, HttpResponse& response) {
    response.body = "oops";
  };
  start();
  EXPECT_EQ(HttpCall(request("/status", {{"Authorization", "Basic dTowMTIzNDU2Nzg5YWJjZGVm"}})).read_all(),
            "fine");
  HttpCall refused(request("/status", {{"Authorization", "Basic dTp3cm9uZw=="}}));
  EXPECT_EQ(refused.status(), 401);
  EXPECT_EQ(find_header(refused.headers(), "X-Version"), "1");
  EXPECT_EQ(refused.read_all(), "oops");
}

TEST_F(Messages, AStreamThatFailsIsNotTakenForWhole) {
  service.routes.push_back({"GET", "/stream", [](const HttpRequest& asked, HttpResponse& response) {
                              response.stream =
                                  [fails = asked.params.contains("fail")](const HttpResponse::Sink& send) {
                                    for (const char* part : {"one", "", "two"}) send(part);
                                    if (fails) throw std::runtime_error("a planned failure");
                                  };
                            }});
  start();
  EXPECT_EQ(HttpCall(request("/stream")).read_all(), "onetwo");
  EXPECT_THROW(HttpCall(request("/stream?fail")).read_all(), ConnectionLost);
  EXPECT_THAT(connect().send("GET /stream HTTP/1.0\r\nHost: localhost\r\n\r\n").read(),
              EndsWith("\r\n\r\nonetwo"));
}

TEST_F(Messages, LargeBodiesPassThroughTls) {
  const Credentials files{folder.path() / "authority.pem", folder.path() / "certificate.pem",
                          folder.path() / "key.pem"};
  Authority(files.authority, folder.path() / "authority.key").issue({Peer::Role::replica, "1"}, files);
  settings = {.certificate = files.certificate, .key = files.key};
  start();
  std::string body;
  while (body.size() < max_body - 10) body += std::to_string(body.size());
  HttpCall::Request secure = request("/echo", {}, body);
  EXPECT_THROW(HttpCall{secure}, ConnectionLost) << "plain text on a TLS port";
  secure.url.insert(4, "s");
  EXPECT_THROW(HttpCall{secure}, ConnectionLost) << "the system does not know this authority";
  secure.authority = files.authority;
  EXPECT_EQ(HttpCall(secure).read_all(), body);
}

TEST(Client, NamesAWrongAddress) {
  for (const char* url :
       {"", "ftp://localhost:1", "http://localhost:99999", "http://localhost:1/v1", "http://localhost/v1"}) {
    EXPECT_THAT([&] { HttpCall({url, "/"}); },
                testing::ThrowsMessage<UserError>(HasSubstr("not an HTTP address")))
        << url;
  }
}

}  // namespace
}  // namespace grove
