#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <set>
#include <stop_token>
#include <thread>

#include "io/net/event_loop.h"
#include "model/campus/lookup.h"
#include "nodes/api/commit_wait.h"
#include "nodes/api/query.h"
#include "nodes/api/restore_health.h"
#include "nodes/api/routes.h"
#include "nodes/api/sensor_health.h"
#include "protocol/collector/retirement.h"
#include "protocol/collector/unsent_rounds.h"
#include "protocol/consensus/replica_status.h"
#include "protocol/ledger/edit_kinds.h"
#include "results/row_writer.h"

namespace grove::routes {
namespace {

constexpr std::chrono::milliseconds silence_poll{100};
// A gateway that is cut off from its relays asks this API twice a second whether its leases stand.
constexpr std::chrono::milliseconds notice_time{1200};

// A change may wait outside the log, for room on the disks or for a lease to be recalled. If its request
// fails meanwhile it is withdrawn, or it could strike hours after the operator has thought better of it.
template <class Make>
void make_change(const Request& request, const Make& make) {
  std::stop_source withdrawal;
  const std::stop_callback on_hang_up(request.cancellation, [&] { withdrawal.request_stop(); });
  try {
    make(withdrawal);
  } catch (...) {
    withdrawal.request_stop();
    throw;
  }
}

// Stored results are read with the newest campus, so every id must keep its meaning.
bool keeps_ids(const Campus& current, const Campus& next) {
  const auto keeps = [](const auto& before, const auto& after, auto same) {
    return before.size() <= after.size() && std::equal(before.begin(), before.end(), after.begin(), same);
  };
  return keeps(current.metrics, next.metrics,
               [](const Metric& a, const Metric& b) {
                 return a.min == b.min && a.resolution == b.resolution && a.steps == b.steps &&
                        a.has_extremes == b.has_extremes && a.bands == b.bands && a.kind == b.kind &&
                        a.per_sensor == b.per_sensor;
               }) &&
         keeps(current.series, next.series,
               [](const Series& a, const Series& b) { return a.metric == b.metric && a.group == b.group; }) &&
         keeps(current.sensors, next.sensors, [](const Sensor& a, const Sensor& b) {
           return a.series == b.series && a.added_in == b.added_in &&
                  (!a.retired() || a.retired_in == b.retired_in);
         });
}

std::shared_ptr<const Campus> campus_in(const std::string& body) try {
  auto campus = std::make_shared<Campus>(decode_numbered(body));
  require_format(!campus->is_slice(), "it is only one site's slice");
  return campus;
} catch (const MalformedInput& error) {
  throw UserError(fmt::format("the body is not a numbered campus: {}", error.what()));
}

std::vector<SensorId> sensors_named_in(const std::string& body, const Campus& campus) try {
  const auto names = nlohmann::json::parse(body);
  std::vector<SensorId> sensors;
  const SensorIndex index(campus);
  for (const std::string& name : names.value("sensors", std::vector<std::string>())) {
    const std::optional<SensorId> sensor = index.find(name);
    if (!sensor) throw UserError(fmt::format("there is no sensor '{}'", name));
    sensors.push_back(*sensor);
  }
  for (const std::string& name : names.value("segments", std::vector<std::string>())) {
    // After a restore, rounds may wait for the gateway of one that has been removed.
    if (std::ranges::count(campus.segments, name, &Segment::name) == 0)
      throw UserError(fmt::format("there is no segment '{}'", name));
    // A gateway that missed an edit may hold only sensors that have since moved or been retired.
    for (SensorId id = 0; id < campus.sensors.size(); ++id) {
      if (campus.segments[campus.sensors[id].segment].name == name) sensors.push_back(id);
    }
  }
  if (sensors.empty()) throw UserError("name at least one sensor, or a segment that has one");
  std::ranges::sort(sensors);
  sensors.erase(std::unique(sensors.begin(), sensors.end()), sensors.end());
  return sensors;
} catch (const nlohmann::json::exception&) {
  throw UserError(R"(the body must be like {"sensors": ["NAME"], "segments": ["NAME"]})");
}

std::optional<LeaseNumbers> leases_named_in(const std::string& body) try {
  const auto names = nlohmann::json::parse(body);
  return names.contains("leases") ? std::optional(names.at("leases").get<LeaseNumbers>()) : std::nullopt;
} catch (const nlohmann::json::exception&) {
  throw UserError(R"("leases" must be a list of numbers, as a dry run gives it)");
}

// 0 if the request names none.
JournalId gateway_named_in(const Request& request) {
  const std::optional<std::string> text = text_parameter(request, "gateway");
  if (!text) return 0;
  JournalId journal = 0;
  const auto [end, error] = std::from_chars(text->data(), text->data() + text->size(), journal, 16);
  if (error != std::errc() || end != text->data() + text->size() || journal == 0)
    throw UserError("a gateway's id is 16 hexadecimal digits, as `grove status` gives it");
  return journal;
}

// Those that a retirement of the gateway concerns, and its leases.
std::pair<SensorSet, LeaseNumbers> holdings_of(JournalId journal, const Backend& backend) {
  const auto found = backend.on_loop([journal](Collector& collector, const ReplicaStatus&) {
    const Ledger& ledger = collector.ledger();
    LeaseNumbers leases;
    for (const SeatBook::Key key : ledger.seats().accounts_of(journal)) {
      for (const std::uint64_t token : ledger.seats().accounts().at(key).leases)
        leases.insert(ledger.leases().find(token)->incarnation);
    }
    return std::tuple(ledger.journals().all().contains(journal),
                      ledger.seats().sensors_of(journal, ledger.seat_view()), leases);
  });
  const auto& [is_known, sensors, leases] = found;
  if (!is_known) throw UserError(fmt::format("there is no gateway {}", gateway_id(journal)));
  return {sensors, leases};
}

nlohmann::json preview_retiring(const Retirement& retirement, const Timeline& timeline,
                                const SensorStates& states) {
  std::size_t expected = 0;
  std::map<std::pair<SegmentId, bool>, Round> first_open;  // By segment, and whether a gateway holds them.
  retirement.sensors.for_each([&](SensorId id) {
    if (!states[id].expected || (states[id].is_kept_waiting && retirement.journals.empty())) return;
    ++expected;
    Round& round = first_open.try_emplace({timeline.campus->sensors[id].segment, states[id].bound}, no_round)
                       .first->second;
    round = std::min(round, states[id].closed_below);
  });
  std::vector<std::string> costs;
  costs.reserve(first_open.size());
  for (const auto& [source, round] : first_open) {
    costs.push_back(cost_of_retiring(timeline, source.first, source.second, round));
  }
  return {{"retired", expected}, {"gives_up", costs}};
}

std::vector<SignOfLife> signs_of_life(const Collector& collector, const SensorSet& sensors,
                                      const LifeCheck& check) {
  return collector.signs_of_life(sensors, {check.named, EventLoop::now()});
}

std::vector<SignOfLife> signs_of_life(const Backend& backend, const SensorSet& sensors,
                                      const LifeCheck& check) {
  return backend.on_loop([sensors, check](Collector& collector, const ReplicaStatus&) {
    return signs_of_life(collector, sensors, check);
  });
}

void await_kept_copies(const Backend& backend, const Request& request, const Retirement& retirement) {
  const auto are_alone = [kept = retirement.kept](Collector& collector, const ReplicaStatus&) {
    return std::ranges::all_of(std::views::values(kept), [&](const KeepCopy& copy) {
      const journal::Roster& roster = collector.ledger().journals().all().at(copy.journal).keeper.roster();
      const journal::Roster::Member* const member = roster.find(*copy.hosts.begin());
      return member != nullptr && member->since == roster.given_up_before;
    });
  };
  wait_for_commit(request, [&] { return backend.on_loop(are_alone); });
}

void refuse_if_live(std::optional<SegmentId> segment, const Campus& campus) {
  if (!segment) return;
  throw HttpError(
      409, fmt::format(
               "the gateway of \"{}\" is running and in reach, and would lose readings that it "
               "has acknowledged: send it SIGUSR1, which delivers them and ends its lease, or give --force",
               *segment < campus.segments.size() ? campus.segments[*segment].name : "a later segment"));
}

void await_absence(const Backend& backend, const Request& request, const SensorSet& sensors,
                   const LifeCheck& check, const Campus& campus) {
  for (;; std::this_thread::sleep_for(silence_poll)) {
    if (request.cancellation.stop_requested()) throw HttpError(503, "the request was given up");
    const std::vector<SignOfLife> signs = signs_of_life(backend, sensors, check);
    const std::optional<SegmentId> live = check.objection(signs);
    const auto cannot_hear = [&](const SignOfLife& sign) {
      return sign.is_of_other_release && sign.segment == live && sign.segment < campus.segments.size();
    };
    if (std::ranges::any_of(signs, cannot_hear)) {
      throw HttpError(409,
                      fmt::format("the gateway of \"{}\" is of an earlier release and may be running. It "
                                  "would go on acknowledging readings that never count: upgrade it, or "
                                  "see that it has stopped and give --force",
                                  campus.segments[*live].name));
    }
    refuse_if_live(live, campus);
    if (check.has_listened(signs, EventLoop::now())) return;
  }
}

Retirement commit_retiring(const Backend& backend, const Request& request, const SensorSet& sensors,
                           const LifeCheck& check, const Campus& campus, const std::stop_source& withdrawal) {
  const std::uint64_t expiries_before = backend.store.expiries_applied();
  // In one step, since no claim overtakes a retirement that has been proposed.
  const auto [left, is_proposed] = backend.on_loop(
      [sensors, check, token = withdrawal.get_token()](Collector& collector, const ReplicaStatus&) {
        const Retirement narrowed = narrow_down(sensors, check, signs_of_life(collector, sensors, check));
        return std::pair(narrowed, propose(narrowed, collector, token));
      });
  require_leading(is_proposed);
  await_kept_copies(backend, request, left);
  if (!left.ends_any()) return left;
  // A lease has signs of life only until its retirement goes into the log.
  const auto withdraw_if_live = [sensors, check, left, withdrawal](Collector& collector,
                                                                   const ReplicaStatus&) {
    const std::optional<SegmentId> live = left.objection(check, signs_of_life(collector, sensors, check));
    if (live) std::stop_source(withdrawal).request_stop();
    return live;
  };
  // A sensor that is alive returns at once, so the ledger may never show them all as gone.
  const auto is_committed = [&] {
    if (backend.store.expiries_applied() > expiries_before) return true;
    refuse_if_live(backend.on_loop(withdraw_if_live), campus);
    return false;
  };
  wait_for_commit(request, is_committed, R"(it is safe to send it again if it names its "leases")");
  return left;
}

// The answer to the request that retired them may have been lost, and its repetition must tell the same.
void add_retired_before(nlohmann::json& answer, Retirement& done, const std::vector<RetiredLease>& leases,
                        const Timeline& timeline) {
  for (const RetiredLease& lease : leases) {
    answer["retired"] = answer["retired"].get<std::size_t>() + lease.sensors;
    answer["gives_up"].push_back(cost_of_retiring(timeline, lease.segment, true, lease.closed_below));
    done.spared.erase(lease.segment);
  }
}

nlohmann::json without_leases(std::size_t retired, const std::vector<std::string>& costs) {
  const auto none = nlohmann::json::array();
  return {{"retired", retired}, {"gives_up", costs}, {"leases", none}, {"spared", none}, {"kept", none}};
}

// It ends no gateway's lease, so it need not listen for any.
nlohmann::json retire_unheard(const Backend& backend, const Request& request) {
  const auto [sensors, costs] = backend.on_loop([](Collector& collector, const ReplicaStatus&) {
    const Ledger& ledger = collector.ledger();
    const SensorSet unheard = ledger.seats().unheard_sensors(ledger.seat_view());
    return std::pair(unheard, costs_of_ending_restore_waits(unheard, {}, ledger));
  });
  if (!sensors.empty() && !flag_parameter(request, "dry_run", false)) {
    make_change(request, [&, command = Expire::of_unheard(sensors)](const std::stop_source& withdrawal) {
      const std::uint64_t expiries_before = backend.store.expiries_applied();
      require_leading(backend.on_loop(
          [command, token = withdrawal.get_token()](Collector& collector, const ReplicaStatus&) {
            return collector.propose_expiry(command, token);
          }));
      wait_for_commit(request, [&] { return backend.store.expiries_applied() > expiries_before; });
    });
  }
  return without_leases(sensors.size(), costs);
}

// It gives up only what its answer tells, though further gateways may report meanwhile.
nlohmann::json accept_loss(const Backend& backend, const Request& request) {
  const auto [command, costs] = backend.on_loop([](Collector& collector, const ReplicaStatus&) {
    AcceptLoss all;
    for (const auto& [key, rounds] : collector.ledger().gaps().all())
      all.parts.insert({key.segment, key.journal});
    return std::pair(all, costs_of_accepting_loss(collector.ledger()));
  });
  if (command.parts.empty() || flag_parameter(request, "dry_run", false)) return without_leases(0, costs);
  const auto is_accepted = [parts = command.parts](Collector& collector, const ReplicaStatus&) {
    return std::ranges::none_of(parts, [&](RetiredPart part) {
      return collector.ledger().gaps().all().contains({part.segment, part.journal});
    });
  };
  make_change(request, [&, &command = command](const std::stop_source& withdrawal) {
    require_leading(backend.on_loop(
        [command, token = withdrawal.get_token()](Collector& collector, const ReplicaStatus&) {
          return collector.propose_loss(command, token);
        }));
    wait_for_commit(request, [&] { return backend.on_loop(is_accepted); });
  });
  return without_leases(0, costs);
}

}  // namespace

void found(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {});
  backend.host.found_log();
  const std::uint64_t term =
      backend.on_loop([](Collector&, const ReplicaStatus& replica) { return replica.term; });
  response.set_content(nlohmann::json{{"term", term}}.dump(), json_type);
}

