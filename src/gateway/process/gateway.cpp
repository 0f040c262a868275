#include "gateway/process/gateway.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <random>

#include "gateway/admission/arrears.h"
#include "gateway/admission/recent_refusals.h"
#include "gateway/admission/succession.h"
#include "gateway/host/steward.h"
#include "gateway/journal/timing.h"
#include "gateway/modbus/modbus_input.h"
#include "gateway/mqtt/side_reader.h"
#include "gateway/payloads/aliases.h"
#include "gateway/process/api_asker.h"
#include "gateway/process/campus_watcher.h"
#include "gateway/process/couriers.h"
#include "gateway/process/input_starts.h"
#include "gateway/process/journal_thread.h"
#include "gateway/process/metrics.h"
#include "gateway/process/refusal_file.h"
#include "gateway/process/segment_links.h"
#include "gateway/process/service_mark.h"
#include "gateway/process/spool_folder.h"
#include "io/deploy/files.h"
#include "io/deploy/node_address.h"
#include "io/keys/site_token.h"
#include "io/net/line_printer.h"
#include "io/process/error_log.h"
#include "io/process/upgrade.h"

namespace grove::gateway {
namespace {

bool has_key_of(const std::string& segment, const Deployment& deployment) try {
  deployment.source_network(segment);
  return true;
} catch (const UserError&) {
  return false;
}

constexpr Micros tick = 100 * millisecond;
constexpr Micros summary_period = 60 * second;
constexpr Micros link_retry_pause = 2 * second;
constexpr Micros withdrawal_patience = 2 * second;
constexpr Micros notable_clock_error = 2 * second;

std::string log_unprinted_verdicts(std::uint64_t count) {
  spdlog::warn("{} verdicts were not printed, since their reader fell behind", count);
  return {};
}

// The process: it wires the inputs, the intake and the links together, and runs the loop that drives the
// links.
class Gateway {
 public:
  explicit Gateway(const GatewaySettings& settings);
  Gateway(const Gateway&) = delete;
  ~Gateway();

  void run();

 private:
  using Order = Steward::Order;

  // A version of the campus, and the names by which inputs find its sensors.
  struct Edition {
    std::shared_ptr<const Campus> campus;
    std::shared_ptr<const SensorTable> table;
    std::uint64_t term = 0;  // Its journal's seats have given the names of departed sensors.
  };

  Edition edition() const;
  Surroundings surroundings();
  void wake_links();
  void follow_campus();
  void renew_links();
  std::pair<std::string, NetworkSettings> first_key(const Campus& campus);
  bool are_brokers_connected() const {
    return !brokers_.empty() && std::ranges::all_of(brokers_, &MqttInput::connected);
  }
  bool follow_side_readers();
  void review();
  void pass_on_refused_writes();
  void start_inputs();
  void retry_inputs();
  void check_inputs();
  void stop_inputs();
  void stop_taking();
  void rethrow_unless_stopped(const std::exception_ptr& input_error);
  bool is_dismissed() const { return is_regular_file(deployment_.dismissal_mark(settings_.spool_folder)); }
  bool has_named_successor() const;
  void order_handover(bool awaits_successor);
  void ask_for_handover();
  void hand_over();
  void run_until(Micros deadline, const std::function<bool(Host&)>& is_done);
  std::string metrics();
  void log_summary();
  void report_troubles();

  const GatewaySettings& settings_;
  const Deployment deployment_;
  EventLoop loop_;
  Steward steward_;
  bool awaits_successor_ = false;
  CampusWatcher watcher_;
  mutable std::mutex edition_mutex_;
  Edition edition_;
  Aliases aliases_;
  VerdictOutbox outbox_;
  LinePrinter printer_{STDOUT_FILENO, log_unprinted_verdicts};
  SpoolFolder folder_;
  ServiceMark service_{settings_.spool_folder};
  RefusalFile refusal_file_{settings_.spool_folder};
  LinkWakes wakes_;  // Under the intake's lock.
  Host host_;        // Only through the intake.
  Intake intake_{host_};
  const InputContext context_;
  LineWriter line_writer_{settings_.http.value_or(HttpSettings()), context_};
  std::optional<JournalThread> journal_;
  std::optional<ApiAsker> api_asker_;
  Couriers couriers_{deployment_, folder_, [this] { return edition().campus; }, surroundings()};
  SegmentLinks links_;
  std::set<SegmentId> linked_segments_;
  std::map<SegmentId, SegmentId> linked_detours_;
  std::string link_problem_;
  std::string described_;
  std::set<std::string> logged_reasons_;  // For turning senders away, since the last summary.
  VerdictCounts summarized_;
  RecentRefusals refusals_;
  Timer link_retry_{loop_, [this] { renew_links(); }};
  Timer tick_{loop_, [this] { review(); }};
  Timer summary_{loop_, [this] { log_summary(); }};
  Timer trouble_tick_{loop_, [this] { report_troubles(); }};

