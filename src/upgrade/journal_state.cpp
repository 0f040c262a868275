#include "upgrade/journal_state.h"

#include <ranges>

#include "gateway/admission/input_notes.h"
#include "gateway/admission/scales.h"
#include "gateway/admission/waiting_readings.h"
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

gateway::FilledCells cells_of(const old::SpooledLease& former, std::span<const old::HeldRun> held) {
  const old::LeaseTerms& terms = former.terms;
  gateway::FilledCells cells(terms.sensors.size());
  for (const auto& [id, rounds] : former.filled.from(former.progress.sealed_below)) {
    if (!std::ranges::binary_search(terms.sensors, id)) continue;
    for (const RoundRange range : rounds.ranges()) cells.fill_all(range, terms.position_of(id));
  }
  for (const old::HeldRun& run : held) cells.fill_all(run.rounds, run.position);
  return cells;
}

HoldTimeline converted(const old::HoldTimeline& former) {
  Bytes bytes;
  ByteWriter out(bytes);
  former.save_without_repeats(out);
  ByteReader in(bytes);
  return decoded<HoldTimeline>(in);
}

// The cells before it are not known to be repeats that an amendment can reach. `metrics` are those of the
// sensor's ids, the last first.
Round first_amendable_round(const old::HoldTimeline& timeline, RoundSet filled, const RoundSet& taken,
                            std::span<const MetricId> metrics) {
  Round first = 0;
  RoundSet repeated;
  timeline.repeats().for_each([&](RoundRange rounds, std::uint64_t steps) {
    repeated.add(rounds);
    const std::uint64_t ids_back = steps == no_reading ? 0 : RepeatSteps(steps).ids_back;
    if (ids_back >= metrics.size() || metrics[ids_back] != metrics.front()) first = rounds.end;
  });
  filled = difference(filled, repeated);
  filled.add_all(taken);
  converted(timeline).for_each_run({0, filled.end()}, [&](RoundRange rounds, std::uint64_t) {
    first = std::max(first, intersection(filled, RoundSet(rounds)).end());
  });
  return first;
}

// Those of which it knows each cell that an earlier lease has filled.
SensorSet known_sensors_of(const old::LeaseTerms& terms) {
  if (terms.binds()) return terms.sensor_set();
  SensorSet known;
  for (std::size_t position = 0; position < terms.lineage.open_from.size(); ++position) {
    if (terms.lineage.open_from[position] != no_round) known.append(terms.sensors.at(position));
  }
  return known;
}

void describe_lineage(const old::LeaseTerms& terms, bool was_granted, gateway::SentBeforeUpgrade& sent) {
  sent.history = terms.lineage.pedigree.history();
  sent.incarnation = terms.lineage.pedigree.incarnation();
  sent.next_token = was_granted ? terms.heir : terms.token;
  sent.is_stranded = terms.lineage.is_stranded;
  // If the log has the lost lease after all, it may have any of its readings.
  if (sent.is_stranded && sent.incarnation > 0) --sent.incarnation;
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
  void vouch_for_own_cells(const old::SpooledLease& stranded, gateway::SentBeforeUpgrade& sent,
                           gateway::FilledCells& cells) const;
  void start_new_sensors(old::SpooledLease& heir) const;
  std::vector<old::HeldRun> in_own_scales(std::span<const old::HeldRun> runs,
                                          const old::LeaseTerms& terms) const;
  std::vector<MetricId> metrics_of(SensorId id) const;
  Round add_holds(old::SpooledLease& former, std::uint64_t token);
  void add_cargo(LeaseCargo cargo, std::uint64_t first_number, std::uint64_t token);

  JournalState& state_;
  const Campus& campus_;
  RoundClock clock_;
  Micros edited_unix_;
  Namesakes namesakes_{campus_};
};

// Of this id, and then of each earlier one.
std::vector<MetricId> Converter::metrics_of(SensorId id) const {
  std::map<SensorId, MetricId, std::greater<>> by_id;
  namesakes_.for_all(id, [&](SensorId other) {
    if (other <= id) by_id[other] = campus_.series[campus_.sensors[other].series].metric;
  });
  const auto metrics = std::views::values(by_id);
  return {metrics.begin(), metrics.end()};
}

