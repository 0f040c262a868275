#include "lab/check/figures.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace grove::check {
namespace {

constexpr std::array value_names{"uniform", "room", "file"};
constexpr double level_wait_slack_ms = 5;
constexpr Micros rate_before_fault = 3 * second;

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

Figures in_ms(std::optional<Micros> wait) {
  return wait.value_or(never) == never ? Figures()
                                       : Figures(rounded(static_cast<double>(*wait) / millisecond));
}

FinalsTick finals_between(const FinalsRecord& pass, Micros first, Micros end) {
  FinalsTick total;
  const auto end_tick = std::min<std::size_t>(end / finals_tick, pass.ticks.size());
  for (std::size_t tick = first / finals_tick; tick < end_tick; ++tick) {
    total.whole_rounds += pass.ticks[tick].whole_rounds;
    total.readings += pass.ticks[tick].readings;
  }
  return total;
}

// No round of a load with gaps is whole, so its readings count, in units of one round's worth.
double rounds_in(const FinalsTick& finals, const LoadRecord& load) {
  return load.terms.has_gaps() ? ratio(finals.readings, load.readings_per_round) : finals.whole_rounds;
}

// From when a round was first due at any source, for the first round of each span.
WaitHistogram final_waits(const History& history) {
  SpanTable due = history.load.saved;
  SpanTable finals = history.passes.front().finals;
  due.align_with(finals);
  WaitHistogram waits;
  for (std::size_t index = 0; index < due.spans().size(); ++index) {
    const Micros due_at = due.spans()[index].time;
    const Micros final_at = finals.spans()[index].time;
    if (history.load.terms.measures(due_at)) waits.add(final_at == never ? never : final_at - due_at, 1);
  }
  return waits;
}

// Jain's index is 1 when all buildings have the same share of their offers saved.
Figures fairness_of(const LoadRecord& load) {
  std::vector<std::pair<double, std::string>> shares;
  double sum = 0;
  double sum_squares = 0;
  for (const auto& [name, share] : load.buildings) {
    if (share.offered == 0) continue;
    const double saved = shares.emplace_back(ratio(share.saved, share.offered), name).first;
    sum += saved;
    sum_squares += saved * saved;
  }
  if (shares.empty()) return nullptr;
  const auto& [worst, best] = std::ranges::minmax(shares);
  return {{"buildings", shares.size()},
          {"jain_index", rounded(ratio(sum * sum, shares.size() * sum_squares), 4)},
          {"worst_building", worst.second},
          {"worst_saved_share", rounded(worst.first, 4)},
          {"best_saved_share", rounded(best.first, 4)}};
}

void add_refusals(const LoadRecord& load, Figures& figures) {
  std::uint64_t total = 0;
  Figures by_reason = Figures::object();
  for (const auto& [reason, readings] : load.refused) {
    total += readings;
    by_reason[to_string(reason)] = readings;
  }
  figures["refused"] = total;
  figures["refused_by_reason"] = by_reason;
  figures["contested"] = load.contested;
}

void add_exposure(const LoadRecord& load, Figures& figures) {
  figures["bystander_saved_p99_ms"] = wait_ms(load.bystanders.waits, 0.99);
  figures["bystander_readings_resent"] = load.bystanders.resent;
  if (load.fault_waits.empty()) return;
  WaitHistogram after_faults;
  for (const auto& [fault, waits] : load.fault_waits) after_faults += waits;
  figures["victim_saved_p99_ms"] = wait_ms(after_faults, 0.99);
  figures["victim_readings_resent"] = load.victims_resent;
  figures["calm_saved_p99_ms"] = wait_ms(load.calm_waits, 0.99);
}

void add_usage(const Usage& usage, double readings_per_s, Figures& figures) {
  figures.update({{"relay_peak_rss_mb", rounded(usage.relay_peak_rss_mb)},
                  {"replica_peak_rss_mb", rounded(usage.replica_peak_rss_mb)},
                  {"memory_level", usage.memory_level},
                  {"hosts", usage.hosts},
                  {"busiest_host_cpu_share", rounded(usage.busiest_host_cpu_share)},
                  {"cores", {{"relays", 0}, {"replicas", 0}, {"load", 0}, {"checker", 0}}},
                  {"busiest_links", Figures::array()}});
  for (const auto& [kind, used] : usage.cores) figures["cores"][kind] = rounded(used, 3);
  Figures per_reading;
  for (const char* kind : {"relays", "replicas", "load"}) {
    per_reading[kind] =
        rounded(1e9 * ratio(usage.cores.contains(kind) ? usage.cores.at(kind) : 0, readings_per_s));
  }
  figures["cpu_ns_per_reading"] = per_reading;
  for (const LinkUse& link : usage.busiest_links) {
    figures["busiest_links"].push_back({{"from", link.from},
                                        {"to", link.to},
                                        {"mbps", link.mbps},
                                        {"bytes", link.bytes},
                                        {"utilisation", rounded(link.utilisation, 3)}});
  }
}

void add_series(const History& history, Micros end, Figures& figures) {
  const LoadRecord& load = history.load;
  std::vector<double> rates;
  std::vector<double> waits_ms;
  std::vector<double> measured_waits_ms;
  for (Micros time = 0; time + second <= end; time += second) {
    rates.push_back(rounded(rounds_in(finals_between(history.passes.front(), time, time + second), load)));
    const auto index = static_cast<std::size_t>(time / second);
    const SecondOfWaits waits = index < load.seconds.size() ? load.seconds[index] : SecondOfWaits{};
    waits_ms.push_back(rounded(1e3 * ratio(waits.total_wait_s, waits.saved)));
    if (waits.saved > 0 && load.terms.measures(time)) measured_waits_ms.push_back(waits_ms.back());
  }
  const bool can_show_trend = load.terms.measured >= 4 * second;
  figures["waits_level"] = !can_show_trend || is_level(measured_waits_ms, level_wait_slack_ms);
  figures["rounds_by_second"] = rates;
  figures["mean_saved_ms_by_second"] = waits_ms;
}

}  // namespace

