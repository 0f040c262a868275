#include "nodes/api/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "model/campus/alike_sensors.h"
#include "nodes/api/absences.h"
#include "nodes/api/gateway_troubles.h"
#include "nodes/api/phrases.h"
#include "nodes/api/slow_parts.h"
#include "results/cell_reader.h"
#include "results/row_writer.h"

namespace grove {
namespace {

// As in GroveDiskFilling. A shorter measurement would take a backlog for the usual rate.
constexpr Micros disk_notice = second * 7 * 86400;
constexpr Micros min_disk_measurement = 1800 * second;

// While rounds stay open none becomes final, so those that the clock has just passed are counted instead.
double open_rounds_per_s(const Health& health, const ResultStore& store) {
  const Timeline& timeline = *health.view.timeline;
  const Round count = std::max<Round>(4, 3 * second / timeline.period);
  const Round end = timeline.first_round_at(health.now - second - 2 * timeline.period);
  const RoundRange recent = intersection({end - std::min(end, count), end}, health.view.open_rounds());
  if (recent.empty() || health.sensors.campus.silent == health.sensors.campus.sensors) return 0;
  const Round filled = store.occupied(recent).size();
  return static_cast<double>(filled) * second / static_cast<double>(count * timeline.period);
}

// Rounds that become final in a lump, or that came long ago, are not arriving. Slow rounds and batches come
// seldom, so up to the clock's rate is believed for as long as the next may take.
double most_arriving_per_s(const Health& health) {
  const Micros period = health.view.timeline->period;
  const Freshness& sensors = health.sensors.campus;
  const bool keeps_pace = sensors.age.value_or(never) <= std::max(4 * second, 4 * period);
  return std::max(health.activity.rounds_heard_per_s(health.now),
                  keeps_pace ? static_cast<double>(second) / static_cast<double>(period) : 0);
}

// Whether this replica knows that readings which reach the collector get into the log, and into its own view.
bool sees_saving(const ReplicaStatus& replica) {
  const auto storing = 1 + std::ranges::count_if(replica.peers, [&](const auto& peer) {
                         return peer.connected && peer.has_room && replica.membership.has(peer.id);
                       });
  return replica.leader != 0 && replica.trouble.empty() &&
         storing >= majority_of(replica.membership.last_voter());
}

Outage last_outage(const Health& health) {
  const LastOutage& logged = health.activity.last_outage();
  if (health.roll_call.holds_rounds()) return {logged.from(), health.now};
  if (sees_saving(health.replica) && !logged.awaits(health.replica.term))
    return {logged.from(), logged.until()};
  return {logged.start_of_next(), health.now};
}

// A gateway that is heard from may be slow to deliver, but must not pass for gone.
void set_apart_heard_gateways(Health& health) {
  if (health.sensors.absences.empty()) return;
  const std::set<SegmentId> heard = segments_heard_from(health);
  const auto is_heard = [&](const Absence& one) {
    return one.bound && heard.contains(one.segment) && !health.has_copy_left(one.segment);
  };
  std::ranges::copy_if(health.sensors.absences, std::back_inserter(health.behind), is_heard);
  std::erase_if(health.sensors.absences, is_heard);
}

std::string explain_doubt(const ClockDoubt& doubt) {
  return fmt::format(
      "New rounds become final in {}: the clocks have leapt by {}, as after a power cut or a sleep. Readings "
      "are saved meanwhile. If the clocks are wrong, set them before then.",
      length_text(doubt.wait_left), length_text(doubt.leap));
}

std::string explain_wait(const Health& health) {
  const Campus& campus = health.view.campus();
  const Round round = health.view.final_below;
  const std::vector<SensorStates::Run>& awaited = health.sensors.awaited;
  if (health.replica.leader == 0)
    return fmt::format("Round {} waits for the replicas to elect a leader.", round);
  if (!sees_saving(health.replica))
    return fmt::format("Round {} waits for the replicas: this one is behind, or too few can store.", round);
  if (health.roll_call.awaits_edit()) {
    return fmt::format(
        "Round {} waits for `grove apply`: sensors or relays were changed after the restored backup.", round);
  }
  if (health.roll_call.holds_rounds()) {
    return fmt::format("Round {} waits for the gateways to report back after a restore or an override.",
                       round);
  }
  if (!health.restore_waits.empty()) return health.restore_waits.front();
  if (health.clock_doubt.is_worth_telling() && health.sensors.absences.empty())
    return explain_doubt(health.clock_doubt);
  if (health.view.present_end <= round || awaited.empty())
    return fmt::format("No reading of round {} or later is due.", round);

  std::set<SegmentId> segments;
  const auto segment_of = [&](const SensorStates::Run& run) {
    return campus.sensors[run.sensors.first].segment;
  };
  for (const SensorStates::Run& run : awaited) segments.insert(segments.end(), segment_of(run));
  const std::string names = some_of(names_of(segments, campus.segments));
  const auto count_if = [&](auto holds) {
    std::size_t count = 0;
    for (const SensorStates::Run& run : awaited)
      count += holds(run) ? run.sensors.end - run.sensors.first : 0;
    return count;
  };
  const auto is_absent = [&](const Absence& absence) { return segments.contains(absence.segment); };
  if (count_if([&](const auto& run) { return run.value.frontier <= round; }) == 0 &&
      std::ranges::none_of(health.sensors.absences, is_absent)) {
    if (health.sensors.stalled_for > 0) {
      return fmt::format(
          "Round {} is past its --lateness, but the gateway of {} has not sealed it: its broker is away, "
          "a backlog is coming in, a writer that got a 503 has yet to retry, or its clock is slow.",
          round, names);
    }
    return fmt::format(
        "Round {} stays open for late readings of {}, for as long as the gateway's --lateness.", round,
        names);
  }
  const auto cut_off = count_if([&](const auto& run) { return health.is_cut_off(segment_of(run)); });
  const auto sourceless = count_if([&](const auto& run) { return !run.value.leased; });
  const auto all = count_if([](const auto&) { return true; });
  std::string why = fmt::format("Round {} waits for {} of {}.", round, counted(all, "sensor"), names);
  if (cut_off != 0) why += fmt::format(" No path leads from {} of them to the collector.", cut_off);
  if (sourceless != 0) why += fmt::format(" No source has attached for {} of them.", sourceless);
  return why;
}

void list_gateways_behind(Health& health) {
  if (health.behind.empty()) return;
  std::vector<std::string> names;
  names.reserve(health.behind.size());
  for (const Absence& one : health.behind) names.push_back(health.view.campus().segments[one.segment].name);
  health.problems.push_back(fmt::format(
      "Rounds wait for {} whose gateway is running and in reach, but has delivered nothing for up to {}: {}. "
      "Check its link, its clock and its log.",
      counted(names.size(), "segment"), length_text(health.now - health.behind.front().since),
      some_of(names)));
}

void list_copies_left(Health& health) {
  const auto& segments = health.view.campus().segments;
  std::vector<SegmentId> waiting = health.leader.findings.segments_with_survivor;
  std::erase_if(waiting, [&](SegmentId segment) { return segment >= segments.size(); });
  for (const AwaitedSpare& spare : health.leader.findings.awaited_spares) {
    if (spare.segments.empty() || spare.segments.front() >= segments.size()) continue;
    for (const SegmentId segment : spare.segments) std::erase(waiting, segment);
    health.problems.push_back(
        fmt::format("The gateway of {0} has restarted, and takes no readings until its spare at {1} answers, "
                    "whose copy may "
                    "be newer. Bring that back with its spool. If it is lost for good, `grove retire "
                    "--segment {0}` goes on "
                    "without it. That loses nothing, unless a spool was put back from an older disk.",
                    segments[spare.segments.front()].name, spare.place));
  }
  if (waiting.empty()) return;
  health.problems.push_back(fmt::format(
      "A copy is left of the gateway of {}, and waits for its other machine. Bring that back with its spool. "
      "If it "
      "is lost for good, `grove retire --segment {}` goes on with this copy. That loses nothing, unless this "
      "copy is damaged or was put back from an older disk.",
      some_of(names_of(waiting, segments)), waiting.size() == 1 ? segments[waiting.front()].name : "NAME"));
}

void list_unsealed(Health& health) {
  if (health.sensors.unsealed.empty()) return;
  std::vector<std::string> names;
  names.reserve(health.sensors.unsealed.size());
  for (const auto& [segment, overdue] : health.sensors.unsealed)
    names.push_back(health.view.campus().segments[segment].name);
  health.problems.push_back(fmt::format(
      "Rounds will also wait for {} whose gateway has not sealed them: {}. Its broker is away, a backlog is "
      "coming in, a writer that got a 503 has yet to retry, or its clock is slow.",
      counted(names.size(), "segment"), some_of(names)));
}

void list_stall(Health& health) {
  if (!health.sensors.absences.empty() || !health.behind.empty()) return list_unsealed(health);
  if (health.sensors.stalled_for == 0 || health.clock_doubt.is_worth_telling() ||
      !health.restore_waits.empty())
    return;
  health.problems.push_back(fmt::format("No round has become final for {}. {}",
                                        length_text(health.now - health.view.waiting_since),
                                        health.why_not_final));
}

void list_disk_outlook(Health& health) {
  const DiskOutlook& disk = health.disk;
  if (!health.replica.has_room || disk.measured_for < min_disk_measurement ||
      disk.full_in.value_or(never) > disk_notice)
    return;
  health.problems.push_back(fmt::format("The disk of replica {} will be full in about {}.", health.replica.id,
                                        length_text(*disk.full_in)));
}

void list_replica_problems(const ReplicaStatus& replica, std::vector<std::string>& problems) {
  if (!replica.trouble.empty())
    problems.push_back(fmt::format("Replica {}: {}", replica.id, replica.trouble));
  if (!replica.has_room) problems.push_back(fmt::format("The disk of replica {} is full.", replica.id));
  if (replica.awaited_by_change != 0) {
    problems.push_back(fmt::format(
        "The change from {} to {} replicas waits for replica {}, which is away or has yet to catch up.",
        replica.membership.former_count, replica.membership.wanted_count, replica.awaited_by_change));
  }
  for (const ReplicaStatus::PeerStatus& peer : replica.peers) {
    if (!peer.connected) {
      problems.push_back(fmt::format("Replica {} cannot reach replica {}.", replica.id, peer.id));
    } else if (!peer.has_room && replica.leader == replica.id) {
      problems.push_back(fmt::format("The disk of replica {} is full.", peer.id));
    }
  }
}

void report(Health& health, const std::vector<std::string>& names, std::string_view noun,
            std::string_view what) {
  if (names.empty()) return;
  health.problems.push_back(fmt::format("{} {}: {}.", counted(names.size(), noun), what, some_of(names)));
}

bool has_failed(const Health& health, NodeId relay) {
  return std::ranges::binary_search(health.network.failed_relays, relay);
}

// The nearest to the collector first, since those behind it may only be cut off by it.
void list_failed_relays(Health& health) {
  const Campus& campus = health.view.campus();
  std::set<NodeId> bordering;
  for (const Link& link : campus.links) {
    if (has_failed(health, link.a) != has_failed(health, link.b)) bordering.insert({link.a, link.b});
  }
  std::vector<NodeId> failed = health.network.failed_relays;
  std::erase_if(failed, [&](NodeId relay) { return is_passed_over(health, relay); });
  std::ranges::sort(failed, {}, [&](NodeId relay) { return std::pair(!bordering.contains(relay), relay); });
  report(health, names_of(failed, campus.nodes), "relay", "down or cut off");
}

void list_displaced_segments(Health& health) {
  const Campus& campus = health.view.campus();
  std::vector<std::string> moved;
  std::vector<std::string> stranded;
  std::set<SegmentId> rerouted;
  for (const NodeId relay : health.network.failed_relays) {
    for (const SegmentId segment : health.rerouted_around(relay)) rerouted.insert(segment);
  }
  for (const SegmentId id : health.displaced_segments()) {
    const Segment& segment = campus.segments[id];
    if (health.is_cut_off(id)) {
      stranded.push_back(segment.name);
    } else {
      moved.push_back(fmt::format("{} from {} to {}", segment.name, campus.nodes[segment.relays.front()].name,
                                  campus.nodes[health.plan.home[id]].name));
    }
  }
  report(health, stranded, "segment", "with no relay left");
  report(health, moved, "segment", "moved");
  report(health, names_of(rerouted, campus.segments), "segment", "rerouted");
}

std::string name_of(const Campus& campus, const Link& link) {
  return campus.nodes[link.a].name + " to " + campus.nodes[link.b].name;
}

void list_link_problems(Health& health) {
  const Campus& campus = health.view.campus();
  std::vector<std::string> down;
  std::vector<std::string> slow;
  for (std::size_t i = 0; i < health.network.links.size(); ++i) {
    const LinkHealth& found = health.network.links[i];
    if (found.state == LinkHealth::State::up) continue;
    const Link& link = campus.links[i];
    // A failed relay takes its links with it.
    if (has_failed(health, link.a) || has_failed(health, link.b)) continue;
    const std::string name = name_of(campus, link);
    if (found.state == LinkHealth::State::down) {
      down.push_back(name);
    } else {
      slow.push_back(fmt::format("{} ({:.3g} of {} Mbit/s)", name, found.mbps, link.mbps));
    }
  }
  report(health, down, "link", "down");
  report(health, slow, "link", "slower than stated");
}

void list_lossy_links(Health& health) {
  const Campus& campus = health.view.campus();
  const auto list = [&](const std::vector<LinkHealth>& links, std::string_view noun, const auto& name_at) {
    std::vector<std::string> lossy;
    for (std::size_t i = 0; i < links.size(); ++i) {
      if (links[i].loss_percent > 0)
        lossy.push_back(fmt::format("{} (about {}%)", name_at(i), links[i].loss_percent));
    }
    report(health, lossy, noun, "losing packets, so readings are slow");
  };
  list(health.network.links, "link", [&](std::size_t i) { return name_of(campus, campus.links[i]); });
  list(health.network.segments, "segment", [&](std::size_t i) { return campus.segments[i].name; });
}

void list_full_links(Health& health) {
  const std::size_t problems_before = health.problems.size();
  const Campus& campus = health.view.campus();
  const auto list = [&](const std::vector<LinkHealth>& links, std::string_view noun, const auto& name_at) {
    std::vector<std::string> full;
    for (std::size_t i = 0; i < links.size(); ++i) {
      if (links[i].is_full()) full.push_back(fmt::format("{} ({:.0f}%)", name_at(i), 100 * links[i].load));
    }
    report(health, full, noun, "full, so sources that offer more are slowed or refused");
  };
  list(health.network.links, "link", [&](std::size_t i) { return name_of(campus, campus.links[i]); });
  list(health.network.segments, "segment", [&](std::size_t i) { return campus.segments[i].name; });
  if (health.problems.size() > problems_before || !health.leader.findings.is_overloaded) return;
  health.problems.emplace_back(
      "More is offered than the campus can carry, so sources are slowed or refused.");
}

void list_leader_findings(Health& health) {
  const Campus& campus = health.view.campus();
  std::vector<NodeId> twins = health.leader.findings.twins;
  std::vector<SegmentId> slow_segments = health.leader.findings.slow_segments;
  // The leader may have an edit that this replica has yet to apply.
  std::erase_if(twins, [&](NodeId relay) { return relay >= campus.nodes.size(); });
  std::erase_if(slow_segments, [&](SegmentId segment) { return segment >= campus.segments.size(); });
  report(health, names_of(twins, campus.nodes), "relay", "running twice under one key");
  report(health, names_of(slow_segments, campus.segments), "segment", "too slow to keep up with the others");
}

void list_refusals(Health& health) {
  const std::vector<Segment>& segments = health.view.campus().segments;
  std::vector<SegmentId> refusing = health.leader.findings.refusing_segments;
  std::erase_if(refusing, [&](SegmentId segment) { return segment >= segments.size(); });
  report(health, names_of(refusing, segments), "segment", "with readings refused as overloaded");
}

// An edit ends a sender's lease, and a sender with no lease cannot report what it refuses.
void list_senders_stopped_by_edits(Health& health) {
  const Campus& campus = health.view.campus();
  std::map<std::string_view, SensorId> untaken;
  for (const SensorId id : health.sensors.silent) {
    if (campus.sensors[id].added_in > 1 && !health.states[id].leased && !health.sensors.records[id].heard_at)
      untaken.emplace(campus.lasting_name(id), id);
  }
  std::set<SegmentId> segments;
  for (SensorId id = 0; id < campus.sensors.size() && !untaken.empty(); ++id) {
    const Sensor& former = campus.sensors[id];
    const auto heir = former.retired() ? untaken.find(campus.lasting_name(id)) : untaken.end();
    if (heir == untaken.end()) continue;
    const Activity::Record record = health.activity.of(id, 0);
    const Micros patience = patience_with(record, /*leased=*/true, health.view.timeline->period);
    const bool was_reporting =
        record.heard_at && health.sensors.records[heir->second].added_at <=
                               *record.heard_at + std::max(patience, Trouble::refusal_window);
    if (was_reporting) segments.insert(campus.sensors[heir->second].segment);
  }
  if (segments.empty()) return;
  health.problems.push_back(
      fmt::format("An edit has changed sensors of {}, and no source has taken them since. A sender from "
                  "before the edit has "
                  "its rows refused:retired until it is started again.",
                  some_of(names_of(segments, campus.segments))));
}

void list_silence(Health& health) {
  const Freshness& all = health.sensors.campus;
  if (all.sensors == 0 || all.silent < all.sensors) {
    return report(health, names_of(health.sensors.silent, health.view.campus().sensors), "sensor", "silent");
  }
  health.problems.push_back(
      all.age ? fmt::format("Every sensor is silent: the last reading came {} ago.", length_text(*all.age))
              : "Every sensor is silent: no reading has come yet.");
}

}  // namespace

CampusOutline::CampusOutline(const Campus& campus)
    : site_names(grove::site_names(campus)), ends_of_alike_sensors(grove::ends_of_alike_sensors(campus)) {}

Health::Health(LoopState state, const ResultStore& store, const std::optional<Bound>& bound)
    : LoopState(std::move(state)), final_per_s(store.rounds_per_s()), disk(store.disk_outlook()) {
  list_replica_problems(replica, problems);
  if (const std::string trouble = store.trouble(); !trouble.empty()) {
    problems.push_back(fmt::format("Replica {}: {}", replica.id, trouble));
  }
  for (const auto& [id, trouble] : peer_troubles)
    problems.push_back(fmt::format("Replica {}: {}", id, trouble));
  for (const auto& [id, trouble] : backup_troubles)
    problems.push_back(fmt::format("The daily backup of replica {} {}.", id, trouble));
  std::ranges::move(slowness_problems(*this), std::back_inserter(problems));
  if (!view.timeline) return;
  if (bound) bound_rounds_per_s = bound->rounds_per_s;
  network = NetworkHealth(view.campus(), plan, link_rates, link_use, bound);
  sensors = SensorHealth(view, outline->ends_of_alike_sensors, states, activity, now, last_outage(*this));
  if (clock_doubt.is_worth_telling()) sensors.unsealed.clear();
  set_apart_heard_gateways(*this);
  list_disk_outlook(*this);
  try {
    arriving_per_s = std::max({final_per_s, store.begun_rounds_per_s(), open_rounds_per_s(*this, store)});
    arriving_per_s = std::min(arriving_per_s, most_arriving_per_s(*this));
  } catch (const std::runtime_error& error) {
    // The status matters most when the disk is failing.
    problems.push_back(fmt::format("Recent results cannot be read: {}.", error.what()));
  }
  why_not_final = explain_wait(*this);
  if (plan.trees.empty()) problems.emplace_back("The leader has yet to make a plan.");
  // Causes come before what they lead to, and silence can follow from any of them.
  if (clock_doubt.is_worth_telling()) problems.push_back(explain_doubt(clock_doubt));
  list_failed_relays(*this);
  list_link_problems(*this);
  list_displaced_segments(*this);
  list_leader_findings(*this);
  list_lossy_links(*this);
  list_full_links(*this);
  list_refusals(*this);
  std::ranges::move(trouble_problems(*this), std::back_inserter(problems));
  report(*this, names_of(copies.with_lost_copy, view.campus().segments), "segment",
         "whose gateway has lost its second copy");
  if (sees_saving(replica)) std::ranges::copy(restore_waits, std::back_inserter(problems));
  list_copies_left(*this);
  list_gateways_behind(*this);
  std::ranges::move(absence_problems(*this), std::back_inserter(problems));
  list_stall(*this);
  list_senders_stopped_by_edits(*this);
  list_silence(*this);
}

std::vector<std::pair<std::uint64_t, SegmentId>> Health::binding_leases() const {
  std::vector<std::pair<std::uint64_t, SegmentId>> leases;
  for (const auto& [ids, state] : states.runs()) {
    if (state.incarnation != 0)
      leases.emplace_back(state.incarnation, view.campus().sensors[ids.first].segment);
  }
  std::ranges::sort(leases);
  leases.erase(std::ranges::unique(leases).begin(), leases.end());
  return leases;
}

std::vector<SegmentId> Health::rerouted_around(NodeId relay) const {
  std::vector<SegmentId> found;
  if (!detours.contains(relay)) return found;
  const std::size_t known = std::min(plan.home.size(), view.campus().segments.size());
  std::ranges::copy_if(detours.at(relay), std::back_inserter(found),
                       [&](SegmentId segment) { return segment < known && plan.home[segment] != no_node; });
  return found;
}

std::vector<SegmentId> Health::displaced_segments() const {
  std::vector<SegmentId> found;
  const std::vector<Segment>& segments = view.campus().segments;
  for (SegmentId id = 0; id < segments.size(); ++id) {
    if (!segments[id].relays.empty() && has_failed(*this, segments[id].relays.front())) found.push_back(id);
  }
  return found;
}

}  // namespace grove
