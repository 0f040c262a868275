#include "protocol/mesh/feedback.h"

namespace grove {
namespace {

// A link that has brought this much may be running out of its share of our memory, and an ack costs little
// beside it.
constexpr std::uint64_t bytes_worth_an_ack = 64 << 10;

bool differs_much(const Credit& told, const Credit& credit) {
  if (told.framing.is_convoy && credit.framing.is_convoy) return told.end() != credit.end();
  return told.serial == 0 || told.is_loaded != credit.is_loaded || told.framing != credit.framing ||
         floor_has_moved(told.floor, credit.floor, credit.window) ||
         floor_has_moved(told.front(), credit.front(), credit.window) ||
         floor_has_moved(told.end(), credit.end(), credit.window);
}

}  // namespace

void Feedback::set_children(const Orders& orders) {
  for (auto& [link, owed] : links_) owed.is_child = false;
  for (const TreeRole& role : orders.trees) {
    for (const NodeId child : role.children) {
      if (const std::optional<LinkId> link = mesh_.live_link_to(child)) links_[*link].is_child = true;
    }
  }
}

Feedback::Origin Feedback::on_partial(LinkId link) {
  Owed& owed = links_[link];
  owed.is_child = true;
  return {link, owed.session, owed.received++};
}

void Feedback::answer(const Origin& origin, const RoundSet& refused) {
  if (!is_current(origin)) return;
  Ack& ack = links_[origin.link].ack;
  ack.partials.add({origin.number, origin.number + 1});
  if (refused.empty()) return;
  if (!ack.refusals) ack.refusals.emplace();
  ack.refusals->push_back({origin.number, refused});
}

void Feedback::on_session_end(LinkId link) {
  Owed& owed = links_[link];
  owed = {.session = owed.session + 1, .is_child = owed.is_child};
}

Micros Feedback::send(const Credit& credit, Micros now) {
  Micros wake = never;
  for (auto& [link, owed] : links_) {
    const bool has_news = owed.is_child && credit.is_newer_than(owed.told);
    Channel* channel = mesh_.channel(link);
    if (channel == nullptr || (owed.ack.partials.empty() && !has_news)) continue;
    // Even a small change is told in the end: the child may have heard of a large one from elsewhere.
    const bool has_acks = !owed.ack.partials.empty();
    // In convoys, acks ride with the next credit, so that all below wake once for both.
    const bool acks_can_wait = credit.framing.is_convoy && !owed.ack.refusals &&
                               channel->read_bytes() - owed.read_bytes < bytes_worth_an_ack;
    const bool is_urgent = (has_acks && !acks_can_wait) || differs_much(owed.told, credit);
    const Micros patience =
        credit.framing.quiet_time() + (has_acks ? 0 : small_credit_gap + mesh_.round_patience());
    const Micros next_alone =
        owed.sent_at + std::max(channel->pacer().write_gap(credit.is_loaded, now), millisecond);
    const Micros due = std::max({channel->pacer().next_write(), channel->has_queued() ? now : next_alone,
                                 is_urgent ? now : next_alone + patience});
    if (now < due) {
      wake = std::min(wake, due);
      continue;
    }
    if (has_acks) channel->send(owed.ack);
    owed.ack.partials.clear();
    owed.ack.refusals.reset();
    if (has_news) channel->send(owed.told = credit);
    owed.sent_at = now;
    owed.read_bytes = channel->read_bytes();
  }
  return wake;
}

}  // namespace grove
