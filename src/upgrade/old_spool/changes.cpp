#include "upgrade/old_spool/changes.h"

#include "upgrade/old_spool/hold_changes.h"

namespace grove::old {
namespace {

// A change is a number for its kind and then its fields. A reading's number is `reading` plus its position,
// and it belongs to the last `place` of the record. Since format 3 only supplements are stored so.
enum class Change : std::uint8_t {
  terms,
  close,
  progress,
  note,
  receipt,
  cells,
  report,
  end_hold,
  hold,
  holds_taken,
  place,
  deferred,
  deferred_taken,
  rewind,
  drop_notes,
  timeline,
  strips,
  unshift,
  parked,
  parked_taken,
  services,
  pedigree,
  deliveries,
  founding,
  reading
};
// It had none of the kinds after `place`.
constexpr std::uint64_t reading_in_format_2 = 11;

// What a restore had undone in the cells of held sensors.
struct UndoneCells {
  Round empty_from = 0;
  std::vector<RoundSet> emptied;  // By position.
  std::vector<Reading> resent;

  bool is_empty(const Reading& cell) const {
    return cell.round >= empty_from ||
           (cell.position < emptied.size() && emptied[cell.position].contains(cell.round));
  }
  GROVE_FIELDS(empty_from, emptied, resent)
};

template <class... Fields>
void skip(ByteReader& in, std::size_t times = 1) {
  for (; times > 0; --times) (decoded<Fields>(in), ...);
}

// They served handovers.
void skip_services(ByteReader& in) {
  skip<std::uint64_t, std::uint64_t, HistoryId>(in, 3);
  skip<std::vector<std::uint64_t>, Micros, Micros>(in);
}

LeaseTerms read_terms(ByteReader& in, unsigned format) {
  auto terms = decoded<LeaseTerms>(in);
  require_format(!terms.sensors.empty() && terms.sensors.back() < max_sensor_ids &&
                     std::ranges::adjacent_find(terms.sensors, std::greater_equal()) == terms.sensors.end() &&
                     (!terms.binds() || terms.starts.size() == terms.sensors.size()),
                 "a lease has impossible sensors");
  Lineage& lineage = terms.lineage;
  if (format == 3) {
    skip<std::uint64_t, std::uint64_t, Micros>(in);
    lineage = {{},
               decoded<std::vector<Round>>(in),
               decoded<Bytes>(in),
               decoded<std::vector<TakenCells>>(in),
               decoded<bool>(in)};
    lineage.is_stranded = !lineage.holds.empty();
  }
  if (format > 3) decode(in, lineage);
  if (format > 4 && terms.leaving) skip<bool>(in);
  return terms;
}

void note_delivered(SpooledLease& lease, const LeaseProgress& progress) {
  if (lease.holds.empty()) return lease.deliveries.reset();
  if (!lease.terms.binds()) return;
  const LeaseProgress& before = lease.progress;
  if (!lease.deliveries)
    lease.deliveries = {before.passed_below, before.answered_supplements + lease.supplements.size()};
  Deliveries& all = *lease.deliveries;
  all.present.first_row = std::min(all.present.first_row, before.passed_below);
  const auto is_held = [&](const Reading& reading) {
    return lease.holds.contains(lease.terms.sensors[reading.position]);
  };
  lease.rows.for_each({before.answered_below, progress.answered_below}, [&](Round row, const Reading& late) {
    if (row > late.round && is_held(late))
      all.waves[{late.position, row - late.round}].add({late.round, late.round + 1});
  });
  for (auto number = before.answered_supplements; const Reading& reading : lease.supplements) {
    if (number >= progress.answered_supplements) break;
    if (is_held(reading)) all.add(number, reading);
    ++number;
  }
}

void advance(SpooledLease& lease, const LeaseProgress& progress) {
  note_delivered(lease, progress);
  if (progress.answered_below > lease.progress.answered_below)
    lease.rows.drop_before(progress.answered_below);
  for (auto number = lease.progress.answered_supplements;
       number < progress.answered_supplements && !lease.supplements.empty(); ++number)
    lease.supplements.pop_front();
  lease.progress = progress;
}

// Back to where a restored collector stood, whose `passed_below` is the end of its readings.
void rewind(SpooledLease& lease, const LeaseProgress& collector, const std::optional<UndoneCells>& undone) {
  lease.deliveries.reset();
  LeaseProgress& progress = lease.progress;
  progress.answered_below = std::min(progress.answered_below, collector.answered_below);
  progress.answered_supplements = std::min(progress.answered_supplements, collector.answered_supplements);
  progress.sealed_below =
      std::max(progress.sealed_below, std::min(collector.sealed_below, progress.passed_below));
  progress.promised_below =
      std::max(progress.promised_below, std::min(collector.sealed_below, progress.sealed_below));
  lease.rows.drop_waves_before_round(collector.sealed_below);
  std::set<std::pair<Round, std::uint32_t>> filled;
  const auto can_count = [&](const Reading& reading) {
    if (reading.round < collector.sealed_below) return false;
    if (undone && !undone->is_empty(reading)) return true;
    if (!undone && reading.round < collector.passed_below) return reading.amendment == Amendment::none;
    const std::pair cell(reading.round, reading.position);
    return reading.amendment == Amendment::withdrawal ? filled.erase(cell) > 0 : filled.insert(cell).second;
  };
  const std::deque<Reading> unanswered = std::exchange(lease.supplements, {});
  if (undone) lease.supplements.assign(undone->resent.begin(), undone->resent.end());
  for (auto number = progress.answered_supplements; const Reading& reading : unanswered) {
    if (number++ < collector.answered_supplements || can_count(reading)) lease.supplements.push_back(reading);
  }
}

SensorId sensor_of(const Reading& reading, const SpooledLease& lease) {
  require_format(reading.position < lease.terms.sensors.size(), "a reading has no sensor");
  return lease.terms.sensors[reading.position];
}

// What a stranded lease has kept of the one that a restore took out of the log.
void read_lost_lease(ByteReader& in, SpooledLease& lease) {
  LeaseProgress& progress = lease.lost_progress.emplace();
  skip<std::uint64_t>(in);
  decode_all(in, progress.sealed_below, progress.passed_below);
  const bool is_own = decoded<std::vector<SensorId>>(in) == lease.terms.sensors;
  std::vector<Round>& starts = lease.terms.lineage.open_from;
  decode(in, starts);
  require_format(is_own && starts.size() == lease.terms.sensors.size(), "a lost lease has other sensors");
  // The pages tell of no earlier round.
  progress.sealed_below = std::max(progress.sealed_below, decoded<Round>(in));
  for (std::size_t left = in.count(); left > 0; --left) {
    const std::uint64_t page = in.number();
    lease.filled.add_page(page, in.blob());
  }
  read_kept_holds(in);
  if (in.done()) return;
  // An empty estate.
  skip<std::uint64_t, std::uint64_t, HistoryId, bool, Bytes, std::vector<std::uint64_t>, std::vector<Bytes>>(
      in);
  lease.deliveries = Deliveries::read(in, 6, starts.size());
}

class Replay {
 public:
  explicit Replay(unsigned format) : format_(format) {}

