#include "gateway/host/scribe.h"

#include "gateway/host/behind_damage.h"
#include "gateway/host/journal_campus.h"
#include "gateway/host/salvage.h"
#include "gateway/journal/timing.h"

namespace grove::gateway {
namespace {

constexpr Micros listing_pause = 5 * second;

// Finding out what may be forgotten walks all leases. With dozens of them, that costs more than a small
// write.
Micros forgetting_gap(const Spool& spool) {
  return static_cast<Micros>(spool.accounts().size() / 32) * 5 * millisecond;
}

std::vector<Peer> peers_of(const HostRecord& record) {
  std::vector<Peer> peers;
  peers.reserve(record.others.size());
  for (const journal::HostEntry& host : record.others) peers.push_back({Peer::Role::source, host.name});
  return peers;
}

OtherTasks tasks_in(const journal::Journal& journal) {
  OtherTasks tasks;
  for (const auto& [host, other] : journal.others()) {
    if (!other.can_share_copy() || other.status()->stance.intent.tenure != journal::Tenure::stays) continue;
    tasks.of_staying.push_back(other.status()->stance.intent.task);
    if (host == journal.primary()) tasks.of_primary = tasks.of_staying.back();
  }
  return tasks;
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
  journal_.emplace(
      journal::JournalConfig{self, peers_of(record_), run_, is_reserve_, record_.journal,
                             [this] { before_overruling(); }, [this] { return list_behind_damage(); }},
      transport_, disk_.copy(), [this](const journal::RosterRequest& request) { request_ = request; });
  refusals_.emplace(disk_);
}

void Scribe::on_connected(ConnectionId connection, const Peer& peer, Micros now, bool shares_keys) {
  journal_ ? journal_->on_connected(connection, peer, shares_keys, now) : transport_.close(connection);
}

void Scribe::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (journal_) journal_->on_bytes(connection, bytes, now);
}

void Scribe::on_closed(ConnectionId connection, Micros now) {
  if (journal_) journal_->on_closed(connection, now);
}

Micros Scribe::work(Micros now) {
  if (next_record_) {
    if (next_record_->journal != record_.journal && !leave_journal(now)) return now + listing_pause;
    is_first_journal_ &= next_record_->journal == record_.journal;
    disk_.save(record_ = *std::exchange(next_record_, std::nullopt));
    follow_record();
  }
  if (!journal_) return never;
  for (const journal::RosterAnswer& answer : std::exchange(answers_, {})) journal_->hear(answer);
  list_undelivered(now);
  was_overruled_ = was_overruled_ && disk_.has_kept();
  journal_->set_overruled(was_overruled_);
  review_office();
  if (office_ && undelivered_.size() == 0) append(*office_);
  Micros wake = journal_->poll(now);
  if (journal_->has_lost_only_copy()) {
    mend_only_copy(now);
    return now;
  }
  review_reach(now);
  wake = std::min(wake, refusals_->work(journal_->copy(), known_refusals(), now));
  if (now >= measures_disk_at_) {
    measures_disk_at_ = now + second / 2;
    is_crowded_ = disk_.is_crowded();
  }

  review_office();
  if (!office_ && journal_->is_serving()) {
    office_.emplace(journal_->copy());
    followings_ = journal_->followings();
  }
  if (!office_) return wake;
  if (office_->reader)
    office_->read(journal_->copy(), (office_->cargo ? limits_ : JournalLimits()).bytes_per_read);
  const bool has_more = (office_->reader && !office_->reader->is_at_end(journal_->copy())) ||
                        (!office_->unwritten.empty() && journal_->can_append() && undelivered_.size() == 0);
  return has_more ? now : wake;
}

// False if it must wait for room.
bool Scribe::leave_journal(Micros now) {
  if (!disk_.has_room_for_journal()) {
    salvages_again_at_ = exchanged_at_.steady + listing_pause;
    return false;
  }
  if (!journal_) return true;
  if (leaves_retired_journal_ && !(list_behind_damage() && list_unsaved())) return false;
  former_sessions_ = sparkplug_sessions_in(journal_->copy());
  close_journal(now);
  return true;
}

// A primary keeps its spool from one of its terms to the next, since those commit all that it has written.
void Scribe::review_office() {
  if (!office_ || (journal_ && journal_->followings() == followings_ && journal_->is_member())) return;
  office_.reset();
  undelivered_ = {};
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

// For a copy that is about to be put aside, and may be the last. Returns how many, or nothing if it must wait
// for room.
std::optional<std::size_t> Scribe::list_unsaved() {
  if (exchanged_at_.steady < salvages_again_at_) return std::nullopt;
  const Salvage found = unsaved_readings(journal_->copy(), record_.name, exchanged_at_);
  if (found.readings.size() == 0) return 0;
  return try_to_keep(found.readings, *found.campus) ? std::optional(found.readings.size()) : std::nullopt;
}

bool Scribe::try_to_keep(const UndeliveredReadings& readings, const Campus& campus) {
  if (!disk_.has_room_for(readings, campus)) {
    salvages_again_at_ = exchanged_at_.steady + listing_pause;
    return false;
  }
  disk_.keep(readings, campus);
  return true;
}

// Even an empty list is kept, since the status then says that the lost bytes may have had readings. False if
// it must wait for room.
bool Scribe::list_behind_damage() {
  const journal::Copy& copy = journal_->copy();
  if (copy.last() >= copy.committed() || listed_behind_ == copy.last() || !disk_.copy().has_set_aside())
    return true;
  if (exchanged_at_.steady < salvages_again_at_) return false;
  const Salvage found = readings_behind_damage(copy, disk_.copy());
  if (!try_to_keep(found.readings, found.campus ? *found.campus : Campus())) return false;
  listed_behind_ = copy.last();
  was_overruled_ = true;
  return true;
}

void Scribe::before_overruling() {
  const std::optional<std::size_t> listed = list_unsaved();
  // This ends only the connection.
  require_format(listed.has_value(), "there is no room to list the readings that the primary lacks");
  was_overruled_ |= listed > 0U;
}

// The record that gives them up waits for this, and so does all else that the host would write.
void Scribe::list_undelivered(Micros now) {
  if (undelivered_.size() == 0 || now < lists_again_at_) return;
  if (disk_.has_room_for(undelivered_, *campus_))
    return disk_.keep(std::exchange(undelivered_, {}), *campus_);
  lists_again_at_ = now + listing_pause;
}

void Scribe::close_journal(Micros now) {
  journal_->set_others({}, now);
  journal_.reset();
  request_.reset();
  reach_.reset();
  review_office();
}

void Scribe::mend_only_copy(Micros now) {
  const journal::Position committed = journal_->copy().committed();
  close_journal(now);
  const bool is_mended = disk_.skip_damage(
      [&](const journal::Copy& rest) { return rest.last() >= committed && has_all_undelivered(rest); });
  gives_up_copy_ = !is_mended && is_retired_ && disk_.copy().has_set_aside();
  require_format(
      is_mended || gives_up_copy_,
      "its journal lacks records that were acknowledged, and no other machine is sure to have them. Put back "
      "the newest files, or give them up with `grove retire` and start again: with this folder if it is "
      "damaged, which lists what is left, and otherwise with an empty one. Start any other host first, so "
      "that "
      "its copy is used");
  follow_record();
}

// A retirement may go on from this copy if no primary comes back.
void Scribe::review_reach(Micros now) {
  const bool is_orphan = !journal_->is_member() && !journal_->primary();
  orphan_since_ = is_orphan ? std::min(orphan_since_, now) : never;
  if (!is_orphan) reach_.reset();
  if (!reach_ && now - orphan_since_ >= Membership::asking_time) reach_ = reach_of(journal_->copy());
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
          .one_was_overruled = was_overruled_ || journal_->any_other(&journal::Stance::was_overruled),
          .copy_end = journal_->copy().last(),
          .reach = reach_.value_or(CopyReach()),
          .has_witness =
              journal_->any_other([](const journal::Stance& other) { return !other.intent.was_long_away; }),
          .another_stays = journal_->any_other([](const journal::Stance& other) {
            return other.intent.has_inputs && other.intent.tenure != journal::Tenure::going;
          }),
          .awaits_spare = journal_->awaits_spare(),
          .tasks = tasks_in(*journal_),
          .one_has_unserved_sensors = journal_->any_other(
              [](const journal::Stance& other) { return other.intent.has_unserved_sensors; }),
          .goes_on_alone = journal_->goes_on_alone(),
          .may_stop = journal_->may_stop()};
}

journal::Intent Scribe::intent(const Host& host) const {
  journal::Intent own = host.intent();
  own.is_crowded = is_crowded_;
  if (office_) own.refusals = office_->refusals;
  return own;
}

journal::RecordSpan Scribe::known_refusals() const {
  if (office_) return office_->refusals;
  for (const auto& [host, other] : journal_->others()) {
    if (host == journal_->primary() && other.status()) return other.status()->stance.intent.refusals;
  }
  return {};
}

bool Scribe::exchange(Host& host, Instant now, Micros patience) {
  const Micros writes_at = std::min(std::exchange(write_put_off_until_, never), now.steady + patience);
  review_office();
  if (std::exchange(has_lost_office_, false)) host.step_down();
  Membership& membership = host.membership;
  exchanged_at_ = now;
  if (std::exchange(gives_up_copy_, false) && membership.record().journal == record_.journal)
    membership.forget_journal(now.steady);
  if (!next_record_) leaves_retired_journal_ = membership.has_left_retired();
  // While it waits for room, it must not ask for yet another journal.
  if (next_record_ && now.steady < salvages_again_at_) host.set_role({.is_following = true}, now.steady);
  if (membership.record() != record_) next_record_ = membership.record();
  if (!journal_ || membership.record().journal != record_.journal)
    return next_record_ && now.steady >= salvages_again_at_;

  std::ranges::move(membership.take_answers(), std::back_inserter(answers_));
  is_retired_ = membership.is_retired();
  journal_->set_retired(is_retired_);
  journal_->set_intent(intent(host));
  if (host.has_fresh_copy() && is_first_journal_) journal_->trust_disk();
  if (host.signs_off()) journal_->stop();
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
    if (!office.cargo) return has_work;
    if (office.reader->is_at_end(journal_->copy())) {
      office.folded->take_cargo(*std::exchange(office.cargo, std::nullopt));
      office.reader.reset();
    } else if (office.reader->read_bytes() < limits_.backlog_bytes_before_service) {
      return has_work;
    }
    office.time_offset = office.snapshots.last_time() - now.steady;
    office.refusals = refusals_in(*office.folded);
    office.snapshots.note_start(journal_->copy().outline().first_index(), *office.folded);
    refuse_foreign_spool(*office.folded, *host.campus());
    host.lead(*std::exchange(office.folded, std::nullopt), now);
    host.admission().former_sessions = std::exchange(former_sessions_, {});
  }
  if (!end_write(office, host, now) || host.signs_off()) return has_work;
  make_room(office, host, now.steady);
  if (const Spool& spool = host.admission().spool;
      now.steady < writes_at && spool.writes_needed() != spool.writes_ended()) {
    write_put_off_until_ = writes_at;
    return has_work;
  }
  return begin_write(office, host, now) || has_work;
}

