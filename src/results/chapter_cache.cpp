#include "results/chapter_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "results/view.h"

namespace grove {
namespace {

constexpr std::size_t max_read_ahead = ChapterCache::max_chapters / 2;

}  // namespace

struct ChapterCache::Decoded {
  explicit Decoded(LogIndex chapter_first) : first(chapter_first), end(chapter_first) {}

  bool awaits_reader() const { return is_read_ahead && idle_checks == 0; }
  bool is_full() const { return bytes >= max_chapter_bytes; }

  const LogIndex first;
  std::atomic<std::size_t> bytes = 0;

  // Under the cache's mutex.
  unsigned idle_checks = 0;
  bool is_read_ahead = false;
  LogIndex visited_end = 0;
  std::size_t place_in_run = 0;  // Of chapters that were visited one after another, from 1.

  std::mutex mutex;
  LogIndex end;
  ChapterDecoder decoder;
  std::vector<std::shared_ptr<const DecodedEntry>> entries;
};

std::shared_ptr<ChapterCache::Decoded> ChapterCache::find_or_add(LogIndex first) {
  const auto found = std::ranges::find(decoded_, first, &Decoded::first);
  if (found != decoded_.end()) {
    decoded_.splice(decoded_.begin(), decoded_, found);
  } else {
    decoded_.push_front(std::make_shared<Decoded>(first));
  }
  decoded_.front()->idle_checks = 0;
  return decoded_.front();
}

std::size_t ChapterCache::held_bytes() const {
  std::size_t bytes = 0;
  for (const std::shared_ptr<Decoded>& decoded : decoded_) bytes += decoded->bytes;
  return bytes;
}

void ChapterCache::shrink_to_limits() {
  Chapters evicted;  // Freed after the lock.
  const std::lock_guard lock(mutex_);
  while (decoded_.size() > 1 && (decoded_.size() > max_chapters || held_bytes() > max_bytes)) {
    auto oldest = std::prev(decoded_.end());
    while ((*oldest)->awaits_reader() && oldest != std::next(decoded_.begin())) --oldest;
    evicted.splice(evicted.end(), decoded_, oldest);
  }
}

bool ChapterCache::decode(Decoded& decoded, const Chapter& chapter, const Campus* campus) const {
  const auto take = [&](LogIndex index, ByteView bytes) {
    if (decoded.is_full()) return;
    decoded.entries.push_back(
        std::make_shared<DecodedEntry>(decoded.decoder.decode(chapter, index, bytes, campus)));
    decoded.bytes = decoded.decoder.decoded_bytes();
    decoded.end = index + 1;
  };
  return decoded.end >= chapter.end || decoded.is_full() || log_.read(decoded.end, chapter.end, take);
}

bool ChapterCache::is_oversized(const Chapter& chapter) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(decoded_, chapter.first, &Decoded::first);
  return found != decoded_.end() && (*found)->is_full();
}

std::size_t ChapterCache::note_visit(const Chapter& chapter) {
  const std::lock_guard lock(mutex_);
  Decoded& visited = *find_or_add(chapter.first);
  visited.visited_end = chapter.end;
  visited.is_read_ahead = false;
  if (visited.place_in_run != 0) return 0;
  const auto before = std::ranges::find(decoded_, chapter.first, &Decoded::visited_end);
  visited.place_in_run = before == decoded_.end() ? 1 : (*before)->place_in_run + 1;
  // Any short read may cross from one chapter into the next.
  if (visited.place_in_run <= 2) return 0;
  const std::size_t room = max_bytes / 2 / std::max<std::size_t>(1, (*before)->bytes);
  return std::min({2 * (visited.place_in_run - 2), max_read_ahead, room});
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
    if (std::max(waiting, decoding_.size()) > max_read_ahead || !turns_.take_spare()) return;
    std::unique_ptr<Turns, decltype([](Turns* turns) { turns->give_back(); })> spare_turn(&turns_);
    std::shared_ptr<Decoded> added = find_or_add(chapter.first);
    added->is_read_ahead = true;
    // The future keeps its function until it is erased, so that gives up what it holds.
    auto work = [this, chapter, campus, added = std::move(added), spare = std::move(spare_turn)]() mutable {
      const auto turn = std::move(spare);
      const std::shared_ptr<Decoded> decoded = std::move(added);
      shrink_to_limits();  // This thread frees what makes room, and then reuses its memory.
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

void ChapterCache::for_each_entry(const Chapter& chapter, RoundRange rounds, LogIndex first_entry,
                                  const Campus* campus, const Visit& visit) {
  const auto is_wanted = [&](const DecodedEntry& entry) {
    return entry.index >= first_entry && entry.index < chapter.end && !overlap(entry.rounds, rounds).empty();
  };
  std::unique_lock cache_lock(mutex_);
  const std::shared_ptr<Decoded> decoded = find_or_add(chapter.first);
  cache_lock.unlock();

  std::unique_lock lock(decoded->mutex);
  const bool is_in_log = decode(*decoded, chapter, campus);
  std::vector<std::shared_ptr<const DecodedEntry>> kept;
  std::ranges::copy_if(decoded->entries, std::back_inserter(kept),
                       [&](const auto& entry) { return is_wanted(*entry); });
  const bool has_more = decoded->is_full() && decoded->end < chapter.end;
  lock.unlock();
  shrink_to_limits();
  if (!is_in_log) throw RoundsGone(rounds.first, chapter.reached);
  if (!std::ranges::all_of(kept, [&](const auto& entry) { return visit(*entry); }) || !has_more) return;

  ChapterDecoder decoder = decoded->decoder;  // A full chapter no longer changes.
  bool wants_more = true;
  const auto pass_on = [&](LogIndex index, ByteView bytes) {
    if (!wants_more) return;
    const DecodedEntry entry = decoder.decode(chapter, index, bytes, campus);
    wants_more = !is_wanted(entry) || visit(entry);
  };
  if (!log_.read(decoded->end, chapter.end, pass_on)) throw RoundsGone(rounds.first, chapter.reached);
}

void ChapterCache::drop_idle() {
  Chapters dropped;  // Freed after the lock.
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

std::size_t ChapterCache::size_bytes() {
  const std::lock_guard lock(mutex_);
  return held_bytes();
}

}  // namespace grove
