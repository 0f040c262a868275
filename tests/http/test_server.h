#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cstring>
#include <thread>

#include "io/deploy/files.h"
#include "io/http/http_client.h"
#include "io/http/http_server.h"
#include "io/net/event_loop.h"
#include "io/net/socket.h"
#include "support/temporary_folder.h"

namespace grove {

// Only a failing test waits this long.
inline constexpr Micros test_patience = 60 * second;

template <class Condition>
bool eventually(Condition holds) {
  const Micros deadline = EventLoop::now() + test_patience;
  while (!holds() && EventLoop::now() < deadline) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return holds();
}

// Sends whatever bytes a test gives it.
class RawClient {
 public:
  explicit RawClient(int port)
      : socket_(
            start_connecting(resolve({"127.0.0.1", static_cast<std::uint16_t>(port)}).get().front(), {})) {
    socket_.finish_connecting(EventLoop::now() + test_patience);
  }

  RawClient& send(std::string_view bytes) {
    socket_.write({bytes}, test_patience);
    return *this;
  }
  RawClient& end_output() {
    shutdown(socket_.descriptor(), SHUT_WR);
    return *this;
  }
  // What comes until `mark` has come, or the server closes.
  std::string read(std::string_view mark = "") {
    std::string text;
    std::array<char, 4096> buffer;
    while (mark.empty() || text.find(mark) == std::string::npos) {
      const std::size_t size = socket_.read_some(buffer, EventLoop::now() + test_patience);
      if (size == 0) break;
      text.append(buffer.data(), size);
    }
    return text;
  }
  int status() { return std::stoi(read("\r\n\r\n").substr(std::strlen("HTTP/1.1 "))); }

 private:
  HttpSocket socket_;
};

// A server whose POST /echo counts and returns its bodies, and whose GET /status returns "fine".
class ServerTest : public testing::Test {
 protected:
  static constexpr std::size_t max_body = 1 << 20;
  static constexpr std::string_view get_status = "GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n";

  ServerTest() {
    // Also sets the library up before there are threads: ThreadSanitizer cannot see its own guard.
    spdlog::set_level(spdlog::level::err);
    const auto echo = [this](const HttpRequest& request, HttpResponse& response) {
      ++bodies_taken;
      response.body = request.body;
    };
    service.routes = {
        {"POST", "/echo", echo, Access::token, max_body},
        {"GET", "/status", [](const HttpRequest&, HttpResponse& response) { response.body = "fine"; }}};
    service.limits.stall = test_patience;
  }

  void start() { server.emplace(settings, service); }
  void require_token(const std::string& token) {
    replace_file(settings.read_token_file = folder.path() / "token", token);
  }

  RawClient connect() const { return RawClient(server->port()); }
  HttpCall::Request request(const std::string& target, const HttpHeaders& headers = {},
                            std::optional<std::string_view> body = {}) const {
    return {"http://localhost:" + std::to_string(server->port()), target, headers, body, {}, test_patience};
  }
  static std::string post(const std::string& headers) {
    return "POST /echo HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n\r\n";
  }

  TemporaryFolder folder;
  ApiSettings settings;
  HttpService service;
  std::atomic<int> bodies_taken = 0;
  std::optional<HttpServer> server;
};

}  // namespace grove
