#include "sim/auditor.h"

#include <fmt/core.h>

#include <boost/container_hash/hash.hpp>
#include <ranges>
#include <utility>

namespace grove::sim {
namespace {

void demand(bool holds, std::string_view promise, Round round, SensorId sensor = 0) {
  if (!holds) throw Violation(fmt::format("{} (round {}, sensor {})", promise, round, sensor));
}

constexpr LogIndex entries_per_reload = 32;

Ledger reloaded(const Ledger& ledger) {
  Bytes bytes;
  ByteWriter out(bytes);
  ledger.save(out);
  ByteReader in(bytes);
  Ledger copy;
  copy.load(in);
  return copy;
}

std::size_t digest_of(const Ledger& ledger) {
  std::size_t digest = ledger.final_below();
  boost::hash_combine(digest, ledger.campus()->version);
  for (SensorId id = 0; id < ledger.campus()->sensors.size(); ++id) {
    boost::hash_combine(digest, ledger.frontier(id) * 2 + (ledger.expected(id) ? 1 : 0));
  }
  for (const auto& [token, lease] : ledger.leases().active())
    boost::hash_combine(digest, token + lease.incarnation);
  return digest;
}

}  // namespace

Auditor::RoundRecord& Auditor::record_of(Round round) {
  RoundRecord& record = rounds_[round];
  record.cells.resize(campus_->sensors.size());
  record.result.resize(campus_->series.size());
  record.saved.resize(campus_->series.size());
  record.has_wave.resize(campus_->series.size());
  return record;
}

void Auditor::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  const EntryRecord record{entry.term, entry.unix_time, entry.commands.size(), digest_of(ledger)};
  if (applied.index <= committed_index()) {
    const auto known = history_.find(applied.index);
    demand(known != history_.end() && known->second == record, "replicas disagree on a committed entry",
           final_below_);
    return;
  }
  const TermRecord& term = terms_.at(entry.term);
  if (history_.empty() || history_.rbegin()->second.term != entry.term) {
    majority_passed_.clear();
    note_majority(term.began);
  }
  history_[applied.index] = record;
  last_clock_round_ = std::exchange(clock_round_, ledger.clock().round_at(entry.unix_time));

  const Micros proposed_at = entry.unix_time - term.clock_offset;
  const bool went_by_clock = roll_.goes_by_clock();
  roll_.begin_entry(entry.term, entry.unix_time);
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    if (std::ranges::count(applied.rejected, position) == 0)
      follow(entry.commands[position], proposed_at, ledger);
  }
  roll_.finish_entry();
  note_majority(proposed_at);
  roll_.set_by_clock(ledger.goes_by_clock());
  check_finality(ledger.final_below());
  if (ledger.campus()) check_completeness(ledger);
  if (ledger.campus() && ledger.present() > 0)
    lags_.push_back({entry.unix_time, entry.unix_time - ledger.clock().start_of(ledger.present())});
  if (roll_.goes_by_clock() && !went_by_clock)
    demand(may_have_kept_pace(), "a campus goes by the clock for no reason", final_below_);
  if (ledger.campus() && applied.index % entries_per_reload == 0)
    demand(reloaded(ledger).complete_below() == ledger.complete_below(),
           "a restart would change what is complete", final_below_);
  note_majority(proposed_at);
}

void Auditor::check_completeness(const Ledger& ledger) {
  const std::vector<Round> before = std::exchange(complete_below_, ledger.complete_below());
  for (const Round round : complete_below_) complete_in_any_ = std::max(complete_in_any_, round);
  if (ledger.roll_call().history() != 0) return complete_below_.clear();
  for (SeriesId series = 0; series < before.size(); ++series)
    demand(complete_below_[series] >= before[series], "a complete row is so no longer",
           complete_below_[series]);
}

void Auditor::on_restored(LogIndex index, const Ledger& ledger) const {
  const auto after = history_.upper_bound(index);
  demand(after == history_.begin() ? !ledger.campus()
                                   : std::prev(after)->second.ledger_digest == digest_of(ledger),
         "a checkpoint differs from the log before it", ledger.final_below());
}

