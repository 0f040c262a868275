#pragma once

#include <unordered_map>

#include "protocol/mesh/link_set.h"
#include "protocol/mesh/use_meter.h"

namespace grove {

// Hears only what belongs to the present epoch. Any of these may throw MalformedInput, which closes the link.
class MeshListener {
 public:
  virtual ~MeshListener() = default;

  // A new epoch has begun: all that was pending is void.
  virtual void on_epoch(Micros now) = 0;
  virtual void on_partial(MeshLink& link, const Partial& partial, Micros now) = 0;
  virtual void on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) = 0;
};

// A node's part in epochs, for relays and the collector alike. The leader floods a survey; the echoes
// give it every link's state, and give each node a control tree with routes down it. Whoever then sees the
// links change, or data get lost, raises an alarm, and the leader starts again.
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
  Micros flush(Micros now);

  void raise(Alarm::Cause cause, NodeId neighbour = collector_node) { pass_on({cause, self_, neighbour}); }
  // Up the control tree, once our own echo has gone.
  void send_up(Request request, Micros now);
  void send_up(const SupplementRequest& request, Micros now);

  // For the leader.
  void start_survey(Epoch epoch, NodeId suspect, Micros now);
  const std::vector<LinkReport>& reports() const { return reports_; }
  // How often news of rates has changed the reports.
  std::uint64_t rate_news_count() const { return rate_news_count_; }
  // The last news from each node.
  const std::unordered_map<NodeId, UseNews>& link_use() const { return link_use_; }
  const std::optional<Alarm>& alarm() const { return alarm_; }

  Epoch epoch() const { return epoch_; }
  bool surveyed() const { return surveyed_; }
  // Since when the control tree has not led to the collector, or `never`.
  Micros orphaned_at() const { return orphaned_at_; }
  bool collector_lost() const { return alarm_ && alarm_->cause == Alarm::Cause::collector_lost; }

  // These are null once the link has left the epoch.
  Channel* channel(LinkId link);
  Channel* channel_up() { return surveyed_ && parent_ ? channel(*parent_) : nullptr; }
  Channel* channel_down_to(NodeId relay);
  UseMeter& use_meter() { return use_meter_; }
  MeshLink& link(LinkId id) { return links_[id]; }
  // Links outside the control tree are not needed until the plan says so.
  void forget_needs();
  // The link that the plan means. If it has left the epoch, there is none and an alarm is raised.
  std::optional<LinkId> use_link_to(NodeId neighbour);

 private:
  void handle(MeshLink& link, MessageType type, ByteReader& in, Micros now);
  void on_survey(MeshLink& link, const Survey& survey, Micros now);
  void on_echo(MeshLink& link, Echo echo);
  void on_alarm(MeshLink& link, const Alarm& alarm, Micros now);
  void begin_epoch(const Survey& survey, std::optional<LinkId> parent, Micros now);
  void finish_survey();
  std::vector<SlowLink> slow_links();
  void pass_up(RateNews news);
  void pass_up(UseNews news);
  void doubt_links(Micros now);
  void lose(MeshLink& link, Alarm::Cause cause, Micros now);
  void pass_on(const Alarm& alarm);
  void send_alarm(Micros now);

  NodeId self_;
  Transport& transport_;
  MeshListener& listener_;
  LinkSet links_;
  Partial partial_;

  Epoch epoch_;
  NodeId suspect_ = collector_node;
  std::optional<LinkId> parent_;
  bool surveyed_ = false;
  std::vector<LinkReport> reports_;
  std::vector<Request> early_requests_;
  std::unordered_map<NodeId, LinkId> routes_;
  Micros orphaned_at_ = 0;
  std::optional<Alarm> alarm_;  // The gravest of this epoch.
  bool alarm_unsent_ = false;
  Micros next_doubt_ = 0;
  bool has_rate_news_ = false;
  std::uint64_t rate_news_count_ = 0;
  UseMeter use_meter_;
  std::unordered_map<NodeId, UseNews> link_use_;
};

}  // namespace grove
