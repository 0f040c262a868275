#pragma once

#include <set>

#include "lab/bench/sites.h"
#include "lab/bench/troubled_load.h"
#include "lab/check/figures.h"
#include "lab/cluster/lab.h"
#include "lab/load/load.h"

namespace grove::bench {

// Takes sites of a loaded lab away and brings them back. Kernel links are cut. Paced ones cannot be, so the
// site's relays at their ends are paused.
class OutageRunner {
 public:
  // Keeps the references.
  OutageRunner(lab::Lab& lab, load::Load& load, const std::vector<Site>& sites,
               const std::vector<Outage>& outages, bool shows_progress);

  // Once the load has ended, it brings back all that are away.
  void poll();
  // An entry for each outage. Call it after the last verdict.
  check::Figures figures();

 private:
  // An outage as it really went.
  struct Course {
    Outage outage;
    Micros left_at = 0;
    Micros back_at = 0;
    Micros drained_at = never;  // It stays so if another outage keeps all its segments cut off.
  };

  void leave(Course& course);
  void come_back(Course& course);
  void set_away(const std::vector<std::size_t>& sites, bool is_away);
  std::vector<bool> cut_off_now() const;
  void note_drain(SegmentId segment);
  void show(const Course& course, std::string_view event) const;

  lab::Lab& lab_;
  load::Load& load_;
  const std::vector<Site>& sites_;
  const bool shows_progress_;
  std::vector<Course> courses_;
  std::multimap<Micros, std::function<void()>> events_;
  std::multiset<std::size_t> away_;        // A site is here once for each outage that it is in.
  std::map<SegmentId, Course*> returned_;  // What each segment last came back from.
};

}  // namespace grove::bench
