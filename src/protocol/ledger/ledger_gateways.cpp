
#include "protocol/ledger/ledger.h"

namespace grove {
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
  if (!roll_call.is_due(unix_time + RollCall::duration / 2) || !report.waits_for_host() ||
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

// A copy that was put aside, of a journal that has gone on without it.
bool is_outlived(const SeatReport& report, SegmentId segment, const Ledger& ledger) {
  const HistoryId history = ledger.roll_call().history();
  if (!report.pass.is_of_former_copy() || report.pass.history != history) return false;
  // The log forgets a lease some time after its rounds are final, and then cannot tell whose this was.
  if (!report.tokens_of_nameless.empty() && !ledger.journals().all().contains(report.journal)) {
    Round end = 0;
    for (const SeatedLease& lease : report.leases)
      lease.seats.for_each([&](SensorId, const Seat& seat) { end = std::max(end, seat.cells().end()); });
    if (end <= ledger.final_below()) return true;
  }
  const auto account = ledger.seats().accounts().find({segment, report.journal});
  return ledger.journals().has_live_copy(report.journal, ledger.seats(), history) ||
         (account != ledger.seats().accounts().end() && account->second.last_learned > report.newest_lease &&
          !account->second.leases.empty());
}

}  // namespace

std::optional<SegmentId> Ledger::segment_of(const GatewayReport& report) const {
  const auto* const of_seats = std::get_if<SeatReport>(&report.content);
  if (of_seats == nullptr || !of_seats->former_segment) return report.segment;
  const SegmentId former = *of_seats->former_segment;
  const auto has_account = [&](SegmentId segment) {
    return seats_.accounts().contains({segment, of_seats->journal});
  };
  const auto is_earlier = [&](const SeatedLease& lease) {
    return lease.order.history < roll_call_.history();
  };
  const bool is_in_use = former < campus()->segments.size() && !campus()->segments[former].relays.empty();
  const bool is_allowed = roll_call_.history() != 0 && of_seats->wanted.empty() &&
                          std::ranges::all_of(of_seats->leases, is_earlier) && has_account(report.segment) &&
                          (has_account(former) || !is_in_use);
  return is_allowed ? std::optional(former) : std::nullopt;
}

JournalId Ledger::journal_of(const SeatReport& report) const {
  for (const std::uint64_t token : report.tokens_of_nameless) {
    const Lease* const lease = leases_.find(token);
    if (lease != nullptr && lease->seating && report.pass.is_of_former_copy()) return lease->seating->journal;
  }
  return report.journal;
}

SegmentId Ledger::segment_of(std::uint64_t token, SegmentId way) const {
  const Lease* const lease = leases_.find(token);
  const bool is_former = lease != nullptr && lease->segment != way && lease->seating &&
                         lease->seating->order.history < roll_call_.history() &&
                         seats_.accounts().contains({way, lease->seating->journal}) &&
                         seats_.accounts().at({lease->segment, lease->seating->journal}).wanted.empty();
  return is_former ? lease->segment : way;
}

bool Ledger::may_deliver(const AttachSource& request) const {
  const Lease* const lease = leases_.find(request.attach.token);
  return request.pass && request.pass->history == roll_call_.history() && lease != nullptr &&
         lease->binds() && lease->seating && lease->segment == request.segment &&
         lease->sensors == request.attach.sensors &&
         (request.pass->is_of_former_copy() || journals_.admits(lease->seating->journal, *request.pass)) &&
         seats_.has_turn(*lease, seat_view());
}

std::set<std::uint64_t> Ledger::disturbed_by(const AttachSource& request) const {
  const Lease* const lease = leases_.find(request.attach.token);
  if (may_deliver(request)) {
    const bool takes_track = !lease->has_track() && lease->has_rows_left(frontiers_);
    return takes_track ? leases_.holders_of(lease->sensors) : std::set{lease->token};
  }
  const bool is_held = lease != nullptr ? lease->seating.has_value()
                                        : seats_.has_any(request.attach.sensors, present(), seat_view());
  return request.pass || is_held ? std::set<std::uint64_t>()
                                 : leases_.disturbed_by(request, *campus(), *namesakes_);
}

CollectorNews Ledger::news(Micros unix_time) const {
  return {roll_call_.history(), founded_unix_, clock_, campus()->version, unix_time, doubted_leap_};
}

bool Ledger::is_current(const SeatReport& report, SegmentId segment) const {
  if (report.pass.is_of_former_copy())
    return report.pass.history == roll_call_.history() && roll_call_.history() != 0 && report.journal != 0 &&
           report.wanted.empty() && std::ranges::all_of(report.leases, &SeatedLease::has_ended) &&
           !is_outlived(report, segment, *this);
  const auto account = seats_.accounts().find({segment, report.journal});
  return report.pass.history == roll_call_.history() && journals_.admits(report.journal, report.pass) &&
         (account == seats_.accounts().end() || report.serial >= account->second.serial);
}

GatewayAnswer Ledger::answer(HostAnswer content, const HostReport& report, Micros unix_time) const {
  if (report.is_doubtful && content.roster)
    content.open_leases = seats_.open_leases_of(content.journal, seat_view());
  for (const SeatBook::Key key : neighbours_of(content.journal, seats_)) {
    if (seats_.accounts().at(key).is_retired) content.predecessors.insert({key.segment, key.journal});
  }
  if (content.is_retired) {
    for (const SegmentId segment : seats_.segments_of(content.journal)) {
      if (seats_.is_given_up({segment, content.journal}, seat_view())) content.given_up.insert(segment);
    }
  }
  if (content.journal != 0) {
    for (const SegmentId segment : seats_.segments_of(content.journal)) {
      const SeatBook::Account& account = seats_.accounts().at({segment, content.journal});
      if (account.holds_rounds() || account.last_learned != Revision{})
        content.leased_segments.insert(segment);
    }
  }
  content.is_idle = content.roster && content.roster->roster.revision.history == roll_call_.history() &&
                    !seats_.holds_rounds(content.journal) && !roll_call_.is_open() &&
                    !seats_.awaits_gateways();
  content.is_unsure = seats_.may_be_retired(content.journal);
  // After a restore, the elder may be one that is long gone.
  content.has_elder = content.roster && seats_.awaited().empty() &&
                      ((report.is_primary && journals_.has_elder(report, seats_)) ||
                       journals_.has_young_twin(content.journal, seats_, unix_time));
  return {news(unix_time), std::move(content)};
}

GatewayAnswer Ledger::answer(const SeatReport& report, SegmentId segment, Micros unix_time) const {
  if (is_current(report, segment)) return {news(unix_time), seats_.answer(report, segment, seat_view())};
  // A dismissal is for good, and the host that has made a journal unsure may have no copy of it.
  if (is_outlived(report, segment, *this) && !seats_.is_unsure(report.journal)) {
    SeatAnswer dismissal{report.serial, true};
    for (const SeatedLease& lease : report.leases)
      dismissal.leases.push_back({lease.token, LeaseStanding::State::delivered});
    return {news(unix_time), std::move(dismissal)};
  }
  // Another copy may have gone on without a former one, which is no sign of an old disk.
  if (report.pass.is_of_former_copy()) return {news(unix_time), SeatAnswer{report.serial}};
  const auto account = seats_.accounts().find({segment, report.journal});
  return {news(unix_time), SeatAnswer{account == seats_.accounts().end() ? 0 : account->second.serial}};
}

bool Ledger::is_converted_journal(JournalId journal) const {
  return !journals_.all().contains(journal) && leases_.find(journal) != nullptr;
}

std::optional<GatewayAnswer> Ledger::peek(const GatewayReport& report, Micros unix_time) const {
  if (const auto* const of_host = std::get_if<HostReport>(&report.content)) {
    if (is_converted_journal(of_host->journal) || prolongs_roll_call(*of_host, *this, unix_time) ||
        !undone_retirements(*of_host, *this).empty() || seats_.shows_absence(*of_host, seat_view()) ||
        !seats_.returns_shown_by(*of_host).empty())
      return std::nullopt;
    const auto content = journals_.peek(*of_host, report.segment, seats_, roll_call_.history(), unix_time);
    return content ? std::optional(answer(*content, *of_host, unix_time)) : std::nullopt;
  }
  const auto& of_seats = std::get<SeatReport>(report.content);
  if (is_current(of_seats, report.segment) && seats_.is_news(of_seats, report.segment, seat_view()))
    return std::nullopt;
  return answer(of_seats, report.segment, unix_time);
}

GatewayAnswer Ledger::run(const GatewayReport& report, Micros unix_time) {
  if (const auto* const of_host = std::get_if<HostReport>(&report.content)) {
    if (roll_call_.is_open() && !roll_call_.holds_rounds() && !journals_.all().contains(of_host->journal))
      roll_call_.hold_rounds(present());
    if (prolongs_roll_call(*of_host, *this, unix_time)) roll_call_.begin(roll_call_.history(), unix_time);
    if (is_converted_journal(of_host->journal) && Journals::is_within_limits(*of_host))
      seats_.open_account({report.segment, of_host->journal});
    HostAnswer content = journals_.take(*of_host, report.segment, seats_, roll_call_.history(), unix_time);
    if (content.journal == of_host->journal && seats_.shows_absence(*of_host, seat_view()))
      seats_.note_absence(content.journal);
    for (const SeatBook::Key key : undone_retirements(*of_host, *this)) {
      keep_editable_round();
      seats_.retire_again(key, seat_context(unix_time));
    }
    for (const SeatBook::Key key : seats_.returns_shown_by(*of_host)) seats_.note_return(key);
    return answer(std::move(content), *of_host, unix_time);
  }
  const auto& of_seats = std::get<SeatReport>(report.content);
  if (is_current(of_seats, report.segment)) {
    const SeatBook::Key key{report.segment, of_seats.journal};
    if (!journals_.all().contains(key.journal)) journals_.recall(key.journal, {});
    seats_.open_account(key);
    keep_editable_round(of_seats.wanted);
    for (const SeatedLease& named : of_seats.leases) keep_editable_round(named.seats.sensors());
    for (const std::uint64_t token : seats_.accounts().at(key).leases)
      keep_editable_round(leases().find(token)->sensors);
    // A bootstrap has numbered the rounds anew.
    if (!of_seats.leases.empty() && of_seats.origin_unix != clock_.origin_unix)
      seats_.retire(key, seat_context(unix_time));
    if (seats_.accounts().at(key).heard_in != roll_call_.history())
      gaps_.compare(of_seats, key, seats_, seat_view());
    seats_.take(of_seats, report.segment, seat_context(unix_time));
  }
  return answer(of_seats, report.segment, unix_time);
}

bool Ledger::run(const KeepCopy& command, Micros /*unix_time*/) {
  return journals_.give_up_all_but(command.journal, command.hosts, roll_call_.history());
}

bool Ledger::run(const AcceptLoss& command, Micros /*unix_time*/) {
  for (const RetiredPart part : command.parts) gaps_.accept({part.segment, part.journal});
  return true;
}

LostLog Ledger::as_lost() const {
  LostLog lost{.is_of_restore = true, .final_below = final_below(), .journals = journals_.all()};
  lost.ids_end = campus()->sensors.size();
  lost.edits = {roll_call_.history(), effective_rounds_};
  lost.binding_leases.emplace();
  for (const auto& [token, lease] : leases_.active()) {
    if (lease.binding) lost.binding_leases->insert(token);
  }
  for (auto& [journal, entry] : lost.journals) {
    // Only a copy that was put aside has spoken, so its hosts have left it.
    const auto is_couriers = [&, &id = journal](SegmentId segment) {
      const SeatBook::Account& account = seats_.accounts().at({segment, id});
      return account.heard_in == roll_call_.history() && account.wanted.empty();
    };
    if (entry.keeper.roster().revision.history < roll_call_.history() &&
        std::ranges::all_of(seats_.segments_of(journal), is_couriers))
      entry.hosts.clear();
  }
  seats_.describe(lost);
  return lost;
}

void Ledger::end_senders_but(const std::set<std::uint64_t>& tokens, Micros unix_time) {
  std::vector<SensorId> holders;
  for (const auto& [token, lease] : leases_.active()) {
    if (!lease.binding || lease.seating || tokens.contains(token)) continue;
    // A gateway of an earlier release had no seats either.
    const std::vector<OldLease> old = leases_.old_leases_of(lease.sensors, *campus(), *namesakes_);
    if (std::ranges::count(old, token, &OldLease::token) == 0) holders.push_back(lease.first_starter);
  }
  for (const SensorId id : holders) leases_.end_holder_of(id, LeaseState::released, context(unix_time));
  stand_ins_.follow_leases(stand_in_context());
}

std::vector<bool> Ledger::awaited_series() const {
  const bool awaits_any = roll_call_.holds_rounds() || leases_.awaits_converted_gateway(roll_call_.history());
  const auto known = awaits_any                 ? std::nullopt
                     : seats_.awaits_gateways() ? seats_.awaited_segments(*campus())
                                                : std::set<SegmentId>();
  std::vector<bool> awaited(campus()->series.size(), !known);
  if (!known) return awaited;
  std::set<SegmentId> segments = *known;
  for (const auto& [key, rounds] : gaps_.all()) segments.insert(key.segment);
  if (segments.empty()) return awaited;
  for (SensorId id = 0; id < campus()->sensors.size(); ++id) {
    if (!segments.contains(campus()->sensors[id].segment)) continue;
    // A successor's report can end the repeats that its sensor had under another id.
    namesakes_->for_all(id, [&](SensorId each) { awaited[campus()->sensors[each].series] = true; });
  }
  return awaited;
}

Standstill Ledger::standstill_of(JournalId journal) const {
  Round progress = 0;
  for (const LeaseStanding& lease : seats_.open_leases_of(journal, seat_view()))
    progress += lease.rows.size() + lease.supplements + lease.closed_below;
  return {journals_.all().at(journal).keeper.roster().revision, progress};
}

bool Ledger::run(const Survivor& survivor, Micros /*unix_time*/) {
  auto other = survivors_.lower_bound({survivor.journal});
  while (other != survivors_.end() && other->journal == survivor.journal)
    other = other->standstill != survivor.standstill ? survivors_.erase(other) : std::next(other);
  survivors_.insert(survivor);
  return true;
}

bool Ledger::run(const LostLog& lost, Micros unix_time) {
  std::set<JournalId> with_accounts;
  for (const LostLog::Account& account : lost.accounts) with_accounts.insert(account.journal);
  if (!std::ranges::equal(with_accounts, std::views::keys(lost.journals))) return false;
  for (const auto& [journal, entry] : lost.journals) journals_.recall(journal, entry);
  keep_editable_round();
  seats_.recall(lost, seat_context(unix_time));
  if (lost.binding_leases) end_senders_but(*lost.binding_leases, unix_time);
  return true;
}

Expire Ledger::retirement_of(const SensorSet& sensors) const {
  Expire command{sensors, true};
  for (const SeatBook::Key key : seats_.accounts_for(sensors, seat_view()))
    command.journals.insert(key.journal);
  return command;
}

void Ledger::retire_gateways(const Expire& command, Micros unix_time) {
  keep_editable_round();
  const bool is_named = command.only_journals && !command.journals.empty();
  for (const SeatBook::Key key : is_named ? seats_.accounts_of(*command.journals.begin())
                                          : seats_.accounts_for(command.sensors, seat_view())) {
    if (!command.journals.contains(key.journal)) continue;
    if (const auto entry = journals_.all().find(key.journal);
        entry != journals_.all().end() && entry->second.hosts.size() > 1)
      seats_.keep_open_for_successor(key, seat_context(unix_time));
    seats_.retire(key, seat_context(unix_time));
  }
  if (!is_named) seats_.give_up_unheard(command.sensors, seat_context(unix_time));
}

}  // namespace grove