  // These run for one term of the ownership. The mutex is for the thread that reads their metrics.
  std::mutex inputs_mutex_;
  InputStarts starts_;
  std::string input_problem_;
  std::list<MqttInput> brokers_;
  std::optional<ModbusInput> modbus_;
  std::optional<BacnetInput> bacnet_;
  std::optional<HttpInput> http_;
  std::list<SideReader> side_readers_;  // One for each broker, in their order. They outlast the terms.
};

std::uint64_t random_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 62)(random);
}

Campus checked_campus(const CampusWatcher& watcher, const GatewaySettings& settings) {
  const Campus campus = watcher.newest();
  settings.choice.check(campus);
  // Only the whole campus can tell a misspelt sensor from another site's.
  if (!settings.aliases_file.empty()) read_aliases(settings.aliases_file, campus);
  return watcher.cut(campus);
}

Aliases aliases_for(const Campus& campus, const GatewaySettings& settings) {
  return settings.aliases_file.empty() ? Aliases{} : read_aliases(settings.aliases_file, campus);
}

IntakeSettings intake_settings(const GatewaySettings& settings) {
  IntakeSettings intake = settings.intake;
  for (const MqttSettings& broker : settings.brokers) intake.sessions.push_back(session_name(broker.broker));
  return intake;
}

std::string machine_of(const Deployment& deployment) {
  const std::filesystem::path token = deployment.dir() / site_token_path;
  return exists(token) ? scope_of_site_token(read_first_line(token)).value_or(SiteScope()).host : "";
}

void Gateway::rethrow_unless_stopped(const std::exception_ptr& input_error) try {
  std::rethrow_exception(input_error);
} catch (const NotServing& reason) {
  if (logged_reasons_.insert(reason.what()).second)
    spdlog::info("an input's last readings were not acknowledged: {}", reason.what());
}

Gateway::Gateway(const GatewaySettings& settings)
    : settings_(settings),
      deployment_(settings.deployment),
      watcher_(deployment_, settings.spool_folder, settings.choice.segments),
      edition_{std::make_shared<const Campus>(checked_campus(watcher_, settings))},
      aliases_(aliases_for(*edition_.campus, settings)),
      folder_(settings.spool_folder, settings.spool_was_moved, fmt::format("{:016x}", random_id())),
      host_({settings.name, settings.choice, intake_settings(settings), !settings.has_input(),
             settings.lacks_some_inputs},
            folder_.record(), edition_.campus, service_.absence(), surroundings(), Intake::now()),
      context_{[this] { return edition().table; }, intake_,
               [this](const std::exception_ptr& error) {
                 loop_.post([this, error] { rethrow_unless_stopped(error); });
               }},
      links_(loop_, deployment_, intake_, wakes_, [this] { watcher_.request_other_version(); }) {
  for (const int signal : {SIGINT, SIGTERM}) {
    loop_.on_signal(signal, [this] {
      steward_.stop();
      stop_taking();
    });
  }
  loop_.on_signal(SIGHUP, [this] { renew_links(); });
  loop_.on_signal(SIGUSR1, [this] { ask_for_handover(); });
  host_.refused_writes = refusal_file_.load(unix_now());
  const auto [segment, network] = first_key(*edition_.campus);
  journal_.emplace(intake_, folder_, line_writer_, network, settings, random_id(), JournalLimits{});
  // A campus that it has fetched may have a segment whose key comes only with the next bundle.
  if (edition_.campus->version <= deployment_.campus().version) links_.follow_host();
  follow_campus();
  check_inputs();
  journal_->start(context_.fail);
  for (const MqttSettings& broker : settings_.brokers) side_readers_.emplace_back(broker, context_);
  api_asker_.emplace(deployment_, intake_, context_.fail);
  watcher_.start({[this] { return intake_.with_host([](const Host& host) { return host.campus(); }); },
                  [this](const std::shared_ptr<const Campus>& campus) {
                    intake_.with_host([&](Host& host) { host.follow(campus, Intake::now()); });
                    loop_.post([this] { review(); });
                  },
                  [this] { intake_.with_host(std::mem_fn(&Host::miss_campus)); }});
  is_dismissed() ? ask_for_handover() : review();
  summary_.set(EventLoop::now() + summary_period);
  report_troubles();
}

