#include "gateway/host/scribe.h"

#include "gateway/host/journal_campus.h"
#include "gateway/host/salvage.h"
#include "gateway/journal/timing.h"

namespace grove::gateway {
namespace {

// The other hosts hear nothing of this one meanwhile.
constexpr std::size_t read_bytes_per_poll = std::size_t{2} << 20;

std::vector<Peer> peers_of(const HostRecord& record) {
  std::vector<Peer> peers;
  peers.reserve(record.others.size());
  for (const journal::HostEntry& host : record.others) peers.push_back({Peer::Role::source, host.name});
  return peers;
}

}  // namespace

Scribe::Scribe(HostRecord record, journal::Run run, JournalLimits limits, Transport& transport,
               HostDisk& disk, OnHosts on_hosts, bool is_reserve)
    : run_(run),
      is_reserve_(is_reserve),
      limits_(limits),
      transport_(transport),
      disk_(disk),
      on_hosts_(std::move(on_hosts)),
      record_(std::move(record)) {
  follow_record();
}

void Scribe::follow_record() {
  if (record_.journal == 0) return;
  on_hosts_(record_);
  if (journal_) return journal_->set_others(peers_of(record_), 0);
  const Peer self{Peer::Role::source, record_.name};
  journal_.emplace(journal::JournalConfig{self, peers_of(record_), run_, is_reserve_, record_.journal,
                                          [this] { was_overruled_ |= list_unsaved(); }},
                   transport_, disk_.copy(),
                   [this](const journal::RosterRequest& request) { request_ = request; });
}

void Scribe::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  journal_ ? journal_->on_connected(connection, peer, now) : transport_.close(connection);
}

void Scribe::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (journal_) journal_->on_bytes(connection, bytes, now);
}

void Scribe::on_closed(ConnectionId connection, Micros now) {
  if (journal_) journal_->on_closed(connection, now);
}

Micros Scribe::work(Micros now) {
  if (next_record_) {
    if (next_record_->journal != record_.journal && journal_) {
      if (leaves_retired_journal_) list_unsaved();
      journal_->set_others({}, now);
      journal_.reset();
      request_.reset();
      review_office();
    }
    is_first_journal_ &= next_record_->journal == record_.journal;
    disk_.save(record_ = *std::exchange(next_record_, std::nullopt));
    follow_record();
  }
  if (!journal_) return never;
  for (const journal::RosterAnswer& answer : std::exchange(answers_, {})) journal_->hear(answer);
  if (undelivered_.size() > 0) disk_.keep(std::exchange(undelivered_, {}), *campus_);
  was_overruled_ = was_overruled_ && disk_.has_kept();
  journal_->set_overruled(was_overruled_);
  review_office();
  if (office_) append(*office_);
  const Micros wake = journal_->poll(now);
  require_format(
      !journal_->has_lost_only_copy(),
      "its journal lacks records that were acknowledged, and no other machine has a copy. Put back "
      "the newest files, or give them up with `grove retire` and start with an empty folder");

  review_office();
  if (!office_ && journal_->is_serving()) {
    office_.emplace(last_snapshot_index(journal_->copy()));
    followings_ = journal_->followings();
  }
  if (!office_) return wake;
  if (office_->reader) read(*office_);
  const bool has_more = (office_->reader && !office_->reader->is_at_end(journal_->copy())) ||
                        (!office_->unwritten.empty() && journal_->can_append());
  return has_more ? now : wake;
}

// A primary keeps its spool from one of its terms to the next, since those commit all that it has written.
void Scribe::review_office() {
  if (!office_ || (journal_ && journal_->followings() == followings_ && journal_->is_member())) return;
  office_.reset();
  has_lost_office_ = true;
}

void Scribe::append(Office& office) {
  // Only a write can tell that old records may go, so a full disk gives its reserve for those that are left.
  while (!office.unwritten.empty() &&
         (journal_->can_append() || (journal_->is_serving() && !journal_->all_have_room()))) {
    office.last_written = journal_->append(std::move(office.unwritten.front()));
    if (office.unwritten.size() == office.snapshot_records)
      office.snapshots.note_place(office.last_written->index);
    office.unwritten.pop_front();
  }
}

