#include "protocol/ledger/ledger.h"

#include <algorithm>

namespace grove {
namespace {

// Readers index the campus with what a plan holds.
bool fits(const SetPlan& command, const Campus& campus) {
  const auto are_nodes = [&](const std::vector<NodeId>& nodes, std::size_t count) {
    const auto is_node = [&](NodeId node) { return node == no_node || node < campus.nodes.size(); };
    return nodes.size() == count && std::ranges::all_of(nodes, is_node);
  };
  const auto spans = [&](const Tree& tree) { return are_nodes(tree.parent, campus.nodes.size()); };
  return command.link_rates.size() == campus.links.size() &&
         are_nodes(command.plan.home, campus.segments.size()) &&
         std::ranges::all_of(command.plan.trees, spans);
}

}  // namespace

Ledger::Outcome Ledger::apply(const Command& command, Micros unix_time) {
  if (!campus() && !std::holds_alternative<SetCampus>(command)) return false;
  return std::visit([&](const auto& content) { return Outcome(run(content, unix_time)); }, command);
}

void Ledger::finish_entry(bool opened_chapter, Micros unix_time) {
  if (!campus()) return;
  frontiers_.finalize();
  if (opened_chapter) leases_.forget_old(context(unix_time));
}

Frontiers::Check Ledger::offer(const Partial& partial) {
  const Campus& current = *campus();
  const bool series_exist = std::ranges::all_of(partial.cover->series, [&](const CoverSeries& part) {
    return part.series < current.series.size() &&
           part.steps == current.metrics[current.series[part.series].metric].steps;
  });
  if (!series_exist) return {};
  const Frontiers::Check check = frontiers_.check(partial);
  if (check.fit == Frontiers::Fit::fits) frontiers_.take(partial);
  return check;
}

Leases::Context Ledger::context(Micros unix_time) {
  return {*campus(), frontiers_, unix_time, clock_.round_at(unix_time)};
}

bool Ledger::run(const Partial& partial, Micros /*unix_time*/) {
  return offer(partial).fit == Frontiers::Fit::fits;
}

Grant Ledger::run(const AttachSource& request, Micros unix_time) {
  Grant grant = leases_.attach(request, context(unix_time));
  grant.clock = clock_;
  grant.present_round = std::max(clock_.round_at(unix_time), highest());
  if (request.segment < plan().home.size()) {
    const std::vector<NodeId>& relays = campus()->segments[request.segment].relays;
    const auto home = std::ranges::find(relays, plan().home[request.segment]);
    if (home != relays.end()) grant.home = static_cast<std::uint32_t>(home - relays.begin());
  }
  return grant;
}

bool Ledger::run(const Expire& command, Micros unix_time) {
  if (command.sensors.end_id() > frontiers_.size()) return false;
  command.sensors.for_each([&](SensorId sensor) {
    if (leased(sensor)) leases_.end_holder_of(sensor, LeaseState::lapsed, context(unix_time));
    frontiers_.set_expected(sensor, false);
  });
  return true;
}

bool Ledger::run(const SetCampus& command, Micros unix_time) {
  const Campus& next = *command.campus;
  if (!campus()) {
    // Whole periods since 1970, so that rounds of a minute or an hour start on the minute or hour.
    clock_ = {unix_time - unix_time % next.round_period, next.round_period};
  } else if (next.version != campus()->version + 1 || next.sensors.size() < frontiers_.size()) {
    return false;
  }
  campus_ = command;
  effective_rounds_.resize(next.version, highest());
  frontiers_.grow(next.sensors.size(), highest());
  for (SensorId sensor = 0; sensor < next.sensors.size(); ++sensor) {
    if (!next.sensors[sensor].retired()) continue;
    leases_.end_holder_of(sensor, LeaseState::retired, context(unix_time));
    frontiers_.set_expected(sensor, false);
  }
  plan_ = {};
  return true;
}

bool Ledger::run(const SetPlan& command, Micros /*unix_time*/) {
  if (!fits(command, *campus())) return false;
  plan_ = command;
  return true;
}

void Ledger::save(ByteWriter& out) const {
  encode(out, campus() != nullptr);
  if (!campus()) return;
  encode(out, campus_);
  encode(out, effective_rounds_);
  encode(out, clock_);
  frontiers_.save(out);
  leases_.save(out);
  encode(out, plan_);
}

void Ledger::load(ByteReader& in) {
  *this = {};
  if (!decoded<bool>(in)) return;
  decode(in, campus_);
  decode(in, effective_rounds_);
  decode(in, clock_);
  frontiers_.load(in);
  leases_.load(in, frontiers_.size());
  decode(in, plan_);
  require_format(frontiers_.size() == campus()->sensors.size() &&
                     effective_rounds_.size() == campus()->version &&
                     (plan().home.empty() || fits(plan_, *campus())),
                 "a checkpoint does not match its campus");
}

}  // namespace grove
