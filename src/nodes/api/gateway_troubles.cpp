#include "nodes/api/gateway_troubles.h"

#include <fmt/format.h>

#include <map>

#include "model/campus/json_value.h"

namespace grove {

std::string SegmentTrouble::sentence() const {
  return fmt::format("The gateway of {} {}.", segment,
                     text.empty() ? fmt::format("reports {}: {}", kind, amount) : text);
}

std::vector<SegmentTrouble> gateway_troubles(const Health& health) {
  if (!health.leader.findings.gateways) return {};
  const std::vector<Segment>& segments = health.view.campus().segments;
  std::vector<SegmentTrouble> all;
  std::map<std::pair<SegmentId, std::string_view>, std::size_t> places;
  for (const TroubleNews& news : *health.leader.findings.gateways) {
    if (news.segment >= segments.size()) continue;  // This replica has yet to apply an edit.
    for (const Trouble& trouble : news.troubles) {
      if (!is_utf8(trouble.kind)) continue;  // It would spoil a whole scrape.
      const auto [place, is_new] = places.try_emplace({news.segment, trouble.kind}, all.size());
      if (is_new) all.push_back({trouble, segments[news.segment].name});
      // Gateways may share a segment.
      if (trouble.amount > all[place->second].amount)
        all[place->second] = {trouble, segments[news.segment].name};
    }
  }
  return all;
}

}  // namespace grove
