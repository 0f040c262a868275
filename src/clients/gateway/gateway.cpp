#include "clients/gateway/gateway.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <list>

#include "clients/gateway/campus_watcher.h"
#include "clients/gateway/lease_witness.h"
#include "clients/gateway/leases/arrears.h"
#include "clients/gateway/leases/recent_refusals.h"
#include "clients/gateway/leases/steward.h"
#include "clients/gateway/metrics.h"
#include "clients/gateway/modbus/modbus_input.h"
#include "clients/gateway/payloads/aliases.h"
#include "clients/gateway/segment_links.h"
#include "clients/gateway/spool/service_mark.h"
#include "clients/gateway/spool/spool_folder.h"
#include "io/net/line_printer.h"
#include "io/process/error_log.h"

namespace grove::gateway {
namespace {

constexpr Micros tick = 100 * millisecond;
constexpr Micros summary_period = 60 * second;
constexpr Micros link_retry_pause = 2 * second;
constexpr Micros withdrawal_patience = 2 * second;
constexpr Micros takeover_patience = 5 * second;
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
  // A take() that waits would keep its input from ending.
  ~Gateway() { intake_.stop_taking(); }

  void run();

 private:
  using Order = Steward::Order;

  // A version of the campus, and the names by which inputs find its sensors.
  struct Edition {
    std::shared_ptr<const Campus> campus;
    std::shared_ptr<const SensorTable> table;
  };

  Edition edition() const;
  Intake::Callbacks intake_callbacks();
  void adopt(const std::shared_ptr<const Campus>& campus);
  std::vector<SensorId> ids_in_use();
  void follow_edit(const std::shared_ptr<const Campus>& campus);
  void renew_links();
  bool are_brokers_connected() const {
    return !brokers_.empty() && std::ranges::all_of(brokers_, &MqttInput::connected);
  }
  void follow_ownership();
  void call_witness();
  void start_inputs();
  void stop_inputs();
  void stop_taking();
  bool is_dismissed() const { return is_regular_file(deployment_.dismissal_mark(settings_.spool_folder)); }
  void ask_for_handover();
  void hand_over();
  bool finish_takeover();
  void withdraw_requests();
  void run_until(Micros deadline, const std::function<bool(Admission&)>& is_done);
  std::string metrics();
  void log_summary();
  void report_troubles();

  const GatewaySettings& settings_;
  const Deployment deployment_;
  EventLoop loop_;
  Steward steward_;
  mutable std::mutex edition_mutex_;
  Edition edition_;
  Aliases aliases_;
  VerdictOutbox outbox_;
  LinePrinter printer_{STDOUT_FILENO, log_unprinted_verdicts};
  SpoolFolder folder_;
  ServiceMark service_{settings_.spool_folder};
  Intake intake_;
  CampusWatcher watcher_;
  SegmentLinks links_;
  std::optional<LeaseWitness> witness_;
  std::string link_problem_;
  // It has stood in line for another gateway's sensors, or may have in its last run, and has not served
  // since.
  bool is_successor_ = false;
  VerdictCounts summarized_;
  RecentRefusals refusals_;
  Timer link_retry_{loop_, [this] { renew_links(); }};
  Timer tick_{loop_, [this] { follow_ownership(); }};
  Timer summary_{loop_, [this] { log_summary(); }};
  Timer trouble_tick_{loop_, [this] { report_troubles(); }};

