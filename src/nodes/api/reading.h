#pragma once

#include "nodes/api/backend.h"

namespace grove {

// A request's hold on the memory and the processors that readers share, while its answer is made.
class Reading {
 public:
  // Waits for room for an answer of about so many rows, and for a turn. Throws Cancelled.
  Reading(const Backend& backend, const HttpRequest& request, std::size_t rows = 0)
      : room_(backend.working_bytes), pace_(backend.store.turns(), request.cancellation) {
    const View now = backend.catalog().view();
    const std::size_t series_count = now.timeline ? now.campus().series.size() : 0;
    const std::size_t bytes = table_bytes + series_count * bytes_per_series + rows * bytes_per_row;
    room_.take(std::min(bytes, Backend::max_working_bytes), request.cancellation);
    pace_.step();
    view_ = backend.catalog().view();
    view_.pace = &pace_;
  }

  // As of the end of the wait.
  const View& view() const { return view_; }

 private:
  static constexpr std::size_t table_bytes = RoundReader::max_table_cells * sizeof(Totals);
  static constexpr std::size_t bytes_per_row = 256;
  // Its group, label and totals, and its rows in two rounds.
  static constexpr std::size_t bytes_per_series = 512 + 2 * bytes_per_row;

  Quota::Share room_;
  Pace pace_;
  View view_;
};

}  // namespace grove
