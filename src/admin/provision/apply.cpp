#include "admin/provision/apply.h"

#include <fmt/format.h>

#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "admin/provision/campus_input.h"
#include "admin/provision/edit_summary.h"
#include "admin/provision/gateway_plan.h"
#include "admin/provision/gateway_uptake.h"
#include "admin/provision/moved_segments.h"
#include "admin/provision/past_edits.h"
#include "admin/provision/provision.h"
#include "admin/provision/replica_change.h"
#include "admin/provision/rotation.h"
#include "admin/provision/unsent_rows.h"
#include "io/net/event_loop.h"
#include "model/campus/former_settings.h"
#include "model/campus/removal.h"
#include "nodes/api/api_client.h"

namespace grove::admin {
namespace {

// Also those that are removed.
std::vector<Peer> moved_replicas(const Deployment& deployment, const Campus& current, const Campus& next,
                                 unsigned next_count) {
  std::vector<Peer> moved;
  for (unsigned number = 1; number <= deployment.replica_count(); ++number) {
    const auto address_in = [&](const Campus& campus) {
      auto stated = campus.addresses.find(replica_name(campus, number));
      if (stated == campus.addresses.end()) stated = campus.addresses.find(campus.nodes[collector_node].name);
      return stated == campus.addresses.end() ? "" : stated->second;
    };
    const std::string before = address_in(current);
    const std::string after = address_in(next);
    if (!before.empty() && (!after.empty() || number > next_count) && before != after)
      moved.push_back(replica_peer(number));
  }
  return moved;
}

// As the collector will. The preview of a retirement lists the leases of this moment, where the status lags.
void check_removed_segments(ApiClient& api, const Campus& current, const Campus& next) {
  for (SegmentId id = 0; id < current.segments.size(); ++id) {
    const Segment& segment = current.segments[id];
    if (segment.relays.empty() || !next.segments[id].relays.empty() ||
        std::ranges::count(current.sensors, id, &Sensor::segment) == 0)
      continue;
    if (!api.leases_of({}, {segment.name}).empty()) require_segment_stays(next, segment.name);
  }
}

// Commits a version, and keeps a record of it.
struct Committer {
  void operator()(const EditStep& step) const {
    const Round effective = api.apply(step.campus, step.lost_ids, step.lost_round);
    if (step.needs_record) note_edit(deployment, step.campus, step.first_round(effective));
  }

