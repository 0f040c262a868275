#include "results/chapter_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "protocol/ledger/log_entry.h"
#include "results/view.h"

namespace grove {
namespace {

// Half of the processors stay free for saving readings.
std::size_t max_read_ahead() {
  static const std::size_t most =
      std::min<std::size_t>(ChapterCache::max_chapters / 2, std::thread::hardware_concurrency() / 2);
  return most;
}

}  // namespace

struct ChapterCache::Decoded {
  explicit Decoded(LogIndex chapter_first) : first(chapter_first), end(chapter_first) {}

  void take(LogIndex index, ByteView bytes, const Chapter& chapter, const Campus* campus) {
    LogEntry entry = reader.read(bytes, campus);
    for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
      if (std::ranges::binary_search(chapter.rejected, Chapter::Rejection{index, position})) continue;
      if (auto* own = std::get_if<Partial>(&entry.commands[position])) {
        accepted.push_back(std::make_shared<LoggedPartial>(index, std::move(*own)));
        continue;
      }
      for_each_partial(entry.commands[position], [&](const Partial& partial) {
        accepted.push_back(std::make_shared<LoggedPartial>(index, partial));
      });
    }
    end = index + 1;
  }

  bool awaits_reader() const { return is_read_ahead && idle_checks == 0; }

  const LogIndex first;

  // Under the cache's mutex.
  unsigned idle_checks = 0;
  bool is_read_ahead = false;
  LogIndex visited_end = 0;
  std::size_t place_in_run = 0;  // Of chapters that were visited one after another, from 1.

  std::mutex mutex;
  LogIndex end;
  EntryReader reader;
  std::vector<std::shared_ptr<const LoggedPartial>> accepted;
};

std::shared_ptr<ChapterCache::Decoded> ChapterCache::find_or_add(LogIndex first,
                                                                 std::shared_ptr<Decoded>& evicted) {
  const auto found = std::ranges::find(decoded_, first, &Decoded::first);
  if (found != decoded_.end()) {
    decoded_.splice(decoded_.begin(), decoded_, found);
  } else {
    decoded_.push_front(std::make_shared<Decoded>(first));
  }
  decoded_.front()->idle_checks = 0;
  if (decoded_.size() > max_chapters) {
    auto oldest = std::prev(decoded_.end());
    while ((*oldest)->awaits_reader() && oldest != std::next(decoded_.begin())) --oldest;
    evicted = std::move(*oldest);
    decoded_.erase(oldest);
  }
  return decoded_.front();
}

bool ChapterCache::decode(Decoded& decoded, const Chapter& chapter, const Campus* campus) const {
  const auto take = [&](LogIndex index, ByteView bytes) { decoded.take(index, bytes, chapter, campus); };
  return decoded.end >= chapter.end || log_.read(decoded.end, chapter.end, take);
}

std::size_t ChapterCache::note_visit(const Chapter& chapter) {
  std::shared_ptr<Decoded> evicted;
  const std::lock_guard lock(mutex_);
  Decoded& visited = *find_or_add(chapter.first, evicted);
  visited.visited_end = chapter.end;
  visited.is_read_ahead = false;
  if (visited.place_in_run != 0) return 0;
  const auto before = std::ranges::find(decoded_, chapter.first, &Decoded::visited_end);
  visited.place_in_run = before == decoded_.end() ? 1 : (*before)->place_in_run + 1;
  // Any short read may cross from one chapter into the next.
  return std::min(2 * (std::max<std::size_t>(visited.place_in_run, 2) - 2), max_read_ahead());
}

void ChapterCache::decode_soon(std::span<const Chapter> chapters,
                               const std::shared_ptr<const Campus>& campus) {
  const std::lock_guard lock(mutex_);
  std::erase_if(decoding_, [](const std::future<void>& work) {
    return work.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  for (const Chapter& chapter : chapters) {
    if (std::ranges::count(decoded_, chapter.first, &Decoded::first) != 0) continue;
    const std::size_t waiting = std::ranges::count_if(decoded_, &Decoded::awaits_reader);
    if (std::max(waiting, decoding_.size()) > max_read_ahead()) return;
    std::shared_ptr<Decoded> evicted;
    const std::shared_ptr<Decoded> decoded = find_or_add(chapter.first, evicted);
    decoded->is_read_ahead = true;
    // The thread frees the chapter that made room, too, and then reuses its memory.
    auto work = [this, decoded, chapter, campus, old = std::move(evicted)]() mutable {
      old.reset();
      try {
        const std::lock_guard chapter_lock(decoded->mutex);
        decode(*decoded, chapter, campus.get());
      } catch (const std::exception& error) {
        spdlog::warn("cannot read ahead in the log: {}", error.what());  // A reader will meet it too.
      }
    };
    decoding_.push_back(std::async(std::launch::async, std::move(work)));
  }
}

std::vector<std::shared_ptr<const LoggedPartial>> ChapterCache::partials(const Chapter& chapter,
                                                                         RoundRange rounds,
                                                                         const Campus* campus) {
  std::shared_ptr<Decoded> evicted;
  std::unique_lock cache_lock(mutex_);
  const std::shared_ptr<Decoded> decoded = find_or_add(chapter.first, evicted);
  cache_lock.unlock();
  const std::lock_guard lock(decoded->mutex);
  if (!decode(*decoded, chapter, campus)) throw RoundsGone(rounds.first, chapter.reached);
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
