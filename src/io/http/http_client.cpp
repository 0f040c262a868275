#include "io/http/http_client.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "io/http/header_values.h"
#include "io/http/url.h"
#include "io/keys/identity.h"
#include "io/net/event_loop.h"
#include "io/net/socket.h"

namespace grove {
namespace {

constexpr Micros connect_timeout = 1500 * millisecond;

// Replicas are known by their role and not by a host name. Sources hold certificates of the same authority.
int verify_replica(X509_STORE_CTX* chain, void*) {
  if (X509_verify_cert(chain) != 1) return 0;
  const std::optional<Peer> peer = read_identity(*X509_STORE_CTX_get0_cert(chain));
  return peer && peer->role == Peer::Role::replica ? 1 : 0;
}

void start_tls(HttpSocket& socket, const std::string& host, const std::filesystem::path& authority) {
  const OpensslHandle<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  if (!context) throw ConnectionLost(take_openssl_error());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (authority.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), authority.c_str()) == 1) {
    SSL_CTX_set_cert_verify_callback(context.get(), verify_replica, nullptr);
  } else {
    throw UserError(fmt::format("cannot read the authority's certificate {}: {}", authority.string(),
                                take_openssl_error()));
  }
  SSL& tls = socket.start_tls(*context);
  SSL_set_connect_state(&tls);
  const std::string asked_name = authority.empty() ? host : replica_host_name;
  SSL_set_tlsext_host_name(&tls, asked_name.c_str());
  if (authority.empty() && SSL_set1_host(&tls, host.c_str()) != 1) throw ConnectionLost(take_openssl_error());
}

// A name such as localhost has several addresses, and the server may listen on only one.
HttpSocket connect(const Endpoint& endpoint) {
  std::string failure;
  try {
    const auto addresses = resolve(endpoint);
    for (const SocketAddress& address : addresses.get()) {
      try {
        HttpSocket socket(start_connecting(address, {}));
        socket.finish_connecting(EventLoop::now() + connect_timeout);
        return socket;
      } catch (const std::runtime_error& error) {
        failure = error.what();
      }
    }
  } catch (const UserError& error) {
    failure = error.what();
  }
  throw ConnectionLost(failure);
}

}  // namespace

struct HttpCall::Address {
  explicit Address(const std::string& url)
      : uses_tls(starts_in_any_case(url, "https://")), host_and_port(url) {
    if (uses_tls || starts_in_any_case(url, "http://")) host_and_port.erase(0, url.find("//") + 2);
    if (host_and_port.ends_with('/')) host_and_port.pop_back();
    const auto [host, port] = split_host_and_port(host_and_port);
    unsigned number = uses_tls ? 443 : 80;
    if (host.empty() || host.find_first_of("/?#@ \r\n") != std::string_view::npos ||
        (!port.empty() && !absl::SimpleAtoi(std::string(port), &number)) || number > UINT16_MAX) {
      throw UserError(url + " is not an HTTP address such as http://HOST:PORT");
    }
    endpoint = {std::string(host), static_cast<std::uint16_t>(number)};
  }

  bool uses_tls;
  std::string host_and_port;
  Endpoint endpoint;
};

HttpCall::HttpCall(const Request& request) : HttpCall(request, Address(request.url)) {}

HttpCall::HttpCall(const Request& request, const Address& address)
    : silence_(request.silence), socket_(connect(address.endpoint)), reader_(socket_) {
  if (address.uses_tls) start_tls(socket_, address.endpoint.host, request.authority);
  ask(request, address);
}

void HttpCall::ask_again(const Request& request) {
  silence_ = request.silence;
  ask(request, Address(request.url));
}

void HttpCall::ask(const Request& request, const Address& address) try {
  HttpHeaders headers = request.headers;
  if (!find_header(headers, "Host")) headers.emplace_back("Host", address.host_and_port);
  if (request.body) headers.emplace_back("Content-Length", std::to_string(request.body->size()));
  std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.body ? "POST" : "GET", request.target);
  append_headers(headers, head);
  socket_.write({head, "\r\n", request.body.value_or("")}, silence_);
  answer_ = reader_.read_head(EventLoop::now() + silence_);
} catch (const HttpError& error) {
  throw ConnectionLost(error.what());
}

std::string_view HttpCall::read_some() try {
  return reader_.read_body(EventLoop::now() + silence_);
} catch (const HttpError& error) {
  throw ConnectionLost(error.what());
}

std::string HttpCall::read_all(std::size_t max_bytes) {
  std::string body;
  for (std::string_view piece; body.size() < max_bytes && !(piece = read_some()).empty();) body += piece;
  return body;
}

}  // namespace grove
