// What a gateway tells a collector that may have been restored, and how it goes on from where that stands.
#include <utility>

#include "clients/gateway/leases/admission.h"

namespace grove::gateway {
namespace {

// As in a goodbye. They stay in the spool until the next lease binds.
constexpr std::size_t max_lost_cell_bytes = std::size_t{512} << 10;

}  // namespace

Claim Admission::claim_for(const SpooledLease& lease) const {
  const LeaseTerms& terms = lease.terms();
  const Spool::TermsSummary& all = spool.terms_summary();
  Claim claim{.history = terms.lineage.pedigree.history(),
              .is_sure = ownership.is_sure() || all.one_was_sure,
              .ids_end = all.ids_end};
  if (terms.binds()) return claim;
  claim.pedigree = terms.lineage.pedigree;
  if (terms.goes_on()) {
    claim.aim = Claim::Aim::go_on;
  } else if (terms.lineage.only_tells) {
    claim.aim = Claim::Aim::tell;
  } else if (terms.leaving || !ownership.may_claim(terms.segment)) {
    claim.aim = Claim::Aim::ask;
  } else {
    // It has acknowledged nothing of this segment, and a gateway that has been away may have.
    claim.is_sure = false;
  }
  return claim;
}

void Admission::add_to_pedigree(SpooledLease& lease, HistoryId history, std::uint64_t incarnation) {
  LeaseTerms terms = lease.terms();
  if (!terms.binds()) {
    forget_retries_before(history, terms.lineage.pedigree);
  } else if (terms.lineage.pedigree.history() != history) {
    // The proofs of retries also cover what the gateway delivered in segments that it has left since.
    for (const auto& [segment, pedigree] : spool.pedigrees()) forget_retries_before(history, pedigree);
    for (const auto& [segment, other] : spool.leases()) {
      if (!other.terms().binds()) forget_retries_before(history, other.terms().lineage.pedigree);
    }
  }
  terms.lineage.pedigree.add({history, incarnation, terms.sensor_set()});
  spool.set_terms(terms);
  if (terms.binds() && ownership.phase() == Phase::serving) estate_.note_serving();
}

// With its lease gone, nothing shows how much of what that delivered the log still has. Once is enough: a
// segment that comes later must not cost the sessions that have begun since.
void Admission::forget_retries_before(HistoryId history, const Pedigree& pedigree) {
  if (pedigree.leases.empty() || pedigree.history() == history) return;
  if (std::exchange(retries_forgotten_in_, history) != history) forget_retries();
}

void Admission::open_to_tell(const std::function<std::uint64_t()>& new_token, Instant now) {
  if (newest_history_ == 0) return;
  for (auto next = spool.pedigrees().begin(); next != spool.pedigrees().end();) {
    const auto& [segment, pedigree] = *next++;
    if (pedigree.history() >= newest_history_ || told_.contains({segment, newest_history_})) continue;
    std::vector<SensorId> sensors;
    pedigree.leases.back().sensors.for_each([&](SensorId id) { sensors.push_back(id); });
    // One that has been given to another gateway may have taken its key along.
    const auto is_retired = [&](SensorId id) {
      return id < campus_->sensors.size() && campus_->sensors[id].retired();
    };
    Ownership::Title& title = ownership.title(segment, now.steady);
    const bool has_left =
        title.is_wanted ? ownership.phase() >= Phase::handing_over : std::ranges::all_of(sensors, is_retired);
    if (!has_left || campus_->segments[segment].relays.empty()) continue;
    title.heard_at = now.steady;
    told_.emplace(segment, newest_history_);
    LeaseTerms terms = terms_for(segment, new_token(), std::move(sensors));
    terms.lineage = {.pedigree = pedigree, .only_tells = true};
    spool.set_terms(terms);
    follow_lease(terms.segment, now);
  }
}

bool Admission::has_left_all(Instant now) const {
  return std::ranges::all_of(spool.leases(), [&](const auto& each) {
    return each.second.terms().lineage.only_tells && ownership.titles().at(each.first).is_silent(now.steady);
  });
}

void Admission::rewind(SpooledLease& lease, const LeaseProgress& collector, const RoundSet& later_rows) {
  // The lease's history knows nothing of the repeats that a former id has put ahead of its rows.
  const auto has_former_ahead = [&](const auto& held) {
    return first_ids_[held.first] != held.first &&
           lease.any_taken({collector.answered_below, no_round}, lease.terms().position_of(held.first));
  };
  const std::optional<UndoneCells> undone = std::ranges::any_of(lease.holds().values(), has_former_ahead)
                                                ? std::nullopt
                                                : lease.undone_cells(collector, later_rows);
  on_answered(lease, spool.rewind(lease, collector, undone), Verdict::expired);
  for (const HeldReading& lost : holds.rewind(lease, collector.passed_below, undone))
    spool.add_undelivered({lost.round, lease.terms().sensors[lost.position], lost.steps,
                           lease.terms().clock.start_of(lost.round)});
  forget_retries();
}

// The new lease starts after all that the log holds of its sensors, so nothing can count twice.
void Admission::start_over(SpooledLease& lease, std::uint64_t token, Instant now) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the lease is closed below.
  const LeaseTerms old = lease.terms();
  std::vector<Deferred> items;
  const auto carry = [&](std::span<const HeldReading> readings) {
    for (const HeldReading& reading : readings) {
      const Micros time = old.clock.start_of(reading.round);
      if (!reading.is_repeat && reading.amendment != Amendment::withdrawal)
        items.push_back(
            {old.sensors[reading.position], reading.round, time, time, reading.steps, false, true});
    }
  };
  spool.place(lease);
  carry(lease.supplements());
  carry(HoldKeeper::unanswered(lease));
  items.insert(items.end(), lease.deferred().begin(), lease.deferred().end());

  // The lost leases stood side by side, so requests for the same sensors need not wait for each other.
  LeaseTerms terms = terms_for(old.segment, token, old.sensors);
  terms.clock = old.clock;
  terms.lineage = {.pedigree = old.lineage.pedigree, .is_stranded = true, .was_sure = ownership.is_sure()};
  ByteWriter out(terms.lineage.holds);
  encode(out, HoldKeeper::bequest(lease));
  if (old.binds()) {
    OpenRounds open = OpenRounds::cells_of(lease, max_lost_cell_bytes);
    if (std::optional<DeliveryHistory> history = lease.history_with_unanswered()) {
      open.estate.emplace();
      open.deliveries = std::move(*history);
    }
    encode(out, open);
  }
  set_routes(lease, nullptr);
  SpooledLease& next = spool.strand(lease, terms);
  for (const Deferred& item : items) spool.defer(next, item);
  forget_retries();
  follow_lease(old.segment, now);
  ownership.title(old.segment, now.steady).heard_at = now.steady;
  review(now);
}

}  // namespace grove::gateway
