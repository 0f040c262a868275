#include "results/chapter_cache.h"

#include <algorithm>

#include "protocol/ledger/log_entry.h"
#include "results/view.h"

namespace grove {

struct ChapterCache::Decoded {
  explicit Decoded(LogIndex chapter_first) : first(chapter_first), end(chapter_first) {}

  void take(LogIndex index, ByteView bytes, const Chapter& chapter, const Campus* campus) {
    LogEntry entry = reader.read(bytes, campus);
    for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
      if (std::ranges::binary_search(chapter.rejected, Chapter::Rejection{index, position})) continue;
      for_each_partial(entry.commands[position], [&](const Partial& partial) {
        accepted.push_back(std::make_shared<LoggedPartial>(index, partial));
      });
    }
    end = index + 1;
  }

  const LogIndex first;
  unsigned idle_checks = 0;  // Under the cache's mutex.
  std::mutex mutex;
  LogIndex end;
  EntryReader reader;
  std::vector<std::shared_ptr<const LoggedPartial>> accepted;
};

std::shared_ptr<ChapterCache::Decoded> ChapterCache::find_or_add(LogIndex first) {
  std::shared_ptr<Decoded> evicted;  // Freed after the lock.
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(decoded_, first, &Decoded::first);
  if (found != decoded_.end()) {
    decoded_.splice(decoded_.begin(), decoded_, found);
  } else {
    decoded_.push_front(std::make_shared<Decoded>(first));
  }
  decoded_.front()->idle_checks = 0;
  if (decoded_.size() > max_chapters) {
    evicted = std::move(decoded_.back());
    decoded_.pop_back();
  }
  return decoded_.front();
}

std::vector<std::shared_ptr<const LoggedPartial>> ChapterCache::partials(const Chapter& chapter,
                                                                         RoundRange rounds,
                                                                         const Campus* campus) {
  const std::shared_ptr<Decoded> decoded = find_or_add(chapter.first);
  const std::lock_guard lock(decoded->mutex);
  const auto take = [&](LogIndex index, ByteView bytes) { decoded->take(index, bytes, chapter, campus); };
  if (decoded->end < chapter.end && !log_.read(decoded->end, chapter.end, take)) {
    throw RoundsGone(rounds.first, chapter.reached);
  }
  std::vector<std::shared_ptr<const LoggedPartial>> found;
  for (const auto& logged : decoded->accepted) {
    if (!overlap(logged->partial.rounds, rounds).empty()) found.push_back(logged);
  }
  return found;
}

void ChapterCache::drop_idle() {
  std::list<std::shared_ptr<Decoded>> dropped;  // Freed after the lock.
  const std::lock_guard lock(mutex_);
  for (const std::shared_ptr<Decoded>& decoded : decoded_) ++decoded->idle_checks;
  // The last one read stays, for a follower of rounds that are minutes apart.
  while (decoded_.size() > 1 && decoded_.back()->idle_checks > max_idle_checks) {
    dropped.splice(dropped.begin(), decoded_, std::prev(decoded_.end()));
  }
}

void ChapterCache::clear() {
  const std::lock_guard lock(mutex_);
  decoded_.clear();
}

}  // namespace grove
