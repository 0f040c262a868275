#include "io/http/http_server.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/trim.hpp>
#include <semaphore>

#include "io/deploy/files.h"
#include "model/campus/json_value.h"

namespace grove {
namespace {

constexpr std::size_t min_token_bytes = 16;

// The library's pool queues without limit. This one makes the listener wait instead.
class BoundedPool final : public httplib::ThreadPool {
 public:
  BoundedPool() : ThreadPool(HttpServer::max_connections) {}

  void enqueue(std::function<void()> work) override {
    free_threads_.acquire();
    ThreadPool::enqueue([this, work = std::move(work)] {
      work();
      free_threads_.release();
    });
  }

 private:
  std::counting_semaphore<> free_threads_{HttpServer::max_connections};
};

bool is_loopback(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1" || host == "[::1]";
}

std::string without_port(const std::string& authority) {
  return authority.ends_with(']') ? authority : authority.substr(0, authority.rfind(':'));
}

std::string read_token(const std::filesystem::path& file) {
  if (file.empty()) return "";
  std::string token = boost::trim_copy(read_text_file(file));
  if (token.size() < min_token_bytes) {
    throw UserError(fmt::format("the token in {} is shorter than {} bytes", file.string(), min_token_bytes));
  }
  return token;
}

bool presents(const httplib::Request& request, const std::string& token) {
  const std::string given = request.get_header_value("Authorization");
  const auto is = [&](const std::string& wanted) {
    return given.size() == wanted.size() && CRYPTO_memcmp(given.data(), wanted.data(), wanted.size()) == 0;
  };
  // Clients of InfluxDB say "Token".
  return !token.empty() && (is("Bearer " + token) || is("Token " + token));
}

std::unique_ptr<httplib::Server> make_server(const ApiSettings& settings) {
  if (!is_loopback(settings.host) && (settings.read_token_file.empty() || settings.certificate.empty())) {
    throw UserError(fmt::format("serving HTTP on {} needs a token and a TLS certificate", settings.host));
  }
  if (settings.certificate.empty()) return std::make_unique<httplib::Server>();
  auto server = std::make_unique<httplib::SSLServer>(settings.certificate.c_str(), settings.key.c_str());
  if (!server->is_valid()) {
    throw UserError(fmt::format("{} and {} are not a PEM certificate and its key",
                                settings.certificate.string(), settings.key.string()));
  }
  SSL_CTX_set_min_proto_version(server->ssl_context(), TLS1_3_VERSION);
  return server;
}

int bind(httplib::Server& server, const ApiSettings& settings) {
  int listener = -1;
  // The library's default, SO_REUSEPORT, would let two servers share a port unawares.
  server.set_socket_options([&](int socket) {
    const int enabled = 1;
    setsockopt(listener = socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  });
  int port = settings.port;
  if (port == 0) {
    port = server.bind_to_any_port(settings.host);
  } else if (!server.bind_to_port(settings.host, port)) {
    port = -1;
  }
  // The library's backlog of 5 drops connections that arrive together.
  if (port < 0 || listen(listener, HttpServer::max_waiting_connections) != 0) {
    throw UserError(fmt::format("cannot serve HTTP on {}:{}: {}", settings.host, settings.port,
                                std::generic_category().message(errno)));
  }
  server.set_socket_options(nullptr);
  return port;
}

// Works around two habits of the library.
void mend(httplib::Request& request) {
  // It has no other switch for compression, whose Brotli takes seconds for a page of results.
  request.headers.erase("Accept-Encoding");
  // It reads a=b=c as a=c, so the = inside values are escaped for it.
  const std::size_t mark = request.target.find('?');
  if (mark == std::string::npos) return;
  std::string query;
  bool in_value = false;
  for (const char letter : std::string_view(request.target).substr(mark + 1)) {
    query += in_value && letter == '=' ? "%3D" : std::string(1, letter);
    in_value = letter != '&' && (in_value || letter == '=');
  }
  request.params.clear();
  httplib::detail::parse_query_text(query, request.params);
}

void answer_exception(const httplib::Request&, httplib::Response& response,
                      const std::exception_ptr& thrown) {
  try {
    std::rethrow_exception(thrown);
  } catch (const HttpError& error) {
    set_error(response, error.status, error.what());
  } catch (const UserError& error) {
    set_error(response, 400, error.what());
  } catch (const std::exception& error) {
    set_error(response, 500, error.what());
  }
}

}  // namespace

void set_error(httplib::Response& response, int status, std::string_view message) {
  response.status = status;
  if (status == 401) response.set_header("WWW-Authenticate", "Bearer");
  response.set_content(fmt::format("{{\"error\": {}}}\n", json_string(message)), "application/json");
}

HttpServer::HttpServer(const ApiSettings& settings)
    : read_token_(read_token(settings.read_token_file)),
      admin_token_(read_token(settings.admin_token_file)),
      server_(make_server(settings)) {
  server_->new_task_queue = [] { return std::make_unique<BoundedPool>().release(); };
  server_->set_tcp_nodelay(true);
  // One request a connection: idle clients hold no thread, and the unread body of a refused request
  // cannot pass for another request.
  server_->set_keep_alive_max_count(1);
  server_->set_keep_alive_timeout(2);
  server_->set_default_headers({{"X-Content-Type-Options", "nosniff"}, {"Cache-Control", "no-store"}});
  server_->set_exception_handler(answer_exception);
  server_->set_error_handler([](const httplib::Request&, httplib::Response& response) {
    if (!response.body.empty()) return;
    set_error(response, response.status,
              response.status == 404 ? "no such path" : "the request is malformed");
  });
  port_ = bind(*server_, settings);
}

HttpServer::~HttpServer() {
  stopping_ = true;
  server_->stop();
  if (listener_.joinable()) listener_.join();
}

void HttpServer::start(std::function<bool(const std::string& path)> is_public, bool writes_need_admin) {
  server_->set_pre_routing_handler([this, writes_need_admin, is_public = std::move(is_public)](
                                       const httplib::Request& request, httplib::Response&) {
    mend(const_cast<httplib::Request&>(request));
    admit(request, is_public(request.path), writes_need_admin);
    return httplib::Server::HandlerResponse::Unhandled;
  });
  listener_ = std::thread([this] { server_->listen_after_bind(); });
  // Until then, stop() would do nothing.
  while (!server_->is_running()) std::this_thread::yield();
}

void HttpServer::admit(const httplib::Request& request, bool is_public, bool writes_need_admin) const {
  const std::string host = request.get_header_value("Host");
  if (read_token_.empty() && !is_loopback(without_port(host))) {
    throw HttpError(403, "without a token, this server answers only to localhost and loopback addresses");
  }
  const bool reads = request.method == "GET" || request.method == "HEAD";
  if (reads && is_public) return;

  const std::string origin = request.get_header_value("Origin");
  const std::string site = request.get_header_value("Sec-Fetch-Site");
  if ((!origin.empty() && origin != "http://" + host && origin != "https://" + host) ||
      (!site.empty() && site != "same-origin" && site != "none")) {
    throw HttpError(403, "requests from other sites are refused");
  }
  if (presents(request, admin_token_)) return;
  if (!reads && writes_need_admin) throw HttpError(401, "this request needs the admin token");
  if (!read_token_.empty() && !presents(request, read_token_)) {
    throw HttpError(401, "the token is missing or wrong");
  }
}

}  // namespace grove
