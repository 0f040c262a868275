#include "model/campus/removal.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "model/campus/lookup.h"

namespace grove {

void require_segment_stays(const Campus& next, std::string_view segment) {
  if (find_segment(next, segment)) return;
  throw UserError(
      fmt::format("the edit removes the segment \"{}\", whose gateway may hold acknowledged readings: "
                  "let it hand over, or give them up with `grove retire`, and apply again. "
                  "A segment that an edit has emptied is free after its gateway's lateness",
                  segment));
}

}  // namespace grove
