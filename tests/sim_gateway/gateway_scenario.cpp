#include "sim_gateway/gateway_scenario.h"

#include <fmt/core.h>

#include "model/campus/lookup.h"
#include "sim/scenario.h"
#include "sim_gateway/cell_rules.h"
#include "sim_gateway/devices.h"
#include "sim_gateway/result_check.h"
#include "sim_gateway/site_faults.h"
#include "sim_gateway/site_plan.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

constexpr Micros operator_delay = 5 * second;
constexpr Micros recovery_time = 120 * second;
// With a longer lateness, only a goodbye makes the last rounds final.
constexpr Micros longest_awaited_lateness = 10 * second;

// What a seed draws before its world exists.
struct Setting {
  Micros fault_time = 0;
  bool has_broker = false;
  bool has_restore = false;
  CampusFile file;
};

Setting random_setting(Random& random) {
  Setting setting{
      .has_broker = !random.one_in(4), .has_restore = random.one_in(5), .file = random_campus(random)};
  const bool is_long = random.one_in(40);
  setting.fault_time = (is_long ? 150 : random.pick({10, 10, 10, 25})) * second;
  CampusFile& file = setting.file;
  file.outage = file.grace;
  file.round_period =
      (is_long ? random.pick({250, 1000}) : random.pick({50, 100, 250, 1000, 2000})) * millisecond;
  for (CampusFile::LinkEntry& link : file.links) link.mbps = std::max(link.mbps, 0.1);
  add_gateway_segments(file, setting.has_broker, random);
  return setting;
}

// Devices, the gateways that they send to, and a campus around them.
class Site {
 public:
  Site(World& world, const Setting& setting);

  void suffer();
  void recover();
  void close_down();
  std::uint64_t check();

 private:
  Micros unix_now() const { return true_clock_offset + world_.network.now(); }
  void await(std::string_view what, const std::function<bool()>& has_happened);
  void log_leases();
  GatewaySetup random_setup();
  void upgrade(GatewayNode& gateway);

  World& world_;
  Random& random_;
  const Setting& setting_;
  std::uint64_t end_tick_;
  Diary diary_;
  std::unique_ptr<BrokerNode> broker_;
  std::deque<GatewayNode> gateways_;
  Devices devices_;
  UpsetWatch watch_{world_, diary_};
  Faults faults_{world_, setting_.file, end_tick_};
  SiteFaults site_faults_{world_, faults_, diary_, watch_, gateways_, broker_.get()};
};

std::unique_ptr<BrokerNode> random_broker(Stage& stage) {
  // Enough to gain on a backlog over the slowest connection.
  const std::size_t least_window = 8 * second / stage.campus->round_period;
  return std::make_unique<BrokerNode>(
      stage, mqtt::ModelBroker::Habits{stage.random.one_in(5) ? mqtt::ModelBroker::Ids::lowest_free
                                                              : mqtt::ModelBroker::Ids::count_up,
                                       least_window + stage.random.pick({0, 20, 200})});
}

