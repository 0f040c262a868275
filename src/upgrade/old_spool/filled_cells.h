#pragma once

#include <map>
#include <roaring/roaring.hh>

#include "model/moments/round_set.h"

namespace grove::old {

// Which sensors have had a reading in which rounds, by pages of rounds.
class FilledCells {
 public:
  // False if the cell was filled already.
  bool fill(Round round, SensorId sensor);
  // Throws MalformedInput.
  void add_page(std::uint64_t number, ByteView stored);

  std::map<SensorId, RoundSet> from(Round first) const;

 private:
  std::map<std::uint64_t, Roaring> pages_;
};

}  // namespace grove::old
