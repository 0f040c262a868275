#pragma once

#include <map>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "model/moments/partial.h"
#include "model/moments/round_set.h"
#include "protocol/ledger/run_table.h"

namespace grove {

// Which rounds each sensor has reported or skipped. No cell is taken twice, because the sensors of a lease
// share one set of rounds, and a partial is taken only if it has all the started sensors of each lease that
// it touches, under their present incarnations, in rounds that none of those sets holds. Partials may come in
// any order. A sensor's frontier is the first round that it lacks.
class Frontiers {
 public:
  // The sensors of an active lease share a track. Replicas may differ in its id, so that decides nothing.
  using TrackId = std::uint32_t;
  static constexpr TrackId no_track = ~TrackId{0};
  static constexpr SensorId page_sensors = 256;

  struct Place {
    Round start = 0;  // Earlier leases spoke for the rounds before it.
    TrackId track = no_track;
    bool expected = true;

    bool is_leased() const { return track != no_track; }
    bool operator==(const Place&) const = default;
  };
  // How far a track has come, in a form that is quick to walk a hundred times a second.
  struct Progress {
    SensorId first_sensor = 0;
    std::uint32_t sensor_count = 0;  // It is 0 for a track that is unused.
    Round round_count = 0;
    Round end = 0;  // Past its newest round.
  };

  // False, with nothing changed, if the partial conflicts.
  bool take(const Partial& partial);
  // Which of `rounds` the log holds for the cover. Nothing if its sensors differ in that, or one is fenced.
  std::optional<RoundSet> held_of(const CoverRef& cover, const RoundSet& rounds) const;

  // New sensors may speak from `first_round` on.
  void grow(std::size_t sensor_count, Round first_round, bool expected = true);
  // Lets a new lease of these sensors fill the holes that the last one left, if that is wanted and they all
  // have the same, and returns the rounds past those. Otherwise the holes stay empty, as skips.
  RoundSet pass_on_holes(const SensorSet& sensors, bool wanted);
  // A sensor that has no lease will start no earlier than this.
  void postpone(SensorId sensor, Round round) { set_start(sensor, std::max(places_[sensor].start, round)); }
  // The opposite. Here alone a sensor gets rounds a second time: Strays says which cells must stay empty.
  void bring_back(SensorId sensor, Round round);
  // Leases sensors that have no lease, each from its frontier or the first open round on. They are expected.
  void open(const SensorSet& sensors, std::uint64_t incarnation, const RoundSet& reported = {});
  void close(const SensorSet& sensors);
  // The lease of this sensor goes on, but takes no more partials of its last incarnation.
  void reincarnate(SensorId sensor, std::uint64_t incarnation);
  // The lease of this sensor skips every round before `round` that it lacks.
  void skip_to(SensorId sensor, Round round);
  void set_expected(SensorId sensor, bool expected);
  // Raises the versions of these sensors' pages, since something else has changed about their leases.
  void touch(const SensorSet& sensors);
  // Rounds become final as far as every expected sensor has spoken, and no further than `limit`.
  void finalize(Round limit = no_round) {
    final_below_ = std::max(final_below_, std::min(spoken_below(), limit));
  }
  // A supplement has put readings into these rounds.
  void note_taken(RoundRange rounds) { taken_end_ = std::max(taken_end_, rounds.end); }