Site::Site(World& world, const Setting& setting)
    : world_(world),
      random_(world.random),
      setting_(setting),
      end_tick_(world.workload.tick_at(setting.fault_time + second)),
      broker_(setting.has_broker ? random_broker(world) : nullptr),
      devices_(world, diary_, gateways_, broker_.get(), setting.fault_time * 4 / 5) {
  diary_.lateness = random_.pick({0, 1, 3, 3, 10, 10, 300, 86'400}) * second;
  diary_.spools_fill_up = random_.one_in(5);
  faults_.editor = edit_site;
  // Plain sources keep the rounds moving, so that a gateway's absence runs past the grace.
  faults_.has_plain_sources = [&setting](const Segment& segment) {
    return !setting.has_restore && !is_for_gateways(segment.name);
  };
  for (const Segment& segment : world.campus->segments) {
    if (!segment.sensors.empty() && faults_.has_plain_sources(segment) &&
        (world.clients.empty() || random_.one_in(3)))
      world.clients.emplace_back(world, world.workload, segment.sensors, 0, end_tick_, 0);
  }
  await("the rounds have a clock",
        [&] { return world.leader() != nullptr && world.leader()->collector().ledger().campus(); });
  diary_.clock = world.leader()->collector().ledger().clock();
  world.log("scenario", fmt::format("rounds of {} ms from {} ms on, a lateness of {} s, {} spools",
                                    diary_.clock.period / millisecond,
                                    (diary_.clock.origin_unix - true_clock_offset) / millisecond,
                                    diary_.lateness / second, diary_.spools_fill_up ? "small" : "large"));

  for (int left = random_.pick({1, 2, 2, 2, 3}); left > 0; --left) {
    GatewayNode& gateway = gateways_.emplace_back(world, fmt::format("gateway {}", gateways_.size()),
                                                  random_setup(), broker_.get(), diary_);
    gateways_.size() == 1 && random_.one_in(8) ? upgrade(gateway) : gateway.start();
  }
  devices_.start();
}

GatewaySetup Site::random_setup() {
  GatewaySetup setup{.choice = {{fmt::format("{}*", gateway_prefix)}},
                     .sees_directory = random_.one_in(2),
                     .reaches_api = !random_.one_in(3)};
  // Room for a few seconds, so that it fills in an outage and not before.
  if (diary_.spools_fill_up) setup.intake.max_spooled_readings = 60 + 40 * second / diary_.clock.period;
  setup.intake.spool_slack_bytes = random_.pick<std::size_t>({300, 1'000'000});
  setup.intake.lateness = diary_.lateness;
  setup.mqtt.broker = {
      .host = "broker", .client_id = "grove", .filters = {"site/+", "site/+/availability", "spBv1.0/#"}};
  if (broker_) setup.intake.sessions = {session_name(setup.mqtt.broker)};
  setup.mappings.add(
      R"({"topics": "site/+", "wills": {"topic": "gone/+", "payload": "offline", "ends": "site/+"}})");
  return setup;
}

// The old lease could still lapse or be fenced, so faults and twins wait until it binds.
void Site::upgrade(GatewayNode& gateway) {
  const Campus& campus = *world_.campus;
  const Segment& segment = campus.segments[*find_segment(campus, fmt::format("{}0", gateway_prefix))];
  SensorDiary& sensor = diary_.sensors.at(campus.sensors[segment.sensors.front()].name);
  const Round round = diary_.clock.round_at(unix_now());
  Utterance& said = say(sensor, Utterance::Kind::value, diary_.start_of(round));
  const bool has_spool = gateway.run_former_release(segment, round, said.value - least_value);
  gateway.start();
  if (!has_spool) return;
  said.first_sent_at = unix_now();
  said.hear(true, {unix_now()});
  await("a reading of format 1 is saved", [&] { return sensor.saved_rounds.contains(round); });
}

void Site::await(std::string_view what, const std::function<bool()>& has_happened) {
  const Micros deadline = world_.network.now() + recovery_time;
  while (!has_happened()) {
    if (world_.network.now() >= deadline) {
      log_leases();
      throw Violation(fmt::format("no progress: {}", what));
    }
    world_.network.run_until(world_.network.now() + 50 * millisecond);
  }
  world_.log("scenario", what);
}

void Site::log_leases() {
  std::ranges::for_each(gateways_, &GatewayNode::log_spool);
  if (world_.leader() == nullptr) return;
  const Ledger& ledger = world_.leader()->collector().ledger();
  world_.log("the leader", fmt::format("final below {}, spoken below {}, in round {}", ledger.final_below(),
                                       ledger.spoken_below(), diary_.clock.round_at(unix_now())));
  for (const auto& [token, lease] : ledger.leases().active()) {
    const auto holder = std::ranges::find_if(
        gateways_, [own = token](const GatewayNode& node) { return node.has_made(own); });
    world_.log(world_.campus->segments[lease.segment].name,
               fmt::format("{} sensors of {} at {}, sealed below {}{}", lease.sensors.size(),
                           holder == gateways_.end() ? "a source" : holder->name(),
                           ledger.frontier(lease.first_starter), lease.seal.below,
                           lease.succession.is_bequeathed() ? ", bequeathed" : ""));
  }
}

void Site::suffer() {
  const Micros end = world_.network.now() + setting_.fault_time;
  const auto at_any_time = [&](std::function<void()> action) {
    world_.network.at(random_.between(world_.network.now(), end - 1), std::move(action));
  };
  for (std::int64_t left = random_.between(1, 24); left > 0; --left)
    at_any_time([this] { random_.one_in(3) ? faults_.strike() : site_faults_.strike(); });
  if (setting_.has_restore) at_any_time([this, end] { site_faults_.back_up_and_restore(end); });
  world_.network.run_until(end);
}

// The gateways that run go on as they are, since a restart could hide that one is stuck.
void Site::recover() {
  faults_.stop();
  world_.heal();
  devices_.calm_down();
  world_.log("scenario", "healed");
  world_.network.after(operator_delay,
                       [&] { std::ranges::for_each(world_.replicas, &ReplicaNode::override_if_empty); });
  await("the gateways are back", [&] { return site_faults_.are_over(); });
  await("plain sources have their verdicts",
        [&] { return std::ranges::all_of(world_.clients, &Client::done); });
  std::ranges::for_each(world_.clients, &Client::say_goodbye);
  await("the operator has tidied up", [&] { return site_faults_.try_to_retire_plain_sensors(); });
  await("every sensor has a lease", [&] { return watch_.are_all_bound(); });
  await("a gateway serves", [&] { return std::ranges::any_of(gateways_, &GatewayNode::serves); });
  const Micros back_at = unix_now();
  await("the backlogs are taken", [&] { return devices_.have_answers_before(back_at); });
  await("results reach the present",
        [&] { return world_.auditor.results_end() > diary_.clock.round_at(back_at + clock_margin); });
  diary_.calm_since = unix_now();
  watch_.end_all(diary_.calm_since);
  const Round calm_round = diary_.clock.round_at(diary_.calm_since + clock_margin) + 2;
  await("calm rounds follow", [&] {
    return diary_.lateness > longest_awaited_lateness ? diary_.clock.round_at(unix_now()) > calm_round
                                                      : world_.auditor.final_below() > calm_round;
  });
}

void Site::close_down() {
  devices_.stop();
  await("the devices have their answers", [&] { return devices_.have_answers_before(never); });
  await("the spools are empty", [&] { return std::ranges::all_of(gateways_, &GatewayNode::is_drained); });
  diary_.closed_at = unix_now();
  watch_.stop();
  await("the gateways have said goodbye", [&] {
    // The standbys go first, or they would take over.
    const auto is_standby = [](const GatewayNode& gateway) { return gateway.up() && !gateway.serves(); };
    const bool has_standby = std::ranges::any_of(gateways_, is_standby);
    for (GatewayNode& gateway : gateways_) {
      if (gateway.up() && !gateway.is_ordered_away() && is_standby(gateway) == has_standby)
        gateway.hand_over();
    }
    return std::ranges::none_of(gateways_, &GatewayNode::up);
  });
  await("all rounds are final", [&] { return world_.auditor.final_below() >= world_.auditor.results_end(); });
}

std::uint64_t Site::check() {
  const Campus& campus = *world_.campus;
  site_faults_.note_last_retirement();
  for (const GatewayNode& gateway : gateways_) {
    if (gateway.undelivered().empty()) continue;
    tally(Sight::return_with_readings);
    for (const gateway::Undelivered& lost : gateway.undelivered()) {
      SensorDiary& sensor = diary_.sensors.at(campus.sensors[lost.sensor].name);
      const int value = static_cast<int>(lost.steps) + least_value;
      if (site_faults_.has_retired(gateway)) sensor.undelivered.insert(value);
      const auto said = std::ranges::find(sensor.utterances, value, &Utterance::value);
      // A parked reading got no success, and is listed even if it has gone to a successor.
      if (diary_.last_retirement + diary_.last_restore == 0 && said->is_acknowledged() &&
          said->first_success.at == said->first_answered_at)
        throw Violation("an accepted reading is refused");
    }
  }
  world_.auditor.check_results(
      [&](SeriesId series) { return is_for_gateways(campus.metrics[campus.series[series].metric].name); });
  tally(Sight::wave, world_.auditor.counts().in_waves);
  tally(Sight::supplement, world_.auditor.counts().supplemented);
  tally(Sight::withdrawal, world_.auditor.counts().withdrawn);
  return check_results(world_, diary_);
}

}  // namespace

std::uint64_t run_gateway_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  const Setting setting = random_setting(choices);
  World world(choices.bits(), build_campus(setting.file), choices.one_in(3) ? 1 : 3,
              choices.pick({50, 500, 3000}));
  Random& random = world.random;
  world.verbose = verbose;
  world.max_sync_time = random.pick({1, 3, 30}) * millisecond;
  world.workload.period = world.campus->round_period;
  for (ReplicaNode& replica : world.replicas)
    replica.set_clock_offset(true_clock_offset + random.between(-second, second) * random.below(2));

  Site site(world, setting);
  site.suffer();
  site.recover();
  site.close_down();
  return site.check();
}

}  // namespace grove::sim
