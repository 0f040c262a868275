#include "protocol/relay/forwarder.h"

#include "planner/plan.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

// What all of a node's links together may have sent it without an ack.
constexpr std::size_t links_bytes = std::size_t{128} << 20;
// For each record of the largest window. Past the first a relay waits for nobody. Past the second, and twice
// what its links may bring, it drops everything, and sources resend.
constexpr std::size_t held_bytes_per_record = 20;
constexpr std::size_t pending_bytes_per_record = 108;
constexpr std::size_t max_branches = 64 * max_trees;

}  // namespace

void Forwarder::on_orders(const Orders& orders) {
  // A new leader numbers its trees past those in the echoes, so no more may come from an earlier one.
  if (orders.epoch < std::max({orders_.epoch, mesh_.joined_epoch(), Epoch{mesh_.epoch().term}})) return;
  schedule_ = Schedule(orders);
  orders_ = orders;
  on_credit(orders.credit);
  mesh_.set_planned(orders);
  for (std::uint32_t index = 0; index < orders.trees.size(); ++index) {
    const TreeRole& role = orders.trees[index];
    Branch& branch = branch_for(orders.first_tree + index);
    branch.merger.set_role(role, orders.tempo);
    branch.leads_into = branch.tree;
    const std::optional<NodeId> old_parent = std::exchange(branch.parent, role.parent);
    if (old_parent == role.parent) continue;
    branch.told_mark.reset();
    if (old_parent) {
      if (const auto link = mesh_.live_link_to(*old_parent))
        mesh_.channel(*link)->send(Mark{branch.tree, no_round});
      continue;
    }
    // In a new tree all start together. A child that joins later is waited for once it has caught up.
    const Round first_mark = schedule_->next_round_of(index, credit_.front());
    for (const NodeId child : role.children) {
      const std::optional<LinkId> link = mesh_.live_link_to(child);
      if (link && !branch.merger.has_input(*link)) branch.merger.set_mark(*link, first_mark, credit_);
    }
  }
  feedback_.set_children(orders);
  connect_branches();
}

// A child's orders may travel faster than ours.
bool Forwarder::is_known(TreeId tree) const {
  return !has_orders() || tree >= orders_.first_tree + max_trees || is_active(tree) ||
         branches_.contains(tree);
}

TreeId Forwarder::stand_in_for(TreeId tree) const {
  return orders_.first_tree + static_cast<TreeId>(tree % max_trees % orders_.trees.size());
}

Branch& Forwarder::branch_for(TreeId tree) {
  if (!is_known(tree)) tree = stand_in_for(tree);
  require_format(branches_.size() < max_branches || branches_.contains(tree), "data for too many trees");
  return branches_.try_emplace(tree, tree).first->second;
}

// Data only ever moves from an older plan's tree into a newer one's, so it cannot go round for ever.
void Forwarder::connect_branches() {
  for (auto& [link, uplink] : uplinks_) uplink.branches.clear();
  if (!has_orders()) return;
  for (auto& [tree, branch] : branches_) {
    if (tree >= orders_.first_tree + max_trees) continue;
    const bool has_lost_its_way =
        branch.leads_into != tree || !branch.parent || !mesh_.live_link_to(*branch.parent);
    if (!is_active(tree) && has_lost_its_way) {
      branch.leads_into = stand_in_for(tree);
      branch.parent = orders_.trees[branch.leads_into - orders_.first_tree].parent;
    }
    if (const auto link = mesh_.live_link_to(*branch.parent)) uplinks_[*link].branches.push_back(&branch);
  }
}

void Forwarder::on_partial(LinkId link, Route route, const Partial& partial, Micros now) {
  route.tree = branch_for(route.tree).tree;
  const Feedback::Origin origin = feedback_.on_partial(link);
  if (!has_overflowed_) add(route, partial, link, receipts_.open(origin, partial.round_count()), now);
}

void Forwarder::add(Route route, const Partial& partial, InputId input, std::uint32_t receipt, Micros now) {
  Branch& branch = branch_for(route.tree);
  if (route.alone) return branch.alone.add(partial, receipt);
  branch.merger.add(partial, route.aside, input, receipt, credit_, now);
}

void Forwarder::on_mark(LinkId link, const Mark& mark, Micros now) {
  if (!is_known(mark.tree)) return;
  TreeMerger& merger = branch_for(mark.tree).merger;
  merger.set_mark(link, std::min(mark.round, no_round), credit_);
  merger.set_strain(link, mark.strain.value_or(Strain{}), now);
  merger.allow_for_path(link, now);
}

// A refused partial gets a second try alone. If that fails too, the cause is within it, and each of its parts
// gets such a try. So the refusal finds its way to the source that caused it.
void Forwarder::on_ack(LinkId link, const Ack& ack, Micros now) {
  waiting_since_ = now;
  const bool parent_merges = !mesh_.link(link).to_collector();
  uplinks_[link].on_ack(ack, [&](Outgoing sent, const RoundSet& refused) {
    if (refused.empty() || sent.route.alone || !parent_merges) return settle(sent.shares, refused, now);
    sent.route.alone = true;
    send_again(std::move(sent), refused.ranges(), now);
  });
}

