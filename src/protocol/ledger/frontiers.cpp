#include "protocol/ledger/frontiers.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/assert.h"

namespace grove {
namespace {

constexpr std::size_t max_resolutions = 1024;

// Neighbouring sensors that are alike.
struct StoredRun {
  SensorId sensors = 0;
  Round start = 0;
  std::uint64_t incarnation = 0;  // Of their lease, or 0.
  bool expected = false;

  GROVE_FIELDS(sensors, start, incarnation, expected)
};

}  // namespace

// A change of a lease leaves alone the covers that have none of its sensors.
bool Frontiers::still_holds(Resolution& resolution) const {
  if (resolution.cover.expired()) return false;
  const std::uint64_t checked_in = std::exchange(resolution.checked_in, lease_changes_);
  const auto has_changed = [&](TrackId track) { return tracks_[track].changed_in > checked_in; };
  return checked_in == lease_changes_ ||
         (!resolution.tracks.empty() && std::ranges::none_of(resolution.tracks, has_changed));
}

const Frontiers::Resolution& Frontiers::resolve(const CoverRef& cover) const {
  const auto known = resolutions_.find(cover.get());
  if (known != resolutions_.end() && still_holds(known->second)) return known->second;
  std::erase_if(resolutions_, [](const auto& each) { return each.second.cover.expired(); });
  if (resolutions_.size() == max_resolutions) resolutions_.clear();
  Resolution& resolution = resolutions_[cover.get()] = {cover, lease_changes_};
  if (cover->sensors.end_id() > size()) return resolution;

  RoundRange valid{0, no_round};
  std::vector<TrackId> tracks;
  std::vector<std::uint32_t> counts(tracks_.size());  // Of the cover's sensors in each track.
  bool are_all_leased = true;
  for (const SensorRange range : cover->sensors.ranges()) {
    places_.for_each_run(range, [&](SensorRange run, const Place& place) {
      are_all_leased &= place.is_leased();
      if (!place.is_leased()) return;
      if (counts[place.track] == 0) tracks.push_back(place.track);
      counts[place.track] += run.end - run.first;
      valid.first = std::max(valid.first, place.start);
    });
  }
  if (!are_all_leased) return resolution;
  std::uint64_t incarnation_sum = 0;
  for (const TrackId id : tracks) {
    const Track& track = tracks_[id];
    incarnation_sum += track.incarnation * counts[id];
    // The sensors that the cover lacks must be those that start last.
    if (const std::size_t lacking = progress_[id].sensor_count - counts[id]; lacking > 0) {
      const std::vector<Round>& later = track.later_starts;
      valid.end =
          std::min(valid.end, lacking > later.size() ? track.first_start : later[later.size() - lacking]);
    }
  }
  resolution.tracks = std::move(tracks);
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

std::optional<RoundSet> Frontiers::held_of(const CoverRef& cover, const RoundSet& rounds) const {
  const Resolution& resolution = resolve(cover);
  if (rounds.empty() || rounds.ranges().front().first < resolution.valid.first ||
      rounds.end() > resolution.valid.end)
    return std::nullopt;
  std::optional<RoundSet> missing;
  for (const TrackId track : resolution.tracks) {
    RoundSet own;
    for (const RoundRange range : rounds.ranges())
      tracks_[track].rounds.for_each_gap_in(range, [&](RoundRange gap) { own.add(gap); });
    if (missing && own != *missing) return std::nullopt;
    missing = std::move(own);
  }
  RoundSet held;
  for (const RoundRange range : rounds.ranges())
    missing->for_each_gap_in(range, [&](RoundRange run) { held.add(run); });
  return held;
}

void Frontiers::add_rounds(TrackId track, RoundRange rounds) {
  RoundSet& all = tracks_[track].rounds;
  all.add(rounds);
  ++round_changes_;
  progress_[track].round_count = all.size();
  progress_[track].end = all.end();
  foremost_ = std::max(foremost_, rounds.end);
  if (rounds.first > track_frontiers_[track]) return;
  track_frontiers_[track] = all.first_missing();
  lowest_track_frontier_.reset();
}

void Frontiers::set_place(SensorId sensor, const Place& place) {
  page_versions_[sensor / page_sensors] = ++page_changes_;
  idle_.reset();
  places_.set(sensor, place);
}

void Frontiers::set_start(SensorId sensor, Round start) {
  set_place(sensor, {start, places_[sensor].track, places_[sensor].expected});
}

void Frontiers::touch(const SensorSet& sensors) {
  sensors.for_each([&](SensorId id) { page_versions_[id / page_sensors] = ++page_changes_; });
}

void Frontiers::touch_all_pages() {
  page_versions_.assign((size() + page_sensors - 1) / page_sensors, ++page_changes_);
}

void Frontiers::grow(std::size_t sensor_count, Round first_round, bool expected) {
  places_.grow(sensor_count, {.start = first_round, .expected = expected});
  touch_all_pages();
  idle_.reset();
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
    if (own && !wanted) postpone(id, own.mapped().end());
  });
  return wanted ? common : RoundSet();
}