bool Scribe::end_write(Office& office, Host& host, Instant now) {
  if (!office.is_writing) return true;
  if (!office.unwritten.empty() || !journal_->copy().is_committed(*office.last_written)) return false;
  office.is_writing = false;
  Spool& spool = host.admission().spool;
  std::ranges::for_each(spool.end_write(), host.around.wake_uplink);
  if (std::exchange(office.writes_refusals, false)) {
    if (refusals_->has_listed(office.refusals)) refusals_->skip_through(office.last_written->index);
    office.refusals = refusals_in(spool);
  }
  if (now.steady < office.forgets_at) return true;
  office.forgets_at = now.steady + forgetting_gap(spool);
  const bool is_crowded = is_crowded_ || journal_->any_other([](const journal::Stance& other) {
    return other.would_be_member() && other.intent.is_crowded;
  });
  forget(office, host, limits_, backups_.review(host, is_crowded, office.snapshots.kept_bytes(), now.steady),
         now.steady);
  return true;
}

void Scribe::forget(Office& office, Host& host, const JournalLimits& limits, Unbacked unbacked, Micros now) {
  Spool& spool = host.admission().spool;
  // A log that has not been heard may have been restored, and need all.
  if (office.ends_in_snapshot || office.cargo || spool.lacks_cargo() || !journal_->is_serving() ||
      !has_compared_all_leases(host.admission()))
    return;
  office.snapshots.note_deliveries(spool, *host.admission().seats.history(), now);
  const Snapshots::Trimming done = office.snapshots.forget(spool, limits, unbacked, now + office.time_offset);
  if (done.first_needed) {
    journal_->forget_before(*done.first_needed);
    office.snapshots.note_start(journal_->copy().outline().first_index(), spool);
  }
  if (done.awaits_backup) backups_.ask_for_news(host, now);
}

