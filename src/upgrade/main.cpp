#include <grp.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/errors.h"
#include "io/net/event_loop.h"
#include "upgrade/replica.h"
#include "upgrade/spool.h"

namespace {

// Whatever root left there, even half done, the folder's own user could not change.
void become_owner_of(const std::string& folder) {
  struct stat owner{};
  if (::geteuid() != 0 || ::stat(folder.c_str(), &owner) != 0 || owner.st_uid == 0) return;
  if (::setgroups(0, nullptr) != 0 || ::setgid(owner.st_gid) != 0 || ::setuid(owner.st_uid) != 0)
    throw grove::UserError("cannot become the owner of " + folder);
}

void prepare_process(const std::string& folder) {
  become_owner_of(folder);
  // Or it would keep the folder locked against its caller's next start.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGXFSZ, SIG_IGN);
  grove::raise_descriptor_limit();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("upgrade"));
  spdlog::set_pattern("%v");
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Converts one folder that an earlier release stored. `grove upgrade` runs it for you.",
               "grove-upgrade");
  std::string folder;
  std::string spool_of;
  grove::ReplicaOptions replica;
  app.add_option("FOLDER", folder, "A replica's data directory, a backup or a spool")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_flag("--has-peers", replica.has_peers,
               "Other replicas have the log too, so a damaged end may be cut off");
  app.add_flag("--accept-gaps", replica.accepts_gaps, "Give up all results before the last missing minute");
  app.add_flag("--accept-loss", replica.accepts_loss, "Go on even if that may give up acknowledged readings");
  app.add_option("--spool-of", spool_of, "It is a gateway's spool, of the deployment in this directory");
  app.set_version_flag("--version", "grove-upgrade " GROVE_VERSION);
  app.footer("Example:\n  grove-upgrade /var/backups/grove");
  CLI11_PARSE(app, argc, argv);
  prepare_process(folder);
  spool_of.empty() ? grove::upgrade::convert_replica(folder, replica)
                   : grove::upgrade::convert_spool(folder, spool_of);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "grove-upgrade: %s\n", error.what());
  return 1;
}
