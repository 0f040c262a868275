#include "results/catalog.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace grove {

Catalog::Catalog(IndexFile& file) : file_(file) {
  if (const auto last = file_.last_chapter_from(no_round)) indexed_through_ = last->end - 1;
}

void Catalog::restore(const View& state, LogIndex first_in_log) {
  std::optional<Chapter> open;
  if (state.applied <= indexed_through_ && file_.oldest_index() >= first_in_log) {
    open = file_.last_chapter_from(state.applied);
  }
  // Without the chapters up to here, any round that had begun may lack some of its partials.
  const Round first_round = open ? file_.first_round() : state.reached;

  const std::lock_guard lock(mutex_);
  view_ = state;
  view_.first_round = first_round;
  recent_.clear();
  changed_ = true;
  droppable_before_ = 0;
  if (!open) {
    unsaved_from_ = reached_before_recent_ = indexed_through_ = 0;
    return;
  }
  open->end = std::min(open->end, state.applied + 1);
  open->final_after = state.final_below;
  std::erase_if(open->rejected, [&](const auto& rejection) { return rejection.index > state.applied; });
  unsaved_from_ = open->first;
  view_.reached = reached_before_recent_ = open->reached;
  indexed_through_ = state.applied;
  recent_.push_back(std::move(*open));
}

void Catalog::append(const Entry& entry, const std::shared_ptr<const Timeline>& timeline) {
  std::unique_lock lock(mutex_);
  if (entry.opens_chapter) {
    recent_.push_back({.first = entry.index, .final_before = view_.final_below, .reached = view_.reached});
  }
  for (const RoundRange rounds : entry.accepted) view_.reached = std::max(view_.reached, rounds.end);
  if (recent_.empty()) {
    // The log was cut inside this chapter, so the rest of it cannot be decoded.
    view_.first_round = view_.reached;
  } else {
    Chapter& open = recent_.back();
    open.end = entry.index + 1;
    open.final_after = entry.final_below;
    open.written_unix = entry.unix_time;
    for (const RoundRange rounds : entry.accepted) open.add_span(rounds);
    for (const std::uint32_t position : entry.rejected) open.rejected.push_back({entry.index, position});
  }
  const bool advanced = entry.final_below != view_.final_below;
  view_.applied = entry.index;
  view_.final_below = entry.final_below;
  if (view_.timeline != timeline) view_.timeline = timeline;
  changed_ = true;
  lock.unlock();
  if (advanced) advanced_.notify_all();
}

void Catalog::save() {
  std::unique_lock lock(mutex_);
  if (!changed_) return;
  const LogIndex replace_from = unsaved_from_;
  const View saved = view_;
  const std::vector<Chapter> chapters(std::ranges::lower_bound(recent_, replace_from, {}, &Chapter::first),
                                      recent_.end());
  lock.unlock();
  file_.save_chapters(replace_from, chapters, saved.first_round);
  lock.lock();
  changed_ = view_.applied != saved.applied;
  if (chapters.empty()) return;
  unsaved_from_ = chapters.back().first;
  indexed_through_ = chapters.back().end - 1;
  while (recent_.size() > max_saved_chapters_in_memory && recent_.front().first < unsaved_from_) {
    reached_before_recent_ = recent_.front().reached;
    recent_.pop_front();
  }
}

void Catalog::drop_rounds_final_before(Micros unix_time) {
  Round first_round = file_.final_below_at(unix_time);
  {
    const std::lock_guard lock(mutex_);
    if (first_round <= view_.first_round && droppable_before_ != 0) return;
    first_round = view_.first_round = std::max(view_.first_round, first_round);
  }
  file_.drop_before(first_round);
  droppable_before_ = file_.oldest_index();
}

View Catalog::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

View Catalog::wait_for_final(Round round, Micros timeout) const {
  std::unique_lock lock(mutex_);
  advanced_.wait_for(lock, std::chrono::microseconds(timeout), [&] { return view_.final_below > round; });
  return view_;
}

void Catalog::scan(Round round, const std::function<bool(const Chapter&)>& visit) const {
  std::unique_lock lock(mutex_);
  LogIndex next = 0;
  bool wants_more = true;
  // Chapters may leave memory while the file is being read.
  while (wants_more && round < reached_before_recent_ && next < recent_.front().first) {
    const LogIndex first = std::exchange(next, recent_.front().first);
    lock.unlock();
    wants_more = file_.scan_chapters(round, first, next, visit);
    lock.lock();
  }
  if (round < view_.first_round) throw RoundsGone(round, view_.first_round);
  auto chapter = std::ranges::upper_bound(recent_, round, {}, &Chapter::reached);
  for (; wants_more && chapter != recent_.end(); ++chapter) wants_more = visit(*chapter);
}

std::vector<Chapter> Catalog::chapters_of(RoundRange rounds) const {
  std::vector<Chapter> found;
  scan(rounds.first, [&](const Chapter& chapter) {
    if (chapter.touches(rounds)) found.push_back(chapter);
    return chapter.final_before < rounds.end;
  });
  return found;
}

std::vector<RoundRange> Catalog::occupied(RoundRange rounds) const {
  std::vector<RoundRange> parts;
  scan(rounds.first, [&](const Chapter& chapter) {
    for (const RoundRange span : chapter.spans) unite(parts, overlap(span, rounds));
    return chapter.final_before < rounds.end;
  });
  return parts;
}

Round Catalog::next_occupied(RoundRange rounds) const {
  scan(rounds.first, [&](const Chapter& chapter) {
    for (const RoundRange span : chapter.spans) {
      if (const RoundRange common = overlap(span, rounds); !common.empty()) rounds.end = common.first;
    }
    return !rounds.empty() && chapter.final_before < rounds.end;
  });
  return rounds.end;
}

}  // namespace grove
