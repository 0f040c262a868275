#pragma once

#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "io/storage/log_reader.h"
#include "model/campus/campus.h"
#include "model/moments/partial.h"
#include "results/chapter.h"

namespace grove {

struct LoggedPartial {
  LogIndex index = 0;
  Partial partial;
};

// The accepted partials of the chapters read last. The open chapter grows in place, so readers that follow
// the log decode each entry once between them.
class ChapterCache {
 public:
  static constexpr std::size_t max_chapters = 24;

  explicit ChapterCache(const LogReader& log) : log_(log) {}

  // Those that overlap `rounds`. `campus` is no older than the chapter. Throws RoundsGone if the log no
  // longer has the chapter.
  std::vector<std::shared_ptr<const LoggedPartial>> partials(const Chapter& chapter, RoundRange rounds,
                                                             const Campus* campus);
  // Returns how many of the next chapters to decode ahead of this reader: more, the longer it has been going
  // through the log in order.
  std::size_t note_visit(const Chapter& chapter);
  // Starts on those that it has room for, each on a thread of its own.
  void decode_soon(std::span<const Chapter> chapters, const std::shared_ptr<const Campus>& campus);
  // Call it about once a second. A reader that follows the log never comes back, so without this the cache
  // would fill with chapters that nobody wants: on a slow campus, for hours.
  void drop_idle();
  void clear();

 private:
  static constexpr unsigned max_idle_checks = 2;

  struct Decoded;

  // Under the mutex. `evicted` is best freed after it.
  std::shared_ptr<Decoded> find_or_add(LogIndex first, std::shared_ptr<Decoded>& evicted);
  // Under the chapter's mutex. False if the log no longer has it.
  bool decode(Decoded& decoded, const Chapter& chapter, const Campus* campus) const;

  const LogReader& log_;
  std::mutex mutex_;
  std::list<std::shared_ptr<Decoded>> decoded_;  // The most recently used first.
  std::list<std::future<void>> decoding_;        // Last, since its end waits for the threads.
};

}  // namespace grove