Gateway::~Gateway() {
  // A take() that waits would keep its input from ending.
  intake_.stop_taking();
  journal_->forwarder().give_up_at(0);
  watcher_.stop();
}

Gateway::Edition Gateway::edition() const {
  const std::scoped_lock lock(edition_mutex_);
  return edition_;
}

Surroundings Gateway::surroundings() {
  const bool publishes = !settings_.brokers.empty() && !settings_.brokers.front().verdict_topic.empty();
  return {.random = random_id,
          .note = [](const std::string& text) { spdlog::info("{}", text); },
          .verdict_lines =
              [this, publishes](std::string_view lines) {
                printer_.print(lines);
                if (publishes) outbox_.put(lines);
              },
          .request_campus = [this] { watcher_.request(); },
          .wake_scribe = [this] { journal_->wake(); },
          .wake_uplink =
              [this](SegmentId segment) {
                if (wakes_.add(segment)) loop_.post([this] { wake_links(); });
              },
          .has_key = [this](const std::string& segment) { return has_key_of(segment, deployment_); },
          .offer_slices = std::bind_front(&CampusWatcher::offer, &watcher_)};
}

void Gateway::wake_links() {
  const bool serves = intake_.with_host([&](Host& host) {
    wakes_.take_all([&](SegmentId segment) { links_.wake(segment); });
    return host.phase(Intake::now()) == Phase::serving;
  });
  // The inputs need not wait for the tick.
  if (serves && !steward_.runs_inputs()) tick_.set(EventLoop::now());
}

// It shows the other hosts this key.
std::pair<std::string, NetworkSettings> Gateway::first_key(const Campus& campus) {
  const std::set<SegmentId> segments = SegmentIndex(campus).matching(settings_.choice.segments);
  const auto has_key = [&](SegmentId id) {
    const Segment& segment = campus.segments[id];
    return !segment.relays.empty() && exists(deployment_.settings_file({Peer::Role::source, segment.name}));
  };
  const auto found = std::ranges::find_if(segments, has_key);
  const SegmentId id = found != segments.end() ? *found : *segments.begin();
  return {campus.segments[id].name, source_network_in(campus, id, deployment_)};
}

void Gateway::follow_campus() {
  std::shared_ptr<const Campus> campus;
  std::vector<SensorId> departed;
  bool needs_table = false;
  bool needs_links = false;
  const Edition last = edition();
  const std::uint64_t term = intake_.with_host([&](const Host& host) {
    campus = host.campus();
    needs_table = campus != last.campus || !last.table || host.admission().term != last.term;
    if (needs_table) departed = host.departed_sensors();
    needs_links = linked_segments_ != host.segments() || linked_detours_ != host.detours();
    if (needs_links) std::tie(linked_segments_, linked_detours_) = std::tie(host.segments(), host.detours());
    return host.admission().term;
  });
  if (needs_table) {
    try {
      if (last.table) aliases_ = aliases_for(*campus, settings_);
    } catch (const UserError& error) {
      spdlog::warn("the aliases stay as they were: {}", error.what());
    }
    const std::vector<SensorId> sensors = settings_.choice.in(*campus);
    auto table =
        std::make_shared<const SensorTable>(*campus, sensors, aliases_, settings_.mappings, departed);
    {
      const std::scoped_lock lock(edition_mutex_);
      edition_ = {campus, std::move(table), term};
    }
    if (campus->version != last.campus->version)
      spdlog::info("the campus is now at version {}", campus->version);
    // Its bundle may have come before the edit did.
    if (awaits_successor_ && !has_named_successor()) order_handover(false);
    if (modbus_) modbus_->follow(*campus, sensors);
    if (bacnet_) bacnet_->follow(*campus, sensors);
    needs_links = true;
  }
  intake_.open(term);
  intake_.with_host([&](Host& host) { host.note_inputs_version(campus->version, EventLoop::now()); });
  if (needs_links) renew_links();
}

