#pragma once

#include <functional>
#include <span>

#include "results/round_reader.h"
#include "results/summaries.h"

namespace grove {

// The results of one round, or of one window of final rounds.
struct Item {
  RoundRange rounds;
  bool final = false;
  std::span<const Totals> totals;  // By series.
};

// Decides which rounds and windows are listed, and reads them in order. For one thread.
class Listing {
 public:
  // A final round with no reading is listed only if one of this many before it has a reading. So a short
  // gap shows as counts of 0, and a long one costs nothing.
  static constexpr Round max_listed_empty_rounds = 100;
  // A window of this length holds the whole range that was asked for.
  static constexpr Micros whole_range = never;

  // Returns whether it wants another.
  using Visit = std::function<bool(const Item&)>;

  // `window` is a length of time, or 0 for single rounds.
  Listing(const RoundReader& reader, const Summaries& summaries, Micros window)
      : reader_(reader), summaries_(summaries), window_(window) {}

  // Each lists from the start of `rounds`, and returns the round to go on from.
  Round list_final(const View& view, RoundRange rounds, const Visit& visit);
  // Requires that list_final has nothing more. Lists the open rounds that have a reading, or what is final
  // of the open window.
  Round list_provisional(const View& view, RoundRange rounds, const Visit& visit);

 private:
  Round list_rounds(const View& view, RoundRange rounds, bool final, const Visit& visit);
  Round list_windows(const View& view, RoundRange rounds, const Visit& visit);
  // Returns whether `visit` wants another.
  bool visit_window(const View& view, RoundRange rounds, bool final, const Visit& visit);

  const RoundReader& reader_;
  const Summaries& summaries_;
  Micros window_;
  RoundTable table_;
};

}  // namespace grove
