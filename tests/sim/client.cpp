#include "sim/client.h"

namespace grove::sim {

Client::Client(Stage& stage, const Workload& workload, std::vector<SensorId> sensors,
               std::uint64_t first_tick, std::uint64_t end_tick, Micros lateness)
    : host(stage.network.add_host(
          {Peer::Role::source, stage.campus->segments[stage.campus->sensors[sensors.front()].segment].name})),
      stage_(stage),
      workload_(workload),
      sensors_(std::move(sensors)),
      config_(source_config(*stage.campus, sensors_, stage.random.bits() | 1)),
      answered_below_(sensors_.size()),
      next_tick_(first_tick),
      end_tick_(end_tick),
      lateness_(lateness),
      passed_(workload.round_of_tick(first_tick)) {
  start();
  tick();
}

void Client::start() {
  if (stopped_ && spool_.empty()) return;
  config_.first_round = spool_.empty() ? passed_ : spool_.begin()->first;
  source_.emplace(config_, host, [this](const VerdictRun& run) { on_verdicts(run); });
  for (const auto& [round, row] : spool_) {
    if (source_->submit(round, row.values)) throw Violation("a restarted source refuses its own spool");
  }
  source_->skip_to(passed_);
  host.start(*source_);
}

void Client::crash() {
  config_.token_was_granted |= source_->attached();
  stopped_ |= source_->stopped();
  host.crash(!stage_.random.one_in(4));
  source_.reset();
}

void Client::say_goodbye() {
  if (!host.running()) return;
  stopped_ = true;
  source_->say_goodbye();
  host.wake();
}

void Client::tick() {
  stopped_ |= host.up() && source_->stopped();
  if (stopped_ || next_tick_ >= end_tick_) return;
  const Micros due = stage_.network.now() - lateness_;
  if (host.running() && due >= workload_.start) {
    for (; next_tick_ <= workload_.tick_at(due) && next_tick_ < end_tick_; ++next_tick_) {
      offer(workload_.round_of_tick(next_tick_));
    }
    host.wake();
  }
  const Micros next_due = workload_.start + static_cast<Micros>(next_tick_) * workload_.period + lateness_;
  stage_.network.at(std::max(next_due, stage_.network.now() + workload_.period / 2), [this] { tick(); });
}

void Client::offer(Round round) {
  Random& random = stage_.random;
  passed_ = round + 1;
  if (random.one_in(workload_.skip_one_in)) return source_->skip_to(passed_);
  Row row{.taken_at = stage_.network.now()};
  for (const SourceSensor& sensor : config_.sensors) {
    const bool skips = random.one_in(workload_.skip_one_in);
    row.values.push_back(skips              ? no_reading
                         : random.one_in(8) ? sensor.steps
                                            : random.below(sensor.steps + 1));
    row.answered.push_back(skips);
  }
  if (source_->submit(round, row.values)) throw Violation("a running source refuses a plain round");
  spool_[round] = std::move(row);
}

void Client::on_verdicts(const VerdictRun& run) {
  for (auto next = spool_.lower_bound(run.rounds.first);
       next != spool_.end() && next->first < run.rounds.end;) {
    auto& [round, row] = *next;
    for (std::uint32_t position = run.first_sensor; position < run.end_sensor; ++position) {
      if (row.values[position] == no_reading) continue;
      if (row.answered[position]) throw Violation("a reading has two verdicts");
      row.answered[position] = true;
      refusals_ += run.verdict == Verdict::saved ? 0 : 1;
      if (std::exchange(answered_below_[position], round + 1) > round)
        throw Violation("verdicts are out of order");
      if (!stage_.audited) continue;
      stage_.auditor.on_verdict(config_.token, round, sensors_[position], row.values[position], run.verdict);
    }
    longest_wait_ = std::max(longest_wait_, stage_.network.now() - row.taken_at);
    next = std::ranges::count(row.answered, false) == 0 ? spool_.erase(next) : std::next(next);
  }
}

}  // namespace grove::sim
