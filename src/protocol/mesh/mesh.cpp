#include "protocol/mesh/mesh.h"

namespace grove {

using Cause = Alarm::Cause;
using Standing = MeshLink::Standing;

// On links thinner than this stands for, the survey's own time on the wire ranks them.
constexpr Micros longest_ask_delay = 30 * millisecond;

namespace {

// Trials of all links at once would measure the processors. The steps are primes, to scatter neighbours.
Micros trial_delay(NodeId self, const MeshLink& link) {
  constexpr Micros spread_ms = 2000;
  return (Micros{self} * 617 + Micros{link.id} * 373) % spread_ms * millisecond;
}

}  // namespace

void Mesh::set_neighbours(const std::vector<Neighbour>& neighbours, Micros now) {
  links_.set_neighbours(neighbours, now);
  for (MeshLink& link : links_) {
    if (link.removed) lose(link, Cause::link_closed, now);
  }
}

void Mesh::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (MeshLink* link = links_.on_connected(connection, peer, now)) lose(*link, Cause::link_closed, now);
}

void Mesh::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  MeshLink* link = links_.find(connection);
  if (link == nullptr || !link->channel) return;
  try {
    link->channel->receive(bytes, now,
                           [&](MessageType type, ByteReader& in) { handle(*link, type, in, now); });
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

void Mesh::handle(MeshLink& link, MessageType type, ByteReader& in, Micros now) {
  require_format(type >= MessageType::survey, "a message that is not for a neighbour");
  if (type == MessageType::survey) return on_survey(link, decoded<Survey>(in), now);
  if (type == MessageType::doubt) return doubt_links(now);
  if (type == MessageType::echo) return on_echo(link, decoded<Echo>(in));
  // Even a stale partial may name a cover that later ones use.
  if (type == MessageType::partial) link.decoder.decode(in, partial_);
  if (link.peer_epoch != epoch_ || epoch_ == Epoch{}) return;
  if (type == MessageType::alarm) return on_alarm(link, decoded<Alarm>(in), now);
  if (link.standing != Standing::member) return;
  if (type == MessageType::rate_news) return pass_up(decoded<RateNews>(in));
  if (type == MessageType::use_news) return pass_up(decoded<UseNews>(in));
  if (type == MessageType::partial) {
    // A child that has really failed is missed sooner by those that send to it, and only they can be helped.
    // The leader hears of that through its children, so it must watch them itself.
    if (self_ == collector_node) link.channel->expect_traffic(now);
    link.channel->expect_more(now);
    listener_.on_partial(link, partial_, now);
  } else {
    listener_.on_message(link, type, in, now);
  }
}

void Mesh::on_survey(MeshLink& link, const Survey& survey, Micros now) {
  require_format(survey.version == protocol_version, "a neighbour speaks another version of the protocol");
  const bool repeated = link.peer_epoch == survey.epoch;
  link.peer_epoch = survey.epoch;
  link.adopt(survey.features);
  if (survey.epoch > epoch_ && self_ != collector_node) return begin_epoch(survey, link.id, now);
  if (survey.epoch != epoch_ || repeated) return;

  // Our own survey tells the neighbour that we are not its child.
  if (link.standing != Standing::asked) link.channel->send(Survey{protocol_version, epoch_, suspect_});
  // The leader alone reports its links, so one of them may join after our echo has gone.
  if (link.standing != Standing::outside || link.to_collector()) {
    link.standing = Standing::member;
    link.needed = true;
  }
}

void Mesh::on_echo(MeshLink& link, Echo echo) {
  link.peer_epoch = echo.epoch;
  link.adopt(echo.features);
  if (echo.epoch != epoch_ || link.standing != Standing::asked) return;
  link.standing = Standing::member;
  link.needed = true;
  for (LinkReport& report : echo.reports) {
    // A relay that restarted during the survey has answered twice, and its two lives use the same tickets.
    if (!routes_.try_emplace(report.node, link.id).second) raise(Cause::link_closed, report.node);
    reports_.push_back(std::move(report));
  }
}

void Mesh::on_alarm(MeshLink& link, const Alarm& alarm, Micros now) {
  // Only an orphan sends alarms down.
  if (link.id == parent_ && orphaned_at_ == never) {
    orphaned_at_ = now;
    alarm_unsent_ = true;
  }
  pass_on(alarm);
}

void Mesh::doubt_links(Micros now) {
  constexpr Micros doubt_gap = 60 * second;
  if (now < next_doubt_) return;
  next_doubt_ = now + doubt_gap;
  for (MeshLink& link : links_) {
    if (link.standing != Standing::member) continue;
    link.channel->send(Doubt{});
    // One end is enough, and two bursts would delay each other's answers.
    if (link.neighbour.id < self_) link.meter.doubt(now + trial_delay(self_, link));
  }
}

void Mesh::start_survey(Epoch epoch, NodeId suspect, Micros now) {
  begin_epoch({protocol_version, epoch, suspect}, std::nullopt, now);
}

void Mesh::begin_epoch(const Survey& survey, std::optional<LinkId> parent, Micros now) {
  if (survey.epoch.term != epoch_.term) link_use_.clear();
  use_meter_.repeat();
  epoch_ = survey.epoch;
  suspect_ = survey.suspect;
  parent_ = parent;
  surveyed_ = alarm_unsent_ = false;
  reports_.clear();
  routes_.clear();
  early_requests_.clear();
  orphaned_at_ = never;
  alarm_.reset();
  for (MeshLink& link : links_) {
    link.needed = link.id == parent;
    link.standing = link.id == parent                              ? Standing::member
                    : link.responsive(now) && !link.to_collector() ? Standing::to_ask
                                                                   : Standing::outside;
    if (link.standing != Standing::to_ask) continue;
    // The survey crosses slow links later, so the control tree forms on the fast ones.
    link.ask_at = now + std::min(link.channel->pacer().packet_time() / 2, longest_ask_delay);
    if (link.neighbour.id == suspect_) link.channel->suspect(now);
  }
  listener_.on_epoch(now);
}

std::vector<SlowLink> Mesh::slow_links() {
  std::vector<SlowLink> slow;
  for (const MeshLink& link : links_) {
    if (link.standing != Standing::member || !link.meter.is_slow()) continue;
    slow.push_back({link.neighbour.id, static_cast<std::uint64_t>(link.meter.announced_mbps() * 1e6) + 1});
  }
  return slow;
}

void Mesh::pass_up(RateNews news) {
  if (Channel* up = channel_up()) return up->send(news);
  const auto report = std::ranges::find(reports_, news.node, &LinkReport::node);
  if (report == reports_.end()) return;
  report->slow_links = std::move(news.slow_links);
  ++rate_news_count_;
}

void Mesh::pass_up(UseNews news) {
  if (Channel* up = channel_up()) return up->send(news);
  if (self_ == collector_node && (news.node == self_ || routes_.contains(news.node))) {
    link_use_[news.node] = std::move(news);
  }
}

void Mesh::finish_survey() {
  LinkReport own{self_, {}, slow_links()};
  has_rate_news_ = false;
  for (const MeshLink& link : links_) {
    if (link.standing == Standing::member) own.neighbours.push_back(link.neighbour.id);
  }
  reports_.push_back(std::move(own));
  surveyed_ = true;
  if (!parent_) return;
  const Echo echo{epoch_, std::exchange(reports_, {})};
  MeshLink& up = links_[*parent_];
  if (up.peer_epoch != epoch_) return;
  up.channel->send(echo);
  for (const Request& request : std::exchange(early_requests_, {})) up.channel->send(request);
}

void Mesh::send_up(Request request, Micros now) {
  if (Channel* up = channel_up()) {
    up->send(request);
    up->expect_traffic(now);
  } else if (!surveyed_ && early_requests_.size() < max_sensor_ids) {
    early_requests_.push_back(std::move(request));
  }
}

// Its source has a grant of this epoch, so the survey is over.
void Mesh::send_up(const SupplementRequest& request, Micros now) {
  if (Channel* up = channel_up()) {
    up->send(request);
    up->expect_traffic(now);
  }
}

void Mesh::lose(MeshLink& link, Cause cause, Micros now) {
  if (std::exchange(link.standing, Standing::outside) != Standing::member) return;
  if (link.id != parent_) return raise(link.needed ? cause : Cause::spare_link_lost, link.neighbour.id);
  orphaned_at_ = std::min(orphaned_at_, now);
  alarm_unsent_ = true;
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
    if (!is_for_it || link.peer_epoch != epoch_) continue;
    link.channel->send(*alarm_);
    if (link.id != parent_ || orphaned_at_ != never) continue;
    // The control parent may be the very relay that failed, unnoticed here since no data goes to it.
    link.channel->expect_traffic(now);
    if (alarm_->cause == Cause::link_silent && alarm_->neighbour == link.neighbour.id)
      link.channel->suspect(now);
  }
}

