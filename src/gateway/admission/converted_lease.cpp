#include "gateway/admission/converted_lease.h"

namespace grove::gateway {
namespace {

std::string key_for(std::uint64_t token) { return "sent before upgrade " + std::to_string(token); }

}  // namespace

SentBeforeUpgrade SentBeforeUpgrade::of(const SpooledLease& lease, const Spool& spool) {
  const std::vector<Bytes> notes = spool.notes(key_for(lease.token()));
  if (notes.empty()) return {};
  ByteReader in(notes.back());
  return decoded<SentBeforeUpgrade>(in);
}

InputNote SentBeforeUpgrade::note_for(std::uint64_t token) const {
  InputNote note{key_for(token)};
  ByteWriter out(note.bytes);
  encode(out, *this);
  return note;
}

// 0.8.0 marked an heir by its token. It amended step by step, which is right only in the history that it
// noted.
ConvertedLease::ConvertedLease(const SpooledLease& lease, const Spool& spool, HistoryId history,
                               std::vector<OldLease> logged)
    : ConvertedLease(lease.token(), SentBeforeUpgrade::of(lease, spool), std::move(logged)) {
  old_rounds_end_ = spool.old_rounds_end(lease);
  constexpr std::uint64_t heirs_token = std::uint64_t{0x68656972} << 32;
  const SeatedLease& terms = lease.terms().lease;
  knows_all_cells_ = terms.is_converted() && token_ == heirs_token + terms.order.number;
  for (const Bytes& note : spool.notes("amended rows " + std::to_string(token_))) {
    ByteReader in(note);
    may_amend_ = decoded<HistoryId>(in) == history;
    decode(in, sent_.rows_end);
  }
}

const OldLease* ConvertedLease::logged_for(SensorId sensor) const {
  const auto found =
      std::ranges::find_if(logged_, [&](const OldLease& old) { return old.sensors.contains(sensor); });
  return found == logged_.end() ? nullptr : &*found;
}

// A log has only what its history had, so a cell that a later lease found empty is empty there too.
bool ConvertedLease::knows_cells_of(const OldLease& old, SensorId sensor) const {
  const bool is_earlier = old.history == sent_.history && old.incarnation <= sent_.incarnation &&
                          (!sent_.is_stranded || old.rows.end() <= sent_.rows_end);
  return knows_all_cells_ || old.token == token_ ||
         (sent_.known_sensors.contains(sensor) && (old.token == sent_.next_token || is_earlier));
}

Round ConvertedLease::first_round(SensorId sensor) const {
  const OldLease* const old = logged_for(sensor);
  return old == nullptr || knows_cells_of(*old, sensor) ? 0 : old->rows.end();
}

std::optional<std::uint64_t> ConvertedLease::first_lost_number(const OldLease& old, SensorId sensor) const {
  if (!knows_cells_of(old, sensor)) return std::nullopt;
  Round first_row = sent_.known_from.row;
  std::uint64_t first_number = sent_.first_number;
  if (old.token != token_) {
    if (old.history != sent_.history) return std::nullopt;
    // A lease said goodbye only once all was saved.
    if (old.token == sent_.next_token && !sent_.is_stranded) return SentBeforeUpgrade::unsent;
    const auto own =
        std::ranges::find(sent_.predecessors, old.incarnation, &SentBeforeUpgrade::Predecessor::incarnation);
    if (own == sent_.predecessors.end() || !own->sensors.contains(sensor)) return std::nullopt;
    first_row = std::max(first_row, own->first_row);
    first_number = own->first_number;
  }
  const std::uint64_t number = first_number + old.supplements;
  if (old.rows.first_missing(old.closed_below) < first_row || number < sent_.known_from.addition)
    return std::nullopt;
  return number;
}

std::optional<std::uint64_t> ConvertedLease::logged_steps(const SentBeforeUpgrade::Cell& cell,
                                                          SensorId sensor, Round round) const {
  const OldLease* const old = logged_for(sensor);
  if (old == nullptr) return cell.row ? no_reading : cell.first;
  const std::optional<std::uint64_t> lost = first_lost_number(*old, sensor);
  // No amendment overtook its row.
  if (!lost && cell.row && std::min(*cell.row, round) < old->rows.end()) return std::nullopt;
  const auto next = cell.changes.lower_bound(lost.value_or(0));
  if (next != cell.changes.begin()) return std::prev(next)->second;
  return !cell.row || old->rows.contains(*cell.row) ? cell.first : no_reading;
}

Round ConvertedLease::first_lost_round(SentBeforeUpgrade::Run run, SensorId sensor, Round first) const {
  const OldLease* const old = logged_for(sensor);
  if (old == nullptr) return first;
  const Round end = old->rows.end();
  const std::optional<std::uint64_t> lost = first_lost_number(*old, sensor);
  if (!lost) return end;
  if (*lost == SentBeforeUpgrade::unsent) return no_round;
  const Round round = run.first_number == SentBeforeUpgrade::unsent
                          ? end - std::min(end, run.shift)
                          : first + *lost - std::min(*lost, run.first_number);
  return std::max(round, old->closed_below);
}

Round ConvertedLease::first_known_repeat(SensorId sensor) const {
  const OldLease* const old = logged_for(sensor);
  if (old == nullptr) return 0;
  const Round end = old->rows.end();
  const bool has_lost_rows = old->rows.first_missing(old->closed_below) < std::min(end, sent_.answered_row);
  return has_lost_rows || !first_lost_number(*old, sensor) ? end : 0;
}

std::optional<Addition> ConvertedLease::lacking(std::uint64_t number, Addition addition,
                                                SensorId sensor) const {
  if (!may_amend_ && amends(addition)) return std::nullopt;
  if (number < sent_.first_addition) return addition;
  const std::uint64_t place = number - sent_.first_addition;
  RoundRange& rounds = addition.rounds;
  if (place < 2 * sent_.cells.size()) {
    const SentBeforeUpgrade::Cell& cell = sent_.cells[place / 2];
    const std::optional<std::uint64_t> logged = logged_steps(cell, sensor, rounds.first);
    if (!logged) return std::nullopt;
    const bool withdraws = place % 2 == 0;
    if (*logged == cell.changes.rbegin()->second || (withdraws && *logged == no_reading)) {
      rounds.first = rounds.end;
    } else if (withdraws) {
      addition.steps = *logged + Repeat::withdrawn;
    }
    const OldLease* const old = logged_for(sensor);
    if (!rounds.empty() && old != nullptr && rounds.first < old->closed_below) return std::nullopt;
  } else if (const std::uint64_t run = place - 2 * sent_.cells.size(); run < sent_.runs.size()) {
    rounds.first =
        std::clamp(first_lost_round(sent_.runs[run], sensor, rounds.first), rounds.first, rounds.end);
  } else if (rounds.first < old_rounds_end_ && !addition.is_reading()) {
    rounds.first = std::max(rounds.first, first_known_repeat(sensor));
    if (rounds.empty()) return std::nullopt;
  }
  return addition;
}

}  // namespace grove::gateway
