#include "gateway/journal/journal.h"

#include "base/assert.h"
#include "gateway/journal/mending.h"
#include "gateway/journal/timing.h"

namespace grove::journal {

Journal::Journal(const JournalConfig& config, Transport& transport, JournalDisk& disk, AskKeeper ask_keeper)
    : self_(config.self),
      id_(config.id),
      run_(config.run),
      is_reserve_(config.is_reserve),
      transport_(transport),
      disk_(disk),
      ask_keeper_(std::move(ask_keeper)),
      before_giving_up_(config.before_giving_up),
      copy_(disk, config.before_overruling),
      standing_(self_.name, copy_, others_),
      sign_over_(self_.name, copy_, others_) {
  set_others(config.others, 0);
  standing_.note_first_hosts();
}

bool Journal::is_serving() const {
  return primary_ && primary_->is_established() && copy_.roster().allows_service();
}

std::optional<HostName> Journal::primary() const {
  return follower_ ? std::optional(followed_) : std::nullopt;
}

std::vector<HostName> Journal::absent_hosts() const {
  std::vector<HostName> hosts;
  for (const auto& [host, other] : others_) {
    if (!other.status()) hosts.push_back(host);
  }
  return hosts;
}

std::vector<HostName> Journal::slow_hosts() const {
  std::vector<HostName> hosts;
  if (disk_check_.is_slow()) hosts.push_back(self_.name);
  for (const auto& [host, other] : others_) {
    if (other.status() && other.status()->stance.is_slow) hosts.push_back(host);
  }
  return hosts;
}

bool Journal::all_have_room() const {
  return has_room_ && std::ranges::all_of(others_, [&](const auto& entry) {
           const auto& [host, other] = entry;
           return !copy_.roster().has(host) || !other.status() || other.status()->stance.has_room;
         });
}

bool Journal::any_other(const std::function<bool(const Stance&)>& test) const {
  return std::ranges::any_of(others_, [&](const auto& entry) {
    return entry.second.can_share_copy() && test(entry.second.status()->stance);
  });
}

bool Journal::none_has_room() const {
  const bool one_has_inputs =
      intent_.has_inputs || any_other([](const Stance& other) { return other.intent.has_inputs; });
  return !(has_room_ && intent_.has_inputs == one_has_inputs) && !any_other([&](const Stance& other) {
    return other.would_be_member() && other.intent.has_inputs == one_has_inputs;
  });
}

bool Journal::has_heir() const {
  return primary_ && std::ranges::any_of(others_, [&](const auto& entry) {
           const auto& [host, other] = entry;
           if (!other.status() || !primary_->is_close_behind(host)) return false;
           const Stance& stance = other.status()->stance;
           return !stance.is_reserve && stance.would_be_member() && stance.intent.tenure == Tenure::stays;
         });
}

bool Journal::has_willing_primary() const {
  return follower_ && any_other([](const Stance& stance) {
           return stance.is_primary && !stance.is_reserve && stance.intent.tenure != Tenure::going;
         });
}

Position Journal::append(Bytes content) {
  GROVE_ASSERT(is_serving() && !content.empty());
  return primary_->append(std::move(content));
}

void Journal::forget_before(LogIndex index) {
  GROVE_ASSERT(is_serving() && index <= copy_.committed_index());
  copy_.forget_before(index);
}

void Journal::stop() {
  if (sign_over_.stop()) keeper_.ask_at_once();
}

void Journal::set_others(const std::vector<Peer>& others, Micros now) {
  const auto is_removed = [&](const auto& entry) {
    return std::ranges::count(others, entry.second.peer()) == 0;
  };
  for (auto& entry : others_) {
    if (!is_removed(entry)) continue;
    entry.second.close(now);
    lose(entry.second);
  }
  std::erase_if(others_, is_removed);
  for (const Peer& other : others) {
    GROVE_ASSERT(other.name != self_.name);
    others_.try_emplace(other.name, transport_, self_, other, id_);
  }
}

void Journal::hear(const RosterAnswer& answer) {
  keeper_.on_answer();
  sign_over_.on_keepers_answer();
  learn(answer.roster, answer.history);
  if (answer.run == run_) standing_.on_keepers_answer(answer.roster.revision.history == answer.history);
}

std::optional<HostName> Journal::member_to_call() const {
  if (!is_reserve_ || intent_.has_inputs) return std::nullopt;
  for (const HostName& host : absent_hosts()) {
    if (copy_.roster().has(host)) return host;
  }
  return std::nullopt;
}

void Journal::give_way_to(const HostName& member, Revision roster) {
  if (roster == copy_.roster().revision && member == member_to_call()) gives_way_to_ = member;
}

Revision Journal::hear_from_reserve(const Roster& roster) {
  learn(roster, roster.revision.history);
  return primary_ ? copy_.roster().revision : Revision{};
}

void Journal::learn(const Roster& roster, HistoryId history) {
  history_ = std::max(history_, history);
  if (roster.revision > copy_.roster().revision) {
    if (roster.given_up_before > copy_.roster().given_up_before && before_giving_up_ && !before_giving_up_())
      return;
    standing_.on_roster(roster);
    copy_.set_roster(roster);
    gives_way_to_.reset();
    sign_over_.end_right();
    follower_.reset();
    primary_.reset();
  }
  copy_.note_committed(roster.committed);
}

OtherHost* Journal::owner_of(ConnectionId connection) {
  const auto found =
      std::ranges::find_if(others_, [&](const auto& entry) { return entry.second.owns(connection); });
  return found == others_.end() ? nullptr : &found->second;
}

void Journal::on_connected(ConnectionId connection, const Peer& peer, bool shares_keys, Micros now) {
  const auto found = others_.find(peer.name);
  if (found == others_.end() || found->second.peer() != peer) return transport_.close(connection);
  found->second.on_connected(connection, shares_keys, now);
  lose(found->second);
  standing_.on_connected();
}

void Journal::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  OtherHost* const sender = owner_of(connection);
  if (sender == nullptr) return;
  sender->receive(bytes, now, [&](const Message& message) { take(*sender, message, now); });
  if (!sender->status()) lose(*sender);
}

