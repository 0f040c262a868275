#include "nodes/api/absences.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <span>

#include "model/campus/lookup.h"
#include "nodes/api/phrases.h"
#include "results/row_writer.h"

namespace grove {
namespace {

constexpr std::size_t max_described = 3;
// Sites are listed by these ages, so that those which are always away hide no new outage.
constexpr std::array<Micros, 4> least_ages = {86'400 * second, 3600 * second, 600 * second, 0};

// Under both tags, buildings of different sites may have one name.
std::string site_in(const Tags& tags) {
  std::string name;
  for (const auto& [tag, value] : tags) {
    if (is_site_tag(tag)) name += (name.empty() ? "" : " / ") + value;
  }
  return name;
}

std::string site_of(const Campus& campus, const Segment& segment) {
  std::map<std::uint32_t, SensorId> examples;  // By their own tags.
  for (const SensorId id : segment.sensors) examples.try_emplace(campus.sensors[id].own_tags, id);
  std::set<std::string> sites;
  for (const auto& [tags, id] : examples) sites.insert(site_in(sensor_tags(campus, id)));
  return sites.size() == 1 && !sites.contains("") ? *sites.begin() : segment.name;
}

// The absences of one source.
struct AbsentSource : Absence {
  std::vector<std::string> segments;
};

std::vector<AbsentSource> absent_sources(const Health& health) {
  std::vector<AbsentSource> sources;
  // The places of gateways in `sources`, by their journals and by what their remedy depends on.
  std::map<std::tuple<std::vector<JournalId>, bool, bool>, std::size_t> gateways;
  for (const Absence& absence : health.sensors.absences) {
    const SegmentId segment = absence.segment;
    std::size_t place = sources.size();
    if (const auto journals = health.copies.journals_of(segment); absence.bound && !journals.empty()) {
      place =
          gateways.try_emplace({journals, health.is_cut_off(segment), health.has_copy_left(segment)}, place)
              .first->second;
    }
    AbsentSource* const source =
        place < sources.size() ? &sources[place] : &sources.emplace_back(AbsentSource{absence});
    source->closed_below = std::min(source->closed_below, absence.closed_below);
    source->segments.push_back(health.view.campus().segments[absence.segment].name);
  }
  return sources;
}

// Others of its sensors have gone on reporting. A gateway's absence counts all the same, as it may hold
// readings.
bool is_in_live_segment(const Absence& absence, const Health& health) {
  const Campus& campus = health.view.campus();
  return !absence.bound && std::ranges::any_of(campus.segments[absence.segment].sensors, [&](SensorId id) {
    return health.sensors.records[id].heard_at > absence.since &&
           !std::ranges::binary_search(health.sensors.silent, id);
  });
}

// A segment does not tell which of several gateways is meant.
std::string ids_for(SegmentId segment, const Health& health) {
  const std::vector<JournalId> journals = health.copies.journals_of(segment);
  if (journals.size() < 2) return "";
  std::vector<std::string> texts;
  texts.reserve(journals.size());
  for (const JournalId journal : journals) texts.push_back(health.copies.names.at(journal));
  return fmt::format(" That segment has the gateways {}, and `grove retire --gateway ID` gives up just one.",
                     some_of(texts));
}

std::string remedy_for(const AbsentSource& absence, const Health& health) {
  const Campus& campus = health.view.campus();
  const std::string to_retire = fmt::to_string(fmt::join(absence.segments, " --segment "));
  const bool cut_off = health.is_cut_off(absence.segment);
  if (absence.bound && health.has_copy_left(absence.segment)) return "One of its two machines is in reach.";
  if (absence.bound && cut_off) return "Mend its relays or links: it keeps its readings until then.";
  const std::string cost =
      cost_of_retiring(*health.view.timeline, absence.segment, absence.bound, absence.closed_below) +
      (absence.segments.size() > 1 ? " The same goes for its other segments." : "") +
      (absence.bound ? ids_for(absence.segment, health) : "");
  if (absence.bound && std::ranges::binary_search(health.copies.with_two_copies, absence.segment)) {
    return fmt::format(
        "It has two copies, and neither is in reach. Start it on each of its machines that is left, with its "
        "spool. Only if both "
        "spools are gone for good, run `grove retire --segment {}` before that. {}",
        to_retire, cost);
  }
  if (absence.bound) {
    return fmt::format(
        "Bring it back with its spool, which loses nothing. Only if the spool is gone for good, run `grove "
        "retire --segment {}`. {}",
        to_retire, cost);
  }
  if (health.leader.findings.grace_is_paused)
    return "While most sensors are cut off the wait has no limit: mend the relays or links.";
  if (cut_off)
    return fmt::format("They get an outage_s of {}: mend their relays or links.", length_text(campus.outage));
  return fmt::format(
      "They get a grace_s of {}: start their source again. If it is gone for good, `grove retire` ends the "
      "wait. {}",
      length_text(campus.grace), cost);
}

std::string describe(const AbsentSource& absence, const Health& health) {
  return fmt::format("Rounds wait for {} of {}, {} since {} ({}). {}",
                     absence.bound ? "the gateway" : counted(absence.sensors, "sensor"),
                     some_of(absence.segments), health.is_cut_off(absence.segment) ? "cut off" : "absent",
                     time_text(absence.since), length_text(health.now - absence.since),
                     remedy_for(absence, health));
}

// Of sites that went at about the same time.
std::string describe(std::span<const AwaySite> sites, Micros now) {
  std::vector<std::string> names;
  for (const AwaySite& site : sites) {
    names.push_back(site.name);
    if (site.segments < site.all_segments)
      names.back() += fmt::format(" ({} of {} segments)", site.segments, site.all_segments);
  }
  const auto when = [&](const AwaySite& site) {
    return fmt::format("{} ({})", time_text(site.since), length_text(now - site.since));
  };
  return fmt::format("{} away since {}{}: {}.", counted(sites.size(), "site"), when(sites.front()),
                     sites.front().since == sites.back().since ? "" : " to " + when(sites.back()),
                     some_of(names));
}

std::string summary_of(const std::vector<AwaySite>& sites) {
  std::size_t sensors = 0;
  for (const AwaySite& site : sites) sensors += site.sensors;
  const auto cut_off = std::ranges::count(sites, true, &AwaySite::cut_off);
  return fmt::format(
      "Rounds wait for {} with {}{}. A gateway that returns with its spool loses nothing. `grove status "
      "--away` lists them all.",
      counted(sites.size(), "site"), counted(sensors, "sensor"),
      cut_off == 0 ? "" : fmt::format("; failed relays or links cut off {}", counted(cut_off, "site")));
}

}  // namespace

bool is_site_tag(std::string_view tag) {
  return boost::iequals(tag, "site") || boost::iequals(tag, "building");
}

std::vector<std::string> site_names(const Campus& campus) {
  std::vector<std::string> names;
  names.reserve(campus.segments.size());
  for (const Segment& segment : campus.segments) names.push_back(site_of(campus, segment));
  return names;
}

std::vector<AwaySite> away_sites(const Health& health) {
  if (health.sensors.absences.empty()) return {};
  const std::vector<std::string>& names = health.outline->site_names;
  std::vector<AwaySite> sites;
  std::map<std::string, std::size_t> places;
  for (const Absence& absence : health.sensors.absences) {
    if (is_in_live_segment(absence, health)) continue;
    const auto [place, is_new] = places.try_emplace(names[absence.segment], sites.size());
    if (is_new) sites.push_back({.name = place->first, .since = absence.since});
    AwaySite& site = sites[place->second];
    ++site.segments;
    site.sensors += absence.sensors;
    site.cut_off |= health.is_cut_off(absence.segment);
  }
  for (SegmentId segment = 0; segment < names.size(); ++segment) {
    const auto place = places.find(names[segment]);
    if (place != places.end() && !health.view.campus().segments[segment].sensors.empty())
      ++sites[place->second].all_segments;
  }
  // A gateway may owe rounds for a segment that an edit has emptied.
  for (AwaySite& site : sites) site.all_segments = std::max(site.all_segments, site.segments);
  return sites;
}

std::vector<std::string> absence_problems(const Health& health) {
  std::vector<std::string> problems;
  if (health.sensors.absences.size() <= max_described) {
    for (const AbsentSource& source : absent_sources(health)) problems.push_back(describe(source, health));
    return problems;
  }
  const std::vector<AwaySite> sites = away_sites(health);
  if (!sites.empty()) problems.push_back(summary_of(sites));
  auto first = sites.begin();
  for (const Micros age : least_ages) {
    const auto end = std::ranges::upper_bound(first, sites.end(), health.now - age, {}, &AwaySite::since);
    if (first != end) problems.push_back(describe({first, end}, health.now));
    first = end;
  }
  std::size_t sensors = 0;
  std::vector<std::string> live;
  for (const Absence& absence : health.sensors.absences) {
    if (!is_in_live_segment(absence, health)) continue;
    sensors += absence.sensors;
    live.push_back(health.view.campus().segments[absence.segment].name);
  }
  if (live.empty()) return problems;
  problems.push_back(
      fmt::format("Rounds wait for {} of {} whose other sensors report: {}. They get a grace_s of {}.",
                  counted(sensors, "sensor"), counted(live.size(), "segment"), some_of(live),
                  length_text(health.view.campus().grace)));
  return problems;
}

}  // namespace grove
