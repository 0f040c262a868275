#pragma once

#include <functional>

#include "clients/gateway/spool/spool.h"
#include "clients/gateway/spool/spool_change.h"

namespace grove::gateway {

// Changes one lease's held values, and puts each change into the spool's log. Made for one call.
class SpooledHolds {
 public:
  // How far one sensor's cells are to be filled.
  struct Fill {
    SensorId sensor = 0;
    Round reports_end = 0;
    Round repeats_end = 0;
    bool has_extremes =
        false;  // Then its repeats are provisional supplements, so their rounds must be passed.
  };
  using OnLost = std::function<void(SensorId sensor, Round round)>;

  SpooledHolds(Spool& spool, SpooledLease& lease) : spool_(spool), lease_(lease), holds_(lease.holds_) {}

  HoldTimeline::Outcome add(SensorId sensor, const HoldTimeline::Value& value);
  void end(SensorId sensor, const HoldTimeline::End& end);
  // The sensor's repeats before this round will not be amended.
  void close_before(SensorId sensor, Round round);
  // The same for provisional repeats, which are replaced by ones that count in the extremes.
  void confirm_before(SensorId sensor, Round round);
  // Withdraws these sensors' provisional repeats in these rounds, and then sends them again.
  void restate(std::span<const SensorId> sensors, RoundRange rounds);
  // The log has lost the sensor's repeats from `first` on, but for the `spared`. It may have any earlier one.
  void lose_repeats(SensorId sensor, Round first, const RoundSet& spared);
  // The same if it is known which repeats the log has. Those can still be amended.
  void lose_repeats(SensorId sensor, const UndoneCells& undone, const RoundSet& spared);
  // Sends an amendment again that a restore has undone.
  void resend(const HeldReading& amendment) { add_amendment(amendment); }
  // Takes the values of the lease's own sensors.
  void inherit(const HoldBequest& bequest);
  // Adds readings and amendments to the spool. `lost` is told of each report that found no cell.
  void fill(std::span<const Fill> fills, const OnLost& lost);

  // The change's segment has been read.
  void replay(Change kind, ByteReader& in);
  // Call it once all changes are replayed.
  void end_replay();
  void add_to_snapshot(Bytes& log) const;

 private:
  class Cells;
  enum class Step : std::uint8_t { set, add, end, close, fill, last = fill };

  // Calls change(HoldTimeline&), with its sealed rounds closed, and keeps the counts right.
  template <class Edit>
  void edit(SensorId sensor, Edit change);
  template <class... Fields>
  void log(Step step, const Fields&... fields);
  void set(SensorId sensor, const HoldTimeline& timeline);
  Fill fill_one(const Fill& fill, Cells& cells);
  void add_amendment(const HeldReading& reading);
  SensorId read_sensor(ByteReader& in) const;
  void replay_fills(ByteReader& in);
  void replay_format_2(Change kind, ByteReader& in);

  Spool& spool_;
  SpooledLease& lease_;
  LeaseHolds& holds_;
};

}  // namespace grove::gateway