// It needs no sender's write, since those are turned away.
void Scribe::make_room(Office& office, Host& host, Micros now) {
  // A collector that does not answer may be lost, and this the last copy of what it had.
  const bool has_collector = now - host.membership.unanswered_since() < journal::max_time_to_join;
  const std::optional<std::uint64_t> kept_bytes =
      shortage_.review(journal_->none_has_room() && has_collector, office.snapshots.kept_bytes(), now);
  if (!kept_bytes) return;
  forget(office, host, {limits_.kept_for, *kept_bytes}, {-never, *kept_bytes}, now);
  Spool& spool = host.admission().spool;
  spool.flush();  // Only what is known for good to be delivered can go.
  office.owes_snapshot = *kept_bytes == 0 && office.snapshots.would_free_room(spool);
  office.owes_write = office.owes_snapshot || office.ends_in_snapshot;
}

bool Scribe::begin_write(Office& office, Host& host, Instant now) {
  Spool& spool = host.admission().spool;
  if (spool.lacks_cargo() && !office.cargo) {
    office.begin_reading_cargo(spool, journal_->copy());
    return true;
  }
  const bool has_cargo = office.cargo && office.reader->is_at_end(journal_->copy());
  if (spool.writes_needed() == spool.writes_ended() && !has_cargo && !office.owes_write) return false;
  office.owes_write = false;

  if (spool.has_undelivered()) note_lister(spool, record_.name);
  office.writes_refusals = spool.has_refusals();
  if (office.writes_refusals) note_refusals(spool, journal_->copy().last().index + 1);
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
  // A snapshot says where the cargo before it ends.
  office.ends_in_snapshot =
      !spool.has_unread_backlog() &&
      (std::exchange(office.owes_snapshot, false) ||
       (office.snapshots.is_due(limits_, time) && (journal_->all_have_room() || snapshot_index == 0)));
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
