#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "model/moments/partial.h"
#include "model/moments/round_set.h"

namespace grove::format_9 {

// Which rounds each sensor has reported or skipped. No cell is taken twice, because the sensors of a lease
// share one set of rounds, and a partial is taken only if it has all the started sensors of each lease that
// it touches, under their present incarnations, in rounds that none of those sets holds. Partials may come in
// any order. A sensor's frontier is the first round that it lacks.
class Frontiers {
 public:
  static constexpr SensorId page_sensors = 256;

  // False, with nothing changed, if the partial conflicts.
  bool take(const Partial& partial);

  // New sensors may speak from `first_round` on.
  void grow(std::size_t sensor_count, Round first_round, bool expected = true);
  // Lets a new lease of these sensors fill the holes that the last one left, if that is wanted and they all
  // have the same, and returns the rounds past those. Otherwise the holes stay empty, as skips.
  RoundSet pass_on_holes(const SensorSet& sensors, bool wanted);
  // A sensor that has no lease will start no earlier than this.
  void postpone(SensorId sensor, Round round) { edit(sensor).start = std::max(places_[sensor].start, round); }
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
  // Rounds become final as far as every expected sensor has spoken, and no further than `limit`.
  void finalize(Round limit = no_round) {
    final_below_ = std::max(final_below_, std::min(spoken_below(), limit));
  }
  // A supplement has put readings into these rounds.
  void note_taken(RoundRange rounds) { taken_end_ = std::max(taken_end_, rounds.end); }

  std::size_t size() const { return places_.size(); }
  // For each page of sensors. It rises when the lease, the start or the expectation of any of them changes.
  const std::vector<std::uint64_t>& page_versions() const { return page_versions_; }
  // Whether they share those three.
  bool are_alike(SensorId one, SensorId other) const { return places_[one] == places_[other]; }
  Round frontier(SensorId sensor) const {
    const Place& place = places_[sensor];
    return place.track == no_track ? place.start
           : place.start <= track_frontiers_[place.track]
               ? track_frontiers_[place.track]
               : tracks_[place.track].rounds.first_missing(place.start);
  }
  // All that the lease of this sensor has reported or skipped, and the rounds before its start.
  const RoundSet& rounds_of(SensorId sensor) const { return tracks_.at(places_[sensor].track).rounds; }
  // Earlier leases spoke for the rounds before this.
  Round start_of(SensorId sensor) const { return places_[sensor].start; }
  bool expected(SensorId sensor) const { return places_[sensor].expected; }
  bool leased(SensorId sensor) const { return places_[sensor].track != no_track; }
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
  void load(ByteReader& in);

 private:
  using TrackId = std::uint32_t;
  static constexpr TrackId no_track = ~TrackId{0};

  struct Place {
    Round start = 0;  // Earlier leases spoke for the rounds before it.
    TrackId track = no_track;
    bool expected = true;

    bool operator==(const Place&) const = default;
  };
  // An active lease.
  struct Track {
    RoundSet rounds;
    std::uint64_t incarnation = 0;
    std::vector<Round> starts;  // Of its sensors, sorted.
  };
  // A cover in terms of leases, worked out once, so that a partial costs nothing for each sensor.
  struct Resolution {
    std::weak_ptr<const Cover> cover;  // It may take megabytes, so it is not kept alive.
    std::vector<TrackId> tracks;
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

  Place& edit(SensorId sensor) {
    ++page_versions_[sensor / page_sensors];
    idle_.reset();
    return places_[sensor];
  }
  void touch_all_pages();
  const Resolution& resolve(const CoverRef& cover) const;
  Idle idle_in(std::size_t page) const;
  const Idle& idle() const;
  void add_track(const SensorSet& sensors, std::uint64_t incarnation);
  void add_rounds(TrackId track, RoundRange rounds);
  void forget_caches();

  std::vector<Place> places_;
  std::vector<std::uint64_t> page_versions_;
  std::map<SensorId, RoundSet> past_holes_;  // What sensors without a lease have past their frontiers.
  std::vector<Track> tracks_;
  std::vector<Round> track_frontiers_;  // no_round for one that is unused.
  std::vector<TrackId> unused_tracks_;
  Round final_below_ = 0;
  Round taken_end_ = 0;
  Round foremost_ = 0;

  mutable std::unordered_map<const Cover*, Resolution> resolutions_;
  mutable std::vector<IdlePage> idle_pages_;
  mutable std::optional<Idle> idle_;
  mutable std::optional<Round> lowest_track_frontier_;
};

}  // namespace grove::format_9
