#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/mesh/children.h"
#include "protocol/mesh/schedule.h"
#include "protocol/relay/tree_merger.h"

namespace grove {

// A relay's data plane for one epoch: partials up each tree, and acks and credit back down.
class Forwarder {
 public:
  // Inputs below this are links.
  static constexpr InputId first_source_input = InputId{1} << 32;
  using OnSaved = std::function<void(InputId source, Round saved_below)>;

  // Throws MalformedInput for impossible orders.
  Forwarder(const Orders& orders, Mesh& mesh, OnSaved on_saved);

  void on_partial(LinkId link, const Partial& partial, Micros now);
  void on_mark(LinkId link, const Mark& mark);
  void on_ack(LinkId link, const Ack& ack, Micros now);
  void on_credit(const Credit& credit);

  void set_source_mark(InputId source, Round mark);
  void remove_source(InputId source);
  // Requires a source that has a mark, and a partial within one block.
  void add_from_source(InputId source, const Partial& partial, Micros now);

  Micros poll(Micros now);

  // As of the last poll: an input without which the one round that is held cannot leave.
  std::optional<InputId> awaited_input() const { return awaited_input_; }
  const Schedule& schedule() const { return schedule_; }
  Round floor() const { return credit_.floor; }
  Round window() const { return tempo_.window_rounds; }

 private:
  struct Branch {
    TreeMerger merger;
    std::optional<LinkId> parent;
    Round told_mark = 0;
  };
  struct Uplink {
    std::vector<std::uint32_t> trees;
    Micros next_batch = 0;
  };

  Branch& branch_with_child(std::uint32_t tree, LinkId link);
  Micros send_up(LinkId link, Uplink& uplink, Micros now);
  Branch* oldest_ready(const Uplink& uplink);
  Round mark_of(std::uint32_t tree) const {
    return schedule_.next_round_of(tree, branches_[tree].merger.mark());
  }
  Micros watch_progress(Micros now);
  void give_up(Alarm::Cause cause);

  Mesh& mesh_;
  OnSaved on_saved_;
  Tempo tempo_;
  Schedule schedule_;
  Credit credit_;
  std::vector<Branch> branches_;
  std::map<LinkId, Uplink> uplinks_;
  Children<std::uint64_t> children_;  // With the number of partials received.
  Partial outgoing_;
  std::optional<InputId> awaited_input_;
  Micros waiting_since_ = never;
  bool given_up_ = false;
};

}  // namespace grove
