#include "clients/gateway/gateway.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>
#include <list>

#include "clients/gateway/campus_watcher.h"
#include "clients/gateway/metrics.h"
#include "clients/gateway/modbus/modbus_input.h"
#include "clients/gateway/payloads/aliases.h"
#include "clients/gateway/segment_links.h"
#include "clients/gateway/spool/spool_folder.h"

namespace grove::gateway {
namespace {

constexpr Micros tick = 100 * millisecond;
constexpr Micros summary_period = 60 * second;
constexpr Micros link_retry_pause = 2 * second;
constexpr Micros withdrawal_patience = 2 * second;
constexpr Micros notable_clock_error = 2 * second;

// The process: it wires the inputs, the intake and the links together, and runs the loop that drives the
// links.
class Gateway {
 public:
  explicit Gateway(const GatewaySettings& settings);
  // A take() that waits would keep its input from ending.
  ~Gateway() { intake_.stop_taking(); }

  void run();

 private:
  enum class Phase : std::uint8_t { serving, handing_over, stopping };

  // A version of the campus, and the names by which inputs find its sensors.
  struct Edition {
    std::shared_ptr<const Campus> campus;
    std::shared_ptr<const SensorTable> table;
  };

  Edition edition() const;
  Intake::Callbacks intake_callbacks();
  void on_input_error(const std::exception_ptr& error) const;
  void adopt(const std::shared_ptr<const Campus>& campus);
  void follow_edit(const std::shared_ptr<const Campus>& campus);
  void renew_links();
  bool are_brokers_connected() const {
    return !brokers_.empty() && std::ranges::all_of(brokers_, &MqttInput::connected);
  }
  void watch_brokers();
  void stop_inputs(Phase next);
  void leave_brokers();
  void hand_over();
  void withdraw_requests();
  void run_until(Micros deadline, const std::function<bool(Admission&)>& is_done);
  std::string metrics();
  void log_summary();

  const GatewaySettings& settings_;
  const Deployment deployment_;
  EventLoop loop_;
  Phase phase_ = Phase::serving;
  mutable std::mutex edition_mutex_;
  Edition edition_;
  Aliases aliases_;
  VerdictOutbox outbox_;
  SpoolFolder folder_;
  Intake intake_;
  CampusWatcher watcher_;
  SegmentLinks links_;
  std::string link_problem_;
  VerdictCounts summarized_;
  Timer link_retry_{loop_, [this] { renew_links(); }};
  Timer broker_tick_{loop_, [this] { watch_brokers(); }};
  Timer summary_{loop_, [this] { log_summary(); }};

