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

// Returns the leases, which lack that cargo.
std::vector<SpooledLease*> take_back_given_up(Spool& spool) {
  std::vector<SpooledLease*> leases;
  for (const Bytes& note : spool.notes(Spool::given_up_key)) {
    ByteReader in(note);
    SpooledLease* const lease = spool.find(in.number());
    if (lease == nullptr) continue;
    LeaseProgress progress = lease->progress();
    decode(in, progress.answered);
    spool.advance(*lease, progress);
    leases.push_back(lease);
  }
  spool.begin_write();
  spool.end_write();
  return leases;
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
  // The other host's list may be lost with its machine.
  const auto given_up =
      spool.notes(lister_key(host)).empty() ? take_back_given_up(spool) : std::vector<SpooledLease*>();
  fold->begin_reading_cargo(spool, copy);
  while (!fold->reader->is_at_end(copy)) fold->read(copy);
  spool.take_cargo(std::move(*fold->cargo));
  for (SpooledLease* const lease : given_up) spool.give_up_cargo(*lease);
  const std::shared_ptr<const Campus> campus = spool.campus();
  return {give_up_all(std::move(spool), now), campus};
}

void note_lister(Spool& spool, const journal::HostName& host) {
  if (!spool.notes(Spool::given_up_key).empty()) spool.add_note({lister_key(host), true});
}

CopyReach reach_of(const journal::Copy& copy) {
  CopyReach reach;
  const std::optional<Fold> fold = state_of(copy);
  if (!fold) return reach;
  for (const auto& [segment, account] : fold->folded->accounts()) {
    reach.serials[segment] = account.serial;
    for (const SpooledLease& lease : account.leases)
      reach.leases[lease.token()] = {lease.progress().passed_below, lease.progress().sealed_below,
                                     lease.additions_end()};
  }
  return reach;
}

bool has_all_undelivered(const journal::Copy& copy) {
  const std::optional<Fold> fold = state_of(copy);
  return fold && fold->snapshots.start_for(*fold->cargo) >= copy.outline().first_index();
}

}  // namespace grove::gateway