void Forwarder::settle(const std::vector<Share>& shares, const RoundSet& refused, Micros now) {
  receipts_.settle(shares, refused, [&]<class Owner>(const Owner& owner, const RoundSet& own_refused) {
    if constexpr (std::is_same_v<Owner, Feedback::Origin>) {
      answer(owner, own_refused, now);
    } else {
      if (--open_by_source_.at(owner.source) == 0) open_by_source_.erase(owner.source);
      on_answer_(owner.source, owner.rounds, own_refused.empty());
    }
  });
}

void Forwarder::answer(const Feedback::Origin& origin, const RoundSet& refused, Micros now) {
  if (feedback_.is_current(origin)) return feedback_.answer(origin, refused);
  if (--draining_.at(origin.link) > 0) return;
  draining_.erase(origin.link);
  if (mesh_.surveyed())
    mesh_.send_up(Drained{mesh_.epoch(), tickets_.relay(), mesh_.link(origin.link).neighbour.id}, now);
}

void Forwarder::on_credit(const Credit& credit) {
  require_format(credit.is_in_range(), "credit out of range");
  if (credit.is_newer_than(credit_)) credit_ = credit;
  mesh_.set_credit(credit_);
  if (schedule_) schedule_->set_block_rounds(credit_.block_rounds(orders_.tempo));
}

// It covers the credit, in steps, since sources are told of each change. In convoys, verdicts may come a
// frame later than the credit that they have freed.
Round Forwarder::window() const {
  const Round planned = orders_.tempo.window_rounds;
  const Round step = planned / 2 + 1;
  const Round needed = credit_.window + (credit_.framing.is_convoy ? credit_.framing.stride : 0);
  return needed <= planned ? planned : std::min<Round>((needed / step + 1) * step, max_window_rounds);
}

void Forwarder::on_link_live(MeshLink& link) {
  feedback_.set_children(orders_);
  connect_branches();
  if (!link.to_collector()) return;
  for (const Inquiry& inquiry : in_doubt_.inquiries(tickets_.ticket(0), mesh_.epoch().term)) {
    if (inquiry.went_to_old_leader) link.channel->send(inquiry);
  }
}

void Forwarder::on_session_end(const MeshLink& link) {
  for (auto& [tree, branch] : branches_) branch.merger.remove_input(link.id);
  feedback_.on_session_end(link.id);
  if (const std::size_t open = receipts_.open_from(link.id); open > 0) draining_[link.id] = open;
  std::vector<Outgoing> unacked = uplinks_[link.id].end_session();
  connect_branches();
  if (unacked.empty()) return;
  in_doubt_.add(tickets_.next_serial(), link.neighbour.id, mesh_.epoch().term, std::move(unacked));
  if (mesh_.surveyed()) mesh_.raise(Alarm::Cause::link_closed, link.neighbour.id);
}

void Forwarder::describe(const Survey& survey, Echo& echo, LinkReport& own) {
  for (const auto& [link, open] : draining_) own.draining.push_back(mesh_.link(link).neighbour.id);
  if (!has_orders()) echo.without_orders.add({own.node, own.node + 1});
  if (has_orders() && orders_.epoch >= survey.last_ordered())
    echo.newly_ordered.add({own.node, own.node + 1});
  if (orders_.epoch.term < survey.epoch.term && !branches_.empty())
    echo.old_trees_end = std::max(echo.old_trees_end, branches_.rbegin()->first + 1);
}

void Forwarder::on_surveyed(Micros now) {
  waiting_since_ = never;
  for (const Inquiry& inquiry : in_doubt_.inquiries(tickets_.ticket(0), mesh_.epoch().term))
    mesh_.send_up(inquiry, now);
}

void Forwarder::on_finding(const Finding& finding, Micros now) {
  waiting_since_ = now;
  for (auto& [sent, missing] : in_doubt_.resolve(finding)) {
    if (missing.empty()) {
      settle(sent.shares, {}, now);
    } else {
      send_again(std::move(sent), missing, now);
    }
  }
}

void Forwarder::send_again(Outgoing sent, std::span<const RoundRange> missing, Micros now) {
  std::uint32_t missing_rounds = 0;
  for (const RoundRange rounds : missing) missing_rounds += static_cast<std::uint32_t>(rounds.size());
  const std::uint32_t receipt = receipts_.open(std::move(sent.shares), missing_rounds);
  for (const RoundRange rounds : missing)
    add(sent.route, slice(sent.partial, rounds), ~InputId{0}, receipt, now);
}

void Forwarder::set_source_mark(InputId source, Round mark) {
  for (auto& [tree, branch] : branches_) {
    if (is_active(tree)) {
      branch.merger.set_mark(source, schedule_->next_round_of(tree - orders_.first_tree, mark), credit_);
    } else {
      branch.merger.remove_input(source);
    }
  }
}

void Forwarder::set_source_strain(InputId source, const Strain& strain, Micros now) {
  for (auto& [tree, branch] : branches_) branch.merger.set_strain(source, strain, now);
}

