#include "nodes/api/replica_caller.h"

#include <fmt/format.h>
#include <httplib.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/keys/identity.h"

namespace grove {
namespace {

using namespace std::chrono_literals;

constexpr auto connect_timeout = 1500ms;
constexpr auto pause_between_turns = 50ms;
constexpr auto first_brief_silence = 900ms;
constexpr std::size_t max_silence_doublings = 3;
constexpr std::size_t max_error_bytes = 64 << 10;

// Replicas are known by their role and not by a host name. Sources hold certificates of the same authority.
int verify_replica(X509_STORE_CTX* chain, void*) {
  if (X509_verify_cert(chain) != 1) return 0;
  const std::optional<Peer> peer = read_identity(*X509_STORE_CTX_get0_cert(chain));
  return peer && peer->role == Peer::Role::replica ? 1 : 0;
}

void trust_only_replicas(httplib::Client& client, const std::filesystem::path& authority) {
  SSL_CTX* context = client.ssl_context();
  if (context == nullptr || authority.empty()) return;
  if (SSL_CTX_load_verify_file(context, authority.c_str()) != 1) {
    throw UserError("cannot read the authority's certificate " + authority.string());
  }
  client.enable_server_certificate_verification(false);  // The library's own check, by host name.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_replica, nullptr);
}

std::string message_in(const std::string& body, int status) {
  const auto json = nlohmann::json::parse(body, nullptr, false);
  const std::string fallback = fmt::format("HTTP status {}", status);
  return json.is_object() ? json.value("error", fallback) : fallback;
}

std::string explain(httplib::Error error) {
  if (error == httplib::Error::Connection) return "nothing is listening";
  if (error == httplib::Error::Read) return "it did not answer";
  return httplib::to_string(error) + " error";
}

}  // namespace

ReplicaCaller::ReplicaCaller(ApiAddresses addresses, std::chrono::milliseconds patience)
    : addresses_(std::move(addresses)), patience_(patience), failures_(addresses_.urls.size()) {
  if (failures_.empty()) throw UserError("no replica's address is known");
  std::signal(SIGPIPE, SIG_IGN);  // The library writes to sockets without MSG_NOSIGNAL.
}

void ReplicaCaller::note_progress() {
  last_progress_ = Clock::now();
  failed_attempts_ = unanswered_attempts_ = 0;
}

std::chrono::milliseconds ReplicaCaller::brief_silence() const {
  if (replica_count() == 1) return Request{}.silence;
  return first_brief_silence * (1 << std::min(unanswered_attempts_ / replica_count(), max_silence_doublings));
}

void ReplicaCaller::retry(const std::function<bool()>& attempt) {
  for (note_progress(); !attempt(); turn_to_next()) {
    if (++failed_attempts_ % replica_count() != 0) continue;
    if (Clock::now() - last_progress_ >= patience_) {
      std::string message = "no replica can answer";
      for (std::size_t i = 0; i < replica_count(); ++i) {
        message += fmt::format("\n  {}: {}", addresses_.urls[i], failures_[i]);
      }
      throw ApiUnavailable(message);
    }
    std::this_thread::sleep_for(pause_between_turns);
  }
}

std::string ReplicaCaller::fetch(const Request& request) {
  std::optional<std::string> answer;
  retry([&] { return (answer = fetch_once(request)).has_value(); });
  return *answer;
}

std::optional<std::string> ReplicaCaller::fetch_once(const Request& request) {
  std::string body;
  const auto append = [&](std::string_view part) {
    body += part;
    return true;
  };
  return stream_once(request, append) ? std::optional(std::move(body)) : std::nullopt;
}

bool ReplicaCaller::stream_once(const Request& request, const Receiver& receiver) {
  httplib::Client client(addresses_.urls[current_]);
  if (!client.is_valid()) throw UserError(addresses_.urls[current_] + " is not an HTTP address");
  trust_only_replicas(client, addresses_.authority);
  if (!addresses_.token.empty()) client.set_bearer_token_auth(addresses_.token);
  client.set_tcp_nodelay(true);
  client.set_connection_timeout(connect_timeout);
  client.set_read_timeout(request.silence);

  httplib::Request sent;
  sent.method = request.body ? "POST" : "GET";
  sent.path = httplib::append_query_params(request.path, {request.query.begin(), request.query.end()});
  client.set_url_encode(false);  // It is encoded already.
  if (request.body) {
    sent.body = *request.body;
    sent.set_header("Content-Type", "application/octet-stream");
  }
  int status = 0;
  std::string refusal;
  std::exception_ptr thrown;  // The library would leak its socket if this went through it.
  sent.response_handler = [&](const httplib::Response& response) { return (status = response.status) != 0; };
  sent.content_receiver = [&](const char* bytes, std::size_t size, std::uint64_t, std::uint64_t) {
    if (status != 200) return refusal.append(bytes, size).size() < max_error_bytes;
    try {
      return receiver({bytes, size});
    } catch (...) {
      thrown = std::current_exception();
      return false;
    }
  };
  const httplib::Result result = client.send(sent);
  if (thrown) std::rethrow_exception(thrown);
  if (status >= 400 && status < 500) throw UserError(message_in(refusal, status));
  if (result && status == 200) return true;
  if (result.error() == httplib::Error::Read) ++unanswered_attempts_;
  if (result.error() != httplib::Error::Canceled) {
    note_failure(result ? message_in(refusal, status) : explain(result.error()));
  }
  return false;
}

}  // namespace grove