void Scribe::read(Office& office) {
  const journal::Copy& copy = journal_->copy();
  PassageReader& reader = *office.reader;
  for (const std::size_t limit = reader.read_bytes() + read_bytes_per_poll;
       !reader.is_at_end(copy) && reader.read_bytes() < limit;) {
    const std::optional<Passage> passage = reader.read(copy);
    if (!passage) continue;
    if (office.cargo) {
      if (!passage->is_snapshot) office.cargo->read(passage->content);
    } else if (passage->is_snapshot) {
      ByteReader in(passage->content);
      decode(in, office.snapshots);
      office.snapshots.note_place(reader.begun_at());
      office.snapshots.note_size(passage->content.size());
      office.folded.emplace().load(in);
    } else {
      office.snapshots.note_changes(passage->content.size());
      office.folded->replay(passage->content);
    }
  }
  if (reader.is_at_end(copy) && !office.cargo) begin_reading_cargo(office, *office.folded);
}

void Scribe::begin_reading_cargo(Office& office, const Spool& spool) const {
  office.cargo = spool.cargo_reader();
  office.reader.emplace(
      std::max(office.snapshots.start_for(*office.cargo), journal_->copy().outline().first_index()));
}

// For a copy that is about to be put aside, and may be the last. True if it had any.
bool Scribe::list_unsaved() try {
  Office office(last_snapshot_index(journal_->copy()));
  while (!office.cargo || !office.reader->is_at_end(journal_->copy())) read(office);
  const std::shared_ptr<const Campus> campus = office.folded->campus();
  if (!campus) return false;
  office.folded->take_cargo(std::move(*office.cargo));
  const UndeliveredReadings readings = unsaved_readings(std::move(*office.folded), exchanged_at_);
  if (readings.size() > 0) disk_.keep(readings, *campus);
  return readings.size() > 0;
} catch (const MalformedInput&) {
  return false;  // It had only begun to catch up, and has no snapshot yet.
}

Host::Role Scribe::role() const {
  const journal::Roster& roster = journal_->copy().roster();
  // A restored roster may name a host that has since given its copy up. No retirement may go on from that.
  const bool lacks_copy = roster.allows_service() && journal_->copy().last().index == 0;
  return {.roster = roster.revision,
          .members = roster.members.size(),
          .is_member = journal_->is_member() && !lacks_copy,
          .is_current = journal_->is_current(),
          .is_following = journal_->primary().has_value(),
          .has_caught_up = journal_->is_standing_by(),
          .can_write = journal_->is_serving(),
          .has_room = journal_->all_have_room(),
          .absent = journal_->absent_hosts(),
          .primary = journal_->primary(),
          .has_heir = journal_->has_heir(),
          .has_willing_primary = journal_->has_willing_primary(),
          .another_has_inputs =
              journal_->any_other([](const journal::Stance& other) { return other.intent.has_inputs; }),
          .one_was_overruled = was_overruled_ || journal_->any_other(&journal::Stance::was_overruled)};
}

bool Scribe::exchange(Host& host, Instant now) {
  review_office();
  if (std::exchange(has_lost_office_, false)) host.step_down();
  Membership& membership = host.membership;
  exchanged_at_ = now;
  leaves_retired_journal_ = membership.has_left_retired();
  if (membership.record() != record_) next_record_ = membership.record();
  if (!journal_ || membership.record().journal != record_.journal) return next_record_.has_value();

  std::ranges::move(membership.take_answers(), std::back_inserter(answers_));
  journal_->set_intent(host.intent());
  if (host.has_fresh_copy() && is_first_journal_) journal_->trust_disk();
  host.set_role(role(), now.steady);
  if (host.leaves_journal(now.steady)) journal_->leave();
  if (request_) {
    membership.ask(*std::exchange(request_, std::nullopt));
    host.review(now);
  }
  const bool has_work = next_record_ || !answers_.empty();
  if (!office_) return has_work;

  Office& office = *office_;
  if (office.folded) {
    if (!office.cargo || !office.reader->is_at_end(journal_->copy())) return has_work;
    office.folded->take_cargo(*std::exchange(office.cargo, std::nullopt));
    office.reader.reset();
    office.time_offset = office.snapshots.last_time() - now.steady;
    refuse_foreign_spool(*office.folded, *host.campus());
    host.lead(*std::exchange(office.folded, std::nullopt), now);
  }
  if (!end_write(office, host, now)) return has_work;
  make_room(office, host, now.steady);
  return begin_write(office, host, now) || has_work;
}

