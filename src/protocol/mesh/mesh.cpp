#include "protocol/mesh/mesh.h"

#include "base/assert.h"
#include "base/release.h"
#include "protocol/mesh/findings.h"
#include "protocol/tuning.h"

namespace grove {

using Cause = Alarm::Cause;
using Event = LinkState::Event;

constexpr Micros twin_memory = 5 * second;
// By then, the connections of sources that have left a relay have closed, even if their goodbyes were lost.
constexpr Micros time_to_leave = 2 * (idle_probe_gap + mending_time + silence_before_closing);

namespace {

// A survey is late by this much once it has crossed the link, so that the control tree forms on faster ones.
// It need not be later still for each further link that is as slow.
Micros ask_delay(const MeshLink& link) {
  return std::min(link.channel->pacer().packet_time() / 2, longest_ask_delay);
}

}  // namespace

void Mesh::set_neighbours(const std::vector<Neighbour>& neighbours, Micros now) {
  links_.set_neighbours(neighbours, now);
  for (MeshLink& link : links_) {
    if (link.removed) lose(link, Cause::link_closed, now);
  }
}

void Mesh::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  MeshLink* link = links_.on_connected(connection, peer, now);
  if (link == nullptr) return;
  lose(*link, Cause::link_closed, now, /*tells_neighbour=*/false);
}

void Mesh::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  MeshLink* link = links_.find(connection);
  if (link == nullptr || !link->channel) return;
  self_check_.on_bytes(*link, now);
  try {
    bool hangs_up = false;
    link->channel->receive(bytes, now, [&](MessageType type, ByteReader& in) {
      hangs_up |= type == MessageType::survey && awaits_faster_survey(*link, in, now);
      if (!hangs_up) handle(*link, type, in, now);
    });
    if (hangs_up) on_closed(connection, now);
  } catch (const MalformedInput& error) {
    transport_.note_protocol_error(connection, error.what());
    on_closed(connection, now);
  }
}

void Mesh::on_closed(ConnectionId connection, Micros now) {
  MeshLink* link = links_.find(connection);
  if (link == nullptr) return;
  links_.disconnect(*link, now);
  lose(*link, Cause::link_closed, now);
}

// Otherwise the neighbour has yet to answer the survey, which will bring its news.
bool Mesh::is_of_this_epoch(const MeshLink& link) const {
  return link.is_unasked || (link.peer_epoch >= epoch() && epoch() != Epoch{});
}

void Mesh::handle(MeshLink& link, MessageType type, ByteReader& in, Micros now) {
  require_format(type >= MessageType::survey, "a message that is not for a neighbour");
  switch (type) {
    case MessageType::survey:
      return on_survey(link, decoded<Survey>(in), now);
    case MessageType::echo:
      return on_echo(link, decoded<Echo>(in));
    case MessageType::reset:
      return on_reset(link, now);
    case MessageType::reset_done:
      require_format(link.resets_unanswered > 0, "an answer to no reset");
      --link.resets_unanswered;
      return;
    case MessageType::alarm:
      return is_of_this_epoch(link) ? on_alarm(link, decoded<Alarm>(in), now) : void();
    case MessageType::rate_news:
      return is_of_this_epoch(link) || survey_.local ? pass_up(decoded<RateNews>(in)) : void();
    case MessageType::use_news:
      return pass_up(decoded<UseNews>(in));
    case MessageType::check:
      return on_check(link, decoded<Check>(in), now);
    case MessageType::check_answer:
      return self_check_.on_answer(link, decoded<CheckAnswer>(in), now);
    case MessageType::complaint:
      return pass_up(decoded<Complaint>(in), now);
    default:
      return handle_in_session(link, type, in, now);
  }
}