void Gateway::renew_links() try {
  const std::shared_ptr<const Campus> campus = edition().campus;
  auto [segment, network] = first_key(*campus);
  journal_->reconfigure(std::move(network), campus);
  const std::string machine = machine_of(deployment_);
  intake_.with_host(
      [&, &segment = segment](Host& host) { host.set_address(segment, journal_->address(), machine); });
  links_.follow_host();
} catch (const UserError& error) {
  if (std::exchange(link_problem_, error.what()) != error.what())
    spdlog::error("a segment has no link until this is mended: {}", error.what());
  link_retry_.set(EventLoop::now() + link_retry_pause);
}

// True while one of them may yet bring readings.
bool Gateway::follow_side_readers() {
  if (side_readers_.empty()) return false;
  const bool all_run = brokers_.size() == side_readers_.size();
  return intake_.with_host([&](Host& host) {
    // A session that is yet to start may take one on as its own.
    if (all_run && host.leads()) pass_on_left_queues(host.admission());
    bool is_busy = false;
    auto own = brokers_.begin();
    for (SideReader& reader : side_readers_)
      is_busy |= reader.follow(host, all_run && (own++)->has_read_queue(), Intake::now());
    return is_busy;
  });
}

void Gateway::review() {
  tick_.set(EventLoop::now() + tick);
  links_.review_pace(EventLoop::now());
  printer_.catch_up();
  catch_up_log();
  const Steward::Brokers brokers{.one_is_away = follow_side_readers() ||
                                                brokers_.size() < settings_.brokers.size() ||
                                                !std::ranges::all_of(brokers_, &MqttInput::is_caught_up),
                                 .all_are_left = std::ranges::all_of(brokers_, &MqttInput::has_left)};
  follow_campus();
  std::string description;
  Phase phase{};
  const Steward::Steps steps = intake_.with_host([&](Host& host) {
    const Instant now = Intake::now();
    const Steward::Steps found = steward_.review(host, brokers, now);
    host.refuse_clashing_sensors();
    description = host.describe(now);
    phase = host.phase(now);
    return found;
  });
  if (!description.empty() && std::exchange(described_, description) != description)
    spdlog::info("{}", description);
  couriers_.follow(intake_.with_host([](const Host& host) { return host.membership.history(); }));
  pass_on_refused_writes();
  if (phase == Phase::serving) service_.renew();
  if (phase == Phase::retired) service_.erase();
  if (steps.stop_inputs) stop_inputs();
  if (steps.leave_brokers) std::ranges::for_each(brokers_, &MqttInput::leave);
  if (steps.hand_over) hand_over();
  if (steps.start_inputs) start_inputs();
  if (steward_.order() < Order::leave_brokers) retry_inputs();
  if (std::exchange(input_problem_, starts_.failure()) != starts_.failure() && !input_problem_.empty())
    spdlog::error("{}. Still trying", input_problem_);
}

// A host that serves has just put them into its journal.
void Gateway::pass_on_refused_writes() {
  refusal_file_.save(intake_.with_host([&](Host& host) {
    Bytes saved = host.refused_writes.save();
    if (saved.empty() || host.leads() || !journal_->forwarder().tell_refused_writes(saved)) return saved;
    host.refused_writes = {};
    return Bytes();
  }));
}

void Gateway::start_inputs() {
  std::vector<sparkplug::Peers> peers = sparkplug::Peers::among(settings_.brokers.size());
  for (std::size_t index = 0; index < peers.size(); ++index) {
    MqttSettings broker = settings_.brokers[index];
    broker.peers = std::move(peers[index]);
    starts_.add([this, broker] { brokers_.emplace_back(broker, context_, outbox_); });
  }
  const auto follow = [this](auto& poller) {
    const std::shared_ptr<const Campus> campus = edition().campus;
    poller.follow(*campus, settings_.choice.in(*campus));
  };
  if (settings_.polls_modbus) starts_.add([=, this] { follow(modbus_.emplace(context_)); });
  if (settings_.bacnet) starts_.add([=, this] { follow(bacnet_.emplace(*settings_.bacnet, context_)); });
  retry_inputs();
}

