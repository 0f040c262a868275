
#include "base/assert.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {
namespace {

// The next write's changes begin with room for as many as the last had, up to this.
constexpr std::size_t max_reserved_bytes = std::size_t{64} << 10;

std::shared_ptr<const Campus> read_campus(ByteReader& in) {
  return std::make_shared<const Campus>(decode_numbered(as_text(in.blob())));
}

}  // namespace

void Spool::log_cargo(SpooledLease& lease) {
  place(lease);
  lease.cargo_.rows.store_new(
      [&](Round start, ByteView strips) { log(Change::strips, lease.token(), start, RawBytes{strips}); });
  if (const std::size_t count = std::exchange(lease.unlogged_additions_, 0); count > 0)
    log(Change::additions, lease.token(), lease.additions_end() - count,
        AdditionList{lease.additions().last(count)});
}

Spool::Write Spool::begin_write() {
  GROVE_ASSERT(writes_begun_ == writes_ended_);
  unplaced_.clear();
  for (const std::uint64_t token : std::exchange(changed_, {})) {
    SpooledLease* const lease = find(token);
    if (lease == nullptr) continue;
    log_cargo(*lease);
    lease->changed_ = false;
    leases_being_written_.emplace_back(token, lease->current());
  }
  for (const SegmentId segment : std::exchange(changed_accounts_, {}))
    serials_being_written_.emplace_back(segment, accounts_.at(segment).serial);
  needs_write_ = has_refusals_ = false;
  ++writes_begun_;
  Write write{std::exchange(undelivered_, {}), std::exchange(changes_, {})};
  changes_.reserve(std::min(write.changes.size(), max_reserved_bytes));
  return write;
}

std::vector<SegmentId> Spool::end_write() {
  ++writes_ended_;
  std::vector<SegmentId> segments;
  segments.reserve(leases_being_written_.size());
  for (const auto& [token, durable] : leases_being_written_) {
    SpooledLease* const lease = find(token);
    if (lease == nullptr) continue;
    lease->durable_ = durable;
    segments.push_back(lease->terms().segment);
  }
  leases_being_written_.clear();
  for (const auto& [segment, serial] : std::exchange(serials_being_written_, {})) {
    accounts_.at(segment).durable_serial = serial;
    segments.push_back(segment);
  }
  std::ranges::sort(segments);
  segments.erase(std::ranges::unique(segments).begin(), segments.end());
  return segments;
}

void Spool::tidy() {
  for (const auto& [token, lease] : by_token_) lease->tidy();
}

void Spool::save(ByteWriter& out) const {
  GROVE_ASSERT(changes_.empty() && changed_.empty());
  encode_all(out, encode_numbered(*campus_), collector_, holds_, notes_, accounts_.size());
  for (const auto& [segment, account] : accounts_) {
    out.number(account.leases.size());
    for (const SpooledLease& lease : account.leases) {
      encode(out, lease.terms());
      lease.save(out);
    }
    encode_all(out, segment, account.serial, account.wanted);
  }
}

void Spool::load(ByteReader& in) {
  is_replaying_ = true;
  set_campus(read_campus(in));
  if (decoded<bool>(in)) collector_ = decoded<Collector>(in);
  decode_all(in, holds_, notes_);
  for (const auto& [sensor, held] : holds_) waiting_reports_ += held.timeline.waiting_reports();
  for (std::size_t accounts = in.count(); accounts > 0; --accounts) {
    for (std::size_t leases = in.count(); leases > 0; --leases) replay_terms(in).load(in);
    Account& account = accounts_[decoded<SegmentId>(in)];
    decode_all(in, account.serial, account.wanted);
    account.durable_serial = account.serial;
  }
  end_replay();
}

void Spool::replay(ByteView changes) {
  is_replaying_ = true;
  for_each_change(changes, [&](Change kind, ByteReader& in) { replay(kind, in); });
  end_replay();
}

void Spool::end_replay() {
  begin_write();
  end_write();
  is_replaying_ = false;
}