void Mesh::handle_in_session(MeshLink& link, MessageType type, ByteReader& in, Micros now) {
  Route route;
  // Even a stale partial may name a cover that later ones use.
  if (type == MessageType::partial) {
    decode(in, route);
    if (self_ == collector_node) {
      coding_ = link.decoder.decode_with_coding(in, partial_);
    } else {
      link.decoder.decode(in, partial_);
    }
  }
  if (link.resets_unanswered > 0) return;
  link.state.on(Event::touched);
  // After an election this relay carries much of the campus, and its echo waits for the farthest site.
  if (self_ == collector_node && link.state.is_asked() && !link.state.is_live()) {
    link.state.on(Event::carried);
    listener_.on_link_live(link);
  }
  if (type != MessageType::partial) return listener_.on_message(link, type, in, now);
  // A child that has really failed is missed sooner by those that send to it, and only they can be helped.
  // The leader hears of that through its children, so it must watch them itself.
  if (self_ == collector_node) link.channel->expect_traffic(now);
  link.channel->expect_more(now);
  listener_.on_partial(link, route, partial_, now);
}

void Mesh::on_reset(MeshLink& link, Micros now) {
  link.channel->send(ResetDone{});
  if (link.state.is_member()) {
    lose(link, Cause::link_closed, now, /*tells_neighbour=*/false);
  } else {
    end_session(link, Event::session_ended, /*tells_neighbour=*/false, now);
  }
  // A survey of ours that crossed the Reset will make the link live again at the far end.
  if (link.peer_epoch < epoch()) link.state.on(Event::touched);
}

void Mesh::admit(MeshLink& link) {
  GROVE_ASSERT(link.channel);
  const bool was_live = link.state.is_live();
  link.state.on(Event::admitted);
  if (!was_live) listener_.on_link_live(link);
}

void Mesh::on_survey(MeshLink& link, const Survey& survey, Micros now) {
  require_format(survey.version == mesh_version, "a neighbour speaks another version of the protocol");
  const HistoryId history = history_of(survey.epoch.term);
  if (self_ == collector_node && history > history_of(epoch().term)) {
    later_history_ = std::max(later_history_, history);
    return;
  }
  const bool repeated = link.peer_epoch == survey.epoch;
  link.peer_epoch = survey.epoch;
  link.has_alarmed = false;
  if (repeated) return;
  if (survey.epoch > epoch() && self_ != collector_node) {
    if (must_move(link, survey, now)) moved_ = survey.epoch;
    return moved_ == survey.epoch || link.id == parent_ ? begin_epoch(survey, link.id, now)
                                                        : decline_survey(link, survey, now);
  }
  // It may have been restored under a slower clock.
  if (link.to_collector() && history != 0 && history < history_of(epoch().term)) link.channel->send(survey_);
  if (survey.epoch != epoch()) return;
  routes_.forget(link.id);

  // Our own survey tells the neighbour that we are not its child.
  if (!link.state.is_asked()) pass_survey(link);
  // The leader alone reports its links, so one of them may join after our echo has gone.
  if (!link.state.is_outside() || link.to_collector()) return admit(link);
  // It has answered too late to count, and may hold what has since been sent again.
  end_session(link, Event::lost, /*tells_neighbour=*/true, now);
}

// All control for a hub's thousands of relays would go over that link, and could fill it so that this survey
// never ends. Hanging up tells the neighbour not to wait, and the next survey comes over the fast link too.
bool Mesh::awaits_faster_survey(const MeshLink& from, ByteReader in, Micros now) {
  if (links_.size() < least_links_of_hub || self_ == collector_node || from.id == parent_) return false;
  const bool has_faster_way = std::ranges::any_of(links_, [&](MeshLink& link) {
    return link.neighbour.mbps >= far_faster_link * from.neighbour.mbps && link.responsive(now) &&
           !routes_.leads_down(link.id);
  });
  if (!has_faster_way) return false;
  const auto survey = decoded<Survey>(in);
  if (survey.epoch <= epoch() || !must_move(from, survey, now)) return false;
  awaits_survey_until_ = std::min(awaits_survey_until_, now + patience_for_faster_survey);
  return now < awaits_survey_until_;
}