  const Deployment& deployment;
  ApiClient& api;
};

// An edit that retires ids waits for their leases to be recalled, perhaps over the very link that it
// corrects. Commits its higher rates as a version of their own. Nothing if it has none, or that fails too.
std::optional<Campus> apply_faster_links(const Committer& apply, const EditSequence& edits,
                                         const Campus& next) try {
  const Campus& current = edits.last_brought_back();
  if (next.version != current.version + 1 ||
      std::ranges::count(next.sensors, next.version, &Sensor::retired_in) == 0)
    return std::nullopt;
  std::map<std::pair<NodeId, NodeId>, double> rates;
  for (const Link& link : next.links) rates[std::minmax(link.a, link.b)] = link.mbps;
  Campus faster = current;
  for (Link& link : faster.links) link.mbps = std::max(link.mbps, rates[std::minmax(link.a, link.b)]);
  if (!differs_but_for_version(current, faster)) return std::nullopt;
  faster.version = next.version;
  apply(edits.step_to(faster));
  return faster;
} catch (const UserError&) {
  return std::nullopt;
}

Campus one_version_later(Campus edit) {
  for (Sensor& sensor : edit.sensors) {
    if (sensor.added_in == edit.version) ++sensor.added_in;
    if (sensor.retired_in == edit.version) ++sensor.retired_in;
  }
  ++edit.version;
  return edit;
}

// The collector's. This machine's clock decides only within a leap that the replicas doubt.
Micros time_of_edit(ApiClient& api) {
  const auto status = api.status();
  const auto latest = status.at("unix_us").get<Micros>();
  return std::clamp(EventLoop::unix_time(), latest - status.value("doubted_leap_us", Micros{0}), latest);
}

// A fault in the file that is being read is the better message.
Campus running_campus(ApiClient& api, std::future<CampusInput>& reading) try {
  return api.campus();
} catch (const UserError&) {
  reading.get();
  throw;
}

// Returns the campus that the collector then has, if that has only the faster links of `next`.
std::optional<Campus> commit(const Committer& apply, const EditSequence& edits, const Campus& next) {
  try {
    edits.go_on_to(next, apply);
    return std::nullopt;
  } catch (const ApiUnavailable&) {
    if (std::optional<Campus> faster = apply_faster_links(apply, edits, next)) return faster;
    throw;
  }
}

void commit_rest(const Committer& apply, const EditStep& rest) try {
  apply(rest);
} catch (const ApiUnavailable& error) {
  throw UserError(
      fmt::format("only the edit's faster links are in force. Give them to the relays with `grove install`, "
                  "and apply it again: {}",
                  error.what()));
}

}  // namespace

Applied apply_campus(const Deployment& deployment, const Site& site, const ApplyOptions& options) {
  std::future<CampusInput> reading = std::async(std::launch::async, read_campus_input, options.campus_file);
  ApiClient api(api_addresses(deployment));
  const Descriptor lock = lock_directory(deployment);
  const Campus known = deployment.campus();
  const unsigned former_count = deployment.replica_count();
  const unsigned replica_count = replica_count_after(deployment, options.replicas);
  const bool changes_replicas = options.replicas && replica_count > 1;

  // The collector's version is the true one: this directory may have missed an edit.
  const Campus current = running_campus(api, reading);
  const CampusInput input = reading.get();
  EditSequence edits(current, known, [&](std::uint32_t version) { return noted_edit(deployment, version); });
  const bool in_step = edits.is_in_step();
  Campus wanted = edits.edit_to(input.campus);
  keep_time_of_removals(wanted);
  if (has_undated_settings(wanted)) date_former_settings(wanted, time_of_edit(api));
  // The machine that a replica has left may still hold its key.
  const std::vector<Peer> moved = moved_replicas(deployment, current, wanted, replica_count);
  for (const Peer& replica : moved) supersede_key(deployment, wanted, replica);
  edits.set_version(wanted);
  const bool edited = edits.was_taken_back() || differs_but_for_version(current, wanted);
  Topology next(edited ? std::move(wanted) : Campus(current), replica_count);
  Applied applied{next.campus().version, edited || !in_step};

  // All that can be refused is tried before the edit is committed.
  site.check(deployment, next);
  if (edited && !deployment.is_lab()) applied.gateway_notes = GatewayPlan(next.campus()).notes();
  const std::optional<std::string> loss = results_deleted_by(current, next.campus());
  // The edits that a restore has undone come back with their own dates.
  const bool asks = !edits.was_taken_back() && !options.force;
  const auto given_up = asks ? readings_given_up_by(api, current, next.campus()) : std::nullopt;
  const auto unsent = asks ? unsent_rows_refused_by(api, current, next.campus()) : std::nullopt;
  if (options.dry_run) {
    check_removed_segments(api, current, next.campus());
    applied.changes = describe_edit(current, next.campus());
    if (replica_count != former_count)
      applied.changes.push_back(
          fmt::format("the collector goes from {} to {} replicas", former_count, replica_count));
    if (!in_step) applied.changes.emplace_back("this directory catches up with the collector's campus");
    if (loss) applied.changes.push_back(*loss + ". That needs --delete-results");
    for (const std::optional<std::string>& cost : {given_up, unsent}) {
      if (cost) applied.changes.push_back(*cost + ". That needs --force");
    }
    return applied;
  }
  if (loss && !options.may_delete_results) {
    throw UserError(
        fmt::format("{}. Nothing was changed: take a backup, then confirm with --delete-results", *loss));
  }
  if (given_up) {
    throw UserError(
        fmt::format("{}. Nothing was changed: apply it once that gateway is back in touch, or give --force",
                    unsent ? fmt::format("{}. Also, {}", *given_up, *unsent) : *given_up));
  }
  if (unsent) {
    throw UserError(
        fmt::format("{}. Nothing was changed: send those rows first, or give them up with --force", *unsent));
  }
  issue_keys(deployment, next);
  if (changes_replicas) begin_replica_change(api, replica_count);
  if (!deployment.is_lab()) note_moved_segments(deployment, current, next.campus());

  // The answer to its edit was lost, or somebody else made that. Sent again, it only gets its date.
  if (current.version > 1 && !edits.was_taken_back() && !has_noted_edit(deployment, current.version))
    note_edit(deployment, current, api.apply(current));

  const Committer apply{deployment, api};
  edits.bring_back(next.campus(), apply);
  // Nothing records which of a lab's nodes an interrupted run has told of new replicas.
  const bool is_known = in_step && !(changes_replicas && deployment.is_lab());
  NodeState state = is_known ? NodeState::as_in_directory : NodeState::unknown;
  if (std::optional<Campus> faster = commit(apply, edits, next.campus())) {
    // A relay paces a link by its own settings.
    site.adopt(deployment, Topology(std::move(*faster), former_count),
               std::exchange(state, NodeState::unknown));
    next = Topology(one_version_later(next.campus()), next.replica_count());
    commit_rest(apply, edits.step_to(next.campus()));
  }
  applied.version = next.campus().version;
  applied.to_install = site.adopt(deployment, next, state);
  // Last, so that a repeat can tell that this run did not finish.
  deployment.write_campus(next.campus(), input.text);
  ApiClient with_new_replicas(api_addresses(deployment));
  if (changes_replicas && site.starts_all_nodes(deployment)) {
    await_replica_change(with_new_replicas, replica_count);
  } else if (changes_replicas) {
    applied.replicas_will_join = replicas_are_changing(with_new_replicas, replica_count);
  }
  applied.gateways_behind =
      await_gateways(replica_count == former_count ? api : with_new_replicas, current, next.campus());
  return applied;
}

}  // namespace grove::admin
