#include "results/summaries.h"

namespace grove {
namespace {

bool is_kept(const Timeline& timeline, std::size_t level) {
  return Summaries::lengths[level] >= Summaries::min_rounds_per_summary * timeline.period;
}

}  // namespace

void Summaries::forget_from(Round round) {
  forget_from_ = std::min(round, forget_from_.value_or(no_round));
  for (auto& done : done_below_) done = 0;
}

bool Summaries::step(const View& view) {
  if (forget_from_) {
    for (std::size_t level = 0; level < summary_levels; ++level) {
      file_.drop_summaries_from(level, view.timeline->window_of(*forget_from_, lengths[level]).first);
      done_below_[level] = file_.summarized_below(level);
    }
    forget_from_.reset();
  }
  for (std::size_t level = 0; level < summary_levels; ++level) {
    if (is_kept(*view.timeline, level) && step_level(view, level)) return true;
  }
  return false;
}

bool Summaries::step_level(const View& view, std::size_t level) {
  std::vector<Summary> made;
  Round done = done_below_[level];
  while (made.size() < max_summaries_per_step) {
    const Round next = reader_.catalog().next_occupied(overlap({done, no_round}, view.final_rounds()));
    const RoundRange window = view.timeline->window_of(next, lengths[level]);
    if (window.end > view.final_below) {
      done = std::max(done, view.timeline->window_of(std::min(next, view.final_below), lengths[level]).first);
      break;
    }
    made.push_back({level, window, std::vector<Totals>(view.campus().series.size())});
    add(view, level, {next, window.end}, made.back().totals);
    done = window.end;
  }
  file_.save_summaries(made);
  done_below_[level] = done;
  return made.size() == max_summaries_per_step;
}

std::vector<Totals> Summaries::total(const View& view, RoundRange rounds) const {
  std::vector<Totals> totals(view.campus().series.size());
  add(view, summary_levels, rounds, totals);
  // Checked last, because retention may have taken summaries away while they were being read.
  const Round first_kept = reader_.catalog().view().first_round;
  if (rounds.first < first_kept) throw RoundsGone(rounds.first, first_kept);
  return totals;
}

void Summaries::add(const View& view, std::size_t level_end, RoundRange rounds,
                    std::vector<Totals>& totals) const {
  if (rounds.empty()) return;
  if (level_end == 0 || !is_kept(*view.timeline, level_end - 1)) {
    if (!add_by_difference(view, rounds, totals)) reader_.add_up(view, rounds, totals);
    return;
  }
  const std::size_t level = level_end - 1;
  const RoundRange opening = view.timeline->window_of(rounds.first, lengths[level]);
  const RoundRange whole{
      opening.first == rounds.first ? opening.first : opening.end,
      std::min<Round>(view.timeline->window_of(rounds.end, lengths[level]).first, done_below_[level])};
  if (whole.empty()) {
    add(view, level, rounds, totals);
    return;
  }
  add(view, level, {rounds.first, whole.first}, totals);
  file_.add_summaries(level, whole, totals);
  add(view, level, {whole.end, rounds.end}, totals);
}

bool Summaries::add_by_difference(const View& view, RoundRange rounds, std::vector<Totals>& totals) const {
  const RoundRange window = view.timeline->window_of(rounds.first, lengths.front());
  const Round summarized_below = std::min<Round>(done_below_.front(), view.final_below);
  if (rounds.end > window.end || window.end > summarized_below || 2 * rounds.size() <= window.size())
    return false;
  std::vector<Totals> whole(totals.size());
  std::vector<Totals> others(totals.size());
  file_.add_summaries(0, window, whole);
  if (window.first < reader_.catalog().view().first_round) return false;  // Retention has reached it.
  try {
    reader_.add_up(view, {window.first, rounds.first}, others);
    reader_.add_up(view, {rounds.end, window.end}, others);
  } catch (const RoundsGone&) {
    return false;
  }
  for (std::size_t series = 0; series < totals.size(); ++series)
    totals[series] += whole[series] -= others[series];
  return true;
}

}  // namespace grove