bool Mesh::must_move(const MeshLink& from, const Survey& survey, Micros now) {
  if (!survey.local || (from.id == parent_ && survey.local->sender_has_moved)) return true;
  const bool has_a_place = surveyed_ && orphaned_at_ == never && survey.epoch.term == epoch().term &&
                           survey.members.contains(self_) && !survey.local->cut_off.contains(self_);
  if (!has_a_place) return true;
  // An orphan may have woken to a survey that ended without it. What it holds has then been sent again.
  if (survey.local->sender_was_orphan && from.state.is_outside()) return false;
  // Or control would stay on a spare link for good. A neighbour that was away itself is seldom a way up.
  return std::ranges::any_of(links_, [&](MeshLink& link) {
    return link.state.is_outside() && link.responsive(now) && (!link.to_collector() || &link == &from) &&
           link.neighbour.mbps > links_[*parent_].neighbour.mbps && !is_passed_over(link) &&
           (survey.members.contains(link.neighbour.id) || former_parents_.contains(link.id));
  });
}

// The neighbour only needs to hear that the link works.
void Mesh::decline_survey(MeshLink& link, const Survey& survey, Micros now) {
  link.channel->send(survey);
  routes_.forget(link.id);
  if (!link.state.is_outside()) return;
  raise(Cause::link_returned, link.neighbour.id);
  if (!survey.local->sender_was_orphan) return admit(link);
  // If its echo is lost, what it holds will be sent again, and no report of ours would warn of this link.
  link.state.on(Event::touched);
  end_session(link, Event::lost, /*tells_neighbour=*/true, now);
}

// The neighbour takes the link for live when it hears this.
void Mesh::pass_survey(MeshLink& link) {
  link.channel->send(survey_);
  link.state.on(link.state.is_to_ask() ? Event::survey_sent : Event::touched);
}

void Mesh::on_echo(MeshLink& link, Echo echo) {
  link.peer_epoch = echo.epoch;
  require_format(echo.members.end() <= max_sensor_ids, "an echo from an impossible relay");
  if (echo.epoch != epoch() || !link.state.is_asked()) return;
  admit(link);
  for (const RoundRange range : echo.members.ranges()) {
    // It restarted during the survey, or is running twice.
    const RoundRange unknown = echo_.members.first_gap_in(range);
    if (unknown != range)
      twins_below_.push_back(static_cast<NodeId>(unknown.first == range.first ? unknown.end : range.first));
  }
  echo_.members.add_all(echo.members);
  echo_.without_orders.add_all(echo.without_orders);
  echo_.newly_ordered.add_all(echo.newly_ordered);
  echo_.old_trees_end = std::max(echo_.old_trees_end, echo.old_trees_end);
  std::ranges::move(echo.reports, std::back_inserter(echo_.reports));
  if (echo_.local && echo.local) echo_.local->moved.add_all(echo.local->moved);
  routes_.on_echo(link.id, echo);
}

void Mesh::on_alarm(MeshLink& link, const Alarm& alarm, Micros now) {
  link.has_alarmed = true;
  // Only an orphan sends alarms down.
  if (link.id == parent_ && orphaned_at_ == never) {
    orphaned_at_ = now;
    alarm_unsent_ = true;
  }
  collector_lost_ |= alarm.cause == Cause::collector_lost;
  pass_on(alarm);
}

// A relay judges the history itself, since the leader that began it may have gone before its survey came.
bool Mesh::must_restart(const Survey& survey) const {
  const bool is_of_earlier_history = self_ != collector_node && epoch() != Epoch{} &&
                                     history_of(epoch().term) < history_of(survey.epoch.term);
  return is_of_earlier_history || !survey.members.contains(self_);
}

// A session between a relay and a replica lasts for one term. The link to a leader that is frozen or deposed
// still looks live, and nothing sent on it will be answered.
void Mesh::leave_term(std::optional<LinkId> parent, Micros now) {
  for (MeshLink& link : links_) {
    // The replica that sent this survey has ended any earlier session before it.
    if (self_ == collector_node || (link.to_collector() && link.id != parent))
      end_session(link, Event::session_ended, /*tells_neighbour=*/true, now);
  }
  use_meter_.repeat();
  if (self_ != collector_node) return;
  link_use_.clear();
  routes_ = {};
  set_planned({});
}