  const InputContext context_;
  // These run for one term of the ownership. The mutex is for the thread that reads their metrics.
  std::mutex inputs_mutex_;
  std::list<MqttInput> brokers_;
  std::optional<ModbusInput> modbus_;
  std::optional<BacnetInput> bacnet_;
  std::optional<HttpInput> http_;
};

StoredCampus stored_campus(const GatewaySettings& settings) {
  return {settings.spool_folder, settings.choice.segments};
}

Campus checked_campus(const Deployment& deployment, const GatewaySettings& settings) {
  const StoredCampus stored = stored_campus(settings);
  Campus campus = stored.newest(deployment);
  settings.choice.check(campus);
  // Only the whole campus can tell a misspelt sensor from another site's.
  if (!settings.aliases_file.empty()) read_aliases(settings.aliases_file, campus);
  return stored.knows_spool() ? stored.cut(campus) : std::move(campus);
}

Aliases aliases_for(const Campus& campus, const GatewaySettings& settings) {
  return settings.aliases_file.empty() ? Aliases{} : read_aliases(settings.aliases_file, campus);
}

IntakeSettings intake_settings(const GatewaySettings& settings) {
  IntakeSettings intake = settings.intake;
  for (const MqttSettings& broker : settings.brokers) intake.sessions.push_back(session_name(broker.broker));
  return intake;
}

void rethrow_unless_stopped(const std::exception_ptr& input_error) try {
  std::rethrow_exception(input_error);
} catch (const NotServing& reason) {
  spdlog::info("an input's last readings were not acknowledged: {}", reason.what());
}

SegmentIds leased_segments(const Admission& admission) {
  SegmentIds ids;
  for (const auto& [segment, lease] : admission.spool.leases()) ids.insert(segment);
  return ids;
}

bool stands_in_line(const Admission& admission) {
  return std::ranges::any_of(admission.ownership.titles(), [](const auto& each) {
    return each.second.answer == Ownership::Answer::rival || each.second.has_bequest;
  });
}

Gateway::Gateway(const GatewaySettings& settings)
    : settings_(settings),
      deployment_(settings.deployment),
      edition_{std::make_shared<const Campus>(checked_campus(deployment_, settings))},
      aliases_(aliases_for(*edition_.campus, settings)),
      folder_(settings.spool_folder, settings.spool_was_moved, [this] { return edition().campus; }),
      intake_(intake_settings(settings), folder_, edition_.campus, intake_callbacks()),
      watcher_(
          deployment_, stored_campus(settings), *edition_.campus, [this] { return ids_in_use(); },
          [this](const std::shared_ptr<const Campus>& campus) {
            loop_.post([this, campus] { follow_edit(campus); });
          }),
      links_(loop_, deployment_, intake_, [this] { watcher_.request(); }),
      context_{[this] { return edition().table; }, intake_,
               [this](const std::exception_ptr& error) {
                 loop_.post([error] { rethrow_unless_stopped(error); });
               }} {
  for (const int signal : {SIGINT, SIGTERM}) {
    loop_.on_signal(signal, [this] {
      steward_.stop();
      stop_taking();
    });
  }
  loop_.on_signal(SIGHUP, [this] { renew_links(); });
  loop_.on_signal(SIGUSR1, [this] { ask_for_handover(); });
  adopt(edition().campus);
  intake_.with_admission([&](Admission& admission) {
    admission.ownership.doubt(EventLoop::now(), service_.absence());
    is_successor_ = !admission.ownership.holds_any() &&
                    std::ranges::any_of(admission.spool.leases(),
                                        [](const auto& each) { return !each.second.terms().leaving; });
  });
  // A campus that it has fetched may have a segment whose key comes only with the next bundle.
  edition().campus->version > deployment_.campus().version ? renew_links() : links_.follow_admission();
  // A standby should hear of a bad setting now, and not when it takes over.
  start_inputs();
  stop_inputs();
  is_dismissed() ? ask_for_handover() : follow_ownership();
  summary_.set(EventLoop::now() + summary_period);
  report_troubles();
}

Gateway::Edition Gateway::edition() const {
  const std::scoped_lock lock(edition_mutex_);
  return edition_;
}

Intake::Callbacks Gateway::intake_callbacks() {
  const bool publishes = !settings_.brokers.empty() && !settings_.brokers.front().verdict_topic.empty();
  return {
      [this, publishes](std::string_view lines) {
        printer_.print(lines);
        if (publishes) outbox_.put(lines);
      },
      [this](std::vector<SegmentId> segments) {
        loop_.post([this, segments = std::move(segments)] {
          links_.wake(segments);
          // A grant is stored at once, and the inputs need not wait for the tick.
          if (steward_.phase() < Phase::serving && !segments.empty()) tick_.set(EventLoop::now());
        });
      },
      [this](const std::exception_ptr& error) { loop_.post([error] { std::rethrow_exception(error); }); }};
}

void Gateway::adopt(const std::shared_ptr<const Campus>& campus) {
  const std::vector<SensorId> sensors = settings_.choice.in(*campus);
  Edition next{campus, std::make_shared<const SensorTable>(*campus, sensors, aliases_, settings_.mappings)};
  intake_.with_admission([&](Admission& admission) {
    admission.serve(campus, sensors, Intake::now());
    const std::scoped_lock lock(edition_mutex_);
    std::swap(edition_, next);
    intake_.request_write();
  });
  if (modbus_) modbus_->follow(*campus, sensors);
  if (bacnet_) bacnet_->follow(*campus, sensors);
}

std::vector<SensorId> Gateway::ids_in_use() {
  return intake_.with_admission([&](const Admission& admission) {
    std::vector<SensorId> ids = settings_.choice.in(admission.campus());
    for (const auto& [segment, lease] : admission.spool.leases())
      std::ranges::copy(lease.terms().sensors, std::back_inserter(ids));
    return ids;
  });
}

void Gateway::follow_edit(const std::shared_ptr<const Campus>& campus) {
  if (steward_.order() == Order::stop) return;
  spdlog::info("the campus is now at version {}", campus->version);
  try {
    aliases_ = aliases_for(*campus, settings_);
  } catch (const UserError& error) {
    spdlog::warn("the aliases stay as they were: {}", error.what());
  }
  adopt(campus);
  renew_links();
}

void Gateway::renew_links() try { links_.follow_admission(); } catch (const UserError& error) {
  if (std::exchange(link_problem_, error.what()) != error.what())
    spdlog::error("a segment has no link until this is mended: {}", error.what());
  link_retry_.set(EventLoop::now() + link_retry_pause);
}

void Gateway::follow_ownership() {
  tick_.set(EventLoop::now() + tick);
  printer_.catch_up();
  catch_up_log();
  const Steward::Brokers brokers{.one_is_away = brokers_.size() < settings_.brokers.size() ||
                                                !std::ranges::all_of(brokers_, &MqttInput::is_caught_up),
                                 .all_are_left = std::ranges::all_of(brokers_, &MqttInput::has_left)};
  const Phase before = steward_.phase();
  const Steward::Steps steps = intake_.with_admission([&](Admission& admission) {
    is_successor_ |= stands_in_line(admission);
    return steward_.review(admission, brokers, Intake::now());
  });
  is_successor_ &= steward_.phase() < Phase::serving;
  if (steward_.phase() != before) spdlog::info("{}", describe(steward_.phase()));
  if (steps.mark_service) service_.renew();
  if (steps.erase_service_mark) service_.erase();

  if (steps.wake_uplinks) links_.wake_all();
  if (steps.renew_links) renew_links();
  if (steps.dismiss_witness) witness_.reset();
  if (steps.call_witness) call_witness();
  if (steps.stop_inputs) stop_inputs();
  if (steps.leave_brokers) std::ranges::for_each(brokers_, &MqttInput::leave);
  if (steps.hand_over) hand_over();
  if (steps.start_inputs) start_inputs();
}

void Gateway::call_witness() {
  const std::uint64_t doubts =
      intake_.with_admission([](const Admission& admission) { return admission.ownership.doubts(); });
  const auto segments = [this] { return intake_.with_admission(leased_segments); };
  witness_.emplace(deployment_, segments, [this, doubts](const LeaseWitness::Answer& answer) {
    intake_.with_admission([&](Admission& admission) {
      if (admission.ownership.doubts() != doubts ||
          !std::ranges::includes(answer.segments, leased_segments(admission)))
        return;
      admission.sealer.note_witness_time(answer.unix_time, Intake::now());
      if (admission.hear_witness(answer.leases, Intake::now()))
        spdlog::warn(
            "the collector no longer has this gateway's leases, or not all, so their readings get no "
            "success");
    });
  });
}

void Gateway::start_inputs() {
  const std::scoped_lock lock(inputs_mutex_);
  std::vector<sparkplug::Peers> peers = sparkplug::Peers::among(settings_.brokers.size());
  for (std::size_t index = 0; index < peers.size(); ++index) {
    MqttSettings broker = settings_.brokers[index];
    broker.peers = std::move(peers[index]);
    brokers_.emplace_back(std::move(broker), context_, outbox_);
  }
  const std::shared_ptr<const Campus> campus = edition().campus;
  if (settings_.polls_modbus) modbus_.emplace(context_).follow(*campus, settings_.choice.in(*campus));
  if (settings_.bacnet)
    bacnet_.emplace(*settings_.bacnet, context_).follow(*campus, settings_.choice.in(*campus));
}

void Gateway::stop_inputs() {
  const std::scoped_lock lock(inputs_mutex_);
  brokers_.clear();
  modbus_.reset();
  bacnet_.reset();
}

void Gateway::stop_taking() {
  MqttInput::stop_all(brokers_);
  intake_.stop_taking();
  http_.reset();
  stop_inputs();
}

void Gateway::ask_for_handover() {
  if (is_dismissed()) links_.note_dismissal();
  steward_.ask_for_handover();
  follow_ownership();
  if (steward_.order() == Order::hand_over_when_in_reach) {
    spdlog::warn(
        "the handover begins once every segment is in reach, since a successor could serve only some. "
        "Another SIGUSR1 begins it now");
  }
}

void Gateway::hand_over() {
  stop_taking();
  intake_.with_admission([](Admission& admission) { admission.hand_over(Intake::now()); });
  tick_.set(EventLoop::now());
}

// Its predecessor may have just left, trusting it with the open rounds and the held values. To withdraw now
// would end those, so it asks once more, and takes what is free. False if it must stay in line for its next
// run, since a handover is or may be under way.
bool Gateway::finish_takeover() {
  const Micros asked_at = EventLoop::now();
  intake_.with_admission([&](Admission& admission) {
    if (!admission.ownership.holds_any()) admission.ownership.doubt(asked_at);
  });
  follow_ownership();
  run_until(asked_at + takeover_patience, [&](Admission& admission) {
    const Ownership& ownership = admission.ownership;
    const auto is_rivals = [](const auto& each) { return each.second.answer == Ownership::Answer::rival; };
    return ownership.phase() >= Phase::serving ||
           (ownership.may_withdraw(asked_at) && std::ranges::any_of(ownership.titles(), is_rivals));
  });
  return intake_.with_admission([&](Admission& admission) {
    // One install may restart it and end its predecessor, whose goodbye would race with the withdrawal.
    const bool is_named =
        !deployment_.is_lab() && std::ranges::any_of(admission.spool.leases(), [&](const auto& each) {
          return names_gateway_for(admission.campus(), each.second.terms().sensors);
        });
    return admission.ownership.phase() >= Phase::serving ||
           (!is_named && admission.ownership.may_withdraw(asked_at));
  });
}

// A lease that is granted after the gateway has gone would hold up every round, with nothing to deliver.
void Gateway::withdraw_requests() {
  const std::vector<SegmentId> requested = intake_.with_admission(std::mem_fn(&Admission::withdraw_requests));
  links_.wake(requested);
  run_until(EventLoop::now() + withdrawal_patience, [&](Admission& admission) {
    return std::ranges::none_of(requested,
                                [&](SegmentId segment) { return admission.spool.find(segment) != nullptr; });
  });
}

void Gateway::run_until(Micros deadline, const std::function<bool(Admission&)>& is_done) {
  while (EventLoop::now() < deadline && !intake_.with_admission(is_done)) loop_.run_once(deadline);
}

void Gateway::run() {
  // Senders are better kept waiting than turned away, for the moment that a restart takes to confirm.
  run_until(EventLoop::now() + Ownership::asking_time + tick, [&](Admission& admission) {
    return steward_.order() != Order::run || admission.ownership.phase() != Phase::confirming;
  });
  if (settings_.http && steward_.order() == Order::run) {
    http_.emplace(*settings_.http, context_, [this] { return metrics(); });
    spdlog::info("listening on {}", http_->url());
  }
  while (steward_.order() < Order::hand_over) loop_.run_once(never);
  run_until(never, [&](Admission& admission) {
    return steward_.order() == Order::stop || admission.has_left_all(Intake::now());
  });
  // Its first answer may have come since the last tick.
  is_successor_ |= steward_.phase() < Phase::serving && intake_.with_admission(stands_in_line);
  if (steward_.order() != Order::stop || !is_successor_ || finish_takeover()) {
    withdraw_requests();
  } else {
    spdlog::warn(
        "this standby stays in line, so a handover now or within 10 minutes makes rounds wait for it");
  }
  intake_.flush();
  log_summary();
}

std::string Gateway::metrics() {
  const std::scoped_lock lock(inputs_mutex_);
  InputHealth inputs{.broker_connected = are_brokers_connected(), .unpublished_verdicts = outbox_.dropped()};
  for (const MqttInput& broker : brokers_) inputs.redelivered += broker.redelivered();
  if (modbus_) inputs.dead_modbus_devices = modbus_->dead_devices();
  if (bacnet_) inputs.dead_bacnet_devices = bacnet_->dead_devices();
  const std::string name = fmt::format("{}", fmt::join(settings_.choice.segments, ","));
  return intake_.with_admission(
      [&](const Admission& admission) { return format_metrics(name, admission, inputs, Intake::now()); });
}

void Gateway::report_troubles() {
  std::vector<Trouble> troubles = intake_.with_admission([&](Admission& admission) {
    std::vector<Trouble> found = refusals_.troubles(admission.report, EventLoop::now());
    if (std::optional<Trouble> arrears = arrears_of(admission.spool, admission.sealer.present(Intake::now())))
      found.push_back(std::move(*arrears));
    if (std::optional<Trouble> doubt = arrears_of(admission.sealer.doubt(Intake::now())))
      found.push_back(std::move(*doubt));
    const auto is_full = [&](const auto& each) { return admission.is_full(each.second); };
    if (const std::size_t full = std::ranges::count_if(admission.spool.leases(), is_full))
      found.push_back({"full_segments", full, "has a full spool, so its senders must wait"});
    return found;
  });
  for (const MqttInput& broker : brokers_) std::ranges::move(broker.troubles(), std::back_inserter(troubles));
  links_.tell_troubles(troubles);
  trouble_tick_.set(EventLoop::now() + Trouble::repeat_period);
}

void Gateway::log_summary() {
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
  Gateway(settings).run();
} catch (const MalformedInput& error) {
  throw UserError(fmt::format("the spool {} is damaged: {}", settings.spool_folder.string(), error.what()));
}

}  // namespace grove::gateway
