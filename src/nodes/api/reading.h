#pragma once

#include "nodes/api/backend.h"

namespace grove {

// A request's hold on the memory and the processors that readers share, while its answer is made.
class Reading {
 public:
  // The most rows that the answer may have, besides two for each series.
  struct Size {
    std::size_t page_rows = 0;
    std::optional<std::size_t> sensor_rows;  // If it looks at each sensor.
  };

  // Waits for room for such an answer, and for a turn. Throws Cancelled.
  Reading(const Backend& backend, const HttpRequest& request, Size size);
  Reading(const Backend& backend, const HttpRequest& request) : Reading(backend, request, {}) {}

  // As of the end of the wait.
  const View& view() const { return view_; }
  // A page that is this long must end with its round.
  std::size_t page_bytes() const { return page_bytes_; }

 private:
  static constexpr std::size_t max_page_bytes = std::size_t{48} << 20;

  std::size_t page_bytes_ = 0;
  Quota::Share room_;
  Pace pace_;
  View view_;
};

}  // namespace grove
