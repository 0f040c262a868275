#pragma once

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
  // Call it about once a second. A reader that follows the log never comes back, so without this the cache
  // would fill with chapters that nobody wants: on a slow campus, for hours.
  void drop_idle();
  void clear();

 private:
  static constexpr unsigned max_idle_checks = 2;

  struct Decoded;

  std::shared_ptr<Decoded> find_or_add(LogIndex first);

  const LogReader& log_;
  std::mutex mutex_;
  std::list<std::shared_ptr<Decoded>> decoded_;  // The most recently used first.
};

}  // namespace grove