void Gateway::retry_inputs() {
  const std::scoped_lock lock(inputs_mutex_);
  starts_.try_all(EventLoop::now());
}

// A standby should hear of a bad setting now, and not when it takes over. But a host that has a copy must
// start though a link is down, and its BACnet address gone with that.
void Gateway::check_inputs() {
  start_inputs();
  const bool may_go_on = brokers_.size() == settings_.brokers.size() && folder_.record().journal != 0;
  if (!starts_.failure().empty() && !may_go_on) throw UserError(starts_.failure());
  stop_inputs();
}

void Gateway::stop_inputs() {
  const std::scoped_lock lock(inputs_mutex_);
  starts_ = {};
  brokers_.clear();
  modbus_.reset();
  bacnet_.reset();
}

void Gateway::stop_taking() {
  MqttInput::stop_all(brokers_);
  intake_.stop_taking();
  journal_->forwarder().give_up_at(EventLoop::now() + Forwarder::time_to_take_over);
  http_.reset();
  side_readers_.clear();
  stop_inputs();
}

// A lab runs none of the campus's gateways.
bool Gateway::has_named_successor() const {
  const std::shared_ptr<const Campus> campus = edition().campus;
  const auto is_named = [&](SensorId sensor) { return names_gateway_for(*campus, sensor); };
  return !deployment_.is_lab() && std::ranges::any_of(settings_.choice.in(*campus), is_named);
}

void Gateway::order_handover(bool awaits_successor) {
  awaits_successor_ = awaits_successor;
  intake_.with_host([&](Host& host) { host.awaits_successor = awaits_successor; });
  steward_.ask_for_handover(awaits_successor);
}

void Gateway::ask_for_handover() {
  order_handover(steward_.order() == Order::run && is_dismissed() && has_named_successor());
  review();
  if (awaits_successor_)
    spdlog::warn("waiting for the gateway that the campus names. Another SIGUSR1 ends that");
}

void Gateway::hand_over() {
  stop_taking();
  intake_.with_host(std::mem_fn(&Host::hand_over));
  tick_.set(EventLoop::now());
}

void Gateway::run_until(Micros deadline, const std::function<bool(Host&)>& is_done) {
  while (EventLoop::now() < deadline && !intake_.with_host(is_done)) loop_.run_once(deadline);
}

void Gateway::run() {
  // Senders are better kept waiting than turned away, for the moment that a restart takes to confirm.
  run_until(EventLoop::now() + Membership::asking_time + tick, [&](const Host&) {
    return steward_.order() != Order::run || steward_.runs_inputs() || described_.starts_with("standing by");
  });
  if (settings_.http && steward_.order() == Order::run) {
    http_.emplace(*settings_.http, line_writer_, journal_->forwarder(), [this] { return metrics(); });
    spdlog::info("listening on {}", http_->url());
  }
  while (steward_.order() < Order::hand_over) loop_.run_once(never);
  const auto has_left = [](const Host& host) { return host.has_left(Intake::now()); };
  run_until(never, [&](const Host& host) {
    return steward_.order() == Order::stop || (has_left(host) && !couriers_.are_busy());
  });
  if (intake_.with_host([](Host& host) { return host.withdraw(Intake::now()); }))
    run_until(EventLoop::now() + withdrawal_patience, has_left);
  intake_.flush();
  pass_on_refused_writes();
  intake_.with_host([](Host& host) { host.sign_off(EventLoop::now()); });
  run_until(EventLoop::now() + journal::max_time_to_sign_over, &Host::has_signed_off);
  log_summary();
}

std::string Gateway::metrics() {
  const std::scoped_lock lock(inputs_mutex_);
  InputHealth inputs{.broker_connected = are_brokers_connected(), .unpublished_verdicts = outbox_.dropped()};
  for (const MqttInput& broker : brokers_) inputs.redelivered += broker.redelivered();
  if (modbus_) inputs.dead_modbus_devices = modbus_->dead_devices();
  if (bacnet_) inputs.dead_bacnet_devices = bacnet_->dead_devices();
  const std::string name = fmt::format("{}", fmt::join(settings_.choice.segments, ","));
  const TimeSpent syncs = journal_ ? journal_->syncs() : TimeSpent();
  return intake_.with_host(
      [&](Host& host) { return format_metrics(name, host, inputs, syncs, Intake::now()); });
}