double rounded(double value, int decimals) {
  const double scale = std::pow(10, decimals);
  return std::round(value * scale) / scale;
}

Figures in_seconds(Micros time) { return rounded(static_cast<double>(time) / second); }

Figures wait_ms(const WaitHistogram& waits, double quantile) { return in_ms(waits.quantile(quantile)); }

std::optional<Micros> time_until_rate_is_back(const History& history, Micros fault_at) {
  const FinalsRecord& pass = history.passes.front();
  const Micros fault_tick = fault_at / finals_tick * finals_tick;
  const Micros since = std::max<Micros>(fault_tick - rate_before_fault, 0);
  double before = ratio(finals_between(pass, since, fault_tick).readings * 1e6, fault_tick - since);
  // Catching up after an earlier fault can pass a fixed rate, and waiting for one can fall short of it.
  const double offered = history.load.terms.rounds_per_s * history.load.readings_per_round;
  if (offered > 0 && (before > offered || history.load.refused.empty())) before = offered;
  for (Micros time = fault_tick + finals_tick; time < std::ssize(pass.ticks) * finals_tick;
       time += finals_tick) {
    if (pass.ticks[time / finals_tick].readings == 0) continue;
    if (finals_between(pass, time, time + second).readings >= 0.9 * before) return time - fault_at;
  }
  return std::nullopt;
}

bool is_level(std::span<const double> values, double slack) {
  const std::size_t quarter = (values.size() + 3) / 4;
  const auto mean = [&](std::span<const double> part) {
    return ratio(std::accumulate(part.begin(), part.end(), 0.0), quarter);
  };
  return mean(values.last(quarter)) <= 1.2 * mean(values.first(quarter)) + slack;
}

Figures figures_of(const History& history, double bound) {
  const LoadRecord& load = history.load;
  const RunTerms& terms = load.terms;
  const Micros end = std::min(terms.warm_up + terms.measured, max_charted);
  const double seconds = static_cast<double>(end - terms.warm_up) / second;
  const FinalsTick finals = finals_between(history.passes.front(), terms.warm_up, end);
  const double rounds_per_s = ratio(rounds_in(finals, load), seconds);
  const WaitHistogram to_final = final_waits(history);
  const Problems problems = find_problems(history);
  Fingerprint checked;
  for (const auto& span : load.saved.spans()) checked += span.fingerprint;

  Figures figures = {{"rounds_per_s", rounded(rounds_per_s)},
                     {"bound", rounded(bound)},
                     {"share_of_bound", rounded(ratio(rounds_per_s, bound), 4)},
                     {"readings_per_s", std::llround(ratio(finals.readings, seconds))},
                     {"readings_share_of_bound",
                      rounded(ratio(finals.readings, seconds * bound * load.readings_per_round), 4)},
                     {"saved_mean_ms", in_ms(load.on_time_waits.mean())},
                     {"saved_p50_ms", wait_ms(load.on_time_waits, 0.5)},
                     {"saved_p90_ms", wait_ms(load.on_time_waits, 0.9)},
                     {"saved_p99_ms", wait_ms(load.on_time_waits, 0.99)},
                     {"saved_max_ms", wait_ms(load.on_time_waits, 1)},
                     {"final_p50_ms", wait_ms(to_final, 0.5)},
                     {"final_p90_ms", wait_ms(to_final, 0.9)},
                     {"final_p99_ms", wait_ms(to_final, 0.99)}};
  if (terms.late_share > 0) figures["late_saved_p99_ms"] = wait_ms(load.late_waits, 0.99);
  if (terms.rounds_per_s > 0) figures["offer_delay_p99_ms"] = wait_ms(load.offer_delays, 0.99);
  for (const auto& [round_trip, waits] : load.waits_by_round_trip_ms)
    figures["saved_p99_ms_by_rtt"][std::to_string(round_trip)] = wait_ms(waits, 0.99);
  add_exposure(load, figures);
  add_refusals(load, figures);
  figures.update({{"wrong", problems.count},
                  {"problems", problems.described},
                  {"rounds_checked", load.end_round - std::min(load.end_round, terms.first_round)},
                  {"readings_checked", checked.readings},
                  {"passes_over_results", history.passes.size()},
                  {"provisional_rounds_checked", history.passes.back().provisional_rounds},
                  {"epochs", history.passes.front().epochs},
                  {"restarts", history.passes.front().restarts},
                  {"leader_longest_turn_ms", in_ms(history.passes.front().longest_turn)},
                  {"fairness", fairness_of(load)},
                  {"rate", terms.rounds_per_s > 0 ? Figures(rounded(terms.rounds_per_s)) : Figures("max")},
                  {"values", value_names.at(static_cast<std::size_t>(terms.values))},
                  {"skip", terms.skip_share},
                  {"untidy", terms.dead_share > 0},
                  {"connections", load.connections},
                  {"warm_up_s", static_cast<double>(terms.warm_up) / second},
                  {"seconds", seconds},
                  {"seed", terms.seed}});
  std::uint64_t saved = 0;
  for (const auto& [name, share] : load.buildings) saved += share.saved;
  add_usage(load.usage, ratio(saved, seconds), figures);
  add_series(history, end, figures);
  return figures;
}

}  // namespace grove::check