SpooledLease& Spool::replay_terms(ByteReader& in) {
  const auto terms = decoded<LeaseTerms>(in);
  bool is_known = campus_ && collector_ && collector_->clock.period > 0 && !terms.lease.seats.empty();
  terms.lease.seats.for_each(
      [&](SensorId id, const Seat&) { is_known = is_known && campus_->sensors.stores(id); });
  require_format(is_known, "a lease is outside its campus");
  const SpooledLease* const before = find(terms.lease.token);
  require_format(before == nullptr || (before->terms().segment == terms.segment &&
                                       before->terms().is_closed <= terms.is_closed &&
                                       before->terms().lease.seats.sensors() == terms.lease.seats.sensors()),
                 "a lease becomes another");
  SpooledLease& lease = set_terms(terms);
  lease.lacks_cargo_ = has_unread_backlog_ = true;
  lacking_.insert(lease.token());
  return lease;
}

void Spool::replay(Change kind, ByteReader& in) {
  if (kind == Change::refused) return;
  if (kind == Change::campus) return set_campus(read_campus(in));
  if (kind == Change::collector) return set_collector(decoded<Collector>(in));
  if (kind == Change::note) return add_note({in.text(), decoded<bool>(in), decoded<Bytes>(in)});
  const std::uint64_t key = in.number();
  if (kind == Change::wanted) {
    set_wanted(static_cast<SegmentId>(key), decoded<SensorSet>(in));
  } else if (kind == Change::hold) {
    hold(static_cast<SensorNumber>(key), decoded<HeldSensor::Event>(in));
  } else if (kind == Change::terms) {
    replay_terms(in);
  } else {
    SpooledLease* const lease = find(key);
    require_format(lease != nullptr && (kind < Change::filled || !lease->terms().is_closed),
                   "a change has no open lease");
    replay(kind, *lease, in);
  }
}

void Spool::replay(Change kind, SpooledLease& lease, ByteReader& in) {
  if (kind == Change::progress) {
    const auto progress = decoded<LeaseProgress>(in);
    require_format(lease.may_advance(progress), "a lease makes impossible progress");
    return advance(lease, progress);
  }
  if (kind == Change::forgotten) {
    require_format(lease.terms().is_closed, "an open lease is forgotten");
    return forget(lease);
  }
  const std::size_t sensor_count = lease.sensors().size();
  if (kind == Change::strips) {
    const Round start = in.number();
    RowStore().add_stored(start, in.rest(), sensor_count, [&](const RowStore::Slice& slice) {
      if (slice.strip.runs_across()) {
        return slice.for_each_reading(
            [&](const Addition& reading) { lease.filled_.fill(reading.rounds.first, reading.position); });
      }
      const Round first = slice.start - slice.strip.shift;
      for (RowMask rows = slice.rows; rows != 0;) {
        const int from = std::countr_zero(rows);
        const Round to = from + std::countr_one(rows >> from);
        lease.filled_.fill_all({first + from, first + to}, slice.strip.position);
        rows &= ~mask_of({0, to}, 0);
      }
    });
  } else if (kind == Change::additions) {
    require_format(in.number() == lease.additions_end(), "additions are out of order");
    for_each_addition(in, sensor_count, [&](const Addition& addition) { lease.apply(addition); });
  } else {
    const SeatRef seat{&lease, in.number<std::uint32_t>(sensor_count - 1)};
    if (kind == Change::reopened) {
      const auto rounds = decoded<RoundSet>(in);
      return reopen(seat, rounds, decoded<RepeatRuns>(in));
    }
    kind == Change::filled ? fill(seat, in.number(no_round)) : settle_early(seat, in.number(no_round));
  }
}

CargoReader Spool::cargo_reader() const {
  CargoReader reader;
  for (const std::uint64_t token : lacking_) {
    const SpooledLease& lease = *find(token);
    reader.want(token, lease.delivered_below(), lease.sensors().size());
  }
  return reader;
}

void Spool::take_cargo(CargoReader reader) {
  has_unread_backlog_ = false;
  for (auto& [token, wish] : reader.wishes()) {
    SpooledLease* const lease = find(token);
    // Another restore may have come meanwhile.
    if (lease == nullptr || !lease->delivered_below().has_reached(wish.from)) continue;
    lease->take_cargo(std::move(wish.found));
    lacking_.erase(token);
    recount(*lease);
  }
}

}  // namespace grove::gateway
