
#include "upgrade/format_8/ledger.h"

namespace grove::format_8 {
namespace {

// All accounts of the other journals that share a segment with this one.
std::set<SeatBook::Key> neighbours_of(JournalId journal, const SeatBook& seats) {
  std::set<SeatBook::Key> keys;
  if (journal == 0) return keys;
  for (const SegmentId segment : seats.segments_of(journal)) {
    for (const auto& [key, account] : seats.accounts_in(segment)) {
      if (key.journal == journal) continue;
      for (const SegmentId each : seats.segments_of(key.journal)) keys.insert({each, key.journal});
    }
  }
  return keys;
}

// Its copy may have readings that a restored log knows nothing of, and only a primary can tell.
bool prolongs_roll_call(const HostReport& report, const Ledger& ledger, Micros unix_time) {
  const RollCall& roll_call = ledger.roll_call();
  const journal::Roster& roster = report.roster.roster;
  if (!roll_call.is_due(unix_time + RollCall::duration / 2) || report.is_primary || !report.is_doubtful ||
      !roster.allows_service() || !roster.has(report.host.name) ||
      !ledger.journals().all().contains(report.journal) || ledger.seats().is_retired(report.journal))
    return false;
  const SeatBook& seats = ledger.seats();
  return !seats.holds_rounds(report.journal) &&
         std::ranges::none_of(seats.segments_of(report.journal), [&](SegmentId segment) {
           return seats.accounts().at({segment, report.journal}).heard_in == roll_call.history();
         });
}

std::set<SeatBook::Key> undone_retirements(const HostReport& report, const Ledger& ledger) {
  if (report.predecessors.empty() || ledger.roll_call().history() == 0 ||
      !ledger.journals().all().contains(report.journal))
    return {};
  std::set<SeatBook::Key> keys = neighbours_of(report.journal, ledger.seats());
  std::erase_if(keys, [&](SeatBook::Key key) {
    return ledger.seats().accounts().at(key).is_retired ||
           !report.predecessors.contains({key.segment, key.journal});
  });
  return keys;
}

}  // namespace

bool Ledger::may_deliver(const AttachSource& request) const {
  const Lease* const lease = leases_.find(request.attach.token);
  return request.pass && request.pass->history == roll_call_.history() && lease != nullptr &&
         lease->binds() && lease->seating && lease->segment == request.segment &&
         lease->sensors == request.attach.sensors &&
         journals_.admits(lease->seating->journal, *request.pass) && seats_.has_turn(*lease, seat_view());
}

bool Ledger::is_current(const SeatReport& report, SegmentId segment) const {
  const auto account = seats_.accounts().find({segment, report.journal});
  return report.pass.history == roll_call_.history() && journals_.admits(report.journal, report.pass) &&
         (account == seats_.accounts().end() || report.serial >= account->second.serial);
}

bool Ledger::is_converted_journal(JournalId journal) const {
  return !journals_.all().contains(journal) && leases_.find(journal) != nullptr;
}

bool Ledger::run(const GatewayReport& report, Micros unix_time) {
  if (const auto* const of_host = std::get_if<HostReport>(&report.content)) {
    if (roll_call_.is_open() && !journals_.all().contains(of_host->journal))
      roll_call_.hold_rounds(present());
    if (prolongs_roll_call(*of_host, *this, unix_time)) roll_call_.begin(roll_call_.history(), unix_time);
    if (is_converted_journal(of_host->journal) && Journals::is_within_limits(*of_host))
      seats_.open_account({report.segment, of_host->journal});
    journals_.take(*of_host, report.segment, seats_, roll_call_.history(), unix_time);
    for (const SeatBook::Key key : undone_retirements(*of_host, *this)) {
      keep_editable_round();
      seats_.retire(key, seat_context(unix_time));
    }
    return true;
  }
  const auto& of_seats = std::get<SeatReport>(report.content);
  if (is_current(of_seats, report.segment)) {
    const SeatBook::Key key{report.segment, of_seats.journal};
    seats_.open_account(key);
    keep_editable_round(of_seats.wanted);
    for (const SeatedLease& named : of_seats.leases) keep_editable_round(named.seats.sensors());
    for (const std::uint64_t token : seats_.accounts().at(key).leases)
      keep_editable_round(leases().find(token)->sensors);
    // A bootstrap has numbered the rounds anew.
    if (!of_seats.leases.empty() && of_seats.origin_unix != clock_.origin_unix)
      seats_.retire(key, seat_context(unix_time));
    seats_.take(of_seats, report.segment, seat_context(unix_time));
  }
  return true;
}

bool Ledger::run(const KeepCopy& command, Micros /*unix_time*/) {
  return journals_.give_up_all_but(command.journal, command.hosts, roll_call_.history());
}

void Ledger::retire_gateways(const Expire& command, Micros unix_time) {
  keep_editable_round();
  command.sensors.for_each([&](SensorId id) { seats_.give_up_unheard(campus()->sensors[id].segment); });
  for (const SeatBook::Key key : seats_.accounts_for(command.sensors, seat_view())) {
    if (!command.journals.contains(key.journal)) continue;
    if (const auto entry = journals_.all().find(key.journal);
        entry != journals_.all().end() && entry->second.hosts.size() > 1)
      seats_.keep_open_for_successor(key, seat_context(unix_time));
    seats_.retire(key, seat_context(unix_time));
  }
}

}  // namespace grove::format_8