void Auditor::follow(const Command& command, Micros proposed_at, const Ledger& ledger) {
  if (const auto* partial = std::get_if<Partial>(&command)) return take(*partial, proposed_at);
  if (const auto* request = std::get_if<AttachSource>(&command)) {
    // A binding lease may begin with a lower seal, and reopens nothing by that.
    if (request->binding) note_closed_rounds();
    attach(*request, ledger);
  } else if (const auto* expire = std::get_if<Expire>(&command)) {
    if (!expire->by_operator) check_expiry(*expire);
    roll_.follow(*expire);
  } else if (const auto* excuse = std::get_if<Excuse>(&command)) {
    excuse->sensors.for_each([&](SensorId id) {
      demand(roll_.has_left(id) && was_due(first_passed_, excuse->below - 1), "a round stops waiting early",
             excuse->below, id);
    });
    roll_.follow(*excuse);
  } else if (const auto* supplement = std::get_if<Supplement>(&command)) {
    take(*supplement);
  } else if (std::holds_alternative<AwaitEdit>(command)) {
    roll_.await_edit();
  } else if (const auto* edit = std::get_if<SetCampus>(&command)) {
    campus_ = edit->campus;
    reported_at_.resize(campus_->sensors.size());
    // Rounds past a gap may be a wrong clock's, and new sensors need not wait for those. They may not wait
    // for rounds ahead of the clock that no sensor has closed.
    const Round first_round = ledger.effective_round(campus_->version);
    const Round earliest =
        roll_.roll_call().holds_rounds() ? final_below_ : std::min(unbroken_end_, clock_round_ + 1);
    demand(first_round >= complete_in_any_, "a new sensor joins rows that have been complete", first_round);
    note_closed_rounds();
    const Round by_readings =
        std::min(std::max(taken_end_, final_below_), std::max(clock_round_ + 1, closed_by_any_));
    const Round latest = std::max(
        {by_readings, may_have_kept_pace() ? clock_round_ + 1 : 0, std::exchange(last_edit_, first_round)});
    demand(first_round >= earliest && first_round <= latest, "new sensors start in the wrong round",
           first_round);
    closed_by_any_ = std::max(closed_by_any_, first_round);
    roll_.follow(*campus_, first_round, final_below_);
  }
  note_majority(proposed_at);
}

void Auditor::note_closed_rounds() {
  closed_by_any_ = std::max(closed_by_any_, final_below_);
  for (const Roll::Seat& seat : roll_.seats()) {
    const Roll::Tenure* const tenure = roll_.tenure_of(seat.holder);
    const bool stops_at_seal = tenure != nullptr && tenure->binding &&
                               (tenure->state == LeaseState::active ? tenure->seal.trails : seat.is_retired);
    closed_by_any_ =
        std::max(closed_by_any_, std::min(stops_at_seal ? tenure->seal.below : no_round, seat.spoken_until));
  }
}

// Two entries, 3 s or more apart, were equally far behind the clock, give or take a round and a quarter of
// the further time. Those between may have other clocks' times. No run has a gateway or a sender that dates
// its rows.
bool Auditor::may_have_kept_pace() const {
  constexpr Micros least_time = 3 * second;
  for (auto from = lags_.begin(); from != lags_.end(); ++from) {
    for (auto to = from; to != lags_.end(); ++to) {
      const Micros elapsed = to->at - from->at;
      const Micros tolerance = campus_->round_period + std::max<Micros>(elapsed - least_time, 0) / 4;
      if (elapsed >= least_time && std::abs(to->behind - from->behind) <= tolerance) return true;
    }
  }
  return false;
}

bool Auditor::may_be_credible(Round round) const {
  return round <= std::max(credible_, clock_round_) + campus_->grace / campus_->round_period + 1;
}

void Auditor::note_credible(RoundRange rounds) {
  if (may_be_credible(rounds.first)) credible_ = std::max(credible_, rounds.end);
}

