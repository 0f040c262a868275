#include "cli/command.h"
#include "cli/site_edits.h"
#include "nodes/api/phrases.h"
#include "protocol/consensus/quorum.h"

namespace grove::cli {
namespace {

void run_apply(const Deployment& deployment, const admin::ApplyOptions& options) {
  const admin::Applied applied = edit_site(
      deployment, [&](const admin::Site& site) { return admin::apply_campus(deployment, site, options); });
  if (!applied.changed && !(options.dry_run && !applied.changes.empty())) {
    if (!options.replicas || options.dry_run)
      fmt::print("Nothing differs from version {}.\n", applied.version);
  } else if (options.dry_run) {
    fmt::print("Nothing was changed. The campus would be at version {}:\n", applied.version);
  } else {
    fmt::print("The campus is now at version {}.\n", applied.version);
  }
  for (const std::string& change : applied.changes) fmt::print("  {}\n", change);
  for (const std::string& note : applied.gateway_notes) fmt::print("The {}.\n", note);
  for (const std::string& sentence : applied.gateways_behind) fmt::print("{}\n", sentence);
  if (options.replicas && !options.dry_run) {
    fmt::print(
        "The collector {} {}.{}\n", applied.replicas_will_join ? "will have" : "has",
        counted(*options.replicas, "replica"),
        applied.replicas_will_join ? " Each new one gets its vote once it runs and has caught up." : "");
  }
  print_bundles(applied.to_install);
}

void add_apply(CLI::App& grove) {
  const auto options = std::make_shared<admin::ApplyOptions>();
  const auto dir = std::make_shared<std::string>();
  CLI::App* apply = grove.add_subcommand("apply", "Move a running deployment to an edited campus file");
  apply->add_option("campus", options->campus_file, "The edited campus file")->required();
  apply->add_option("--dir", *dir, "The directory of `grove up` or `grove init`")->required();
  apply
      ->add_option("--replicas", options->replicas, "Add or remove replicas, until the collector has so many")
      ->check(CLI::IsMember(replica_counts));
  apply->add_flag("--dry-run", options->dry_run, "Check the edit and list its changes, but make none");
  apply->add_flag("--delete-results", options->may_delete_results,
                  "Confirm an edit that deletes results: a new or shorter retention_s");
  apply->add_flag("--force", options->force,
                  "Change a sensor though its gateway or its sender is behind, which gives up readings");
  apply->footer(
      "Example:\n  grove apply campus.json --dir run --dry-run\n  grove apply campus.json --dir run "
      "--replicas 5");
  apply->callback([options, dir] { run_apply(Deployment(*dir), *options); });
}

const Command apply_command(add_apply);

}  // namespace
}  // namespace grove::cli
