#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "protocol/mesh/routes.h"
#include "protocol/mesh/self_check.h"
#include "protocol/mesh/use_meter.h"

namespace grove {

// The calls that take a link's frames may throw MalformedInput, which closes the link.
class MeshListener {
 public:
  virtual ~MeshListener() = default;

  // The campus has been repaired around this node, or starts afresh: all that it holds is void.
  virtual void on_restart(Micros now) = 0;
  virtual void on_link_live(MeshLink& /*link*/) {}
  // What crossed the link and has no ack is in doubt.
  virtual void on_session_end(MeshLink& /*link*/, Micros /*now*/) {}
  // The node's part in the survey is about to end. It adds what it knows to its own report.
  virtual void describe(const Survey& /*survey*/, Echo& /*echo*/, LinkReport& /*own*/) {}
  // The echo has gone. If the node has moved, questions and answers from before may have been lost.
  virtual void on_surveyed(Micros /*now*/) {}
  // Only at the collector.
  virtual void on_complaint(const Complaint& /*complaint*/, Micros /*now*/) {}
  // Only at a relay: a source that was told to find another before this time has not.
  virtual bool has_stranded_source(Micros /*told_before*/) const { return false; }
  virtual void on_partial(MeshLink& link, Route route, const Partial& partial, Micros now) = 0;
  virtual void on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) = 0;
};

// A node's part in epochs, for relays and the collector alike. The leader floods a survey; the echoes
// give it every link's state, and give each node a control tree with routes down it. Whoever then sees the
// links change raises an alarm, and the leader surveys again, in a large campus only there. A link that stays
// up carries its data throughout. After an election, only the links to the collector change.
class Mesh {
 public:
  Mesh(NodeId self, Transport& transport, MeshListener& listener)
      : self_(self), transport_(transport), listener_(listener), links_(self, transport) {}

