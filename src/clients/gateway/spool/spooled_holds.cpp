#include "clients/gateway/spool/spooled_holds.h"

namespace grove::gateway {

// One sensor's cells in the spool. A replay finds the readings in the log, and needs to know only which of
// them were refused.
class SpooledHolds::Cells final : public HoldTimeline::Cells {
 public:
  // For a replay.
  explicit Cells(std::vector<Round> refused_rounds) : refused(std::move(refused_rounds)) {}
  Cells(SpooledHolds& owner, SensorId sensor, Round amendable_below, const OnLost& lost)
      : owner_(&owner),
        sensor_(sensor),
        position_(owner.lease_.terms().position_of(sensor)),
        amendable_below_(amendable_below),
        lost_(&lost) {}

  bool add(Round round, std::uint64_t steps, bool is_repeat) override {
    if (owner_ == nullptr) return !std::ranges::binary_search(refused, round);
    SpooledLease& lease = owner_->lease_;
    const bool is_added =
        round >= first_open_round(lease, position_) &&
        owner_->spool_.add(lease, {round, position_, steps, is_repeat,
                                   is_provisional ? Amendment::provisional : Amendment::none});
    if (!is_added) refused.push_back(round);
    return is_added;
  }

  bool can_amend(Round round) override { return round < amendable_below_; }

  void amend(Round round, std::uint64_t former, std::uint64_t steps, bool is_repeat) override {
    if (owner_ == nullptr) return;
    if (former != no_reading) owner_->add_amendment({round, position_, former, true, Amendment::withdrawal});
    if (steps != no_reading)
      owner_->add_amendment({round, position_, steps, is_repeat,
                             is_provisional ? Amendment::provisional : Amendment::replacement});
  }

  void lose(Round round) override {
    if (owner_ != nullptr) (*lost_)(sensor_, round);
  }

  static Round first_open_round(const SpooledLease& lease, std::uint32_t position) {
    return lease.terms().binds() ? std::max(lease.terms().starts[position], lease.progress().sealed_below)
                                 : 0;
  }

  bool is_provisional = false;
  std::vector<Round> refused;

