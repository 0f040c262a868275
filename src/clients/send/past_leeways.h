#pragma once

#include <filesystem>
#include <map>
#include <unordered_map>

#include "base/codec.h"
#include "clients/send/timeline.h"

namespace grove::send {

// Which leeway each sensor's times have had, in a file for later runs. The leeway depends on the rest of the
// input, so a row that is sent again could otherwise count in a second round.
class PastLeeways {
 public:
  // Keeps the references. The timeline's leeway may change, and its rounds may not.
  PastLeeways(const std::filesystem::path& folder, const Campus& campus, const Timeline& timeline);

  // Whether this run's leeway or an earlier one's moves this time. round_of() is only for such rows.
  bool may_move(Micros time) const;
  std::int64_t round_of(const Entry& row);
  // For every row, since a later run may have any leeway.
  void note_sent(const Entry& row, Micros unix_time);
  // Before rows go out.
  void save();
  // Once no more will.
  void finish();

 private:
  struct Stretch {
    Micros first = 0;
    Micros last = 0;
    Micros leeway = 0;

    GROVE_FIELDS(first, last, leeway)
  };
  // By sensor. The first stretch that has a time counts.
  using Record = std::map<std::string, std::vector<Stretch>>;

  struct Own {
    std::vector<Stretch> stretches;  // The last reaches ahead, so that few rows need a write.
    Micros latest = 0;
  };

  Record read() const;
  const Stretch* earlier_stretch(const Entry& row) const;

  const Campus& campus_;
  const Timeline& timeline_;
  const std::filesystem::path file_;
  Record earlier_;
  std::unordered_map<SensorId, Own> own_;
  Micros widest_ = 0;
  bool has_news_ = false;
  bool has_movable_rows_ = false;
  bool has_noted_use_ = false;
  bool has_noted_failure_ = false;
};

}  // namespace grove::send
