#include "nodes/relay_process/relay_process.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "io/deploy/settings.h"
#include "io/deploy/wide_paths_file.h"
#include "io/net/line_printer.h"
#include "io/net/tls_transport.h"
#include "io/net/wide_links.h"
#include "protocol/relay/relay.h"

namespace grove {
namespace {

constexpr std::size_t max_connections_with_buffers = 32;

}  // namespace

void run_relay(const std::filesystem::path& settings_file, const std::function<void()>& once_listening) {
  EventLoop loop;
  std::function<void()> reload;
  loop.on_signal(SIGHUP, [&] { reload(); });
  loop.on_signal(SIGTERM, [&] { loop.stop(); });
  loop.on_signal(SIGINT, [&] { loop.stop(); });
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();

  // A log that cannot be written must not stop the relay.
  LinePrinter log(STDERR_FILENO, tell_of_unprinted_lines);
  Timer log_tick(loop, [&] {
    if (!log.catch_up()) log_tick.set(EventLoop::now() + second);
  });
  const auto log_line = [&](std::string_view line) {
    log.print(fmt::format("{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), line));
    log_tick.set(EventLoop::now());
  };

  RelaySettings settings = read_relay_settings(settings_file);
  TlsTransport transport(loop, std::move(settings.network),
                         {.max_connections_with_buffers = max_connections_with_buffers});
  std::optional<WideLinks> wide_links;
  if (WidePaths paths = read_wide_paths(settings_file); !paths.empty()) {
    log_line("delays and loses packets for a benchmark, as wide-links.json says");
    wide_links.emplace(transport, settings.name, std::move(paths));
  }
  Relay relay(std::move(settings.config), wide_links ? static_cast<Transport&>(*wide_links) : transport,
              std::random_device()());
  if (wide_links) wide_links->drive(relay);
  transport.on_note(log_line);
  transport.drive(wide_links ? static_cast<Machine&>(*wide_links) : relay);

  reload = [&] {
    try {
      RelaySettings changed = read_relay_settings(settings_file);
      transport.reconfigure(std::move(changed.network));
      relay.reconfigure(std::move(changed.config), EventLoop::now());
      transport.wake();
      log_line("took the new settings");
    } catch (const UserError& error) {
      log_line(fmt::format("kept the old settings: {}", error.what()));
    }
  };
  log_line(fmt::format("relay {} started", settings.name));
  once_listening();
  loop.run();
}

}  // namespace grove
