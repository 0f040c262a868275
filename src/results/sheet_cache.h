#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "results/sheet.h"

namespace grove {

// The sheets that readers share, and the bound on their memory. Any thread may call it.
class SheetCache {
 public:
  // Sums past 64 bits take up to 80% more.
  static constexpr std::size_t max_bytes = std::size_t{192} << 20;
  static constexpr std::size_t max_sheet_bytes = max_bytes / 4;

  // The sheet that has the first of `rounds`, which the caller will read, or null.
  std::shared_ptr<Sheet> find(RoundRange rounds, Sheet::Shape shape);
  // The same, or else a new one that is about `length` long, or shorter if room is short. Null if there is
  // too little.
  std::shared_ptr<Sheet> find_or_add(RoundRange rounds, Sheet::Shape shape, Round length);
  // Call it about once a second.
  void drop_idle();
  void clear();
  std::size_t size_bytes();

 private:
  struct Kept {
    std::shared_ptr<Sheet> sheet;
    unsigned idle_checks = 0;
    bool is_read_to_end = false;

    std::size_t size_bytes() const { return sheet->rounds().size() * sheet->shape().bytes_per_round(); }
    // Taking a sheet from a reader that is halfway through would make both readers start again and again.
    bool may_give_way() const { return sheet.use_count() == 1 && (is_read_to_end || idle_checks > 1); }
  };

  // Under the mutex.
  std::shared_ptr<Sheet> use(RoundRange rounds, Sheet::Shape shape);
  std::size_t held_bytes() const;
  bool make_room(std::size_t bytes);

  std::mutex mutex_;
  std::list<Kept> kept_;  // The most recently used last.
};

}  // namespace grove