std::vector<old::HeldRun> Converter::in_own_scales(std::span<const old::HeldRun> runs,
                                                   const old::LeaseTerms& terms) const {
  std::vector<old::HeldRun> found;
  for (const old::HeldRun& run : runs) {
    const SensorId id = terms.sensors[run.position];
    const RepeatSteps steps(run.steps);
    const std::vector<MetricId> metrics = metrics_of(id);
    if (steps.ids_back >= metrics.size()) continue;
    const ParsedValue value =
        gateway::rescaled(steps.value, campus_.metrics[metrics[steps.ids_back]], campus_.metric_of(id));
    if (!value.refusal) found.push_back({run.position, run.rounds, value.steps});
  }
  return found;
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

// One that has not kept the lost lease's cells still knows that its own readings found theirs empty, unless a
// repeat may have been there. It takes nothing else for those rounds.
void Converter::vouch_for_own_cells(const old::SpooledLease& stranded, gateway::SentBeforeUpgrade& sent,
                                    gateway::FilledCells& cells) const {
  for (const auto& [id, rounds] : stranded.filled.from(0))
    sent.rows_end = std::max(sent.rows_end, rounds.end());
  for (const old::Deferred& item : stranded.deferred)
    sent.rows_end = std::max(sent.rows_end, clock_.round_at(item.arrival));
  for (const SensorId id : stranded.terms.sensors) {
    if (campus_.sensors[id].hold > 0 || stranded.holds.contains(id)) continue;
    sent.known_sensors.append(id);
    const std::uint32_t position = stranded.terms.position_of(id);
    cells.fill_all({stranded.terms.starts[position], sent.rows_end}, position);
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
  SensorSet known_sensors = known_sensors_of(former.terms);
  assume_grant(former);
  if (!former.terms.binds()) return;
  start_new_sensors(former);
  if (state_.id == 0 || was_granted) state_.id = former.terms.token;
  take_in_waiting(former, parked);
  const std::vector<old::HeldRun> held = in_own_scales(catch_up_holds(former), former.terms);

  gateway::Spool& spool = state_.spool;
  gateway::SpooledLease& lease = spool.set_terms(terms_of(former.terms, was_granted));
  LeaseCargo cargo = cargo_of(former, sent_supplements, held);
  cargo.sent.known_sensors = std::move(known_sensors);
  describe_lineage(former.terms, was_granted, cargo.sent);
  gateway::FilledCells cells = cells_of(former, held);
  if (cargo.sent.is_stranded && cargo.sent.known_sensors.empty())
    vouch_for_own_cells(former, cargo.sent, cells);
  gateway::Spool::begin_with(lease, std::move(cells), former.progress.answered_supplements);
  spool.add_note(cargo.sent.note_for(lease.token()));
  for (Addition& addition : cargo.additions) {
    if (addition.is_reading() && namesakes_.has_any(former.terms.sensors[addition.position]))
      addition.kind = Addition::Kind::replacement;
  }
  gateway::LeaseProgress progress = progress_of(former.progress, lease.span().first);
  // Amendments wait for rows, so rows must not wait for a seal that follows amendments.
  if (!cargo.additions.empty()) progress.promised_below = lease.span().first;
  spool.advance(lease, progress);
  add_cargo(std::move(cargo), former.progress.answered_supplements, lease.token());
  spool.set_old_rounds_end(lease, std::max(add_holds(former, lease.token()), progress.passed_below));
}

// It follows the cargo, which fills the cells of repeats too. Returns the end of the repeats.
Round Converter::add_holds(old::SpooledLease& former, std::uint64_t token) {
  Round end = 0;
  if (former.holds.empty()) return end;
  std::map<SensorId, RoundSet> filled = former.filled.from(former.progress.sealed_below);
  for (auto& [id, timeline] : former.holds) {
    end = std::max(end, timeline.repeats().end());
    timeline.close_before(
        first_amendable_round(timeline, filled[id], former.terms.taken_rounds(id), metrics_of(id)));
    RoundSet open;
    RepeatRuns repeats;
    timeline.repeats().for_each([&](RoundRange rounds, std::uint64_t steps) {
      open.add(rounds);
      repeats.set(rounds, steps == no_reading ? steps : RepeatSteps(steps).value);
    });
    write_change(state_.cargo, gateway::Change::reopened, token, former.terms.position_of(id), open, repeats);
    state_.spool.begin_with(state_.spool.number_of(id), {converted(timeline), metrics_of(id)});
  }
  return end;
}

void Converter::add_cargo(LeaseCargo cargo, std::uint64_t first_number, std::uint64_t token) {
  using gateway::Change;
  cargo.rows.store_new([&](Round start, ByteView strips) {
    write_change(state_.cargo, Change::strips, token, start, gateway::RawBytes{strips});
  });
  write_change(state_.cargo, Change::additions, token, first_number, gateway::AdditionList{cargo.additions});
}

// Those have yet to get a seat.
void let_wait(const std::map<SensorId, std::vector<old::Deferred>>& parked, gateway::Spool& spool) {
  // The spool does not say which broker each came from.
  const std::uint32_t session = sessions_with_notes(spool).size() == 1 ? 0 : ~std::uint32_t{0};
  gateway::WaitingReadings waiting;
  for (const auto& [sensor, items] : parked) {
    for (const old::Deferred& item : items) {
      gateway::WaitingReadings::Entry entry{session, item.unix_time, item.arrival, item.steps};
      if (item.ends_hold)
        entry.kind = static_cast<gateway::Batch::HoldEnd::Kind>(*std::exchange(entry.steps, std::nullopt));
      waiting.add(sensor, entry);
    }
  }
  if (const std::optional<gateway::InputNote> note = waiting.take_note()) spool.add_note(*note);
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
  for (const auto& [sensor, items] : former.parked) segments.insert(campus.sensors[sensor].segment);
  spool.set_campus(std::make_shared<const Campus>(Slicer(campus).slice(segments)));
  spool.set_collector({former.founding.value_or(0), clock});
  Converter converter(*this, campus, clock, edited_unix);
  for (auto& [segment, lease] : former.leases) converter.add_lease(lease, former.parked);
  for (const auto& [input, notes] : former.notes) {
    for (const Bytes& note : notes) spool.add_note({input, false, note});
  }
  if (!former.receipts.empty()) {
    gateway::InputNote note{gateway::first_receipts_key};
    ByteWriter out(note.bytes);
    encode(out, former.receipts);
    spool.add_note(note);
  }
  let_wait(former.parked, spool);
  // With no lease it was a standby, which gave them up too.
  if (id == 0) {
    for (const auto& [sensor, items] : former.parked)
      std::ranges::for_each(items, std::bind_front(&Converter::give_up, &converter));
  }
  spool.begin_write();
}

}  // namespace grove::upgrade
