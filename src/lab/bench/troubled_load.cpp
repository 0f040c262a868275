#include "lab/bench/troubled_load.h"

#include <fmt/core.h>

#include <array>
#include <cmath>
#include <numeric>
#include <random>

namespace grove::bench {
namespace {

constexpr std::size_t least_sites = 4;  // One for each kind of outage, and one to take turns with.
constexpr double absent_share = 0.01;
constexpr double storm_share = 0.09;
constexpr Micros storm_length = 600 * second;
constexpr Micros outage_gap = 10 * second;
constexpr Micros shortest_outage = 5 * second;
constexpr Micros longest_outage = 60 * second;
constexpr Micros leaders_absence = 10 * second;
// In sixtieths of the measured time: after the storm, within it, and near the end. A short run has only the
// first ones, or it would measure little but elections.
constexpr std::array<Micros, 3> leaders_deaths{45, 20, 54};
constexpr Micros least_time_for_a_death = 60 * second;
constexpr Micros first_edit = 90 * second;
constexpr Micros edit_gap = 120 * second;

std::vector<std::size_t> take_last(std::vector<std::size_t>& sites, double count) {
  std::vector<std::size_t> taken(sites.end() - std::max(std::lround(count), 1L), sites.end());
  sites.resize(sites.size() - taken.size());
  return taken;
}

}  // namespace

std::vector<Outage> draw_outages(std::size_t site_count, const load::LoadOptions& load) {
  if (site_count < least_sites) {
    throw UserError(fmt::format(R"(the troubled load needs {} sites, and the segments' "x-gateway" gives {})",
                                least_sites, site_count));
  }
  std::mt19937_64 random(load.seed);
  std::vector<std::size_t> sites(site_count);
  std::iota(sites.begin(), sites.end(), 0);
  std::ranges::shuffle(sites, random);

  const Micros start = load.warm_up_time();
  const Micros end = start + load.measured;
  const Micros stop = end + load.run_on(false);
  const auto fitted = [&](Micros length) { return std::min(length, load.measured / 3); };
  const Micros storm_at = start + load.measured / 6;
  using enum Outage::Kind;
  std::vector<Outage> outages{
      {throughout, 0, stop, take_last(sites, absent_share * site_count)},
      {storm, storm_at, storm_at + fitted(storm_length), take_last(sites, storm_share * site_count)}};
  std::uniform_int_distribution length(fitted(shortest_outage), fitted(longest_outage));
  for (Micros at = start; at < end; at += outage_gap)
    outages.push_back(
        {single, at, std::min(at + length(random), stop), {sites[outages.size() % sites.size()]}});
  return outages;
}

FaultSchedule troubled_faults(Micros measured) {
  FaultSchedule faults{{.at = measured / 8 * 5,
                        .fault = {.a = std::string(target::twentieth_of_gateways)},
                        .source_fault = SourceFault::crash}};
  const auto deaths = std::clamp<std::size_t>(measured / least_time_for_a_death, 1, leaders_deaths.size());
  for (const Micros sixtieths : std::span(leaders_deaths).first(deaths)) {
    faults.push_back({.at = measured * sixtieths / 60,
                      .lasts = std::min(leaders_absence, measured / 8),
                      .fault = {lab::Fault::Kind::kill, std::string(target::leader)}});
  }
  for (Micros at = first_edit; at < measured && faults.size() < load::Board::max_faults; at += edit_gap) {
    faults.push_back(
        {.at = at, .fault = {.a = std::string(target::segment)}, .source_fault = SourceFault::edit});
  }
  std::ranges::sort(faults, {}, &ScheduledFault::at);
  return faults;
}

}  // namespace grove::bench
