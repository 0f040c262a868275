#include "admin/upkeep/founding.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "io/deploy/files.h"
#include "io/storage/founder_mark.h"
#include "nodes/api/status_text.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;
using Reports = std::vector<ReplicaReport>;

constexpr std::chrono::seconds start_patience{20};
constexpr std::chrono::seconds election_patience{3};
constexpr std::chrono::milliseconds poll_interval{50};
constexpr const char* done = "Founded the collector's log.";

fs::path record_of(const Deployment& deployment) { return deployment.dir() / "founded"; }

bool may_lack_log(const Deployment& deployment) {
  return exists(deployment.bundles_folder()) && !exists(record_of(deployment));
}

bool is_silent(const ReplicaReport& report) { return report.status.is_null(); }

bool has_log(const ReplicaReport& report) {
  return !is_silent(report) && report.status.at("replica").at("term") != 0;
}

bool all_answer(const Deployment& deployment) try {
  return std::ranges::none_of(ask_each_replica(api_addresses(deployment), false), is_silent);
} catch (const ApiUnavailable&) {
  return false;
}

std::string awaits_replicas(const Deployment& deployment) {
  return fmt::format("A new collector saves nothing until `grove found --dir {}` has reached every replica.",
                     deployment.dir().string());
}

// A copy of the directory may have founded a log unknown to this one.
bool take_right_to_found(const Deployment& deployment) {
  const bool has_mark = storage::take_founder_mark(deployment.founder_folder());
  return storage::take_copy_witness(deployment.dir()) && has_mark;
}

void record_founding(const Deployment& deployment) {
  take_right_to_found(deployment);
  const fs::path record = record_of(deployment);
  replace_file(record, "", Sync::yes);
  // The command may run under sudo.
  struct stat owner{};
  if (::geteuid() == 0 && ::stat(deployment.dir().c_str(), &owner) == 0 &&
      ::lchown(record.c_str(), owner.st_uid, owner.st_gid) != 0)
    throw UserError(fmt::format("cannot give {} back to its owner", record.string()));
}

bool leads(const ReplicaReport& report) {
  return !is_silent(report) && report.status.at("replica").at("role") == "leader" &&
         report.status.contains("campus");
}

void found(const Deployment& deployment) {
  const ApiAddresses addresses = api_addresses(deployment);
  ApiClient(addresses).found_log();
  record_founding(deployment);
  const auto deadline = std::chrono::steady_clock::now() + election_patience;
  while (std::ranges::none_of(ask_each_replica(addresses, false), leads) &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(poll_interval);
}

}  // namespace

std::string found_log(const Deployment& deployment) {
  const Reports reports = ask_each_replica(api_addresses(deployment), false);
  if (std::ranges::any_of(reports, has_log)) {
    record_founding(deployment);
    if (std::ranges::any_of(reports, leads)) return "The collector has its log already.";
    return "This deployment has had a log already. `grove status` says what its replicas wait for.";
  }
  if (const auto silent = std::ranges::find_if(reports, is_silent); silent != reports.end())
    throw UserError(fmt::format("{} does not answer, and may hold a log: start every replica", silent->url));
  if (exists(record_of(deployment))) {
    throw UserError(
        "this deployment has had a log: bring back the replicas' disks, or `grove restore` a backup. `grove "
        "bootstrap` begins again with no results");
  }
  // First, or an answer that is lost would leave it for a second log.
  take_right_to_found(deployment);
  found(deployment);
  return done;
}

void await_new_replicas(const Deployment& deployment) try {
  if (!may_lack_log(deployment) || !storage::has_founder_mark(deployment.founder_folder())) return;
  const auto deadline = std::chrono::steady_clock::now() + start_patience;
  while (!all_answer(deployment) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(poll_interval);
} catch (const std::runtime_error&) {
  return;  // The review that follows tells the operator.
}

std::string review_founding(const Deployment& deployment, MayFound may_found) try {
  if (!may_lack_log(deployment)) return "";
  const Reports reports = ask_each_replica(api_addresses(deployment), false);
  if (std::ranges::any_of(reports, has_log)) {
    record_founding(deployment);
    return "";
  }
  if (std::ranges::any_of(reports, is_silent)) return awaits_replicas(deployment);
  if (may_found == MayFound::no || !take_right_to_found(deployment)) {
    return fmt::format(
        "The replicas are empty. If this deployment has ever run, bring back their disks, or else `grove "
        "restore` a backup. Only if it never "
        "has, run `grove found --dir {}`.",
        deployment.dir().string());
  }
  found(deployment);
  return done;
} catch (const ApiUnavailable&) {
  return awaits_replicas(deployment);
} catch (const std::runtime_error& error) {
  return fmt::format("The log cannot be founded, or {} cannot note that it is: {}", deployment.dir().string(),
                     error.what());
}

void note_log(const Deployment& deployment) try {
  if (may_lack_log(deployment) &&
      std::ranges::any_of(ask_each_replica(api_addresses(deployment), false), has_log))
    record_founding(deployment);
} catch (const std::runtime_error&) {
  return;  // Readers need no right to write there.
}

}  // namespace grove::admin
