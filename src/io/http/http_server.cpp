#include "io/http/http_server.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <httplib.h>
#include <isa-l/igzip_lib.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/trim.hpp>
#include <semaphore>
#include <thread>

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
  if (port < 0 || listen(listener, 256) != 0) {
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

std::string gunzip(std::string zipped, std::size_t max_body_bytes) {
  const auto text = std::make_unique_for_overwrite<char[]>(max_body_bytes);
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = reinterpret_cast<std::uint8_t*>(zipped.data());
  state->avail_in = static_cast<std::uint32_t>(zipped.size());
  state->next_out = reinterpret_cast<std::uint8_t*>(text.get());
  state->avail_out = max_body_bytes;
  const bool is_valid = isal_inflate(state.get()) == ISAL_DECOMP_OK;
  if (is_valid && state->block_state == ISAL_BLOCK_FINISH && state->avail_in == 0) {
    return {text.get(), state->total_out};
  }
  if (state->avail_out == 0) throw HttpError(413, "the body is too large");
  throw HttpError(400, "the body is not one whole gzip stream");
}

}  // namespace

void write_json_error(const HttpRequest&, std::string_view message, HttpResponse& response) {
  response.set_content(fmt::format("{{\"error\": {}}}\n", json_string(message)), "application/json");
}

class HttpServer::Running {
 public:
  Running(const ApiSettings& settings, HttpService service)
      : service_(std::move(service)),
        read_token_(read_token(settings.read_token_file)),
        admin_token_(read_token(settings.admin_token_file)),
        server_(make_server(settings)) {
    server_->new_task_queue = [] { return std::make_unique<BoundedPool>().release(); };
    server_->set_tcp_nodelay(true);
    server_->set_keep_alive_max_count(1);
    server_->set_keep_alive_timeout(2);
    server_->set_default_headers({{"X-Content-Type-Options", "nosniff"}, {"Cache-Control", "no-store"}});
    server_->set_pre_routing_handler([](const httplib::Request& request, httplib::Response&) {
      mend(const_cast<httplib::Request&>(request));
      return httplib::Server::HandlerResponse::Unhandled;
    });
    for (const HttpRoute& route : service_.routes) {
      const std::string pattern =
          route.path == "*" ? ".*" : std::regex_replace(route.path, std::regex("\\*"), "([^/]*)");
      if (route.method == "GET") {
        server_->Get(pattern, [&](const httplib::Request& in, httplib::Response& out) {
          serve(route, in, out, nullptr);
        });
      } else {
        server_->Post(pattern, [&](const httplib::Request& in, httplib::Response& out,
                                   const httplib::ContentReader& read) { serve(route, in, out, &read); });
      }
    }
    port = bind(*server_, settings);
    listener_ = std::thread([this] { server_->listen_after_bind(); });
    while (!server_->is_running()) std::this_thread::yield();
  }
  ~Running() {
    stop_.request_stop();
    server_->stop();
    listener_.join();
  }

  int port = 0;

 private:
  void serve(const HttpRoute& route, const httplib::Request& in, httplib::Response& out,
             const httplib::ContentReader* read) {
    HttpRequest request{in.method,
                        in.path,
                        {in.matches.begin() + 1, in.matches.end()},
                        in.params,
                        {in.headers.begin(), in.headers.end()},
                        "",
                        stop_.get_token()};
    HttpResponse response;
    try {
      admit(in, route.access, service_.find_login ? service_.find_login(request) : std::nullopt);
      const_cast<httplib::Request&>(in).headers.erase("Content-Encoding");
      const_cast<httplib::Request&>(in).headers.erase("Content-Type");
      if (read != nullptr) {
        const bool is_whole = (*read)([&](const char* bytes, std::size_t size) {
          return request.body.append(bytes, size).size() <= route.max_body_bytes;
        });
        if (request.body.size() > route.max_body_bytes) throw HttpError(413, "the body is too large");
        if (!is_whole) throw HttpError(400, "the body ends early");
        if (request.header("Content-Encoding") == "gzip")
          request.body = gunzip(request.body, route.max_body_bytes);
      }
      route.handler(request, response);
    } catch (const std::exception& error) {
      const auto* http = dynamic_cast<const HttpError*>(&error);
      response.status = http != nullptr                                     ? http->status
                        : dynamic_cast<const UserError*>(&error) != nullptr ? 400
                                                                            : 500;
      if (response.status == 401) response.set_header("WWW-Authenticate", "Bearer");
      service_.write_error(request, error.what(), response);
    }
    out.status = response.status;
    out.headers.insert(service_.headers.begin(), service_.headers.end());
    out.headers.insert(response.headers.begin(), response.headers.end());
    out.body = std::move(response.body);
    if (!response.stream) return;
    out.headers.erase("Content-Type");
    out.set_chunked_content_provider(
        std::string(*find_header(response.headers, "Content-Type")),
        [stream = response.stream](std::size_t, httplib::DataSink& sink) {
          try {
            stream([&](std::string_view bytes) { return sink.write(bytes.data(), bytes.size()); });
          } catch (const std::exception&) {
            return false;
          }
          sink.done();
          return true;
        });
  }

  void admit(const httplib::Request& request, Access access, const std::optional<std::string>& login) const {
    const std::string host = request.get_header_value("Host");
    if (read_token_.empty() && !is_loopback(without_port(host))) {
      throw HttpError(403, "without a token, this server answers only to localhost and loopback addresses");
    }
    if (access == Access::open) return;
    const std::string origin = request.get_header_value("Origin");
    const std::string site = request.get_header_value("Sec-Fetch-Site");
    if ((!origin.empty() && origin != "http://" + host && origin != "https://" + host) ||
        (!site.empty() && site != "same-origin" && site != "none")) {
      throw HttpError(403, "requests from other sites are refused");
    }
    if (presents(request, admin_token_)) return;
    if (access == Access::admin) throw HttpError(401, "this request needs the admin token");
    if (!read_token_.empty() && !presents(request, read_token_) && login != read_token_) {
      throw HttpError(401, "the token is missing or wrong");
    }
  }

  HttpService service_;
  std::string read_token_;
  std::string admin_token_;
  std::unique_ptr<httplib::Server> server_;
  std::stop_source stop_;
  std::thread listener_;
};

HttpServer::HttpServer(const ApiSettings& settings, HttpService service)
    : running_(std::make_unique<Running>(settings, std::move(service))) {}

HttpServer::~HttpServer() { stopping_ = true; }

int HttpServer::port() const { return running_->port; }

}  // namespace grove