bool Scribe::end_write(Office& office, Host& host, Instant now) {
  if (!office.is_writing) return true;
  if (!office.unwritten.empty() || !journal_->copy().is_committed(*office.last_written)) return false;
  office.is_writing = false;
  Spool& spool = host.admission().spool;
  std::ranges::for_each(spool.end_write(), host.around.wake_uplink);
  forget(office, host, limits_, now.steady);
  return true;
}

void Scribe::forget(Office& office, Host& host, const JournalLimits& limits, Micros now) {
  Spool& spool = host.admission().spool;
  // A log that has not been heard may have been restored, and need all.
  if (office.ends_in_snapshot || office.cargo || spool.lacks_cargo() || !journal_->is_serving() ||
      !host.admission().seats.has_compared_all())
    return;
  const std::optional<LogIndex> first = office.snapshots.forget(spool, limits, now + office.time_offset);
  if (first) journal_->forget_before(*first);
}

// It needs no sender's write, since those are turned away.
void Scribe::make_room(Office& office, Host& host, Micros now) {
  // A collector that does not answer may be lost, and this the last copy of what it had.
  const bool has_collector = now - host.membership.unanswered_since() < journal::max_time_to_join;
  const std::optional<std::uint64_t> kept_bytes =
      shortage_.review(journal_->none_has_room() && has_collector, office.snapshots.kept_bytes(), now);
  if (!kept_bytes) return;
  forget(office, host, {limits_.kept_for, *kept_bytes}, now);
  Spool& spool = host.admission().spool;
  spool.flush();  // Only what is known for good to be delivered can go.
  office.owes_snapshot = *kept_bytes == 0 && office.snapshots.would_free_room(spool);
  office.owes_write = office.owes_snapshot || office.ends_in_snapshot;
}

bool Scribe::begin_write(Office& office, Host& host, Instant now) {
  Spool& spool = host.admission().spool;
  if (spool.lacks_cargo() && !office.cargo) {
    begin_reading_cargo(office, spool);
    return true;
  }
  const bool has_cargo = office.cargo && office.reader->is_at_end(journal_->copy());
  if (spool.writes_needed() == spool.writes_ended() && !has_cargo && !office.owes_write) return false;
  office.owes_write = false;

  Spool::Write write = spool.begin_write();
  if (has_cargo) {
    office.cargo->read(write.changes);
    spool.take_cargo(*std::exchange(office.cargo, std::nullopt));
    office.reader.reset();
    std::ranges::for_each(host.segments(), host.around.wake_uplink);
  }
  undelivered_ = std::move(write.undelivered);
  host.undelivered_count += undelivered_.size();
  campus_ = spool.campus();
  const LogIndex snapshot_index = office.snapshots.last_index();
  office.snapshots.note_changes(write.changes.size());
  cut_into_records({false, std::move(write.changes)}, snapshot_index, office.unwritten);
  office.is_writing = true;
  office.snapshot_records = 0;
  const Micros time = now.steady + office.time_offset;
  office.ends_in_snapshot =
      std::exchange(office.owes_snapshot, false) ||
      (office.snapshots.is_due(limits_, time) && (journal_->all_have_room() || snapshot_index == 0));
  if (!office.ends_in_snapshot) return true;

  spool.tidy();
  office.snapshots.add(spool, time);
  Passage snapshot{true};
  ByteWriter out(snapshot.content);
  encode(out, office.snapshots);
  spool.save(out);
  office.snapshots.note_size(snapshot.content.size());
  const std::size_t earlier = office.unwritten.size();
  cut_into_records(snapshot, snapshot_index, office.unwritten);
  office.snapshot_records = office.unwritten.size() - earlier;
  return true;
}

}  // namespace grove::gateway
