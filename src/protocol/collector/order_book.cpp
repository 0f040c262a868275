#include "protocol/collector/order_book.h"

#include "base/assert.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

bool is_close(std::uint64_t one, std::uint64_t other) {
  return static_cast<double>(std::max(one, other)) <=
         rough_tolerance * static_cast<double>(std::min(one, other)) + 1;
}

// A tempo is part of every relay's orders, and a leaf changes the holds of all above it. Roughly right will
// do.
bool is_close(const Tempo& one, const Tempo& other) {
  return is_close(one.window_rounds, other.window_rounds) && is_close(one.window_ms, other.window_ms);
}

bool is_close(const TreeRole& one, const TreeRole& other) {
  return one.turns == other.turns && one.parent == other.parent && one.children == other.children &&
         is_close(one.hold_ms, other.hold_ms);
}

bool is_close(const Orders& one, const Orders& other) {
  return std::ranges::equal(one.trees, other.trees,
                            [](const TreeRole& a, const TreeRole& b) { return is_close(a, b); }) &&
         one.tempo == other.tempo && one.guests == other.guests &&
         is_close(one.parent_links, other.parent_links) && one.first_tree == other.first_tree;
}

}  // namespace

void OrderBook::stamp(std::vector<Orders>& orders, TreeId first_tree, bool is_new_plan) {
  if (is_new_plan || !is_close(tempo_, orders[collector_node].tempo)) tempo_ = orders[collector_node].tempo;
  for (Orders& each : orders) {
    each.tempo = tempo_;
    each.first_tree = first_tree;
    each.epoch = mesh_.epoch();
  }
}

// Older orders than the last epoch's were confirmed by the survey that followed them, if it was whole.
bool OrderBook::has_arrived(const Orders& given) const {
  const Echo& findings = mesh_.findings();
  if (findings.without_orders.contains(given.relay)) return false;
  if (mesh_.survey_is_local()) return !findings.local->moved.contains(given.relay);
  return !last_was_local_ &&
         (given.epoch.number != last_epoch_ || findings.newly_ordered.contains(given.relay));
}

std::size_t OrderBook::send(std::vector<Orders> orders, const Credit& credit) {
  GROVE_ASSERT(mesh_.surveyed() && mesh_.epoch().number > last_epoch_);
  given_.resize(orders.size());
  std::size_t count = 0;
  for (Orders& each : orders) {
    Orders& given = given_[each.relay];
    if (is_close(given, each) && has_arrived(given)) continue;
    each.credit = credit;
    given = std::move(each);
    Channel* channel = given.trees.empty() ? nullptr : mesh_.channel_down_to(given.relay);
    if (channel == nullptr) continue;
    channel->send(given);
    ++count;
  }
  last_epoch_ = mesh_.epoch().number;
  last_was_local_ = mesh_.survey_is_local();
  return count;
}

}  // namespace grove
