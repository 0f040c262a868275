#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>

#include "admin/provision/real_deployment.h"
#include "admin/upkeep/founding.h"
#include "lab/cluster/lab_site.h"

// What the commands that change a running deployment share.
namespace grove::cli {

// Returns edit(the deployment's site).
template <class Edit>
auto edit_site(const Deployment& deployment, Edit edit) {
  // Half an edit would leave the collector and the relays at odds until the command is repeated.
  for (const int signal : {SIGINT, SIGHUP}) std::signal(signal, SIG_IGN);
  auto outcome = deployment.is_lab() ? edit(lab::LabSite()) : edit(admin::RealSite());
  admin::note_log(deployment);
  return outcome;
}

inline void print_bundles(const std::vector<admin::ChangedBundle>& bundles) {
  if (!bundles.empty())
    fmt::print("Run `grove install` with each of these on its machine, or here with --dir for all:\n");
  for (const auto& [file, units] : bundles)
    fmt::print("  {}  {}\n", file.string(),
               units.empty() ? "ends its units" : fmt::to_string(fmt::join(units, " ")));
}

}  // namespace grove::cli
