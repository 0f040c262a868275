#include "protocol/relay/in_doubt.h"

namespace grove {

void InDoubt::add(std::uint64_t serial, NodeId lost_parent, std::uint64_t term,
                  std::vector<Outgoing> partials) {
  Batch& batch = batches_[serial] = {{.lost_parent = lost_parent}, term, std::move(partials)};
  std::vector<CoverRounds>& items = batch.inquiry.items;
  for (const Outgoing& sent : batch.partials) {
    auto item = std::ranges::find_if(
        items, [&](const CoverRounds& each) { return same_cover(each.cover, sent.partial.cover); });
    if (item == items.end()) item = items.insert(item, {sent.partial.cover});
    item->rounds.add(sent.partial.rounds);
    batch.item_of.push_back(static_cast<std::size_t>(item - items.begin()));
  }
}

std::vector<Inquiry> InDoubt::inquiries(Ticket ticket, std::uint64_t term) const {
  std::vector<Inquiry> all;
  for (const auto& [serial, batch] : batches_) {
    ticket.serial = serial;
    Inquiry& inquiry = all.emplace_back(batch.inquiry);
    inquiry.ticket = ticket;
    inquiry.went_to_old_leader = inquiry.lost_parent == collector_node && batch.term < term;
  }
  return all;
}

std::vector<InDoubt::Resolved> InDoubt::resolve(const Finding& finding) {
  const auto found = batches_.find(finding.ticket.serial);
  if (found == batches_.end()) return {};
  Batch& batch = found->second;
  require_format(finding.held.size() == batch.inquiry.items.size(), "a finding for another inquiry");
  std::vector<Resolved> resolved;
  for (std::size_t index = 0; index < batch.partials.size(); ++index) {
    Resolved& each = resolved.emplace_back(Resolved{std::move(batch.partials[index])});
    finding.held[batch.item_of[index]].for_each_gap_in(each.sent.partial.rounds,
                                                       [&](RoundRange gap) { each.missing.push_back(gap); });
  }
  batches_.erase(found);
  return resolved;
}

}  // namespace grove
