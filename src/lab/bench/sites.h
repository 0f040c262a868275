#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "model/campus/campus.h"

namespace grove::bench {

// The segments of one gateway. Its own relays are those that no other site's segment names.
struct Site {
  std::string name;
  std::vector<SegmentId> segments;
  std::vector<Link> uplinks;      // From its own relay `a` to another's node `b`.
  std::vector<SegmentId> guests;  // Its segments that have a relay which is not its own.
};

struct Portfolio {
  std::vector<Site> sites;
  std::map<SegmentId, std::vector<Micros>> loggers;  // Of the segments that state theirs.
};

// Reads "x-gateway" and "x-loggers" from the text that `campus` was parsed from. A segment with no gateway
// goes by its building. Throws UserError naming the segment.
Portfolio read_portfolio(const Campus& campus, std::string_view text);

// By segment: whether it has no way to the collector without these sites. Others' ways may lead through them.
std::vector<bool> segments_cut_off(const Campus& campus, const std::vector<const Site*>& away);

}  // namespace grove::bench
