#include "io/http/http_server.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "io/deploy/files.h"
#include "io/http/http_client.h"
#include "io/keys/authority.h"
#include "nodes/api/api_client.h"

namespace grove {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* admin_token = "admin-0123456789abcdef";
constexpr const char* read_token = "reader-0123456789abcdef";

class Guards : public testing::Test {
 protected:
  Guards() {
    replace_file(folder / "admin", admin_token);
    replace_file(folder / "read", std::string(read_token) + "\n");
  }
  ~Guards() override { std::filesystem::remove_all(folder); }

  void start(const ApiSettings& settings) {
    const auto answer = [](const HttpRequest&, HttpResponse& response) {
      response.set_content(R"({"replica": {"role": "leader"}})", "application/json");
    };
    server.emplace(settings, HttpService{{{"GET", "/", answer, Access::open},
                                          {"GET", "*", answer},
                                          {"POST", "*", answer, Access::admin}}});
  }
  std::string url() const { return "http://127.0.0.1:" + std::to_string(server->port()); }
  int get(const char* path, const HttpHeaders& headers = {}) const {
    return HttpCall({url(), path, headers}).status();
  }
  int post(const HttpHeaders& headers) const { return HttpCall({url(), "/change", headers, ""}).status(); }
  static HttpHeaders::value_type bearer(const std::string& token) {
    return {"Authorization", "Bearer " + token};
  }

  const std::filesystem::path folder = testing::TempDir() + "grove-http-" + std::to_string(getpid());
  std::optional<HttpServer> server;
};

TEST_F(Guards, OnLoopbackAnyoneReadsButNoOtherSite) {
  start({.admin_token_file = folder / "admin"});
  EXPECT_EQ(get("/data"), 200);
  EXPECT_EQ(get("/data", {{"Host", "localhost:1"}, {"Origin", "http://localhost:1"}}), 200);
  EXPECT_EQ(get("/data", {{"Host", "rebound.example:1"}}), 403);
  EXPECT_EQ(get("/data", {{"Host", "127.0.0.1.example"}}), 403);
  EXPECT_EQ(get("/data", {{"Origin", "http://other.example"}}), 403);
  EXPECT_EQ(get("/data", {{"Sec-Fetch-Site", "cross-site"}}), 403);
  EXPECT_EQ(get("/", {{"Sec-Fetch-Site", "cross-site"}}), 200) << "a link may lead to the page";
}

TEST_F(Guards, ChangesNeedTheAdminToken) {
  start({.admin_token_file = folder / "admin", .read_token_file = folder / "read"});
  EXPECT_EQ(get("/"), 200);
  EXPECT_EQ(get("/data"), 401);
  EXPECT_EQ(get("/data", {bearer(read_token)}), 200);
  EXPECT_EQ(post({}), 401);
  EXPECT_EQ(post({bearer(read_token)}), 401);
  EXPECT_EQ(post({bearer(admin_token)}), 200);
  EXPECT_EQ(post({bearer(admin_token), {"Origin", "null"}}), 403);

  start({});
  EXPECT_EQ(post({bearer("")}), 401);
}

TEST_F(Guards, SchemesAndHostsMayBeInAnyCaseButTokensNot) {
  start({.read_token_file = folder / "read"});
  for (const std::string scheme : {"bearer ", "BEARER   ", "token ", "tOKEN "})
    EXPECT_EQ(get("/data", {{"authorization", scheme + read_token}}), 200) << scheme;
  for (const std::string scheme : {"", "Bearer", "Bearers ", "Basic "})
    EXPECT_EQ(get("/data", {{"Authorization", scheme + read_token}}), 401) << scheme;
  std::string capitals = read_token;
  std::ranges::transform(capitals, capitals.begin(), ::toupper);
  EXPECT_EQ(get("/data", {bearer(capitals)}), 401);
  EXPECT_EQ(HttpRequest({.headers = {{"Authorization", "bASIC  YTpi"}}}).basic_password(), "b");

  start({});
  EXPECT_EQ(get("/data", {{"Host", "LocalHost"}, {"Origin", "HTTP://localhost"}}), 200);
  EXPECT_EQ(HttpCall({"HTTP" + url().substr(4), "/data"}).status(), 200);
}

TEST_F(Guards, RefusesUnsafeSettingsBeforeItListens) {
  EXPECT_THAT([&] { HttpServer({.host = "0.0.0.0", .read_token_file = folder / "read"}, {}); },
              ThrowsMessage<UserError>(HasSubstr("needs a token and a TLS certificate")));
  replace_file(folder / "short", "abc");
  EXPECT_THROW(HttpServer({.read_token_file = folder / "short"}, {}), UserError);
  start({});
  EXPECT_THAT([&] { HttpServer({.port = static_cast<std::uint16_t>(server->port())}, {}); },
              ThrowsMessage<UserError>(HasSubstr("in use")));
}

TEST_F(Guards, TheClientGivesItsTokenOnlyToAReplica) {
  const Authority authority(folder / "authority.pem", folder / "authority.key");
  const Authority stranger(folder / "stranger.pem", folder / "stranger.key");
  const auto ask = [&](const Authority& issuer, const Peer& peer) {
    const Credentials files{folder / (peer.name + ".ca"), folder / (peer.name + ".pem"),
                            folder / (peer.name + ".key")};
    issuer.issue(peer, files);
    start({.read_token_file = folder / "read", .certificate = files.certificate, .key = files.key});
    const std::string url = "https://127.0.0.1:" + std::to_string(server->port());
    return ApiClient({{url}, read_token, folder / "authority.pem"}, {}).status();
  };
  EXPECT_EQ(ask(authority, {Peer::Role::replica, "1"})["replica"]["role"], "leader");
  EXPECT_THROW(ask(authority, {Peer::Role::source, "bus"}), ApiUnavailable);
  EXPECT_THROW(ask(stranger, {Peer::Role::replica, "2"}), ApiUnavailable);
}

}  // namespace
}  // namespace grove
