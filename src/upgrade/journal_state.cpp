#include "upgrade/journal_state.h"

#include "gateway/admission/amendments.h"
#include "gateway/admission/input_notes.h"
#include "gateway/admission/scales.h"
#include "model/campus/slice.h"
#include "protocol/ledger/namesakes.h"
#include "upgrade/lease_cargo.h"
#include "upgrade/old_spool/settle.h"

namespace grove::upgrade {
namespace {

gateway::LeaseTerms terms_of(const old::LeaseTerms& former, bool was_granted) {
  // The log may have granted it from other rounds on, so it comes as the successor of whatever the log has.
  const std::uint64_t token = was_granted ? former.token : former.token ^ std::uint64_t{1} << 32;
  SeatedLease lease{token, {0, former.sensors.front() + 1}, former.sensors_digest};
  if (!was_granted && !former.lineage.open_from.empty())
    lease.token = converted_heirs_token + lease.order.number;
  for (std::size_t position = 0; const SensorId id : former.sensors)
    lease.seats.append(id, {{former.starts[position++], no_round}, former.taken_rounds(id)});
  return {former.segment, std::move(lease)};
}

gateway::LeaseProgress progress_of(const old::LeaseProgress& former, Round first_round) {
  const auto in_seats = [&](Round round) { return std::max(round, first_round); };
  const gateway::CargoMark answered{in_seats(former.answered_below), former.answered_supplements};
  return {in_seats(former.passed_below),
          in_seats(former.sealed_below),
          in_seats(former.promised_below),
          0,
          answered,
          answered};
}

gateway::FilledCells cells_of(const old::SpooledLease& former) {
  const old::LeaseTerms& terms = former.terms;
  gateway::FilledCells cells(terms.sensors.size());
  for (const auto& [id, rounds] : former.filled.from(former.progress.sealed_below)) {
    if (!std::ranges::binary_search(terms.sensors, id)) continue;
    for (const RoundRange range : rounds.ranges()) cells.fill_all(range, terms.position_of(id));
  }
  return cells;
}

HoldTimeline converted(const old::HoldTimeline& former) {
  Bytes bytes;
  ByteWriter out(bytes);
  former.save_without_repeats(out);
  ByteReader in(bytes);
  return decoded<HoldTimeline>(in);
}

class Converter {
 public:
  Converter(JournalState& state, const Campus& campus, RoundClock clock, Micros edited_unix)
      : state_(state), campus_(campus), clock_(clock), edited_unix_(edited_unix) {}

  void add_lease(old::SpooledLease& former, std::map<SensorId, std::vector<old::Deferred>>& parked);
  void give_up(const old::Deferred& item) {
    if (!item.ends_hold) state_.undelivered.add({item.round, item.sensor, item.steps, item.unix_time});
  }

 private:
  void take_in_waiting(old::SpooledLease& former, std::map<SensorId, std::vector<old::Deferred>>& parked);
  void start_new_sensors(old::SpooledLease& heir) const;
  bool can_withdraw(const old::Reading& repeat, const old::LeaseTerms& terms) const;
  void add_cargo(LeaseCargo cargo, const old::SpooledLease& former, std::uint64_t token);

