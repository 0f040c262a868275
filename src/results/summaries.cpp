#include "results/summaries.h"

#include "results/partial_totals.h"

namespace grove {
namespace {

// These bound a step's memory, and how long it keeps readers from the index file.
constexpr std::size_t max_step_cells = std::size_t{1} << 17;
constexpr std::size_t max_step_chapters = 64;

// Or summary_levels, if rounds are too long for any.
std::size_t shortest_level(const Timeline& timeline) {
  const Micros shortest = Summaries::min_rounds_per_summary * timeline.period;
  return std::ranges::lower_bound(summary_lengths, shortest) - summary_lengths.begin();
}

Round day_start(const Timeline& timeline, Round round) {
  return timeline.window_of(round, summary_lengths.back()).first;
}

// What some entries add to the windows of one level.
class Gains {
 public:
  Gains(const Timeline& timeline, std::size_t level) : timeline_(timeline), length_(summary_lengths[level]) {}

  const WindowTotals& windows() const { return windows_; }
  bool is_full() const { return windows_.size() * series_count() >= max_step_cells; }

  void add(const Partial& partial, RoundRange wanted) {
    const RoundRange rounds = overlap(partial.rounds, wanted);
    rows_.clear();
    while (rows_.size() < rounds.size()) {
      const Round next = rounds.first + rows_.size();
      if (next < window_.first || next >= window_.end) {
        window_ = timeline_.window_of(next, length_);
        row_ = windows_.try_emplace(window_.first, series_count()).first->second.data();
      }
      rows_.resize(std::min(window_.end, rounds.end) - rounds.first, row_);
    }
    add_partial(partial, rounds,
                [rows = rows_.data(), first = rounds.first](Round round) { return rows[round - first]; });
  }

 private:
  std::size_t series_count() const { return timeline_.campus->series.size(); }

