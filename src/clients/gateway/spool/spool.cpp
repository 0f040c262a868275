#include "clients/gateway/spool/spool.h"

#include <utility>

#include "base/assert.h"
#include "clients/gateway/spool/spool_format_1.h"
#include "clients/gateway/spool/spool_format_3.h"
#include "clients/gateway/spool/spooled_holds.h"
#include "model/campus/campus.h"
#include "protocol/source/source_config.h"

namespace grove::gateway {
namespace {

// No other write can end during a checkpoint, so they take a small part of the disk's time.
constexpr std::size_t log_per_snapshot = 4;

void log_note(Bytes& log, const std::string& input, bool replaces, const Bytes& bytes) {
  log_change(log, Change::note, Bytes(input.begin(), input.end()), replaces, bytes);
}

void log_terms(Bytes& log, const LeaseTerms& terms) {
  log_change(log, Change::terms, terms, terms.lineage);
  ByteWriter out(log);
  if (terms.leaving) encode(out, terms.may_return);
}

void log_strips(Bytes& log, SegmentId segment, Round start, ByteView strips) {
  log_change(log, Change::strips, segment, start);
  ByteWriter(log).blob(strips);
}

bool suits(const LeaseTerms& terms, const Campus& campus) {
  const auto is_of_segment = [&](SensorId id) {
    return id < campus.sensors.size() && campus.sensors[id].segment == terms.segment;
  };
  return !terms.sensors.empty() && std::ranges::all_of(terms.sensors, is_of_segment) &&
         source_config(campus, terms.sensors, terms.token).sensors_digest == terms.sensors_digest;
}

}  // namespace

// Keeps the spool's totals while a lease's readings change.
class Spool::Recount {
 public:
  Recount(Spool& spool, const SpooledLease& lease) : spool_(spool), lease_(lease) {
    spool_.reading_count_ -= lease_.reading_count() + lease_.lost_rows_.reading_count();
    spool_.row_count_ -= lease_.packed_count();
    spool_.row_bytes_ -= lease_.packed_bytes();
  }
  Recount(const Recount&) = delete;
  Recount& operator=(const Recount&) = delete;
  ~Recount() {
    spool_.reading_count_ += lease_.reading_count() + lease_.lost_rows_.reading_count();
    spool_.row_count_ += lease_.packed_count();
    spool_.row_bytes_ += lease_.packed_bytes();
  }