void Journal::on_closed(ConnectionId connection, Micros now) {
  OtherHost* const other = owner_of(connection);
  if (other == nullptr) return;
  other->on_closed(now);
  lose(*other);
}

void Journal::lose(const OtherHost& other) {
  if (primary_) primary_->lose(other.peer().name);
  if (follower_ && !follower_->has_primary()) follower_.reset();
}

void Journal::take(OtherHost& sender, const Message& message, Micros now) {
  if (const auto* status = std::get_if<Status>(&message)) {
    learn(status->roster, status->stance.history);
    copy_.note_committed(status->committed);
    if (follower_ && !follower_->has_primary()) follower_.reset();
    sign_over_.hear(sender.peer().name, *status, standing_.is_current());
  } else if (const auto* invite = std::get_if<Invite>(&message)) {
    take_invite(sender, *invite, now);
  } else if (const auto* append = std::get_if<Append>(&message)) {
    if (follower_) follower_->hear(sender, *append);
  } else if (const auto* follow = std::get_if<Follow>(&message)) {
    if (primary_) primary_->hear(sender.peer().name, *follow, now);
  } else if (const auto* lack = std::get_if<Lack>(&message)) {
    sender.send(patch_for(*lack, copy_, disk_), now);
  } else if (const auto* patch = std::get_if<Patch>(&message)) {
    if (is_cut_short()) mend(copy_, disk_, *patch);
    if (copy_.last() != patch->last) asks_for_patch_at_ = 0;
  } else if (primary_) {
    primary_->hear(sender.peer().name, std::get<Synced>(message));
  }
}

void Journal::take_invite(OtherHost& sender, const Invite& invite, Micros now) {
  if (!standing_.knows_roster() || sign_over_.has_withdrawn()) return;
  if (invite.term.roster != copy_.roster().revision || invite.term < copy_.promised()) return;
  step_down();
  ++followings_;
  followed_ = sender.peer().name;
  follower_.emplace(copy_, sender, invite, now);
}

Micros Journal::poll(Micros now) {
  started_at_ = std::min(started_at_, now);
  for (auto& [host, other] : others_) {
    other.maintain(now);
    if (!other.status()) lose(other);
  }
  if (is_sync_due_) copy_.sync();
  if (follower_) follower_->advance(now);
  review_standing(now);
  watch_disk(now);
  ask_for_patch(now);
  choose_role();
  tell_others(now);
  if (primary_) primary_->set_passing_over(can_do_without_slow_hosts());
  if (primary_) primary_->advance(now);
  ask_keeper(now);
  // What was sent leaves when the poll ends, so the next one syncs while the others do.
  is_sync_due_ = !copy_.is_synced();
  return is_sync_due_ && !copy_.awaits_room() ? now : now + tick;
}