void Mesh::begin_epoch(const Survey& survey, std::optional<LinkId> parent, Micros now) {
  const bool restarts = must_restart(survey);
  if (survey.epoch.term != epoch().term) leave_term(parent, now);
  if (restarts || orphaned_at_ != never) use_meter_.repeat();
  survey_ = survey;
  if (self_ == collector_node) survey_.release = release();
  if (survey_.local) {
    survey_.local->sender_has_moved = moved_ == epoch();
    survey_.local->sender_was_orphan = !restarts && orphaned_at_ != never;
  }
  parent_ = parent;
  awaits_survey_until_ = never;
  if (parent) former_parents_.insert(*parent);
  if (parent) routes_.forget(*parent);
  if (restarts) {
    for (MeshLink& link : links_) end_session(link, Event::session_ended, /*tells_neighbour=*/true, now);
    joined_ = epoch();
    routes_ = {};
    set_planned({});
    listener_.on_restart(now);
  }
  surveyed_ = alarm_unsent_ = collector_lost_ = false;
  echo_ = {epoch()};
  if (survey.local)
    echo_.local = LocalEcho{.moved = moved_ == epoch() ? RoundSet({self_, self_ + 1}) : RoundSet()};
  twins_below_.clear();
  routes_.on_survey();
  orphaned_at_ = never;
  alarm_.reset();
  for (MeshLink& link : links_) place_in_epoch(link, now);
}

bool Mesh::must_ask(const MeshLink& link) const {
  if (!survey_.local || moved_ == epoch() || !link.state.is_member() || link.has_alarmed) return true;
  const RoundSet& to_visit = survey_.local->to_visit;
  return to_visit.contains(link.neighbour.id) || routes_.leads_to_any(link.id, to_visit);
}

void Mesh::place_in_epoch(MeshLink& link, Micros now) {
  link.is_unasked = !must_ask(link);
  if (link.peer_epoch == epoch() && link.id != parent_) {
    // We have declined this survey from there, so the neighbour will not answer it again.
    if (link.has_alarmed) raise(Cause::link_closed, link.neighbour.id);
    return;
  }
  link.has_alarmed = false;
  // The leader asks its own links, and one that it has asked before works until it is lost.
  if (link.id == parent_ || (link.to_collector() && link.state.is_live())) return admit(link);
  if (link.to_collector() || link.is_unasked) return;
  if (!link.responsive(now) || is_passed_over(link))
    return end_session(link, Event::lost, /*tells_neighbour=*/true, now);
  link.state.on(Event::survey_began);
  link.ask_at = now + std::max<Micros>(ask_delay(link) - (parent_ ? ask_delay(links_[*parent_]) : 0), 0);
  if (link.neighbour.id == survey_.suspect) link.channel->suspect(now);
}

std::vector<NodeId> Mesh::twins(Micros now) {
  std::vector<NodeId> twins;
  for (const MeshLink& link : links_) {
    if (link.twin_seen_at != never && now - link.twin_seen_at < twin_memory)
      twins.push_back(link.neighbour.id);
  }
  return twins;
}

std::vector<SlowLink> Mesh::slow_links() {
  std::vector<SlowLink> slow;
  for (const MeshLink& link : links_) {
    if (!link.state.is_member() || !link.meter.is_slow()) continue;
    slow.push_back({link.neighbour.id, static_cast<std::uint64_t>(link.meter.announced_mbps() * 1e6) + 1});
  }
  return slow;
}

void Mesh::pass_up(const RateNews& news) {
  if (Channel* up = channel_up()) return up->send(news);
  if (self_ != collector_node) return;
  update_findings(findings_, news);
  if (!surveyed_ && echo_.members.contains(news.node)) update_findings(echo_, news);
  ++rate_news_count_;
}

void Mesh::pass_up(UseNews news) {
  if (Channel* up = channel_up()) return up->send(news);
  if (self_ == collector_node && (news.node == self_ || channel_down_to(news.node) != nullptr)) {
    link_use_[news.node] = std::move(news);
  }
}

void Mesh::pass_up(const Complaint& complaint, Micros now) {
  require_format(complaint.ailment != Ailment::none, "a complaint of nothing");
  if (self_ == collector_node) return listener_.on_complaint(complaint, now);
  if (Channel* up = channel_up()) up->send(complaint);
}

void Mesh::on_check(MeshLink& link, const Check& check, Micros now) {
  self_check_.on_check(link, check, now);
  if (!check.complaint || now < link.complain_at) return;
  require_format(check.complaint->relay == link.neighbour.id, "a check with another relay's complaint");
  link.complain_at = now + Complaint::repeat_period;
  pass_up(*check.complaint, now);
}

