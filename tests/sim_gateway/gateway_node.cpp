#include "sim_gateway/gateway_node.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace grove::sim {

GatewayNode::GatewayNode(Stage& stage, gateway::SensorChoice choice, gateway::IntakeSettings settings,
                         OnSaved on_saved)
    : stage_(stage),
      choice_(std::move(choice)),
      settings_(settings),
      on_saved_(std::move(on_saved)),
      campus_(stage.campus) {}

bool GatewayNode::run_former_release(const Segment& segment, Round round, std::uint64_t steps) {
  const std::uint64_t token = new_token() / 2;
  Host& host = stage_.network.add_host({Peer::Role::source, segment.name});
  Source source(
      source_config(*campus_, segment.sensors, token + campus_->sensors[segment.sensors[0]].segment), host,
      [](const VerdictRun&) {});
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

void GatewayNode::start(Micros absence) {
  admission_.emplace(
      settings_, disk_, campus_, [this](std::string_view lines) { read_verdicts(lines); }, now());
  disk_.write(admission_->spool.begin_write());
  admission_->spool.end_write();
  serve();
  admission_->ownership.doubt(now().steady, absence);
  tick();
}

void GatewayNode::tick() {
  later(100 * millisecond, [this] { tick(); });
  admission_->ownership.note_running(now());
  admission_->review(now());
  const std::pair state(ownership().phase(), ownership().doubts());
  if (state.first != followed_.first) stage_.log("a gateway", to_string(state.first));
  if (std::exchange(followed_, state) == state) return;
  for (auto& [segment, link] : links_) link.host->wake();
}

void GatewayNode::serve() {
  const std::vector<SensorId> sensors = choice_.in(*campus_);
  table_.emplace(*campus_, sensors);
  admission_->serve(campus_, sensors, now());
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

void GatewayNode::crash() {
  ++life_;
  if (write_) disk_.write_parts(*write_, stage_.random.below(testing::MemorySpoolDisk::parts_of_a_write + 1));
  write_.reset();
  requests_.clear();
  const bool peers_notice = !stage_.random.one_in(4);
  for (auto& [segment, link] : links_) {
    link.host->crash(peers_notice);
    link.uplink.reset();
  }
  admission_.reset();
}

void GatewayNode::hand_over() { admission_->hand_over(now()); }

bool GatewayNode::offer(SensorId sensor, Micros unix_time, std::uint64_t steps,
                        std::function<void(bool)> on_answer) {
  if (!up() || !admission_->has_room(now())) return false;
  const auto slot = std::ranges::find(table_->sensors(), sensor, &gateway::GatewaySensor::id);
  if (slot == table_->sensors().end()) return false;
  gateway::Batch batch(*table_, unix_time);
  batch.offers.push_back({static_cast<gateway::Slot>(slot - table_->sensors().begin()), {steps}, unix_time});
  if (!admission_->can_admit(batch, now())) return false;
  auto answer = std::bind_front(std::move(on_answer), admission_->admit(batch, now()).count == 0);
  if (admission_->spool.writes_needed() == admission_->spool.writes_ended()) {
    answer();
  } else {
    requests_.push_back({admission_->spool.writes_needed(), std::move(answer)});
    request_write();
  }
  return true;
}

void GatewayNode::later(Micros delay, std::function<void()> action) {
  stage_.network.after(delay, [this, life = life_, action = std::move(action)] {
    if (life == life_) action();
  });
}

void GatewayNode::request_write() {
  if (write_ || admission_->spool.writes_needed() == admission_->spool.writes_ended()) return;
  write_ = admission_->spool.begin_write();
  later(stage_.random.between(1, 5 * stage_.max_sync_time), [this] { end_write(); });
}

void GatewayNode::end_write() {
  disk_.write(*write_);
  write_.reset();
  for (const SegmentId segment : admission_->spool.end_write()) links_.at(segment).host->wake();
  for (; !requests_.empty() && requests_.front().writes_needed <= admission_->spool.writes_ended();
       requests_.pop_front())
    requests_.front().answer();
  request_write();
}

void GatewayNode::request_campus() {
  later(stage_.random.between(1, 500) * millisecond, [this] {
    if (std::exchange(campus_, stage_.campus) != stage_.campus) serve();
  });
}

void GatewayNode::note(SegmentId segment, const std::string& text) {
  stage_.log(fmt::format("gateway of {}", campus_->segments[segment].name), text);
}

void GatewayNode::read_verdicts(std::string_view lines) {
  for (; !lines.empty(); lines.remove_prefix(lines.find('\n') + 1)) {
    const auto line = nlohmann::json::parse(lines.substr(0, lines.find('\n')));
    if (line.at("verdict") != "saved") continue;
    // A name may have had several ids, of which a lease has one.
    for (const auto& [segment, lease] : admission_->spool.leases()) {
      for (const SensorId sensor : lease.terms().sensors) {
        if (campus_->sensors[sensor].name == line.at("sensor").get_ref<const std::string&>())
          on_saved_(line.at("round"), sensor);
      }
    }
  }
}

}  // namespace grove::sim