  std::size_t size() const { return places_.size(); }
  // For each page of sensors. It rises when the lease, the start or the expectation of any of them changes.
  const std::vector<std::uint64_t>& page_versions() const { return page_versions_; }
  // The first rises with the version of any page, and the second whenever a track gains rounds.
  std::uint64_t page_changes() const { return page_changes_; }
  std::uint64_t round_changes() const { return round_changes_; }
  SensorRange sensors_in_page(SensorId page) const {
    return {page * page_sensors, std::min((page + 1) * page_sensors, places_.size())};
  }
  const Place& place_of(SensorId sensor) const { return places_[sensor]; }
  // The first sensor after this one that differs from it in one of those three, or `limit` if that comes
  // first.
  SensorId end_of_alike(SensorId sensor, SensorId limit) const { return places_.run_end(sensor, limit); }
  Round frontier(SensorId sensor) const { return frontier(places_[sensor]); }
  Round frontier(const Place& place) const {
    return place.track == no_track ? place.start
           : place.start <= track_frontiers_[place.track]
               ? track_frontiers_[place.track]
               : tracks_[place.track].rounds.first_missing(place.start);
  }
  // Of its track, or 0. It rises with every change of the track's rounds.
  Round round_count(const Place& place) const {
    return place.is_leased() ? progress_[place.track].round_count : 0;
  }
  // Calls visit(const Progress&, const RoundSet&) for each active lease, in no particular order.
  template <class Visit>
  void for_each_track(Visit visit) const {
    for (TrackId id = 0; id < progress_.size(); ++id) {
      if (progress_[id].sensor_count != 0) visit(progress_[id], tracks_[id].rounds);
    }
  }
  // All that the lease of this sensor has reported or skipped, and the rounds before its start.
  const RoundSet& rounds_of(SensorId sensor) const { return tracks_.at(places_[sensor].track).rounds; }
  // Earlier leases spoke for the rounds before this.
  Round start_of(SensorId sensor) const { return places_[sensor].start; }
  bool expected(SensorId sensor) const { return places_[sensor].expected; }
  bool leased(SensorId sensor) const { return places_[sensor].is_leased(); }
  bool is_lease(const SensorSet& sensors, std::uint64_t incarnation) const;
  // Every expected sensor has reported or skipped the rounds before this.
  Round spoken_below() const;
  // No lease has reached a round from here on.
  Round foremost() const { return foremost_; }
  // The highest frontier that at least this many sensors have reached, not counting those `left_out`.
  Round reached_by(std::size_t sensor_count, const SensorSet& left_out) const;
  Round final_below() const { return final_below_; }
  Round highest() const { return std::max(taken_end_, final_below_); }

  void save(ByteWriter& out) const;
  void load(ByteReader& in, std::size_t sensor_count);

 private:
  // An active lease.
  struct Track {
    RoundSet rounds;
    std::uint64_t incarnation = 0;
    std::uint64_t changed_in = 0;  // The count of lease changes when it was last opened, closed or fenced.
    // Its sensors mostly start in the same round, so only the starts that come later are listed, in order.
    Round first_start = 0;
    std::vector<Round> later_starts;
  };
  // A cover in terms of leases, worked out once, so that a partial costs nothing for each sensor.
  struct Resolution {
    std::weak_ptr<const Cover> cover;  // It may take megabytes, so it is not kept alive.
    std::uint64_t checked_in = 0;      // The count of lease changes when it was last known to be true.
    std::vector<TrackId> tracks;       // Empty if any of its sensors has no lease.
    RoundRange valid;  // The rounds in which the cover is exactly those leases' started sensors.
  };
  // The sensors that have no lease.
  struct Idle {
    Round lowest_expected = no_round;
    std::vector<std::pair<Round, std::size_t>> counts;
  };

  struct IdlePage {
    std::uint64_t version = 0;
    Idle idle;
  };

  void set_place(SensorId sensor, const Place& place);
  void set_start(SensorId sensor, Round start);
  void touch_all_pages();
  bool still_holds(Resolution& resolution) const;
  const Resolution& resolve(const CoverRef& cover) const;
  Idle idle_in(SensorId page) const;
  const Idle& idle() const;
  void add_track(const SensorSet& sensors, std::uint64_t incarnation);
  void add_rounds(TrackId track, RoundRange rounds);
  void note_change_of(TrackId track);

  RunTable<Place> places_;
  std::vector<std::uint64_t> page_versions_;
  std::map<SensorId, RoundSet> past_holes_;  // What sensors without a lease have past their frontiers.
  // These three are by track.
  std::vector<Track> tracks_;
  std::vector<Progress> progress_;
  std::vector<Round> track_frontiers_;  // no_round for one that is unused.
  std::vector<TrackId> unused_tracks_;
  std::uint64_t page_changes_ = 0;
  std::uint64_t round_changes_ = 0;
  std::uint64_t lease_changes_ = 0;
  Round final_below_ = 0;
  Round taken_end_ = 0;
  Round foremost_ = 0;

  mutable std::unordered_map<const Cover*, Resolution> resolutions_;
  mutable std::vector<IdlePage> idle_pages_;
  mutable std::optional<Idle> idle_;
  mutable std::optional<Round> lowest_track_frontier_;
};

}  // namespace grove
