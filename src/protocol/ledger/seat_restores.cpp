// Whom rounds wait for after a restore: docs/dev/gateway.md.
#include "protocol/ledger/seat_book.h"

namespace grove {
namespace {

// A gateway can report for no other, and `grove retire` can name no other.
std::set<SegmentId> segments_in_use(const Campus& campus) {
  std::set<SegmentId> segments;
  for (const Sensor& sensor : campus.sensors) segments.insert(segments.end(), sensor.segment);
  return segments;
}

}  // namespace

void SeatBook::begin_history(Round clock_round, const View& view) {
  for (const auto& [key, account] : accounts_) {
    if (account.holds_rounds()) awaited_.insert(key);
  }
  lost_ids_end_ = view.campus.sensors.size();
  known_ids_end_.reset();
  unheard_.await_all(view.campus);
  if (knows_gateway()) unheard_.close_gate();
  trusted_.clear();
  once_final_below_ = clock_round;
}

void SeatBook::describe(LostLog& lost) const {
  lost.is_whole = unheard_.empty() && unsure_.empty() && due_.empty();
  lost.final_below = std::max(lost.final_below, once_final_below_);
  if (awaits_gateways()) lost.ids_end = std::max(lost.ids_end, known_ids_end_.value_or(~SensorId{0}));
  for (const auto& [key, account] : accounts_) {
    if (!lost.journals.contains(key.journal)) continue;
    lost.accounts.push_back(
        {key.segment, key.journal, account.last_learned,
         account.is_retired ? returned_.contains(key) : account.holds_rounds() || awaited_.contains(key),
         account.is_retired});
  }
}

void SeatBook::recall(const LostLog& lost, const Context& context) {
  if (lost.is_of_restore) unheard_.close_gate();
  if (lost.is_whole) {
    known_ids_end_ = lost.ids_end;
    unheard_ = {};
    unsure_.clear();
    once_final_below_ = lost.final_below;
  }
  const std::set<SegmentId> in_use = segments_in_use(context.view.campus);
  for (const LostLog::Account& was : lost.accounts) {
    const Key key{was.segment, was.journal};
    open_account(key);
    const Account& own = accounts_.at(key);
    bool is_awaited = !own.is_retired && (was.holds_rounds || was.last_learned > own.last_learned);
    if (was.is_retired) {
      retire_again(key, context);
      if (const auto newest = with_remnants_.find(key); newest != with_remnants_.end())
        newest->second = std::max(newest->second, was.last_learned);
      if (was.holds_rounds) returned_.insert(key);
      is_awaited = was.holds_rounds && with_remnants_.contains(key);
      // One that has not returned has the roll call to do so, even if the backup knows no gateway.
      if (!is_awaited && with_remnants_.contains(key) && was.last_learned != Revision{})
        context.roll_call.hold_rounds(context.of_leases.open_from);
    }
    if (!is_awaited) continue;
    awaited_.insert(key);
    if (!in_use.contains(key.segment)) context.roll_call.await_edit(context.of_leases.open_from);
  }
}

bool SeatBook::has_no_segment_in(JournalId journal, const std::set<SegmentId>& segments) const {
  return std::ranges::none_of(segments_of(journal), [&](SegmentId own) { return segments.contains(own); });
}

bool SeatBook::doubts_gateway_without_sensors(const Campus& campus) const {
  if (unsure_.empty()) return false;
  const std::set<SegmentId> in_use = segments_in_use(campus);
  return std::ranges::any_of(unsure_, [&](JournalId journal) { return has_no_segment_in(journal, in_use); });
}

void SeatBook::stop_awaiting_removed(const View& view) {
  if (!awaits_gateways()) return;
  const std::set<SegmentId> in_use = segments_in_use(view.campus);
  const auto has_none_in_use = [&](JournalId journal) { return has_no_segment_in(journal, in_use); };
  std::erase_if(unsure_, has_none_in_use);
  std::erase_if(due_, has_none_in_use);
  std::erase_if(awaited_,
                [&](Key key) { return !in_use.contains(key.segment) && !accounts_.at(key).holds_rounds(); });
}

void SeatBook::await_later_edits(const Context& context) const {
  if (awaited_.empty()) return;
  const std::set<SegmentId> in_use = segments_in_use(context.view.campus);
  if (std::ranges::any_of(awaited_, [&](Key key) { return !in_use.contains(key.segment); }))
    context.roll_call.await_edit(context.of_leases.open_from);
}

void SeatBook::note_lost_campus(SensorId ids_end, const View& view) {
  ids_end = std::min<std::size_t>(ids_end, view.campus.sensors.size());
  if (ids_end > lost_ids_end_)
    unheard_.await_lost_ids({std::exchange(lost_ids_end_, ids_end), ids_end}, view.campus, view.namesakes);
}

bool SeatBook::shows_absence(const HostReport& report, const View& view) const {
  const HistoryId history = view.roll_call.history();
  const JournalId journal = report.journal;
  if (unheard_.empty() || !report.is_doubtful || report.roster.history >= history || journal == 0 ||
      unsure_.contains(journal) || trusted_.contains(journal) || is_retired(journal))
    return false;
  return !has_reported(journal, view);
}

// A member may give its leases up on the answer to its own question, and so never report them.
std::vector<SeatBook::Key> SeatBook::returns_shown_by(const HostReport& report) const {
  std::vector<Key> keys;
  if (!is_retired(report.journal) || !report.roster.roster.has(report.host.name) ||
      report.copy_end.index == 0)
    return keys;
  for (const SegmentId segment : segments_of(report.journal)) {
    const Key key{segment, report.journal};
    const Account& account = accounts_.at(key);
    if (account.is_retired && account.last_learned != Revision{} && !returned_.contains(key))
      keys.push_back(key);
  }
  return keys;
}

bool SeatBook::may_be_retired(JournalId journal) const {
  const auto has_rival = [&](SegmentId segment) {
    const auto waits = [&](const auto& other) {
      return other.first.journal != journal && other.second.has_waiting_lease && !other.second.is_retired;
    };
    return !accounts_.at({segment, journal}).leases.empty() &&
           std::ranges::any_of(accounts_in(segment), waits);
  };
  return is_unsure(journal) ||
         (trusted_.contains(journal) && std::ranges::any_of(segments_of(journal), has_rival));
}

bool SeatBook::has_unknown_parts(const SeatReport& report, const View& view) const {
  const auto is_unheard = [&](SegmentId segment) {
    const auto account = accounts_.find({segment, report.journal});
    return account == accounts_.end() || account->second.heard_in != view.roll_call.history();
  };
  return !knows_lost_log() && !is_retired(report.journal) &&
         std::ranges::any_of(report.segments_to_replay, is_unheard);
}

bool SeatBook::has_reported(JournalId journal, const View& view) const {
  const auto is_heard = [&](SegmentId segment) {
    return accounts_.at({segment, journal}).heard_in == view.roll_call.history();
  };
  return segments_of_.contains(journal) && std::ranges::any_of(segments_of_.at(journal), is_heard);
}

bool SeatBook::has_heard_gateway_in(SegmentId segment, const View& view) const {
  return std::ranges::any_of(accounts_in(segment), [&](const auto& each) {
    return each.second.heard_in == view.roll_call.history() || is_unsure(each.first.journal);
  });
}

bool SeatBook::is_away(SegmentId segment, const View& view) const {
  // A new journal may be that of an emptied host, whose partner is away with the last copy.
  const auto has_come = [&](const auto& each) {
    const Account& account = each.second;
    return account.heard_in == view.roll_call.history() && (!account.leases.empty() || account.is_retired);
  };
  return awaits_gateway_in(segment) && std::ranges::none_of(accounts_in(segment), has_come);
}

bool SeatBook::keeps_waiting(const Lease& lease, const View& view) const {
  const JournalId journal = lease.seating->journal;
  return is_unsure(journal) || (accounts_.at({lease.segment, journal}).heard_in == view.roll_call.history() &&
                                may_have_successor(lease, view));
}

std::optional<std::set<SegmentId>> SeatBook::awaited_segments(const Campus& campus) const {
  if (!known_ids_end_ || *known_ids_end_ > campus.sensors.size() || !due_.empty()) return std::nullopt;
  std::set<SegmentId> segments;
  for (const Key key : awaited_) segments.insert(key.segment);
  return segments;
}

void SeatBook::hear_sender(const SensorSet& sensors, const View& view) {
  if (!unheard_.empty()) sensors.for_each([&](SensorId id) { unheard_.hear_sender(id, view.namesakes); });
}

std::set<SegmentId> SeatBook::segments_named_by(const SensorSet& sensors, const View& view) {
  std::set<SegmentId> segments;
  sensors.for_each([&](SensorId id) { segments.insert(view.campus.sensors[id].segment); });
  const auto is_left_out = [&](SensorId id) {
    return !sensors.contains(id) && !view.leases.is_bound_by_sender(id, view.namesakes);
  };
  std::erase_if(segments, [&](SegmentId segment) {
    return std::ranges::any_of(view.campus.segments[segment].sensors, is_left_out);
  });
  return segments;
}

void SeatBook::give_up_unheard(const SensorSet& sensors, const Context& context) {
  const View& view = context.view;
  unheard_.give_up(sensors);
  std::set<JournalId> journals;
  for (const SegmentId segment : segments_named_by(sensors, view)) {
    unheard_.give_up_segment(segment);
    for (const auto& [key, account] : accounts_in(segment)) journals.insert(key.journal);
  }
  for (const JournalId journal : journals) {
    trusted_.insert(journal);
    const bool was_unsure = unsure_.erase(journal) != 0;
    if (!was_unsure && !view.roll_call.is_open()) due_.erase(journal);
    if (!was_unsure || (has_reported(journal, view) && !due_.contains(journal))) continue;
    due_.insert(journal);
    // It needs a moment for its other segments.
    context.roll_call.begin(view.roll_call.history(), context.of_leases.unix_time);
    context.roll_call.hold_rounds(context.of_leases.open_from);
  }
}

SensorSet SeatBook::unheard_sensors(const View& view) const {
  std::set<JournalId> journals = unsure_;
  if (!view.roll_call.is_open()) journals.insert(due_.begin(), due_.end());
  SensorSet sensors;
  // Without the newest campus, a successor may be unable to report.
  if ((unheard_.empty() && journals.empty()) || view.roll_call.awaits_edit()) return sensors;
  std::set<SegmentId> with_unsure;
  for (const JournalId journal : journals)
    with_unsure.insert(segments_of(journal).begin(), segments_of(journal).end());
  for (SensorId id = 0; id < view.campus.sensors.size(); ++id) {
    const SegmentId segment = view.campus.sensors[id].segment;
    if (with_unsure.contains(segment) || (unheard_.has(id) && !is_away(segment, view))) sensors.append(id);
  }
  return sensors;
}

void SeatBook::prolong_vacancies(Micros unix_time, const View& view) {
  if (!awaits_gateways() && !view.roll_call.holds_rounds()) return;
  for (Vacancy& vacancy : vacancies_) {
    vacancy.sensors.for_each([&](SensorId id) {
      if (vacancy.since_unix != unix_time && is_wanted_elsewhere(id, 0, view) &&
          holdings_of(id, view).empty())
        vacancy.since_unix = unix_time;
    });
  }
}

}  // namespace grove