  const Timeline& timeline_;
  Micros length_;
  WindowTotals windows_;
  RoundRange window_;  // The last one used, and its totals.
  Totals* row_ = nullptr;
  std::vector<Totals*> rows_;  // By round of the partial at hand.
};

}  // namespace

void Summaries::restore(const View& state, bool index_is_whole) {
  folds_.forget();
  sure_below_ = index_is_whole ? day_start(*state.timeline, state.final_below) : 0;
  const bool may_be_valid = index_is_whole && file_.summary_mark().settled_below <= sure_below_;
  const std::lock_guard lock(standing_mutex_);
  standing_ = may_be_valid ? Standing::unknown : Standing::invalid;
}

// A restart replays the same entries, unless an operator has cut the log and it has gone on another way.
Summaries::Standing Summaries::standing(const View& view) const {
  const std::lock_guard lock(standing_mutex_);
  if (standing_ != Standing::unknown) return standing_;
  const SummaryMark mark = file_.summary_mark();
  if (mark.next_entry == 0) {
    standing_ = Standing::valid;
  } else if (view.applied + 1 >= mark.chapter_end) {
    const std::vector<Chapter> found = reader_.catalog().chapters_from(mark.chapter_end - 1, 1);
    const bool is_same =
        !found.empty() && found[0].end == mark.chapter_end && found[0].written_unix == mark.written_unix;
    standing_ = is_same ? Standing::valid : Standing::invalid;
  } else if (view.written_unix > mark.written_unix) {
    standing_ = Standing::invalid;
  }
  return standing_;
}

void Summaries::start_again(const View& view) {
  const SummaryMark mark = file_.summary_mark();
  const Round whole_below = std::max(mark.settled_below, day_start(*view.timeline, mark.final_before));
  file_.reset_summaries(std::min(whole_below, sure_below_));
  const std::lock_guard lock(standing_mutex_);
  standing_ = Standing::valid;
}

bool Summaries::step(const View& view) {
  const std::size_t level = shortest_level(*view.timeline);
  if (level == summary_levels || standing(view) == Standing::unknown) return false;
  if (standing(view) == Standing::invalid) start_again(view);

  SummaryMark mark = file_.summary_mark();
  folds_.begin_step(view, mark);
  std::vector<Chapter> chapters = reader_.catalog().chapters_from(mark.next_entry, max_step_chapters + 1);
  // The last of the view may still grow.
  std::erase_if(chapters, [&](const Chapter& chapter) { return chapter.end > view.applied; });
  if (chapters.empty()) return false;

  const RoundRange rounds{std::max(mark.settled_below, view.first_round), no_round};
  Gains gains(*view.timeline, level);
  const auto take = [&](const Chapter& chapter) {
    const LogIndex first = mark.next_entry;
    mark = {mark.settled_below, first, chapter.end, chapter.written_unix, chapter.final_before};
    bool has_room = true;
    reader_.for_each_entry(chapter, rounds, first, [&](const DecodedEntry& entry) {
      has_room = !gains.is_full();
      if (!has_room) return false;
      for (const Partial& partial : entry.partials) gains.add(partial, rounds);
      folds_.add(entry);
      mark.next_entry = entry.index + 1;
      return true;
    });
    if (!has_room) return false;
    mark.next_entry = chapter.end;
    return !gains.is_full();
  };
  const bool took_all = std::ranges::all_of(chapters, take);
  file_.grow_summaries(*view.timeline, level, gains.windows(), mark);
  folds_.end_step(mark);
  return !took_all || chapters.size() >= max_step_chapters;
}

std::vector<Totals> Summaries::total(const View& view, RoundRange rounds) const {
  std::vector<Totals> totals(view.campus().series.size());
  if (standing(view) == Standing::valid) {
    add(view, summary_levels, overlap(rounds, {0, view.reached}), totals);
  } else {
    reader_.add_up(view, rounds, totals);
  }
  // Checked last, because retention may have taken summaries away while they were being read.
  const Round first_kept = reader_.catalog().view().first_round;
  if (rounds.first < first_kept) throw RoundsGone(rounds.first, first_kept);
  return totals;
}

void Summaries::add(const View& view, std::size_t level_end, RoundRange rounds,
                    std::vector<Totals>& totals) const {
  if (rounds.empty()) return;
  if (level_end <= shortest_level(*view.timeline)) {
    if (level_end != 0 || !add_by_difference(view, rounds, totals)) reader_.add_up(view, rounds, totals);
    return;
  }
  const std::size_t level = level_end - 1;
  const RoundRange whole = view.timeline->whole_windows(rounds, summary_lengths[level]);
  add(view, level, {rounds.first, whole.first}, totals);
  if (!whole.empty()) add_whole_windows(view, level, whole, totals);
  add(view, level, {whole.end, rounds.end}, totals);
}

void Summaries::add_whole_windows(const View& view, std::size_t level, RoundRange rounds,
                                  std::vector<Totals>& totals) const {
  view.step();
  std::vector<Totals> before;
  if (view.campus().has_extremes()) before = totals;
  const SummaryMark mark = file_.read_summaries(level, rounds, totals);
  const RoundRange unsettled = overlap(rounds, {mark.settled_below, no_round});
  if (mark.next_entry <= view.applied + 1) {
    reader_.add_up(view, unsettled, totals, mark.next_entry);
    return;
  }
  // The summaries have overtaken a slow reader's view.
  View later = reader_.catalog().view();
  later.pace = view.pace;
  later.applied = mark.next_entry - 1;
  std::vector<Totals> excess(later.campus().series.size());
  reader_.add_up(later, overlap(unsettled, {view.final_below, no_round}), excess, view.applied + 1);
  for (std::size_t series = 0; series < before.size(); ++series) {
    if (!totals[series].extremes.may_come_from(excess[series].extremes)) continue;
    // An extreme cannot be subtracted, so the window that holds it is narrowed down and read from the log.
    totals = std::move(before);
    return add_in_parts(view, level, rounds, totals);
  }
  subtract_by_series(totals, excess);
}

void Summaries::add_in_parts(const View& view, std::size_t level, RoundRange rounds,
                             std::vector<Totals>& totals) const {
  const RoundRange middle =
      view.timeline->window_of(rounds.first + rounds.size() / 2, summary_lengths[level]);
  if (middle == rounds) return add(view, level, rounds, totals);
  const Round split = middle.first == rounds.first ? middle.end : middle.first;
  add_whole_windows(view, level, {rounds.first, split}, totals);
  add_whole_windows(view, level, {split, rounds.end}, totals);
}

bool Summaries::add_by_difference(const View& view, RoundRange rounds, std::vector<Totals>& totals) const {
  const RoundRange window = view.timeline->window_of(rounds.first, summary_lengths.front());
  if (rounds.end > window.end || 2 * rounds.size() <= window.size() || view.campus().has_extremes())
    return false;
  std::vector<Totals> whole(totals.size());
  std::vector<Totals> others(totals.size());
  try {
    add_whole_windows(view, 0, window, whole);
    reader_.add_up(view, {window.first, rounds.first}, others);
    reader_.add_up(view, {rounds.end, window.end}, others);
  } catch (const RoundsGone&) {
    return false;  // Retention has reached the window, if not `rounds`.
  }
  if (window.first < reader_.catalog().view().first_round) return false;
  subtract_by_series(whole, others);
  add_by_series(totals, whole);
  return true;
}

}  // namespace grove