 private:
  SpooledHolds* owner_ = nullptr;
  SensorId sensor_ = 0;
  std::uint32_t position_ = 0;
  Round amendable_below_ = no_round;
  const OnLost* lost_ = nullptr;
};

template <class Edit>
void SpooledHolds::edit(SensorId sensor, Edit change) {
  HoldTimeline& timeline = holds_.values_[sensor];
  const std::size_t before = timeline.waiting_reports();
  timeline.close_before(Cells::first_open_round(lease_, lease_.terms().position_of(sensor)));
  change(timeline);
  holds_.waiting_reports_ += timeline.waiting_reports() - before;
  spool_.reading_count_ += timeline.waiting_reports() - before;
}

template <class... Fields>
void SpooledHolds::log(Step step, const Fields&... fields) {
  log_change(spool_.changes_, Change::timeline, lease_.terms().segment, step, fields...);
  spool_.note_changed(lease_);
}

HoldTimeline::Outcome SpooledHolds::add(SensorId sensor, const HoldTimeline::Value& value) {
  HoldTimeline::Outcome outcome{};
  edit(sensor, [&](HoldTimeline& timeline) { outcome = timeline.add(value); });
  log(Step::add, sensor, value);
  return outcome;
}

void SpooledHolds::end(SensorId sensor, const HoldTimeline::End& end) {
  edit(sensor, [&](HoldTimeline& timeline) { timeline.end(end); });
  log(Step::end, sensor, end);
}

void SpooledHolds::close_before(SensorId sensor, Round round) {
  edit(sensor, [&](HoldTimeline& timeline) { timeline.close_before(round); });
  log(Step::close, sensor, round);
}

void SpooledHolds::confirm_before(SensorId sensor, Round round) {
  const RepeatRuns& repeats = holds_.values_.at(sensor).repeats();
  const std::uint32_t position = lease_.terms().position_of(sensor);
  for (Round next = repeats.first_from(lease_.open_from(position)); next < round;
       next = repeats.first_from(next + 1)) {
    const std::uint64_t steps = repeats.at(next).value_or(no_reading);
    // The collector confirms those of a former id.
    if (steps == no_reading || RepeatSteps::is_former(steps)) continue;
    add_amendment({next, position, steps, true, Amendment::withdrawal});
    add_amendment({next, position, steps, true, Amendment::replacement});
  }
  close_before(sensor, round);
}

void SpooledHolds::restate(std::span<const SensorId> sensors, RoundRange rounds) {
  for (const Amendment amendment : {Amendment::withdrawal, Amendment::provisional}) {
    for (const SensorId sensor : sensors) {
      const RepeatRuns& repeats = holds_.values_.at(sensor).repeats();
      const std::uint32_t position = lease_.terms().position_of(sensor);
      for (Round next = repeats.first_from(std::max(rounds.first, lease_.open_from(position)));
           next < rounds.end; next = repeats.first_from(next + 1)) {
        const std::uint64_t steps = repeats.at(next).value_or(no_reading);
        if (steps != no_reading && !RepeatSteps::is_former(steps))
          add_amendment({next, position, steps, true, amendment});
      }
    }
  }
}

void SpooledHolds::lose_repeats(SensorId sensor, Round first, const RoundSet& spared) {
  HoldTimeline timeline = holds_.values_.at(sensor);
  const Round end = timeline.repeats().end();
  timeline.close_before(std::min(first, end));
  if (first < end)
    spared.for_each_gap_in({first, end}, [&](RoundRange lost) { timeline.lose_repeats(lost); });
  set(sensor, timeline);
}

void SpooledHolds::lose_repeats(SensorId sensor, const UndoneCells& undone, const RoundSet& spared) {
  HoldTimeline timeline = holds_.values_.at(sensor);
  const std::uint32_t position = lease_.terms().position_of(sensor);
  RoundSet lost = position < undone.emptied.size() ? undone.emptied[position] : RoundSet();
  if (const Round end = timeline.repeats().end(); undone.empty_from < end) lost.add({undone.empty_from, end});
  for (const RoundRange rounds : lost.ranges())
    spared.for_each_gap_in(rounds, [&](RoundRange gap) { timeline.lose_repeats(gap); });
  set(sensor, timeline);
}

void SpooledHolds::inherit(const HoldBequest& bequest) {
  for (const auto& [sensor, timeline] : bequest.holds) {
    if (std::ranges::binary_search(lease_.terms().sensors, sensor)) set(sensor, timeline);
  }
}

void SpooledHolds::set(SensorId sensor, const HoldTimeline& timeline) {
  edit(sensor, [&](HoldTimeline& own) { own = timeline; });
  log(Step::set, sensor, timeline);
}

SpooledHolds::Fill SpooledHolds::fill_one(const Fill& fill, Cells& cells) {
  Fill reached{fill.sensor};
  edit(fill.sensor, [&](HoldTimeline& timeline) {
    reached.reports_end = timeline.count_reports(fill.reports_end, cells);
    cells.is_provisional = fill.has_extremes;
    reached.repeats_end = timeline.repeat(std::min(fill.repeats_end, reached.reports_end), cells);
  });
  return reached;
}

// The log says how far each sensor got, as differences from one round, since most get equally far.
void SpooledHolds::fill(std::span<const Fill> fills, const OnLost& lost) {
  if (fills.empty()) return;
  // An amendment must not overtake the repeat that it takes back, and only supplements keep their order.
  const Round amendable_below = std::min(lease_.oldest_unanswered_round(), lease_.progress().passed_below);
  const Round top = std::ranges::max(fills, {}, &Fill::reports_end).reports_end;
  const std::size_t load = lease_.reading_count();
  bool has_changed = false;
  Bytes record;
  ByteWriter out(record);
  for (const Fill& fill : fills) {
    Cells cells(*this, fill.sensor, amendable_below, lost);
    const HoldTimeline& timeline = holds_.values_.at(fill.sensor);
    const auto state = [&] { return std::tuple(timeline.next_report(), timeline.next_repeat()); };
    const auto before = state();
    const Fill reached = fill_one(fill, cells);
    has_changed |= before != state();
    std::ranges::sort(cells.refused);
    out.number(fill.sensor);
    out.number(top - reached.reports_end);
    out.number(reached.reports_end - reached.repeats_end);
    encode(out, cells.refused);
  }
  log_change(spool_.changes_, Change::timeline, lease_.terms().segment, Step::fill, top, record);
  // One that only waits is not worth a write.
  if (has_changed || lease_.reading_count() != load) spool_.note_changed(lease_);
}

void SpooledHolds::add_amendment(const HeldReading& reading) { spool_.gather(lease_, reading); }

SensorId SpooledHolds::read_sensor(ByteReader& in) const {
  const auto sensor = decoded<SensorId>(in);
  require_format(std::ranges::binary_search(lease_.terms().sensors, sensor),
                 "a held value in the spool has no sensor");
  return sensor;
}

void SpooledHolds::replay(Change kind, ByteReader& in) {
  if (kind != Change::timeline) return replay_format_2(kind, in);
  const auto step = decoded<Step>(in);
  if (step == Step::fill) return replay_fills(in);
  const SensorId sensor = read_sensor(in);
  if (step == Step::set) return set(sensor, decoded<HoldTimeline>(in));
  if (step == Step::end) return end(sensor, decoded<HoldTimeline::End>(in));
  if (step == Step::close) return close_before(sensor, decoded<Round>(in));
  add(sensor, decoded<HoldTimeline::Value>(in));
}

void SpooledHolds::replay_fills(ByteReader& in) {
  const auto top = decoded<Round>(in);
  for (ByteReader record(in.blob()); !record.done();) {
    Fill fill{read_sensor(record), top - record.number(top)};
    fill.repeats_end = fill.reports_end - record.number(fill.reports_end);
    Cells cells(decoded<std::vector<Round>>(record));
    fill_one(fill, cells);
  }
}

void SpooledHolds::replay_format_2(Change kind, ByteReader& in) {
  if (kind == Change::holds_taken) {
    const auto end = decoded<Round>(in);
    for (auto& [sensor, value] : holds_.format_2_values_) {
      value.take(
          {Cells::first_open_round(lease_, lease_.terms().position_of(sensor)), end},
          [](Round, std::uint64_t, bool) { return true; }, [](const HeldValue::Report&) {});
    }
    return;
  }
  HeldValue& value = holds_.format_2_values_[read_sensor(in)];
  if (kind == Change::hold) return decode(in, value);
  if (kind == Change::end_hold) return value.end(decoded<HeldValue::Moment>(in));
  value.add(decoded<HeldValue::Report>(in));
}

void SpooledHolds::end_replay() {
  for (const auto& [sensor, value] : std::exchange(holds_.format_2_values_, {}))
    set(sensor, HoldTimeline(value));
}

void SpooledHolds::add_to_snapshot(Bytes& log) const {
  for (const auto& [sensor, timeline] : holds_.values_)
    log_change(log, Change::timeline, lease_.terms().segment, Step::set, sensor, timeline);
}

}  // namespace grove::gateway
