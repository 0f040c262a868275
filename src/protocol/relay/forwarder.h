#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/mesh/schedule.h"
#include "protocol/relay/in_doubt.h"
#include "protocol/relay/uplink.h"

namespace grove {

// Gives a relay's questions to the leader their tickets.
class TicketBook {
 public:
  TicketBook(NodeId relay, std::uint32_t life) : relay_(relay), life_(life) {}

  std::uint64_t next_serial() { return ++last_serial_; }
  Ticket ticket(std::uint64_t serial) const { return {relay_, life_, serial}; }
  bool is_ours(const Ticket& ticket) const { return ticket.life == life_; }
  NodeId relay() const { return relay_; }

 private:
  NodeId relay_;
  std::uint32_t life_;
  std::uint64_t last_serial_ = 0;
};

// A relay's data plane: partials up each tree, and acks and credit back down. New orders discard nothing. A
// mended tree only gets another parent, and the trees of an old plan stay until their inputs have run dry.
class Forwarder {
 public:
  // If they are not all saved, only a new grant can tell the source what to send again.
  using OnAnswer = std::function<void(InputId source, RoundRange rounds, bool are_saved)>;

  Forwarder(Mesh& mesh, TicketBook& tickets, OnAnswer on_answer)
      : mesh_(mesh), tickets_(tickets), on_answer_(std::move(on_answer)), feedback_(mesh) {}

  // All of these may throw MalformedInput.
  void on_orders(const Orders& orders);
  void on_partial(LinkId link, Route route, const Partial& partial, Micros now);
  void on_mark(LinkId link, const Mark& mark, Micros now);
  void on_ack(LinkId link, const Ack& ack, Micros now);
  void on_credit(const Credit& credit);
  void on_finding(const Finding& finding, Micros now);

  void on_link_live(MeshLink& link);
  void on_session_end(const MeshLink& link);
  void describe(const Survey& survey, Echo& echo, LinkReport& own);
  void on_surveyed(Micros now);

  // These four, and the accessors below, need orders.
  void set_source_mark(InputId source, Round mark);
  void set_source_strain(InputId source, const Strain& strain, Micros now);
  void remove_source(InputId source);
  // The schedule gives all rounds of the partial to one tree.
  void add_from_source(InputId source, const Partial& partial, bool aside, Micros now);

  // Whether live rounds that end here are too far behind most sources' to travel with them.
  bool is_behind(Round end) const;
  // Whether something of this round or an earlier one, in step with the others, has yet to leave on its tree.
  bool holds(Round round) const;
  // The link by which this round leaves, if it is live.
  std::optional<LinkId> link_up_for(Round round) const;
  // Whether some of what the source sent has yet to be committed.
  bool is_draining(InputId source) const { return open_by_source_.contains(source); }

  Micros poll(Micros now);

  bool has_orders() const { return schedule_.has_value(); }
  // As of the last poll: an input without which the one frame that is held cannot leave.
  std::optional<InputId> awaited_input() const { return awaited_input_; }
  const Schedule& schedule() const { return *schedule_; }
  const std::vector<SegmentId>& guests() const { return orders_.guests; }
  const Credit& credit() const { return credit_; }
  // How far past its own verdicts a source may be.
  Round window() const;

 private:
  bool is_active(TreeId tree) const { return tree - orders_.first_tree < orders_.trees.size(); }
  bool is_known(TreeId tree) const;
  TreeId stand_in_for(TreeId tree) const;
  Branch& branch_for(TreeId tree);
  const Branch* branch_of(Round round) const;
  void connect_branches();
  std::optional<Round> mark_of(const Branch& branch) const;
  void add(Route route, const Partial& partial, InputId input, std::uint32_t receipt, Micros now);
  void send_again(Outgoing sent, std::span<const RoundRange> missing, Micros now);
  void settle(const std::vector<Share>& shares, const RoundSet& refused, Micros now);
  void answer(const Feedback::Origin& origin, const RoundSet& refused, Micros now);
  Micros forward(bool is_short_of_memory, Micros now);
  Micros watch_progress(Micros now);

  Mesh& mesh_;
  TicketBook& tickets_;
  OnAnswer on_answer_;
  Orders orders_;
  std::optional<Schedule> schedule_;
  Credit credit_;
  std::map<TreeId, Branch> branches_;
  std::map<LinkId, Uplink> uplinks_;
  Feedback feedback_;
  Receipts receipts_;
  InDoubt in_doubt_;
  std::map<LinkId, std::size_t> draining_;  // Open receipts from sessions that have ended.
  std::map<InputId, std::size_t> open_by_source_;
  std::optional<InputId> awaited_input_;
  Micros waiting_since_ = never;
  std::size_t most_series_ = 0;  // That one tree has had.
  bool has_overflowed_ = false;
};

}  // namespace grove