void Gateway::report_troubles() {
  std::vector<Trouble> troubles = intake_.with_admission([&](Admission& admission) {
    std::vector<Trouble> found = refusals_.troubles(admission.report, EventLoop::now());
    if (std::optional<Trouble> arrears = arrears_of(admission.spool, admission.sealer.present(Intake::now())))
      found.push_back(std::move(*arrears));
    if (std::optional<Trouble> doubt = arrears_of(admission.sealer.doubt(Intake::now())))
      found.push_back(std::move(*doubt));
    const auto is_full = [&](const auto& each) { return admission.is_full(each.first); };
    if (const std::size_t full = std::ranges::count_if(admission.spool.accounts(), is_full))
      found.push_back({"full_segments", full, "has a full spool, so its senders must wait"});
    if (admission.sealer.kept_open_from() < admission.sealer.overdue_before(Intake::now()))
      found.push_back(
          {"awaited_writes", admission.writers.write_count(),
           "keeps rounds open for writers that it has answered with 503, until they retry or it has "
           "taken writes for 3 minutes",
           false});
    return found;
  });
  for (const MqttInput& broker : brokers_) std::ranges::move(broker.troubles(), std::back_inserter(troubles));
  for (const SideReader& reader : side_readers_) {
    if (std::optional<Trouble> trouble = reader.trouble()) troubles.push_back(std::move(*trouble));
  }
  std::ranges::move(journal_->troubles(), std::back_inserter(troubles));
  if (!starts_.failure().empty())
    troubles.push_back({"failed_input", 1, "has an input that does not start: " + starts_.failure()});
  if (!settings_.has_input())
    troubles.push_back({"no_inputs", 1,
                        "runs on a reserve that has no inputs, so it takes no readings until its own machine "
                        "is back or replaced"});
  if (settings_.has_input() && settings_.lacks_some_inputs)
    troubles.push_back({"some_inputs", 1,
                        "runs on a reserve that lacks some inputs, so rounds wait for those until its own "
                        "machine is back or replaced"});
  if (intake_.with_host([](const Host& host) { return host.role().one_was_overruled; }))
    troubles.push_back(
        {"overruled_copy", 1,
         "went on from an old or damaged disk, so results may lack the readings in undelivered.csv "
         "on one of its hosts, and any in damaged bytes"});
  if (intake_.with_host([](const Host& host) { return host.role().one_has_unserved_sensors; }))
    troubles.push_back({"unequal_hosts", 1,
                        "does not serve all the sensors that its standby was given. Give its hosts the same "
                        "segments and --sensors"});
  if (const std::uint32_t version = intake_.with_host(std::mem_fn(&Host::missed_campus)); version != 0)
    troubles.push_back({"missed_edit", version,
                        fmt::format("cannot get version {} of the campus, so it does not follow that edit. "
                                    "Its log has the cause",
                                    version)});
  links_.tell_troubles(troubles);
  trouble_tick_.set(EventLoop::now() + Trouble::repeat_period);
}

void Gateway::log_summary() {
  logged_reasons_.clear();
  intake_.with_admission([&](const Admission& admission) {
    const std::string summary = format_summary(admission, summarized_);
    summarized_ = admission.report.counts();
    if (!summary.empty()) spdlog::info("since the last summary: {}", summary);
    const Instant now = Intake::now();
    if (const Micros error = now.unix_time - admission.sealer.present(now);
        std::abs(error) > notable_clock_error) {
      spdlog::warn("this machine's clock is {} s {} the collector's", std::abs(error) / second,
                   error > 0 ? "ahead of" : "behind");
    }
  });
  summary_.set(EventLoop::now() + summary_period);
}

}  // namespace

void run_gateway(const GatewaySettings& settings) try {
  raise_descriptor_limit();
  upgrade_spool(settings.spool_folder, settings.deployment);
  Gateway(settings).run();
} catch (const MalformedInput& error) {
  throw UserError(fmt::format("the spool {} is damaged: {}", settings.spool_folder.string(), error.what()));
}

}  // namespace grove::gateway