void Journal::review_standing(Micros now) {
  if (is_standing_by()) {
    if (copy_.signature()) copy_.set_signature(std::nullopt);
    standing_.on_caught_up();
  }
  const bool is_willing = has_room_ && !is_leaving_ && intent_.tenure != Tenure::going;
  sign_over_.review(standing_.is_current(), primary_.has_value(), is_willing, now);
  standing_.review(now - started_at_, history_);
  if (sign_over_.has_withdrawn()) follower_.reset();
  // The next term waits for the partner again, which only then can become current.
  if (const std::optional<HostName> partner = goes_on_alone() ? sign_over_.partner() : std::nullopt;
      partner && primary_ && primary_->is_alone() && primary_->is_close_behind(*partner) &&
      others_.at(*partner).status()->stance.would_be_member())
    sign_over_.end_right();
  if (primary_ && primary_->is_alone() != goes_on_alone()) primary_.reset();
}

void Journal::ask_for_patch(Micros now) {
  if (!is_cut_short() || now < asks_for_patch_at_ || any_other(&Stance::is_current) || !disk_.has_set_aside())
    return;
  for (auto& [host, other] : others_) {
    if (!copy_.roster().has(host) || !other.can_share_copy() || other.status()->last < copy_.last() ||
        other.status()->last >= copy_.committed())
      continue;
    other.send(Lack{copy_.last()}, now);
    asks_for_patch_at_ = now + patch_interval;
  }
}

void Journal::watch_disk(Micros now) {
  has_room_ = disk_.has_room();
  if (disk_check_.is_slow() && !is_member() && now >= tries_disk_at_) {
    tries_disk_at_ = now + trial_interval;
    disk_.begin_trial();
  }
  disk_check_.review(disk_.syncs(), others_, now);
  const bool has_second_copy = is_standing_by() || (is_serving() && copy_.roster().members.size() > 1);
  if (now < scrub_at_ || !has_second_copy) return;
  scrub_at_ = now + scrub_interval;
  disk_.scrub();
}

// A slow host is better than none as the successor of one that must go.
bool Journal::can_do_without_slow_hosts() const {
  return !disk_check_.is_slow() && has_room_ && !is_leaving_ && intent_.tenure == Tenure::stays;
}

void Journal::choose_role() {
  if (!should_lead()) return step_down();
  if (!choice_) choice_.emplace(self_.name);
  if (!primary_ || primary_->is_spent() || is_outbid()) begin_term();
}

// Any current member could. This only keeps them from taking turns.
bool Journal::should_lead() const {
  const auto goes_first = [&](const auto& entry) {
    const auto& [host, other] = entry;
    if (!other.status() || !other.status()->stance.is_current || !copy_.roster().has(host)) return false;
    const Stance& stance = other.status()->stance;
    if (stance.signing != Signing::none) return false;
    if (stance.is_leaving == is_leaving_ && stance.intent.has_inputs != intent_.has_inputs)
      return stance.intent.has_inputs;
    if (stance.would_be_member() != (has_room_ && !is_leaving_)) return stance.would_be_member();
    if (stance.is_reserve != is_reserve_) return is_reserve_;
    const bool is_cut_off = keeper_.uplink() == Uplink::out;
    if (is_cut_off && stance.uplink == Uplink::works) return true;
    const bool have_uplinks = !is_cut_off && stance.uplink != Uplink::out;
    if (stance.intent.lacks_sensors != intent_.lacks_sensors && have_uplinks) return intent_.lacks_sensors;
    // Only the primary can have a slow member dropped.
    const bool both_stay = stance.intent.tenure == Tenure::stays && intent_.tenure == Tenure::stays;
    if (stance.is_slow != disk_check_.is_slow() && have_uplinks && both_stay) return !stance.is_slow;
    // Of two primaries, the one with the later term invites the other.
    return !choice_ && (stance.is_primary ||
                        std::pair(stance.uplink == Uplink::out, host) < std::pair(is_cut_off, self_.name));
  };
  return standing_.is_current() && !follower_ && !sign_over_.has_withdrawn() &&
         std::ranges::none_of(others_, goes_first);
}

