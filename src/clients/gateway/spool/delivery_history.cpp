#include "clients/gateway/spool/delivery_history.h"

#include <set>
#include <utility>

namespace grove::gateway {

HeldReading DeliveryHistory::Run::at(std::uint64_t index) const {
  HeldReading reading = second && index % 2 == 1 ? *second : first;
  reading.round += second ? index / 2 : index;
  return reading;
}

void DeliveryHistory::add(std::uint64_t number, const HeldReading& supplement) {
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
  older_ = std::exchange(newer_, {});
  start_ = std::exchange(
      newer_start_, {std::max(now.row, newer_start_.row), std::max(now.supplement, newer_start_.supplement)});
}

// The first thing that a cell has lost tells what it has: a repeat if that is a withdrawal, or else nothing.
std::optional<UndoneCells> DeliveryHistory::undone_since(Point backup, Round closed_below) const {
  if (backup.row < start_.row || backup.supplement < start_.supplement) return std::nullopt;
  UndoneCells undone{.empty_from = backup.row};
  const auto empty = [&](std::uint32_t position, RoundRange rounds) {
    if (position >= undone.emptied.size()) undone.emptied.resize(position + 1);
    undone.emptied[position].add(rounds);
  };
  for (const Part* const part : {&older_, &newer_}) {
    for (const auto& [wave, rounds] : part->waves) {
      const Round lost_from = backup.row - std::min(backup.row, wave.second);
      for (const RoundRange range : rounds.ranges()) {
        if (range.end > lost_from) empty(wave.first, {std::max(range.first, lost_from), range.end});
      }
    }
  }
  std::set<std::pair<Round, std::uint32_t>> amended;
  for (const Part* const part : {&older_, &newer_}) {
    for (const Run& run : part->runs) {
      if (run.first.round >= backup.row) continue;
      for (auto index = backup.supplement - std::min(backup.supplement, run.number); index < run.count;
           ++index) {
        HeldReading lost = run.at(index);
        if (lost.round < closed_below || undone.is_empty(lost.round, lost.position)) continue;
        if (lost.amendment == Amendment::withdrawal) amended.emplace(lost.round, lost.position);
        lost.is_repeat = true;  // It has had its verdict.
        amended.contains({lost.round, lost.position}) ? undone.resent.push_back(lost)
                                                      : empty(lost.position, {lost.round, lost.round + 1});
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
}

void decode(ByteReader& in, DeliveryHistory& history) {
  history = {};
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
}

}  // namespace grove::gateway
