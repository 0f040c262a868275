#include "lab/bench/fault_runner.h"

#include <fmt/core.h>

#include <algorithm>

namespace grove::bench {
namespace {

using check::in_seconds;
using Kind = lab::Fault::Kind;

constexpr auto status_patience = std::chrono::milliseconds(300);
// A large campus can take seconds to give its map, and outages are due meanwhile.
constexpr auto longest_poll = std::chrono::milliseconds(500);

std::vector<NodeId> nodes_in(const nlohmann::json& list) {
  std::vector<NodeId> nodes;
  for (const nlohmann::json& node : list) nodes.push_back(node.is_null() ? no_node : node.get<NodeId>());
  return nodes;
}

}  // namespace

FaultRunner::FaultRunner(lab::Lab& lab, load::Load& load, FaultSchedule schedule, std::uint64_t seed,
                         bool shows_progress)
    : lab_(lab),
      load_(load),
      schedule_(std::move(schedule)),
      shows_progress_(shows_progress),
      targets_(lab.campus(), lab.nodes(), seed),
      editor_(lab.deployment()),
      client_(api_addresses(lab.deployment()), status_patience) {
  if (schedule_.empty()) return;
  view_.plan.home.assign(lab.campus().segments.size(), no_node);
  ask_for_status();
  refresh_view();
  Micros end = 0;
  for (const ScheduledFault& scheduled : schedule_) {
    end = std::max(end, scheduled.at + scheduled.lasts.value_or(load::for_ever));
  }
  const Micros warm_up = load.options().warm_up_time();
  load.expect_trouble(warm_up + schedule_.front().at, warm_up + end + load::fault_window);
  FaultTargets rehearsal = targets_;
  for (const ScheduledFault& scheduled : schedule_) rehearsal.fill_in(scheduled.fault, view_, {});
}

void FaultRunner::ask_for_status() {
  status_ = std::async(std::launch::async, [this] { return client_.status(true); });
}

// While no leader answers, the last view stands.
void FaultRunner::refresh_view() {
  nlohmann::json status;
  try {
    status = status_.get();
  } catch (const ApiUnavailable&) {
    return;
  }
  if (!status["replica"]["leader"].is_null()) view_.leader = status["replica"]["leader"];
  if (!status.contains("map") || status["map"]["trees"].empty()) return;
  view_.plan = {.home = nodes_in(status["map"]["homes"])};
  for (const nlohmann::json& tree : status["map"]["trees"]) {
    view_.plan.trees.push_back({tree["share"], nodes_in(tree["parent"])});
  }
}

void FaultRunner::poll() {
  const Micros now = load_.run_time();
  undo_until(now);
  if (next_ == schedule_.size() || schedule_[next_].at > now - load_.board().terms.warm_up) return;
  if (!status_.valid()) ask_for_status();
  if (status_.wait_for(longest_poll) == std::future_status::ready) strike(schedule_[next_++]);
}

void FaultRunner::strike(const ScheduledFault& scheduled) {
  refresh_view();
  std::set<std::string> struck;
  for (const auto& [time, undo] : undoings_) struck.insert(undo.a);
  const std::vector<lab::Fault> faults = targets_.fill_in(scheduled.fault, view_, struck);
  if (faults.empty()) return;

  std::set<SegmentId> segments;
  for (const lab::Fault& fault : faults) {
    for (const SegmentId segment : segments_crossing(lab_.campus(), view_.plan, fault))
      segments.insert(segment);
  }
  Strike strike{.description = to_string(faults.front(), scheduled.source_fault), .at = load_.run_time()};
  if (faults.size() > 1) strike.description += fmt::format(" and {} more", faults.size() - 1);
  if (scheduled.fault.a != faults.front().a) strike.description += " " + scheduled.fault.a;
  for (const SegmentId segment : segments) strike.sensors += lab_.campus().segments[segment].sensors.size();
  strike.number = load_.announce_fault(std::vector(segments.begin(), segments.end()), scheduled.source_fault,
                                       scheduled.lasts);
  if (scheduled.source_fault == SourceFault::edit) strike.edit = editor_.add_segment_beside(faults.front().a);
  strikes_.push_back(strike);
  if (shows_progress_) fmt::print(stderr, "{:4} s fault: {}\n", strike.at / second, strike.description);
  if (scheduled.source_fault != SourceFault::none) return;

  for (const lab::Fault& fault : faults) {
    lab_.inject(fault);
    std::erase_if(undoings_, [&](const auto& entry) { return entry.second == fault; });
    if (const auto undo = undoing(fault)) {
      undoings_.emplace(scheduled.lasts ? strike.at + *scheduled.lasts : never, *undo);
    }
  }
}

std::optional<lab::Fault> FaultRunner::undoing(const lab::Fault& fault) const {
  switch (fault.kind) {
    case Kind::kill:
    case Kind::wipe:
    case Kind::restore_disk:
      return lab::Fault{Kind::start, fault.a};
    case Kind::pause:
      return lab::Fault{Kind::resume, fault.a};
    case Kind::cut:
    case Kind::cut_from:
    case Kind::cut_to:
    case Kind::rate:
      return lab::Fault{Kind::heal, fault.a, fault.b};
    default:
      return std::nullopt;
  }
}

void FaultRunner::undo_until(Micros time) {
  while (!undoings_.empty() && undoings_.begin()->first <= time) {
    const lab::Fault undo = undoings_.extract(undoings_.begin()).mapped();
    // Another fault on the same node may have left nothing to undo.
    const auto node = std::ranges::find(lab_.nodes(), undo.a, &lab::NodeProcess::name);
    if (undo.kind == Kind::start && lab_.running(*node)) continue;
    if (undo.kind == Kind::resume && !lab_.running(*node)) continue;
    lab_.inject(undo);
  }
}

void FaultRunner::undo_all() {
  if (status_.valid()) strike(schedule_[next_++]);
  undo_until(never);
  for (const Strike& strike : strikes_) {
    if (strike.edit.valid()) strike.edit.wait();
  }
}

check::Figures FaultRunner::figures(const check::History& history) const {
  check::Figures list = check::Figures::array();
  for (const Strike& strike : strikes_) {
    check::Figures& figures =
        list.emplace_back(check::Figures{{"at_s", in_seconds(strike.at - history.load.terms.warm_up)},
                                         {"fault", strike.description},
                                         {"sensors", strike.sensors}});
    try {
      if (strike.edit.valid()) figures["applied_s"] = in_seconds(strike.edit.get());
    } catch (const UserError& error) {
      figures["not_applied"] = error.what();
    }
    const auto waits = history.load.fault_waits.find(strike.number);
    if (waits == history.load.fault_waits.end()) continue;
    figures["saved_p99_ms"] = check::wait_ms(waits->second, 0.99);
    if (history.load.catch_ups.contains(strike.number)) {
      const auto [first, last] = history.load.catch_ups.at(strike.number);
      const Micros undone_at = load_.board().faults.at(strike.number).undone_at;
      figures["first_saved_s"] = in_seconds(first - undone_at);
      figures["caught_up_s"] = in_seconds(last - undone_at);
    }
    const std::optional<Micros> back = check::time_until_rate_is_back(history, strike.at);
    figures["rate_back_s"] = back ? in_seconds(*back) : nullptr;
  }
  return list;
}

}  // namespace grove::bench