// Either guess of the time could give one tenant's rounds to another.
void require_date_for(const Backend& backend, const Campus& present, const Campus& next) {
  const ClockDoubt doubt =
      backend.on_loop([&host = backend.host](Collector& collector, const ReplicaStatus&) {
        return collector.ledger().goes_by_clock() ? host.clock_doubt() : ClockDoubt();
      });
  if (!doubt.is_time_off || doubt.leap <= max_credible_lead ||
      !(changes_ids(next) || changes_tags(present, next)))
    return;
  throw HttpError(409, fmt::format("since their boot the replicas cannot tell the time, which this edit of "
                                   "sensors needs: give them a time server, or apply it again in {} s",
                                   doubt.wait_left / second + 1));
}

// The rounds that the edit would close on senders, or null. The ledger is copied, so that the edit is tried
// off the event loop.
nlohmann::json unsent_rounds(const Backend& backend, const std::shared_ptr<const Campus>& next) {
  const Ledger ledger =
      backend.on_loop([](Collector& collector, const ReplicaStatus&) { return collector.ledger(); });
  const UnsentRounds unsent = rounds_closed_by({next}, ledger, EventLoop::unix_time());
  if (unsent.sensors.empty()) return nullptr;
  std::vector<std::string> names;
  names.reserve(unsent.sensors.size());
  for (const SensorId id : unsent.sensors) names.push_back(next->sensors[id].name);
  return {{"sensors", names}, {"since", time_text(ledger.clock().start_of(unsent.first))}};
}