void Frontiers::bring_back(SensorId sensor, Round round) {
  GROVE_ASSERT(!leased(sensor) && !past_holes_.contains(sensor) && round >= final_below_);
  set_start(sensor, round);
}

void Frontiers::open(const SensorSet& sensors, std::uint64_t incarnation, const RoundSet& reported) {
  sensors.for_each([&](SensorId id) {
    GROVE_ASSERT(!leased(id) && !past_holes_.contains(id));
    set_place(id, {std::max(places_[id].start, final_below_)});
  });
  add_track(sensors, incarnation);
  for (const RoundRange rounds : reported.ranges())
    add_rounds(places_[sensors.ranges().front().first].track, rounds);
}

void Frontiers::add_track(const SensorSet& sensors, std::uint64_t incarnation) {
  if (unused_tracks_.empty()) {
    unused_tracks_.push_back(static_cast<TrackId>(tracks_.size()));
    tracks_.emplace_back();
    progress_.emplace_back();
    track_frontiers_.emplace_back();
  }
  const TrackId id = unused_tracks_.back();
  unused_tracks_.pop_back();
  Track& track = tracks_[id] = {.incarnation = incarnation, .first_start = no_round};
  sensors.for_each(
      [&](SensorId sensor) { track.first_start = std::min(track.first_start, start_of(sensor)); });
  sensors.for_each([&](SensorId sensor) {
    if (start_of(sensor) > track.first_start) track.later_starts.push_back(start_of(sensor));
    set_place(sensor, {start_of(sensor), id});
  });
  std::ranges::sort(track.later_starts);
  progress_[id] = {sensors.ranges().front().first, sensors.size()};
  track_frontiers_[id] = 0;
  add_rounds(id, {0, track.first_start});
  note_change_of(id);
}

void Frontiers::close(const SensorSet& sensors) {
  const TrackId id = places_[sensors.ranges().front().first].track;
  GROVE_ASSERT(id != no_track && progress_[id].sensor_count == sensors.size());
  RoundSet past_holes;
  for (const RoundRange rounds : tracks_[id].rounds.ranges()) {
    if (rounds.first > 0) past_holes.add(rounds);
  }
  sensors.for_each([&](SensorId sensor) {
    set_place(sensor, {frontier(sensor)});
    if (!past_holes.empty()) past_holes_[sensor] = past_holes;
  });
  tracks_[id] = {};
  progress_[id] = {};
  track_frontiers_[id] = no_round;
  unused_tracks_.push_back(id);
  note_change_of(id);
}

void Frontiers::reincarnate(SensorId sensor, std::uint64_t incarnation) {
  GROVE_ASSERT(leased(sensor));
  tracks_[places_[sensor].track].incarnation = incarnation;
  note_change_of(places_[sensor].track);
}

