#include "sim_gateway/gateway_process.h"

#include <fmt/core.h>

#include "gateway/host/journal_campus.h"
#include "gateway/journal/timing.h"
#include "gateway/payloads/line_protocol.h"
#include "model/campus/slice.h"
#include "sim_gateway/tally.h"

namespace grove::sim {

namespace {

using Order = gateway::Steward::Order;

gateway::HostSettings settings_of(const GatewayMachine& machine) {
  gateway::HostSettings settings = machine.gateway.settings;
  settings.lacks_inputs = !machine.has_inputs;
  if (!machine.has_inputs) settings.intake.sessions.clear();
  return settings;
}

}  // namespace

GatewayProcess::GatewayProcess(GatewayMachine& machine)
    : machine_(machine),
      directory_(scene_.world.campus),
      host_(settings_of(machine), machine.disk.record,
            cut(machine.sees_directory ? *directory_ : *machine.disk.fetched_campus),
            machine.disk.absence(now().unix_time), surroundings(), now()),
      scribe_(machine, host_, [this] { poll_inputs(); }) {}

gateway::Surroundings GatewayProcess::surroundings() {
  return {
      .random = [this] { return scene_.random.bits() / 4 | 1; },
      .note = [this](const std::string& text) { machine_.log(text); },
      .verdict_lines = [this](std::string_view lines) { machine_.log(lines.substr(0, lines.size() - 1)); },
      .request_campus = [this] { is_campus_requested_ = true; },
      .wake_scribe = [this] { machine_.among_hosts->wake(); },
      .wake_uplink = [this](SegmentId segment) { links_.wake(segment); }};
}

void GatewayProcess::start() {
  host_.set_address(gateway_.settings.gateway, machine_.name());
  machine_.among_hosts->start(scribe_);
  review();
  every(100 * millisecond, &GatewayProcess::review);
  every(second, &GatewayProcess::look_for_campus);
  every(Trouble::repeat_period, &GatewayProcess::show_life);
  if (machine_.asks_api) every(250 * millisecond, &GatewayProcess::ask_api);
}

void GatewayProcess::hang_up(bool peers_notice) {
  has_ended_ = true;
  if (input_) input_->hang_up(peers_notice);
  machine_.among_hosts->crash(peers_notice);
  for_all_links([&](HostLinks& links) { links.hang_up(peers_notice); });
}

void GatewayProcess::set_frozen(bool is_frozen) {
  constexpr Micros shortest_absence = 3 * second;  // docs/mqtt.md
  const Micros time = scene_.world.network.now();
  if (!is_frozen_) frozen_at_ = time;
  if (time - frozen_at_ >= shortest_absence && host_.leads() && machine_.gateway.broker)
    machine_.gateway.broker->note_absence();
  is_frozen_ = is_frozen;
  machine_.among_hosts->set_paused(is_frozen);
  for_all_links([&](HostLinks& links) { links.set_paused(is_frozen); });
  // Its threads wake in any order.
  for (std::function<void()>& action : std::exchange(overdue_, {}))
    later(scene_.random.between(0, millisecond), std::move(action));
}

void GatewayProcess::follow_cut() { for_all_links(&HostLinks::follow_cut); }

void GatewayProcess::stop() {
  steward_.stop();
  stop_taking();
}

void GatewayProcess::later(Micros delay, std::function<void()> action) {
  scene_.world.network.after(delay, [weak = weak_from_this(), action = std::move(action)] {
    if (const auto self = weak.lock(); self && !self->has_ended_)
      self->is_frozen_ ? self->overdue_.push_back(action) : action();
  });
}

void GatewayProcess::every(Micros period, void (GatewayProcess::*action)()) {
  later(period, [=, this] {
    every(period, action);
    (this->*action)();
  });
}

std::shared_ptr<const Campus> GatewayProcess::cut(const Campus& campus, const Campus* earlier) const {
  const Slicer slicer(campus);
  SegmentIds segments = slicer.segments().matching(segments_);
  if (earlier != nullptr) segments.merge(own_segments(*earlier));
  return std::make_shared<const Campus>(slicer.slice(segments));
}

void GatewayProcess::look_for_campus() {
  scribe_.knock();
  const std::shared_ptr<const Campus> own = host_.campus();
  if (machine_.sees_directory && std::exchange(directory_, scene_.world.campus) != scene_.world.campus &&
      directory_->version > own->version)
    return host_.follow(cut(*directory_, own.get()), now());
  const ReplicaNode* const leader = scene_.leader();
  if (machine_.is_uplink_cut() || leader == nullptr || !std::exchange(is_campus_requested_, false)) return;
  const std::shared_ptr<const Campus> next = cut(*leader->collector().ledger().campus(), own.get());
  if (!gateway::supersedes(*next, *own)) return;
  try {
    host_.follow(next, now());
  } catch (const gateway::CampusLacksSensor& error) {
    // The program logs that too, and must follow a later version.
    return machine_.log(error.what());
  }
  machine_.disk.fetched_campus = leader->collector().ledger().campus();
}

void GatewayProcess::follow_campus() {
  const bool is_edited = std::exchange(campus_, host_.campus()) != host_.campus();
  if (is_edited) machine_.log(fmt::format("has version {}", campus_->version));
  if (is_edited || open_term_ != host_.admission().term) {
    table_ = std::make_shared<const gateway::SensorTable>(*campus_, host_.settings.choice.in(*campus_),
                                                          std::map<std::string, std::string>(),
                                                          gateway_.mappings, host_.departed_sensors());
  }
  open_term_ = host_.admission().term;
  links_.follow_host();
}

void GatewayProcess::ask_api() {
  const std::optional<gateway::Membership::Question>& question = host_.membership.question();
  if (machine_.is_uplink_cut() || !host_.membership.needs_api(now().steady)) return;
  const auto on_answer = [weak = weak_from_this(), number = question->number](const GatewayAnswer& answer) {
    if (GatewayProcess* const self = weak.lock().get())
      self->later(self->scene_.random.between(1, 100) * millisecond,
                  [=] { self->host_.hear(number, answer, self->now()); });
  };
  ReplicaNode* const leader = scene_.leader();
  if (leader != nullptr && host_.asking_segment() < leader->collector().ledger().campus()->segments.size())
    leader->answer({host_.asking_segment(), question->report}, on_answer);
}

void GatewayProcess::for_all_links(const std::function<void(HostLinks&)>& visit) {
  visit(links_);
  for (Courier& courier : couriers_) visit(courier.links());
}

void GatewayProcess::review_couriers() {
  if (const HistoryId history = host_.membership.history(); history > couriers_history_) {
    couriers_history_ = history;
    for (Courier& courier : couriers_) courier.links().hang_up(true);
    couriers_.clear();
    for (SpoolDisk::FormerCopy& former : machine_.disk.former_copies) {
      if (former.compared_with != history && Courier::can_deliver(former))
        couriers_.emplace_back(machine_, former, campus_);
    }
  }
  couriers_.remove_if([&](Courier& courier) { return !courier.poll(campus_); });
}

void GatewayProcess::review() {
  follow_campus();
  const bool has_broker = gateway_.broker && machine_.has_inputs;
  const gateway::Steward::Brokers brokers{.one_is_away = has_broker && !(input_ && input_->is_caught_up()),
                                          .all_are_left = !input_ || input_->has_left()};
  const gateway::Steward::Steps steps = steward_.review(host_, brokers, now());
  const gateway::Phase phase = host_.phase(now());
  if (scene_.world.verbose) {
    const gateway::Host::Role& role = host_.role();
    const std::string text = fmt::format("{}, as {} of journal {}, whose roster {} has {}", to_string(phase),
                                         host_.leads()    ? "primary"
                                         : role.is_member ? "member"
                                                          : "spare",
                                         answer().journal % 1000, role.roster.number, role.members);
    if (std::exchange(described_, text) != text) machine_.log(text);
  }
  has_served_ |= phase == gateway::Phase::serving;
  if (phase == gateway::Phase::serving) machine_.disk.served_at = now().unix_time;
  if (phase == gateway::Phase::serving && host_.role().goes_on_alone) tally(Sight::heir);
  if (phase == gateway::Phase::serving && host_.admission().spool.has_unread_backlog())
    tally(Sight::unread_backlog);
  if (phase == gateway::Phase::retired) machine_.disk.served_at.reset();
  if (steps.start_inputs && machine_.is_reserve) tally(Sight::serving_reserve);
  if (steps.stop_inputs) input_.reset();
  if (steps.leave_brokers && input_) input_->leave();
  if (steps.hand_over) {
    stop_taking();
    host_.hand_over();
  }
  // With its last host the gateway itself goes.
  const auto could_succeed = [&](const journal::HostName& name) {
    const GatewayMachine* const member = gateway_.find(name);
    if (member == nullptr) return true;
    return member != &machine_ && member->has_inputs &&
           !(member->runs() && member->process()->is_ordered_away());
  };
  if (host_.membership.has_elder() || (host_.is_leaving() && host_.leads() &&
                                       std::ranges::none_of(machine_.disk.roster().names(), could_succeed)))
    scene_.doubt_all_holds();
  // With no word from the collector, nothing could tell it that it dates its broker's readings an hour ahead.
  if (gateway_.broker && (input_ || steps.start_inputs) && !host_.admission().seats.history())
    machine_.clock_error = std::min(machine_.clock_error, slow_clock_error);
  if (steps.start_inputs && has_broker)
    input_.emplace(*this, *gateway_.broker, gateway_.mqtt, scene_.random.bits());
  poll_inputs();
  review_couriers();
  const bool has_left = host_.has_left(now()) && std::ranges::none_of(couriers_, &Courier::is_busy);
  if (steward_.order() == Order::stop || (steward_.order() == Order::hand_over && has_left)) exit_when_done();
}

void GatewayProcess::stop_taking() {
  requests_.clear();
  input_.reset();
}

void GatewayProcess::exit_when_done() {
  if (!exit_by_) exit_by_ = now().steady + (host_.withdraw(now()) ? 2 * second : 0);
  if ((now().steady < *exit_by_ && !host_.has_left(now())) || std::exchange(is_flushing_, true)) return;
  host_.admission().spool.flush();
  host_.request_write();
  later(3 * scene_.world.max_sync_time, [this, history = host_.membership.history()] {
    host_.sign_off(now().steady);
    exit_once_signed_off(now().steady + journal::max_time_to_sign_over, history);
  });
}

void GatewayProcess::exit_once_signed_off(Micros deadline, HistoryId history) {
  if (!host_.has_signed_off() && now().steady < deadline)
    return later(20 * millisecond, [=, this] { exit_once_signed_off(deadline, history); });
  machine_.log(machine_.disk.journal.promises().signature ? "exits, and has signed its journal over"
                                                          : "exits");
  // After a restore the person starts every host, unless it had heard of that before it began to exit.
  machine_.has_left = steward_.order() == Order::hand_over && history == scene_.history;
  machine_.kill();
}

bool GatewayProcess::has_room(std::optional<std::uint64_t> term) {
  return steward_.order() < Order::hand_over && open_term_ == host_.admission().term &&
         host_.has_room(now(), term);
}

void GatewayProcess::post(std::string_view lines, OnReply on_reply) {
  Request& request =
      requests_.emplace_back(table_, gateway::Batch(*table_, now().unix_time), std::move(on_reply));
  gateway::parse_lines(lines, 1000, std::nullopt, request.batch);
  request.batch.order_hold_ends_by_time();
  request.batch.can_be_resent = true;
  request.errand.emplace(host_, request.batch, request.batch.arrival());
  later(0, [this] { poll_inputs(); });
}

bool GatewayProcess::is_finished(Request& request) try {
  if (request.errand->advance(now()) != gateway::Errand::Need::nothing) return false;
  const gateway::Batch& batch = request.batch;
  const gateway::Refusals& refusals = request.errand->refusals();
  Reply reply;
  for (std::size_t index = 0; index < batch.offers.size(); ++index) {
    const gateway::Batch::Offer& offer = batch.offers[index];
    reply[{batch.table().sensors()[offer.sensor].name, offer.unix_time}] =
        !std::ranges::binary_search(refusals.offers, index) ? Outcome::success
        : std::ranges::count(refusals.undecided, index) > 0 ? Outcome::undecided
                                                            : Outcome::refusal;
  }
  request.on_reply(reply, answer());
  return true;
} catch (const gateway::NotServing&) {
  return true;
}

void GatewayProcess::poll_inputs() {
  if (is_frozen_ || has_ended_) return;
  requests_.remove_if([this](Request& request) { return is_finished(request); });
  if (input_) input_->poll();
}

void GatewayProcess::log_state() {
  machine_.log(fmt::format("{}; {}; current {}, writes {}", described_, host_.describe(now()),
                           host_.role().is_current, host_.role().can_write));
  if (!host_.leads()) return;
  host_.admission().spool.for_each_lease([&](const gateway::SpooledLease& lease) {
    const gateway::LeaseProgress& progress = lease.progress();
    if (!host_.admission().seats.is_undelivered(lease)) return;
    machine_.log(fmt::format("segment {} from {}: answered {}, passed {} of {}, sealed {}, {} additions{}",
                             lease.terms().segment, lease.span().first, progress.answered.row,
                             progress.passed_below, lease.rows_end(), progress.sealed_below,
                             lease.additions().size(), lease.terms().is_closed ? ", closed" : ""));
  });
}

}  // namespace grove::sim
