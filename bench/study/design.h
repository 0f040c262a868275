#pragma once

#include <algorithm>
#include <cstdint>

#include "model/campus/campus.h"
#include "model/moments/partial.h"
#include "planner/plan.h"
#include "protocol/wire/messages.h"

namespace CLI {
class App;
}

namespace grove::study {

enum class Hold : std::uint8_t { adaptive, none, fixed, all };
enum class SetCode : std::uint8_t { named, ranges, bitmap, roaring };

// Which design the core runs. The defaults are the product's.
struct Design {
  Hold hold = Hold::adaptive;
  Micros deadline_ms = 8;  // Of Hold::fixed, at the edge.
  double load_hold_scale = 1;
  double window_scale = 1;
  std::uint32_t block_rounds = 0;
  bool one_tree = false;
  SetCode sets = SetCode::named;
  bool model_records = false;
  const Campus* campus = nullptr;

  // A fixed deadline still grows with height as the product's does, or parents would give up on children
  // that are themselves waiting.
  Micros hold_time(Micros light_hold) const {
    constexpr Micros product_edge_hold = 8 * millisecond;
    if (hold == Hold::fixed) return light_hold - product_edge_hold + deadline_ms * millisecond;
    return hold == Hold::none ? 0 : 3600 * second;
  }
  double window_rounds(double usual) const {
    return std::clamp<double>(usual * window_scale, 1, max_window_rounds);
  }
  Plan plan_for(const Campus& planned, const LinkRates& rates) const {
    return (one_tree ? make_single_tree_plan : make_plan)(planned, rates);
  }
};

inline Design design;

// Those that real processes can run too: all but the encodings.
void add_design_options(CLI::App& app);

// The end of a partial's frame, in the chosen encodings.
void write_set_and_sums(ByteWriter& out, const Partial& partial);
// Requires partial.rounds and partial.cover. The packed sums are valid until the next call.
ByteView read_set_and_sums(ByteReader& in, const Partial& partial);

}  // namespace grove::study
