#include "clients/gateway/spool/delivery_history.h"

#include <set>
#include <utility>

namespace grove::gateway {
namespace {

constexpr std::size_t max_former_leases = 64;

}  // namespace

void DeliveryHistory::Part::count_wave_runs() {
  std::erase_if(waves, [](const auto& wave) { return wave.second.empty(); });
  wave_runs = 0;
  for (const auto& [wave, rounds] : waves) wave_runs += rounds.ranges().size();
}

HeldReading DeliveryHistory::Run::at(std::uint64_t index) const {
  HeldReading reading = second && index % 2 == 1 ? *second : first;
  reading.round += second ? index / 2 : index;
  return reading;
}

void DeliveryHistory::add(std::uint64_t number, const HeldReading& supplement) {
  number += present_.earlier_supplements;
  if (!newer_.runs.empty() && newer_.runs.back().number + newer_.runs.back().count == number) {
    Run& run = newer_.runs.back();
    if (run.count == 1 && run.first.round == supplement.round && run.first.position == supplement.position)
      run.second = supplement;
    if (run.at(run.count) == supplement) {
      ++run.count;
      return;
    }
  }
  newer_.runs.push_back({.number = number, .first = supplement});
}

void DeliveryHistory::add_wave(std::uint32_t position, Round shift, Round round) {
  RoundSet& rounds = newer_.waves[{position, shift}];
  newer_.wave_runs -= rounds.ranges().size();
  rounds.add({round, round + 1});
  newer_.wave_runs += rounds.ranges().size();
}

void DeliveryHistory::limit(std::size_t runs, Point now) {
  if (newer_.runs.size() + newer_.wave_runs <= runs) return;
  now.supplement += present_.earlier_supplements;
  older_ = std::exchange(newer_, {});
  start_ = std::exchange(
      newer_start_, {std::max(now.row, newer_start_.row), std::max(now.supplement, newer_start_.supplement)});
}

void DeliveryHistory::forget_before(Round round) {
  for (Part* const part : {&older_, &newer_}) {
    std::erase_if(part->runs, [&](const Run& run) { return run.at(run.count - 1).round < round; });
    for (auto& [wave, rounds] : part->waves) rounds.drop_before(round);
    part->count_wave_runs();
  }
}

void DeliveryHistory::end_lease(std::uint64_t incarnation, std::uint64_t supplements, SensorSet sensors) {
  if (formers_.size() >= max_former_leases) formers_.erase(formers_.begin());
  formers_.push_back({incarnation, present_.first_row, present_.earlier_supplements, std::move(sensors)});
  present_ = {.earlier_supplements = present_.earlier_supplements + supplements};
}

void DeliveryHistory::renumber(std::span<const SensorId> from, std::span<const SensorId> to) {
  const auto new_position = [&](std::uint32_t position) -> std::optional<std::uint32_t> {
    if (position >= from.size() || !std::ranges::binary_search(to, from[position])) return std::nullopt;
    return static_cast<std::uint32_t>(std::ranges::lower_bound(to, from[position]) - to.begin());
  };
  for (Part* const part : {&older_, &newer_}) {
    for (Run& run : std::exchange(part->runs, {})) {
      const std::optional<std::uint32_t> position = new_position(run.first.position);
      if (!position) continue;
      run.first.position = *position;
      if (run.second) run.second->position = *position;
      part->runs.push_back(run);
    }
    for (auto& [wave, rounds] : std::exchange(part->waves, {})) {
      if (const auto position = new_position(wave.first))
        part->waves[{*position, wave.second}] = std::move(rounds);
    }
    part->count_wave_runs();
  }
  for (Stint& former : formers_) {
    std::exchange(former.sensors, {}).for_each([&](SensorId id) {
      if (std::ranges::binary_search(to, id)) former.sensors.append(id);
    });
  }
}

const DeliveryHistory::Stint* DeliveryHistory::former(std::uint64_t incarnation) const {
  const auto found = std::ranges::find(formers_, incarnation, &Stint::incarnation);
  return found == formers_.end() ? nullptr : &*found;
}

// By position. Rows reach the log in any order, so a backup may lack some before its last. No supplement is
// sent for such a round, but a later row may have brought its reading in a wave.
std::vector<RoundSet> DeliveryHistory::emptied_rows(const Backup& backup, std::size_t sensor_count) const {
  RoundSet holes;
  backup.rows.for_each_gap_in({std::min(backup.closed_below, backup.rows.end()), backup.rows.end()},
                              [&](RoundRange hole) { holes.add(hole); });
  std::vector<RoundSet> emptied(sensor_count, holes);
  const auto for_each_wave = [&](auto visit) {
    for (const Part* const part : {&older_, &newer_}) {
      for (const auto& [wave, rounds] : part->waves) {
        for (const RoundRange range : rounds.ranges()) visit(emptied.at(wave.first), range, wave.second);
      }
    }
  };
  for_each_wave([](RoundSet& cells, RoundRange rounds, Round) { cells.remove(rounds); });
  for_each_wave([&](RoundSet& cells, RoundRange rounds, Round shift) {
    backup.rows.for_each_gap_in({rounds.first + shift, rounds.end + shift},
                                [&](RoundRange rows) { cells.add({rows.first - shift, rows.end - shift}); });
  });
  return emptied;
}

// The first thing that a cell has lost tells what it has: a repeat if that is a withdrawal, or else nothing.
std::optional<UndoneCells> DeliveryHistory::undone_since(const Stint& lease, const Backup& backup,
                                                         std::size_t sensor_count) const {
  const std::uint64_t first_lost = lease.earlier_supplements + backup.supplements;
  if (backup.rows.first_missing(backup.closed_below) < std::max(start_.row, lease.first_row) ||
      first_lost < start_.supplement)
    return std::nullopt;
  UndoneCells undone{backup.rows.end(), emptied_rows(backup, sensor_count)};
  std::set<std::pair<Round, std::uint32_t>> amended;
  for (const Part* const part : {&older_, &newer_}) {
    for (const Run& run : part->runs) {
      if (run.first.round >= undone.empty_from) continue;
      for (auto index = first_lost - std::min(first_lost, run.number); index < run.count; ++index) {
        HeldReading lost = run.at(index);
        if (lost.round < backup.closed_below || undone.is_empty(lost.round, lost.position)) continue;
        if (lost.amendment == Amendment::withdrawal) amended.emplace(lost.round, lost.position);
        lost.is_repeat = true;  // It has had its verdict.
        amended.contains({lost.round, lost.position})
            ? undone.resent.push_back(lost)
            : undone.emptied.at(lost.position).add({lost.round, lost.round + 1});
      }
    }
  }
  return undone;
}

void encode(ByteWriter& out, const DeliveryHistory& history) {
  encode(out, history.start_);
  encode(out, history.newer_start_);
  for (const DeliveryHistory::Part* const part : {&history.older_, &history.newer_}) {
    encode(out, part->runs);
    out.number(part->waves.size());
    for (const auto& [wave, rounds] : part->waves) {
      encode(out, wave.first);
      encode(out, wave.second);
      encode(out, rounds);
    }
  }
  encode(out, history.present_);
  encode(out, history.formers_);
}

void decode(ByteReader& in, DeliveryHistory& history) {
  history = DeliveryHistory::of_format_5(in);
  decode(in, history.present_);
  decode(in, history.formers_);
}

DeliveryHistory DeliveryHistory::of_format_5(ByteReader& in) {
  DeliveryHistory history;
  history.present_.first_row = 0;
  decode(in, history.start_);
  decode(in, history.newer_start_);
  for (DeliveryHistory::Part* const part : {&history.older_, &history.newer_}) {
    decode(in, part->runs);
    for (std::size_t left = in.count(); left > 0; --left) {
      RoundSet& rounds = part->waves[{decoded<std::uint32_t>(in), decoded<Round>(in)}];
      decode(in, rounds);
      part->wave_runs += rounds.ranges().size();
    }
  }
  return history;
}

}  // namespace grove::gateway
