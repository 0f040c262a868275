#pragma once

#include <vector>

#include "model/moments/partial.h"

namespace grove {

// The names of those that skip in one block of PendingRounds. Offsets count from the start of the block.
class PendingNames {
 public:
  void add(const Partial& partial, std::uint32_t offset, bool has_room_for_skips);
  // Moves those of the partial's rounds into it. None is held for an earlier round.
  void take(std::uint32_t offset, Partial& partial);

  std::size_t skip_count() const { return skips_.size(); }
  std::size_t size_bytes() const { return skips_.capacity() * sizeof(Skip) + silence_bytes_; }

 private:
  // Rounds in which a child named the same silent sensors, and all of its skips or not.
  struct Silence {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    SensorSet sensors;
    bool names_all = true;

    std::size_t size_bytes() const { return sizeof(Silence) + sensors.ranges().size_bytes(); }
  };

  void take_silences(std::uint32_t first, std::uint32_t end, Partial& partial);

  std::vector<Skip> skips_;
  std::vector<Silence> silences_;
  std::size_t silence_bytes_ = 0;
};

}  // namespace grove