Micros Mesh::check_self(Micros now) {
  const Micros due = self_check_.tend(survey_.passed_over, now);
  if (!self_check_.complaint() || now < complain_at_) return due;
  complain_at_ = now + Complaint::repeat_period;
  self_check_.set_needed(orphaned_at_ != never && listener_.has_stranded_source(now - time_to_leave));
  pass_up(*self_check_.complaint(), now);
  return due;
}

void Mesh::finish_survey(Micros now) {
  LinkReport own{self_, {}, slow_links(), {}, twins_told_ = twins(now)};
  std::ranges::copy(twins_below_, std::back_inserter(own.twins));
  if (survey_.release != release()) own.release = release();
  has_rate_news_ = false;
  // The plan may name a neighbour that this node has yet to hear of.
  std::set<NodeId> down = planned_;
  for (const MeshLink& link : links_) {
    if (!link.removed) down.insert(link.neighbour.id);
  }
  for (const MeshLink& link : links_) {
    if (link.state.is_member()) down.erase(link.neighbour.id);
  }
  down.erase(collector_node);
  own.down.assign(down.begin(), down.end());
  echo_.members.add({self_, self_ + 1});
  listener_.describe(survey_, echo_, own);
  if (!own.empty()) echo_.reports.push_back(std::move(own));
  RoundSet unasked = routes_.on_surveyed(echo_.members, links_);
  if (echo_.local) echo_.local->unasked = std::move(unasked);
  if (self_ == collector_node) {
    update_findings(findings_, survey_, std::exchange(echo_, {}));
    other_releases_ = other_releases_in(findings_);
  }
  surveyed_ = true;
  if (MeshLink* up = parent_ ? &links_[*parent_] : nullptr; up != nullptr && up->peer_epoch == epoch()) {
    up->channel->send(std::exchange(echo_, {}));
    // A parent that has been given up on still waits for the echo, but must not take the link for live.
    up->state.on(Event::touched);
    if (!up->state.is_live()) end_session(*up, Event::lost, /*tells_neighbour=*/true, now);
  }
  listener_.on_surveyed(now);
}

void Mesh::end_session(MeshLink& link, Event how, bool tells_neighbour, Micros now) {
  const bool was_fresh = link.state.is_fresh();
  link.state.on(how);
  GROVE_ASSERT(link.state.is_fresh());
  if (was_fresh) return;
  if (tells_neighbour && link.channel) {
    link.channel->send(Reset{});
    ++link.resets_unanswered;
  }
  listener_.on_session_end(link, now);
}

// By the plan, or by this epoch's control tree.
bool Mesh::is_in_use(const MeshLink& link) const {
  return planned_.contains(link.neighbour.id) || routes_.leads_down(link.id);
}

void Mesh::lose(MeshLink& link, Cause cause, Micros now, bool tells_neighbour) {
  const bool was_member = link.state.is_member();
  end_session(link, Event::lost, tells_neighbour, now);
  if (!was_member) return;
  if (link.id != parent_) return raise(is_in_use(link) ? cause : Cause::spare_link_lost, link.neighbour.id);
  orphaned_at_ = std::min(orphaned_at_, now);
  alarm_unsent_ = true;
  collector_lost_ |= link.to_collector();
  raise(link.to_collector() ? Cause::collector_lost : cause, link.neighbour.id);
}

void Mesh::pass_on(const Alarm& alarm) {
  if (alarm_ && alarm_->cause >= alarm.cause) return;
  alarm_ = alarm;
  alarm_unsent_ = true;
}

// An orphan tells every neighbour: its children learn that they are orphans, and others pass the alarm up.
void Mesh::send_alarm(Micros now) {
  alarm_unsent_ = false;
  for (MeshLink& link : links_) {
    const bool is_for_it = orphaned_at_ != never || link.id == parent_;
    // Silent links too: a paused parent that wakes must learn that we gave up on it.
    if (!is_for_it || !is_of_this_epoch(link)) continue;
    link.channel->send(*alarm_);
    if (link.id != parent_ || orphaned_at_ != never) continue;
    // The control parent may be the very relay that failed, unnoticed here since no data goes to it.
    link.channel->expect_traffic(now);
    if (alarm_->cause == Cause::link_silent && alarm_->neighbour == link.neighbour.id)
      link.channel->suspect(now);
  }
}