void Auditor::attach(const AttachSource& request, const Ledger& ledger) {
  // A source that says that it is a replay vouches for its own rounds.
  if (request.dating.is_replay) replayed_ = std::max(replayed_, request.attach.offered.first);
  credible_ = std::max(credible_, replayed_);
  const std::uint64_t token = request.attach.token;
  const Lease* lease = roll_.tenure_of(token) == nullptr ? ledger.leases().find(token) : nullptr;
  std::map<SensorId, Round> starts;
  std::vector<Round> by_position;
  for (const LeaseRun& run : lease != nullptr ? lease->runs : std::vector<LeaseRun>())
    by_position.insert(by_position.end(), run.count, run.start);
  if (!by_position.empty())
    request.attach.sensors.for_each([&](SensorId id) { starts.emplace(id, by_position.at(starts.size())); });
  const std::vector<Roll::Seat> before = starts.empty() ? std::vector<Roll::Seat>() : roll_.seats();
  roll_.follow(request, *campus_, final_below_, starts);
  const Roll::Tenure* tenure = roll_.tenure_of(token);
  if (tenure == nullptr || tenure->before.empty()) return;
  for (const auto& [id, start] : starts) {
    demand(may_be_credible(start), "a sensor is locked out of the present", start, id);
    if (start >= before[id].spoken_until) continue;
    // After an edit of its metric, a new id may take the rounds that no former one has spoken for.
    const SeriesId series = campus_->sensors[id].series;
    const Round complete = series < complete_below_.size() ? complete_below_[series] : final_below_;
    if (before[id].holder == 0 && campus_->sensors[id].added_in > 1) {
      demand(start >= complete, "a new id gets rounds that are complete", start, id);
      for (SensorId former = 0; former < id; ++former) {
        demand(campus_->sensors[former].name != campus_->sensors[id].name || before[former].holder == 0 ||
                   start >= before[former].spoken_until,
               "a new id gets its former one's rounds", start, id);
      }
      continue;
    }
    // Where the campus goes by the clock, a sensor that was ahead of it starts at the present again. Rows
    // become complete only at the end of an entry, so this entry's time has made none so.
    const Round timely = std::min({unbroken_end_, last_clock_round_, clock_round_});
    const Round kept = roll_.goes_by_clock() ? std::max(complete, timely) : unbroken_end_;
    demand(start >= kept, "a sensor gets rounds again that may be complete", start, id);
  }
}

void Auditor::take(const Partial& partial, Micros proposed_at) {
  check_names(partial);
  for (Round round = partial.rounds.first; round < partial.rounds.end; ++round) {
    RoundRecord& record = record_of(round);
    const auto offset = static_cast<std::uint32_t>(round - partial.rounds.first);
    std::set<SensorId> skipped;
    for_each_skip(partial, [&](const Skip& skip) {
      if (skip.first <= offset && offset < skip.end) skipped.insert(skip.sensor);
    });
    partial.cover->sensors.for_each([&](SensorId sensor) {
      const Cell cell = skipped.contains(sensor) ? Cell::skipped
                        : partial.names_all      ? Cell::counted
                                                 : Cell::unnamed;
      // A supplement may overtake the row that skips its cell.
      const bool is_supplied = cell != Cell::counted && !roll_.seats()[sensor].has_spoken(round);
      const bool is_reopened =
          record.cells[sensor] <= Cell::unnamed && round < roll_.seats()[sensor].leapt_to;
      demand(record.cells[sensor] == Cell::absent || is_supplied || is_reopened, "a sensor counts twice",
             round, sensor);
      demand(round >= final_below_, "a final round changes", round, sensor);
      record.cells[sensor] = std::max(record.cells[sensor], cell);
      demand(!roll_.seats()[sensor].has_spoken(round), "a round that was skipped gets a reading", round,
             sensor);
      roll_.note_spoken(sensor, round);
      reported_at_[sensor] = proposed_at;
    });
  }
  add_sums(partial);
  for (const Partial& wave : partial.waves) take_wave(wave);
  if (partial.rounds.first <= unbroken_end_) unbroken_end_ = std::max(unbroken_end_, partial.rounds.end);
}

void Auditor::take_wave(const Partial& wave) {
  for_each_record(wave, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    if (record.count == 0) return;
    const Round round = wave.rounds.first + offset;
    demand(round >= final_below_, "a final round changes", round);
    record_of(round).has_wave[wave.cover->series[index].series] = true;
  });
  add_sums(wave);
}

void Auditor::take(const Supplement& supplement) {
  for (const Partial& partial : supplement.partials) note_credible(partial.rounds);
  for (const Partial& partial : supplement.partials) {
    for (Round round = partial.rounds.first; round < partial.rounds.end; ++round) {
      RoundRecord& record = record_of(round);
      partial.cover->sensors.for_each([&](SensorId sensor) {
        demand(record.cells[sensor] <= Cell::unnamed, "a sensor counts twice", round, sensor);
        demand(round >= final_below_, "a final round changes", round, sensor);
        record.cells[sensor] = Cell::counted;
      });
    }
    add_sums(partial);
  }
  if (supplement.token != 0) roll_.follow(supplement);
}

