#include "protocol/relay/forwarder.h"

#include "protocol/wire/readings.h"

namespace grove {
namespace {

// Past the first a relay waits for nobody. Past the second it drops everything, and sources resend.
constexpr std::size_t max_held_bytes = std::size_t{48} << 20;
constexpr std::size_t max_pending_bytes = std::size_t{256} << 20;
constexpr Micros min_stall_time = 5 * second;

}  // namespace

Forwarder::Forwarder(const Orders& orders, Mesh& mesh, OnSaved on_saved)
    : mesh_(mesh),
      on_saved_(std::move(on_saved)),
      tempo_(orders.tempo),
      schedule_(orders),
      credit_{0, orders.floor},
      children_(orders, mesh) {
  for (const TreeRole& role : orders.trees) {
    const auto tree = static_cast<std::uint32_t>(branches_.size());
    const Round first_mark = schedule_.next_round_of(tree, orders.floor);
    Branch& branch =
        branches_.emplace_back(TreeMerger(role, tempo_), mesh_.use_link_to(role.parent), first_mark);
    if (branch.parent) uplinks_[*branch.parent].trees.push_back(tree);
    for (const NodeId child : role.children) {
      if (const std::optional<LinkId> link = mesh_.use_link_to(child))
        branch.merger.set_mark(*link, first_mark, floor());
    }
  }
}

Forwarder::Branch& Forwarder::branch_with_child(std::uint32_t tree, LinkId link) {
  require_format(tree < branches_.size() && branches_[tree].merger.has_input(link),
                 "data from outside the tree");
  return branches_[tree];
}

void Forwarder::on_partial(LinkId link, const Partial& partial, Micros now) {
  require_format(partial.rounds.end <= schedule_.block_of(partial.rounds.first).end,
                 "a partial spans two blocks");
  const std::uint32_t tree = schedule_.tree_of(partial.rounds.first);
  Branch& branch = branch_with_child(tree, link);
  if (!given_up_) branch.merger.add(partial, {link, ++children_.stream(link, tree)}, now);
}

void Forwarder::on_mark(LinkId link, const Mark& mark) {
  branch_with_child(mark.tree, link).merger.set_mark(link, std::min(mark.round, no_round), floor());
}

void Forwarder::on_ack(LinkId link, const Ack& ack, Micros now) {
  require_format(ack.tree < branches_.size() && branches_[ack.tree].parent == link,
                 "an ack from outside the tree");
  waiting_since_ = now;
  branches_[ack.tree].merger.on_ack(ack.partials, [&](Receipt receipt) {
    if (receipt.input >= first_source_input) {
      on_saved_(receipt.input, receipt.value);
    } else {
      children_.confirm(static_cast<LinkId>(receipt.input), ack.tree, receipt.value);
    }
  });
}

void Forwarder::on_credit(const Credit& credit) {
  if (credit.serial > credit_.serial) credit_ = credit;
}

void Forwarder::set_source_mark(InputId source, Round mark) {
  for (std::uint32_t tree = 0; tree < branches_.size(); ++tree) {
    branches_[tree].merger.set_mark(source, schedule_.next_round_of(tree, mark), floor());
  }
}

void Forwarder::remove_source(InputId source) {
  for (Branch& branch : branches_) branch.merger.remove_input(source);
}

// The ledger takes a sensor's rounds in order, so a receipt for one round stands for all before it.
void Forwarder::add_from_source(InputId source, const Partial& partial, Micros now) {
  if (given_up_) return;
  branches_[schedule_.tree_of(partial.rounds.first)].merger.add(partial, {source, partial.rounds.end}, now);
}

Micros Forwarder::poll(Micros now) {
  awaited_input_.reset();
  std::size_t pending_bytes = 0;
  for (const Branch& branch : branches_) pending_bytes += branch.merger.size_bytes();
  if (pending_bytes > max_pending_bytes) give_up(Alarm::Cause::overflow);
  if (given_up_) return never;

  Micros wake = never;
  for (Branch& branch : branches_) {
    wake = std::min(wake, branch.merger.decide(floor(), pending_bytes > max_held_bytes, now));
    if (!awaited_input_) awaited_input_ = branch.merger.likely_last_input();
  }
  for (auto& [link, uplink] : uplinks_) wake = std::min(wake, send_up(link, uplink, now));
  wake = std::min(wake, children_.send_feedback(credit_, now));
  return std::min(wake, watch_progress(now));
}

Forwarder::Branch* Forwarder::oldest_ready(const Uplink& uplink) {
  const std::uint32_t tree = std::ranges::min(
      uplink.trees, {}, [&](std::uint32_t each) { return branches_[each].merger.ready_round(); });
  return branches_[tree].merger.ready_round() == no_round ? nullptr : &branches_[tree];
}

// Rounds stay in the merger until the link can take them, so they keep merging while they wait.
Micros Forwarder::send_up(LinkId link, Uplink& uplink, Micros now) {
  Channel* channel = mesh_.channel(link);
  if (channel == nullptr) return never;
  const auto has_new_mark = [&](std::uint32_t tree) { return mark_of(tree) != branches_[tree].told_mark; };
  if (oldest_ready(uplink) == nullptr && std::ranges::none_of(uplink.trees, has_new_mark)) return never;
  if (now < uplink.next_batch) return uplink.next_batch;
  if (channel->room(now) == 0) return channel->next_room();

  Round backlog = 0;
  for (const std::uint32_t tree : uplink.trees)
    backlog = std::max(backlog, branches_[tree].merger.backlog(floor()));
  for (Branch* branch = nullptr; channel->room(now) > 0 && (branch = oldest_ready(uplink)) != nullptr;) {
    if (!branch->merger.take(channel->room(now), outgoing_)) {
      give_up(Alarm::Cause::conflict);
      return never;
    }
    channel->send(MessageType::partial,
                  [&](ByteWriter& out) { mesh_.link(link).encoder.encode(out, outgoing_); });
    channel->expect_traffic(now);
  }
  for (const std::uint32_t tree : uplink.trees) {
    if (has_new_mark(tree)) channel->send(Mark{tree, branches_[tree].told_mark = mark_of(tree)});
  }
  if (oldest_ready(uplink) != nullptr) return channel->next_room();
  uplink.next_batch = now + std::max(batch_interval(backlog, window()), channel->pacer().packet_time() / 3);
  return never;
}

// A parent may answer every probe and still have no way up.
Micros Forwarder::watch_progress(Micros now) {
  if (std::ranges::none_of(branches_, [](const Branch& branch) { return branch.merger.awaits_ack(); })) {
    return waiting_since_ = never;
  }
  waiting_since_ = std::min(waiting_since_, now);
  const Micros deadline = waiting_since_ + min_stall_time + 6 * millisecond * tempo_.window_ms;
  if (now < deadline) return deadline;
  mesh_.raise(Alarm::Cause::stalled);
  return never;
}

void Forwarder::give_up(Alarm::Cause cause) {
  given_up_ = true;
  mesh_.raise(cause);
}

}  // namespace grove
