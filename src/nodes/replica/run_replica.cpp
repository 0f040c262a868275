#include <spdlog/spdlog.h>

#include <csignal>

#include "base/crew.h"
#include "io/http/server_certificate.h"
#include "io/process/error_log.h"
#include "io/process/upgrade.h"
#include "nodes/api/api_server.h"
#include "nodes/replica/converted_fork.h"
#include "nodes/replica/replica.h"
#include "results/turns.h"

namespace grove {
namespace {

// They share the decoding and the appending of large partials. With more, the rest would fill the loop's
// turns.
constexpr std::size_t max_loop_helpers = 3;

ApiSettings api_settings(const ReplicaSettings& settings) {
  ApiSettings api{
      .host = settings.api.host, .port = settings.api.port, .admin_token_file = settings.api_token};
  if (settings.api_tls) {
    api.read_token_file = settings.api_read_token;
    api.certificate = settings.network.credentials.certificate;
    api.key = settings.network.credentials.key;
    if (const auto own = api.certificate.parent_path() / site_certificate_name; exists(own)) {
      api.site_certificate = own;
      api.site_key = own.parent_path() / site_key_name;
    }
  }
  return api;
}

// True if it has stopped for the converter.
bool serve(const std::filesystem::path& settings_file, Term resumed_term = 0) {
  EventLoop loop;
  std::function<void()> reload;
  loop.on_signal(SIGHUP, [&] { reload(); });
  std::function<void()> leave;
  for (const int signal : {SIGTERM, SIGINT}) loop.on_signal(signal, [&] { leave(); });
  // A limit on file size is then a full disk like any other.
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
  raise_descriptor_limit();

  const ReplicaSettings settings = read_replica_settings(settings_file);
  const Crew crew(std::min(max_loop_helpers, half_of_the_processors() / 2));
  Replica replica(loop, settings);
  replica.resume_in(resumed_term);
  leave = [&] { replica.leave(); };
  std::optional<ApiServer> api(std::in_place, api_settings(settings), replica.results(), replica);
  const auto take = [&](std::string_view part, const auto& adopt) {
    try {
      adopt(read_replica_settings(settings_file));
      return true;
    } catch (const UserError& error) {
      spdlog::warn("kept the old settings of {}: {}", part, error.what());
      return false;
    }
  };
  // A fault in one part must not keep the other's old secrets in force.
  reload = [&] {
    const bool has_network =
        take("the network", [&](const ReplicaSettings& changed) { replica.reconfigure(changed); });
    const bool has_api =
        take("the API", [&](const ReplicaSettings& changed) { api->reload(api_settings(changed)); });
    if (has_network && has_api) spdlog::info("took the new settings");
  };
  spdlog::info("replica {} of {} started", settings.number, settings.count);
  const bool wants_minutes = exists(settings.data_dir / wants_minutes_name);
  bool has_minutes = false;
  Timer log_tick(loop, [&] {
    has_minutes = wants_minutes && replica.results().flushed() != 0;
    if (has_minutes) loop.stop();
    catch_up_log();
    log_tick.set(EventLoop::now() + second);
  });
  log_tick.set(EventLoop::now());
  loop.run();
  replica.stop_reads();
  api.reset();
  if (!has_minutes) replica.finish();
  return has_minutes;
}

}  // namespace

void run_replica(const std::filesystem::path& settings_file) {
  log_to_standard_error("collector");
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %v", spdlog::pattern_time_type::utc);
  std::signal(SIGHUP, SIG_IGN);  // The settings are read again after a conversion.
  const ReplicaSettings settings = read_replica_settings(settings_file);
  try {
    do {
      upgrade_replica(settings.data_dir, {.has_peers = settings.count > 1});
    } while (serve(settings_file));
  } catch (const LogsDiverge& error) {
    // Only a leader's message shows that the restart rule had been met.
    const bool has_met_leader = dynamic_cast<const ResultsAhead*>(&error) == nullptr;
    const Term term = has_met_leader ? storage::StateFile::term_in(settings.data_dir) : 0;
    if (!set_aside_converted_fork(settings.data_dir)) throw;
    serve(settings_file, term);
  }
}

}  // namespace grove
