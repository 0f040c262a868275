#include "upgrade/lease_cargo.h"

namespace grove::upgrade {
namespace {

using old::Amendment;
using Sent = gateway::SentBeforeUpgrade;

// A repeat in no rounds only uses up a number.
Addition nothing_at(Round round, std::uint32_t position) {
  return {{round, round}, no_reading, position, Addition::Kind::repeat};
}

Addition revocable(RoundRange rounds, std::uint32_t position, std::uint64_t steps) {
  return {rounds, steps + Repeat::revocable, position, Addition::Kind::repeat};
}

class Packer {
 public:
  Packer(const old::SpooledLease& lease, std::size_t sent_supplements);

  LeaseCargo pack(std::span<const old::HeldRun> held);

 private:
  struct AmendedCell : Sent::Cell {
    bool has_verdict = false;  // Its last value is a reading that has had none.
    bool is_written_once = false;
  };
  // How the cells from some round on have travelled, outside their own rows.
  struct Way {
    Round end = 0;
    Sent::Run run;
  };

  template <class Visit>
  void for_each_supplement(Visit visit) const;
  std::uint64_t first_unanswered() const {
    return cargo_.sent.first_number + lease_.progress.answered_supplements;
  }
  AmendedCell* find_amended(Round round, std::uint32_t position);
  void note_way(std::uint32_t position, Round round, Sent::Run run);
  void trace_supplements();
  void trace_waves();
  void pack_rows();
  void pack_supplements();
  void pack_amended();
  void pack_written(std::uint32_t position, RoundRange rounds, std::uint64_t steps);

