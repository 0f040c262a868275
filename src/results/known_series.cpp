#include "results/known_series.h"

#include "model/campus/limits.h"
#include "results/series_index.h"

namespace grove {

RankedSeries RankedSeries::of(const View& view) {
  SeriesIndex& index = *view.timeline->index;
  RankedSeries series{
      view.timeline->history, view.visible,
      view.visible ? name_checks(view.campus(), *view.visible) : index.all_name_checks(view.campus())};
  for (const SeriesId end : index.series_ends(view.campus())) {
    const std::size_t size = series.rank_of(end);
    if (series.sizes.empty() || series.sizes.back() != size) series.sizes.push_back(size);
  }
  series.forks = view.timeline->forks;
  return series;
}

std::size_t RankedSeries::rank_of(SeriesId id) const {
  return visible ? std::ranges::lower_bound(*visible, id) - visible->begin() : id;
}

KnownSeries::KnownSeries(const RankedSeries& series) : history_(series.history) {
  for (const std::size_t size : std::span(series.sizes).last(std::min(max_marks, series.sizes.size())))
    marks_.push_back({size, (*series.checks)[size]});
}

KnownSeries::KnownSeries(ByteReader& in) : history_(in.number()), marks_(in.number(max_marks)) {
  for (Mark& mark : marks_) mark = {in.number(max_series), in.number()};
  require_format(!marks_.empty() && std::ranges::is_sorted(marks_, {}, &Mark::size), "it has wrong marks");
}

void KnownSeries::save(ByteWriter& out) const {
  out.number(history_);
  out.number(marks_.size());
  for (const Mark& mark : marks_) {
    out.number(mark.size);
    out.number(mark.check);
  }
}

std::size_t KnownSeries::shared_with(const RankedSeries& series) const {
  const auto fits = [&](const Mark& mark) {
    return mark.size <= series.size() && mark.check == (*series.checks)[mark.size];
  };
  const auto misfit = std::ranges::find_if_not(marks_, fits);
  if (misfit == marks_.end()) return size();
  if (history_ == series.history) {
    // An edit may respell a name. Only a token's ranks can shift, as when a floor changes hands.
    if (!series.visible && size() <= series.size()) return size();
  } else if (misfit != marks_.begin()) {
    return std::prev(misfit)->size;
  } else if (const auto fork = fork_from(history_, series.forks);
             fork && series.rank_of(fork->series) < misfit->size) {
    return series.rank_of(fork->series);  // The backup is older than all marks.
  }
  throw id_of_other_series();
}

UserError id_of_other_series() {
  return UserError("that event's id is not of the series that this token now reads: start from a round");
}

}  // namespace grove
