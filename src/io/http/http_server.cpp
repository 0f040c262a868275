#include "io/http/http_server.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <ranges>
#include <thread>

#include "io/http/http_session.h"
#include "io/http/server_certificate.h"
#include "io/keys/identity.h"
#include "io/net/listener.h"

namespace grove {
namespace {

// Time for a new client to shake hands and ask, before its place may go to another.
constexpr Micros least_idle_time = 250 * millisecond;
constexpr Micros share_check_period = 250 * millisecond;
// However few descriptors are free, so that someone can still ask what is wrong.
constexpr int least_connections = 8;

int choose_certificate(SSL* tls, int* /*alert*/, void* site_context) {
  const char* name = SSL_get_servername(tls, TLSEXT_NAMETYPE_host_name);
  if (name == nullptr || std::string_view(name) != replica_host_name)
    SSL_set_SSL_CTX(tls, static_cast<SSL_CTX*>(site_context));
  return SSL_TLSEXT_ERR_OK;
}

std::shared_ptr<const HttpSession::Secrets> load_secrets(const ApiSettings& settings) {
  const auto secrets = std::make_shared<const HttpSession::Secrets>(
      AccessCheck(settings), load_server_certificate(settings.certificate, settings.key),
      load_server_certificate(settings.site_certificate, settings.site_key));
  if (secrets->site_tls) {
    SSL_CTX_set_tlsext_servername_callback(secrets->tls.get(), choose_certificate);
    SSL_CTX_set_tlsext_servername_arg(secrets->tls.get(), secrets->site_tls.get());
  }
  return secrets;
}

}  // namespace

// Gives each connection a thread, and tells it when its client hangs up. It has a thread of its own.
class HttpServer::Acceptor final : private Listener::Owner {
 public:
  Acceptor(const ApiSettings& settings, HttpService service)
      : shared_{std::move(service), load_secrets(settings)},
        listener_(std::in_place, loop_, Endpoint{settings.host, settings.port}, static_cast<Owner&>(*this)),
        port_(listener_->port()),
        thread_([this] { loop_.run(); }) {}

  ~Acceptor() override {
    loop_.stop();
    thread_.join();
    listener_.reset();
    shared_.sheds_connections = true;
    for (Client& client : clients_) client.session.stop();
  }

  int port() const { return port_; }

  void adopt(AccessCheck access) {
    loop_.post([this, access = std::move(access)] {
      const HttpSession::Secrets& old = *shared_.secrets;
      if (old.access != access)
        replace(std::make_shared<const HttpSession::Secrets>(access, old.tls, old.site_tls));
    });
  }
  void adopt(std::shared_ptr<const HttpSession::Secrets> secrets) {
    loop_.post([this, secrets = std::move(secrets)] { replace(secrets); });
  }

 private:
  struct Client final : EventLoop::Watcher {
    Client(Descriptor socket, HttpSession::Shared& shared, EventLoop& owner)
        : session(std::move(socket), shared), loop(owner) {
      loop.watch(session.descriptor(), EPOLLRDHUP, *this);
    }
    ~Client() override { loop.unwatch(session.descriptor()); }
    void on_ready(std::uint32_t) override {
      loop.unwatch(session.descriptor());
      session.cancel();
    }

    HttpSession session;
    EventLoop& loop;
    std::jthread thread;
  };

  void replace(const std::shared_ptr<const HttpSession::Secrets>& secrets) {
    if (std::exchange(shared_.secrets, secrets)->access == secrets->access) return;
    // A stream would otherwise outlive its token.
    for (Client& client : clients_) client.session.stop();
  }

  bool make_room(bool out_of_descriptors) override {
    if (!out_of_descriptors && clients_.size() < most_clients()) return true;
    shared_.sheds_connections = true;
    // The listener pauses while they end, so many give way at a time.
    evict_idle(1 + clients_.size() / 8);
    return false;
  }

  // Clients get half of the descriptors that the rest of the process leaves, so the rest always has room to
  // grow.
  std::size_t most_clients() const {
    const int left = Descriptor::free_count() + static_cast<int>(clients_.size()) - spared_descriptors();
    return std::min<std::size_t>(shared_.service.limits.connections, std::max(left / 2, least_connections));
  }

  // Their share shrinks as the rest grows. Idle clients leave at once, and busy ones after their answer.
  void keep_to_share() {
    const Micros now = EventLoop::now();
    const std::size_t excess = clients_.size() - std::min(clients_.size(), most_clients());
    if (excess > 0) {
      shared_.sheds_connections = true;
      evict_idle(excess);
    }
    const bool is_short = excess > 0 && Descriptor::free_count() < spared_descriptors();
    short_since_ = is_short ? std::min(short_since_, now) : never;
    // A stream's answer never ends.
    if (is_short && now - short_since_ >= shared_.service.limits.stall) {
      for (Client& client : clients_ | std::views::take(excess)) client.session.stop();
    }
    if (clients_.size() > least_connections) share_check_.set(now + share_check_period);
  }

  void evict_idle(std::size_t count) {
    std::vector<std::pair<Micros, HttpSession*>> idle;
    const Micros latest = EventLoop::now() - least_idle_time;
    for (Client& client : clients_) {
      if (const Micros since = client.session.idle_since(); since <= latest)
        idle.emplace_back(since, &client.session);
    }
    std::ranges::sort(idle);
    idle.resize(std::min(idle.size(), count));
    for (const auto& [since, session] : idle) session->evict();
  }

  // More than the links between nodes do, so that clients never keep those out.
  int spared_descriptors() const override { return 2 * Owner::spared_descriptors(); }

  void on_accepted(Descriptor socket) override {
    // A quiet stream never fills its buffer, so a reader that vanished would keep its place for 15 minutes.
    const auto patience_ms = static_cast<unsigned>(3 * shared_.service.limits.stall / millisecond);
    setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &patience_ms, sizeof patience_ms);
    const auto client = clients_.emplace(clients_.end(), std::move(socket), shared_, loop_);
    note_crowding();
    share_check_.set(std::min(share_check_.due(), EventLoop::now() + share_check_period));
    try {
      client->thread = std::jthread([this, client] {
        client->session.run();
        loop_.post([this, client] { remove(client); });
      });
    } catch (const std::system_error& error) {
      spdlog::warn("cannot start a thread for an HTTP connection: {}", error.what());
      remove(client);
    }
  }

  void remove(std::list<Client>::iterator client) {
    clients_.erase(client);
    note_crowding();
  }

  // Busy clients are never idle for long. Closing after an answer lets others in, and costs them no request.
  void note_crowding() { shared_.sheds_connections = clients_.size() >= most_clients(); }

  HttpSession::Shared shared_;
  EventLoop loop_;
  std::list<Client> clients_;
  Timer share_check_{loop_, [this] { keep_to_share(); }};
  Micros short_since_ = never;  // Of descriptors, while the clients have more than their share.
  std::optional<Listener> listener_;
  int port_;
  std::thread thread_;
};

HttpServer::HttpServer(const ApiSettings& settings, HttpService service)
    : acceptor_(std::make_unique<Acceptor>(settings, std::move(service))) {}

HttpServer::~HttpServer() = default;

void HttpServer::reload(const ApiSettings& settings) {
  // First by themselves, so that no bad certificate keeps a revoked token alive.
  acceptor_->adopt(AccessCheck(settings));
  acceptor_->adopt(load_secrets(settings));
}

int HttpServer::port() const { return acceptor_->port(); }

}  // namespace grove
