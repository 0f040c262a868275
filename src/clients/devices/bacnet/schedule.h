#pragma once

#include <set>
#include <vector>

#include "base/units.h"

namespace grove::bacnet {

// When each of a number of things is due, or `never`.
class Schedule {
 public:
  using Entry = std::pair<Micros, std::size_t>;

  explicit Schedule(std::size_t size) : due_(size, never) {}

  void set(std::size_t place, Micros due) {
    entries_.erase({due_[place], place});
    due_[place] = due;
    if (due != never) entries_.emplace(due, place);
  }
  void hasten(std::size_t place, Micros due) {
    if (due < due_[place]) set(place, due);
  }

  Micros due(std::size_t place) const { return due_[place]; }
  Micros first_due() const { return entries_.empty() ? never : entries_.begin()->first; }
  Entry first() const { return *entries_.begin(); }

 private:
  std::vector<Micros> due_;
  std::set<Entry> entries_;
};

}  // namespace grove::bacnet
