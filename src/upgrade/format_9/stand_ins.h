#pragma once

#include <map>
#include <memory>
#include <set>

#include "upgrade/format_9/leases.h"
#include "upgrade/format_9/namesakes.h"

namespace grove::format_9 {

// An edit dates a change of ids at the present, but sources follow it earlier or later. A binding lease goes
// on under the old id until its holder has heard, a reading may lie ahead of the clock, and a late one may
// come under the new id. This records the rounds in which an id therefore stands in for the one that the
// campus has in service, or for none, so that results expect each sensor where it counts.
//
// No two ids of a sensor have the same round here, and nothing changes for a round that is final.
class StandIns {
 public:
  // What it reads of the ledger.
  struct Context {
    const Namesakes& namesakes;
    const Leases& leases;
    const Frontiers& frontiers;
    const Strays& strays;
    Round present = 0;
  };

  // An id that no gateway has is out of service from `first` on.
  void follow_retired(SensorId sensor, Round first, const Context& context);
  // Call it whenever leases may have ended or begun.
  void follow_leases(const Context& context);
  // A gateway has this id, which is in service in the rounds of `service`.
  void follow_seat(SensorId sensor, const Seat& seat, RoundRange service, Round final_below,
                   const Namesakes& namesakes);

  bool stands_in(SensorId sensor, Round round) const {
    const auto own = rounds_.find(sensor);
    return own != rounds_.end() && own->second.rounds.contains(round);
  }
  // It rises with each change, and is not stored.
  std::uint64_t revision() const { return revision_; }

  void save(ByteWriter& out) const;
  void load(ByteReader& in, std::size_t sensor_count);

 private:
  struct Own {
    RoundSet rounds;
    mutable std::shared_ptr<const RoundSet> copy;  // Null after a change.
  };

  void add_unless_taken(SensorId sensor, RoundSet rounds, const Namesakes& namesakes);
  void add(SensorId sensor, RoundRange rounds);
  void remove(SensorId sensor, RoundRange rounds);

  std::map<SensorId, Own> rounds_;
  std::set<SensorId> going_on_;           // Those whose rounds have no end yet.
  std::map<SensorId, Round> open_seats_;  // Where each begins.
  std::uint64_t revision_ = 0;
};

}  // namespace grove::format_9
