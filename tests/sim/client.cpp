#include "sim/client.h"

namespace grove::sim {

Client::Client(Stage& stage, const Workload& workload, std::vector<SensorId> sensors,
               std::uint64_t first_tick, std::uint64_t end_tick, Micros lateness, bool binding)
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
  if (binding) {
    config_.binding.emplace();
    seal_lag_ = stage.random.pick({0, 3, 50, 10'000});
  }
  start();
  tick();
}

void Client::start() {
  if (stopped_ && spool_.empty() && !config_.binding) return;
  config_.first_round = spool_.empty() ? passed_ : spool_.begin()->first;
  source_.emplace(
      config_, host, [this](const VerdictRun& run) { on_verdicts(run); },
      std::bind_front(&Client::on_supplement_verdicts, this));
  for (const auto& [round, row] : spool_) {
    if (source_->submit(round, row.values)) throw Violation("a restarted source refuses its own spool");
  }
  source_->skip_to(passed_);
  if (config_.binding) {
    for (const Addition& late : late_) source_->supplement(late);
    source_->seal(config_.binding->sealed_below);
    if (stopped_) source_->say_goodbye();
  }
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
    if (config_.binding) supplement_and_seal();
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
    if (skips && config_.binding)
      holes_.push_back(Addition::reading(round, row.answered.size(), random.below(sensor.steps + 1)));
    row.answered.push_back(skips);
  }
  if (source_->submit(round, row.values)) throw Violation("a running source refuses a plain round");
  spool_[round] = std::move(row);
  ++offered_rounds_;
}

void Client::supplement_and_seal() {
  Round& sealed_below = config_.binding->sealed_below;
  std::erase_if(holes_, [&](const Addition& hole) {
    if (hole.rounds.first < sealed_below) return true;
    if (!source_->attached() || hole.rounds.first < source_->start_of(hole.position) ||
        !stage_.random.one_in(4))
      return false;
    std::uint32_t end = 0;
    const auto run = std::ranges::find_if(
        source_->runs(), [&](const LeaseRun& one) { return (end += one.count) > hole.position; });
    if (run->taken.contains(hole.rounds.first)) return true;
    late_.push_back(hole);
    source_->supplement(hole);
    return true;
  });
  const Round patience = passed_ - std::min(passed_, next_tick_ < end_tick_ ? seal_lag_ : 0);
  sealed_below = std::max({sealed_below, patience, holes_.empty() ? passed_ : holes_.front().rounds.first});
  source_->seal(sealed_below);
}

void Client::on_supplement_verdicts(std::uint64_t first, std::uint64_t end, Verdict verdict) {
  if (first != config_.binding->first_supplement || end - first > late_.size())
    throw Violation("verdicts are out of order");
  if (verdict != Verdict::saved) throw Violation("a supplement is refused");
  for (; first < end; ++first, late_.pop_front()) {
    const auto& [rounds, steps, position, kind] = late_.front();
    if (stage_.audited)
      stage_.auditor.on_verdict(config_.token, rounds.first, sensors_[position], steps, verdict);
  }
  config_.binding->first_supplement = end;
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
