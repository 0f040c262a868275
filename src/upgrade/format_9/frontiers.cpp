#include "upgrade/format_9/frontiers.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/assert.h"

namespace grove::format_9 {
namespace {

constexpr std::size_t max_resolutions = 1024;

struct StoredFrontiers {
  std::vector<Round> frontier;
  std::vector<std::uint64_t> incarnation;
  std::vector<std::uint8_t> expected;
  Round final_below = 0;
  Round taken_end = 0;

  GROVE_FIELDS(frontier, incarnation, expected, final_below, taken_end)
};

}  // namespace

const Frontiers::Resolution& Frontiers::resolve(const CoverRef& cover) const {
  const auto known = resolutions_.find(cover.get());
  if (known != resolutions_.end() && !known->second.cover.expired()) return known->second;
  std::erase_if(resolutions_, [](const auto& each) { return each.second.cover.expired(); });
  if (resolutions_.size() == max_resolutions) resolutions_.clear();
  Resolution& resolution = resolutions_[cover.get()] = {cover};
  if (cover->sensors.end_id() > size()) return resolution;

  std::map<TrackId, std::size_t> counts;
  RoundRange valid{0, no_round};
  auto last = counts.end();
  cover->sensors.for_each([&](SensorId id) {
    if (last == counts.end() || last->first != places_[id].track)
      last = counts.try_emplace(places_[id].track).first;
    ++last->second;
    valid.first = std::max(valid.first, places_[id].start);
  });
  if (counts.contains(no_track)) return resolution;
  std::uint64_t incarnation_sum = 0;
  for (const auto& [id, count] : counts) {
    const Track& track = tracks_[id];
    incarnation_sum += track.incarnation * count;
    if (count < track.starts.size()) valid.end = std::min(valid.end, track.starts[count]);
    resolution.tracks.push_back(id);
  }
  const bool fenced = incarnation_sum != cover->incarnation_sum;
  if (fenced) return resolution;
  resolution.valid = valid;
  return resolution;
}

bool Frontiers::take(const Partial& partial) {
  const Resolution& resolution = resolve(partial.cover);
  const RoundRange rounds = partial.rounds;
  if (rounds.first < resolution.valid.first || rounds.end > resolution.valid.end) return false;
  const auto conflicts = [&](TrackId track) { return tracks_[track].rounds.overlaps(rounds); };
  if (std::ranges::any_of(resolution.tracks, conflicts)) return false;
  for (const TrackId track : resolution.tracks) add_rounds(track, rounds);
  note_taken(rounds);
  return true;
}

void Frontiers::add_rounds(TrackId track, RoundRange rounds) {
  tracks_[track].rounds.add(rounds);
  foremost_ = std::max(foremost_, rounds.end);
  if (rounds.first > track_frontiers_[track]) return;
  track_frontiers_[track] = tracks_[track].rounds.first_missing();
  lowest_track_frontier_.reset();
}

void Frontiers::touch_all_pages() {
  page_versions_.resize((size() + page_sensors - 1) / page_sensors);
  for (std::uint64_t& version : page_versions_) ++version;
}

void Frontiers::grow(std::size_t sensor_count, Round first_round, bool expected) {
  places_.resize(sensor_count, {.start = first_round, .expected = expected});
  touch_all_pages();
  forget_caches();
}

RoundSet Frontiers::pass_on_holes(const SensorSet& sensors, bool wanted) {
  const auto first = past_holes_.find(sensors.ranges().front().first);
  const RoundSet common = first == past_holes_.end() ? RoundSet() : first->second;
  sensors.for_each([&](SensorId id) {
    const auto own = past_holes_.find(id);
    wanted &= own != past_holes_.end() && own->second == common;
  });
  sensors.for_each([&](SensorId id) {
    const auto own = past_holes_.extract(id);
    if (own && !wanted) edit(id).start = std::max(places_[id].start, own.mapped().end());
  });
  return wanted ? common : RoundSet();
}

void Frontiers::bring_back(SensorId sensor, Round round) {
  GROVE_ASSERT(!leased(sensor) && !past_holes_.contains(sensor) && round >= final_below_);
  edit(sensor).start = round;
}

void Frontiers::open(const SensorSet& sensors, std::uint64_t incarnation, const RoundSet& reported) {
  sensors.for_each([&](SensorId id) {
    GROVE_ASSERT(!leased(id) && !past_holes_.contains(id));
    edit(id) = {std::max(places_[id].start, final_below_)};
  });
  add_track(sensors, incarnation);
  for (const RoundRange rounds : reported.ranges())
    add_rounds(places_[sensors.ranges().front().first].track, rounds);
}

void Frontiers::add_track(const SensorSet& sensors, std::uint64_t incarnation) {
  if (unused_tracks_.empty()) {
    unused_tracks_.push_back(static_cast<TrackId>(tracks_.size()));
    tracks_.emplace_back();
    track_frontiers_.emplace_back();
  }
  const TrackId id = unused_tracks_.back();
  unused_tracks_.pop_back();
  Track& track = tracks_[id] = {.incarnation = incarnation};
  sensors.for_each([&](SensorId sensor) {
    edit(sensor).track = id;
    track.starts.push_back(places_[sensor].start);
  });
  std::ranges::sort(track.starts);
  track_frontiers_[id] = 0;
  add_rounds(id, {0, track.starts.front()});
  forget_caches();
}

void Frontiers::close(const SensorSet& sensors) {
  const TrackId id = places_[sensors.ranges().front().first].track;
  GROVE_ASSERT(id != no_track && tracks_[id].starts.size() == sensors.size());
  RoundSet past_holes;
  for (const RoundRange rounds : tracks_[id].rounds.ranges()) {
    if (rounds.first > 0) past_holes.add(rounds);
  }
  sensors.for_each([&](SensorId sensor) {
    edit(sensor) = {frontier(sensor)};
    if (!past_holes.empty()) past_holes_[sensor] = past_holes;
  });
  tracks_[id] = {};
  track_frontiers_[id] = no_round;
  unused_tracks_.push_back(id);
  forget_caches();
}

void Frontiers::reincarnate(SensorId sensor, std::uint64_t incarnation) {
  GROVE_ASSERT(leased(sensor));
  tracks_[places_[sensor].track].incarnation = incarnation;
  forget_caches();
}

void Frontiers::skip_to(SensorId sensor, Round round) {
  GROVE_ASSERT(leased(sensor));
  add_rounds(places_[sensor].track, {0, round});
}

void Frontiers::set_expected(SensorId sensor, bool expected) {
  GROVE_ASSERT(expected || !leased(sensor));
  edit(sensor).expected = expected;
}

void Frontiers::forget_caches() {
  if (!resolutions_.empty()) resolutions_.clear();
  idle_.reset();
  lowest_track_frontier_.reset();
}

Frontiers::Idle Frontiers::idle_in(std::size_t page) const {
  Idle idle;
  for (const Place& place :
       std::span(places_).subspan(page * page_sensors) | std::views::take(page_sensors)) {
    if (place.track != no_track) continue;
    if (place.expected) idle.lowest_expected = std::min(idle.lowest_expected, place.start);
    if (idle.counts.empty() || idle.counts.back().first != place.start)
      idle.counts.emplace_back(place.start, 0);
    ++idle.counts.back().second;
  }
  return idle;
}

const Frontiers::Idle& Frontiers::idle() const {
  if (idle_) return *idle_;
  Idle& all = idle_.emplace(Idle{});
  idle_pages_.resize(page_versions_.size());
  for (std::size_t page = 0; page < idle_pages_.size(); ++page) {
    auto& [version, idle] = idle_pages_[page];
    if (std::exchange(version, page_versions_[page]) != page_versions_[page]) idle = idle_in(page);
    all.lowest_expected = std::min(all.lowest_expected, idle.lowest_expected);
    all.counts.insert(all.counts.end(), idle.counts.begin(), idle.counts.end());
  }
  return all;
}

Round Frontiers::spoken_below() const {
  if (!lowest_track_frontier_)
    lowest_track_frontier_ = track_frontiers_.empty() ? no_round : std::ranges::min(track_frontiers_);
  const Round lowest = std::min(*lowest_track_frontier_, idle().lowest_expected);
  return std::max(final_below_, lowest == no_round ? taken_end_ : lowest);
}

Round Frontiers::reached_by(std::size_t sensor_count, const SensorSet& left_out) const {
  std::vector<std::pair<Round, std::size_t>> counts = idle().counts;
  for (TrackId id = 0; id < tracks_.size(); ++id) {
    const std::vector<Round>& starts = tracks_[id].starts;
    auto waiting = std::ranges::upper_bound(starts, track_frontiers_[id]);
    counts.emplace_back(track_frontiers_[id], waiting - starts.begin());
    for (; waiting != starts.end(); ++waiting)
      counts.emplace_back(tracks_[id].rounds.first_missing(*waiting), 1);
  }
  std::ranges::sort(counts, std::greater());
  std::map<Round, std::size_t> left_out_at;
  left_out.for_each([&](SensorId id) { ++left_out_at[frontier(id)]; });
  std::size_t so_far = 0;
  for (const auto& [round, count] : counts) {
    so_far += count;
    if (const auto uncounted = left_out_at.extract(round)) sensor_count += uncounted.mapped();
    if (so_far >= sensor_count) return round;
  }
  return 0;
}

void Frontiers::save(ByteWriter& out) const {
  StoredFrontiers stored{.final_below = final_below_, .taken_end = taken_end_};
  for (const Place& place : places_) {
    stored.frontier.push_back(place.start);
    stored.incarnation.push_back(place.track == no_track ? 0 : tracks_[place.track].incarnation);
    stored.expected.push_back(place.expected ? 1 : 0);
  }
  encode(out, stored);
  std::map<std::uint64_t, const RoundSet*> by_incarnation;
  for (const Track& track : tracks_) {
    if (!track.starts.empty()) by_incarnation[track.incarnation] = &track.rounds;
  }
  for (const auto& [incarnation, rounds] : by_incarnation) encode(out, *rounds);
  out.number(past_holes_.size());
  for (const auto& [sensor, rounds] : past_holes_) {
    encode(out, sensor);
    encode(out, rounds);
  }
}

void Frontiers::load(ByteReader& in) {
  GROVE_ASSERT(size() == 0);
  const auto stored = decoded<StoredFrontiers>(in);
  const std::size_t sensor_count = stored.frontier.size();
  require_format(stored.incarnation.size() == sensor_count && stored.expected.size() == sensor_count,
                 "a checkpoint's tables of sensors differ in length");
  const auto is_possible = [](Round round) { return round <= no_round; };
  require_format(is_possible(stored.final_below) && is_possible(stored.taken_end) &&
                     std::ranges::all_of(stored.frontier, is_possible),
                 "a checkpoint has an impossible round");
  std::map<std::uint64_t, SensorSet> leases;
  for (SensorId sensor = 0; sensor < sensor_count; ++sensor) {
    require_format(stored.incarnation[sensor] == 0 || stored.expected[sensor] != 0,
                   "a checkpoint has a leased sensor that is not expected");
    places_.push_back({stored.frontier[sensor], no_track, stored.expected[sensor] != 0});
    if (stored.incarnation[sensor] != 0) leases[stored.incarnation[sensor]].append(sensor);
  }
  touch_all_pages();
  for (const auto& [incarnation, sensors] : leases) {
    add_track(sensors, incarnation);
    const auto rounds = decoded<RoundSet>(in);
    for (const RoundRange range : rounds.ranges())
      add_rounds(static_cast<TrackId>(tracks_.size() - 1), range);
  }
  for (std::size_t left = in.count(); left > 0; --left) {
    const auto sensor = decoded<SensorId>(in);
    require_format(sensor < size() && !leased(sensor),
                   "a checkpoint has holes of a sensor that cannot have any");
    decode(in, past_holes_[sensor]);
  }
  final_below_ = stored.final_below;
  taken_end_ = stored.taken_end;
}

bool Frontiers::is_lease(const SensorSet& sensors, std::uint64_t incarnation) const {
  const TrackId id = places_[sensors.ranges().front().first].track;
  bool is_whole =
      id != no_track && tracks_[id].incarnation == incarnation && tracks_[id].starts.size() == sensors.size();
  sensors.for_each([&](SensorId sensor) { is_whole &= places_[sensor].track == id; });
  return is_whole;
}

}  // namespace grove::format_9
