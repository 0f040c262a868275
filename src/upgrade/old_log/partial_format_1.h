#pragma once

#include <vector>

#include "model/campus/campus.h"
#include "model/moments/partial.h"

namespace grove::old {

// Reads the partials in entries of format 1. They have sums in full width and name every skip, and their
// counts follow from that.
class Format1PartialDecoder {
 public:
  // `campus` gives each sensor's series, which no edit changes. Throws MalformedInput.
  Partial decode(ByteReader& in, const Campus* campus);

  void load(ByteReader& in);

 private:
  CoverRef read_cover(ByteReader& in);

  std::vector<CoverRef> slots_;
};

}  // namespace grove::old
