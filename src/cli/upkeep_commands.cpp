#include <fmt/format.h>

#include <list>

#include "admin/upkeep/collector_backup.h"
#include "admin/upkeep/new_history.h"
#include "admin/upkeep/override_all.h"
#include "admin/upkeep/owner_keeper.h"
#include "cli/command.h"
#include "io/deploy/deployment.h"
#include "io/storage/one_history.h"
#include "nodes/replica/override.h"

namespace grove::cli {
namespace {

struct Options {
  std::string dir;
  std::string settings_file;
  std::string operand;
  bool is_forced = false;
  bool accepts_loss = false;
  bool is_for_all = false;

  // Those that are on this machine.
  std::vector<ReplicaSettings> replicas() const {
    if (!settings_file.empty()) return {read_replica_settings(settings_file)};
    const Deployment deployment(dir);
    std::vector<ReplicaSettings> found;
    for (unsigned number = 1; number <= deployment.replica_count(); ++number) {
      const auto file = deployment.settings_file({Peer::Role::replica, std::to_string(number)});
      if (exists(file)) found.push_back(read_replica_settings(file));
    }
    if (found.empty()) throw UserError(fmt::format("{} holds no replica of this machine", dir));
    return found;
  }

  // The directory that bundles are made from has each replica's folder too, where none need run.
  std::vector<ReplicaSettings> replicas_to_change() const {
    std::vector<ReplicaSettings> found = replicas();
    if (dir.empty() || !exists(Deployment(dir).bundles_folder())) return found;
    for (const ReplicaSettings& replica : found) {
      if (exists(replica.data_dir) && storage::was_used(replica.data_dir)) continue;
      throw UserError(
          fmt::format("{} has not run in {}: run this on its machine, with --settings "
                      "/var/lib/grove/replicas/{}/settings.json",
                      replica.name, dir, replica.number));
    }
    return found;
  }

  ReplicaSettings named_replica() const {
    for (const ReplicaSettings& replica : replicas_to_change()) {
      if (replica.name == operand) return replica;
    }
    throw UserError(fmt::format("no replica here is named {}", operand));
  }
};

struct Description {
  const char* name;
  const char* summary;
  const char* operand;
  const char* operand_help;
  const char* example;
  const char* force_help = nullptr;
  const char* loss_help = nullptr;
  const char* all_help = nullptr;
};

void add_command(CLI::App& grove, const Description& description, std::string (*run)(const Options&)) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = grove.add_subcommand(description.name, description.summary);
  CLI::Option* operand = command->add_option(description.operand, options->operand, description.operand_help);
  operand->required(description.all_help == nullptr);
  CLI::Option_group* where = command->add_option_group("Which collector");
  CLI::Option* dir = where->add_option("--dir", options->dir, "A deployment's directory");
  where->add_option("--settings", options->settings_file, "One installed replica's settings.json");
  where->require_option(1);
  if (description.force_help != nullptr)
    command->add_flag("--force", options->is_forced, description.force_help);
  if (description.loss_help != nullptr)
    command->add_flag("--accept-loss", options->accepts_loss, description.loss_help);
  if (description.all_help != nullptr)
    command->add_flag("--all", options->is_for_all, description.all_help)->excludes(operand)->needs(dir);
  command->footer(fmt::format("Example:\n  {}", description.example));
  command->callback([options, run] { fmt::print("{}\n", run(*options)); });
}

const Command upkeep_commands([](CLI::App& grove) {
  add_command(grove,
              {"backup", "Copy all that the collector has saved. It may be running.", "BACKUP",
               "A folder to make, or an earlier backup to bring up to date", "grove backup monday --dir run"},
              [](const Options& options) {
                const OwnerKeeper owner(options.operand);
                return back_up_collector(options.replicas(), options.operand);
              });
  add_command(grove,
              {"restore", "Put a backup into the collector's replicas, which must be stopped.", "BACKUP",
               "A folder that `grove backup` made", "grove restore monday --dir run",
               "Even if its final rounds shut out readings that gateways took after an earlier restore",
               "Even if the backup is of 0.8.0 or earlier, so that gateways may not make it whole"},
              [](const Options& options) {
                const std::vector<ReplicaSettings> replicas = options.replicas_to_change();
                std::list<OwnerKeeper> owners;
                for (const ReplicaSettings& replica : replicas) owners.emplace_back(replica.data_dir);
                return restore_collector(replicas, options.operand, options.is_forced, options.accepts_loss);
              });
  add_command(grove,
              {"override",
               "Make a replica go on without a peer that it waits for or without its own lost disk, or a "
               "lone replica without its damaged entries. Saved readings may be lost.",
               "REPLICA", "The replica's name",
               "grove override --all --dir site\n  grove override collector-2 --dir run", nullptr, nullptr,
               "Every replica that waits, on whichever machine it runs"},
              [](const Options& options) {
                if (options.is_for_all) return admin::override_all(Deployment(options.dir));
                if (options.operand.empty()) throw UserError("name the replica, or give --all");
                const ReplicaSettings replica = options.named_replica();
                const OwnerKeeper owner(replica.data_dir);
                return override_replica(replica);
              });
  add_command(grove,
              {"bootstrap", "Let an empty replica start a new history, if no other replica holds one.",
               "REPLICA", "The replica's name", "grove bootstrap collector-1 --dir run"},
              [](const Options& options) {
                const ReplicaSettings replica = options.named_replica();
                const OwnerKeeper owner(replica.data_dir);
                return begin_new_history(replica, options.replicas());
              });
});

}  // namespace
}  // namespace grove::cli
