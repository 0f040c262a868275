#pragma once

#include <array>
#include <functional>
#include <span>

#include "protocol/ledger/completeness.h"
#include "protocol/ledger/lease_table.h"

namespace grove {

// A run of sensors that the ledger treats alike, so that the first can stand for all.
struct Cohort {
  SensorRange sensors;
  Frontiers::Place place;
  LeaseTable::Slot holder = LeaseTable::nobody;  // The last one.
  SegmentId segment = 0;
  bool is_retired = false;

  SensorId size() const { return sensors.end - sensors.first; }
  bool was_ever_leased() const { return holder != LeaseTable::nobody; }
};

// Cuts the sensors into cohorts, and keeps what the ledger has worked out for each. It cuts anew only the
// pages whose leases have changed, and asks again only about the cohorts whose lease or rounds have changed.
class Cohorts {
 public:
  // Both may depend only on the cohort, its last holder and the rounds of its track.
  struct Standing {
    Round closed_below = 0;     // The cohort can add nothing before this round.
    Round published_below = 0;  // No row from here on has been complete on its account.
  };
  struct Rules {
    const Frontiers& frontiers;
    const LeaseTable& leases;
    const Campus& campus;
    std::span<const SensorId> ends_of_alike_sensors;
    std::function<Standing(const Cohort&)> standing_of;
    std::function<Round(SensorId)> first_round_of;  // The sensor adds nothing to its series before it.
  };

  // Calls visit(const Cohort&), in order of id.
  template <class Visit>
  void for_each(const Rules& rules, Visit visit) {
    cut_changed_pages(rules);
    for (const Entry& entry : entries_) visit(entry.cohort);
  }
  // The highest of any cohort.
  Round published_below(const Rules& rules);
  // By series: no cohort can add anything before this round. It is no_round for a series without sensors.
  const std::vector<Round>& closed_by_series(const Rules& rules);

 private:
  static constexpr Completeness::SourceId no_source = ~Completeness::SourceId{0};

  struct Entry {
    Cohort cohort;
    // The version of its holder and the number of its track's rounds, when its standing was worked out.
    std::uint64_t holder_version = ~std::uint64_t{0};
    Round track_rounds = 0;
    Standing standing;
    // It becomes a source only when completeness is asked for, which a leader's second ledger never does.
    Completeness::SourceId source = no_source;
  };

  void cut_changed_pages(const Rules& rules);
  void cut(SensorRange sensors, const Rules& rules);
  void update_standings(const Rules& rules);
  void make_source(Entry& entry, const Rules& rules);

  std::vector<Entry> entries_;  // None crosses from one page into the next.
  Completeness completeness_;
  bool lacks_sources_ = false;
  Round published_below_ = 0;
  // The counts of changes when the entries were cut, and when their standings were updated.
  std::uint64_t cut_in_ = 0;
  std::array<std::uint64_t, 3> updated_in_{};
};

}  // namespace grove