Micros Mesh::tend(Micros now) {
  Micros wake = check_self(now);
  bool awaiting_answers = false;
  for (MeshLink& link : links_) {
    if (link.channel && link.channel->dead(now)) on_closed(link.channel->connection(), now);
    wake = std::min(wake, links_.redial(link, now));
    if (!link.channel) continue;
    link.channel->set_campus_lag(campus_lag_);
    link.channel->set_quiet_time(quiet_time_);
    link.channel->set_round_period(survey_.round_period());
    if (link.channel->silent(now)) {
      lose(link, Cause::link_silent, now);
      link.meter.forget_samples();
      continue;
    }
    has_rate_news_ |= link.meter.observe(*link.channel, now);
    wake = std::min(wake, link.meter.next_due());

    if (link.state.is_to_ask() && now >= link.ask_at) pass_survey(link);
    if (link.state.is_to_ask()) wake = std::min(wake, link.ask_at);
    if (link.state.is_to_ask() || link.state.is_asked()) {
      awaiting_answers = true;
      link.channel->expect_traffic(now);
    }
    if (link.state.is_outside() && !link.to_collector() && !is_passed_over(link))
      raise(Cause::link_returned, link.neighbour.id);
  }
  if (!surveyed_ && !awaiting_answers && epoch() != Epoch{}) finish_survey(now);
  if (surveyed_ && twins(now) != twins_told_) raise(Cause::link_returned);
  if (surveyed_ && std::exchange(has_rate_news_, false)) pass_up(RateNews{self_, slow_links()});
  if (auto news = surveyed_ ? use_meter_.report(self_, links_, now) : std::nullopt) pass_up(std::move(*news));
  return wake;
}

Micros Mesh::flush(Micros now) {
  if (alarm_unsent_ && surveyed_) send_alarm(now);
  Micros wake = never;
  for (MeshLink& link : links_) {
    if (link.channel) wake = std::min(wake, link.channel->flush(now));
  }
  return wake;
}

Micros Mesh::no_route_at() const {
  // One survey may be under way, and around a failure the next takes slower links.
  constexpr Micros surveys_to_wait = 4;
  if (orphaned_at_ == never) return never;
  // It has most likely been passed over, and no survey will come.
  if (complain_at_ != 0 && orphaned_at_ < complain_at_ + Complaint::effect_time)
    return orphaned_at_ + orphan_patience;
  const Micros least =
      collector_lost_ || epoch() == Epoch{} ? election_patience : std::max(orphan_patience, round_patience());
  return orphaned_at_ + std::max(least, surveys_to_wait * Micros{survey_.last_ms} * millisecond);
}

Channel* Mesh::channel_down_to(NodeId relay) {
  std::optional<LinkId> link = routes_.link_to(relay);
  // A new leader has no routes until the echoes come, and answers its own neighbours meanwhile.
  if (!link && self_ == collector_node && !surveyed_) link = live_link_to(relay);
  return link ? channel(*link) : nullptr;
}

std::vector<NodeId> Mesh::responsive_neighbours(Micros now) {
  std::vector<NodeId> nodes;
  for (MeshLink& link : links_) {
    if (link.responsive(now)) nodes.push_back(link.neighbour.id);
  }
  return nodes;
}

std::optional<LinkId> Mesh::live_link_to(NodeId neighbour) {
  for (const MeshLink& link : links_) {
    if (link.state.is_live() && link.neighbour.id == neighbour) return link.id;
  }
  return std::nullopt;
}

void Mesh::set_planned(const Orders& orders) {
  planned_.clear();
  for (const TreeRole& role : orders.trees) {
    if (self_ != collector_node) planned_.insert(role.parent);
    planned_.insert(role.children.begin(), role.children.end());
  }
  for (const NodeId neighbour : planned_) {
    if (!live_link_to(neighbour)) raise(Cause::link_closed, neighbour);
  }
}

}  // namespace grove
