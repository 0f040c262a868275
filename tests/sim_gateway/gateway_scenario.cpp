#include "sim_gateway/gateway_scenario.h"

#include <fmt/core.h>

#include "sim_gateway/devices.h"
#include "sim_gateway/gateway_process.h"
#include "sim_gateway/site_faults.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

constexpr Micros recovery_time = 120 * second;
constexpr Micros max_pause_of_intake = 10 * second;
// With a longer lateness, only a goodbye makes the last rounds final.
constexpr Micros longest_awaited_lateness = 10 * second;

// Devices, the gateways that they send to, and a campus around them.
class Site {
 public:
  Site(World& world, const SitePlan& plan, const CampusFile& file, std::uint64_t seed);

  void suffer();
  void recover();
  void ride_out_one_fault();
  std::uint64_t close_down();

 private:
  void add_gateway(const std::string& name, bool has_broker, const gateway::JournalLimits& limits);
  void pass(Micros time) { world_.network.run_until(world_.network.now() + time); }
  void await(std::string_view what, const std::function<bool()>& has_happened,
             Micros patience = recovery_time);
  void await_successes();
  bool has_followed_edits();
  void log_state();

  World& world_;
  Random& random_ = world_.random;
  const Micros lateness_ = random_.pick({0, 1, 3, 3, 10, 300, 86'400}) * second;
  Scene scene_;
  Reader reader_{scene_};
  std::deque<Gateway> gateways_;
  std::optional<Operator> operator_;
  std::optional<SiteFaults> faults_;
  std::optional<Devices> devices_;
};

Site::Site(World& world, const SitePlan& plan, const CampusFile& file, std::uint64_t seed)
    : world_(world), scene_(world, seed) {
  await("the rounds have a clock", [&] { return scene_.leader() != nullptr && scene_.now() > 0; });
  gateway::JournalLimits limits{.slack_bytes = random_.pick<std::uint64_t>({300, 20'000, 1'000'000})};
  if (random_.one_in(4)) limits.kept_bytes = 0;
  // Its backlogs then pass for long ones, which a new primary reads while it serves.
  if (random_.one_in(3)) {
    limits.bytes_per_read = 2000;
    limits.backlog_bytes_before_service = 0;
  }
  world.log("scenario",
            fmt::format("rounds of {} ms from {} ms on, a lateness of {} s, and journals that keep {} bytes",
                        scene_.clock.period / millisecond,
                        (scene_.clock.origin_unix - true_clock_offset) / millisecond, lateness_ / second,
                        limits.kept_bytes));
  add_gateway("a", plan.has_broker, limits);
  if (plan.has_second_gateway) add_gateway("b", plan.has_broker, limits);
  operator_.emplace(scene_, reader_, gateways_, plan, file);
  faults_.emplace(scene_, *operator_, gateways_);
  devices_.emplace(scene_, gateways_);
}

void Site::add_gateway(const std::string& name, bool has_broker, const gateway::JournalLimits& limits) {
  Gateway& gateway = gateways_.emplace_back();
  gateway.settings = {name, {{name + '*'}}, {.lateness = lateness_, .reported = gateway::Reported::none}};
  if (world_.verbose) gateway.settings.intake.reported = gateway::Reported::refused;
  // Room for a few seconds, so that it fills in an outage and not before.
  if (random_.one_in(6))
    gateway.settings.intake.max_spooled_readings = 100 + 60 * second / scene_.clock.period;
  gateway.limits = limits;
  for (int left = random_.pick({1, 2, 2, 3}); left > 0; --left)
    gateway.machines.emplace_back(scene_, gateway).away_until =
        random_.between(0, random_.pick({1, 1, 5}) * second);
  if (!scene_.is_plain && gateway.machines.size() > 1 && random_.one_in(2)) {
    GatewayMachine& reserve = gateway.machines.back();
    reserve.is_reserve = true;
    reserve.has_inputs = random_.one_in(2);
    reserve.log(reserve.has_inputs ? "is a reserve" : "is a reserve with no inputs");
  }
  if (!has_broker) return;
  // Enough to gain on a backlog over the slowest connection.
  const std::size_t least_window = 8 * second / scene_.clock.period;
  using enum mqtt::ModelBroker::Ids;
  gateway.broker = std::make_unique<BrokerNode>(
      world_, mqtt::ModelBroker::Habits{random_.one_in(5) ? lowest_free : count_up,
                                        least_window + random_.pick({0, 20, 200})});
  gateway.mqtt.broker = {
      .host = "broker", .client_id = name, .filters = {"site/+", "site/+/availability", "spBv1.0/#"}};
  gateway.settings.intake.sessions = {session_name(gateway.mqtt.broker)};
  gateway.mappings.add(
      R"({"topics": "site/+", "wills": {"topic": "gone/+", "payload": "offline", "ends": "site/+"}})");
}

void Site::await(std::string_view what, const std::function<bool()>& has_happened, Micros patience) {
  for (const Micros deadline = world_.network.now() + patience; !has_happened(); pass(100 * millisecond)) {
    if (world_.network.now() < deadline) continue;
    log_state();
    throw Violation(fmt::format("no progress: {}", what));
  }
  world_.log("scenario", what);
}

void Site::log_state() {
  for (Gateway& gateway : gateways_) {
    for (const GatewayMachine& machine : gateway.machines) {
      if (machine.process() != nullptr) machine.process()->log_state();
    }
  }
  for (const auto& [name, sensor] : scene_.sensors)
    world_.log(name, fmt::format("of '{}' had a success in round {}", sensor.segment,
                                 sensor.newest_success / scene_.clock.period));
  if (scene_.leader() == nullptr) return;
  const Ledger& ledger = scene_.leader()->collector().ledger();
  for (const auto& [journal, entry] : ledger.journals().all()) {
    world_.log("the leader",
               fmt::format("journal {} has {} hosts; holds rounds {}, unsure {}, retired {}", journal % 1000,
                           entry.hosts.size(), ledger.seats().holds_rounds(journal),
                           ledger.seats().is_unsure(journal), ledger.seats().is_retired(journal)));
  }
  world_.log(
      "the leader",
      fmt::format("awaits gateways {}, {} parts; unheard {}, of which it names {}; roll call {}",
                  ledger.seats().awaits_gateways(), ledger.seats().awaited().size(),
                  !ledger.seats().unheard().empty(),
                  ledger.seats().unheard_sensors(ledger.seat_view()).size(), ledger.roll_call().is_open()));
  for (const auto& [id, rounds] : ledger.stand_ins().rounds()) {
    if (rounds->end() > scene_.round()) world_.log("the leader", fmt::format("still expects #{}", id));
  }
  world_.log(
      "the leader",
      fmt::format("version {}, final below {}, spoken below {}, present {}, in round {}{}",
                  ledger.campus()->version, ledger.final_below(), ledger.spoken_below(), ledger.present(),
                  scene_.round(), ledger.roll_call().awaits_edit() ? ", awaits an edit" : ""));
}

void Site::suffer() {
  pass(random_.pick({0, 3, 3}) * second);
  const Micros gap = random_.pick({300, 1000, 1000, 3000}) * millisecond;
  for (std::int64_t left = random_.between(1, random_.one_in(20) ? 100 : 24); left > 0; --left) {
    faults_->strike();
    pass(random_.between(0, random_.one_in(4) ? 20 * millisecond : gap));
  }
}

void Site::await_successes() {
  std::map<std::string, Micros> before;
  for (const auto& [name, sensor] : scene_.sensors)
    before[name] = std::max(sensor.newest_success, scene_.now());
  await("every sensor has a success", [&] {
    return std::ranges::all_of(scene_.sensors, [&](const auto& each) {
      const Micros margin = each.first.starts_with(untimed_prefix) ? clock_margin : 0;
      return each.second.segment.empty() || each.second.newest_success + margin > before[each.first];
    });
  });
}

bool Site::has_followed_edits() {
  const ReplicaNode* const leader = scene_.leader();
  if (scene_.is_restoring()) return false;
  const Ledger& ledger = leader->collector().ledger();
  const Timeline timeline = timeline_of(ledger);
  bool has = true;
  // Until its journal has ended a seat, the timeline only guesses where.
  const auto check = [&](SensorId id, const Seat& seat) {
    has &= !seat.is_open() || !timeline.campus->sensors[id].retired();
  };
  for (const auto& [key, account] : ledger.seats().accounts()) {
    if (account.offer) account.offer->seats.for_each(check);
    for (const std::uint64_t token : account.leases)
      ledger.leases().find(token)->seating->seats.for_each(check);
  }
  timeline.campus->sensors.for_each([&](SensorId id, const Sensor& sensor) {
    has &=
        sensor.retired() ? timeline.last_end_of(id) <= scene_.round() : timeline.expects(id, scene_.round());
  });
  return has;
}

// The processes that run go on as they are, since a restart could hide that one is stuck.
void Site::recover() {
  devices_->calm_down();
  operator_->expect_calm(std::max(world_.network.now(), faults_->over_at()));
  if (!scene_.is_plain) world_.network.run_until(std::max(world_.network.now(), faults_->over_at()));
  await("the faults are over", [&] { return faults_->are_over() && operator_->is_idle(); });
  await_successes();
  await("the edits have taken effect", [&] { return has_followed_edits(); });
  await_successes();
  scene_.contract.settle(scene_.round() + 1);
  const Round calm_round = scene_.round() + 4;
  await("calm rounds become final", [&] {
    return (lateness_ > longest_awaited_lateness ? scene_.round() : reader_.results().final_below) >
           calm_round;
  });
}

void Site::ride_out_one_fault() {
  Gateway& gateway = gateways_.front();
  if (gateway.machines.size() == 1 || !gateway.has_sensors()) return;
  await("there are two copies", [&] {
    return gateway.has_two_copies(scene_.history) && gateway.mending == Gateway::Mending::nothing &&
           operator_->is_idle();
  });
  if (!random_.one_in(4)) return;
  GatewayMachine& victim = random_.one_in(2) ? *gateway.primary() : random_.among(gateway.machines);
  const auto can_stand_in = [&](const GatewayMachine& other) {
    return &other != &victim && other.has_inputs;
  };
  if (std::ranges::none_of(gateway.machines, can_stand_in)) return;
  faults_->strike_down(victim, max_pause_of_intake);
  operator_->expect_calm(faults_->over_at());
  std::map<const GatewayMachine*, std::uint64_t> writes;
  const auto goes_on = [&](const GatewayMachine& machine) {
    if (&machine == &victim || !machine.has_inputs || !machine.process()->has_room({})) return false;
    gateway::Host& host = machine.process()->host();
    // With long rounds, devices write too seldom to show it.
    if (scene_.clock.period > second) {
      host.admission().spool.add_note({"a sign of life", true});
      host.request_write();
    }
    const std::uint64_t ended = host.admission().spool.writes_ended();
    return ended > writes.emplace(&machine, ended + 1).first->second;
  };
  devices_->set_busy(true);
  await(
      "intake resumes", [&] { return std::ranges::any_of(gateway.machines, goes_on); }, max_pause_of_intake);
  devices_->set_busy(false);
  tally(Sight::takeover);
  await("the machine is back", [&] { return gateway.has_two_copies(scene_.history); });
}

std::uint64_t Site::close_down() {
  devices_->stop();
  operator_->close_down();
  await("the gateways have left", [&] { return operator_->is_idle(); });
  await("all rounds are final", [&] { return !reader_.has_open_rows(); });
  scene_.contract.finish();
  tally(Sight::repeat, scene_.contract.repeat_count());
  return scene_.contract.success_count();
}

}  // namespace

std::uint64_t run_gateway_scenario(std::uint64_t seed, bool verbose) {
  const bool is_plain = seed >= first_plain_seed;
  Random choices(seed % first_plain_seed);
  const SitePlan plan{.has_second_gateway = choices.one_in(2),
                      .has_direct_segment = choices.one_in(3),
                      .has_broker = choices.one_in(2),
                      .has_holds = choices.one_in(2)};
  const Micros round_ms =
      is_plain ? choices.pick({100, 250, 250, 1000, 1000}) : choices.pick({100, 250, 250, 1000, 1000, 5000});
  const CampusFile file = random_site(plan, round_ms * millisecond, choices);
  World world(choices.bits(), build_campus(file), choices.one_in(5) ? 3 : 1,
              choices.pick({50, 500, 3000, 30'000}));
  Random& random = world.random;
  world.verbose = verbose;
  world.max_sync_time = random.pick({1, 3, 30}) * millisecond;
  for (ReplicaNode& replica : world.replicas)
    replica.set_clock_offset(true_clock_offset + random.between(-replica_clock_error, replica_clock_error) *
                                                     random.between(0, 1));

  Site site(world, plan, file, seed);
  site.suffer();
  site.recover();
  site.ride_out_one_fault();
  return site.close_down();
}

}  // namespace grove::sim
