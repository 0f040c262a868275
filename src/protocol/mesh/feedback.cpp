#include "protocol/mesh/feedback.h"

namespace grove {
namespace {

bool differs_much(const Credit& told, const Credit& credit) {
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
    const bool is_urgent = !owed.ack.partials.empty() || differs_much(owed.told, credit);
    const Micros next_alone =
        owed.sent_at + std::max(channel->pacer().write_gap(credit.is_loaded, now), millisecond);
    const Micros due = std::max({channel->pacer().next_write(), channel->has_queued() ? now : next_alone,
                                 is_urgent ? now : next_alone + small_credit_gap + mesh_.round_patience()});
    if (now < due) {
      wake = std::min(wake, due);
      continue;
    }
    if (!owed.ack.partials.empty()) channel->send(owed.ack);
    owed.ack.partials.clear();
    owed.ack.refusals.reset();
    if (has_news) channel->send(owed.told = credit);
    owed.sent_at = now;
  }
  return wake;
}

}  // namespace grove