  const InputContext context_;
  std::list<MqttInput> brokers_;
  std::optional<ModbusInput> modbus_;
  std::optional<HttpInput> http_;
};

Campus checked_campus(const Deployment& deployment, const GatewaySettings& settings) {
  Campus campus = CampusWatcher::newest_stored(deployment, settings.spool_folder);
  settings.choice.check(campus);
  return campus;
}

Aliases aliases_for(const Campus& campus, const GatewaySettings& settings) {
  return settings.aliases_file.empty() ? Aliases{} : read_aliases(settings.aliases_file, campus);
}

Gateway::Gateway(const GatewaySettings& settings)
    : settings_(settings),
      deployment_(settings.deployment),
      edition_{std::make_shared<const Campus>(checked_campus(deployment_, settings))},
      aliases_(aliases_for(*edition_.campus, settings)),
      folder_(settings.spool_folder, settings.spool_was_moved, [this] { return edition().campus; }),
      intake_(settings.intake, folder_, edition_.campus, intake_callbacks()),
      watcher_(deployment_, settings.spool_folder, edition_.campus->version,
               [this](const std::shared_ptr<const Campus>& campus) {
                 loop_.post([this, campus] { follow_edit(campus); });
               }),
      links_(loop_, deployment_, intake_, [this] { watcher_.request(); }),
      context_{
          [this] { return edition().table; }, intake_,
          [this](const std::exception_ptr& error) { loop_.post([this, error] { on_input_error(error); }); }} {
  for (const int signal : {SIGINT, SIGTERM})
    loop_.on_signal(signal, [this] { stop_inputs(Phase::stopping); });
  loop_.on_signal(SIGHUP, [this] { renew_links(); });
  loop_.on_signal(SIGUSR1, [this] { leave_brokers(); });
  if (settings.polls_modbus) modbus_.emplace(context_);
  adopt(edition().campus);
  links_.follow_admission();
  for (const MqttSettings& broker : settings.brokers) brokers_.emplace_back(broker, context_, outbox_);
  if (settings.http) {
    http_.emplace(*settings.http, context_, [this] { return metrics(); });
    spdlog::info("listening on {}", http_->url());
  }
  if (!settings.brokers.empty()) watch_brokers();
  summary_.set(EventLoop::now() + summary_period);
}

Gateway::Edition Gateway::edition() const {
  const std::scoped_lock lock(edition_mutex_);
  return edition_;
}

Intake::Callbacks Gateway::intake_callbacks() {
  const bool publishes = !settings_.brokers.empty() && !settings_.brokers.front().verdict_topic.empty();
  return {
      [this, publishes](std::string_view lines) {
        std::fwrite(lines.data(), 1, lines.size(), stdout);
        std::fflush(stdout);
        if (publishes) outbox_.put(lines);
      },
      [this](std::vector<SegmentId> segments) {
        loop_.post([this, segments = std::move(segments)] { links_.wake(segments); });
      },
      [this](const std::exception_ptr& error) { loop_.post([error] { std::rethrow_exception(error); }); }};
}

// An input that is being stopped may be told so by an exception.
void Gateway::on_input_error(const std::exception_ptr& error) const try {
  std::rethrow_exception(error);
} catch (const UserError& reason) {
  if (phase_ == Phase::serving) throw;
  spdlog::info("an input's last readings were not acknowledged: {}", reason.what());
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
}

void Gateway::follow_edit(const std::shared_ptr<const Campus>& campus) {
  if (phase_ != Phase::serving) return;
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

void Gateway::watch_brokers() {
  const bool is_away = !std::ranges::all_of(brokers_, &MqttInput::is_caught_up);
  intake_.with_admission([&](Admission& admission) {
    admission.sealer.note_broker(is_away, admission.campus().outage, Intake::now());
  });
  broker_tick_.set(EventLoop::now() + tick);
  if (std::ranges::all_of(brokers_, &MqttInput::has_left)) hand_over();
}

void Gateway::stop_inputs(Phase next) {
  phase_ = next;
  intake_.stop_taking();
  broker_tick_.set(never);
  http_.reset();
  brokers_.clear();
  modbus_.reset();
}

// The first step of a handover. watch_brokers() takes the next.
void Gateway::leave_brokers() {
  if (brokers_.empty()) return hand_over();
  for (MqttInput& broker : brokers_) broker.leave();
  if (std::ranges::any_of(brokers_, &MqttInput::awaits_birth))
    spdlog::info("the handover begins once no Sparkplug data waits for a birth");
}

void Gateway::hand_over() {
  if (phase_ != Phase::serving) return;
  spdlog::info("handing over: no more readings are taken, and the spool is being delivered");
  stop_inputs(Phase::handing_over);
  intake_.with_admission([&](Admission& admission) { admission.serve(edition().campus, {}, Intake::now()); });
  renew_links();
}

// A lease that is granted after the gateway has gone would hold up every round, with nothing to deliver.
void Gateway::withdraw_requests() {
  std::vector<SegmentId> requested;
  intake_.with_admission([&](Admission& admission) {
    for (const auto& [segment, lease] : admission.spool.leases()) {
      if (lease.terms().token_was_granted || lease.reading_count() > 0) continue;
      admission.duty(segment).sensors.clear();
      requested.push_back(segment);
    }
  });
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
  while (phase_ == Phase::serving) loop_.run_once(never);
  run_until(never, [&](Admission& admission) {
    return phase_ == Phase::stopping || admission.spool.leases().empty();
  });
  withdraw_requests();
  intake_.flush();
  log_summary();
}

std::string Gateway::metrics() {
  InputHealth inputs{.broker_connected = are_brokers_connected(), .unpublished_verdicts = outbox_.dropped()};
  for (const MqttInput& broker : brokers_) inputs.redelivered += broker.redelivered();
  if (modbus_) inputs.dead_modbus_devices = modbus_->dead_devices();
  const std::string name = fmt::format("{}", fmt::join(settings_.choice.segments, ","));
  return intake_.with_admission(
      [&](const Admission& admission) { return format_metrics(name, admission, inputs, Intake::now()); });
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