void apply(const Backend& backend, const Request& request, Response& response) {
  const std::shared_ptr<const Campus> next = campus_in(request.body);
  const std::string stored = encode_numbered(*next);
  const SensorId lost_ids = std::min(number_parameter(request, "lost_ids").value_or(0), next->sensors.size());
  const std::optional<Round> lost_round = number_parameter(request, "lost_round");
  if (lost_round >= no_round) throw UserError("lost_round is no round");
  const bool is_dry_run = flag_parameter(request, "dry_run", false);
  View view = backend.current_view();
  if (next->version == view.campus().version + 1) {
    if (!keeps_ids(view.campus(), *next))
      throw HttpError(409, "this campus is not an edit of the running one");
    if (is_dry_run) {
      const nlohmann::json answer = {{"version", next->version}, {"unsent", unsent_rounds(backend, next)}};
      return response.set_content(answer.dump(), json_type);
    }
    if (lost_ids == 0) require_date_for(backend, view.campus(), *next);
    // The event loop is spared all that can be done here.
    const auto prepared = std::make_shared<const PreparedCampus>(next, stored);
    make_change(request, [&](const std::stop_source& withdrawal) {
      require_leading(backend.on_loop([next, lost_ids, lost_round, prepared, token = withdrawal.get_token()](
                                          Collector& collector, const ReplicaStatus&) {
        return collector.propose_campus(next, token, lost_ids, lost_round, prepared);
      }));
      wait_for_commit(request, [&] {
        view = backend.store.view();
        if (view.campus().version >= next->version) return true;
        // A large campus can cost a replica the lead, and the client must then ask the next.
        require_leading(backend.on_loop(
            [](Collector&, const ReplicaStatus& replica) { return replica.leader == replica.id; }));
        return false;
      });
    });
  }
  // A request that is sent again finds its own campus here.
  if (encode_numbered(view.campus()) != stored) {
    throw HttpError(409, fmt::format("the running campus is version {}, which this edit was not made from",
                                     view.campus().version));
  }
  const nlohmann::json answer = {{"version", next->version},
                                 {"effective_round", view.timeline->version_starts.back()}};
  response.set_content(answer.dump(), json_type);
}