void Forwarder::remove_source(InputId source) {
  for (auto& [tree, branch] : branches_) branch.merger.remove_input(source);
}

void Forwarder::add_from_source(InputId source, const Partial& partial, bool aside, Micros now) {
  ++open_by_source_[source];
  if (has_overflowed_) return;
  const std::uint32_t receipt =
      receipts_.open(Receipts::FromSource{source, partial.rounds}, partial.round_count());
  branches_.at(orders_.first_tree + schedule_->tree_of(partial.rounds.first))
      .merger.add(partial, aside, source, receipt, credit_, now);
}

// When links are full, waiting for a straggler is cheaper than carrying it alone.
bool Forwarder::is_behind(Round end) const {
  return end <= credit_.floor || end + credit_.window / out_of_step < credit_.front();
}

const Branch* Forwarder::branch_of(Round round) const {
  return has_orders() ? &branches_.at(orders_.first_tree + schedule_->tree_of(round)) : nullptr;
}

bool Forwarder::holds(Round round) const {
  const Branch* const branch = branch_of(round);
  return branch != nullptr && branch->merger.first_held_round() <= round;
}

std::optional<LinkId> Forwarder::link_up_for(Round round) const {
  const Branch* const branch = branch_of(round);
  for (const auto& [link, uplink] : uplinks_) {
    if (std::ranges::count(uplink.branches, branch) > 0 && mesh_.channel(link) != nullptr) return link;
  }
  return std::nullopt;
}

std::optional<Round> Forwarder::mark_of(const Branch& branch) const {
  if (branch.leads_into != branch.tree) return std::nullopt;
  const Round mark = branch.merger.mark();
  return is_active(branch.tree) ? schedule_->next_round_of(branch.tree - orders_.first_tree, mark) : mark;
}

Micros Forwarder::forward(bool is_short_of_memory, Micros now) {
  Micros wake = never;
  for (auto& [tree, branch] : branches_) {
    if (!branch.parent) continue;
    wake = std::min(wake, branch.merger.decide(credit_, is_short_of_memory, now));
    if (!awaited_input_) awaited_input_ = branch.merger.likely_last_input(credit_);
  }
  const Uplink::MarkOf marks = [this](const Branch& branch) { return mark_of(branch); };
  for (auto& [link, uplink] : uplinks_) {
    if (uplink.branches.empty()) continue;
    uplink.max_unacked_bytes = links_bytes / std::max(orders_.parent_links, 1U) + 1;
    wake = std::min(wake, uplink.send(mesh_.link(link), credit_, marks, now));
    if (const std::vector<Share> spoiled = uplink.take_spoiled(); !spoiled.empty())
      settle(spoiled, RoundSet({0, no_round}), now);
  }
  const auto is_spent = [&](const auto& item) {
    const Branch& branch = item.second;
    return branch.tree < orders_.first_tree && branch.merger.empty() && branch.alone.empty() &&
           mark_of(branch).value_or(no_round) == no_round &&
           (branch.told_mark == no_round || branch.leads_into != branch.tree);
  };
  if (branches_.size() > orders_.trees.size() && std::erase_if(branches_, is_spent) > 0) connect_branches();
  return wake;
}

Micros Forwarder::poll(Micros now) {
  awaited_input_.reset();
  std::size_t pending_bytes = 0;
  for (const auto& [tree, branch] : branches_) {
    pending_bytes += branch.merger.size_bytes() + branch.alone.size_bytes();
    most_series_ = std::max(most_series_, branch.merger.series_count());
  }
  const std::size_t records = most_window_records(most_series_);
  has_overflowed_ |= pending_bytes > records * pending_bytes_per_record + 2 * links_bytes;

  const std::size_t held_records =
      std::clamp(most_series_ * credit_.window, records, most_window_gain * records);
  const bool is_short_of_memory = pending_bytes > held_records * held_bytes_per_record;
  Micros wake = has_orders() && !has_overflowed_ ? forward(is_short_of_memory, now) : never;
  for (const auto& [link, uplink] : uplinks_) {
    if (std::optional<Channel>& channel = mesh_.link(link).channel)
      channel->set_owed(uplink.awaits_ack(), now);
  }
  // Each time, since an epoch that began for a lesser cause forgets the alarm.
  if (has_overflowed_) mesh_.raise(Alarm::Cause::overflow);
  wake = std::min(wake, feedback_.send(credit_, now));
  return std::min(wake, watch_progress(now));
}

// A parent may answer every probe and still have no way up.
Micros Forwarder::watch_progress(Micros now) {
  const bool waits = !in_doubt_.empty() ||
                     std::ranges::any_of(uplinks_, [](const auto& item) { return item.second.awaits_ack(); });
  if (!waits || mesh_.orphaned_at() != never || !mesh_.surveyed()) return waiting_since_ = never;
  waiting_since_ = std::min(waiting_since_, now);
  const Micros deadline =
      waiting_since_ + credit_.stretched(min_stall_time + 6 * orders_.tempo.window_time());
  if (now < deadline) return deadline;
  mesh_.raise(Alarm::Cause::stalled);
  return never;
}

}  // namespace grove