void Frontiers::skip_to(SensorId sensor, Round round) {
  GROVE_ASSERT(leased(sensor));
  add_rounds(places_[sensor].track, {0, round});
}

void Frontiers::set_expected(SensorId sensor, bool expected) {
  GROVE_ASSERT(expected || !leased(sensor));
  set_place(sensor, {places_[sensor].start, places_[sensor].track, expected});
}

void Frontiers::note_change_of(TrackId track) {
  tracks_[track].changed_in = ++lease_changes_;
  lowest_track_frontier_.reset();
}

Frontiers::Idle Frontiers::idle_in(SensorId page) const {
  Idle idle;
  places_.for_each_run(sensors_in_page(page), [&](SensorRange run, const Place& place) {
    if (place.is_leased()) return;
    if (place.expected) idle.lowest_expected = std::min(idle.lowest_expected, place.start);
    idle.counts.emplace_back(place.start, run.end - run.first);
  });
  return idle;
}

const Frontiers::Idle& Frontiers::idle() const {
  if (idle_) return *idle_;
  Idle& all = idle_.emplace(Idle{});
  idle_pages_.resize(page_versions_.size());
  for (SensorId page = 0; page < idle_pages_.size(); ++page) {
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
    const std::vector<Round>& starts = tracks_[id].later_starts;
    auto waiting = std::ranges::upper_bound(starts, track_frontiers_[id]);
    counts.emplace_back(track_frontiers_[id], progress_[id].sensor_count - (starts.end() - waiting));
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
  std::vector<StoredRun> runs;
  places_.for_each_run({0, places_.size()}, [&](SensorRange run, const Place& place) {
    const std::uint64_t incarnation = place.is_leased() ? tracks_[place.track].incarnation : 0;
    runs.push_back({run.end - run.first, place.start, incarnation, place.expected});
  });
  encode_all(out, runs, final_below_, taken_end_);
  std::vector<std::pair<std::uint64_t, const RoundSet*>> by_incarnation;
  for (TrackId id = 0; id < tracks_.size(); ++id) {
    if (progress_[id].sensor_count != 0)
      by_incarnation.emplace_back(tracks_[id].incarnation, &tracks_[id].rounds);
  }
  std::ranges::sort(by_incarnation);
  for (const auto& [incarnation, rounds] : by_incarnation) encode(out, *rounds);
  out.number(past_holes_.size());
  for (const auto& [sensor, rounds] : past_holes_) {
    encode(out, sensor);
    encode(out, rounds);
  }
}

void Frontiers::load(ByteReader& in, std::size_t sensor_count) {
  GROVE_ASSERT(size() == 0);
  std::map<std::uint64_t, SensorSet> leases;
  for (const StoredRun& run : decoded<std::vector<StoredRun>>(in)) {
    require_format(run.sensors <= sensor_count - size(), "a checkpoint has more sensors than its campus");
    require_format(run.start <= no_round, "a checkpoint has an impossible round");
    require_format(run.incarnation == 0 || (run.expected && run.sensors > 0),
                   "a checkpoint has a leased sensor that is not expected");
    const SensorRange sensors{places_.size(), places_.size() + run.sensors};
    places_.grow(sensors.end, {run.start, no_track, run.expected});
    if (run.incarnation != 0) leases[run.incarnation].append(sensors);
  }
  final_below_ = in.number(no_round);
  taken_end_ = in.number(no_round);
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
}

bool Frontiers::is_lease(const SensorSet& sensors, std::uint64_t incarnation) const {
  const TrackId id = places_[sensors.ranges().front().first].track;
  bool is_whole = id != no_track && tracks_[id].incarnation == incarnation &&
                  progress_[id].sensor_count == sensors.size();
  sensors.for_each([&](SensorId sensor) { is_whole &= places_[sensor].track == id; });
  return is_whole;
}

}  // namespace grove
