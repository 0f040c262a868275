#pragma once

#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <span>

#include "io/storage/log_reader.h"
#include "results/chapter_decoder.h"
#include "results/turns.h"

namespace grove {

// The decoded entries of the chapters read last. The open chapter grows in place, so readers that follow
// the log decode each entry once between them.
class ChapterCache {
 public:
  static constexpr std::size_t max_chapters = 24;
  static constexpr std::size_t max_bytes = std::size_t{128} << 20;
  // Earlier releases wrote chapters that decode to far more. Each reader decodes the rest for itself.
  static constexpr std::size_t max_chapter_bytes = max_bytes / 4;

  // Called under no lock. Returns whether it wants more.
  using Visit = std::function<bool(const DecodedEntry&)>;

  ChapterCache(const LogReader& log, Turns& turns) : log_(log), turns_(turns) {}

  // Visits in order the chapter's entries from `first_entry` on that may touch `rounds`. `campus` is no older
  // than the chapter. Throws RoundsGone if the log no longer has it.
  void for_each_entry(const Chapter& chapter, RoundRange rounds, LogIndex first_entry, const Campus* campus,
                      const Visit& visit);
  // Whether it has found the chapter too large to keep whole.
  bool is_oversized(const Chapter& chapter);
  // Returns how many of the next chapters to decode ahead of this reader: more, the longer it has been going
  // through the log in order.
  std::size_t note_visit(const Chapter& chapter);
  // Starts on those that it has room and spare turns for, each on a thread of its own.
  void decode_soon(std::span<const Chapter> chapters, const std::shared_ptr<const Campus>& campus);
  // Call it about once a second. A reader that follows the log never comes back, so without this the cache
  // would fill with chapters that nobody wants: on a slow campus, for hours.
  void drop_idle();
  void clear();
  std::size_t size_bytes();

 private:
  static constexpr unsigned max_idle_checks = 2;

  struct Decoded;
  using Chapters = std::list<std::shared_ptr<Decoded>>;

  // Under the mutex.
  std::shared_ptr<Decoded> find_or_add(LogIndex first);
  std::size_t held_bytes() const;
  // Under the chapter's mutex. False if the log no longer has it.
  bool decode(Decoded& decoded, const Chapter& chapter, const Campus* campus) const;
  void shrink_to_limits();

  const LogReader& log_;
  Turns& turns_;
  std::mutex mutex_;
  Chapters decoded_;                       // The most recently used first.
  std::list<std::future<void>> decoding_;  // Last, since its end waits for the threads.
};

}  // namespace grove
