#include "gateway/host/salvage.h"

#include "gateway/admission/admission.h"
#include "gateway/host/fold.h"

namespace grove::gateway {
namespace {

std::string lister_key(const journal::HostName& host) { return "listed by " + host; }

std::optional<Fold> state_of(const journal::Copy& copy) try {
  Fold fold(copy);
  while (!fold.cargo) fold.read(copy);
  if (fold.snapshots.last_index() == 0) return std::nullopt;
  return fold;
} catch (const MalformedInput&) {
  return std::nullopt;  // It had only begun to catch up.
}

void list_given_up(Spool& spool, const Snapshots& snapshots, const journal::Copy& copy) {
  std::vector<GivenUp> all;
  CargoReader cargo;
  for (const Bytes& note : spool.notes(Spool::given_up_key)) {
    ByteReader in(note);
    const auto one = decoded<GivenUp>(in);
    if (const SpooledLease* const lease = spool.find(one.token)) {
      cargo.want(one.token, one.from, lease->sensors().size());
      all.push_back(one);
    }
  }
  PassageReader reader(std::max(snapshots.start_for(cargo), copy.outline().first_index()));
  while (!reader.is_at_end(copy)) {
    if (const auto passage = reader.read(copy); passage && !passage->is_snapshot)
      cargo.read(passage->content);
  }
  for (const GivenUp& one : all) {
    Cargo found = std::exchange(cargo.wishes().at(one.token).found, {});
    found.rows.take_from(one.rows_end, [](const RowStore::Slice& /*among_additions*/) {});
    found.rows.drop_before(one.from.row);
    spool.add_undelivered(*spool.find(one.token), std::move(found.rows), found.additions.items());
  }
}

// It ends the leases as a retirement does, which also finds the held values that have yet to be sent.
UndeliveredReadings give_up_all(Spool spool, Instant now) {
  const IntakeSettings settings;
  VerdictReport unheard(settings.reported, [](std::string_view /*lines*/) {});
  Admission admission(settings, std::move(spool), unheard, 0, now);
  admission.serve(admission.spool.campus(), {}, now);
  for (const auto& [segment, account] : admission.spool.accounts()) {
    SeatAnswer answer{.serial = account.serial, .is_taken = true, .is_retired = true};
    for (const SpooledLease& lease : account.leases) {
      if (admission.seats.is_undelivered(lease))
        answer.leases.push_back({lease.token(), LeaseStanding::State::retired});
    }
    admission.seats.hear(segment, answer, 1, now);
  }
  return admission.spool.begin_write().undelivered;
}

}  // namespace

Salvage unsaved_readings(const journal::Copy& copy, const journal::HostName& host, Instant now) {
  std::optional<Fold> fold = state_of(copy);
  if (!fold) return {};
  Spool& spool = *fold->folded;
  while (!fold->reader->is_at_end(copy)) fold->read(copy);
  spool.take_cargo(std::move(*fold->cargo));
  // The other host's list may be lost with its machine.
  if (spool.notes(lister_key(host)).empty()) list_given_up(spool, fold->snapshots, copy);
  const std::shared_ptr<const Campus> campus = spool.campus();
  return {give_up_all(std::move(spool), now), campus};
}

void note_lister(Spool& spool, const journal::HostName& host) {
  if (!spool.notes(Spool::given_up_key).empty()) spool.add_note({lister_key(host), true});
}

std::shared_ptr<const Campus> campus_in(const journal::Copy& copy) {
  const std::optional<Fold> fold = state_of(copy);
  return fold ? fold->folded->campus() : nullptr;
}

CopyReach reach_of(const journal::Copy& copy) {
  CopyReach reach;
  const std::optional<Fold> fold = state_of(copy);
  if (!fold) return reach;
  for (const auto& [segment, account] : fold->folded->accounts()) {
    reach.serials[segment] = account.serial;
    for (const SpooledLease& lease : account.leases)
      reach.leases[lease.token()] = {
          lease.progress().passed_below, lease.progress().sealed_below, lease.additions_end(),
          lease.terms().lease.is_converted() ? 0 : open_seats_in(lease.terms().lease.seats)};
  }
  return reach;
}

std::vector<SparkplugSession> sparkplug_sessions_in(const journal::Copy& copy) {
  const std::optional<Fold> fold = state_of(copy);
  return fold ? sparkplug_sessions(*fold->folded) : std::vector<SparkplugSession>();
}

bool has_all_undelivered(const journal::Copy& copy) {
  const std::optional<Fold> fold = state_of(copy);
  return fold && fold->snapshots.start_for(*fold->cargo) >= copy.outline().first_index();
}

}  // namespace grove::gateway
