#include "protocol/collector/flow_control.h"

#include <algorithm>
#include <cmath>

#include "protocol/collector/orders.h"
#include "protocol/tuning.h"
#include "protocol/wire/crowd_turn.h"

namespace grove {

FlowControl::Heard FlowControl::sum_up_reports(const Surroundings& around, Micros now) {
  const Micros memory =
      std::max(around.tempo.window_time() / 2, standing_time) + credit_.framing.quiet_time();
  std::erase_if(reports_, [&](const auto& item) { return now - item.second.time > memory; });
  if (reports_.empty()) return {};
  Heard heard;
  std::vector<WeightedRound> usual_ms;
  for (const auto& [from, report] : reports_) {
    heard.worst_queue = std::max(heard.worst_queue, report.strain.worst_queue_ms * millisecond);
    usual_ms.push_back({report.strain.usual_queue_ms, 1});
    heard.lag += report.strain.lag_ms * millisecond;
    heard.has_any_queue |= report.strain.has_any_queue;
    heard.wants_credit |= report.strain.wants_credit;
  }
  heard.usual_queue = static_cast<Micros>(weighted_median(usual_ms)) * millisecond;
  heard.lag = heard.lag / std::ssize(reports_) + around.own_lag;
  return heard;
}

void FlowControl::count_crowds(const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::vector<std::size_t> sources(campus.segments.size());
  for (const auto& [token, lease] : ledger.leases().active()) ++sources[lease.segment];
  longest_turn_ = 0;
  for (SegmentId id = 0; id < sources.size(); ++id)
    longest_turn_ = std::max(longest_turn_, crowd_turn(sources[id], Pacer(campus.segments[id].mbps)));
}

// A source that sends in turns gathers the rounds of one, by credit that is up to another old.
std::uint32_t FlowControl::window_rounds(const Tempo& tempo) const {
  const std::uint32_t own = window_.rounds(tempo, most_window_rounds_);
  const double for_turns = tempo.rounds_per_s() * static_cast<double>(2 * longest_turn_) / second;
  return std::max({own, frames_.least_window(most_window_rounds_),
                   static_cast<std::uint32_t>(std::min<double>(own + for_turns, most_window_rounds_))});
}

Tempo FlowControl::stretched(Tempo tempo) const {
  const auto times = static_cast<std::uint32_t>(1 + 2 * credit_.framing.quiet_time() / tempo.window_time());
  tempo.window_rounds *= times;
  tempo.window_ms *= times;
  return tempo;
}

void FlowControl::move_floor(const Ledger& ledger, const Tempo& tempo, Micros now) {
  const Round slowest = ledger.spoken_below();
  const Round window = window_rounds(tempo);
  // Then the sources need not be looked at one by one.
  if (ledger.leases().active().empty() || ledger.frontiers().foremost() <= slowest + window / credit_steps)
    return floor_.set_all_at(slowest);
  sources_.clear();
  ledger.frontiers().for_each_track([&](const Frontiers::Progress& lease, const RoundSet& rounds) {
    sources_.push_back({lease.first_sensor, lease.sensor_count, &rounds, lease.round_count, lease.end});
  });
  floor_.update(sources_, {stretched(tempo), window, is_loaded(), has_queue_, peak_rate_}, now);
}

void FlowControl::measure_rate(const Tempo& tempo, Micros span) {
  const auto gain_of = [](Round round, Round& sampled) {
    return round - std::min(round, std::exchange(sampled, round));
  };
  const Round front_gain = gain_of(front(), sampled_front_);
  const Round floor_gain = gain_of(floor_.floor(), sampled_floor_);
  const Round gain = is_loaded() ? floor_gain : front_gain;
  const double rate = static_cast<double>(gain) * second / static_cast<double>(span);
  // Sources have skipped to the present.
  if (rate > impossible_pace * tempo.rounds_per_s()) return;
  // On long paths rounds come in lumps.
  rate_ += (rate - rate_) *
           sample_weight(span, tempo.window_time() / 2 + 2 * lag_.lag() + credit_.framing.quiet_time() + 1);
  peak_rate_ =
      std::max(rate_, peak_rate_ * (1 - sample_weight(span, std::max(peak_memory, tempo.window_time()))));
}

void FlowControl::adjust(const Ledger& ledger, const Surroundings& around, Micros now) {
  const Micros span = now - std::exchange(adjusted_at_, now);
  Heard heard = sum_up_reports(around, now);
  heard.worst_queue += around.log_queue;
  heard.usual_queue += around.log_queue;
  heard.has_any_queue |= around.log_queue >= full_queue;
  measure_rate(around.tempo, span);
  lag_.observe(heard.lag, span, now);

  has_queue_ = heard.has_any_queue;
  const Round spread = front() - floor_.rear();
  // What victims fell behind during a failure is no sign of overload.
  least_spread_ = heard.has_any_queue && !around.is_crippled ? std::min(least_spread_, spread) : no_round;
  const bool rear_loses_ground = spread > least_spread_ + credit_.window / out_of_step;
  // Busy processors are no overload until they make sources drift apart.
  const bool lacks_processors =
      lag_.lag() >= full_lag && ledger.frontiers().foremost() > floor_.floor() + credit_.window / drifting;
  const std::size_t sources = ledger.leases().active().size();
  const std::size_t nodes = ledger.campus()->nodes.size() + sources;
  // Or until they hold back the sources of a campus that longer frames would relieve.
  const bool needs_convoys =
      heard.wants_credit && lag_.lag() >= busy_lag && FrameSizer::gains_by_convoys(nodes);
  overload_.observe({heard.usual_queue >= full_queue || lacks_processors || needs_convoys,
                     !around.is_crippled && (heard.worst_queue >= full_queue || rear_loses_ground),
                     heard.wants_credit && window_.can_grow()},
                    now);
  window_.adjust({is_loaded(), is_loaded() ? rate_ : peak_rate_,
                  heard.worst_queue + (lacks_processors || needs_convoys ? lag_.lag() : 0), lag_.lag()},
                 around.tempo);
  frames_.adjust({.nodes = nodes,
                  .is_crowd = sources > crowd_size * ledger.campus()->segments.size(),
                  .is_loaded = is_loaded(),
                  .wants_credit = heard.wants_credit,
                  .rounds_per_s = rate_,
                  .peak_rounds_per_s = peak_rate_,
                  .lag = lag_.lag(),
                  .window = window_.rounds(around.tempo, most_window_rounds_),
                  .most_window = most_window_rounds_},
                 now);
}

void FlowControl::update(const Ledger& ledger, const Surroundings& around, Micros now) {
  const Campus& campus = *ledger.campus();
  if (std::exchange(campus_version_, campus.version) != campus.version) {
    most_window_rounds_ = window_limits(campus, ledger.prepared_campus()->runs).most;
    counted_sources_ = 0;
  }
  move_floor(ledger, around.tempo, now);
  Credit next = credit_;
  const bool adjusts = now - adjusted_at_ >= standing_time;
  const std::size_t sources = ledger.leases().active().size();
  if (adjusts && std::exchange(counted_sources_, sources) != sources) count_crowds(ledger);
  if (adjusts) adjust(ledger, around, now);
  next.is_loaded = is_loaded();
  next.floor = floor_.floor();
  // In overload the front is not told, so that nobody above the floor passes for a straggler.
  next.lead = next.is_loaded ? 0 : front() - next.floor;
  next.window = window_rounds(around.tempo);
  next.lag_ms = static_cast<std::uint32_t>(lag_.lag() / millisecond);
  next.framing = frames_.framing();
  if (next == credit_) return;
  credit_ = next;
  ++credit_.serial;
}

Micros FlowControl::next_change() const {
  const bool may_relax = credit_.is_loaded || credit_.framing != Framing{};
  return std::min(floor_.next_change(), may_relax ? adjusted_at_ + standing_time : never);
}

}  // namespace grove