// A host has promised a later term, whose primary it has lost.
bool Journal::is_outbid() const {
  return std::ranges::any_of(others_, [&](const auto& entry) {
    const std::optional<Status>& status = entry.second.status();
    return status && status->stance.promised > primary_->term() && !status->stance.is_primary &&
           !status->stance.is_following;
  });
}

void Journal::begin_term() {
  const Revision revision = copy_.roster().revision;
  Term latest = copy_.promised();
  for (const auto& [host, other] : others_) {
    if (other.status() && other.status()->stance.promised.roster == revision)
      latest = std::max(latest, other.status()->stance.promised);
  }
  copy_.promise({revision, latest.roster == revision ? latest.turn + 1 : 1, run_});
  primary_.emplace(self_.name, copy_, others_, goes_on_alone());
}

void Journal::step_down() {
  primary_.reset();
  choice_.reset();
}

void Journal::tell_others(Micros now) {
  Status own{.stance = {.history = history_,
                        .promised = copy_.promised(),
                        .knows_roster = standing_.knows_roster(),
                        .is_current = standing_.is_current(),
                        .is_primary = primary_.has_value(),
                        .is_following = follower_.has_value(),
                        .is_leaving = is_leaving_,
                        .is_reserve = is_reserve_,
                        .has_room = has_room_,
                        .is_slow = disk_check_.is_slow(),
                        .uplink = keeper_.uplink(),
                        .intent = intent_,
                        .was_overruled = was_overruled_},
             .roster = copy_.roster(),
             .last = copy_.last(),
             .committed = copy_.committed(),
             .question = standing_.question(),
             .journal = id_,
             .syncs = disk_check_.syncs()};
  sign_over_.describe(own.stance);
  for (auto& [host, other] : others_) other.tell(own, now);
}

std::vector<HostName> Journal::wanted_change(Micros now) {
  const Roster& roster = copy_.roster();
  if (roster.members.empty() && standing_.knows_roster()) return first_members(now);
  if (const std::optional<HostName> heir = sign_over_.rightful_member()) return {*heir};
  if (!primary_) return {};
  std::vector<HostName> wanted = choice_->wanted(roster, *primary_, others_, now);
  const bool can_begin_service = !roster.allows_service() && primary_->is_established();
  if (wanted == roster.names() && !can_begin_service) wanted.clear();
  return wanted;
}

std::vector<HostName> Journal::first_members(Micros now) const {
  for (const auto& [host, other] : others_) {
    if (other.can_share_copy()) return {std::min(host, self_.name), std::max(host, self_.name)};
  }
  if (others_.empty() || now - started_at_ >= max_absence) return {self_.name};
  return {};
}

// Only the time in which the keeper answers counts, since that member could not ask it either.
bool Journal::defers_to_missing_member(Micros now) {
  const auto is_missed = [&](const auto& entry) {
    return copy_.roster().has(entry.first) && !entry.second.can_share_copy();
  };
  const bool has_stand_in = any_other([](const Stance& stance) { return !stance.is_reserve; });
  const bool misses_member =
      is_reserve_ && primary_ && !has_stand_in && std::ranges::any_of(others_, is_missed);
  misses_member_since_ = misses_member ? std::min(misses_member_since_, now) : never;
  const Micros patience = intent_.has_some_inputs ? reserves_patience : patience_without_inputs;
  return misses_member && now - std::max(misses_member_since_, keeper_.answered_since()) < patience;
}

void Journal::ask_keeper(Micros now) {
  std::vector<HostName> wanted = wanted_change(now);
  const Revision revision = copy_.roster().revision;
  const bool defers = defers_to_missing_member(now);
  if (defers) wanted.clear();
  if (misses_member_since_ == never) gives_way_to_.reset();
  if (gives_way_to_) wanted = {*gives_way_to_};
  const bool is_urgent =
      defers || !wanted.empty() || !standing_.knows_roster() || history_ > revision.history;
  if (!keeper_.take_turn(revision, is_urgent, now)) return;
  gives_way_to_.reset();
  std::vector<HostName> hosts{self_.name};
  for (const auto& [host, other] : others_) hosts.push_back(host);
  ask_keeper_({.host = self_.name,
               .run = run_,
               .history = history_,
               .roster = copy_.roster(),
               .knows_roster = standing_.knows_roster(),
               .hosts = std::move(hosts),
               .committed = copy_.committed(),
               .wanted = std::move(wanted)});
}

}  // namespace grove::journal
