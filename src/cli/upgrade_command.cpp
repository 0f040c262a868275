#include <fmt/format.h>

#include "cli/command.h"
#include "io/deploy/settings.h"
#include "io/process/upgrade.h"

namespace grove::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string dir;
  std::vector<std::string> spools;
  std::vector<std::string> backups;
  bool accepts_gaps = false;
  bool accepts_loss = false;
};

std::vector<fs::path> contents_of(const fs::path& folder) {
  return exists(folder) ? std::vector<fs::path>(fs::directory_iterator(folder), {}) : std::vector<fs::path>();
}

void upgrade(const Options& options) {
  const fs::path dir = options.dir;
  for (const fs::path& replica : contents_of(dir / "replicas")) {
    if (!exists(replica / "settings.json")) continue;
    const ReplicaSettings settings = read_replica_settings(replica / "settings.json");
    upgrade_replica(settings.data_dir, {settings.count > 1, options.accepts_gaps, options.accepts_loss});
  }
  for (const fs::path& spool : contents_of(dir / "gateways")) upgrade_spool(spool, dir);
  for (const std::string& spool : options.spools) upgrade_spool(spool, dir);
  for (const fs::path backup : options.backups) {
    // One with blocks may be in the middle of an update, and a restore converts its copy in a moment.
    // It is the restore that asks before it gives anything up.
    if (!exists(backup / "blocks") || exists(backup / upgrade_folder_name))
      upgrade_replica(backup, {.accepts_gaps = options.accepts_gaps, .accepts_loss = true});
  }
  fmt::print("Nothing is left to convert.\n");
}

const Command upgrade_command([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      grove.add_subcommand("upgrade", "Convert what an earlier release stored on this machine");
  command->add_option("--dir", options->dir, "A deployment's directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("--spool", options->spools, "A gateway's spool that is not in DIR/gateways")
      ->check(CLI::ExistingDirectory);
  command->add_option("--backup", options->backups, "A backup to convert in place")
      ->check(CLI::ExistingDirectory);
  command->add_flag("--accept-gaps", options->accepts_gaps,
                    "If archived minutes are missing, give up all results before the last of them");
  command->add_flag("--accept-loss", options->accepts_loss,
                    "Go on after a conversion has stopped and said what it would give up");
  command->footer(
      "It is safe to repeat or interrupt, and refuses a folder that is in use. A replica, a gateway or a "
      "restore\n"
      "that finds an earlier format converts it too.\n\nExample:\n  grove upgrade --dir /var/lib/grove");
  command->callback([options] { upgrade(*options); });
});

}  // namespace
}  // namespace grove::cli
