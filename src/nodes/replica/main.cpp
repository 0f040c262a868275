#include <CLI/CLI.hpp>
#include <cstdio>

#include "nodes/replica/replica.h"

int main(int argc, char** argv) try {
  CLI::App app("Runs one replica of the collector, until SIGTERM.", "grove-collector");
  std::string settings_file;
  app.add_option("SETTINGS", settings_file, "The replica's settings.json")->required();
  app.set_version_flag("--version", "grove-collector " GROVE_VERSION);
  app.footer("Example:\n  grove-collector /var/lib/grove/replicas/1/settings.json");
  CLI11_PARSE(app, argc, argv);
  grove::run_replica(settings_file);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "grove-collector: %s\n", error.what());
  return 1;
}
