#pragma once

#include "model/campus/tag_limit.h"
#include "results/view.h"

namespace grove {

// It names nothing of the campus, since the limited reader gets it.
class SplitSeries : public UserError {
 public:
  SplitSeries()
      : UserError(
            "since an edit, a series adds up this token's sensors with others, so it can read nothing: "
            "the operator must add its tags to the campus's group_by") {}
};

// What a reader may read.
struct VisibleSeries {
  // Everything if there is no limit. Throws SplitSeries.
  VisibleSeries(const Timeline& timeline, const TagChoice* limit);

  // In any round, or in this one.
  bool has(SeriesId id) const { return !is_limited || series[id]; }
  bool has_in(Round round, SeriesId id) const {
    return has(id) && !(hidden.contains(id) && hidden.at(id).contains(round));
  }
  // Whether it may know the present state of the series' sensors.
  bool has_now(SeriesId id) const { return has_in(no_round - 1, id); }
  // Throws UserError if the owners of any of them are unknown.
  void require_known(RoundRange rounds) const;
  // Likewise, and if they start before `first`.
  void require(RoundRange rounds) const;
  // Like require_known(), and if the limit hides readings of the reader's own in complete rounds of these
  // series.
  void require_whole(const View& view, RoundRange rounds, std::span<const SeriesId> chosen) const;
  // Where a query starts that names no rounds: after those of unknown owners, unless a reading comes first.
  Round first_unasked(const View& view) const;
  // Tells of rounds that answers lack. Mostly empty.
  std::string hint() const;

  bool is_limited;
  std::vector<bool> series;
  Round first = 0;  // Earlier rounds of these series have readings of other sensors too.
  HiddenRounds hidden;
  HiddenRounds mixed;  // Those from `first` on in which the reader had sensors in the series too.
  RoundSet unknown;    // Any series may have been the reader's in these, or another's. They are hidden.
};

// The rounds at which a series may pass from one value of a tag to another, in no order.
std::vector<Round> changes_of_hands(const View& view);

// So that not even the times of others' readings show. Throws SplitSeries.
void keep_to_limit(View& view, const TagChoice* limit);

}  // namespace grove