void Auditor::check_names(const Partial& partial) const {
  std::map<std::pair<SeriesId, std::uint32_t>, std::uint32_t> named;
  for_each_skip(partial, [&](const Skip& skip) {
    for (std::uint32_t offset = skip.first; offset < skip.end; ++offset)
      ++named[{campus_->sensors[skip.sensor].series, offset}];
  });
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    const CoverSeries& part = partial.cover->series[index];
    const std::uint32_t explained = record.count + named[{part.series, offset}];
    demand(partial.names_all ? explained == part.count : explained <= part.count,
           "a count and its skips disagree", partial.rounds.first + offset);
  });
}

void Auditor::add_sums(const Partial& partial) {
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    const SeriesId series = partial.cover->series[index].series;
    const Round round = partial.rounds.first + offset;
    demand(record.count == 0 || series >= complete_below_.size() || round >= complete_below_[series],
           "a complete row changes", round);
  });
  for_each_record(partial, [&](std::size_t series, std::uint32_t offset, const Record& record) {
    Totals& totals = record_of(partial.rounds.first + offset).result[partial.cover->series[series].series];
    totals.count += record.count;
    totals.sum += record.sum;
    totals.sum_squares += record.sum_squares;
  });
  for_each_extremes(partial, partial.rounds,
                    [&](std::size_t series, std::uint32_t offset, const Extremes& more) {
                      record_of(partial.rounds.first + offset)
                          .result[partial.cover->series[series].series]
                          .extremes.merge(more);
                    });
  for_each_bands(partial, partial.rounds, [&](std::size_t series, std::uint32_t offset, auto counts) {
    auto& bands = record_of(partial.rounds.first + offset).result[partial.cover->series[series].series].bands;
    for (std::size_t band = 0; band < counts.size(); ++band) {
      if (counts[band] > 0) bands[band] += counts[band];
    }
  });
  taken_end_ = std::max(taken_end_, partial.rounds.end);
  note_credible(partial.rounds);
}

void Auditor::note_majority(Micros time) {
  const Round reached = roll_.reached_by_most(final_below_);
  if (majority_passed_.empty() || majority_passed_.rbegin()->first < reached)
    majority_passed_[reached] = time;
  first_passed_.try_emplace(std::max(taken_end_, final_below_), time);
}

bool Auditor::was_due(const std::map<Round, Micros>& passed_at, Round round) const {
  const auto passed = passed_at.upper_bound(round);
  return passed != passed_at.end() && passed->second <= network_->now() - campus_->grace;
}

void Auditor::check_expiry(const Expire& expire) const {
  const Micros latest_start = network_->now() - campus_->grace;
  expire.sensors.for_each([&](SensorId id) {
    const Roll::Seat& seat = roll_.seats()[id];
    demand(!roll_.is_bound(id), "a binding lease lapses", seat.spoken_until, id);
    // In a replay, a goodbye ends the wait at once.
    if (roll_.has_left(id) && seat.spoken_until < replayed_) return;
    demand(was_due(roll_.has_left(id) ? first_passed_ : majority_passed_, seat.spoken_until),
           "a sensor loses its grace early", seat.spoken_until, id);
    const bool is_active = seat.holder != 0 && roll_.tenure_of(seat.holder)->state == LeaseState::active;
    demand(!is_active || reported_at_[id] <= latest_start, "a source that is catching up loses its grace",
           seat.spoken_until, id);
  });
}

Round Auditor::reached_by_most_in_service() const {
  std::vector<Round> rounds;
  for (SensorId id = 0; id < roll_.seats().size(); ++id) {
    if (!campus_->sensors[id].retired()) rounds.push_back(roll_.seats()[id].spoken_until);
  }
  std::ranges::sort(rounds, std::greater());
  return rounds[rounds.size() / 2];
}