  void set_neighbours(const std::vector<Neighbour>& neighbours, Micros now);
  void on_connected(ConnectionId connection, const Peer& peer, Micros now);
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now);
  void on_closed(ConnectionId connection, Micros now);
  // Call tend, then queue messages, then flush. Both return when they are next due.
  Micros tend(Micros now);
  // How long messages wait for processors: here, and on the whole way to the log.
  Micros own_lag() const { return transport_.lag(); }
  // The links' patience follows from the credit's lag and framing.
  void set_credit(const Credit& credit) {
    campus_lag_ = credit.lag();
    quiet_time_ = credit.framing.quiet_time();
  }
  Micros flush(Micros now);

  void raise(Alarm::Cause cause, NodeId neighbour = collector_node) { pass_on({cause, self_, neighbour}); }
  // Along the control tree. They are lost if it has no way.
  template <class Message>
  void send_up(const Message& message, Micros now) {
    send_on(channel_up(), message, now);
  }
  template <class Message>
  void send_down(NodeId relay, const Message& message, Micros now) {
    send_on(channel_down_to(relay), message, now);
  }

  // For the leader.
  // The partial that the listener is being given, and how it came coded, which may be null.
  Partial take_partial() { return std::exchange(partial_, {}); }
  std::unique_ptr<const PartialCoding> take_coding() { return std::move(coding_); }
  void start_survey(const Survey& survey, Micros now) { begin_epoch(survey, std::nullopt, now); }
  // Of the whole campus, as of the last survey that ended, with later news of rates.
  const Echo& findings() const { return findings_; }
  std::uint64_t rate_news_count() const { return rate_news_count_; }
  // The last news from each node.
  const std::unordered_map<NodeId, UseNews>& link_use() const { return link_use_; }
  // As of the last survey that ended.
  const std::vector<OtherRelease>& other_releases() const { return other_releases_; }
  const std::optional<Alarm>& alarm() const { return alarm_; }
  // The newest for which a relay has turned a survey down, or 0.
  HistoryId later_history() const { return later_history_; }

  Epoch epoch() const { return survey_.epoch; }
  // The first epoch since the last restart.
  Epoch joined_epoch() const { return joined_; }
  // The last in which this node took a new place in the control tree.
  Epoch moved_epoch() const { return moved_; }
  bool survey_is_local() const { return survey_.local.has_value(); }
  Micros round_patience() const { return round_patience_for(survey_.round_period()); }
  std::size_t link_count() const { return links_.size(); }
  bool surveyed() const { return surveyed_; }
  // Since when the control tree has not led to the collector, or `never`.
  Micros orphaned_at() const { return orphaned_at_; }
  // When an orphan should stop waiting for the next survey, and send its sources elsewhere, or `never`.
  Micros no_route_at() const;

  // These are null unless the link is live.
  Channel* channel(LinkId link) { return links_[link].state.is_live() ? &*links_[link].channel : nullptr; }
  Channel* channel_up() { return parent_ ? channel(*parent_) : nullptr; }
  Channel* channel_down_to(NodeId relay);
  UseMeter& use_meter() { return use_meter_; }
  SelfCheck& self_check() { return self_check_; }
  MeshLink& link(LinkId id) { return links_[id]; }
  std::optional<LinkId> live_link_to(NodeId neighbour);
  // A replica that does not lead has these too.
  std::vector<NodeId> responsive_neighbours(Micros now);
  // The neighbours that new orders name. If the link to one is not live, an alarm is raised.
  void set_planned(const Orders& orders);

 private:
  template <class Message>
  static void send_on(Channel* channel, const Message& message, Micros now) {
    if (channel == nullptr) return;
    channel->send(message);
    channel->expect_traffic(now);
  }

  void handle(MeshLink& link, MessageType type, ByteReader& in, Micros now);
  void handle_in_session(MeshLink& link, MessageType type, ByteReader& in, Micros now);
  void on_survey(MeshLink& link, const Survey& survey, Micros now);
  bool is_of_this_epoch(const MeshLink& link) const;
  bool awaits_faster_survey(const MeshLink& from, ByteReader in, Micros now);
  bool must_move(const MeshLink& from, const Survey& survey, Micros now);
  bool must_ask(const MeshLink& link) const;
  void decline_survey(MeshLink& link, const Survey& survey, Micros now);
  void pass_survey(MeshLink& link);
  void on_echo(MeshLink& link, Echo echo);
  void on_alarm(MeshLink& link, const Alarm& alarm, Micros now);
  void on_reset(MeshLink& link, Micros now);
  void begin_epoch(const Survey& survey, std::optional<LinkId> parent, Micros now);
  bool must_restart(const Survey& survey) const;
  void leave_term(std::optional<LinkId> parent, Micros now);
  void admit(MeshLink& link);
  void place_in_epoch(MeshLink& link, Micros now);
  void finish_survey(Micros now);
  std::vector<SlowLink> slow_links();
  std::vector<NodeId> twins(Micros now);
  void pass_up(const RateNews& news);
  void pass_up(UseNews news);
  void pass_up(const Complaint& complaint, Micros now);
  void on_check(MeshLink& link, const Check& check, Micros now);
  Micros check_self(Micros now);
  bool is_passed_over(const MeshLink& link) const { return survey_.passed_over.contains(link.neighbour.id); }
  void end_session(MeshLink& link, LinkState::Event how, bool tells_neighbour, Micros now);
  void lose(MeshLink& link, Alarm::Cause cause, Micros now, bool tells_neighbour = true);
  bool is_in_use(const MeshLink& link) const;
  void pass_on(const Alarm& alarm);
  void send_alarm(Micros now);

  NodeId self_;
  Transport& transport_;
  MeshListener& listener_;
  LinkSet links_;
  SelfCheck self_check_{self_, transport_, links_};
  Micros complain_at_ = 0;
  Partial partial_;
  std::unique_ptr<const PartialCoding> coding_;  // Of that, at the collector.
  std::set<NodeId> planned_;

  Survey survey_;
  Epoch joined_;
  Epoch moved_;
  std::optional<LinkId> parent_;
  std::set<LinkId> former_parents_;
  bool surveyed_ = false;
  Echo echo_;
  Echo findings_;
  std::vector<NodeId> twins_below_;
  std::vector<NodeId> twins_told_;
  Routes routes_;

  Micros orphaned_at_ = 0;
  Micros awaits_survey_until_ = never;
  bool collector_lost_ = false;
  std::optional<Alarm> alarm_;  // The gravest of this epoch.
  bool alarm_unsent_ = false;
  Micros campus_lag_ = 0;
  Micros quiet_time_ = 0;
  bool has_rate_news_ = false;
  std::uint64_t rate_news_count_ = 0;
  UseMeter use_meter_;
  std::unordered_map<NodeId, UseNews> link_use_;
  std::vector<OtherRelease> other_releases_;
  HistoryId later_history_ = 0;
};

}  // namespace grove