Micros Mesh::tend(Micros now) {
  Micros wake = never;
  bool awaiting_answers = false;
  for (MeshLink& link : links_) {
    if (link.channel && link.channel->dead(now)) on_closed(link.channel->connection(), now);
    wake = std::min(wake, links_.redial(link, now));
    if (!link.channel) continue;
    if (link.channel->silent(now)) {
      lose(link, Cause::link_silent, now);
      link.meter.forget_samples();

      continue;
    }
    if (link.meter.observe(*link.channel, now)) {
      has_rate_news_ = true;
      if (link.meter.is_slow() && now >= next_doubt_) {
        doubt_links(now);
        wake = now;
      }
    }
    wake = std::min(wake, link.meter.next_trial());

    if (link.standing == Standing::to_ask && now >= link.ask_at) {
      link.channel->send(Survey{protocol_version, epoch_, suspect_});
      link.standing = Standing::asked;
    }
    if (link.standing == Standing::to_ask) wake = std::min(wake, link.ask_at);
    if (link.standing == Standing::to_ask || link.standing == Standing::asked) {
      awaiting_answers = true;
      link.channel->expect_traffic(now);
    }
    if (link.standing == Standing::outside && !link.to_collector())
      raise(Cause::link_returned, link.neighbour.id);
  }
  if (!surveyed_ && !awaiting_answers && epoch_ != Epoch{}) finish_survey();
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

Channel* Mesh::channel(LinkId link) {
  return links_[link].standing == Standing::member ? &*links_[link].channel : nullptr;
}

Channel* Mesh::channel_down_to(NodeId relay) {
  const auto route = routes_.find(relay);
  return route == routes_.end() ? nullptr : channel(route->second);
}

std::optional<LinkId> Mesh::use_link_to(NodeId neighbour) {
  for (MeshLink& link : links_) {
    if (link.neighbour.id != neighbour || link.standing != Standing::member) continue;
    link.needed = true;
    return link.id;
  }
  raise(Cause::link_closed, neighbour);
  return std::nullopt;
}

void Mesh::forget_needs() {
  for (MeshLink& link : links_) link.needed = link.id == parent_;
  for (const auto& [relay, link] : routes_) links_[link].needed = true;
}

}  // namespace grove
