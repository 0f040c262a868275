#include "upgrade/old_spool/hold_changes.h"

namespace grove::old {
namespace {

enum class Step : std::uint8_t { set, add, end, close, fill, last = fill };

// The readings are changes of their own, so a timeline needs to hear only which of them were refused.
class RecordedCells final : public HoldTimeline::Cells {
 public:
  explicit RecordedCells(std::vector<Round> refused) : refused_(std::move(refused)) {}

  bool add(Round round, std::uint64_t /*steps*/, bool /*is_repeat*/) override {
    return !std::ranges::binary_search(refused_, round);
  }
  bool can_amend(Round /*round*/) override { return true; }
  void amend(Round /*round*/, std::uint64_t /*former*/, std::uint64_t /*steps*/,
             bool /*is_repeat*/) override {}
  void lose(Round /*round*/) override {}

 private:
  std::vector<Round> refused_;
};

HoldTimeline& read_timeline(ByteReader& in, SpooledLease& lease) {
  const SensorId sensor = read_sensor(in, lease);
  HoldTimeline& timeline = lease.holds[sensor];
  timeline.close_before(first_open_round(lease, sensor));
  return timeline;
}

// How far each sensor got, as differences from one round.
void replay_fills(ByteReader& in, SpooledLease& lease) {
  const auto top = decoded<Round>(in);
  for (ByteReader fills(in.blob()); !fills.done();) {
    HoldTimeline& timeline = read_timeline(fills, lease);
    const Round reports_end = top - fills.number(top);
    const Round repeats_end = reports_end - fills.number(reports_end);
    RecordedCells cells(decoded<std::vector<Round>>(fills));
    timeline.repeat(std::min(repeats_end, timeline.count_reports(reports_end, cells)), cells);
  }
}

}  // namespace

Round first_open_round(const SpooledLease& lease, SensorId sensor) {
  const LeaseTerms& terms = lease.terms;
  return terms.binds() ? std::max(terms.starts[terms.position_of(sensor)], lease.progress.sealed_below) : 0;
}

SensorId read_sensor(ByteReader& in, const SpooledLease& lease) {
  const auto sensor = decoded<SensorId>(in);
  require_format(std::ranges::binary_search(lease.terms.sensors, sensor), "a held value has no sensor");
  return sensor;
}

void replay_hold_change(ByteReader& in, SpooledLease& lease) {
  const auto step = decoded<Step>(in);
  if (step == Step::fill) return replay_fills(in, lease);
  HoldTimeline& timeline = read_timeline(in, lease);
  if (step == Step::set) return decode(in, timeline);
  if (step == Step::end) return timeline.end(decoded<HoldTimeline::End>(in));
  if (step == Step::close) return timeline.close_before(decoded<Round>(in));
  timeline.add(decoded<HoldTimeline::Value>(in));
}

std::map<SensorId, HoldTimeline> read_kept_holds(ByteReader& in) {
  // Format 2 began with the number of values, which was never this high.
  constexpr std::size_t timelines_follow = 25'001;
  std::map<SensorId, HoldTimeline> holds;
  const auto first = in.number<std::size_t>(timelines_follow);
  for (std::size_t left = first == timelines_follow ? in.count() : first; left > 0; --left) {
    const auto sensor = decoded<SensorId>(in);
    holds[sensor] =
        first == timelines_follow ? decoded<HoldTimeline>(in) : HoldTimeline(decoded<HeldValue>(in));
  }
  return holds;
}

}  // namespace grove::old
