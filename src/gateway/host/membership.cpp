#include "gateway/host/membership.h"

#include <algorithm>

#include "protocol/brief_absence.h"

namespace grove::gateway {
namespace {

constexpr Micros urgent_gap = 500 * millisecond;
constexpr Micros freeze_time = 3 * second;
// A relay that is in reach mostly answers within this.
constexpr Micros relay_patience = 250 * millisecond;
// If that relay has a way, the leader is busy or far, or is being elected. The API would then be no quicker,
// and the handshakes of thousands of hosts would keep it from its readers.
constexpr Micros leader_patience = 3 * second;

}  // namespace

void Membership::doubt(Micros now, Micros absence) {
  doubt_ = {last_number_ + 1, now, absence >= brief_absence || (doubt_ && doubt_->was_long)};
  is_due_ = true;
}

void Membership::note_running(Instant now) {
  const Instant before = std::exchange(ran_at_, now).value_or(now);
  const Micros gap = std::max(now.steady - before.steady, now.unix_time - before.unix_time);
  if (gap >= freeze_time) doubt(now.steady, gap);
}

bool Membership::allows_service(Micros now) const {
  if (is_retired_ || is_outdated_ || (is_unsure_ && !has_witness_)) return false;
  return !doubt_ || (now - doubt_->since >= asking_time && !doubt_->was_long);
}

void Membership::ask(const journal::RosterRequest& request) {
  request_ = request;
  is_due_ = true;
}

bool Membership::review(HostReport own, bool is_urgent, Micros now) {
  own.is_free |= record_.journal == 0;
  if (!own.is_free) free_since_ = 0;
  if (!own.is_doubtful) waits_since_ = 0;
  if (own.is_doubtful && waits_since_ == 0) waits_since_ = last_number_ + 1;
  waits_in_vain_ &= own.is_doubtful;
  const bool says_goodbye = std::ranges::count(own.gone, record_.name) > 0;
  if (!says_goodbye) goodbye_number_ = 0;
  if (says_goodbye && goodbye_number_ == 0) {
    goodbye_number_ = last_number_ + 1;
    is_due_ = true;
  }
  is_urgent |= is_unsure_ || doubt_ || record_.journal == 0;
  if (!std::exchange(is_due_, false) && !(is_urgent && now - asked_at_ >= urgent_gap)) return false;

  own.journal = record_.journal;
  own.host.name = record_.name;
  own.roster = request_;
  // Otherwise a journal that it has just begun would pass for one that was away during the restore.
  own.roster.history = std::max(own.roster.history, founded_in_);
  own.predecessors = predecessors_;
  // A new roster defeats any request for a second member that is still on its way.
  if (says_goodbye && own.is_primary && request_.roster.members.size() == 1)
    own.roster.wanted = {record_.name};
  own.is_doubtful |= doubt_.has_value();
  question_ = {++last_number_, std::move(own)};
  if (question_->report.is_free && free_since_ == 0) free_since_ = last_number_;
  asked_at_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
  return true;
}

bool Membership::needs_api(Micros now) const {
  return question_ && now - unanswered_since_ >= (has_way_ ? leader_patience : relay_patience);
}

void Membership::change_journal(JournalId journal, Micros now) {
  // Answers that are still on their way are about the journal that it has left.
  last_answered_ = last_number_;
  record_.journal = journal;
  request_ = {};
  founded_in_ = 0;
  is_idle_ = is_outdated_ = false;
  answers_.clear();
  leased_segments_.clear();
  doubt(now, never);
}

void Membership::forget_journal(Micros now) {
  has_left_retired_ = std::exchange(is_retired_, false);
  record_.others.clear();
  change_journal(0, now);
}

bool Membership::hear(std::uint64_t number, const HostAnswer& answer, Micros now) {
  if (number <= last_answered_) return false;
  last_answered_ = number;
  predecessors_.insert(answer.predecessors.begin(), answer.predecessors.end());
  if (number == last_number_) question_.reset();
  unanswered_since_ = question_ ? now : never;

  if (answer.journal != record_.journal) {
    if (free_since_ == 0 || number < free_since_) return true;
    has_left_retired_ = is_retired_ || is_outdated_ ||
                        std::ranges::count(answer.predecessors, record_.journal, &RetiredPart::journal) > 0;
    change_journal(answer.journal, now);
  }
  heard_at_ = now;
  is_retired_ = answer.is_retired;
  is_idle_ = answer.is_idle;
  is_outdated_ &= is_idle_;
  given_up_ = answer.given_up;
  leased_segments_.insert(answer.leased_segments.begin(), answer.leased_segments.end());
  has_elder_ = answer.has_elder;
  is_unsure_ = answer.is_unsure;
  waits_in_vain_ = answer.is_idle && waits_since_ != 0 && number >= waits_since_;
  record_.others = answer.hosts;
  std::erase_if(record_.others, [&](const journal::HostEntry& host) { return host.name == record_.name; });
  if (answer.roster) answers_.push_back(*answer.roster);
  has_partner_ =
      answer.roster && answer.roster->roster.has(record_.name) && answer.roster->roster.members.size() > 1;
  // `grove retire` dates the members that it keeps anew.
  const auto is_from_before_restore = [&](const journal::Roster::Member& member) {
    return member.since.history < answer.roster->history ||
           member.since <= answer.roster->roster.given_up_before;
  };
  has_witness_ = has_partner_ && std::ranges::all_of(answer.roster->roster.members, is_from_before_restore);
  if (doubt_ && number >= doubt_->first_number) {
    doubt_.reset();
    open_leases_ = answer.open_leases;
  }
  return true;
}

}  // namespace grove::gateway