 private:
  Spool& spool_;
  const SpooledLease& lease_;
};

Spool::Spool(SpoolDisk& disk, const Campus& campus, std::size_t slack_bytes)
    : disk_(disk), slack_bytes_(slack_bytes) {
  std::vector<Bytes> format_1_records;
  disk.replay([&](unsigned format, ByteView record) {
    if (format == 1) {
      format_1_records.emplace_back(record.begin(), record.end());
    } else {
      replay(format, record);
      has_snapshot_ = format == spool_format;
      logged_bytes_ += record.size();
    }
  });
  if (!format_1_records.empty()) migrate(format_1_records, campus);
  for (auto& [segment, lease] : leases_) SpooledHolds(*this, lease).end_replay();
  place_all();
  is_replaying_ = false;
  changes_.clear();
  last_place_ = {};
  for (auto& [segment, lease] : leases_) {
    if (!suits(lease.terms(), campus)) refuse_foreign_spool();
    lease.durable_ = lease.current();
  }
  needs_write_ = !has_snapshot_;
}

void Spool::migrate(const std::vector<Bytes>& records, const Campus& campus) {
  const FormerSpool former = read_format_1(records, campus);
  SpooledLease& lease = set_terms(former.terms);
  for (const HeldReading& reading : former.readings) add(lease, reading);
  LeaseProgress progress = former.progress;
  progress.promised_below = progress.sealed_below;
  advance(lease, progress);
  receipts_ = former.receipts;
}

SpooledLease* Spool::find(SegmentId segment) {
  const auto found = leases_.find(segment);
  return found == leases_.end() ? nullptr : &found->second;
}

const Spool::TermsSummary& Spool::terms_summary() const {
  if (terms_summary_) return *terms_summary_;
  TermsSummary& all = terms_summary_.emplace(TermsSummary{});
  for (const auto& [segment, lease] : leases_) {
    const LeaseTerms& terms = lease.terms_;
    all.one_was_sure |= terms.lineage.was_sure;
    if (terms.binds() || terms.goes_on()) all.ids_end = std::max(all.ids_end, terms.sensors.back() + 1);
  }
  return all;
}

std::vector<Bytes> Spool::notes(const std::string& input) const {
  const auto found = notes_.find(input);
  return found == notes_.end() ? std::vector<Bytes>() : found->second;
}

SpooledLease& Spool::set_terms(const LeaseTerms& terms) {
  SpooledLease& lease = leases_.try_emplace(terms.segment, disk_, terms).first->second;
  pedigrees_.erase(terms.segment);
  place(lease);
  if (!terms.lineage.is_stranded) take_lost_rows(lease);
  const bool begins_to_leave = terms.leaving && !lease.terms_.leaving;
  FilledCells cells = lease.terms_.cells_key() == terms.cells_key() ? std::move(lease.filled_)
                                                                    : FilledCells(disk_, terms.cells_key());
  LeaseHolds holds = std::move(lease.holds_);
  const bool is_new = lease.terms_.token != terms.token;
  // Without its cells, another gateway has had the sensors since, and may have heard newer values.
  if (lease.terms_.cells_key() != terms.cells_key()) {
    holds.keep_only({});
    lease.history_.reset();
  } else if (is_new) {
    holds.keep_only(terms.sensors);
  }
  if (is_new) {
    GROVE_ASSERT(lease.reading_count() + lease.lost_rows_.reading_count() == 0);
    cells.stop_forgetting();  // A moved sensor may bring older open rounds.
    SpooledLease next(disk_, terms);
    next.deferred_ = std::move(lease.deferred_);
    next.deferred_cells_ = std::move(lease.deferred_cells_);
    next.history_ = lease.history_to_bequeath();
    if (next.history_) next.history_->renumber(lease.terms_.sensors, terms.sensors);
    lease = std::move(next);
  }
  GROVE_ASSERT(lease.terms_.sensors == terms.sensors);
  lease.filled_ = std::move(cells);
  lease.holds_ = std::move(holds);
  log_terms(changes_, terms);
  lease.terms_ = terms;
  ++terms_version_;
  terms_summary_.reset();
  note_changed(lease);
  // A replay has these in the log.
  if (begins_to_leave && !is_replaying_) place_late_anew(lease);
  return lease;
}

void Spool::place_late_anew(SpooledLease& lease) {
  if (lease.rows_.oldest_late_round() == no_round) return;
  for (const HeldReading& reading : unshift(lease)) gather(lease, reading);
  place(lease);
}

void Spool::close(SegmentId segment, bool gives_up_rows) {
  SpooledLease& lease = leases_.at(segment);
  reading_count_ -= lease.load();
  row_count_ -= lease.packed_count();
  row_bytes_ -= lease.packed_bytes();
  std::erase(unplaced_, segment);
  if (const Pedigree& pedigree = lease.terms_.lineage.pedigree; !pedigree.leases.empty())
    pedigrees_[segment] = pedigree;
  if (gives_up_rows) add_undelivered(std::move(lease.rows_), lease.terms_.sensors, lease.terms_.clock);
  leases_.erase(segment);
  ++terms_version_;
  terms_summary_.reset();
  log_change(changes_, Change::close, segment);
  needs_write_ = true;
}

SpooledLease& Spool::strand(SpooledLease& lost, const LeaseTerms& terms) {
  GROVE_ASSERT(terms.lineage.is_stranded && terms.sensors == lost.terms_.sensors);
  place(lost);
  RowStore rows;
  for (const RowStore* const former : {&lost.rows_, &lost.lost_rows_}) {
    former->skim([&](const RowStore::Slice& slice) {
      if (!slice.strip.is_repeat) rows.add_own_rounds(slice, [](Round, std::uint64_t) { return true; });
    });
  }
  close(terms.segment);
  SpooledLease& lease = set_terms(terms);
  const Recount recount(*this, lease);
  lease.lost_rows_ = std::move(rows);
  changes_.reserve(changes_.size() + lease.lost_rows_.size_bytes());
  lease.lost_rows_.store_new(
      [&](Round start, ByteView strips) { log_strips(changes_, terms.segment, start, strips); });
  return lease;
}

RowStore Spool::take_lost_rows(SpooledLease& lease) {
  const Recount recount(*this, lease);
  return std::exchange(lease.lost_rows_, {});
}

bool Spool::add(SpooledLease& lease, const HeldReading& reading) {
  GROVE_ASSERT(reading.round >= lease.progress_.sealed_below);
  if (!lease.fill(reading)) return false;
  gather(lease, reading);
  return true;
}

bool Spool::add_run(SpooledLease& lease, std::uint32_t position, Round first,
                    std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(first >= lease.progress_.sealed_below);
  const auto is_reading = [](std::uint64_t value) { return value != no_reading; };
  for (auto next = steps.begin(); (next = std::find_if(next, steps.end(), is_reading)) != steps.end();) {
    const std::span<const std::uint64_t> run(next, std::find(next, steps.end(), no_reading));
    const Round start = first + (next - steps.begin());
    if (!lease.fill({start, start + run.size()}, position)) return false;
    note_arrivals(lease, run.size());
    lease.gather(position, start, run, false);
    next += std::ssize(run);
  }
  return true;
}

void Spool::gather(SpooledLease& lease, const HeldReading& reading) {
  if (reading.amendment != Amendment::none) {
    place(lease);  // What it amends goes first.
    return add_supplement(lease, reading);
  }
  note_arrivals(lease, 1);
  lease.gather(reading.position, reading.round, {&reading.steps, 1}, reading.is_repeat);
}

void Spool::note_arrivals(SpooledLease& lease, std::size_t count) {
  if (lease.arrivals_.empty()) unplaced_.push_back(lease.terms_.segment);
  reading_count_ += count;
  note_changed(lease);
}

void Spool::add_supplement(SpooledLease& lease, const HeldReading& reading) {
  lease.supplements_.push(reading);
  ++reading_count_;
  log_reading(changes_, last_place_, lease.terms_.segment, reading);
  note_changed(lease);
}

void Spool::place(SpooledLease& lease, std::optional<Round> ended) {
  if (lease.arrivals_.empty()) return;
  std::vector<HeldReading> rest;
  {
    const Recount recount(*this, lease);
    rest = lease.place(ended);
  }
  lease.rows_.store_new(
      [&](Round start, ByteView strips) { log_strips(changes_, lease.terms_.segment, start, strips); });
  for (const HeldReading& reading : rest) add_supplement(lease, reading);
}

void Spool::place_all(std::optional<Round> ended) {
  for (const SegmentId segment : unplaced_) place(leases_.at(segment), ended);
  unplaced_.clear();
}

// Takes the late readings out of the rows that have yet to be passed.
std::vector<HeldReading> Spool::unshift(SpooledLease& lease) {
  const Recount recount(*this, lease);
  log_change(changes_, Change::unshift, lease.terms_.segment);
  return lease.remove_late([&](Round row, Round) { return row >= lease.progress_.passed_below; });
}

void Spool::add_cells(SpooledLease& lease, std::uint64_t page, const Bytes& cells) {
  lease.filled_.add_page(page, cells);
  log_change(changes_, Change::cells, lease.terms_.segment, page, cells);
  note_changed(lease);
}

void Spool::log_reading(Bytes& log, Place& last, SegmentId segment, const HeldReading& reading) {
  const Place place{segment, reading.round, reading.is_repeat, reading.amendment};
  if (std::exchange(last, place) != place) log_change(log, Change::place, place);
  ByteWriter out(log);
  out.number(static_cast<std::uint64_t>(Change::reading) + reading.position);
  out.number(reading.steps);
}

void Spool::advance(SpooledLease& lease, const LeaseProgress& progress) {
  const LeaseProgress before = lease.progress_;
  if (progress == before) return;
  place(lease);
  if (progress.passed_below != before.passed_below || progress.sealed_below != before.sealed_below ||
      progress.promised_below != before.promised_below)
    note_changed(lease);
  log_change(changes_, Change::progress, lease.terms_.segment, progress, progress.promised_below);
  const Recount recount(*this, lease);
  note_delivered(lease, progress);
  lease.advance(progress);
}

void Spool::note_delivered(SpooledLease& lease, const LeaseProgress& progress) const {
  constexpr std::size_t history_runs = 400'000;  // Of all leases. Each takes about 100 bytes.
  if (lease.holds_.values().empty()) return lease.history_.reset();
  if (!lease.terms_.binds()) return;
  const LeaseProgress& before = lease.progress_;
  if (!lease.history_)
    lease.history_.emplace(DeliveryHistory::Point{before.passed_below,
                                                  before.answered_supplements + lease.supplements().size()});
  lease.history_->note_passed(before.passed_below);
  lease.add_to(*lease.history_, progress.answered_below, progress.answered_supplements);
  lease.history_->limit(history_runs / leases_.size(),
                        {progress.answered_below, progress.answered_supplements});
}

void Spool::inherit_history(SpooledLease& lease, DeliveryHistory history, std::span<const SensorId> sensors) {
  history.renumber(sensors, lease.terms_.sensors);
  log_change(changes_, Change::deliveries, lease.terms_.segment, lease.history_.emplace(std::move(history)));
  note_changed(lease);
}

void Spool::defer(SpooledLease& lease, const Deferred& item) {
  lease.deferred_.push_back(item);
  if (!item.ends_hold) lease.deferred_cells_.emplace(item.round, item.sensor);
  ++reading_count_;
  log_change(changes_, Change::deferred, lease.terms_.segment, item);
  note_changed(lease);
}

std::vector<Deferred> Spool::take_deferred(SpooledLease& lease) {
  if (lease.deferred_.empty()) return {};
  reading_count_ -= lease.deferred_.size();
  lease.deferred_cells_.clear();
  log_change(changes_, Change::deferred_taken, lease.terms_.segment);
  note_changed(lease);
  return std::exchange(lease.deferred_, {});
}

std::vector<HeldReading> Spool::rewind(SpooledLease& lease, const LeaseProgress& collector,
                                       const std::optional<UndoneCells>& undone) {
  lease.history_.reset();
  place(lease);
  const Recount recount(*this, lease);
  LeaseProgress& progress = lease.progress_;
  progress.answered_below = std::min(progress.answered_below, collector.answered_below);
  progress.answered_supplements = std::min(progress.answered_supplements, collector.answered_supplements);
  progress.sealed_below =
      std::max(progress.sealed_below, std::min(collector.sealed_below, progress.passed_below));
  std::vector<HeldReading> lost =
      lease.remove_late([&](Round, Round round) { return round < collector.sealed_below; });
  progress.promised_below =
      std::max(progress.promised_below, std::min(collector.sealed_below, progress.sealed_below));
  std::uint64_t number = progress.answered_supplements;
  const Fifo<HeldReading> unanswered = std::exchange(lease.supplements_, {});
  // What an amendment takes back may be gone. Only past the log's readings is it certain that the cell has
  // nothing but what these put there.
  std::set<std::pair<Round, std::uint32_t>> filled;
  const auto can_count = [&](const HeldReading& reading) {
    if (reading.round < collector.sealed_below) return false;
    if (undone && !undone->is_empty(reading.round, reading.position)) return true;
    if (!undone && reading.round < collector.passed_below) return reading.amendment == Amendment::none;
    const std::pair cell(reading.round, reading.position);
    return reading.amendment == Amendment::withdrawal ? filled.erase(cell) > 0 : filled.insert(cell).second;
  };
  if (undone) {
    for (const HeldReading& reading : undone->resent) lease.supplements_.push(reading);
  }
  for (const HeldReading& reading : unanswered.items()) {
    number++ < collector.answered_supplements || can_count(reading) ? lease.supplements_.push(reading)
                                                                    : lost.push_back(reading);
  }
  ++lease.rewinds_;
  log_change(changes_, Change::rewind, lease.terms_.segment, collector, undone);
  note_changed(lease);
  return lost;
}

void Spool::drop_notes() {
  if (notes_.empty() && receipts_.empty()) return;
  notes_.clear();
  receipts_.clear();
  log_change(changes_, Change::drop_notes);
  needs_write_ = true;
}

void Spool::set_services(const ServiceRecord& record) {
  if (std::exchange(services_, record) == record) return;
  log_change(changes_, Change::services, record);
  needs_write_ = true;
}

void Spool::set_founding(Micros founded_unix) {
  if (std::exchange(founding_, founded_unix) == founded_unix) return;
  log_change(changes_, Change::founding, founded_unix);
  needs_write_ = true;
}

void Spool::park(const Deferred& item) {
  parked_.add(item);
  ++reading_count_;
  log_change(changes_, Change::parked, item);
  needs_write_ = true;
}

std::vector<Deferred> Spool::take_parked(SensorId sensor) {
  std::vector<Deferred> items = parked_.take(sensor);
  reading_count_ -= items.size();
  log_change(changes_, Change::parked_taken, sensor);
  needs_write_ = true;
  return items;
}

void Spool::add_undelivered(const Undelivered& reading) {
  undelivered_.add(reading);
  ++undelivered_count_;
  needs_write_ = true;
}

void Spool::add_undelivered(RowStore rows, const std::vector<SensorId>& sensors, RoundClock clock) {
  undelivered_count_ += rows.reading_count();
  undelivered_.add(std::move(rows), sensors, clock);
  needs_write_ = true;
}

void Spool::add_note(const InputNote& note) {
  receipts_.clear();
  if (note.replaces) notes_.erase(note.input);
  notes_[note.input].push_back(note.bytes);
  log_note(changes_, note.input, note.replaces, note.bytes);
  needs_write_ = true;
}

SpooledLease& Spool::stored_lease(SegmentId segment) {
  SpooledLease* lease = find(segment);
  require_format(lease != nullptr, "a change in the spool has no lease");
  return *lease;
}

void Spool::replay_strips(unsigned format, ByteReader& in) {
  SpooledLease& lease = stored_lease(decoded<SegmentId>(in));
  const Recount recount(*this, lease);
  const Round start = in.number();
  if (format > 5 && lease.terms_.lineage.is_stranded)
    return lease.lost_rows_.add_stored(start, in.blob(), lease.terms_.sensors.size(), [](const auto&) {});
  lease.rows_.add_stored(start, in.blob(), lease.terms_.sensors.size(), [&](const RowStore::Slice& slice) {
    // A checkpoint may have stored the cells.
    slice.for_each(
        [&](Round row, std::uint64_t) { lease.fill({row - slice.strip.shift, slice.strip.position}); });
  });
}

void Spool::replay(unsigned format, ByteView record) {
  Place place;
  for (ByteReader in(record); !in.done(); changes_.clear()) {
    const std::uint64_t kind = in.number();
    const auto first_reading =
        format == 2 ? reading_in_format_2 : static_cast<std::uint64_t>(Change::reading);
    switch (kind < first_reading ? static_cast<Change>(kind) : Change::reading) {
      case Change::terms: {
        auto terms = decoded<LeaseTerms>(in);
        if (format == 3) terms.lineage = read_lineage_of_format_3(in, terms);
        if (format > 3) decode(in, terms.lineage);
        if (format > 4 && terms.leaving) decode(in, terms.may_return);
        set_terms(terms);
        break;
      }
      case Change::deferred: {
        SpooledLease& lease = stored_lease(decoded<SegmentId>(in));
        defer(lease, decoded<Deferred>(in));
        break;
      }
      case Change::deferred_taken:
        take_deferred(stored_lease(decoded<SegmentId>(in)));
        break;
      case Change::parked:
        park(decoded<Deferred>(in));
        break;
      case Change::parked_taken:
        take_parked(decoded<SensorId>(in));
        break;
      case Change::services:
        set_services(decoded<ServiceRecord>(in));
        break;
      case Change::founding:
        set_founding(decoded<Micros>(in));
        break;
      case Change::rewind: {
        SpooledLease& lease = stored_lease(decoded<SegmentId>(in));
        auto collector = decoded<LeaseProgress>(in);
        if (format == 3) collector.passed_below = no_round;  // It kept no amendment.
        rewind(lease, collector, format > 3 ? decoded<std::optional<UndoneCells>>(in) : std::nullopt);
        break;
      }
      case Change::pedigree:
        decode(in, pedigrees_[decoded<SegmentId>(in)]);
        break;
      case Change::deliveries: {
        SpooledLease& lease = stored_lease(decoded<SegmentId>(in));
        lease.history_ = format > 5 ? decoded<DeliveryHistory>(in) : DeliveryHistory::of_format_5(in);
        break;
      }
      case Change::drop_notes:
        drop_notes();
        break;
      case Change::close:
        close(stored_lease(decoded<SegmentId>(in)).terms_.segment);
        break;
      case Change::progress: {
        SpooledLease& lease = stored_lease(decoded<SegmentId>(in));
        auto progress = decoded<LeaseProgress>(in);
        progress.promised_below = format > 2 ? decoded<Round>(in) : progress.sealed_below;
        advance(lease, progress);
        break;
      }
      case Change::strips:
        replay_strips(format, in);
        break;
      case Change::unshift:
        unshift(stored_lease(decoded<SegmentId>(in)));
        break;
      case Change::note:
        add_note({in.text(), decoded<bool>(in), decoded<Bytes>(in)});
        break;
      case Change::receipt:
        receipts_.push_back(in.number());
        break;
      case Change::cells: {
        SpooledLease& lease = stored_lease(decoded<SegmentId>(in));
        const std::uint64_t page = in.number();
        add_cells(lease, page, decoded<Bytes>(in));
        break;
      }
      case Change::report:
      case Change::end_hold:
      case Change::hold:
      case Change::holds_taken:
      case Change::timeline:
        SpooledHolds(*this, stored_lease(decoded<SegmentId>(in))).replay(static_cast<Change>(kind), in);
        break;
      case Change::place:
        place = format == 2 ? Place{decoded<SegmentId>(in), decoded<Round>(in), decoded<bool>(in)}
                            : decoded<Place>(in);
        break;
      case Change::reading: {
        SpooledLease& lease = stored_lease(place.segment);
        require_format(kind - first_reading < lease.terms_.sensors.size(),
                       "a reading in the spool has no sensor");
        const HeldReading reading{place.round, static_cast<std::uint32_t>(kind - first_reading), in.number(),
                                  place.is_repeat, place.amendment};
        lease.fill(reading);  // A checkpoint may have stored the cell.
        format > 2 || reading.round < lease.progress_.passed_below ? add_supplement(lease, reading)
                                                                   : gather(lease, reading);
        break;
      }
      default:
        throw MalformedInput("a change in the spool is of no known kind");
    }
  }
}

SpoolWrite Spool::begin_write() {
  GROVE_ASSERT(writes_begun_ == writes_ended_);
  place_all();
  ++writes_begun_;
  needs_write_ = false;
  SpoolWrite write{std::exchange(undelivered_, {}), std::exchange(changes_, {})};
  last_place_ = {};
  logged_bytes_ += write.changes.size();
  being_written_ = std::exchange(changed_, {});
  std::ranges::sort(being_written_);
  for (const SegmentId segment : being_written_) {
    SpooledLease* const lease = find(segment);
    if (lease == nullptr) continue;
    lease->changed_ = false;
    lease->is_being_written_ = true;
    lease->being_written_ = lease->current();
    opened_bytes_ += lease->filled_.take_opened_bytes();
  }
  if (is_checkpoint_due()) write.checkpoint = make_checkpoint();
  if (!std::exchange(has_snapshot_, true)) write.changes.clear();
  return write;
}

std::vector<SegmentId> Spool::end_write() {
  GROVE_ASSERT(writes_begun_ == writes_ended_ + 1);
  ++writes_ended_;
  std::vector<SegmentId> changed;
  for (const SegmentId segment : being_written_) {
    SpooledLease* const lease = find(segment);
    if (lease == nullptr || !std::exchange(lease->is_being_written_, false)) continue;
    lease->durable_ = lease->being_written_;
    changed.push_back(segment);
  }
  return changed;
}

bool Spool::is_checkpoint_due() const {
  return !has_snapshot_ || logged_bytes_ > log_per_snapshot * snapshot_bytes_ + slack_bytes_ ||
         opened_bytes_ > snapshot_bytes_ + slack_bytes_;
}

Checkpoint Spool::make_checkpoint() {
  Checkpoint checkpoint;
  Bytes& log = checkpoint.snapshot;
  log.reserve(row_bytes_ + slack_bytes_);
  Place last;
  for (auto& [segment, lease] : leases_) {
    lease.filled_.add_to(checkpoint);
    log_terms(log, lease.terms_);
    for (const Deferred& item : lease.deferred_) log_change(log, Change::deferred, segment, item);
    // The progress then drops the rows of these that are answered.
    for (const RowStore* const rows : {&lease.rows_, &lease.lost_rows_})
      rows->store_all(
          [&, id = segment](Round start, ByteView strips) { log_strips(log, id, start, strips); });
    log_change(log, Change::progress, segment, lease.progress_, lease.progress_.promised_below);
    SpooledHolds(*this, lease).add_to_snapshot(log);
    for (const HeldReading& reading : lease.supplements()) log_reading(log, last, segment, reading);
    if (lease.history_) log_change(log, Change::deliveries, segment, *lease.history_);
  }
  for (const auto& [segment, pedigree] : pedigrees_) log_change(log, Change::pedigree, segment, pedigree);
  for (const auto& [input, notes] : notes_) {
    for (const Bytes& note : notes) log_note(log, input, false, note);
  }
  for (const std::uint64_t receipt : receipts_) log_change(log, Change::receipt, receipt);
  log_change(log, Change::services, services_);
  if (founding_) log_change(log, Change::founding, *founding_);
  for (const auto& [sensor, items] : parked_.by_sensor()) {
    for (const Deferred& item : items) log_change(log, Change::parked, item);
  }
  snapshot_bytes_ = log.size();
  logged_bytes_ = opened_bytes_ = 0;
  return checkpoint;
}

}  // namespace grove::gateway
