#include "protocol/mesh/findings.h"

namespace grove {

void update_findings(Echo& findings, const Survey& survey, Echo echo) {
  if (survey.local) {
    for (LinkReport& report : findings.reports) {
      if (echo.local->unasked.contains(report.node)) echo.reports.push_back(std::move(report));
    }
    echo.members.add_all(echo.local->unasked);
  }
  if (survey.local && survey.since_orders > 1) {
    echo.without_orders.add_all(findings.without_orders);
    echo.local->moved.add_all(findings.local.value().moved);
  }
  findings = std::move(echo);
}

void update_findings(Echo& findings, const RateNews& news) {
  auto report = std::ranges::find(findings.reports, news.node, &LinkReport::node);
  if (report == findings.reports.end()) report = findings.reports.insert(report, {news.node});
  report->slow_links = news.slow_links;
}

std::vector<OtherRelease> other_releases_in(const Echo& findings) {
  std::vector<OtherRelease> others;
  for (const LinkReport& report : findings.reports) {
    if (!report.release.empty()) others.push_back({report.node, report.release});
  }
  return others;
}

}  // namespace grove
