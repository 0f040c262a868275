#include "results/catalog.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace grove {

Catalog::Catalog(IndexFile& file) : file_(file) {
  if (const auto last = file_.last_chapter_from(no_round)) indexed_through_ = last->end - 1;
}

bool Catalog::restore(const View& state, LogIndex first_in_log) {
  std::optional<Chapter> open;
  if (state.applied <= indexed_through_ && file_.oldest_index() >= first_in_log) {
    open = file_.last_chapter_from(state.applied);
  }
  // Without the chapters up to here, any round that had begun may lack some of its partials.
  const Round first_round = std::max(state.first_round, open ? file_.first_round() : state.reached);

  const std::lock_guard lock(mutex_);
  view_ = state;
  view_.first_round = first_round;
  recent_.clear();
  changed_ = true;
  droppable_before_ = 0;
  if (!open) {
    unsaved_from_ = reached_before_recent_ = indexed_through_ = 0;
    return false;
  }
  open->end = std::min(open->end, state.applied + 1);
  open->final_after = state.final_below;
  std::erase_if(open->rejected, [&](const auto& rejection) { return rejection.index > state.applied; });
  unsaved_from_ = open->first;
  view_.reached = reached_before_recent_ = open->reached;
  indexed_through_ = state.applied;
  recent_.push_back(std::move(*open));
  return true;
}

void Catalog::append(const Entry& entry, const std::shared_ptr<const Timeline>& timeline) {
  std::unique_lock lock(mutex_);
  if (entry.opens_chapter) {
    recent_.push_back({.first = entry.index, .final_before = view_.final_below, .reached = view_.reached});
  }
  for (const RoundRange rounds : entry.accepted) view_.reached = std::max(view_.reached, rounds.end);
  if (recent_.empty()) {
    // The log was cut inside this chapter, so the rest of it cannot be decoded.
    view_.first_round = std::max(view_.first_round, view_.reached);
  } else {
    Chapter& open = recent_.back();
    open.end = entry.index + 1;
    open.final_after = entry.final_below;
    open.written_unix = entry.unix_time;
    for (const RoundRange rounds : entry.accepted) open.add_span(rounds);
    for (const std::uint32_t position : entry.rejected) open.rejected.push_back({entry.index, position});
  }
  const bool advanced = entry.final_below != view_.final_below;
  if (advanced || view_.present_end <= view_.final_below || view_.waiting_since == 0)
    view_.waiting_since = entry.unix_time;
  view_.waiting_since =
      std::min(view_.waiting_since, entry.unix_time);  // A new leader's clock may be behind.
  view_.applied = entry.index;
  view_.snapshot = entry.snapshot;
  view_.written_unix = entry.unix_time;
  view_.final_below = entry.final_below;
  view_.present_end = entry.present_end;
  if (view_.timeline != timeline) view_.timeline = timeline;
  changed_ = true;
  lock.unlock();
  if (advanced) advanced_.notify_all();
}

void Catalog::set_complete_below(std::vector<Round> by_series) {
  auto shared = std::make_shared<const std::vector<Round>>(std::move(by_series));
  const std::lock_guard lock(mutex_);
  view_.complete_below = std::move(shared);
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

void Catalog::drop_before(Round first_round) {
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

LogIndex Catalog::filed_before(RoundRange rounds) const {
  return !rounds.empty() && rounds.first < reached_before_recent_ ? recent_.front().first : 0;
}

void Catalog::require_kept(RoundRange rounds) const {
  const std::lock_guard lock(mutex_);
  if (rounds.first < view_.first_round) throw RoundsGone(rounds.first, view_.first_round);
}

std::vector<Chapter> Catalog::chapters_from(LogIndex entry, std::size_t most) const {
  std::unique_lock lock(mutex_);
  if (recent_.empty()) return {};
  // Until the first save after a restore, the file may hold chapters of a log that is gone.
  const LogIndex filed = unsaved_from_ == 0 ? 0 : recent_.front().first;
  std::vector<Chapter> newer;
  for (auto chapter = std::ranges::upper_bound(recent_, entry, {}, &Chapter::end);
       chapter != recent_.end() && newer.size() < most; ++chapter) {
    newer.push_back(*chapter);
  }
  lock.unlock();
  std::vector<Chapter> found =
      entry < filed ? file_.chapters_in({entry, filed}, most) : std::vector<Chapter>();
  newer.resize(std::min(newer.size(), most - found.size()));
  std::ranges::move(newer, std::back_inserter(found));
  return found;
}

std::vector<Chapter> Catalog::chapters_of(RoundRange rounds, LogIndex first_entry) const {
  std::vector<Chapter> found;
  std::unique_lock lock(mutex_);
  const LogIndex filed = filed_before(rounds);
  const auto first = std::max(std::ranges::upper_bound(recent_, rounds.first, {}, &Chapter::reached),
                              std::ranges::upper_bound(recent_, first_entry, {}, &Chapter::end));
  std::copy_if(first, recent_.end(), std::back_inserter(found),
               [&](const Chapter& chapter) { return chapter.touches(rounds); });
  lock.unlock();
  if (first_entry < filed) {
    const std::vector<Chapter> older = file_.chapters_of(rounds, {first_entry, filed});
    found.insert(found.begin(), older.begin(), older.end());
  }
  require_kept(rounds);
  return found;
}

std::vector<RoundRange> Catalog::occupied(RoundRange rounds) const {
  std::vector<RoundRange> parts;
  for (const Chapter& chapter : chapters_of(rounds)) {
    for (const RoundRange span : chapter.spans) unite(parts, overlap(span, rounds));
  }
  return parts;
}

Round Catalog::next_occupied(RoundRange rounds) const {
  std::unique_lock lock(mutex_);
  for (auto chapter = std::ranges::upper_bound(recent_, rounds.first, {}, &Chapter::reached);
       chapter != recent_.end() && !rounds.empty() && chapter->final_before < rounds.end; ++chapter) {
    for (const RoundRange span : chapter->spans) {
      if (const RoundRange common = overlap(span, rounds); !common.empty()) rounds.end = common.first;
    }
  }
  const LogIndex filed = filed_before(rounds);
  lock.unlock();
  if (filed != 0) rounds.end = file_.next_occupied(rounds, filed);
  require_kept(rounds);
  return rounds.end;
}

}  // namespace grove
