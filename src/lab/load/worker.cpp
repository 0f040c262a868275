#include "lab/load/worker.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "lab/load/feeder.h"
#include "lab/load/logged_segment.h"

namespace grove::load {
namespace {

constexpr Micros board_interval = 20 * millisecond;
constexpr Micros report_interval = 100 * millisecond;
// Thousands of handshakes at once on one thread would each outlast its dial's patience.
constexpr std::size_t max_attaching = 128;
constexpr Micros attach_patience = 2 * second;

class Worker {
 public:
  Worker(const Campus& campus, const LoadOptions& options, Board& board)
      : bench_{campus, options, board, loop_} {}

  void add_lanes(const Deployment& deployment, std::span<const Lane> lanes) {
    if (!bench_.options.loggers.empty())
      spool_.emplace(bench_, lanes, deployment.dir() / fmt::format("load-spool-{}", getpid()));
    NetworkSettings network;
    for (const Lane& lane : lanes) {
      const auto [leader, is_first] = leaders_.emplace(lane.segment, feeders_.size());
      if (is_first) network = deployment.source_network(bench_.campus.segments[lane.segment].name);
      make_room_to_attach();
      if (spool_) {
        feeders_.push_back(std::make_unique<LoggedSegment>(bench_, lane, network, *spool_));
      } else {
        feeders_.push_back(std::make_unique<Feeder>(bench_, lane, network));
      }
      attaching_.emplace(feeders_.back().get(), EventLoop::now() + attach_patience);
      if (lane.lateness > 0) feeder_at(leader->second).lead(feeder_at(feeders_.size() - 1));

      const auto living = std::ranges::count(lane.sensors, false, &LoadSensor::dead);
      bench_.record.readings_per_round += living * (1 - bench_.options.skip_share);
      bench_.record.sensors += lane.sensors.size();
      ++bench_.record.connections;
    }
  }

  check::LoadRecord run() {
    for (Micros next_report = 0; !bench_.board.give_up;) {
      loop_.run_once(EventLoop::now() + board_interval);
      follow_board();
      if (EventLoop::now() < next_report) continue;
      next_report = EventLoop::now() + report_interval;
      for (const auto& feeder : feeders_) feeder->report();
      if (std::ranges::all_of(feeders_, &Offerer::finished)) break;
    }
    for (const auto& feeder : feeders_) feeder->close();
    for (const auto& [segment, tally] : bench_.tallies) {
      if (tally.last_fault) {
        bench_.record.victims_resent += tally.exposure.resent;
      } else {
        bench_.record.bystanders += tally.exposure;
      }
    }
    return std::move(bench_.record);
  }

 private:
  // Loggers go with neither late sensors nor wrong clocks.
  Feeder& feeder_at(std::size_t position) { return dynamic_cast<Feeder&>(*feeders_[position]); }

  void make_room_to_attach() {
    while (attaching_.size() >= max_attaching) {
      loop_.run_once(EventLoop::now() + board_interval);
      const Micros now = EventLoop::now();
      std::erase_if(attaching_,
                    [&](const auto& item) { return item.first->was_attached() || now > item.second; });
    }
  }

  void follow_board() {
    if (!bench_.board.started) return;
    const Micros stop_at = bench_.board.stop_offering_at;
    if (!bench_.started || stop_at != known_stop_at_) {
      bench_.record.terms = bench_.board.terms;
      bench_.started = true;
      known_stop_at_ = stop_at;
      for (const auto& feeder : feeders_) feeder->wake();
    }
    const std::span faults = bench_.board.faults_so_far();
    for (; known_faults_ < faults.size(); ++known_faults_) {
      const FaultNotice& fault = faults[known_faults_];
      for (const auto& [segment, position] : leaders_) {
        if (!fault.segments[segment]) continue;
        bench_.tallies[segment].last_fault = known_faults_;
        using enum FaultNotice::SourceFault;
        if (fault.source_fault == ahead) feeder_at(position).run_ahead();
        if (fault.source_fault == crash || fault.source_fault == twin)
          waiting_faults_[position] = fault.source_fault;
      }
    }
    std::erase_if(waiting_faults_, [&](const auto& fault) { return replace(fault.first, fault.second); });
  }

  bool replace(std::size_t position, FaultNotice::SourceFault fault) {
    std::unique_ptr<Offerer> other = feeders_[position]->make_successor(fault);
    if (!other) return false;
    std::swap(feeders_[position], other);
    if (fault == FaultNotice::SourceFault::twin && !spool_) feeders_.push_back(std::move(other));
    return true;
  }

  EventLoop loop_;
  Workbench bench_;
  std::optional<LoadSpool> spool_;
  std::vector<std::unique_ptr<Offerer>> feeders_;
  std::map<SegmentId, std::size_t> leaders_;  // Where each segment's first lane is in feeders_.
  std::map<const Offerer*, Micros> attaching_;
  Micros known_stop_at_ = never;
  std::size_t known_faults_ = 0;
  // A source that is still recovering from one fault takes the next afterwards.
  std::map<std::size_t, FaultNotice::SourceFault> waiting_faults_;
};

}  // namespace

check::LoadRecord run_worker(const Deployment& deployment, const Campus& campus, const LoadOptions& options,
                             std::span<const Lane> lanes, Board& board) {
  Worker worker(campus, options, board);
  worker.add_lanes(deployment, lanes);
  return worker.run();
}

}  // namespace grove::load
