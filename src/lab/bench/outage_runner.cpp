#include "lab/bench/outage_runner.h"

#include <fmt/core.h>

namespace grove::bench {
namespace {

using Kind = lab::Fault::Kind;

const char* name_of(Outage::Kind kind) {
  return std::array{"throughout", "storm", "single"}.at(static_cast<std::size_t>(kind));
}

void add_faults(const lab::Lab& lab, const Site& site, bool is_away, std::vector<lab::Fault>& faults) {
  std::set<std::string> border;
  for (const Link& link : site.uplinks) {
    const std::string& relay = lab.campus().nodes[link.a].name;
    if (lab.links() == lab::Links::kernel) {
      faults.push_back({is_away ? Kind::cut : Kind::heal, relay, lab.campus().nodes[link.b].name});
    } else if (border.insert(relay).second) {
      faults.push_back({is_away ? Kind::pause : Kind::resume, relay});
    }
  }
}

}  // namespace

OutageRunner::OutageRunner(lab::Lab& lab, load::Load& load, const std::vector<Site>& sites,
                           const std::vector<Outage>& outages, bool shows_progress)
    : lab_(lab), load_(load), sites_(sites), shows_progress_(shows_progress) {
  for (const Outage& outage : outages) courses_.push_back({outage});
  for (Course& course : courses_) {
    events_.emplace(course.outage.from, [this, &course] { leave(course); });
    events_.emplace(course.outage.until, [this, &course] { come_back(course); });
  }
}

void OutageRunner::poll() {
  while (!events_.empty() && events_.begin()->first <= load_.run_time())
    events_.extract(events_.begin()).mapped()();
}

void OutageRunner::leave(Course& course) {
  std::vector<std::size_t> leaving;
  for (const std::size_t site : course.outage.sites) {
    if (!away_.contains(site)) leaving.push_back(site);
    away_.insert(site);
  }
  const std::vector<bool> is_cut_off = cut_off_now();
  course.left_at = load_.run_time();
  for (SegmentId segment = 0; segment < is_cut_off.size(); ++segment) {
    if (!is_cut_off[segment]) continue;
    note_drain(segment);
    load_.absence(segment).back_at = never;
  }
  set_away(leaving, true);
  show(course, "away");
}

void OutageRunner::come_back(Course& course) {
  std::vector<std::size_t> returning;
  for (const std::size_t site : course.outage.sites) {
    away_.extract(site);
    if (!away_.contains(site)) returning.push_back(site);
  }
  const std::vector<bool> is_cut_off = cut_off_now();
  course.back_at = load_.run_time();
  for (SegmentId segment = 0; segment < is_cut_off.size(); ++segment) {
    if (is_cut_off[segment] || load_.absence(segment).back_at != never) continue;
    load_.absence(segment).back_at = course.drained_at = course.back_at;
    returned_[segment] = &course;
  }
  set_away(returning, false);
  show(course, "back");
}

void OutageRunner::set_away(const std::vector<std::size_t>& sites, bool is_away) {
  std::vector<lab::Fault> faults;
  for (const std::size_t site : sites) {
    add_faults(lab_, sites_[site], is_away, faults);
    for (const SegmentId segment : sites_[site].guests) load_.absence(segment).is_unplugged = is_away;
  }
  if (!is_away && lab_.links() == lab::Links::kernel) {
    // A link between two sites stays cut until both are back.
    for (const std::size_t site : away_) add_faults(lab_, sites_[site], true, faults);
  }
  lab_.inject_together(faults);
}

std::vector<bool> OutageRunner::cut_off_now() const {
  std::vector<const Site*> away;
  away.reserve(away_.size());
  for (const std::size_t site : away_) away.push_back(&sites_[site]);
  return segments_cut_off(lab_.campus(), away);
}

void OutageRunner::note_drain(SegmentId segment) {
  if (const auto entry = returned_.extract(segment)) {
    Micros& drained_at = entry.mapped()->drained_at;
    drained_at = std::max<Micros>(drained_at, load_.absence(segment).backlog_saved_at);
  }
}

void OutageRunner::show(const Course& course, std::string_view event) const {
  if (!shows_progress_) return;
  const std::vector<std::size_t>& sites = course.outage.sites;
  fmt::print(stderr, "{:4} s {}: {}\n", load_.run_time() / second, event,
             sites.size() == 1 ? sites_[sites.front()].name : fmt::format("{} sites", sites.size()));
}

check::Figures OutageRunner::figures() {
  while (!returned_.empty()) note_drain(returned_.begin()->first);
  check::Figures list = check::Figures::array();
  for (const Course& course : courses_) {
    std::uint64_t sensors = 0;
    for (const std::size_t site : course.outage.sites) {
      for (const SegmentId segment : sites_[site].segments)
        sensors += lab_.campus().segments[segment].sensors.size();
    }
    list.push_back(
        {{"kind", name_of(course.outage.kind)},
         {"sites", course.outage.sites.size()},
         {"sensors", sensors},
         {"at_s", check::in_seconds(course.left_at - load_.board().terms.warm_up)},
         {"away_s", check::in_seconds(course.back_at - course.left_at)},
         {"drained_s",
          course.drained_at == never ? nullptr : check::in_seconds(course.drained_at - course.back_at)}});
  }
  return list;
}

}  // namespace grove::bench