void Auditor::check_finality(Round final_below) {
  const Round lowest = roll_.roll_call().holds_rounds() ? final_below_ : roll_.closed_below();
  const Round due = std::max(final_below_, lowest == no_round ? taken_end_ : lowest);
  demand(final_below >= final_below_, "a final round opens again", final_below);
  demand(final_below <= due, "a round is final before an expected sensor has spoken", due);
  // Only a leap that a minority has made may stay open: it could be a wrong clock's.
  // No source here says that it is a replay, so the clock may be the limit too.
  const Round credible = roll_.goes_by_clock() ? std::min(clock_round_, unbroken_end_)
                                               : std::max(unbroken_end_, reached_by_most_in_service());
  demand(final_below >= std::min(due, credible), "a round stays open though nobody is awaited", final_below);
  demand(final_below == due || !roll_.goes_by_clock() || due > clock_round_,
         "a round stays open though nobody is awaited and its time has come", final_below);
  // Readings whose time has come stay credible, even if the next leader's clock is slower.
  credible_ = std::max({credible_, reached_by_most_in_service(), std::min(clock_round_ + 1, taken_end_)});
  note_credible({due, due});
  final_below_ = final_below;
  unbroken_end_ = std::max(unbroken_end_, final_below);
}

// The simulator's sources send only plain readings, so every refusal must have its cause in the log.
bool Auditor::is_justified(Verdict refusal, std::uint64_t token, Round round, SensorId sensor) const {
  const Roll::Tenure* tenure = roll_.tenure_of(token);
  if (tenure == nullptr && refusal == Verdict::held) return roll_.has_been_bound();
  if (tenure == nullptr) return refusal == Verdict::not_allowed && campus_->version > 1;
  switch (refusal) {
    case Verdict::late:
      if (tenure->state == LeaseState::fenced || tenure->state == LeaseState::retired)
        return round < final_below_;
      return round < final_below_ ||
             std::ranges::any_of(
                 tenure->holes, [&](RoundRange hole) { return hole.first <= round && round < hole.end; });
    case Verdict::already_reported:
      return tenure->before.at(sensor).has_spoken(round) ||
             (round < tenure->before.at(sensor).leapt_to && rounds_.contains(round));
    case Verdict::held:
      return tenure->state == LeaseState::held;
    case Verdict::fenced:
      return tenure->state == LeaseState::fenced;
    case Verdict::retired:
      return tenure->state == LeaseState::retired;
    default:
      return false;
  }
}

void Auditor::on_verdict(std::uint64_t token, Round round, SensorId sensor, std::uint64_t value,
                         Verdict verdict) {
  if (verdict != Verdict::saved) {
    return demand(is_justified(verdict, token, round, sensor), "a reading is refused without cause", round,
                  sensor);
  }
  RoundRecord& record = record_of(round);
  demand(record.cells[sensor] != Cell::acknowledged, "two readings are saved for one cell", round, sensor);
  demand(record.cells[sensor] >= Cell::unnamed || record.has_wave[campus_->sensors[sensor].series],
         "a saved reading is not committed", round, sensor);
  record.cells[sensor] = Cell::acknowledged;
  Totals& saved = record.saved[campus_->sensors[sensor].series];
  saved.add(campus_->metric_of(sensor), sensor, value);
  const Totals& result = record.result[campus_->sensors[sensor].series];
  demand(saved.count <= result.count && saved.sum <= result.sum && saved.sum_squares <= result.sum_squares,
         "a saved reading is not committed", round, sensor);
  ++saved_count_;
}

void Auditor::check_results() const {
  for (const auto& [round, record] : rounds_) {
    for (SeriesId series = 0; series < record.result.size(); ++series) {
      demand(record.result[series] == record.saved[series], "a result is not made of the saved readings",
             round);
    }
  }
}

void Auditor::Totals::add(const Metric& metric, SensorId sensor, std::uint64_t steps) {
  ++count;
  sum += steps;
  sum_squares += Uint128{steps} * steps;
  if (metric.has_extremes) extremes.merge(Extremes::of(steps, sensor));
  if (!metric.bands.empty())
    ++bands[std::ranges::count_if(metric.band_edges, [&](std::uint64_t edge) { return edge <= steps; })];
}

Auditor::Totals Auditor::result(Round round, SeriesId series) const {
  const auto record = rounds_.find(round);
  return record != rounds_.end() && series < record->second.result.size() ? record->second.result[series]
                                                                          : Totals{};
}

}  // namespace grove::sim