  void read(ByteView record);
  Spool finish();

 private:
  void change_spool(Change kind, ByteReader& in);
  void change_lease(Change kind, ByteReader& in, SpooledLease& lease);
  void change_format_2_holds(Change kind, ByteReader& in, const SpooledLease& lease);
  SpooledLease& lease_of(SegmentId segment);
  void set_terms(const LeaseTerms& terms);
  void add_note(ByteReader& in);
  void add_reading(std::uint32_t position, std::uint64_t steps);
  void add_strips(ByteReader& in, SpooledLease& lease) const;

  unsigned format_;
  Spool spool_;
  std::map<SegmentId, std::map<SensorId, HeldValue>> format_2_holds_;
  // What the readings after a `place` share.
  SegmentId segment_ = 0;
  Reading place_;
};

void Replay::read(ByteView record) {
  const auto first_reading = format_ == 2 ? reading_in_format_2 : static_cast<std::uint64_t>(Change::reading);
  for (ByteReader in(record); !in.done();) {
    const auto kind = in.number<std::uint32_t>();
    kind < first_reading ? change_spool(static_cast<Change>(kind), in)
                         : add_reading(kind - first_reading, in.number());
  }
}

void Replay::change_spool(Change kind, ByteReader& in) {
  switch (kind) {
    case Change::terms:
      return set_terms(read_terms(in, format_));
    case Change::close: {
      const auto segment = decoded<SegmentId>(in);
      format_2_holds_.erase(segment);
      spool_.leases.erase(segment);
      return;
    }
    case Change::parked: {
      const auto item = decoded<Deferred>(in);
      return spool_.parked[item.sensor].push_back(item);
    }
    case Change::parked_taken:
      spool_.parked.erase(decoded<SensorId>(in));
      return;
    case Change::note:
      return add_note(in);
    case Change::drop_notes:
      spool_.notes.clear();
      return spool_.receipts.clear();
    case Change::receipt:
      return spool_.receipts.push_back(in.number());
    case Change::founding:
      return decode(in, spool_.founding.emplace());
    case Change::place:
      decode(in, segment_);
      place_ = {.round = decoded<Round>(in), .is_repeat = decoded<bool>(in)};
      if (format_ > 2) decode(in, place_.amendment);
      return;
    case Change::services:
      return skip_services(in);
    case Change::pedigree:
      return skip<SegmentId, Pedigree>(in);
    default:
      return change_lease(kind, in, lease_of(decoded<SegmentId>(in)));
  }
}

void Replay::change_lease(Change kind, ByteReader& in, SpooledLease& lease) {
  switch (kind) {
    case Change::deferred:
      return decode(in, lease.deferred.emplace_back());
    case Change::deferred_taken:
      return lease.deferred.clear();
    case Change::progress:
      advance(lease, decoded<LeaseProgress>(in));
      lease.progress.promised_below = format_ > 2 ? decoded<Round>(in) : lease.progress.sealed_below;
      return;
    case Change::rewind: {
      auto collector = decoded<LeaseProgress>(in);
      if (format_ == 3) collector.passed_below = no_round;  // It kept no amendment.
      return rewind(lease, collector, format_ > 3 ? decoded<std::optional<UndoneCells>>(in) : std::nullopt);
    }
    case Change::strips:
      return add_strips(in, lease);
    case Change::unshift:
      return lease.rows.drop_waves_from_row(lease.progress.passed_below);
    case Change::cells: {
      const std::uint64_t page = in.number();
      return lease.filled.add_page(page, in.blob());
    }
    case Change::deliveries:
      lease.deliveries = Deliveries::read(in, format_, lease.terms.sensors.size());
      return;
    case Change::timeline:
      return replay_hold_change(in, lease);
    default:
      return change_format_2_holds(kind, in, lease);
  }
}

void Replay::change_format_2_holds(Change kind, ByteReader& in, const SpooledLease& lease) {
  std::map<SensorId, HeldValue>& values = format_2_holds_[lease.terms.segment];
  if (kind == Change::holds_taken) {
    const auto end = decoded<Round>(in);
    for (auto& [sensor, value] : values) {
      value.take(
          {first_open_round(lease, sensor), end}, [](Round, std::uint64_t, bool) { return true; },
          [](const HeldValue::Report&) {});
    }
    return;
  }
  HeldValue& value = values[read_sensor(in, lease)];
  if (kind == Change::hold) return decode(in, value);
  if (kind == Change::end_hold) return value.end(decoded<HeldValue::Moment>(in));
  value.add(decoded<HeldValue::Report>(in));
}

SpooledLease& Replay::lease_of(SegmentId segment) {
  const auto found = spool_.leases.find(segment);
  require_format(found != spool_.leases.end(), "a change has no lease");
  return found->second;
}

void Replay::set_terms(const LeaseTerms& terms) {
  SpooledLease& lease = spool_.leases[terms.segment];
  // Without its cells, another gateway has had the sensors since.
  const bool keeps_cells = lease.terms.cells_key() == terms.cells_key();
  const auto is_gone = [&](const auto& hold) {
    return !keeps_cells || !std::ranges::binary_search(terms.sensors, hold.first);
  };
  std::erase_if(lease.holds, is_gone);
  std::erase_if(format_2_holds_[terms.segment], is_gone);
  if (!keeps_cells) {
    lease.filled = {};
    lease.deliveries.reset();
  }
  if (lease.deliveries && lease.terms.token != terms.token)
    lease.deliveries->pass_on(lease.terms.binds() ? lease.terms.lineage.pedigree.incarnation() : 0,
                              lease.progress.answered_supplements, lease.terms.sensors, terms.sensors);
  if (!terms.lineage.is_stranded) lease.lost_rows = {};
  // A lease was replaced only once its readings were answered.
  if (lease.terms.token != terms.token) lease.progress = {};
  lease.terms = terms;
}

void Replay::add_note(ByteReader& in) {
  spool_.receipts.clear();
  std::vector<Bytes>& notes = spool_.notes[in.text()];
  if (const bool replaces = decoded<bool>(in); replaces) notes.clear();
  decode(in, notes.emplace_back());
}

void Replay::add_reading(std::uint32_t position, std::uint64_t steps) {
  SpooledLease& lease = lease_of(segment_);
  const Reading reading{place_.round, position, steps, place_.is_repeat, place_.amendment};
  lease.filled.fill(reading.round, sensor_of(reading, lease));
  format_ > 2 || reading.round < lease.progress.passed_below ? lease.supplements.push_back(reading)
                                                             : lease.rows.add_to_own_row(reading);
}

void Replay::add_strips(ByteReader& in, SpooledLease& lease) const {
  const bool are_lost = format_ > 5 && lease.terms.lineage.is_stranded;
  const Round start = in.number();
  (are_lost ? lease.lost_rows : lease.rows).add(start, in.blob(), [&](Round, const Reading& reading) {
    const SensorId sensor = sensor_of(reading, lease);
    if (!are_lost) lease.filled.fill(reading.round, sensor);
  });
}

Spool Replay::finish() {
  for (auto& [segment, lease] : spool_.leases) {
    ByteReader kept(lease.terms.lineage.holds);
    if (!kept.done()) lease.holds.merge(read_kept_holds(kept));
    if (!kept.done() && lease.terms.lineage.is_stranded) read_lost_lease(kept, lease);
    for (const auto& [sensor, value] : format_2_holds_[segment]) lease.holds[sensor] = HoldTimeline(value);
  }
  return std::move(spool_);
}

}  // namespace

Spool replay_changes(unsigned format, std::span<const ByteView> records) {
  Replay replay(format);
  for (const ByteView record : records) replay.read(record);
  return replay.finish();
}

}  // namespace grove::old
