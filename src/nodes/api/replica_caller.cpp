#include "nodes/api/replica_caller.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace grove {
namespace {

using namespace std::chrono_literals;

constexpr auto pause_between_turns = 50ms;
constexpr auto first_brief_silence = 900ms;
constexpr std::size_t max_silence_doublings = 3;
constexpr std::size_t max_error_bytes = 64 << 10;

std::string message_in(const std::string& body, int status) {
  const auto json = nlohmann::json::parse(body, nullptr, false);
  const std::string fallback = fmt::format("HTTP status {}", status);
  return json.is_object() ? json.value("error", fallback) : fallback;
}

}  // namespace

ReplicaCaller::ReplicaCaller(ApiAddresses addresses, std::chrono::milliseconds patience)
    : addresses_(std::move(addresses)),
      patience_(patience),
      failures_(addresses_.urls.size()),
      kept_calls_(addresses_.urls.size()) {
  if (failures_.empty()) throw UserError("no replica's address is known");
}

void ReplicaCaller::note_progress() {
  last_progress_ = Clock::now();
  failed_attempts_ = unanswered_attempts_ = 0;
}

std::chrono::milliseconds ReplicaCaller::brief_silence() const {
  if (replica_count() == 1) return Request{}.silence;
  return first_brief_silence * (1 << std::min(unanswered_attempts_ / replica_count(), max_silence_doublings));
}

void ReplicaCaller::retry(const std::function<bool()>& attempt, std::chrono::milliseconds wait) {
  for (note_progress(); !attempt(); turn_to_next()) {
    if (++failed_attempts_ % replica_count() != 0) continue;
    if (Clock::now() - last_progress_ >= patience_ + wait) {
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
  retry([&] { return (answer = fetch_once(request)).has_value(); }, request.wait);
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

std::unique_ptr<HttpCall> ReplicaCaller::ask(const Request& request) {
  HttpHeaders headers;
  if (!addresses_.token.empty()) headers.emplace_back("Authorization", "Bearer " + addresses_.token);
  if (request.body) headers.emplace_back("Content-Type", "application/octet-stream");
  const HttpCall::Request asked{
      addresses_.urls[current_], make_target(request.path, request.query),
      std::move(headers),        request.body,
      addresses_.authority,      std::chrono::microseconds(request.silence + request.wait).count()};
  if (auto kept = request.is_routine ? std::move(kept_calls_[current_]) : nullptr) {
    try {
      kept->ask_again(asked);
      return kept;
    } catch (const TimedOut&) {
      throw;
    } catch (const ConnectionLost&) {
      // A replica that has restarted, or has closed an idle connection, takes a new one.
      kept.reset();
    }
  }
  return std::make_unique<HttpCall>(asked);
}

bool ReplicaCaller::stream_once(const Request& request, const Receiver& receiver) try {
  std::unique_ptr<HttpCall> call = ask(request);
  const auto keep_connection = [&] {
    if (request.is_routine && call->can_ask_again()) kept_calls_[current_] = std::move(call);
  };
  if (const int status = call->status(); status != 200) {
    std::string reason = message_in(call->read_all(max_error_bytes), status);
    keep_connection();
    if (status >= 400 && status < 500) throw UserError(reason);
    note_failure(std::move(reason));
    return false;
  }
  for (std::string_view piece; !(piece = call->read_some()).empty();) {
    if (!receiver(piece)) return false;
  }
  keep_connection();
  return true;
} catch (const TimedOut& error) {
  ++unanswered_attempts_;
  note_failure(error.what());
  return false;
} catch (const ConnectionLost& error) {
  note_failure(error.what());
  return false;
}

}  // namespace grove