void retire(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"accept_loss", "dry_run", "force", "gateway", "listen", "unheard"});
  const View view = backend.current_view();
  if (flag_parameter(request, "accept_loss", false))
    return response.set_content(accept_loss(backend, request).dump(), json_type);
  if (flag_parameter(request, "unheard", false))
    return response.set_content(retire_unheard(backend, request).dump(), json_type);
  const JournalId named = gateway_named_in(request);
  SensorSet sensors;
  LeaseNumbers own_leases;
  if (named != 0) {
    std::tie(sensors, own_leases) = holdings_of(named, backend);
  } else {
    for (const SensorId sensor : sensors_named_in(request.body, view.campus())) sensors.append(sensor);
  }
  const auto [states, binding] = backend.on_loop([sensors](Collector& collector, const ReplicaStatus&) {
    return std::pair(sensor_states(collector.ledger()), leases_binding(sensors, collector.ledger()));
  });
  const LeaseNumbers meant = named != 0 ? own_leases : leases_named_in(request.body).value_or(binding);
  const bool is_dry_run = flag_parameter(request, "dry_run", false);
  const LifeCheck check{meant, flag_parameter(request, "force", false), EventLoop::now(), named};
  if (!is_dry_run || flag_parameter(request, "listen", false))
    await_absence(backend, request, sensors, check, view.campus());
  auto [done, retired_before, restore_costs] =
      backend.on_loop([sensors, check](Collector& collector, const ReplicaStatus&) {
        const Retirement left = narrow_down(sensors, check, signs_of_life(collector, sensors, check));
        auto costs = costs_of_ending_restore_waits(left.is_named ? SensorSet() : left.sensors, left.journals,
                                                   collector.ledger());
        if (auto note = note_on_later_gateways(sensors, collector.ledger()); note && !left.is_named)
          costs.push_back(*note);
        return std::tuple(left, retired_among(check.meant, collector.ledger()), costs);
      });
  if (!is_dry_run) {
    const bool ends_gateway = std::ranges::any_of(signs_of_life(backend, sensors, check),
                                                  std::bind_front(&LifeCheck::means, &check));
    make_change(request, [&, &done = done](const std::stop_source& withdrawal) {
      done = commit_retiring(backend, request, sensors, check, view.campus(), withdrawal);
    });
    if (ends_gateway) std::this_thread::sleep_for(notice_time);
  }
  nlohmann::json answer = preview_retiring(done, *view.timeline, states);
  add_retired_before(answer, done, retired_before, *view.timeline);
  for (const std::string& cost : restore_costs) answer["gives_up"].push_back(cost);
  answer["leases"] = meant;
  // After a restore, a gateway may be known in a segment that the campus has yet to get back.
  const auto is_unknown = [&](SegmentId segment) { return segment >= view.campus().segments.size(); };
  std::erase_if(done.spared, is_unknown);
  std::erase_if(done.kept, [&](const auto& each) { return is_unknown(each.first); });
  answer["spared"] = nlohmann::json::array();
  for (const SegmentId segment : done.spared)
    answer["spared"].push_back(view.campus().segments[segment].name);
  answer["kept"] = nlohmann::json::array();
  for (const auto& [segment, copy] : done.kept)
    answer["kept"].push_back(view.campus().segments[segment].name);
  response.set_content(answer.dump(), json_type);
}

}  // namespace grove::routes
