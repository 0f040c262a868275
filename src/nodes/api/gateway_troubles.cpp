#include "nodes/api/gateway_troubles.h"

#include <fmt/format.h>

#include <map>

#include "model/campus/json_value.h"
#include "nodes/api/phrases.h"

namespace grove {
namespace {

SegmentTrouble at_segment(const Trouble& trouble, const std::string& segment) {
  SegmentTrouble found{trouble, segment, !trouble.is_of_sender()};
  if (!found.is_of_gateway) found.kind.erase(0, Trouble::sender_prefix.size());
  return found;
}

}  // namespace

std::string SegmentTrouble::sentence() const {
  if (!is_of_gateway) {
    return fmt::format("The sender of {} had {} {} in the last {} min{}.", segment, amount, kind,
                       refusal_window / second / 60,
                       text.empty() ? "" : fmt::format(R"(, as for "{}")", text));
  }
  return fmt::format("The gateway of {} {}.", segment,
                     text.empty() ? fmt::format("reports {}: {}", kind, amount) : text);
}

std::vector<SegmentTrouble> gateway_troubles(const Health& health) {
  const std::vector<Segment>& segments = health.view.campus().segments;
  std::vector<SegmentTrouble> all;
  std::map<std::pair<SegmentId, std::string>, std::size_t> places;
  for (const TroubleNews& news : health.leader.findings.gateways) {
    if (news.segment >= segments.size()) continue;  // This replica has yet to apply an edit.
    for (const Trouble& told : news.troubles) {
      if (!is_utf8(told.kind)) continue;  // It would spoil a whole scrape.
      const SegmentTrouble trouble = at_segment(told, segments[news.segment].name);
      const auto [place, is_new] = places.try_emplace({news.segment, trouble.kind}, all.size());
      if (is_new) all.push_back(trouble);
      // Gateways may share a segment.
      if (trouble.amount > all[place->second].amount) all[place->second] = trouble;
    }
  }
  return all;
}

std::vector<std::string> trouble_problems(const Health& health) {
  std::vector<std::string> problems;
  std::vector<std::vector<std::string>> other_segments;  // By problem.
  std::map<std::string, std::size_t> places;
  for (const SegmentTrouble& trouble : gateway_troubles(health)) {
    if (!trouble.is_problem) continue;
    const auto [place, is_new] = places.try_emplace(trouble.kind, problems.size());
    if (is_new) {
      problems.push_back(trouble.sentence());
      other_segments.emplace_back();
    } else {
      other_segments[place->second].push_back(trouble.segment);
    }
  }
  for (const auto& [kind, place] : places) {
    if (!other_segments[place].empty())
      problems[place] += fmt::format(" There is {} also at {}.", kind, some_of(other_segments[place]));
  }
  return problems;
}

std::set<SegmentId> segments_heard_from(const Health& health) {
  std::vector<std::size_t> reports(health.view.campus().segments.size());
  for (const TroubleNews& news : health.leader.findings.gateways) {
    if (news.segment < reports.size() && std::ranges::none_of(news.troubles, &Trouble::is_of_sender))
      ++reports[news.segment];
  }
  std::vector<std::size_t> leases(reports.size());
  for (const auto& [number, segment] : health.binding_leases()) ++leases[segment];
  std::set<SegmentId> heard;
  for (SegmentId segment = 0; segment < leases.size(); ++segment) {
    if (leases[segment] > 0 && reports[segment] >= leases[segment]) heard.insert(heard.end(), segment);
  }
  return heard;
}

}  // namespace grove