  const old::SpooledLease& lease_;
  std::size_t sent_supplements_;
  LeaseCargo cargo_;
  std::map<std::pair<Round, std::uint32_t>, AmendedCell> amended_;
  std::vector<Addition> unsent_repeats_;  // Taken out of their rows, so that no withdrawal can overtake them.
  // These are by position. The first has the cells of held sensors that are in the cargo.
  std::vector<RoundSet> packed_;
  std::vector<std::map<Round, Way>> ways_;
};

Packer::Packer(const old::SpooledLease& lease, std::size_t sent_supplements)
    : lease_(lease),
      sent_supplements_(sent_supplements),
      packed_(lease.terms.sensors.size()),
      ways_(packed_.size()) {
  Sent& sent = cargo_.sent;
  sent.rows_end = lease.progress.passed_below;
  sent.answered_row = lease.progress.answered_below;
  sent.known_from = {lease.progress.answered_below, lease.progress.answered_supplements};
  if (!lease.deliveries) return;
  const old::Deliveries& deliveries = *lease.deliveries;
  sent.first_number = deliveries.present.first_number;
  // What has had no answer is known too. A lease that has had none yet says nothing of its predecessors.
  if (sent.known_from.row == 0) sent.known_from = {deliveries.first_row, deliveries.first_number};
  sent.known_from = {std::min(deliveries.first_row, sent.known_from.row),
                     std::min(deliveries.first_number, sent.first_number + sent.known_from.addition)};
  for (const old::Deliveries::Stint& each : deliveries.formers)
    sent.predecessors.push_back({each.incarnation, each.first_row, each.first_number, each.sensors});
}

// Calls visit(number, const old::Reading&) in the order of sending. Those that are answered come as repeats.
template <class Visit>
void Packer::for_each_supplement(Visit visit) const {
  for (const auto& run :
       lease_.deliveries ? std::span(lease_.deliveries->runs) : std::span<const old::Deliveries::Run>()) {
    for (std::uint64_t index = 0; index < run.count; ++index) {
      old::Reading reading = run.at(index);
      reading.is_repeat = true;
      visit(run.number + index, reading);
    }
  }
  for (std::size_t index = 0; index < lease_.supplements.size(); ++index)
    visit(index < sent_supplements_ ? first_unanswered() + index : Sent::unsent, lease_.supplements[index]);
}

Packer::AmendedCell* Packer::find_amended(Round round, std::uint32_t position) {
  const auto found = amended_.find({round, position});
  return found == amended_.end() ? nullptr : &found->second;
}

void Packer::note_way(std::uint32_t position, Round round, Sent::Run run) {
  std::map<Round, Way>& ways = ways_[position];
  if (const auto later = ways.upper_bound(round); later != ways.begin()) {
    auto& [first, way] = *std::prev(later);
    Sent::Run next = way.run;
    if (next.first_number != Sent::unsent) next.first_number += round - first;
    if (way.end == round && next == run) ++way.end;
    if (way.end > round) return;
  }
  ways[round] = {round + 1, run};
}

void Packer::trace_supplements() {
  const auto amends = [](const old::Reading& reading) {
    return reading.amendment == Amendment::withdrawal || reading.amendment == Amendment::replacement;
  };
  const auto is_open = [&](const old::Reading& reading) {
    return reading.round >= std::max(lease_.progress.sealed_below, lease_.terms.starts[reading.position]);
  };
  for (const old::Reading& reading : lease_.supplements) {
    if (amends(reading)) amended_[{reading.round, reading.position}];
  }
  for_each_supplement([&](std::uint64_t, const old::Reading& reading) {
    if (amends(reading) && is_open(reading)) amended_[{reading.round, reading.position}];
  });
  for_each_supplement([&](std::uint64_t number, const old::Reading& reading) {
    AmendedCell* const cell = find_amended(reading.round, reading.position);
    if (cell == nullptr) {
      if (is_open(reading)) note_way(reading.position, reading.round, {number});
      return;
    }
    const bool withdraws = reading.amendment == Amendment::withdrawal;
    if (cell->changes.empty() && (amends(reading) || number < first_unanswered())) {
      // A former id has filled the rounds that are taken, before any row of this lease.
      const RoundSet taken = lease_.terms.taken_rounds(lease_.terms.sensors[reading.position]);
      cell->row = taken.contains(reading.round) ? 0 : reading.round;
    }
    if (cell->changes.empty() && withdraws) cell->first = RepeatSteps(reading.steps).value;
    cell->changes[number] = withdraws ? no_reading : reading.steps;
    cell->has_verdict = !withdraws && !reading.is_repeat;
  });
}

void Packer::trace_waves() {
  if (!lease_.deliveries) return;
  for (const auto& [wave, rounds] : lease_.deliveries->waves) {
    const auto [position, shift] = wave;
    for (const RoundRange range : rounds.ranges()) {
      for (Round round = range.first; round < range.end; ++round) {
        if (AmendedCell* const cell = find_amended(round, position)) cell->row = round + shift;
        note_way(position, round, {.shift = shift});
      }
    }
  }
}

void Packer::pack_rows() {
  const auto add_strip = [&](Round start, std::span<const old::RowReading> strip) {
    const auto& [first_row, first] = strip.front();
    const bool is_held = lease_.holds.contains(lease_.terms.sensors[first.position]);
    std::vector steps(gateway::block_rows, no_reading);
    for (const auto& [row, reading] : strip) {
      steps[row - start] = reading.steps;
      if (is_held) packed_[reading.position].add({reading.round, reading.round + 1});
      AmendedCell* const cell = find_amended(reading.round, reading.position);
      if (cell != nullptr) {
        cell->row.reset();
        cell->first = reading.steps;
      }
      if (row < lease_.progress.passed_below) continue;
      // No log can have it, so it is written once.
      std::uint64_t& last = steps[row - start];
      if (cell != nullptr) {
        last = cell->changes.rbegin()->second;
        cell->is_written_once = true;
      }
      if (last != no_reading && (cell != nullptr ? !cell->has_verdict : reading.is_repeat))
        unsent_repeats_.push_back(
            revocable({reading.round, reading.round + 1}, reading.position, std::exchange(last, no_reading)));
    }
    cargo_.rows.add({first.position, first_row - first.round}, first_row,
                    std::span(steps).subspan(first_row - start));
  };
  lease_.rows.for_each_strip(add_strip);
  lease_.lost_rows.for_each_strip(add_strip);
}

void Packer::pack_supplements() {
  for (const auto& [round, position, steps, is_repeat, amendment] : lease_.supplements) {
    if (lease_.holds.contains(lease_.terms.sensors[position])) packed_[position].add({round, round + 1});
    cargo_.additions.push_back(find_amended(round, position) != nullptr ? nothing_at(round, position)
                               : is_repeat ? revocable({round, round + 1}, position, steps)
                                           : Addition::reading(round, position, steps));
  }
  std::ranges::copy(unsent_repeats_, std::back_inserter(cargo_.additions));
}

void Packer::pack_amended() {
  for (const auto& [place, cell] : amended_) {
    if (cell.is_written_once) continue;
    const auto [round, position] = place;
    const RoundRange rounds{round, round + 1};
    const std::uint64_t last = cell.changes.rbegin()->second;
    packed_[position].add(rounds);
    cargo_.sent.cells.push_back({cell.row, cell.first, cell.changes});
    cargo_.additions.push_back({rounds, Repeat::withdrawn, position, Addition::Kind::repeat});
    cargo_.additions.push_back(last == no_reading ? nothing_at(round, position)
                               : cell.has_verdict
                                   ? Addition{rounds, last, position, Addition::Kind::replacement}
                                   : revocable(rounds, position, last));
  }
}

void Packer::pack_written(std::uint32_t position, RoundRange rounds, std::uint64_t steps) {
  const std::map<Round, Way>& ways = ways_[position];
  while (!rounds.empty()) {
    const auto later = ways.upper_bound(rounds.first);
    Way way{later == ways.end() ? no_round : later->first};
    if (later != ways.begin() && std::prev(later)->second.end > rounds.first) {
      way = std::prev(later)->second;
      if (way.run.first_number != Sent::unsent)
        way.run.first_number += rounds.first - std::prev(later)->first;
    }
    const Round end = std::min(way.end, rounds.end);
    cargo_.sent.runs.push_back(way.run);
    cargo_.additions.push_back(revocable({std::exchange(rounds.first, end), end}, position, steps));
  }
}

LeaseCargo Packer::pack(std::span<const old::HeldRun> held) {
  trace_supplements();
  trace_waves();
  pack_rows();
  pack_supplements();
  cargo_.sent.first_addition = lease_.progress.answered_supplements + cargo_.additions.size();
  pack_amended();
  for (const old::HeldRun& run : held) {
    // A former id has filled the taken ones, and the spool cannot tell how many of those a log has.
    packed_[run.position].add_all(lease_.terms.taken_rounds(lease_.terms.sensors[run.position]));
    packed_[run.position].for_each_gap_in(
        run.rounds, [&](RoundRange rounds) { pack_written(run.position, rounds, run.steps); });
  }
  return std::move(cargo_);
}

}  // namespace

LeaseCargo cargo_of(const old::SpooledLease& lease, std::size_t sent_supplements,
                    std::span<const old::HeldRun> held) {
  return Packer(lease, sent_supplements).pack(held);
}

}  // namespace grove::upgrade