  JournalState& state_;
  const Campus& campus_;
  RoundClock clock_;
  Micros edited_unix_;
  Namesakes namesakes_{campus_};
};

// Repeats of the rounds around an edit may be in the series of a former id. A withdrawal's steps can name
// one.
bool Converter::can_withdraw(const old::Reading& repeat, const old::LeaseTerms& terms) const {
  const SensorId id = terms.sensors[repeat.position];
  bool was_regrouped = false;
  namesakes_.for_each(id, [&](SensorId other) {
    was_regrouped |= other < id && campus_.sensors[other].series != campus_.sensors[id].series;
  });
  return !terms.lineage.is_stranded && repeat.steps <= campus_.metric_of(id).steps &&
         (!was_regrouped || clock_.start_of(repeat.round) > edited_unix_ + 2 * max_credible_lead);
}

// An heir knows no start for a sensor that its predecessor lacked. A former id may have filled the rounds up
// to the edit.
void Converter::start_new_sensors(old::SpooledLease& heir) const {
  std::vector<Round>& starts = heir.terms.starts;
  if (std::ranges::count(starts, no_round) == 0) return;
  Round unused_from = clock_.round_at(edited_unix_);
  for (const auto& [id, rounds] : heir.filled.from(0)) unused_from = std::max(unused_from, rounds.end());
  const Round open_from = std::min(std::ranges::min(starts), unused_from);
  for (std::size_t position = 0; position < starts.size(); ++position) {
    if (starts[position] == no_round)
      starts[position] = namesakes_.has_any(heir.terms.sensors[position]) ? unused_from : open_from;
  }
}

// They may be of later ids of its sensors.
void Converter::take_in_waiting(old::SpooledLease& former,
                                std::map<SensorId, std::vector<old::Deferred>>& parked) {
  std::map<std::string_view, SensorId> own;
  for (const SensorId id : former.terms.sensors) own[campus_.lasting_name(id)] = id;
  std::erase_if(parked, [&](const auto& of_sensor) {
    if (!own.contains(campus_.lasting_name(of_sensor.first))) return false;
    std::ranges::copy(of_sensor.second, std::back_inserter(former.deferred));
    return true;
  });
  const auto is_taken = [&](old::Deferred item) {
    const auto id = own.find(campus_.lasting_name(item.sensor));
    if (id == own.end()) return false;
    if (!item.ends_hold) {
      const ParsedValue value =
          gateway::rescaled(item.steps, campus_.metric_of(item.sensor), campus_.metric_of(id->second));
      if (value.refusal) return false;
      item.steps = value.steps;
    }
    return take_in(item, id->second, former, campus_);
  };
  for (const old::Deferred& item : former.deferred) {
    if (!is_taken(item)) give_up(item);
  }
}

void Converter::add_lease(old::SpooledLease& former, std::map<SensorId, std::vector<old::Deferred>>& parked) {
  const bool was_granted = former.terms.binds() || former.terms.token_was_granted;
  const std::size_t sent_supplements = former.supplements.size();
  assume_grant(former);
  if (!former.terms.binds()) return;
  start_new_sensors(former);
  if (state_.id == 0 || was_granted) state_.id = former.terms.token;
  take_in_waiting(former, parked);
  catch_up_holds(former);

  gateway::Spool& spool = state_.spool;
  gateway::SpooledLease& lease = spool.set_terms(terms_of(former.terms, was_granted));
  gateway::Spool::begin_with(lease, cells_of(former), former.progress.answered_supplements);
  LeaseCargo cargo = cargo_of(former, sent_supplements,
                              [&](const old::Reading& repeat) { return can_withdraw(repeat, former.terms); });
  gateway::LeaseProgress progress = progress_of(former.progress, lease.span().first);
  if (std::ranges::any_of(cargo.additions, gateway::amends)) {
    spool.add_note(
        gateway::AmendedRows{former.terms.lineage.pedigree.history(), former.progress.passed_below}.note_for(
            lease.token()));
    // Amendments wait for rows, so rows must not wait for a seal that follows amendments.
    progress.promised_below = lease.span().first;
  }
  spool.advance(lease, progress);
  for (const auto& [id, timeline] : former.holds)
    spool.begin_with(spool.number_of(id),
                     {converted(timeline), {campus_.series[campus_.sensors[id].series].metric}});
  add_cargo(std::move(cargo), former, lease.token());
}

void Converter::add_cargo(LeaseCargo cargo, const old::SpooledLease& former, std::uint64_t token) {
  using gateway::Change;
  cargo.rows.store_new([&](Round start, ByteView strips) {
    write_change(state_.cargo, Change::strips, token, start, gateway::RawBytes{strips});
  });
  write_change(state_.cargo, Change::additions, token, former.progress.answered_supplements,
               gateway::AdditionList{cargo.additions});
  for (const old::Reading& reading : cargo.displaced)
    state_.undelivered.add({reading.round, former.terms.sensors[reading.position], reading.steps,
                            clock_.start_of(reading.round)});
}

}  // namespace

JournalState::JournalState(old::Spool former, const Campus& campus, Micros edited_unix) {
  SegmentIds segments;
  RoundClock clock;
  for (const auto& [segment, lease] : former.leases) {
    segments.insert(segment);
    // One that has had no answer has no clock.
    if (lease.terms.clock.period == campus.round_period) clock = lease.terms.clock;
  }
  spool.set_campus(std::make_shared<const Campus>(Slicer(campus).slice(segments)));
  spool.set_collector({former.founding.value_or(0), clock});
  Converter converter(*this, campus, clock, edited_unix);
  for (auto& [segment, lease] : former.leases) converter.add_lease(lease, former.parked);
  for (const auto& [sensor, items] : former.parked) {
    for (const old::Deferred& item : items) converter.give_up(item);
  }
  for (const auto& [input, notes] : former.notes) {
    for (const Bytes& note : notes) spool.add_note({input, false, note});
  }
  if (!former.receipts.empty()) {
    gateway::InputNote note{gateway::first_receipts_key};
    ByteWriter out(note.bytes);
    encode(out, former.receipts);
    spool.add_note(note);
  }
  spool.begin_write();
}

}  // namespace grove::upgrade
