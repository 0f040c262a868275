#include "sim_gateway/gateway_node.h"

#include <fmt/core.h>

#include <charconv>

#include "gateway/payloads/line_protocol.h"
#include "model/campus/slice.h"
#include "sim_gateway/tally.h"

namespace grove::sim {

using Order = gateway::Steward::Order;

GatewayNode::GatewayNode(World& world, std::string name, GatewaySetup setup, BrokerNode* broker, Diary& diary)
    : stage_(world),
      name_(std::move(name)),
      setup_(std::move(setup)),
      broker_(broker),
      diary_(diary),
      campus_(world.campus) {}

bool GatewayNode::run_former_release(const Segment& segment, Round round, std::uint64_t steps) {
  const std::uint64_t token = new_token();
  Host& host = stage_.network.add_host({Peer::Role::source, segment.name});
  const std::uint64_t lease_token = token + campus_->sensors[segment.sensors[0]].segment;
  tokens_.insert(lease_token);
  Source source(source_config(*campus_, segment.sensors, lease_token), host, [](const VerdictRun&) {});
  host.start(source);
  stage_.network.run_until(stage_.network.now() + second / 2);
  host.crash(true);
  if (!source.attached()) return false;

  ByteWriter out(disk_.records.emplace_back());
  const auto write = [&](const auto&... fields) { (encode(out, fields), ...); };
  write(0, token, true, 0, *source.clock(), segment.sensors.size());
  for (const SensorId sensor : segment.sensors) {
    const Metric& metric = campus_->metric_of(sensor);
    out.text(campus_->sensors[sensor].name);
    out.text(metric.name);
    out.text(fmt::format("{}+{}*{} {}", to_string(metric.min), to_string(metric.resolution), metric.steps,
                         metric.unit));
  }
  write(2, round, 0, steps);
  disk_.format = 1;
  return true;
}

void GatewayNode::start() {
  stage_.log(name_, "starts");
  if (setup_.sees_directory) campus_ = stage_.campus;
  admission_.emplace(
      setup_.intake, disk_, own_slice(), [this](std::string_view lines) { read_verdicts(lines); }, now());
  disk_.write(admission_->spool.begin_write());
  admission_->spool.end_write();
  serve();
  admission_->ownership.doubt(now().steady, served_at_ ? now().steady - *served_at_ : never);
  tick();
}

void GatewayNode::come_back() {
  served_at_.reset();
  returned_at_ = answer().at;
  if (!up()) return start();
  admission_->ownership.doubt(now().steady);
  set_frozen(false);
}

void GatewayNode::crash() {
  ++life_;
  if (write_) disk_.write_parts(*write_, stage_.random.below(testing::MemorySpoolDisk::parts_of_a_write + 1));
  write_.reset();
  requests_.clear();
  const bool peers_notice = !stage_.random.one_in(4);
  if (input_) input_->hang_up(peers_notice);
  input_.reset();
  for (auto& [segment, link] : links_) {
    link.host->crash(peers_notice);
    link.uplink.reset();
  }
  admission_.reset();
  steward_ = {};
  is_frozen_ = false;
  overdue_.clear();
  exit_by_.reset();
}

void GatewayNode::stop() {
  steward_.stop();
  stop_taking();
}

void GatewayNode::hand_over() { steward_.ask_for_handover(); }

void GatewayNode::set_frozen(bool is_frozen) {
  is_frozen_ = is_frozen;
  for (auto& [segment, link] : links_) link.host->set_paused(is_frozen);
  // Its threads wake in any order.
  for (std::function<void()>& action : std::exchange(overdue_, {}))
    later(stage_.random.between(0, millisecond), std::move(action));
}

Answer GatewayNode::answer() {
  const auto has_compared = [](const auto& each) {
    const gateway::LeaseTerms& terms = each.second.terms();
    return terms.lineage.pedigree.history() != 0 || !(terms.binds() || terms.is_heir());
  };
  return {true_clock_offset + stage_.network.now(), returned_at_,
          up() && diary_.last_restore != 0 && std::ranges::all_of(admission_->spool.leases(), has_compared)};
}

void GatewayNode::log_spool() {
  if (!up()) return;
  stage_.log(name_,
             fmt::format("is {}, with {} parked readings, {} room, {} broker", to_string(steward_.phase()),
                         admission_->spool.parked().size(), has_room() ? "with" : "without",
                         !input_                  ? "no"
                         : input_->is_caught_up() ? "a drained"
                                                  : "an awaited"));
  for (const auto& [segment, lease] : admission_->spool.leases()) {
    const gateway::LeaseProgress& progress = lease.progress();
    note(segment, fmt::format("{} readings, {} supplements, {} waiting, {} deferred; passed {}, sealed {}{}",
                              lease.reading_count(), lease.supplements().size(), lease.waiting_reports(),
                              lease.deferred().size(), progress.passed_below, progress.sealed_below,
                              lease.terms().leaving ? ", leaving" : ""));
  }
}

void GatewayNode::later(Micros delay, std::function<void()> action) {
  stage_.network.after(delay, [this, life = life_, action = std::move(action)] {
    if (life == life_) is_frozen_ ? overdue_.push_back(action) : action();
  });
}

void GatewayNode::tick() {
  later(100 * millisecond, [this] { tick(); });
  if (setup_.sees_directory && campus_ != stage_.campus) request_campus();
  follow_steward();
  tally_waves();
  poll_inputs();
  request_write();
  if (steward_.order() == Order::stop ||
      (steward_.order() == Order::hand_over && admission_->has_left_all(now())))
    exit_when_done();
}

void GatewayNode::tally_waves() {
  for (const auto& [segment, lease] : admission_->spool.leases()) {
    const bool has_waves = lease.rows().oldest_late_round() != no_round;
    if (!std::exchange(links_.at(segment).had_waves, has_waves) && has_waves)
      tally(lease.is_thrifty() ? Sight::thrifty_wave : Sight::fresh_wave);
  }
}

void GatewayNode::follow_steward() {
  const gateway::Steward::Brokers brokers{
      .one_is_away = broker_ != nullptr && !(input_ && input_->is_caught_up()),
      .all_are_left = !input_ || input_->has_left()};
  const gateway::Phase before = steward_.phase();
  const gateway::Steward::Steps steps = steward_.review(*admission_, brokers, now());
  const gateway::Phase phase = steward_.phase();
  if (steps.mark_service) served_at_ = now().steady;
  if (steps.erase_service_mark) served_at_.reset();
  if (phase != before) stage_.log(name_, to_string(phase));
  for (auto& [segment, link] : links_) {
    if (steps.wake_uplinks) link.host->wake();
  }
  if (steps.renew_links) renew_links();
  if (steps.dismiss_witness) ++witnesses_;
  if (steps.call_witness && setup_.reaches_api) ask_api(witnesses_, admission_->ownership.doubts());
  if (steps.stop_inputs) input_.reset();
  if (steps.leave_brokers && input_) input_->leave();
  if (steps.hand_over) {
    stop_taking();
    admission_->hand_over(now());
  }
  if (steps.start_inputs && broker_ != nullptr)
    input_.emplace(static_cast<Process&>(*this), *broker_, setup_.mqtt, stage_.random.bits());
}

void GatewayNode::ask_api(std::uint64_t witness, std::uint64_t doubts) {
  later(500 * millisecond, [=, this] {
    if (witness != witnesses_ || doubts != admission_->ownership.doubts()) return;
    ask_api(witness, doubts);
    const ReplicaNode* leader = stage_.leader();
    if (leader == nullptr || !leader->is_up_to_date()) return;
    std::set<std::pair<SegmentId, std::uint64_t>> standing;
    const Ledger& ledger = leader->collector().ledger();
    for (const auto& [token, lease] : ledger.leases().active()) {
      if (lease.binding) standing.emplace(lease.segment, lease.public_number(ledger.roll_call()));
    }
    admission_->sealer.note_witness_time(leader->clock(), now());
    admission_->hear_witness(standing, now());
  });
}

void GatewayNode::stop_taking() {
  requests_.clear();
  input_.reset();
}

void GatewayNode::exit_when_done() {
  if (!exit_by_) {
    exit_by_ = now().steady + 2 * second;
    withdrawn_ = admission_->withdraw_requests();
    for (const SegmentId segment : withdrawn_) links_.at(segment).host->wake();
  }
  const auto is_requested = [&](SegmentId segment) { return admission_->spool.find(segment) != nullptr; };
  if (now().steady < *exit_by_ && std::ranges::any_of(withdrawn_, is_requested)) return;
  admission_->spool.flush();
  request_write();
  while (write_) end_write();
  stage_.log(name_, "exits");
  crash();
}

// Of the version that it has, as the collector would send it.
std::shared_ptr<const Campus> GatewayNode::own_slice() const {
  const Slicer slicer(*campus_);
  const Campus slice = slicer.slice(slicer.segments().matching(setup_.choice.segments));
  return std::make_shared<const Campus>(decode_numbered(encode_numbered(slice)));
}

void GatewayNode::serve() {
  const std::shared_ptr<const Campus> slice = own_slice();
  const std::vector<SensorId> sensors = setup_.choice.in(*slice);
  table_ = std::make_shared<const gateway::SensorTable>(*slice, sensors, std::map<std::string, std::string>(),
                                                        setup_.mappings);
  admission_->serve(slice, sensors, now());
  renew_links();
}

void GatewayNode::renew_links() {
  for (const auto& [id, duty] : admission_->duties()) {
    const Segment& segment = campus_->segments[id];
    Link& link = links_[id];
    if (link.host == nullptr) link.host = &stage_.network.add_host({Peer::Role::source, segment.name});
    if (std::exchange(link.relays, segment.relays) != segment.relays || !link.uplink) {
      link.host->crash(true);
      gateway::UplinkHost& host = *this;
      link.host->start(link.uplink.emplace(id, *admission_, host, *link.host));
    }
    link.host->wake();
  }
}

bool GatewayNode::has_room() {
  admission_->ownership.note_running(now());
  return steward_.order() < Order::hand_over && admission_->has_room(now());
}

bool GatewayNode::advance(gateway::Errand& errand) {
  const bool is_done = errand.advance(now()) == gateway::Errand::Need::nothing;
  tally_waves();
  request_write();
  return is_done;
}

void GatewayNode::post(std::string_view lines, std::function<void(const Reply&)> on_reply) {
  if (!runs() || !has_room()) return;
  Request& request =
      requests_.emplace_back(table_, gateway::Batch(*table_, unix_time()), std::move(on_reply));
  gateway::parse_lines(lines, 1000, std::nullopt, request.batch);
  request.batch.order_hold_ends_by_time();
  request.batch.can_be_resent = true;
  request.errand.emplace(*admission_, request.batch, request.batch.arrival());
  if (is_finished(request)) requests_.pop_back();
}

bool GatewayNode::is_finished(Request& request) try {
  if (!advance(*request.errand)) return false;
  const gateway::Batch& batch = request.batch;
  const gateway::Refusals& refusals = request.errand->refusals();
  Reply reply{.is_success = batch.loss_count + refusals.count == 0, .answer = answer()};
  for (std::size_t index = 0; index < batch.offers.size() && !reply.is_success; ++index) {
    if (!std::ranges::binary_search(refusals.offers, index))
      reply.taken.emplace(batch.table().sensors()[batch.offers[index].sensor].name,
                          batch.offers[index].unix_time);
  }
  request.on_reply(reply);
  return true;
} catch (const gateway::NotServing&) {
  return true;
}

void GatewayNode::poll_inputs() {
  if (!runs()) return;
  requests_.remove_if([this](Request& request) { return is_finished(request); });
  if (input_) input_->poll();
}

void GatewayNode::request_write() {
  if (write_ || admission_->spool.writes_needed() == admission_->spool.writes_ended()) return;
  write_ = admission_->spool.begin_write();
  later(stage_.random.between(1, 5 * stage_.max_sync_time), [this] { end_write(); });
}

void GatewayNode::end_write() {
  disk_.write(*write_);
  write_.reset();
  for (const SegmentId segment : admission_->spool.end_write()) {
    if (const auto link = links_.find(segment); link != links_.end()) link->second.host->wake();
  }
  poll_inputs();
  request_write();
}

void GatewayNode::request_campus() {
  later(stage_.random.between(1, 1000) * millisecond, [this] {
    if (campus_ == stage_.campus || exit_by_) return;
    campus_ = stage_.campus;
    stage_.log(name_, fmt::format("has version {}", campus_->version));
    serve();
  });
}

void GatewayNode::note(SegmentId segment, const std::string& text) {
  stage_.log(fmt::format("{}, {}", name_, campus_->segments[segment].name), text);
}

bool GatewayNode::has_in_first_history(std::string_view name) const {
  return std::ranges::any_of(admission_->spool.leases(), [&](const auto& each) {
    const gateway::LeaseTerms& terms = each.second.terms();
    return terms.binds() && terms.lineage.pedigree.history() == 0 &&
           std::ranges::any_of(terms.sensors, [&](SensorId id) { return campus_->sensors[id].name == name; });
  });
}

// A JSON parser would take most of a seed's time.
void GatewayNode::read_verdicts(std::string_view lines) {
  constexpr std::string_view before_round = R"({"round":)";
  constexpr std::string_view before_name = R"(,"sensor":")";
  for (; !lines.empty(); lines.remove_prefix(lines.find('\n') + 1)) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    if (!line.ends_with(R"("verdict":"saved"})")) {
      stage_.log(name_, line);
      continue;
    }
    Round round = 0;
    const char* const end = std::from_chars(line.begin() + before_round.size(), line.end(), round).ptr;
    const std::string_view name(end + before_name.size(), line.end());
    SensorDiary& sensor = diary_.sensors.find(name.substr(0, name.find('"')))->second;
    const bool is_cut_off = diary_.backup_end != no_round && has_in_first_history(sensor.name);
    (is_cut_off ? sensor.unsaved_rounds : sensor.saved_rounds).insert(round);
  }
}

}  // namespace grove::sim
